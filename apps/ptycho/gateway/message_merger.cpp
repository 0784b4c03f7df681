#include "ptycho/gateway/message_merger.h"

#include <algorithm>

#include "ptycho/formats/messages/detector_message.h"

namespace lockstep::ptycho {
namespace {

/// A connection that is idle this long after a message has arrived on another has no earlier one.
constexpr Duration kReorderWindow = std::chrono::milliseconds(100);

}  // namespace

std::optional<MessageMerger::MessageKey> MessageMerger::parse_key(std::span<const ByteSpan> parts) {
  const Result<DetectorMessage> message = parse_detector_message(parts);
  if (!message.ok()) return std::nullopt;
  if (message->kind == DetectorMessageKind::kImage)
    return MessageKey(message->series.number, message->frame_index + 1);
  return MessageKey(message->series.number, message->kind == DetectorMessageKind::kStart ? 0 : UINT64_MAX);
}

std::vector<MessageBatch> MessageMerger::add_batch(size_t connection_index, MessageBatch batch,
                                                   bool is_message_due, TimePoint now) {
  Input& input = inputs_[connection_index];
  input.is_open = true;
  if (!is_message_due) input.idle_time = now;
  const auto is_unused = [&](const Input& other) {
    return other.messages.empty() && (&other == &input || !other.is_open);
  };
  std::vector<MessageBatch> batches;
  if (std::ranges::all_of(inputs_, is_unused)) {
    last_key_.reset();
    if (!batch.messages.empty()) batches.push_back(std::move(batch));
    return batches;
  }
  for (std::vector<ByteSpan>& parts : batch.messages) {
    Message& message = input.messages.emplace_back(parse_key(parts), now);
    message.batch = {{std::move(parts)}, batch.size_bytes / batch.messages.size(), batch.memory};
  }
  return take_ordered_messages();
}

std::vector<MessageBatch> MessageMerger::close_connection(size_t connection_index) {
  inputs_[connection_index].is_open = false;
  return take_ordered_messages();
}

MessageMerger::Input* MessageMerger::find_next_input() {
  // A restarted detector returns to a lower key, so the keys are ordered cyclically from the latest one.
  // A malformed message follows those that arrived with it.
  const auto get_order = [this](const Input& input) {
    const Message& message = input.messages.front();
    const auto arrived_with_message = [&](const Input& other) {
      return !other.messages.empty() && other.messages.front().key &&
             other.messages.front().arrival_time < message.arrival_time + kReorderWindow;
    };
    if (message.key) return std::pair(message.key < last_key_ ? 2 : 1, message.key);
    return std::pair(std::ranges::any_of(inputs_, arrived_with_message) ? 3 : 0, message.key);
  };
  Input* next = nullptr;
  for (Input& input : inputs_) {
    if (!input.messages.empty() && (next == nullptr || get_order(input) < get_order(*next))) next = &input;
  }
  return next;
}

bool MessageMerger::may_have_predecessor(const Message& message) const {
  const bool is_next_frame = message.key && last_key_ && last_key_->second != UINT64_MAX &&
                             *message.key == MessageKey(last_key_->first, last_key_->second + 1);
  if (is_next_frame) return false;
  return std::ranges::any_of(inputs_, [&](const Input& input) {
    return input.is_open && input.messages.empty() && input.idle_time < message.arrival_time + kReorderWindow;
  });
}

std::vector<MessageBatch> MessageMerger::take_ordered_messages() {
  std::vector<MessageBatch> batches;
  for (Input* input = nullptr; (input = find_next_input()) != nullptr; input->messages.pop_front()) {
    Message& message = input->messages.front();
    if (may_have_predecessor(message)) break;
    if (message.key) last_key_ = message.key;
    batches.push_back(std::move(message.batch));
  }
  return batches;
}

}  // namespace lockstep::ptycho
