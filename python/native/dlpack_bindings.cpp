// Views DLPack capsules as NumPy arrays. numpy.from_dlpack of NumPy 1 is read-only, and refuses bfloat16.
#include <pybind11/numpy.h>

#include "bindings.h"

namespace lockstep::python {
namespace {

/// The layout of DLManagedTensor, which every producer returns unless it is asked for a later version.
struct ManagedTensor {
  std::byte* data;
  int32_t device_type;
  int32_t device_id;
  int32_t dimension_count;
  uint8_t type_code;
  uint8_t bit_count;
  uint16_t lane_count;
  const int64_t* shape;
  const int64_t* strides;  ///< In elements. Null for a C-contiguous tensor.
  uint64_t offset_bytes;
  void* manager;
  void (*release)(ManagedTensor*);
};

py::dtype convert_dtype(const ManagedTensor& tensor) {
  constexpr std::string_view kKindsByCode = "iuf??cb";
  constexpr uint8_t kBfloatCode = 4;
  if (tensor.lane_count == 1 && tensor.type_code == kBfloatCode && tensor.bit_count == 16)
    return py::dtype::from_args(py::cast(std::vector{std::pair("bfloat16", "u2")}));
  const char kind = tensor.type_code < kKindsByCode.size() ? kKindsByCode[tensor.type_code] : '?';
  if (kind == '?' || tensor.lane_count != 1 || tensor.bit_count % 8 != 0) {
    throw py::type_error(fmt::format("the DLPack type with code {}, {} bits and {} lanes is not supported",
                                     tensor.type_code, tensor.bit_count, tensor.lane_count));
  }
  return py::dtype(fmt::format("{}{}", kind, tensor.bit_count / 8));
}

/// The array keeps `capsule`, whose destructor releases the tensor because its name is left unchanged.
py::array import_dlpack(const py::capsule& capsule) {
  const auto* tensor = static_cast<const ManagedTensor*>(PyCapsule_GetPointer(capsule.ptr(), "dltensor"));
  if (tensor == nullptr) throw py::error_already_set();
  const std::vector<py::ssize_t> shape(tensor->shape, tensor->shape + tensor->dimension_count);
  std::vector<py::ssize_t> strides_bytes(shape.size());
  py::ssize_t contiguous_stride = 1;
  for (size_t axis = shape.size(); axis-- > 0; contiguous_stride *= shape[axis])
    strides_bytes[axis] =
        (tensor->strides ? tensor->strides[axis] : contiguous_stride) * tensor->bit_count / 8;
  return {convert_dtype(*tensor), shape, strides_bytes, tensor->data + tensor->offset_bytes, capsule};
}

}  // namespace

void bind_dlpack(py::module_& module) { module.def("import_dlpack", import_dlpack); }

}  // namespace lockstep::python
