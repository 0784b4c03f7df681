// lockstep/program.h, lockstep/gang.h and lockstep/shuffle.h.
#include <unistd.h>

#include "bindings.h"
#include "lockstep/collectives.h"
#include "lockstep/program.h"
#include "lockstep/rank_handle.h"
#include "lockstep/round_loop.h"
#include "lockstep/shuffle.h"
#include "runtime/checkpoint_annotations.h"

namespace lockstep::python {
namespace {

/// `failure` is None, or a traceback and whether the engine rejected an argument.
Status convert_failure(const py::object& failure) {
  if (failure.is_none()) return {};
  const auto [traceback, is_invalid_argument] = failure.cast<std::pair<std::string, bool>>();
  return {is_invalid_argument ? ErrorCode::kInvalidArgument : ErrorCode::kInternal, traceback};
}

template <typename Context>
std::function<Status(Context&)> adapt_function(const py::function& function) {
  return [&function](Context& context) {
    return convert_failure(function(py::cast(&context, py::return_value_policy::reference)));
  };
}

/// Calls Python from the runtime, and keeps the states that it returns until they have been copied.
class PythonRoundIterator {
 public:
  /// `get_state` returns the serialized shared state and rank state, and the consumed batch counts.
  PythonRoundIterator(Gang& gang, uint64_t round_count, uint64_t checkpoint_interval,
                      uint32_t maximum_pending_count, py::function get_state, py::function restore_state)
      : get_state_(std::move(get_state)),
        restore_state_(std::move(restore_state)),
        state_{.maximum_pending_count = maximum_pending_count},
        iterator_(gang, {.round_count = round_count,
                         .checkpoint_interval = checkpoint_interval,
                         .get_state = [this] { return call_get_state(); },
                         .restore_state = [this] { return call_restore_state(); }}) {}
  PythonRoundIterator(const PythonRoundIterator&) = delete;

  std::optional<uint64_t> start_next_round() {
    const std::optional<uint64_t> round = call_without_gil([&] { return iterator_.start_next_round(); });
    contents_ = {};
    return round;
  }

 private:
  Result<CheckpointState> call_get_state() {
    const py::gil_scoped_acquire gil;
    contents_ = get_state_();
    const auto [shared_state, rank_state, batch_counts] =
        contents_.cast<std::tuple<std::string_view, std::string_view, std::vector<uint64_t>>>();
    state_.consumed_batch_counts = batch_counts;
    state_.shared_state = to_bytes(shared_state);
    state_.rank_state = to_bytes(rank_state);
    return state_;
  }

  Status call_restore_state() {
    const py::gil_scoped_acquire gil;
    restore_state_();
    return {};
  }

