#include "bindings.h"

namespace lockstep::python {

PYBIND11_MODULE(_native, module) {
  py::class_<RecordReader>(module, "RecordReader")
      .def("__iter__", [](py::object reader) { return reader; })
      .def("__next__", [](RecordReader& reader) {
        const std::optional<ByteSpan> record = wrap_method(&RecordReader::read_next)(reader);
        if (!record) throw py::stop_iteration();
        return py::bytes(to_string_view(*record));
      });
  bind_jobs(module);
  bind_client(module);
  bind_collectives(module);
  bind_shared_work(module);
  bind_dlpack(module);
  bind_records(module);
  bind_runtime(module);
  bind_gang_data(module);
  bind_warm_template(module);
}

}  // namespace lockstep::python
