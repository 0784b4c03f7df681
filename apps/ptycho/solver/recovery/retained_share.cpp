#include "ptycho/solver/recovery/retained_share.h"

#include "ptycho/records/serialization.h"
#include "ptycho/solver/node_memory.h"

namespace lockstep::ptycho {
namespace {

constexpr std::string_view kBufferKey = "share";

/// The layout follows it, and then the entries.
struct ShareHeader {
  ShareId id;
  uint64_t layout_size_bytes = 0;
};

/// The record's payload follows it. Only the size of `frame.record.payload` is valid.
using EntryHeader = RetainedFrame;

/// Calls `visit_values` or `visit_array` for each field.
template <typename Layout>
void visit_layout(Layout& layout, auto visit_values, auto visit_array) {
  auto& [scan, groups, excluded_pixels, given, statistics, placement, region] = layout;
  visit_values(scan, placement);
  visit_array(groups);
  visit_array(excluded_pixels.defective_indices);
  visit_array(excluded_pixels.outliers);
  visit_values(given.mode_count, given.coverage, given.resembles_twin, given.probe.mode_count,
               given.probe.shape);
  visit_array(given.probe.values);
  visit_values(statistics.error_scale, statistics.sampled_intensity);
  visit_array(statistics.pixel_indices);
  visit_array(statistics.mean_amplitudes);
  visit_values(region.row_count, region.column_count, region.tile_size, region.nodes_per_owner);
  visit_array(region.node_areas);
  visit_array(region.tile_item_counts);
}

template <typename Header>
Header pop_header(ByteSpan& bytes) {
  Header header;
  LOCKSTEP_CHECK(bytes.size() >= sizeof(header));
  std::memcpy(&header, bytes.data(), sizeof(header));
  bytes = bytes.subspan(sizeof(header));
  return header;
}

void append_bytes(ByteSpan bytes, MutableByteSpan& destination) {
  std::ranges::copy(bytes, destination.begin());
  destination = destination.subspan(bytes.size());
}

RetainedShare parse_share(const RetainedBuffer& buffer) {
  ByteSpan bytes = buffer.bytes();
  const auto header = pop_header<ShareHeader>(bytes);
  return {header.id, bytes.first(header.layout_size_bytes), bytes.subspan(header.layout_size_bytes), buffer};
}

}  // namespace

std::string encode_layout(const ScanLayout& layout) {
  std::string bytes;
  FieldWriter writer(bytes);
  visit_layout(
      layout, [&](const auto&... values) { writer.write_values(values...); },
      [&](const auto& values) { writer.write_array(values); });
  return bytes;
}

Result<ScanLayout> decode_layout(ByteSpan bytes) {
  ScanLayout layout;
  FieldReader reader(bytes);
  visit_layout(
      layout, [&](auto&... values) { reader.read_values(values...); },
      [&](auto& values) { reader.read_array(values); });
  LOCKSTEP_RETURN_IF_ERROR(reader.get_status("retained layout"));
  return layout;
}

size_t get_entries_size_bytes(std::span<const RetainedFrame> frames) {
  size_t size_bytes = 0;
  for (const RetainedFrame& frame : frames) size_bytes += sizeof(EntryHeader) + frame.record.payload.size();
  return size_bytes;
}

void write_entries(std::span<const RetainedFrame> frames, MutableByteSpan entries) {
  for (const EntryHeader& frame : frames) {
    append_bytes(std::as_bytes(std::span(&frame, 1)), entries);
    append_bytes(frame.record.payload, entries);
  }
}

std::vector<RetainedFrame> parse_entries(ByteSpan entries) {
  std::vector<RetainedFrame> frames;
  while (!entries.empty()) {
    ByteSpan& payload = frames.emplace_back(pop_header<EntryHeader>(entries)).record.payload;
    LOCKSTEP_CHECK(payload.size() <= entries.size());
    payload = entries.first(payload.size());
    entries = entries.subspan(payload.size());
  }
  return frames;
}

Result<RetainedShare> retain_share(Gang& gang, ShareId id, ByteSpan layout,
                                   std::span<const RetainedFrame> frames) {
  Communicator& communicator = gang.communicator();
  const TimelineSpan span(communicator, "retain_share");
  const uint32_t local_rank = communicator.local_rank();
  const size_t prefix_size_bytes = local_rank == 0 ? sizeof(ShareHeader) + layout.size() : 0;
  LOCKSTEP_ASSIGN_OR_RETURN(
      const std::vector<size_t> offsets,
      compute_node_offsets(communicator, prefix_size_bytes + get_entries_size_bytes(frames)));
  LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer buffer,
                            gang.allocate_retainable_buffer(offsets.back(), BufferScope::kNode));
  MutableByteSpan bytes = buffer.bytes().subspan(offsets[local_rank]);
  if (local_rank == 0) {
    append_bytes(encode_value(ShareHeader{id, layout.size()}), bytes);
    append_bytes(layout, bytes);
  }
  write_entries(frames, bytes);
  LOCKSTEP_ASSIGN_OR_RETURN(const RetainedBuffer retained,
                            gang.retain_buffer(kBufferKey, buffer, BufferScope::kNode));
  return parse_share(retained);
}

Result<std::optional<RetainedShare>> find_retained_share(Gang& gang) {
  LOCKSTEP_ASSIGN_OR_RETURN(const std::optional<RetainedBuffer> buffer,
                            gang.find_retained_buffer(kBufferKey, BufferScope::kNode));
  return buffer ? std::optional(parse_share(*buffer)) : std::nullopt;
}

}  // namespace lockstep::ptycho
