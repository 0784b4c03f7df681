// NumPy's .npy format, versions 1 to 3.
#pragma once

#include <filesystem>
#include <span>

#include "lockstep/status.h"
#include "ptycho/records/image.h"

namespace lockstep::ptycho {

/// An array of booleans, integers, floats or complex numbers, in either byte order and either axis order.
class NpyArray {
 public:
  static Result<NpyArray> parse_content(std::string content);
  static Result<NpyArray> read_file(const std::filesystem::path& path);

  const std::vector<uint64_t>& get_shape() const { return shape_; }

  /// Returns at most `maximum_count` elements in row-major order. `Value` is Complex, or double for the real
  /// part.
  template <typename Value>
  Result<std::vector<Value>> read_values(uint64_t maximum_count) const;

 private:
  using ScalarReader = double (*)(const char* bytes, bool is_big_endian);

  Status parse_header(std::string_view header);
  Status parse_type(std::string_view description);
  size_t get_storage_index(size_t row_major_index) const;

  std::string content_;
  size_t data_offset_ = 0;
  std::vector<uint64_t> shape_;
  bool is_column_major_ = false;
  bool is_big_endian_ = false;
  bool is_complex_ = false;
  size_t element_size_bytes_ = 0;
  ScalarReader read_scalar_ = nullptr;
};

/// Returns the content of a .npy file of complex64.
std::string encode_npy_array(std::span<const uint64_t, 3> shape, std::span<const Complex> values);

}  // namespace lockstep::ptycho
