// The compressed frames that one node holds.
#pragma once

#include "lockstep/collectives.h"
#include "lockstep/work_balancer.h"
#include "ptycho/formats/pixel_type.h"
#include "ptycho/records/input_records.h"
#include "ptycho/records/result.h"

namespace lockstep::ptycho {

struct ReceivedFrame {
  uint32_t item_id = 0;  ///< In NodeShare::groups.
  bool is_own = false;
  InputRecord view;
  uint32_t slot = 0;  ///< In NodeShare::decoded, if that has a pixel type.
};

/// The frames that were decoded before the scan's pixel type and its excluded pixels were known.
struct DecodedFrames {
  std::optional<PixelType> pixel_type;  ///< Unset without any.
  size_t first_pending_slot = 0;        ///< The borrowed frames from this slot on are still zeros.
  SharedBuffer buffer;
};

/// Equal on the ranks of a node.
struct NodeShare {
  std::span<WorkGroup> groups;  ///< Equal on all nodes.
  SharedBuffer group_buffer;
  /// The own and then the borrowed frames, each along a Hilbert curve, so that consecutive frames overlap.
  std::vector<ReceivedFrame> frames;
  /// Equal on all nodes. Those that the records do not mark as invalid, with the outliers in ascending order.
  ExcludedPixels excluded_pixels;
  SharedBuffer buffer;
  DecodedFrames decoded;
  /// Equal on all nodes: a guess at the speed of each with one probe mode. Empty unless a machine was
  /// starved.
  std::vector<SpeedReport> initial_speeds;
  /// Leaves the own frames to NodeFrames::decode_deferred_frames. Only without `decoded`.
  bool defers_decoding = false;
};

}  // namespace lockstep::ptycho
