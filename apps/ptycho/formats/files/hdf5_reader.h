// Reads datasets of an HDF5 file.
#pragma once

#include <algorithm>
#include <filesystem>

#include "ptycho/formats/files/hdf5_handle.h"

namespace lockstep::ptycho {

/// One mapping of a virtual dataset.
struct VirtualSource {
  std::filesystem::path file_path;
  std::string dataset_path;
  std::vector<hsize_t> first_coordinates;  ///< Of the bounding box in the virtual dataset.
  std::vector<hsize_t> last_coordinates;
  uint64_t element_count = 0;
};

class Hdf5Dataset {
 public:
  Hdf5Dataset(std::string path, Hdf5Handle handle);

  const std::string& get_path() const { return path_; }
  hid_t get_id() const { return handle_.get(); }
  const std::vector<uint64_t>& get_shape() const { return shape_; }
  bool is_empty() const { return std::ranges::count(shape_, 0) > 0; }

  /// Converts all elements to `Value`. Fails if there are none or more than `maximum_count`.
  template <typename Value>
  Result<std::vector<Value>> read_values(uint64_t maximum_count) const {
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t count, count_elements(maximum_count));
    std::vector<Value> values(count);
    LOCKSTEP_RETURN_IF_ERROR(read_selection(make_hdf5_type<Value>(), H5S_ALL, H5S_ALL, values.data()));
    return values;
  }

  Status read_hyperslab(std::span<const hsize_t> start, std::span<const hsize_t> shape,
                        const Hdf5Handle& type, void* values) const;

  /// Returns "" unless the attribute is one string.
  std::string read_text_attribute(const char* name) const;

  /// Returns the first element of a scalar or one-dimensional dataset of strings, and otherwise "".
  std::string read_first_text() const;

  /// Omits the numbered sources of an unlimited dataset, which ends at the last one that exists.
  std::vector<VirtualSource> list_virtual_sources() const;

 private:
  Result<size_t> count_elements(uint64_t maximum_count) const;
  Status read_selection(const Hdf5Handle& type, hid_t memory_space, hid_t file_space, void* values) const;

  std::string path_;
  Hdf5Handle handle_;
  std::vector<uint64_t> shape_;
};

class Hdf5Reader {
 public:
  static bool is_hdf5_file(const std::filesystem::path& path);
  /// Also opens a file whose writer is still running or has not closed it.
  static Result<Hdf5Reader> open(const std::filesystem::path& path);

  /// `path` is absolute. The link may dangle.
  Result<bool> has_link(const std::string& path) const;

  bool links_to_absent_file(const std::string& path) const;

  /// Returns the paths of the links in `group`, or nothing if it is not a group. The root group is "".
  std::vector<std::string> list_children(const std::string& group) const;
  /// Returns "" unless the object at `path` exists and its attribute is one string.
  std::string read_text_attribute(const std::string& path, const char* name) const;

  /// Fails if the dataset, or a source of a virtual dataset, is absent.
  Result<Hdf5Dataset> open_dataset(const std::string& path) const;
  /// Does not check the sources. HDF5 reads an absent one as fill values and reports no error.
  Result<Hdf5Dataset> open_partial_dataset(const std::string& path) const;

  /// Opens the first of `paths` that has a link and is not an empty placeholder.
  Result<std::optional<Hdf5Dataset>> find_dataset(const std::vector<std::string>& paths) const;

 private:
  explicit Hdf5Reader(Hdf5Handle file) : file_(std::move(file)) {}

  static Status check_virtual_sources(const Hdf5Dataset& dataset);

  Hdf5Handle file_;
};

/// Returns false for a file that exists but cannot be accessed.
bool is_absent_file(const std::filesystem::path& path);

Result<Hdf5Dataset> open_virtual_source(const VirtualSource& source);

}  // namespace lockstep::ptycho
