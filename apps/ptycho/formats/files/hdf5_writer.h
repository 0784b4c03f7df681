// Writes a new HDF5 file.
#pragma once

#include <filesystem>
#include <functional>
#include <map>

#include "ptycho/formats/files/hdf5_handle.h"

namespace lockstep::ptycho {

/// The value of /cxi_version in the files that Lockstep writes.
inline constexpr int32_t kCxiVersion = 160;

/// Paths are absolute, and their parent groups are created as needed. The writer keeps the first error.
class Hdf5Writer {
 public:
  /// Calls `write_content`, and atomically replaces the file at `path` if every write has succeeded.
  static Status write_file(const std::filesystem::path& path,
                           const std::function<Status(Hdf5Writer&)>& write_content);

  const Status& get_status() const { return status_; }

  void create_group(const std::string& path, const std::string& nexus_class);
  void create_soft_link(const std::string& path, const std::string& target);

  template <typename Value>
  void write_array(const std::string& path, const std::vector<hsize_t>& shape, const Value* values) {
    write_dataset(path, make_hdf5_type<Value>(), shape, values);
  }
  template <typename Value>
  void write_vector(const std::string& path, const std::vector<Value>& values) {
    write_array(path, {values.size()}, values.data());
  }
  template <typename Value>
  void write_scalar(const std::string& path, Value value) {
    write_array(path, {}, &value);
  }
  /// Creates a contiguous dataset for write_raw_data, and returns its offset in the file.
  template <typename Value>
  uint64_t allocate_array(const std::string& path, const std::vector<hsize_t>& shape) {
    return allocate_dataset(path, make_hdf5_type<Value>(), shape);
  }
  /// Unless an error has occurred, passes the file's descriptor to `write_bytes`, which may fill the
  /// allocated arrays from several threads.
  void write_raw_data(const std::function<Status(int)>& write_bytes);
  void write_quantity(const std::string& path, double value, const std::string& units);
  void write_text(const std::string& path, const std::string& text);
  void write_text_list(const std::string& path, const std::vector<std::string>& texts);
  /// Creates an NXcollection with one dataset for each entry. A key contains no '/'.
  void write_text_group(const std::string& path, const std::map<std::string, std::string>& texts);

  void set_attribute(const std::string& path, const char* name, const std::string& text);
  void set_list_attribute(const std::string& path, const char* name, const std::vector<const char*>& texts);

  /// Creates a compressed dataset of (0, height, width) for write_frame.
  Hdf5Handle create_frame_dataset(const std::string& path, FrameShape shape, PixelType type,
                                  bool uses_bitshuffle);
  void set_frame_count(const Hdf5Handle& dataset, uint64_t frame_count, FrameShape shape);
  /// `frame` is kBitshuffleLz4 for a dataset with that filter, and otherwise raw.
  void write_frame(const Hdf5Handle& dataset, uint64_t frame_index, const FrameView& frame);
  /// Unlike the destructor, records an error in writing the buffered data.
  void close_dataset(Hdf5Handle dataset);

 private:
  explicit Hdf5Writer(const std::filesystem::path& path);

  /// Records an error if the `result` of an HDF5 call is negative, and returns it.
  hid_t check_result(hid_t result);
  void write_dataset(const std::string& path, const Hdf5Handle& type, const std::vector<hsize_t>& shape,
                     const void* values);
  uint64_t allocate_dataset(const std::string& path, const Hdf5Handle& type,
                            const std::vector<hsize_t>& shape);
  void write_attribute(const std::string& path, const char* name, const std::vector<hsize_t>& shape,
                       const char* const* texts);

  Status status_;
  Hdf5Handle file_;
  Hdf5Handle link_properties_;
};

}  // namespace lockstep::ptycho
