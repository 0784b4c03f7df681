#include "pmix_server/namespace_registration.h"

#include <pmix.h>
#include <unistd.h>

#include <filesystem>
#include <memory>
#include <numeric>
#include <vector>

namespace lockstep {
namespace {

using MallocString = std::unique_ptr<char, decltype(&std::free)>;

/// Owns an array of attributes. PMIx_Info_load copies each value.
class Attributes {
 public:
  Attributes() = default;
  Attributes(const Attributes&) = delete;
  ~Attributes() {
    for (pmix_info_t& entry : entries_) PMIX_INFO_DESTRUCT(&entry);
  }

  void add_value(const char* key, const void* value, pmix_data_type_t type) {
    LOCKSTEP_CHECK(PMIx_Info_load(&entries_.emplace_back(), key, value, type) == PMIX_SUCCESS);
  }
  void add_string(const char* key, const std::string& value) { add_value(key, value.c_str(), PMIX_STRING); }
  void add_uint32(const char* key, uint32_t value) { add_value(key, &value, PMIX_UINT32); }
  void add_rank(const char* key, pmix_rank_t value) { add_value(key, &value, PMIX_PROC_RANK); }

  pmix_info_t* data() { return entries_.data(); }
  size_t size() const { return entries_.size(); }

 private:
  std::vector<pmix_info_t> entries_;
};

Status check_call(const char* function_name, pmix_status_t status) {
  if (status == PMIX_SUCCESS || status == PMIX_OPERATION_SUCCEEDED) return {};
  return make_error(ErrorCode::kInternal, "{}: {}", function_name, PMIx_Error_string(status));
}

/// Host names are unsuitable, because several workers may share a host.
std::string make_node_name(uint32_t node_index) { return fmt::format("node{}", node_index); }

uint32_t get_first_rank(const proto::PmixSetup& setup, uint32_t node_index) {
  return std::reduce(setup.node_rank_counts().begin(), setup.node_rank_counts().begin() + node_index);
}

uint32_t get_local_rank_count(const proto::PmixSetup& setup) {
  return setup.node_rank_counts(static_cast<int>(setup.node_index()));
}

std::string list_ranks(uint32_t first_rank, uint32_t rank_count) {
  std::string list = std::to_string(first_rank);
  for (uint32_t offset = 1; offset < rank_count; ++offset) list += fmt::format(",{}", first_rank + offset);
  return list;
}

Status add_placement(Attributes& attributes, const proto::PmixSetup& setup) {
  std::string node_names;
  std::string ranks_by_node;
  uint32_t rank_count = 0;
  for (int node_index = 0; node_index < setup.node_rank_counts_size(); ++node_index) {
    node_names += (node_index == 0 ? "" : ",") + make_node_name(node_index);
    ranks_by_node +=
        (node_index == 0 ? "" : ";") + list_ranks(rank_count, setup.node_rank_counts(node_index));
    rank_count += setup.node_rank_counts(node_index);
  }
  char* encoded_map = nullptr;
  LOCKSTEP_RETURN_IF_ERROR(
      check_call("PMIx_generate_regex", PMIx_generate_regex(node_names.c_str(), &encoded_map)));
  attributes.add_value(PMIX_NODE_MAP, MallocString(encoded_map, &std::free).get(), PMIX_REGEX);
  LOCKSTEP_RETURN_IF_ERROR(
      check_call("PMIx_generate_ppn", PMIx_generate_ppn(ranks_by_node.c_str(), &encoded_map)));
  attributes.add_value(PMIX_PROC_MAP, MallocString(encoded_map, &std::free).get(), PMIX_REGEX);
  for (const char* key : {PMIX_JOB_SIZE, PMIX_UNIV_SIZE, PMIX_MAX_PROCS})
    attributes.add_uint32(key, rank_count);
  return {};
}

Status register_namespace(const proto::PmixSetup& setup, const std::string& session_directory) {
  Attributes attributes;
  attributes.add_string(PMIX_JOBID, setup.namespace_name());
  attributes.add_uint32(PMIX_JOB_NUM_APPS, 1);
  attributes.add_uint32(PMIX_APPNUM, 0);
  // libpmix derives each rank's node, local rank and local peers from the placement.
  LOCKSTEP_RETURN_IF_ERROR(add_placement(attributes, setup));
  attributes.add_string(PMIX_TMPDIR, session_directory);
  attributes.add_string(PMIX_NSDIR, session_directory);
  const bool is_deleted_by_host = true;
  attributes.add_value(PMIX_TDIR_RMCLEAN, &is_deleted_by_host, PMIX_BOOL);
  pmix_nspace_t name;
  PMIX_LOAD_NSPACE(name, setup.namespace_name().c_str());
  return check_call("PMIx_server_register_nspace",
                    PMIx_server_register_nspace(name, static_cast<int>(get_local_rank_count(setup)),
                                                attributes.data(), attributes.size(), nullptr, nullptr));
}

Status register_rank(const proto::PmixSetup& setup, uint32_t rank) {
  pmix_proc_t process;
  PMIX_LOAD_PROCID(&process, setup.namespace_name().c_str(), rank);
  return check_call("PMIx_server_register_client",
                    PMIx_server_register_client(&process, geteuid(), getegid(), nullptr, nullptr, nullptr));
}

}  // namespace

Status start_pmix_server(const proto::PmixSetup& setup, pmix_server_module_t& callbacks) {
  // Open MPI deletes the content of its session directory, which therefore differs from the server's.
  const std::string session_directory = setup.temporary_directory() + "/session";
  std::error_code error;
  std::filesystem::create_directories(session_directory, error);
  if (error) return make_error(ErrorCode::kInternal, "create {}: {}", session_directory, error.message());

  Attributes attributes;
  attributes.add_string(PMIX_SERVER_TMPDIR, setup.temporary_directory());
  attributes.add_string(PMIX_SYSTEM_TMPDIR, setup.temporary_directory());
  attributes.add_string(PMIX_SERVER_NSPACE, setup.server_namespace_name());
  attributes.add_rank(PMIX_SERVER_RANK, setup.node_index());
  attributes.add_string(PMIX_HOSTNAME, make_node_name(setup.node_index()));
  attributes.add_string(PMIX_TCP_IF_INCLUDE, "lo");
  LOCKSTEP_RETURN_IF_ERROR(
      check_call("PMIx_server_init", PMIx_server_init(&callbacks, attributes.data(), attributes.size())));
  LOCKSTEP_RETURN_IF_ERROR(register_namespace(setup, session_directory));

  const uint32_t first_rank = get_first_rank(setup, setup.node_index());
  for (uint32_t local_rank = 0; local_rank < get_local_rank_count(setup); ++local_rank) {
    LOCKSTEP_RETURN_IF_ERROR(register_rank(setup, first_rank + local_rank));
  }
  return {};
}

}  // namespace lockstep
