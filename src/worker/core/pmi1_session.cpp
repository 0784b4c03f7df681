#include "worker/core/pmi1_session.h"

#include <array>

namespace lockstep {
namespace {

/// MPICH reads a reply into a buffer of 1,024 bytes.
constexpr size_t kMaximumProcessMappingSizeBytes = 960;

/// Of the keys under which MPICH publishes the ranks' network addresses in MPI_Init.
constexpr std::string_view kAddressKeyPrefix = "-allgather";

constexpr std::array<std::pair<std::string_view, std::string_view>, 5> kConstantReplies{{
    {"get_maxes", "cmd=maxes rc=0 kvsname_max=256 keylen_max=64 vallen_max=1024\n"},
    {"get_appnum", "cmd=appnum rc=0 appnum=0\n"},
    {"publish_name", "cmd=publish_result rc=-1 msg=unsupported\n"},
    {"unpublish_name", "cmd=unpublish_result rc=-1 msg=unsupported\n"},
    {"lookup_name", "cmd=lookup_result rc=-1 msg=unsupported\n"},
}};

std::map<std::string_view, std::string_view> parse_fields(std::string_view line) {
  std::map<std::string_view, std::string_view> fields;
  while (!line.empty()) {
    // A value may contain spaces, and extends to the end of the line.
    const std::string_view field = line.starts_with("value=") ? line : line.substr(0, line.find(' '));
    if (const size_t separator = field.find('='); separator != std::string_view::npos) {
      fields[field.substr(0, separator)] = field.substr(separator + 1);
    }
    line.remove_prefix(std::min(field.size() + 1, line.size()));
  }
  return fields;
}

}  // namespace

std::string make_process_mapping(const GangTopology& topology) {
  std::string mapping = "(vector";
  for (uint32_t first_node = 0, end_node = 0; first_node < topology.node_count(); first_node = end_node) {
    const uint32_t rank_count = topology.get_rank_count(first_node);
    while (end_node < topology.node_count() && topology.get_rank_count(end_node) == rank_count) ++end_node;
    mapping += fmt::format(",({},{},{})", first_node, end_node - first_node, rank_count);
  }
  return mapping + ")";
}

Result<Pmi1Session::Response> Pmi1Session::handle_request(std::string_view line) {
  Fields fields = parse_fields(line);
  const std::string_view command = fields["cmd"];
  has_exchanged_addresses_ |= fields["key"].starts_with(kAddressKeyPrefix);
  if (command == "get") return handle_get(fields["key"]);
  if (command == "put") return handle_put(fields);
  if (command == "barrier_in") {
    unpublished_size_bytes_ = 0;
    const bool is_final_barrier = has_exchanged_addresses_ && unpublished_entries_.empty();
    return Response{.fence_entries = std::exchange(unpublished_entries_, {}),
                    .is_final_barrier = is_final_barrier};
  }
  if (command == "init") {
    is_initialized_ = fields["pmi_version"] == "1";
    return Response{
        fmt::format("cmd=response_to_init rc={} pmi_version=1 pmi_subversion=1\n", is_initialized_ ? 0 : -1)};
  }
  if (command == "finalize") {
    is_initialized_ = false;
    return Response{"cmd=finalize_ack rc=0\n"};
  }
  if (command == "get_my_kvsname")
    return Response{fmt::format("cmd=my_kvsname rc=0 kvsname={}\n", options_.namespace_name)};
  if (command == "get_universe_size")
    return Response{fmt::format("cmd=universe_size rc=0 size={}\n", options_.rank_count)};
  if (command == "abort")
    return make_error(ErrorCode::kInternal, "called MPI_Abort with status {}", fields["exitcode"]);
  for (const auto& [name, reply] : kConstantReplies) {
    if (command == name) return Response{std::string(reply)};
  }
  return make_error(ErrorCode::kInvalidArgument, "sent the unsupported PMI-1 request '{:.100}'", line);
}

Result<Pmi1Session::Response> Pmi1Session::handle_put(Fields& fields) {
  if (fields["key"].empty() || fields["kvsname"] != options_.namespace_name) {
    return Response{"cmd=put_result rc=-1 msg=invalid_key_or_kvsname\n"};
  }
  unpublished_size_bytes_ += fields["key"].size() + fields["value"].size();
  if (unpublished_size_bytes_ > kMaximumKeyValueStoreSizeBytes) {
    return make_error(ErrorCode::kResourceExhausted, "put more than {} bytes",
                      kMaximumKeyValueStoreSizeBytes);
  }
  proto::KeyValue& entry = *unpublished_entries_.Add();
  entry.set_key(std::string(fields["key"]));
  entry.set_value(std::string(fields["value"]));
  return Response{"cmd=put_result rc=0\n"};
}

Pmi1Session::Response Pmi1Session::handle_get(std::string_view key) const {
  std::optional<std::string_view> value = options_.find_value(key);
  // Without the mapping, MPICH groups the ranks by their host names.
  if (key == "PMI_process_mapping" && options_.process_mapping.size() <= kMaximumProcessMappingSizeBytes) {
    value = options_.process_mapping;
  }
  if (!value) return {"cmd=get_result rc=-1 msg=key_not_found\n"};
  return {fmt::format("cmd=get_result rc=0 value={}\n", *value)};
}

}  // namespace lockstep
