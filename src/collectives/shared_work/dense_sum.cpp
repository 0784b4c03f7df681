#include "collectives/shared_work/dense_sum.h"

#include "collectives/topology.h"
#include "collectives/transport/integer_packing.h"

namespace lockstep::collectives {

uint32_t select_segment_count(size_t value_count, const RelayGrid& grid, bool is_single_host) {
  // On one host, more trees only spread the unpacking over the cores.
  const size_t minimum_size_bytes = is_single_host ? 512 * kKibibyte : 32 * kKibibyte;
  return std::clamp<size_t>(value_count * sizeof(int32_t) / minimum_size_bytes, 1, grid.column_count());
}

DenseSum::DenseSum(SumDescription description, Outbox& outbox, std::span<int32_t> values,
                   std::shared_ptr<const std::vector<TreeLinks>> trees)
    : PendingSum(std::move(description)),
      outbox_(outbox),
      trees_(std::move(trees)),
      segments_(trees_->size()),
      incomplete_segment_count_(segments_.size()) {
  const size_t block_count = divide_rounding_up(values.size_bytes(), kPackingBlockSizeBytes);
  const auto get_offset = [&](size_t index) {
    return block_count * index / segments_.size() * kPackingBlockSizeBytes;
  };
  for (size_t index = 0; index < segments_.size(); ++index) {
    segments_[index].values = clip_span(std::as_writable_bytes(values), get_offset(index),
                                        get_offset(index + 1) - get_offset(index));
    for (const uint32_t child : (*trees_)[index].children) {
      if (adds_terms(this->description().get_role(child))) segments_[index].missing_children.push_back(child);
    }
  }
}

Status DenseSum::begin_sum() {
  const uint32_t node_index = description().node_index;
  if (!adds_terms(description().get_role(node_index))) return {};
  // Nodes begin with different segments, so that they do not all send to the same parent at once.
  for (size_t step = 0; step < segments_.size(); ++step) {
    const auto index = static_cast<uint32_t>((node_index + step) % segments_.size());
    if (segments_[index].missing_children.empty()) send_segment(index);
  }
  return {};
}

void DenseSum::send_segment(uint32_t index) {
  const std::optional<uint32_t> parent = (*trees_)[index].parent;
  if (!parent && (*trees_)[index].children.empty()) return forward_result(index, {});
  const MutableByteSpan values = segments_[index].values;
  const std::byte* const end =
      pack_integers(values, outbox_.begin_record(get_maximum_packed_size(values.size())));
  const ByteSpan record = outbox_.finish_record(
      description().make_header(parent ? RecordKind::kTerms : RecordKind::kResult, index), end);
  parent ? outbox_.send_terms(*parent, record) : forward_result(index, record);
}

void DenseSum::forward_result(uint32_t index, ByteSpan record) {
  for (const uint32_t child : (*trees_)[index].children)
    outbox_.send_result(child, description().get_role(child), record);
  segments_[index].is_complete = true;
  --incomplete_segment_count_;
}

Status DenseSum::handle_record(const Record& record) {
  const uint32_t index = record.header.part_index;
  if (index >= segments_.size() || segments_[index].is_complete)
    return make_malformed_record_error(record.node_index);
  Segment& segment = segments_[index];
  const bool is_result = record.header.kind == RecordKind::kResult;
  if (is_result ? record.node_index != (*trees_)[index].parent
                : std::erase(segment.missing_children, record.node_index) == 0)
    return make_malformed_record_error(record.node_index);
  if (is_result) forward_result(index, record.bytes);
  ByteSpan packed = record.get_payload();
  if (!unpack_integers(packed, segment.values, is_result ? UnpackMode::kReplace : UnpackMode::kAdd) ||
      !packed.empty())
    return make_malformed_record_error(record.node_index);
  if (!is_result && segment.missing_children.empty()) send_segment(index);
  return {};
}

NodeTransport::Wait DenseSum::describe_wait() const {
  std::optional<uint32_t> node_index;
  for (size_t index = 0; index < segments_.size(); ++index) {
    if (!segments_[index].missing_children.empty()) {
      node_index = segments_[index].missing_children.front();
      break;
    }
    if (!segments_[index].is_complete) node_index = (*trees_)[index].parent;
  }
  return {node_index, fmt::format("dense sum {}", description().id)};
}

}  // namespace lockstep::collectives
