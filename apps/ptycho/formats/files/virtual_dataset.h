// Reads a virtual dataset from its sources. HDF5's own reader returns fill values, without an error, for a
// source that it cannot open, and it searches the working directory.
#pragma once

#include <map>

#include "ptycho/formats/files/hdf5_reader.h"

namespace lockstep::ptycho {

class VirtualDataset {
 public:
  /// `properties` are the creation properties of a virtual dataset in the file `file_path`, and `depth`
  /// counts the virtual datasets that lead to it. A source may be short or its file absent.
  static Result<std::shared_ptr<VirtualDataset>> open(const Hdf5Handle& properties,
                                                      const std::filesystem::path& file_path, int depth);

  const std::vector<hsize_t>& get_shape() const { return shape_; }
  const std::vector<VirtualSource>& get_sources() const { return sources_; }

  /// Like H5Dread, but leaves the elements that no source holds as they are.
  Status read_selection(const Hdf5Handle& type, const Hdf5Handle& memory_space, const Hdf5Handle& file_space,
                        void* values);

 private:
  /// The elements that a source holds. Both handles are invalid if there are none.
  struct Selections {
    Hdf5Handle in_dataset;
    Hdf5Handle in_source;
  };

  Status add_mapping(const Hdf5Handle& properties, size_t index, const std::filesystem::path& file_path);
  Status add_source(VirtualSource source, Selections selections);
  Result<Hdf5Dataset> open_source(const VirtualSource& source) const;

  int depth_ = 0;
  std::vector<hsize_t> shape_;
  std::vector<VirtualSource> sources_;
  std::vector<Selections> selections_;  ///< Of each source.
  std::map<size_t, Hdf5Dataset> open_sources_;
};

}  // namespace lockstep::ptycho
