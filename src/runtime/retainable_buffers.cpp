#include "runtime/retainable_buffers.h"

#include <sys/mman.h>

#include "common/file_seals.h"

namespace lockstep {
namespace {

Result<proto::BufferKey> make_key(std::string_view name, BufferScope scope) {
  if (name.size() > kMaximumBufferKeySizeBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the buffer's key has {} bytes; the limit is {}",
                      name.size(), kMaximumBufferKeySizeBytes);
  }
  proto::BufferKey key;
  key.set_name(std::string(name));
  key.set_is_node_shared(scope == BufferScope::kNode);
  return key;
}

/// A private mapping that is never written shares the file's pages. Unlike any shared mapping of a descriptor
/// with write access, it is compatible with a seal. Replaces the mapping at `address`, unless that is null.
Result<std::byte*> map_privately(int descriptor, size_t size_bytes, std::byte* address) {
  if (size_bytes == 0) return address;
  void* mapped =
      mmap(address, size_bytes, PROT_READ, MAP_PRIVATE | (address != nullptr ? MAP_FIXED : 0), descriptor, 0);
  if (mapped == MAP_FAILED) return make_errno_error("map retained buffer");
  return static_cast<std::byte*>(mapped);
}

}  // namespace

struct RetainableBuffers::Allocation {
  BufferScope scope;
  FileDescriptor file;
  MemoryMapping mapping;
};

Result<SharedBuffer> RetainableBuffers::allocate_buffer(size_t size_bytes, BufferScope scope) {
  if (scope == BufferScope::kNode)
    LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("allocate_retainable_buffer"));
  if (size_bytes == 0) return SharedBuffer();
  LOCKSTEP_ASSIGN_OR_RETURN(const std::shared_ptr<Allocation> allocation,
                            request_allocation(size_bytes, scope));
  std::byte* const data = allocation->mapping.bytes().data();
  std::erase_if(writable_allocations_, [](const auto& entry) { return entry.second.expired(); });
  writable_allocations_[data] = allocation;
  return SharedBuffer(std::shared_ptr<std::byte>(allocation, data), size_bytes);
}

Result<std::shared_ptr<RetainableBuffers::Allocation>> RetainableBuffers::request_allocation(
    size_t size_bytes, BufferScope scope) {
  proto::ProcessMessage request;
  request.mutable_allocate_buffer()->set_size_bytes(size_bytes);
  request.mutable_allocate_buffer()->set_is_node_shared(scope == BufferScope::kNode);
  LOCKSTEP_ASSIGN_OR_RETURN(WorkerChannel::Message reply, channel_.call_worker(std::move(request)));
  LOCKSTEP_CHECK(reply.descriptors.size() == 1);
  FileDescriptor file = std::move(reply.descriptors[0]);
  LOCKSTEP_ASSIGN_OR_RETURN(MemoryMapping mapping,
                            MemoryMapping::map_file(file.get(), MemoryMapping::Access::kReadWrite));
  return std::make_shared<Allocation>(scope, std::move(file), std::move(mapping));
}

Result<RetainedBuffer> RetainableBuffers::retain_buffer(std::string_view key, const SharedBuffer& buffer,
                                                        BufferScope scope) {
  proto::ProcessMessage request;
  LOCKSTEP_ASSIGN_OR_RETURN(*request.mutable_retain_buffer(), make_key(key, scope));
  const bool is_node_shared = scope == BufferScope::kNode;
  if (is_node_shared) LOCKSTEP_RETURN_IF_ERROR(communicator_.check_all_ranks_active("retain_buffer"));
  const MutableByteSpan bytes = buffer.bytes();
  const auto entry = writable_allocations_.find(bytes.data());
  std::shared_ptr<Allocation> allocation =
      entry == writable_allocations_.end() ? nullptr : entry->second.lock();
  if (bytes.empty()) {
    allocation = std::make_shared<Allocation>(scope);
    LOCKSTEP_ASSIGN_OR_RETURN(allocation->file, create_memory_file("lockstep-buffer"));
  } else if (allocation && allocation->scope == scope && allocation->mapping.bytes().size() == bytes.size()) {
    writable_allocations_.erase(entry);
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "retain_buffer needs a whole buffer of allocate_retainable_buffer with the same scope, "
                      "which has not been retained before");
  }
  const FileDescriptor file = std::move(allocation->file);
  const int descriptor = file.get();
  LOCKSTEP_RETURN_IF_ERROR(map_privately(descriptor, bytes.size(), bytes.data()).status());
  if (is_node_shared) LOCKSTEP_RETURN_IF_ERROR(communicator_.node_barrier());
  if (!is_node_shared || communicator_.local_rank() == 0) {
    // This fails while a forked child has a writable mapping. The worker keeps only sealed files.
    static_cast<void>(seal_mapped_file(descriptor));
    LOCKSTEP_ASSIGN_OR_RETURN(const uint64_t request_id,
                              channel_.send_request(std::move(request), {&descriptor, 1}));
    LOCKSTEP_RETURN_IF_ERROR(channel_.wait_for_reply(request_id).status());
  }
  // No rank may look the key up while the worker replaces its buffer.
  if (is_node_shared) LOCKSTEP_RETURN_IF_ERROR(communicator_.node_barrier());
  return RetainedBuffer(std::move(allocation), bytes);
}

Result<std::optional<RetainedBuffer>> RetainableBuffers::find_buffer(std::string_view key,
                                                                     BufferScope scope) {
  proto::ProcessMessage request;
  LOCKSTEP_ASSIGN_OR_RETURN(*request.mutable_find_buffer(), make_key(key, scope));
  LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message reply, channel_.call_worker(std::move(request)));
  if (reply.descriptors.empty()) return std::nullopt;
  const int descriptor = reply.descriptors[0].get();
  const std::optional<uint64_t> size_bytes = find_sealed_size(descriptor);
  LOCKSTEP_CHECK(size_bytes.has_value());
  if (*size_bytes == 0) return RetainedBuffer();
  LOCKSTEP_ASSIGN_OR_RETURN(std::byte* const data, map_privately(descriptor, *size_bytes, nullptr));
  const std::shared_ptr<void> owner(data, [size_bytes](void* address) { munmap(address, *size_bytes); });
  return RetainedBuffer(owner, {data, *size_bytes});
}

}  // namespace lockstep
