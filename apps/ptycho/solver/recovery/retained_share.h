// What a node keeps in its worker's memory for a retry. Only the program that wrote it reads it.
#pragma once

#include "ptycho/solver/model/starting_point.h"

namespace lockstep::ptycho {

/// The part of the set-up's result that is equal on all nodes.
struct ScanLayout {
  ScanSummary scan;
  std::vector<WorkGroup> groups;  ///< Their holders are share indices.
  ExcludedPixels excluded_pixels;
  GivenProbe given;
  FrameStatistics statistics;
  FramePlacement placement;  ///< For which `region` was planned.
  SharedRegion region;       ///< With an area for each share.
};

std::string encode_layout(const ScanLayout& layout);
Result<ScanLayout> decode_layout(ByteSpan bytes);

struct RetainedFrame {
  uint32_t item_id = 0;  ///< In ScanLayout::groups.
  InputRecord record;
};

/// Returns the size of the entries of `frames`. A concatenation of entries needs no alignment.
size_t get_entries_size_bytes(std::span<const RetainedFrame> frames);
void write_entries(std::span<const RetainedFrame> frames, MutableByteSpan entries);
/// Returns views of `entries`.
std::vector<RetainedFrame> parse_entries(ByteSpan entries);

/// Identifies a node's share. It is zero without one.
struct ShareId {
  uint32_t attempt_number = 0;  ///< Of the attempt that made the layout.
  uint32_t share_index = 0;
};

struct RetainedShare {
  ShareId id;
  ByteSpan layout;  ///< From encode_layout.
  ByteSpan entries;
  RetainedBuffer buffer;
};

/// Collective over the node. The share has the first rank's `layout`, and the `frames` of all ranks.
Result<RetainedShare> retain_share(Gang& gang, ShareId id, ByteSpan layout,
                                   std::span<const RetainedFrame> frames);
Result<std::optional<RetainedShare>> find_retained_share(Gang& gang);

}  // namespace lockstep::ptycho
