// The messages of release 0.1.0's runtime, which keeps the records in its buffer across checkpoints.

#include "common/checksum.h"
#include "common/record_format.h"
#include "functions.h"
#include "runtime/output_writer.h"
#include "runtime/section_reader.h"

namespace lockstep::testing {
namespace {

constexpr uint64_t kRoundCount = 9;
constexpr uint64_t kFailureRound = 4;

Status read_checkpoint_header(WorkerChannel& channel) {
  proto::Read selection;
  selection.set_is_checkpoint(true);
  selection.add_keys(0);
  return SectionReader(channel, std::move(selection)).read_next().status();
}

Status save_version_1_checkpoint(WorkerChannel& channel, uint64_t round) {
  std::string header;
  append_record(header, encode_value(uint32_t{1}));  // The version.
  append_record(header, encode_value(uint64_t{0}));  // The array count.
  LOCKSTEP_ASSIGN_OR_RETURN(const FileDescriptor file, create_memory_file("checkpoint"));
  LOCKSTEP_RETURN_IF_ERROR(write_all(file.get(), to_bytes(header)));
  proto::ProcessMessage message;
  message.mutable_write()->set_is_checkpoint(true);
  proto::Section& section = *message.mutable_write()->add_sections();
  section.set_size_bytes(header.size());
  section.set_crc32c(compute_crc32c(to_bytes(header)));
  const int descriptor = file.get();
  LOCKSTEP_RETURN_IF_ERROR(channel.send_message(message, {&descriptor, 1}));
  message.mutable_checkpoint()->set_round(round);
  message.mutable_checkpoint()->set_expected_key_count(1);
  return channel.call_worker(std::move(message)).status();
}

}  // namespace

Status run_early_release_rank() {
  const char* const socket_text = std::getenv("LOCKSTEP_RUNTIME_FD");
  LOCKSTEP_CHECK(socket_text != nullptr);
  WorkerChannel channel{FileDescriptor(static_cast<int>(parse_number(socket_text)))};
  LOCKSTEP_ASSIGN_OR_RETURN(const WorkerChannel::Message command, channel.receive_message());
  const proto::StartRank& start = command.content.start_rank();
  if (start.has_checkpoint()) LOCKSTEP_RETURN_IF_ERROR(read_checkpoint_header(channel));
  OutputWriter output(channel);
  for (uint64_t round = start.restored_round() + 1; round <= kRoundCount; ++round) {
    LOCKSTEP_RETURN_IF_ERROR(output.write_record(0, to_bytes(std::to_string(round))));
    LOCKSTEP_RETURN_IF_ERROR(save_version_1_checkpoint(channel, round));
    if (round == kFailureRound && start.attempt_number() <= parse_number(start.stage().parameters()))
      return {ErrorCode::kInternal, "injected failure"};
  }
  LOCKSTEP_RETURN_IF_ERROR(output.flush());
  proto::ProcessMessage message;
  message.mutable_finish();
  return channel.send_message(message);
}

}  // namespace lockstep::testing
