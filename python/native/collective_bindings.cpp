// lockstep/collectives.h on NumPy arrays, without copies.
#include <pybind11/numpy.h>

#include "bindings.h"
#include "lockstep/collectives.h"

namespace lockstep::python {
namespace {

using Patches = std::vector<std::tuple<int64_t, int64_t, py::array>>;
using RegionArguments = std::tuple<std::pair<int64_t, int64_t>, int64_t, py::dtype, Patches, Patches>;

// In the order of the enumerators.
constexpr std::string_view kKindNames[] = {
    "barrier", "allreduce", "reduce",     "reduce_scatter", "broadcast", "allgather", "allgather_v",
    "gather",  "scatter",   "all_to_all", "all_to_all_v",   "send",      "receive"};
constexpr std::string_view kVariableKindNames[] = {"gather_v", "scatter_v", "reduce_scatter_v"};
constexpr std::string_view kReductionNames[] = {"sum",         "product",    "minimum",    "maximum",
                                                "bitwise_and", "bitwise_or", "bitwise_xor"};
constexpr std::string_view kDataTypeKinds = "uiuiuffcciiufV";
static_assert(kDataTypeKinds.size() == kDataTypeCount);

template <typename Enumeration>
Enumeration parse_name(std::span<const std::string_view> names, std::string_view name) {
  const auto match = std::find(names.begin(), names.end(), name);
  if (match != names.end()) return static_cast<Enumeration>(match - names.begin());
  throw py::value_error(
      py::str("{!r} is not one of {}").format(name, std::vector(names.begin(), names.end())));
}

CollectiveKind parse_kind(std::string_view name) {
  const auto* match = std::ranges::find(kVariableKindNames, name);
  if (match == std::end(kVariableKindNames)) return parse_name<CollectiveKind>(kKindNames, name);
  return static_cast<CollectiveKind>(static_cast<int>(CollectiveKind::kGatherV) +
                                     (match - kVariableKindNames));
}

std::optional<DataType> find_data_type(const py::dtype& dtype) {
  // import_dlpack gives bfloat16 this structure.
  if (dtype.kind() == 'V' && !py::make_tuple("bfloat16").equal(py::object(dtype.attr("names"))))
    return std::nullopt;
  for (size_t index = 0; index < kDataTypeKinds.size(); ++index) {
    const auto type = static_cast<DataType>(index);
    if (dtype.kind() == kDataTypeKinds[index] &&
        std::cmp_equal(get_item_size(dtype), get_element_size(type)) && dtype.byteorder() != '>')
      return type;
  }
  return std::nullopt;
}

DataType convert_data_type(const py::dtype& dtype) {
  if (const std::optional<DataType> type = find_data_type(dtype)) return *type;
  throw py::type_error(
      py::str("dtype {} is not supported; use an integer or float of up to 64 bits, complex64 or complex128")
          .format(dtype));
}

/// A Collective that keeps its arrays and counts alive.
class ArrayCollective {
 public:
  ArrayCollective(std::string_view kind, std::optional<py::array> values, std::optional<py::array> out,
                  std::string_view reduction, uint32_t root, std::vector<uint64_t> input_counts,
                  std::vector<uint64_t> output_counts, uint32_t peer, uint32_t tag)
      : values_(std::move(values)),
        out_(std::move(out)),
        input_counts_(std::move(input_counts)),
        output_counts_(std::move(output_counts)),
        collective_{.kind = parse_kind(kind),
                    .reduction = parse_name<Reduction>(kReductionNames, reduction),
                    .root = root,
                    .input_counts = input_counts_,
                    .output_counts = output_counts_,
                    .peer = peer,
                    .tag = tag} {
    if (values_)
      collective_.input = {static_cast<const std::byte*>(values_->data()), get_size_bytes(*values_)};
    if (out_) collective_.output = {static_cast<std::byte*>(out_->mutable_data()), get_size_bytes(*out_)};
    if (values_ && out_ && !values_->dtype().equal(out_->dtype())) {
      throw py::type_error(py::str("out has dtype {}, expected {}").format(out_->dtype(), values_->dtype()));
    }
    if (values_ || out_) set_data_type((values_ ? *values_ : *out_).dtype());
  }
  ArrayCollective(const ArrayCollective&) = delete;

