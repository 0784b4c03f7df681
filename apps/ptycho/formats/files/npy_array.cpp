#include "ptycho/formats/files/npy_array.h"

#include <array>
#include <bit>
#include <charconv>

#include "lockstep/records.h"
#include "ptycho/formats/files/array_shape.h"
#include "ptycho/formats/files/file_io.h"
#include "ptycho/formats/text.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kMagic = "\x93NUMPY";
constexpr size_t kHeaderLengthOffset = kMagic.size() + 2;
constexpr uint64_t kMaximumFileSizeBytes = uint64_t{1} << 30;
constexpr size_t kMaximumRank = 32;

template <typename Scalar>
double read_scalar(const char* bytes, bool is_big_endian) {
  std::array<char, sizeof(Scalar)> copy;
  std::copy_n(bytes, copy.size(), copy.begin());
  if (is_big_endian) std::ranges::reverse(copy);
  return static_cast<double>(std::bit_cast<Scalar>(copy));
}

/// Returns the text after `key` in the header's Python dictionary, up to one of `terminators`.
std::string_view find_header_value(std::string_view header, std::string_view key,
                                   std::string_view terminators) {
  const size_t colon = header.find(':', header.find(key));
  if (colon == std::string_view::npos) return "";
  const std::string_view rest = header.substr(colon + 1);
  return trim_text(rest.substr(0, rest.find_first_of(terminators)), " '\"(");
}

Result<std::vector<uint64_t>> parse_shape(std::string_view text) {
  std::vector<uint64_t> shape;
  // Python 2 wrote an L after each size.
  for (std::string_view rest = text; !(rest = trim_text(rest, " ,L")).empty();) {
    const auto [end, error] = std::from_chars(rest.begin(), rest.end(), shape.emplace_back());
    if (error != std::errc() || shape.size() > kMaximumRank) {
      return make_input_error("the .npy shape {} is malformed", quote_input(text));
    }
    rest = {end, rest.end()};
  }
  return shape;
}

}  // namespace

Result<NpyArray> NpyArray::parse_content(std::string content) {
  if (!content.starts_with(kMagic) || content.size() < kHeaderLengthOffset + sizeof(uint32_t)) {
    return make_input_error("the file is neither a .npy array nor HDF5");
  }
  const bool is_version_1 = content[kMagic.size()] == 1;
  const size_t header_offset = kHeaderLengthOffset + (is_version_1 ? sizeof(uint16_t) : sizeof(uint32_t));
  const ScalarReader read_length = is_version_1 ? read_scalar<uint16_t> : read_scalar<uint32_t>;
  const auto header_length = static_cast<size_t>(read_length(&content[kHeaderLengthOffset], false));
  NpyArray array;
  array.data_offset_ = header_offset + header_length;
  if (array.data_offset_ > content.size()) return make_input_error("the .npy header is truncated");
  LOCKSTEP_RETURN_IF_ERROR(
      array.parse_header(std::string_view(content).substr(header_offset, header_length)));
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t count, count_array_elements(array.shape_, kMaximumFileSizeBytes));
  if (content.size() - array.data_offset_ < count * array.element_size_bytes_) {
    return make_input_error("the .npy data is truncated: it has {} bytes, expected {}",
                            content.size() - array.data_offset_, count * array.element_size_bytes_);
  }
  array.content_ = std::move(content);
  return array;
}

Result<NpyArray> NpyArray::read_file(const std::filesystem::path& path) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::string content, read_input_file(path, kMaximumFileSizeBytes));
  return add_path_to_error(path, parse_content(std::move(content)));
}

Status NpyArray::parse_header(std::string_view header) {
  is_column_major_ = find_header_value(header, "fortran_order", ",}") == "True";
  LOCKSTEP_ASSIGN_OR_RETURN(shape_, parse_shape(find_header_value(header, "shape", ")")));
  return parse_type(find_header_value(header, "descr", ",}"));
}

Status NpyArray::parse_type(std::string_view description) {
  struct ElementType {
    char kind;
    size_t size_bytes;
    ScalarReader read_scalar;
  };
  static constexpr ElementType kTypes[] = {
      {'b', 1, read_scalar<uint8_t>},  {'u', 1, read_scalar<uint8_t>},  {'u', 2, read_scalar<uint16_t>},
      {'u', 4, read_scalar<uint32_t>}, {'u', 8, read_scalar<uint64_t>}, {'i', 1, read_scalar<int8_t>},
      {'i', 2, read_scalar<int16_t>},  {'i', 4, read_scalar<int32_t>},  {'i', 8, read_scalar<int64_t>},
      {'f', 4, read_scalar<float>},    {'f', 8, read_scalar<double>},   {'c', 8, read_scalar<float>},
      {'c', 16, read_scalar<double>}};
  for (const ElementType& type : kTypes) {
    if (trim_text(description, "<>|=") != fmt::format("{}{}", type.kind, type.size_bytes)) continue;
    is_big_endian_ = description.starts_with('>');
    is_complex_ = type.kind == 'c';
    element_size_bytes_ = type.size_bytes;
    read_scalar_ = type.read_scalar;
    return {};
  }
  return make_input_error(
      "the .npy type is {}, expected bool, an integer, float32, float64, complex64 or complex128",
      quote_input(description));
}

size_t NpyArray::get_storage_index(size_t row_major_index) const {
  if (!is_column_major_) return row_major_index;
  size_t index = 0;
  for (auto size = shape_.rbegin(); size != shape_.rend(); ++size) {
    index = index * *size + row_major_index % *size;
    row_major_index /= *size;
  }
  return index;
}

template <typename Value>
Result<std::vector<Value>> NpyArray::read_values(uint64_t maximum_count) const {
  LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t count, count_array_elements(shape_, maximum_count));
  std::vector<Value> values(count);
  for (size_t index = 0; index < count; ++index) {
    const char* element = &content_[data_offset_ + get_storage_index(index) * element_size_bytes_];
    values[index] = static_cast<Value>(read_scalar_(element, is_big_endian_));
    if constexpr (std::is_same_v<Value, Complex>) {
      if (is_complex_)
        values[index].imag(
            static_cast<float>(read_scalar_(element + element_size_bytes_ / 2, is_big_endian_)));
    }
  }
  return values;
}

template Result<std::vector<double>> NpyArray::read_values(uint64_t) const;
template Result<std::vector<Complex>> NpyArray::read_values(uint64_t) const;

std::string encode_npy_array(std::span<const uint64_t, 3> shape, std::span<const Complex> values) {
  // The data begins at a multiple of 64 bytes.
  constexpr uint16_t kHeaderLength = 128 - kHeaderLengthOffset - sizeof(uint16_t);
  const std::string header =
      fmt::format("{{'descr': '<c8', 'fortran_order': False, 'shape': {}}}", format_shape(shape));
  return fmt::format("{}{}{}{}{:<{}}\n{}", kMagic, '\1', '\0', to_string_view(encode_value(kHeaderLength)),
                     header, kHeaderLength - 1, to_string_view(std::as_bytes(values)));
}

}  // namespace lockstep::ptycho