  py::function get_state_;
  py::function restore_state_;
  py::object contents_;
  CheckpointState state_;
  RoundIterator iterator_;
};

template <typename... Arguments>
auto wrap_bytes_method(Result<std::string> (Gang::*method)(Arguments...)) {
  return [method](Gang& gang, Arguments... arguments) {
    return py::bytes(wrap_method(method)(gang, arguments...));
  };
}

py::bytes restore_shared_state(Gang& gang) {
  // Release 9bbc7da put this before the state of a job that release 0.1.0 had submitted.
  constexpr std::string_view kPrefix("no earlier records\0", 19);
  const std::string state = wrap_method(&Gang::restore_shared_state)(gang);
  return {std::string_view(state).substr(state.starts_with(kPrefix) ? kPrefix.size() : 0)};
}

void write_record(StageContext& context, std::string_view record, std::optional<uint32_t> partition_index) {
  call_without_gil([&] {
    return partition_index ? context.write_record(*partition_index, to_bytes(record))
                           : context.write_record(to_bytes(record));
  });
}

void write_pairs(StageContext& context, const py::iterable& pairs) {
  unwrap(PairWriter::write_pairs(context, nullptr, [&](PairWriter& writer) -> Status {
    for (const py::handle pair : pairs) {
      const auto [key, value] = pair.cast<std::pair<py::bytes, py::bytes>>();
      LOCKSTEP_RETURN_IF_ERROR(writer.write_pair(key, value));
    }
    return {};
  }));
}

/// Call it with None before the Gang ends, because only a thread with the GIL may release `function`.
void set_flush_callback(Gang& gang, const std::optional<py::function>& function) {
  const auto call_function = [function]() -> Status {
    const py::gil_scoped_acquire gil;
    try {
      (*function)();
      return {};
    } catch (const py::error_already_set& error) {
      return {ErrorCode::kInternal, error.what()};
    }
  };
  gang.exchange_flush_callback(function ? std::function(call_function) : nullptr);
}

void bind_gang(py::module_& module) {
  py::class_<Gang, StageContext>(module, "Gang")
      .def_property_readonly("communicator", &Gang::communicator)
      .def_property_readonly("restored_round", &Gang::restored_round)
      .def("end_phase", &Gang::end_phase)
      .def_property_readonly("is_new_node", &Gang::is_new_node)
      .def("report_defective_node", wrap_method(&Gang::report_defective_node))
      .def("report_work",
           [](Gang& gang, double work_amount, double busy_seconds) {
             gang.report_work(work_amount, from_seconds(busy_seconds));
           })
      .def(
          "get_partition_count",
          [](Gang& gang, size_t input_index) { return unwrap(gang.get_partition_sizes(input_index)).size(); })
      .def("open_partitions",
           [](Gang& gang, size_t input_index, const std::vector<uint32_t>& partition_indices) {
             return gang.open_partitions(input_index, partition_indices);
           })
      .def("put", wrap_method(&Gang::put))
      .def("fence", wrap_method(&Gang::fence))
      .def("get", wrap_bytes_method(&Gang::get))
      .def("save_checkpoint",
           [](Gang& gang, uint64_t round, std::string_view shared_state, std::string_view rank_state,
              uint32_t maximum_pending_count, uint64_t consumed_batch_count) {
             call_without_gil([&] {
               return gang.save_checkpoint(round, {.shared_state = to_bytes(shared_state),
                                                   .rank_state = to_bytes(rank_state),
                                                   .maximum_pending_count = maximum_pending_count,
                                                   .consumed_batch_counts = {consumed_batch_count}});
             });
           })
      .def("set_flush_callback", set_flush_callback)
      .def("set_annotation",
           [](Gang& gang, std::string annotation) {
             dynamic_cast<CheckpointAnnotations&>(gang).set_annotation(std::move(annotation));
           })
      .def("report_kept_header",
           [](Gang& gang) { dynamic_cast<CheckpointAnnotations&>(gang).report_kept_header(); })
      .def("read_annotations",
           [](Gang& gang) {
             const RestoredAnnotations annotations = call_without_gil(
                 [&] { return dynamic_cast<CheckpointAnnotations&>(gang).read_annotations(); });
             return py::make_tuple(split_annotation(annotations.rank_annotation).binding,
                                   split_annotation(annotations.root_annotation).binding,
                                   annotations.has_output_of_other_rank_count);
           })
      .def("wait_for_checkpoint", wrap_method(&Gang::wait_for_checkpoint))
      .def("restore_shared_state", &restore_shared_state)
      .def("restore_rank_state", wrap_bytes_method(&Gang::restore_rank_state));
}

}  // namespace

void bind_runtime(py::module_& module) {
  py::class_<StageContext>(module, "StageContext")
      .def_property_readonly("job_id", &StageContext::job_id)
      .def_property_readonly("attempt_number", &StageContext::attempt_number)
      .def_property_readonly("parameters", &StageContext::parameters)
      .def("open_input", &StageContext::open_input)
      .def("write_record", write_record)
      .def("write_pairs", write_pairs)
      .def("report_progress", [](StageContext& context, uint64_t completed_count, uint64_t total_count,
                                 const std::map<std::string, double>& metrics) {
        context.report_progress({completed_count, total_count, metrics});
      });
  py::class_<Task, StageContext>(module, "Task").def_property_readonly("task_index", &Task::task_index);
  bind_gang(module);
  py::class_<PythonRoundIterator>(module, "RoundIterator")
      .def(py::init<Gang&, uint64_t, uint64_t, uint32_t, py::function, py::function>())
      .def("start_next_round", &PythonRoundIterator::start_next_round);
  // Destroying the communicator would wait for the requests of a rank that has failed.
  py::class_<RankHandle, std::unique_ptr<RankHandle, py::nodelete>>(module, "RankHandle")
      .def(py::init([] { return call_without_gil(open_gang).release(); }))
      .def_property_readonly("gang", &RankHandle::gang)
      .def("close", [](RankHandle& handle, const py::object& failure) {
        const Status outcome = convert_failure(failure);
        call_without_gil([&] { return handle.close(outcome); });
      });

  py::class_<GroupReader, RecordReader>(module, "GroupReader").def("advance_key", [](GroupReader& reader) {
    return reader.read_next_key().has_value();
  });
  module.def("group_pairs", [](const std::vector<RecordReader*>& inputs) {
    return call_without_gil([&] { return GroupReader::group_pairs(inputs); });
  });

  module.def("list_environment", [] {
    py::list entries;
    for (char** entry = environ; *entry != nullptr; ++entry) entries.append(py::bytes(*entry));
    return entries;
  });
  module.def("serve_functions", [](const py::function& function, const py::function& fork_process) {
    serve_functions({.task_functions = {{"python", adapt_function<Task>(function)}},
                     .gang_functions = {{"python", adapt_function<Gang>(function)}},
                     .fork_process = [&] { return fork_process().cast<int>(); }});
  });
  module.def("fork_ranks_early", [](const py::function& fork_process) {
    fork_ranks_early([&] { return fork_process().cast<int>(); });
  });
  module.def("run_gang_function",
             [](const py::function& function) { unwrap(run_gang_function(adapt_function<Gang>(function))); });
}

}  // namespace lockstep::python
