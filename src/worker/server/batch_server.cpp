#include "worker/server/batch_server.h"

#include "common/error_message.h"
#include "worker/server/start_rank_message.h"

namespace lockstep {

std::optional<proto::Reply> BatchServer::describe_batch(const proto::WaitForBatch& request) {
  const auto batch = find_batch(request.input_index(), request.batch_index());
  if (!batch) return std::nullopt;
  proto::Reply reply;
  if (!batch->ok()) {
    *reply.mutable_error() = to_proto(batch->status());
  } else if (const proto::Manifest* manifest = batch->value()) {
    *reply.mutable_batch() = summarize_input(*manifest);
  }
  return reply;
}

std::optional<Result<const proto::Manifest*>> BatchServer::find_manifest(const proto::Read& read) {
  auto batch = find_batch(read.input_index(), read.batch_index());
  if (!batch || !batch->ok()) return batch;
  const proto::Manifest* manifest = batch->value();
  if (manifest == nullptr) {
    return make_error(ErrorCode::kInvalidArgument,
                      "batch_index {} is not below the batch count {} of input {}", read.batch_index(),
                      machine_.get_batches().get_batch_count(read.input_index()), read.input_index());
  }
  for (const uint64_t partition_index : read.keys()) {
    if (partition_index < manifest->partition_count()) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "partition index {} is not below the partition count {} of batch {} of input {}",
                      partition_index, manifest->partition_count(), read.batch_index(), read.input_index());
  }
  return batch;
}

proto::Reply BatchServer::count_batches(uint32_t input_index) const {
  const BatchLog& batches = machine_.get_batches();
  proto::Reply reply;
  if (const Status status = batches.check_request(input_index, UINT64_MAX); !status.ok()) {
    *reply.mutable_error() = to_proto(status);
  } else {
    reply.set_batch_count(batches.get_batch_count(input_index));
  }
  return reply;
}

std::optional<Result<const proto::Manifest*>> BatchServer::find_batch(uint32_t input_index,
                                                                      uint64_t batch_index) {
  const BatchLog& batches = machine_.get_batches();
  if (Status status = batches.check_request(input_index, batch_index); !status.ok()) return status;
  machine_.handle_batch_request(input_index, batch_index);
  const proto::Manifest* manifest = batches.find_batch(input_index, batch_index);
  if (manifest != nullptr) versions_.record_batch(input_index, batch_index);
  if (manifest == nullptr && !batches.is_sealed(input_index)) return std::nullopt;
  return manifest;
}

}  // namespace lockstep