  const Collective& get() const { return collective_; }

 private:
  static size_t get_size_bytes(const py::array& array) {
    if ((array.flags() & py::array::c_style) == 0) throw py::value_error("the array must be C-contiguous");
    return get_array_size_bytes(array);
  }

  void set_data_type(const py::dtype& dtype) {
    const bool is_reduction = (collective_.kind >= CollectiveKind::kAllreduce &&
                               collective_.kind <= CollectiveKind::kReduceScatter) ||
                              collective_.kind == CollectiveKind::kReduceScatterV;
    const bool is_numeric =
        find_data_type(dtype).value_or(DataType::kByte) != DataType::kByte ||
        (std::string_view("uifc").find(dtype.kind()) != std::string_view::npos && get_item_size(dtype) >= 4);
    if (is_reduction || is_numeric || dtype.attr("hasobject").cast<bool>()) {
      collective_.type = convert_data_type(dtype);
      return;
    }
    // Other elements, such as booleans or structures, are moved as bytes.
    collective_.type_digest = compute_type_digest(dtype.attr("__str__")().cast<std::string>());
    for (uint64_t& count : input_counts_) count *= get_item_size(dtype);
    for (uint64_t& count : output_counts_) count *= get_item_size(dtype);
  }

  std::optional<py::array> values_;
  std::optional<py::array> out_;
  std::vector<uint64_t> input_counts_;
  std::vector<uint64_t> output_counts_;
  Collective collective_;
};

py::array allocate_buffer(Communicator& communicator, size_t size_bytes, bool is_node_shared) {
  SharedBuffer buffer = call_without_gil([&] {
    return is_node_shared ? communicator.allocate_node_buffer(size_bytes)
                          : communicator.allocate_buffer(size_bytes);
  });
  const std::span<uint8_t> bytes = buffer.as_span<uint8_t>();
  // The stride is explicit for the reason given at get_item_size.
  return py::array_t<uint8_t>({std::ssize(bytes)}, {py::ssize_t{1}}, bytes.data(),
                              py::cast(std::move(buffer)));
}

std::vector<ArrayPatch> convert_patches(Patches patches, const py::dtype& dtype) {
  std::vector<ArrayPatch> converted;
  for (auto& [row, column, values] : patches) {
    if (values.size() == 0) continue;
    if (values.ndim() != 2 || values.strides(0) < 0 || values.strides(1) != get_item_size(dtype) ||
        !values.dtype().equal(dtype)) {
      throw py::value_error(py::str("the patch at ({}, {}) must be a 2-D array of {} with contiguous rows")
                                .format(row, column, dtype));
    }
    converted.push_back({{row, column, values.shape(0), values.shape(1)},
                         values.mutable_data(),
                         static_cast<size_t>(values.strides(0))});
  }
  return converted;
}

RegionPlanId plan_region_allreduce(Communicator& communicator, const std::vector<RegionArguments>& arrays) {
  std::vector<RegionDeclaration> declarations;
  for (const auto& [shape, tile_size, dtype, contributed, needed] : arrays) {
    declarations.push_back({.row_count = shape.first,
                            .column_count = shape.second,
                            .tile_size = tile_size,
                            .type = convert_data_type(dtype),
                            .contributed = convert_patches(contributed, dtype),
                            .needed = convert_patches(needed, dtype)});
  }
  return call_without_gil([&] { return communicator.plan_region_allreduce(declarations); });
}

Request start_node_reduction(Communicator& communicator, const ArrayCollective& arrays) {
  const Collective& collective = arrays.get();
  return collective.kind == CollectiveKind::kReduce
             ? communicator.start_node_reduce(collective.output, collective.type, collective.reduction)
             : communicator.start_node_allreduce(collective.output, collective.type, collective.reduction);
}

/// An exception of `body` is raised in its own rank, and its text in the idle ranks.
void run_on_first_ranks(Communicator& communicator, uint32_t active_rank_count, const py::function& body) {
  std::exception_ptr exception;
  const auto call_body = [&]() -> Status {
    const py::gil_scoped_acquire gil;
    try {
      body();
      return {};
    } catch (const py::error_already_set& error) {
      exception = std::current_exception();
      const bool is_invalid_argument =
          error.matches(py::module_::import("lockstep.errors").attr("InvalidArgumentError"));
      return {is_invalid_argument ? ErrorCode::kInvalidArgument : ErrorCode::kInternal, error.what()};
    }
  };
  call_without_gil([&] {
    const Status status = communicator.run_on_first_ranks(active_rank_count, call_body);
    return exception ? Status() : status;
  });
  if (exception) std::rethrow_exception(exception);
}

}  // namespace

void bind_collectives(py::module_& module) {
  using namespace py::literals;
  using Array = std::optional<py::array>;
  using Counts = std::vector<uint64_t>;

  const py::class_<SharedBuffer> array_owner(module, "SharedBuffer");
  py::class_<Request>(module, "Request")
      .def("wait", wrap_method(&Request::wait))
      .def("is_complete", &Request::is_complete);
  py::class_<ArrayCollective>(module, "Collective")
      .def(py::init<std::string_view, Array, Array, std::string_view, uint32_t, Counts, Counts, uint32_t,
                    uint32_t>(),
           "kind"_a, "values"_a = py::none(), "out"_a = py::none(), "reduction"_a = "sum", "root"_a = 0,
           "input_counts"_a = Counts(), "output_counts"_a = Counts(), "peer"_a = 0, "tag"_a = 0);
  py::class_<Communicator>(module, "Communicator")
      .def_property_readonly("rank", &Communicator::rank)
      .def_property_readonly("rank_count", &Communicator::rank_count)
      .def_property_readonly("node_index", &Communicator::node_index)
      .def_property_readonly("node_count", &Communicator::node_count)
      .def_property_readonly("local_rank", &Communicator::local_rank)
      .def_property_readonly("local_rank_count", &Communicator::local_rank_count)
      .def("split", wrap_method(&Communicator::split))
      .def("create_group",
           [](Communicator& communicator, const std::vector<uint32_t>& ranks) {
             return call_without_gil([&] { return communicator.create_group(ranks); });
           })
      .def("allocate_buffer", allocate_buffer)
      .def("set_stall_timeout", &Communicator::set_stall_timeout)
      .def("node_barrier", wrap_method(&Communicator::node_barrier))
      .def("run",
           [](Communicator& communicator, const ArrayCollective& collective) {
             call_without_gil([&] { return communicator.run(collective.get()); });
           })
      .def(
          "start",
          [](Communicator& communicator, const ArrayCollective& collective) {
            return communicator.start(collective.get());
          },
          py::keep_alive<0, 2>())
      .def("plan_region_allreduce", plan_region_allreduce)
      .def("start_region_allreduce",
           py::overload_cast<RegionPlanId, size_t>(&Communicator::start_region_allreduce))
      .def("start_incremental_region_allreduce", &Communicator::start_incremental_region_allreduce)
      .def("finish_region_tiles",
           [](Communicator& communicator, RegionPlanId plan, size_t offset_bytes, size_t array_index,
              int64_t row, int64_t column, int64_t row_count, int64_t column_count) {
             const Rectangle area{row, column, row_count, column_count};
             call_without_gil(
                 [&] { return communicator.finish_region_tiles(plan, offset_bytes, array_index, area); });
           })
      .def("start_node_reduction", start_node_reduction, py::keep_alive<0, 2>())
      .def("run_on_first_ranks", run_on_first_ranks)
      .def("set_background_progress", &Communicator::set_background_progress)
      .def("advance_requests", &Communicator::advance_requests, py::call_guard<ScopedGilRelease>())
      .def("record_span", [](Communicator& communicator, std::string_view name, int64_t start_time_ns) {
        // time.monotonic_ns and Clock both read CLOCK_MONOTONIC.
        communicator.record_span(name, TimePoint(std::chrono::nanoseconds(start_time_ns)), Clock::now());
      });
}

}  // namespace lockstep::python
