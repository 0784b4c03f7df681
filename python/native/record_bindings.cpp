// Per-record helpers of lockstep._serialization and lockstep._shuffle.
// journal/decisions/python-record-copies.md compares them with implementations in Python.
#include <pybind11/numpy.h>

#include <unordered_set>

#include "bindings.h"

namespace lockstep::python {
namespace {

/// Bounds the recursion.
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

/// Deep-copies trees of built-in containers and NumPy arrays. It passes any other record to `copy_object` as
/// a whole, so that the references between its parts are kept.
class RecordCopier {
 public:
  explicit RecordCopier(py::function copy_object) : copy_object_(std::move(copy_object)) {}

  py::object copy_record(py::handle record) { return copy_and_measure(record).first; }

  /// Appends copies of the next records to `batch`, and returns it with the size of their strings and arrays.
  /// It stops after the record with which that size reaches `maximum_size_bytes`.
  std::pair<py::list, size_t> copy_batch(py::handle iterator, size_t maximum_length,
                                         size_t maximum_size_bytes, py::list batch) {
    if (PyIter_Check(iterator.ptr()) == 0) throw py::type_error("records must be an iterator");
    size_t size_bytes = 0;
    while (batch.size() < maximum_length && size_bytes < maximum_size_bytes) {
      const auto record = py::reinterpret_steal<py::object>(PyIter_Next(iterator.ptr()));
      if (!record) break;
      const auto [copy, record_size_bytes] = copy_and_measure(record);
      batch.append(copy);
      size_bytes += record_size_bytes;
    }
    if (PyErr_Occurred() != nullptr) throw py::error_already_set();
    return {batch, size_bytes};
  }

 private:
  struct Traversal {
    size_t size_bytes = 0;
    std::unordered_set<PyObject*> mutable_objects;
  };

  std::pair<py::object, size_t> copy_and_measure(py::handle record) {
    Traversal traversal;
    if (py::object copy = copy_value(record, 0, traversal)) return {std::move(copy), traversal.size_bytes};
    return copy_object_(record).cast<std::pair<py::object, size_t>>();
  }

  /// These return a null object if `value` is not such a tree.
  py::object copy_value(py::handle value, int depth, Traversal& traversal) {
    PyObject* object = value.ptr();
    if (PyBytes_CheckExact(object) || PyUnicode_CheckExact(object)) traversal.size_bytes += py::len(value);
    if (is_scalar(value)) return py::reinterpret_borrow<py::object>(value);
    if (depth == kMaximumDepth) return {};
    if (PyTuple_CheckExact(object))
      return copy_sequence(py::reinterpret_borrow<py::tuple>(value), depth, traversal);
    const bool is_array = py::type::handle_of(value).is(array_type_);
    if (!is_array && !PyList_CheckExact(object) && !PyDict_CheckExact(object))
      return py::isinstance(value, numpy_number_type_) ? py::reinterpret_borrow<py::object>(value)
                                                       : py::object();
    if (!traversal.mutable_objects.insert(object).second) return {};
    if (PyList_CheckExact(object))
      return copy_sequence(py::reinterpret_borrow<py::list>(value), depth, traversal);
    if (PyDict_CheckExact(object))
      return copy_dictionary(py::reinterpret_borrow<py::dict>(value), depth, traversal);
    traversal.size_bytes += get_array_size_bytes(value);
    return value.attr("dtype").attr("hasobject").cast<bool>() ? py::object() : value.attr("copy")("K");
  }

  template <typename Sequence>
  py::object copy_sequence(const Sequence& value, int depth, Traversal& traversal) {
    Sequence copy(value.size());
    for (size_t index = 0; index < copy.size(); ++index) {
      const py::object element = copy_value(value[index], depth + 1, traversal);
      if (!element) return {};
      copy[index] = element;
    }
    return copy;
  }

  py::object copy_dictionary(const py::dict& value, int depth, Traversal& traversal) {
    py::dict copy;
    for (const auto& [key, original] : value) {
      const py::object element = copy_value(original, depth + 1, traversal);
      if (!element) return {};
      copy[key] = element;
    }
    return copy;
  }

  py::function copy_object_;
  py::object array_type_ = py::module_::import("numpy").attr("ndarray");
  py::object numpy_number_type_ = py::module_::import("numpy").attr("number");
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
