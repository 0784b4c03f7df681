// Per-record helpers of lockstep._serialization and lockstep._shuffle. journal/python-record-copies.md
// compares them with implementations in Python.
#include <pybind11/numpy.h>

#include "bindings.h"

namespace lockstep::python {
namespace {

/// A deeper container may be part of a cycle.
constexpr int kMaximumDepth = 16;

bool is_scalar(py::handle value) {
  PyObject* object = value.ptr();
  return PyLong_CheckExact(object) || PyUnicode_CheckExact(object) || PyFloat_CheckExact(object) ||
         PyBytes_CheckExact(object) || PyBool_Check(object) || object == Py_None;
}

bool is_plain_key(py::handle key, int depth) {
  if (PyFloat_CheckExact(key.ptr())) return !std::isnan(PyFloat_AS_DOUBLE(key.ptr()));
  if (!PyTuple_CheckExact(key.ptr()) || depth == kMaximumDepth) return is_scalar(key);
  const auto elements = py::reinterpret_borrow<py::tuple>(key);
  return std::all_of(elements.begin(), elements.end(),
                     [depth](py::handle element) { return is_plain_key(element, depth + 1); });
}

/// Deep-copies built-in containers and NumPy arrays, and passes all other objects to `copy_object`.
class RecordCopier {
 public:
  explicit RecordCopier(py::function copy_object) : copy_object_(std::move(copy_object)) {}

  py::object copy_record(py::handle record) {
    py::object copy = copy_value(record, 0);
    return copy ? copy : copy_object(record);
  }

  /// Appends copies of the next records to `batch`, and returns it. It stops after the record with which
  /// their strings and arrays reach `maximum_size_bytes`.
  py::list copy_batch(py::handle iterator, size_t maximum_length, size_t maximum_size_bytes, py::list batch) {
    if (PyIter_Check(iterator.ptr()) == 0) throw py::type_error("records must be an iterator");
    for (size_t size_bytes = 0; batch.size() < maximum_length && size_bytes < maximum_size_bytes;) {
      const auto record = py::reinterpret_steal<py::object>(PyIter_Next(iterator.ptr()));
      if (!record) break;
      payload_size_bytes_ = 0;
      batch.append(copy_record(record));
      size_bytes += payload_size_bytes_;
    }
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    return batch;
  }

 private:
  py::object copy_object(py::handle value) {
    auto [copy, size_bytes] = copy_object_(value).cast<std::pair<py::object, size_t>>();
    payload_size_bytes_ += size_bytes;
    return copy;
  }

  /// These return a null object if `value` is nested too deeply.
  py::object copy_value(py::handle value, int depth) {
    PyObject* object = value.ptr();
    if (PyBytes_CheckExact(object) || PyUnicode_CheckExact(object)) payload_size_bytes_ += py::len(value);
    if (is_scalar(value)) return py::reinterpret_borrow<py::object>(value);
    if (depth == kMaximumDepth) return {};
    if (PyTuple_CheckExact(object)) return copy_sequence(py::reinterpret_borrow<py::tuple>(value), depth);
    if (PyList_CheckExact(object)) return copy_sequence(py::reinterpret_borrow<py::list>(value), depth);
    if (PyDict_CheckExact(object)) return copy_dictionary(py::reinterpret_borrow<py::dict>(value), depth);
    if (py::isinstance(value, numpy_number_type_)) return py::reinterpret_borrow<py::object>(value);
    if (!py::type::handle_of(value).is(array_type_)) return copy_object(value);
    const auto array = py::reinterpret_borrow<py::array>(value);
    payload_size_bytes_ += get_array_size_bytes(array);
    return array.dtype().attr("hasobject").cast<bool>() ? copy_object(value) : array.attr("copy")("K");
  }

  template <typename Sequence>
  py::object copy_sequence(const Sequence& value, int depth) {
    Sequence copy(value.size());
    for (size_t index = 0; index < copy.size(); ++index) {
      const py::object element = copy_value(value[index], depth + 1);
      if (!element) return {};
      copy[index] = element;
    }
    return copy;
  }

  py::object copy_dictionary(const py::dict& value, int depth) {
    py::dict copy;
    for (const auto& [key, original] : value) {
      const py::object element = copy_value(original, depth + 1);
      if (!element) return {};
      copy[key] = element;
    }
    return copy;
  }

  py::function copy_object_;
  py::object array_type_ = py::module_::import("numpy").attr("ndarray");
  py::object numpy_number_type_ = py::module_::import("numpy").attr("number");
  size_t payload_size_bytes_ = 0;
};

}  // namespace

void bind_records(py::module_& module) {
  py::class_<RecordCopier>(module, "RecordCopier")
      .def(py::init<py::function>())
      .def("copy_record", &RecordCopier::copy_record)
      .def("copy_batch", &RecordCopier::copy_batch);
  module.def("is_plain_key", [](py::handle key) { return is_plain_key(key, 0); });
}

}  // namespace lockstep::python
