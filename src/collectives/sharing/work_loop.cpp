#include "lockstep/work_loop.h"

#include <cstring>
#include <set>

#include "collectives/region/region_tiles.h"
#include "collectives/shared_work/count_grid.h"
#include "collectives/shared_work/tile_rectangles.h"

namespace lockstep {
namespace {

/// A node without items measures its speed with this fraction of its held items. With fewer it would mostly
/// sleep, and seem faster than it is.
constexpr size_t kHeldItemsPerTrial = 16;

Status check_items(const SharedItems& items, uint32_t node_count) {
  const RegionDeclaration array{items.row_count, items.column_count, items.tile_size};
  LOCKSTEP_RETURN_IF_ERROR(collectives::TileGrid::create({&array, 1}).status());
  uint64_t item_count = 0;
  for (size_t index = 0; const WorkGroup& group : items.groups) {
    const std::span<const uint32_t> holders(group.holders.data(),
                                            std::min<size_t>(group.holder_count, kMaximumHolderCount));
    if (holders.empty() || std::set(holders.begin(), holders.end()).size() != group.holder_count ||
        std::ranges::max(holders) >= node_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "group {} does not have 1 to {} distinct holders below {}", index,
                        kMaximumHolderCount, node_count);
    }
    item_count += group.item_count;
    ++index;
  }
  if (item_count != items.item_areas.size() || item_count > INT32_MAX) {
    return make_error(ErrorCode::kInvalidArgument,
                      "item_areas has {} elements, expected the {} items of the groups, and at most {}",
                      items.item_areas.size(), item_count, INT32_MAX);
  }
  const auto is_outside = [&](const Rectangle& area) {
    return area.intersect({0, 0, items.row_count, items.column_count}).is_empty();
  };
  const auto outside = std::ranges::find_if(items.item_areas, is_outside);
  if (outside == items.item_areas.end()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "the item of {} x {} elements at ({}, {}) has no element in the array of {} x {}",
                    outside->row_count, outside->column_count, outside->row, outside->column, items.row_count,
                    items.column_count);
}

SharedRegion make_region(const SharedItems& items, uint32_t node_count) {
  const Rectangle bounds{0, 0, items.row_count, items.column_count};
  const int64_t size = items.tile_size;
  const Rectangle grid = collectives::get_touched_tiles(bounds, size);
  SharedRegion region{items.row_count, items.column_count, size, std::vector<Rectangle>(node_count)};
  collectives::CountGrid<int32_t> item_counts;
  item_counts.reset(grid);
  for (auto area = items.item_areas.begin(); const WorkGroup& group : items.groups) {
    for (const auto end = area + group.item_count; area != end; ++area) {
      const Rectangle tiles = collectives::get_touched_tiles(area->intersect(bounds), size);
      item_counts.mark_rectangle(tiles);
      for (const uint32_t holder : group.get_holders())
        region.node_areas[holder] = collectives::enclose_rectangles(
            region.node_areas[holder], bounds.intersect(collectives::get_tile_elements(tiles, size)));
    }
  }
  item_counts.accumulate_values();
  for (int64_t row = 0; row < grid.row_count; ++row) {
    for (int64_t column = 0; column < grid.column_count; ++column)
      region.tile_item_counts.push_back(item_counts.at(row, column));
  }
  return region;
}

std::vector<uint32_t> list_held_items(std::span<const WorkGroup> groups, uint32_t node_index) {
  std::vector<uint32_t> item_ids;
  for (uint32_t id = 0; const WorkGroup& group : groups) {
    const bool is_held = std::ranges::count(group.get_holders(), node_index) > 0;
    for (uint32_t offset = 0; is_held && offset < group.item_count; ++offset) item_ids.push_back(id + offset);
    id += group.item_count;
  }
  return item_ids;
}

}  // namespace

Result<WorkLoop> WorkLoop::create(Communicator& communicator, const SharedItems& items,
                                  Granularity granularity) {
  const uint32_t node_count = communicator.get_node_count(granularity);
  const uint32_t node_index = communicator.get_node_index(granularity);
  LOCKSTEP_RETURN_IF_ERROR(check_items(items, node_count));
  const SharedRegion region = make_region(items, node_count);
  LOCKSTEP_ASSIGN_OR_RETURN(SumExchange exchange, SumExchange::create(communicator, region, granularity));
  std::vector<uint32_t> item_ids = list_held_items(items.groups, node_index);
  WorkLoop loop(std::move(exchange),
                WorkQueue(items.groups, node_count, node_index, item_ids, {.has_delayed_sums = false}));
  for (const uint32_t id : item_ids) loop.item_areas_.push_back(items.item_areas[id]);
  loop.item_ids_ = std::move(item_ids);
  loop.area_ = region.node_areas[node_index];
  loop.region_terms_.resize(loop.area_.row_count * loop.area_.column_count);
  loop.region_sums_.resize(loop.region_terms_.size());
  loop.dense_terms_.resize(items.dense_count);
  loop.dense_sums_.resize(items.dense_count + node_count * sizeof(SpeedReport) / sizeof(int32_t));
  return loop;
}

