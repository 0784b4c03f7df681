// lockstep/client.h, lockstep/stream.h and lockstep/local_cluster.h.
#include "bindings.h"
#include "lockstep/client.h"
#include "lockstep/local_cluster.h"

namespace lockstep::python {
namespace {

uint64_t append_record(StreamWriter& writer, std::string_view record) {
  return call_without_gil([&] { return writer.append_record(to_bytes(record)); });
}

std::unique_ptr<Client> connect_client(const std::filesystem::path& cluster_file) {
  return call_without_gil([&] { return Client::connect({.cluster_file = cluster_file}); });
}

void create_stream(Client& client, std::string_view name, const std::vector<std::string>& required_labels,
                   Duration idle_timeout) {
  call_without_gil([&] {
    return client.create_stream(name, {.required_labels = required_labels, .idle_timeout = idle_timeout});
  });
}

std::unique_ptr<StreamWriter> open_stream_writer(Client& client, std::string_view name,
                                                 const std::string& writer_name, uint64_t sequence_number) {
  return call_without_gil([&] {
    return client.open_stream_writer(name,
                                     {.writer_name = writer_name, .first_sequence_number = sequence_number});
  });
}

std::unique_ptr<TemporaryCluster> start_cluster(uint32_t worker_count, uint32_t slot_count,
                                                const std::filesystem::path& executable) {
  return call_without_gil([&] {
    return TemporaryCluster::start(
        {.worker_count = worker_count, .slot_count = slot_count, .executable = executable});
  });
}

}  // namespace

void bind_client(py::module_& module) {
  py::class_<StreamWriter>(module, "StreamWriter")
      .def("append_record", append_record)
      .def("get_acknowledged_sequence_number", &StreamWriter::get_acknowledged_sequence_number)
      .def("flush", wrap_method(&StreamWriter::flush))
      .def("close", wrap_method(&StreamWriter::close));

  const py::keep_alive<0, 1> keeps_client;
  py::class_<Client>(module, "Client")
      .def(py::init(&connect_client))
      .def("submit_job", wrap_method(&Client::submit_job))
      .def("get_job", wrap_method(&Client::get_job))
      .def("wait_for_job", wrap_method(&Client::wait_for_job))
      .def("list_jobs", wrap_method(&Client::list_jobs))
      .def("cancel_job", wrap_method(&Client::cancel_job))
      .def("delete_job_output", wrap_method(&Client::delete_job_output))
      .def("read_logs", wrap_method(&Client::read_logs))
      .def("read_preview", wrap_method(&Client::read_preview))
      .def("get_cluster", wrap_method(&Client::get_cluster))
      .def("open_output", wrap_method(&Client::open_output), keeps_client)
      .def("open_dataset", wrap_method(&Client::open_dataset), keeps_client)
      .def("get_dataset", wrap_method(&Client::get_dataset))
      .def("list_datasets", wrap_method(&Client::list_datasets), py::arg("name_prefix"),
           py::arg("newest_count") = 0)
      .def("set_dataset_shared", wrap_method(&Client::set_dataset_shared))
      .def("delete_dataset", wrap_method(&Client::delete_dataset))
      .def("create_stream", create_stream)
      .def("open_stream_writer", open_stream_writer, keeps_client)
      .def("seal_stream", wrap_method(&Client::seal_stream));

  py::class_<TemporaryCluster>(module, "TemporaryCluster")
      .def(py::init(&start_cluster))
      .def("get_client_file", &TemporaryCluster::get_client_file);
}

}  // namespace lockstep::python
