// Shared by the translation units of the extension module lockstep._native.
#pragma once

#include <pybind11/chrono.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <pybind11/stl/filesystem.h>
#include <unistd.h>

#include "lockstep/records.h"

namespace lockstep::python {

namespace py = pybind11;

void bind_jobs(py::module_& module);
void bind_client(py::module_& module);
void bind_records(py::module_& module);
void bind_runtime(py::module_& module);
void bind_gang_data(py::module_& module);
void bind_warm_template(py::module_& module);
void bind_collectives(py::module_& module);
void bind_shared_work(py::module_& module);
void bind_dlpack(py::module_& module);

/// pybind11 before 2.12 reads `itemsize` and `nbytes` at the offsets of NumPy 1, so these ask Python instead.
inline py::ssize_t get_item_size(py::handle dtype) { return dtype.attr("itemsize").cast<py::ssize_t>(); }
inline size_t get_array_size_bytes(py::handle array) { return array.attr("nbytes").cast<size_t>(); }

/// Raises the exception of lockstep.errors that corresponds to an error.
void unwrap(const Status& status);

template <typename T>
T unwrap(Result<T> result) {
  unwrap(result.status());
  return std::move(result).value();
}

/// Like py::gil_scoped_release, but a daemon thread that outlives the interpreter does not abort the process.
class ScopedGilRelease {
 public:
  ScopedGilRelease() : state_(PyEval_SaveThread()) {}
  ScopedGilRelease(const ScopedGilRelease&) = delete;
  ScopedGilRelease& operator=(const ScopedGilRelease&) = delete;

  ~ScopedGilRelease() {
    try {
      PyEval_RestoreThread(state_);
    } catch (...) {
      // The finalizing interpreter called pthread_exit. Unwinding would release objects without the GIL.
      while (true) pause();
    }
  }

 private:
  PyThreadState* state_;
};

/// Calls `function` without the GIL, and returns its value or raises its error.
template <typename Function>
auto call_without_gil(const Function& function) {
  return unwrap([&] {
    const ScopedGilRelease release;
    return function();
  }());
}

/// Adapts a blocking method that returns a Status or a Result.
template <typename Class, typename Outcome, typename... Arguments>
auto wrap_method(Outcome (Class::*method)(Arguments...)) {
  return [method](Class& object, Arguments... arguments) {
    return call_without_gil([&] { return (object.*method)(arguments...); });
  };
}

}  // namespace lockstep::python

/// Identifiers are integers in Python.
template <typename Tag, typename Integer>
struct pybind11::detail::type_caster<lockstep::Identifier<Tag, Integer>> {
  using Value = lockstep::Identifier<Tag, Integer>;
  PYBIND11_TYPE_CASTER(Value, const_name("int"));

  bool load(handle source, bool allows_conversion) {
    make_caster<Integer> integer;
    if (!integer.load(source, allows_conversion)) return false;
    value.value = integer;
    return true;
  }

  static handle cast(Value identifier, return_value_policy, handle) {
    return int_(identifier.value).release();
  }
};
