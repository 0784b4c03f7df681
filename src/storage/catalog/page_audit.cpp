#include "storage/catalog/page_audit.h"

#include "storage/format/containers.h"

namespace lockstep::storage {
namespace {

/// A read shares the transactions of all other work, and delays them by some milliseconds.
constexpr Duration kReadInterval = std::chrono::milliseconds(100);
/// Passes that only look for garbage take at most a tenth of the time.
constexpr int kGarbagePassIdleFactor = 9;
/// Bounds the resident datasets. Beyond it, a pass leaves its repairs to the next one.
constexpr size_t kMaximumPendingRepairCount = 5000;

}  // namespace

void PageAudit::examine_worker(WorkerId worker_id) {
  repair_times_.erase(worker_id);
  if (!pages_.has_replicas(worker_id)) return;
  unchecked_worker_ids_.insert(worker_id);
  needs_pass_ = true;
}

void PageAudit::handle_worker_lost(WorkerId worker_id) {
  repair_times_.try_emplace(worker_id, context_.uptime + context_.options.repair_delay);
}

void PageAudit::handle_report(WorkerId worker_id, const wire::WorkerStorageReport& report) {
  page_in_for_repair(to_vector(report.incomplete_dataset_names()));
  if (!report.has_durable_omitted_count()) return;
  context_.workers.set_durable_omitted_count(worker_id, report.durable_omitted_count());
  // A worker reports an omitted replica only if it is damaged, which must not wait like garbage.
  const auto may_be_paged_out = [this](const wire::Replica& replica) {
    const BlockEntry* block = blocks_.find_block(to_block_key(replica.id()));
    return block != nullptr && block->retention_ids.empty() && !block->is_outside_pages;
  };
  if (std::ranges::any_of(report.replicas(), may_be_paged_out)) examine_worker(worker_id);
}

void PageAudit::page_in_for_repair(std::vector<std::string> names) {
  if (!names.empty()) pager_.page_in(std::move(names), [](const Status&) {});
}

void PageAudit::advance_pass() {
  std::erase_if(repair_times_, [this](const auto& entry) {
    needs_pass_ |= entry.second <= context_.uptime && pages_.has_replicas(entry.first);
    return entry.second <= context_.uptime;
  });
  if (!pass_ && context_.knows_replicas() &&
      (needs_pass_ || (collector_.has_unverified_blocks() && context_.uptime >= next_garbage_pass_time_))) {
    needs_pass_ = false;
    pass_ = {.start_time = context_.uptime, .worker_ids = std::exchange(unchecked_worker_ids_, {})};
    collector_.begin_verification();
  }
  if (pass_ && !is_reading_ && context_.uptime >= next_read_time_) read_next_page();
}

void PageAudit::read_next_page() {
  const auto entry = pages_.find_first_page(pass_->next_name);
  if (entry == pages_.get_directory().end()) return finish_pass();
  const wire::PageInfo& info = entry->second;
  next_read_time_ = context_.uptime + kReadInterval;
  if (const wire::DatasetPage* page = pages_.find_cached_page(info)) return examine_page(*page);
  is_reading_ = true;
  pages_.load_page(
      info, [this, page_id = info.page_id(), end_name = info.last_name() + '\0'](const Status& status) {
        is_reading_ = false;
        if (status.ok()) {
          read_next_page();
          return pages_.evict_page(page_id);  // A pass would otherwise displace the pages that clients use.
        }
        pass_->has_read_all_pages = false;
        pass_->next_name = end_name;
      });
}

void PageAudit::examine_page(const wire::DatasetPage& page) {
  const bool may_repair = repair_.get_pending_count() < kMaximumPendingRepairCount;
  pass_->has_deferred_repairs |= !may_repair;
  std::vector<std::string> names;
  for (const wire::PagedDataset& dataset : page.datasets()) {
    wire::PartsRecord parts = parse_parts(dataset);
    bool needs_page_in = false;
    uint64_t unreadable_count = 0;
    for (const proto::BlockRef* block : list_blocks(parts)) {
      const Condition condition = examine_block(dataset, *block, may_repair);
      needs_page_in |= condition == Condition::kNeedsPageIn && may_repair;
      unreadable_count += condition == Condition::kUnreadable ? 1 : 0;
    }
    if (needs_page_in) {
      names.push_back(dataset.record().name());
    } else {
      pass_->unreadable_block_count += unreadable_count;
    }
  }
  pass_->next_name = page.datasets().rbegin()->record().name() + '\0';
  page_in_for_repair(std::move(names));
}

PageAudit::Condition PageAudit::examine_block(const wire::PagedDataset& dataset,
                                              const proto::BlockRef& reference, bool may_repair) {
  const BlockKey key = to_block_key(reference.id());
  const auto& holder_ids = reference.worker_ids();
  std::vector<uint32_t> reporting_ids;
  bool is_retained = false;
  if (const BlockEntry* block = blocks_.find_block(key)) {
    // A retained block's page-out may not be durable, so it is not omitted.
    is_retained = !block->retention_ids.empty();
    for (const ReplicaEntry& replica : block->replicas) reporting_ids.push_back(replica.worker_id.value);
  }
  collector_.set_paged_out(key);
  const CatalogOptions& options = context_.options;
  const uint32_t factor =
      dataset.record().is_stream() ? options.stream_replication_factor : options.replication_factor;
  bool is_readable = !reporting_ids.empty();
  bool needs_page_in = std::cmp_not_equal(holder_ids.size(), factor) ||
                       !std::ranges::all_of(reporting_ids, [&](uint32_t worker_id) {
                         return contains_value(holder_ids, worker_id);
                       });
  for (const uint32_t worker_id : holder_ids) {
    const WorkerEntry* worker = context_.workers.find_worker({worker_id});
    if (worker == nullptr) {
      needs_page_in |= !repair_times_.contains({worker_id});
      continue;
    }
    is_readable = true;
    needs_page_in |= worker->has_failed_disk || context_.workers.is_draining({worker_id});
    if (may_repair && !is_retained && worker->has_inventory &&
        (pass_->worker_ids.contains({worker_id}) || contains_value(reporting_ids, worker_id)))
      pager_.get_omissions().omit_replica({worker_id}, dataset.record().name(), reference);
  }
  // Without a source, a resident block would only take memory.
  if (!is_readable) return Condition::kUnreadable;
  return needs_page_in ? Condition::kNeedsPageIn : Condition::kIntact;
}

void PageAudit::finish_pass() {
  Pass pass = *std::exchange(pass_, std::nullopt);
  collector_.end_verification(pass.has_read_all_pages);
  if (pass.has_deferred_repairs) {
    needs_pass_ = true;
    unchecked_worker_ids_.merge(pass.worker_ids);
  }
  unreadable_block_count_ = pass.unreadable_block_count;
  next_garbage_pass_time_ = context_.uptime + kGarbagePassIdleFactor * (context_.uptime - pass.start_time);
  ++pass_count_;
}

void PageAudit::add_metrics(std::map<std::string, double>& metrics) const {
  metrics["lockstep_storage_page_audits_total"] = static_cast<double>(pass_count_);
  metrics["lockstep_storage_unreadable_blocks"] += static_cast<double>(unreadable_block_count_);
}

}  // namespace lockstep::storage
