// runtime/warm_template.h.
#include "bindings.h"
#include "lockstep/gang.h"
#include "runtime/warm_template.h"

namespace lockstep::python {

void bind_warm_template(py::module_& module) {
  module.def("request_warm_template", [](Gang& gang, std::string_view libraries) {
    unwrap(dynamic_cast<WarmTemplateRequester&>(gang).request_warm_template(libraries));
  });
  module.def("serve_warm_template", [](const py::function& load_libraries, const py::function& fork_process) {
    serve_warm_template({.load_libraries = [&](std::string_view libraries) { load_libraries(libraries); },
                         .fork_process = [&] { return fork_process().cast<int>(); }});
  });
}

}  // namespace lockstep::python
