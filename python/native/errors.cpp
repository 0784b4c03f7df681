// Compiled into both extension modules.
#include "bindings.h"

namespace lockstep::python {

void unwrap(const Status& status) {
  if (status.ok()) return;
  py::module_::import("lockstep.errors")
      .attr("raise_error")(get_error_code_name(status.code()), py::bytes(status.message()));
}

}  // namespace lockstep::python
