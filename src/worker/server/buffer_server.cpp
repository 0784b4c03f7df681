#include "worker/server/buffer_server.h"

#include <unistd.h>

#include "common/memory_mapping.h"

namespace lockstep {
namespace {

Result<FileDescriptor> create_buffer_file(uint64_t size_bytes) {
  // The file is sparse, so the kernel would notice only when the pages are written.
  const auto machine_size_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (size_bytes <= machine_size_bytes) return create_memory_file("lockstep-buffer", size_bytes);
  return make_error(ErrorCode::kResourceExhausted,
                    "a buffer with size_bytes {} exceeds the machine's {} bytes of memory", size_bytes,
                    machine_size_bytes);
}

}  // namespace

Result<FileDescriptor> BufferServer::allocate_buffer(uint32_t local_rank,
                                                     const proto::AllocateBuffer& request) {
  if (!request.is_node_shared()) return create_buffer_file(request.size_bytes());
  const uint64_t index = allocation_counts_[local_rank];
  if (!node_allocations_.contains(index)) {
    LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor file, create_buffer_file(request.size_bytes()));
    node_allocations_[index] = {std::move(file), request.size_bytes()};
  }
  NodeAllocation& allocation = node_allocations_[index];
  if (allocation.size_bytes != request.size_bytes()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "allocate_retainable_buffer: size_bytes is {}, but another rank of the node passed {}",
                      request.size_bytes(), allocation.size_bytes);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(FileDescriptor file, allocation.file.duplicate());
  ++allocation_counts_[local_rank];
  if (++allocation.request_count == allocation_counts_.size()) node_allocations_.erase(index);
  return file;
}

void BufferServer::retain_buffer(uint32_t rank, const proto::BufferKey& key, FileDescriptor descriptor) {
  RetainedMemory::Lease& lease = memory_.get_lease();
  RetainedFile file = lease.adopt_file(RetainedFile::Kind::kBuffer, std::move(descriptor));
  file.buffer_key = qualify_key(rank, key);
  lease.get_files().remove_buffer(file.buffer_key);
  node_answers_.erase(file.buffer_key);  // The other ranks of the node wait in a barrier.
  std::optional<InputVersion> version = versions_.find_version(versions_.get_seen_batch_counts());
  if (!version) return;
  file.input_version = std::move(*version);
  lease.offer_file(std::move(file));
}

std::optional<SharedFile> BufferServer::find_buffer(uint32_t rank, const proto::BufferKey& key) {
  const std::string name = qualify_key(rank, key);
  if (const auto answer = node_answers_.find(name); answer != node_answers_.end()) return answer->second;
  StageMemory& files = memory_.get_lease().get_files();
  SharedFile answer;
  if (const RetainedFile* file = files.find_buffer(name)) {
    const InputVersion& version = file->input_version;
    if (await_batches(version)) return std::nullopt;
    if (versions_.find_version(version.batch_counts) == version) {
      answer = file->file;
      memory_.get_traffic(file->kind).reused_bytes += file->size_bytes;
      // A buffer that is computed from this one depends on the same batches.
      for (uint32_t input_index = 0; input_index < version.batch_counts.size(); ++input_index) {
        if (version.batch_counts[input_index] > 0)
          versions_.record_batch(input_index, version.batch_counts[input_index] - 1);
      }
    } else {
      files.remove_buffer(name);
    }
  }
  if (key.is_node_shared()) node_answers_[name] = answer;
  return answer;
}

std::string BufferServer::qualify_key(uint32_t rank, const proto::BufferKey& key) const {
  if (key.is_node_shared()) return "node/" + key.name();
  return fmt::format("rank {} of {}/{}", rank, machine_.topology().rank_count(), key.name());
}

bool BufferServer::await_batches(const InputVersion& version) {
  const BatchLog& batches = machine_.get_batches();
  bool is_waiting = false;
  for (uint32_t input_index = 0; input_index < version.batch_counts.size(); ++input_index) {
    const uint64_t batch_count = version.batch_counts[input_index];
    if (batch_count == 0 || batch_count <= batches.get_batch_count(input_index) ||
        batches.is_sealed(input_index))
      continue;
    machine_.handle_batch_request(input_index, batch_count - 1);
    is_waiting = true;
  }
  return is_waiting;
}

}  // namespace lockstep
