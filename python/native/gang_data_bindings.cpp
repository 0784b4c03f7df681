// The batches and the retained buffers of lockstep/gang.h.
#include <pybind11/numpy.h>

#include "bindings.h"
#include "lockstep/collectives.h"
#include "lockstep/gang.h"

namespace lockstep::python {
namespace {

BufferScope get_scope(bool is_node_shared) {
  return is_node_shared ? BufferScope::kNode : BufferScope::kRank;
}

template <typename Buffer>
py::array view_bytes(const Buffer& buffer) {
  const py::capsule owner(new Buffer(buffer), [](void* copy) { delete static_cast<Buffer*>(copy); });
  // The stride is explicit for the reason given at get_item_size.
  return py::array_t<uint8_t>({std::ssize(buffer.bytes())}, {py::ssize_t{1}},
                              reinterpret_cast<const uint8_t*>(buffer.bytes().data()), owner);
}

py::array view_retained_bytes(const RetainedBuffer& buffer) {
  py::array bytes = view_bytes(buffer);
  bytes.attr("setflags")(py::arg("write") = false);
  return bytes;
}

class RetainableBuffer {
 public:
  RetainableBuffer(Gang& gang, size_t size_bytes, bool is_node_shared)
      : scope_(get_scope(is_node_shared)),
        buffer_(call_without_gil([&] { return gang.allocate_retainable_buffer(size_bytes, scope_); })) {}

  py::array view_content() const { return view_bytes(buffer_); }
  py::array retain_content(Gang& gang, std::string_view key) const {
    return view_retained_bytes(call_without_gil([&] { return gang.retain_buffer(key, buffer_, scope_); }));
  }

 private:
  BufferScope scope_;
  SharedBuffer buffer_;
};

std::optional<py::array> find_retained_buffer(Gang& gang, std::string_view key, bool is_node_shared) {
  const auto buffer =
      call_without_gil([&] { return gang.find_retained_buffer(key, get_scope(is_node_shared)); });
  return buffer ? std::optional(view_retained_bytes(*buffer)) : std::nullopt;
}

/// Returns null if the input has ended before the batch.
std::unique_ptr<RecordReader> open_batch(Gang& gang, size_t input_index, uint64_t batch_index,
                                         const std::optional<std::vector<uint32_t>>& partition_indices) {
  if (!call_without_gil([&] { return gang.wait_for_batch(input_index, batch_index); })) return nullptr;
  return partition_indices ? gang.open_batch_partitions(input_index, batch_index, *partition_indices)
                           : gang.open_batch(input_index, batch_index);
}

}  // namespace

void bind_gang_data(py::module_& module) {
  py::class_<RetainableBuffer>(module, "RetainableBuffer")
      .def(py::init<Gang&, size_t, bool>())
      .def("view_content", &RetainableBuffer::view_content)
      .def("retain_content", &RetainableBuffer::retain_content);
  module.def("find_retained_buffer", find_retained_buffer);
  module.def("open_batch", open_batch);
  module.def("get_available_batch_count", wrap_method(&Gang::get_available_batch_count));
  module.def("get_restored_batch_count",
             [](Gang& gang, size_t index) { return gang.get_restored_batch_count(index); });
  module.def("wait_for_slots", wrap_method(&Gang::wait_for_slots));
}

}  // namespace lockstep::python
