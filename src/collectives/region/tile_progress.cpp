#include "collectives/region/tile_progress.h"

namespace lockstep::collectives {

TileProgress::TileProgress(Context& context, const RegionPlan& plan, const OperationRecord& record,
                           uint32_t caller_count)
    : context_(context),
      plan_(plan),
      record_(record),
      unfinished_indices_(plan.regions.contributed_indices.begin(), plan.regions.contributed_indices.end()),
      unreported_rank_count_(caller_count - 1) {
  std::vector<uint32_t> tile_indices(unfinished_indices_.begin(), unfinished_indices_.end());
  if (context.topology.local_rank > 0) {
    transfers_.push_back(send_report(std::move(tile_indices)));
    return;
  }
  add_writers(tile_indices, 1);
  for (uint32_t local_rank = 1; local_rank < caller_count; ++local_rank)
    transfers_.push_back(receive_reports(local_rank));
}

Status TileProgress::finish_area(size_t array_index, const Rectangle& area) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::vector<uint32_t> tile_indices,
                            plan_.regions.grid.list_enclosed_tiles(array_index, area));
  std::erase_if(tile_indices, [this](uint32_t index) { return unfinished_indices_.erase(index) == 0; });
  report_finished_tiles(std::move(tile_indices));
  return {};
}

void TileProgress::finish_all_tiles() {
  report_finished_tiles({unfinished_indices_.begin(), unfinished_indices_.end()});
  unfinished_indices_.clear();
}

Task TileProgress::wait_for_tiles(std::span<const NodeTile* const> tiles) const {
  co_await context_.executor.wait_until([this] { return unreported_rank_count_ == 0; });
  for (const NodeTile* tile : tiles) {
    if (tile->contributed.empty()) continue;
    const auto entry = writer_counts_.find(tile->contributed.front().tile_index);
    if (entry == writer_counts_.end()) continue;
    const int32_t* writer_count = &entry->second;
    co_await context_.executor.wait_until([writer_count] { return *writer_count == 0; });
  }
}

Task TileProgress::wait_for_all_tiles() const {
  co_await context_.executor.wait_until([this] { return unfinished_indices_.empty() && is_idle(); });
}

void TileProgress::report_finished_tiles(std::vector<uint32_t> tile_indices) {
  if (context_.topology.local_rank == 0) return add_writers(tile_indices, -1);
  if (!tile_indices.empty()) transfers_.push_back(send_report(std::move(tile_indices)));
}

Task TileProgress::send_report(std::vector<uint32_t> tile_indices) {
  const Task send = context_.messenger.send_message({&record_, context_.topology.get_first_local_rank(), 0},
                                                    BufferList(std::as_bytes(std::span(tile_indices))));
  co_await send;
}

Task TileProgress::receive_reports(uint32_t local_rank) {
  const Envelope envelope{&record_, context_.topology.get_first_local_rank() + local_rank, 0};
  std::vector<uint32_t> buffer(plan_.tiles.size());
  for (std::optional<size_t> unfinished_count; unfinished_count != 0;) {
    size_t size_bytes = 0;
    const Task receive = context_.messenger.receive_message(
        envelope, BufferList(std::as_bytes(std::span(buffer))), &size_bytes);
    co_await receive;
    const std::span<const uint32_t> tile_indices(buffer.data(), size_bytes / sizeof(uint32_t));
    if (unfinished_count) {
      add_writers(tile_indices, -1);
      *unfinished_count -= tile_indices.size();
    } else {
      add_writers(tile_indices, 1);
      unfinished_count = tile_indices.size();
      --unreported_rank_count_;
    }
  }
}

void TileProgress::add_writers(std::span<const uint32_t> tile_indices, int32_t count) {
  for (const uint32_t index : tile_indices) writer_counts_[index] += count;
}

}  // namespace lockstep::collectives
