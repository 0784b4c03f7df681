// Shared by the translation units of the extension module lockstep._ptycho.
#pragma once

#include <pybind11/numpy.h>

#include "../native/bindings.h"

namespace lockstep::ptycho {

namespace py = pybind11;
using python::call_without_gil;
using python::unwrap;

template <typename Value>
using Array = py::array_t<Value, py::array::c_style | py::array::forcecast>;
using Shape = std::vector<size_t>;

void bind_frame_holders(py::module_& module);
void bind_stored_scans(py::module_& module);

}  // namespace lockstep::ptycho