ArrayPatch WorkLoop::get_patch(std::vector<int32_t>& values) const {
  return {area_, values.data(), area_.column_count * sizeof(int32_t)};
}

Result<std::optional<uint32_t>> WorkLoop::take_item() {
  item_start_time_ ? record_item() : start_round();
  for (bool waits = false;;) {
    LOCKSTEP_RETURN_IF_ERROR(exchange_messages(waits));
    std::optional<uint32_t> item = take_queued_item();
    if (!item) {
      exchange_.add_region_terms(get_region_sum_id(), get_patch(region_terms_),
                                 std::exchange(unsent_areas_, {}));
      // The sum has all held items, so no more of them can be handed to this node.
      if (exchange_.is_complete(get_region_sum_id())) break;
      queue_.announce_idle(Clock::now());
    }
    if (!item && remaining_trial_count_ > 0) {
      item = --remaining_trial_count_;
      has_trial_terms_ = true;
    }
    waits = !item;
    if (waits) continue;
    LOCKSTEP_RETURN_IF_ERROR(exchange_messages(/*waits=*/false));
    item_start_time_ = Clock::now();
    return item;
  }
  LOCKSTEP_RETURN_IF_ERROR(finish_round());
  return std::optional<uint32_t>();
}

void WorkLoop::start_round() {
  exchange_.start_region_sum(get_region_sum_id(), get_roles(), get_patch(region_sums_));
  queued_items_ = queue_.start_round(round_, Clock::now());
  progress_ = {};
  remaining_trial_count_ =
      queued_items_.empty() ? (item_ids_.size() + kHeldItemsPerTrial - 1) / kHeldItemsPerTrial : 0;
}

void WorkLoop::record_item() {
  const Duration duration = Clock::now() - *item_start_time_;
  queue_.record_items(1, duration);
  ++progress_.completed_count;
  progress_.item_duration += duration;
}

std::optional<uint32_t> WorkLoop::take_queued_item() {
  if (queue_.get_received_round()) {
    const ItemBatch batch = queue_.take_received_items();
    queued_items_.insert(queued_items_.end(), batch.item_indices.begin(), batch.item_indices.end());
    remaining_trial_count_ = 0;
    discard_trial_terms();
  }
  progress_.remaining_count = queued_items_.size();
  const TimePoint now = Clock::now();
  if (!queued_items_.empty() && queue_.update_progress(progress_, now))
    queue_.hand_off_items(queued_items_, 0, now);
  if (queued_items_.empty()) return std::nullopt;
  const uint32_t item = queued_items_.back();
  queued_items_.pop_back();
  unsent_areas_.push_back(item_areas_[item]);
  return item;
}

void WorkLoop::discard_trial_terms() {
  if (!std::exchange(has_trial_terms_, false)) return;
  std::ranges::fill(region_terms_, 0);
  std::ranges::fill(dense_terms_, 0);
}

Status WorkLoop::finish_round() {
  discard_trial_terms();
  std::vector<SpeedReport> reports(get_roles().size());
  queue_.write_reports(get_roles(), reports);
  std::copy(dense_terms_.begin(), dense_terms_.end(), dense_sums_.begin());
  std::ranges::fill(dense_terms_, 0);
  void* const summed_reports = &dense_sums_[dense_terms_.size()];
  std::memcpy(summed_reports, reports.data(), std::span(reports).size_bytes());
  const SumExchange::SumId id = get_region_sum_id() + 1;
  exchange_.start_dense_sum(id, get_roles(), dense_sums_);
  LOCKSTEP_RETURN_IF_ERROR(exchange_messages(/*waits=*/false));
  while (!exchange_.is_complete(id)) LOCKSTEP_RETURN_IF_ERROR(exchange_messages(/*waits=*/true));
  std::memcpy(static_cast<void*>(reports.data()), summed_reports, std::span(reports).size_bytes());
  queue_.apply_reports(reports);
  item_start_time_.reset();
  ++round_;
  // Any round may be the last. This also bounds a follower's lag by what its sockets hold.
  return exchange_.finish();
}

Status WorkLoop::exchange_messages(bool waits) {
  for (const NodeMessage& message : queue_.take_messages())
    exchange_.post_message(message.node_index, message.bytes);
  LOCKSTEP_RETURN_IF_ERROR(waits ? exchange_.wait_for_event() : exchange_.poll());
  while (const std::optional<NodeMessage> message = exchange_.take_message())
    LOCKSTEP_RETURN_IF_ERROR(queue_.handle_message(*message, Clock::now()));
  return {};
}

}  // namespace lockstep
