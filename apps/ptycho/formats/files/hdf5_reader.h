// Reads datasets of an HDF5 file.
#pragma once

#include <algorithm>
#include <filesystem>
#include <memory>

#include "ptycho/formats/files/hdf5_handle.h"

namespace lockstep::ptycho {

/// One mapping of a virtual dataset.
struct VirtualSource {
  std::filesystem::path file_path;
  std::string dataset_path;
  bool is_absent = false;  ///< The file does not exist.
  // These describe the elements that the source holds, which may be fewer than were planned.
  std::vector<hsize_t> first_coordinates;  ///< Of the bounding box in the virtual dataset.
  std::vector<hsize_t> last_coordinates;
  uint64_t element_count = 0;
  std::vector<uint64_t> whole_shape;  ///< The source's shape, if all its elements are mapped.
};

class VirtualDataset;

/// An element that no source of a virtual dataset holds is read as NaN, or as the largest value of an
/// integer.
class Hdf5Dataset {
 public:
  /// `depth` counts the virtual datasets that lead to this one.
  static Result<Hdf5Dataset> create(std::string path, Hdf5Handle handle, int depth);

  const std::string& get_path() const { return path_; }
  hid_t get_id() const { return handle_.get(); }
  const std::vector<uint64_t>& get_shape() const { return shape_; }
  bool is_empty() const { return std::ranges::count(shape_, 0) > 0; }

  /// Converts all elements to `Value`. Fails if there are none or more than `maximum_count`.
  template <typename Value>
  Result<std::vector<Value>> read_values(uint64_t maximum_count) const {
    LOCKSTEP_ASSIGN_OR_RETURN(const size_t count, count_elements(maximum_count));
    std::vector<Value> values(count);
    LOCKSTEP_RETURN_IF_ERROR(read_hyperslab({}, {}, make_hdf5_type<Value>(), values.data()));
    return values;
  }

  /// Reads the whole dataset if `shape` is empty.
  Status read_hyperslab(std::span<const hsize_t> start, std::span<const hsize_t> shape,
                        const Hdf5Handle& type, void* values) const;
  /// Like H5Dread, but leaves the elements that no source of a virtual dataset holds as they are.
  Status read_selection(const Hdf5Handle& type, const Hdf5Handle& memory_space, const Hdf5Handle& file_space,
                        void* values) const;

  std::optional<int64_t> read_integer_attribute(const char* name) const;
  /// Returns "" unless the attribute is one string.
  std::string read_text_attribute(const char* name) const;

  /// Returns the first element of a scalar or one-dimensional dataset of strings, and otherwise "".
  std::string read_first_text() const { return read_text_element(0); }
  std::string read_text_element(hsize_t index) const;

  /// Returns the size to which the first axis can grow, or its present size if it is unlimited.
  uint64_t get_maximum_length() const;

  std::span<const VirtualSource> list_virtual_sources() const;
  /// Fails if a source's file is absent, unless its elements lie beyond the first axis.
  Status check_virtual_sources() const;
  /// Shortens the first axis of a virtual dataset to the last index that a source holds.
  void truncate_to_sources();

 private:
  Hdf5Dataset(std::string path, Hdf5Handle handle) : path_(std::move(path)), handle_(std::move(handle)) {}

  Result<size_t> count_elements(uint64_t maximum_count) const;

  std::string path_;
  Hdf5Handle handle_;
  std::vector<uint64_t> shape_;
  std::shared_ptr<VirtualDataset> virtual_dataset_;
};

class Hdf5Reader {
 public:
  static bool is_hdf5_file(const std::filesystem::path& path);
  /// Also opens a file whose writer is still running or has not closed it.
  static Result<Hdf5Reader> open(const std::filesystem::path& path);

  /// `path` is absolute. The link may dangle.
  Result<bool> has_link(const std::string& path) const;

  bool is_same_object(const std::string& path, const std::string& other_path) const;
  bool links_to_absent_file(const std::string& path) const;

  /// Returns the paths of the links in `group`, or nothing if it is not a group. The root group is "".
  std::vector<std::string> list_children(const std::string& group) const;
  /// Returns "" unless the object at `path` exists and its attribute is one string.
  std::string read_text_attribute(const std::string& path, const char* name) const;

  /// Fails if the dataset, or a source of a virtual dataset, is absent.
  Result<Hdf5Dataset> open_dataset(const std::string& path, int depth = 0) const;
  /// Accepts a virtual dataset with absent sources.
  Result<Hdf5Dataset> open_partial_dataset(const std::string& path, int depth = 0) const;

  /// Opens the first of `paths` that has a link and is not an empty placeholder.
  Result<std::optional<Hdf5Dataset>> find_dataset(const std::vector<std::string>& paths) const;

 private:
  Hdf5Reader(Hdf5Handle file, Hdf5Handle link_properties)
      : file_(std::move(file)), link_properties_(std::move(link_properties)) {}

  Hdf5Handle file_;
  Hdf5Handle link_properties_;
};

Result<Hdf5Dataset> open_virtual_source(const VirtualSource& source, int depth = 0);

}  // namespace lockstep::ptycho
