#include <deque>
#include <set>

#include "collectives/shared_memory/status_page.h"
#include "collectives/shared_work/dense_sum.h"
#include "collectives/shared_work/region_sum.h"
#include "collectives/topology.h"

namespace lockstep {

using namespace collectives;  // NOLINT(google-build-using-namespace): this file defines a class outside it.

namespace {

/// Terms for one of this many latest sums are an error at once.
constexpr size_t kRememberedSumCount = 4096;
/// For the records of sums that this node has not started.
constexpr size_t kMaximumEarlySizeBytes = 4096 * kMebibyte;

/// A record with the message that contains it.
struct EarlyRecord {
  Record record;
  std::vector<std::byte> message;
};

}  // namespace

class SumExchange::Implementation {
 public:
  Implementation(uint32_t node_index, uint32_t node_count, std::unique_ptr<NodeTransport> transport,
                 RegionLayout layout)
      : node_index_(node_index),
        node_count_(node_count),
        transport_(std::move(transport)),
        layout_(std::move(layout)),
        grid_(node_count_),
        outbox_(*transport_, node_count_) {
    // On one host, a link is cheap to open late, and most of these would never be used.
    if (transport_->is_single_host()) return;
    for (const uint32_t peer : layout_.list_peers()) transport_->prepare_link(peer);
    for (const uint32_t peer : grid_.list_peers(node_index_)) transport_->prepare_link(peer);
  }

  /// Calls `function` unless an earlier call has failed, and returns the first error.
  template <typename Function>
  Status run_unless_failed(Function function) {
    if (status_.ok()) status_ = function();
    return status_;
  }

  Status start_region_sum(SumId id, std::span<const NodeRole> roles, const ArrayPatch& sums) {
    LOCKSTEP_ASSIGN_OR_RETURN(SumDescription description, describe_sum(id, roles, layout_.digest()));
    return start_sum(std::make_unique<RegionSum>(std::move(description), layout_, outbox_, workspace_, sums));
  }

  Status add_region_terms(SumId id, const ArrayPatch& terms, std::span<const Rectangle> item_areas) {
    if (item_areas.empty()) return {};
    const auto entry = pending_sums_.find(id);
    auto* const sum = entry == pending_sums_.end() ? nullptr : dynamic_cast<RegionSum*>(entry->second.get());
    if (!sum) {
      return make_error(ErrorCode::kInvalidArgument,
                        "sum {}: terms were added, but it is not a started region sum that lacks items", id);
    }
    LOCKSTEP_RETURN_IF_ERROR(update_sum(id, sum->add_terms(terms, item_areas)));
    outbox_.send_posted_messages();
    return {};
  }

  Status start_dense_sum(SumId id, std::span<const NodeRole> roles, std::span<int32_t> values) {
    LOCKSTEP_ASSIGN_OR_RETURN(SumDescription description, describe_sum(id, roles, values.size()));
    const uint32_t segment_count = select_segment_count(values.size(), grid_, transport_->is_single_host());
    std::shared_ptr<const std::vector<TreeLinks>>& trees = trees_by_count_[segment_count];
    if (!trees) {
      std::vector<TreeLinks> links(segment_count);
      for (uint32_t index = 0; index < segment_count; ++index)
        links[index] = grid_.find_tree_links(roles, index, node_index_);
      trees = std::make_shared<const std::vector<TreeLinks>>(std::move(links));
    }
    return start_sum(std::make_unique<DenseSum>(std::move(description), outbox_, values, trees));
  }

  bool is_complete(SumId id) const { return status_.ok() && !pending_sums_.contains(id); }
  bool is_detached() const { return is_detached_; }

  std::vector<Rectangle> list_stored_areas(std::span<const NodeRole> roles) const {
    LOCKSTEP_CHECK(roles.size() == node_count_);
    return layout_.list_stored_areas(roles);
  }
  Duration take_link_delay() { return transport_->take_link_delay(); }

  Status post_message(uint32_t node_index, ByteSpan bytes) {
    if (node_index >= node_count_ || node_index == node_index_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "post_message: node_index is {}, expected another node below node_count {}",
                        node_index, node_count_);
    }
    outbox_.post_message(node_index, bytes);
    return {};
  }

  std::optional<NodeMessage> take_message() {
    if (posted_messages_.empty()) return std::nullopt;
    NodeMessage message = std::move(posted_messages_.front());
    posted_messages_.pop_front();
    return message;
  }

  Status poll() {
    outbox_.send_posted_messages();
    std::vector<NodeMessage> messages;
    LOCKSTEP_RETURN_IF_ERROR(transport_->receive_messages(messages));
    for (NodeMessage& message : messages) LOCKSTEP_RETURN_IF_ERROR(handle_message(std::move(message)));
    return {};
  }

  Status wait_for_event() {
    const uint64_t event_count = event_count_;
    return wait_until([&] { return event_count_ != event_count || !posted_messages_.empty(); });
  }

  Status wait_for_sum(SumId id) {
    return wait_until([&] { return !pending_sums_.contains(id); }, id);
  }

  Status finish() {
    LOCKSTEP_RETURN_IF_ERROR(wait_until([&] { return pending_sums_.empty(); }));
    return transport_->flush_messages();
  }

 private:
  Result<SumDescription> describe_sum(SumId id, std::span<const NodeRole> roles, uint64_t shape_digest) {
    if (pending_sums_.contains(id) || completed_ids_.contains(id))
      return make_error(ErrorCode::kInvalidArgument, "sum {} was started twice", id);
    if (!roles_ || !std::ranges::equal(roles, *roles_))
      LOCKSTEP_RETURN_IF_ERROR(set_roles(roles).with_context(fmt::format("sum {}", id)));
    return SumDescription{id, extend_hash(roles_digest_, shape_digest), roles_, node_index_};
  }

  Status set_roles(std::span<const NodeRole> roles) {
    if (roles.size() != node_count_)
      return make_error(ErrorCode::kInvalidArgument, "roles has {} elements, expected node_count {}",
                        roles.size(), node_count_);
    if (std::ranges::max(roles) > NodeRole::kDetached || std::ranges::none_of(roles, adds_terms))
      return make_error(ErrorCode::kInvalidArgument,
                        "roles has an undefined value, or neither a relay nor a leaf");
    roles_digest_ = 0;
    for (uint32_t node_index = 0; node_index < node_count_; ++node_index) {
      roles_digest_ = extend_hash(roles_digest_, static_cast<uint64_t>(roles[node_index]));
      if (roles[node_index] != NodeRole::kDetached) continue;
      node_index == node_index_ ? detach_own_node() : outbox_.detach_node(node_index);
    }
    roles_ = std::make_shared<const std::vector<NodeRole>>(roles.begin(), roles.end());
    trees_by_count_.clear();
    return {};
  }

  bool is_abandoned(const PendingSum& sum) const {
    return is_detached_ && !adds_terms(sum.description().get_role(node_index_));
  }

  void detach_own_node() {
    if (std::exchange(is_detached_, true)) return;
    ++event_count_;
    std::vector<SumId> ids;
    for (const auto& [id, sum] : pending_sums_) {
      if (is_abandoned(*sum)) ids.push_back(id);
    }
    for (const SumId id : ids) complete_sum(id);
  }

  Status start_sum(std::unique_ptr<PendingSum> new_sum) {
    const SumId id = new_sum->description().id;
    PendingSum& sum = *(pending_sums_[id] = std::move(new_sum));
    if (is_abandoned(sum)) {
      complete_sum(id);
    } else {
      LOCKSTEP_RETURN_IF_ERROR(update_sum(id, sum.begin_sum()));
    }
    auto early = early_records_.extract(id);
    if (early.empty()) return {};
    for (EarlyRecord& entry : early.mapped()) {
      early_size_bytes_ -= entry.message.size();
      LOCKSTEP_RETURN_IF_ERROR(handle_sum_record(entry.record, entry.message));
    }
    return {};
  }

  /// Takes the `outcome` of a call of a pending sum.
  Status update_sum(SumId id, const Status& outcome) {
    if (!outcome.ok()) return outcome.with_context(fmt::format("sum {}", id));
    if (pending_sums_.at(id)->is_complete()) complete_sum(id);
    return {};
  }

  void complete_sum(SumId id) {
    pending_sums_.erase(id);
    ++event_count_;
    completed_ids_.insert(id);
    completion_order_.push_back(id);
    if (completion_order_.size() <= kRememberedSumCount) return;
    completed_ids_.erase(completion_order_.front());
    completion_order_.pop_front();
  }

  Status handle_message(NodeMessage message) {
    for (ByteSpan bytes = message.bytes; !bytes.empty();) {
      Record record{message.node_index};
      if (bytes.size() < sizeof(record.header)) return make_malformed_record_error(message.node_index);
      std::memcpy(&record.header, bytes.data(), sizeof(record.header));
      if (record.header.size_bytes > bytes.size() - sizeof(record.header))
        return make_malformed_record_error(message.node_index);
      record.bytes = bytes.first(sizeof(record.header) + record.header.size_bytes);
      bytes = bytes.subspan(record.bytes.size());
      if (record.header.kind == RecordKind::kDetachment) {
        detach_own_node();
      } else if (record.header.kind == RecordKind::kPostedMessage) {
        const ByteSpan payload = record.get_payload();
        posted_messages_.push_back({message.node_index, {payload.begin(), payload.end()}});
      } else {
        return handle_sum_record(record, message.bytes);
      }
    }
    return {};
  }

  /// May take `message`, which contains the record.
  Status handle_sum_record(const Record& record, std::vector<std::byte>& message) {
    const SumId id = record.header.sum_id;
    if (const auto entry = pending_sums_.find(id); entry != pending_sums_.end()) {
      if (record.header.digest == entry->second->description().digest)
        return update_sum(id, entry->second->handle_record(record));
      return make_error(ErrorCode::kInvalidArgument,
                        "collective mismatch: node {} and node {} started sum {} with different kinds, "
                        "sizes, regions or roles",
                        node_index_, record.node_index, id);
    }
    if (completed_ids_.contains(id)) {
      if (is_detached_ && record.header.kind == RecordKind::kResult) return {};
      return make_error(ErrorCode::kInvalidArgument,
                        "node {} sent a record for sum {} after node {} had completed it: an item was added "
                        "twice, or the roles differ",
                        record.node_index, id, node_index_);
    }
    early_size_bytes_ += message.size();
    early_records_[id].push_back({record, std::move(message)});
    if (early_size_bytes_ <= kMaximumEarlySizeBytes) return {};
    return make_error(ErrorCode::kResourceExhausted,
                      "node {} has received more than {} bytes for {} sums that it has not started",
                      node_index_, kMaximumEarlySizeBytes, early_records_.size());
  }

  /// An error names the sum `id`, or else the first pending one.
  template <typename Condition>
  Status wait_until(Condition condition, std::optional<SumId> id = std::nullopt) {
    while (true) {
      LOCKSTEP_RETURN_IF_ERROR(poll());
      if (condition()) return {};
      const auto sum = id ? pending_sums_.find(*id) : pending_sums_.begin();
      LOCKSTEP_RETURN_IF_ERROR(transport_->wait_for_message(
          sum == pending_sums_.end() ? NodeTransport::Wait{.description = "a wait for a posted message"}
                                     : sum->second->describe_wait()));
    }
  }

  uint32_t node_index_;
  uint32_t node_count_;
  std::unique_ptr<NodeTransport> transport_;
  RegionLayout layout_;
  RelayGrid grid_;
  Outbox outbox_;
  RegionWorkspace workspace_;
  Status status_;

  // Those of the latest sum.
  std::shared_ptr<const std::vector<NodeRole>> roles_;
  uint64_t roles_digest_ = 0;
  std::map<uint32_t, std::shared_ptr<const std::vector<TreeLinks>>> trees_by_count_;

  std::map<SumId, std::unique_ptr<PendingSum>> pending_sums_;
  std::set<SumId> completed_ids_;
  std::deque<SumId> completion_order_;
  std::map<SumId, std::vector<EarlyRecord>> early_records_;
  size_t early_size_bytes_ = 0;
  std::deque<NodeMessage> posted_messages_;
  uint64_t event_count_ = 0;
  bool is_detached_ = false;
};

Result<SumExchange> SumExchange::create(Communicator& communicator, const SharedRegion& region,
                                        Granularity granularity) {
  LOCKSTEP_ASSIGN_OR_RETURN(std::unique_ptr<NodeTransport> transport,
                            communicator.open_node_transport(granularity));
  const uint32_t node_index = communicator.get_node_index(granularity);
  const uint32_t node_count = communicator.get_node_count(granularity);
  LOCKSTEP_ASSIGN_OR_RETURN(
      RegionLayout layout, RegionLayout::create(region, node_count, node_index, transport->is_single_host()));
  return SumExchange(
      std::make_unique<Implementation>(node_index, node_count, std::move(transport), std::move(layout)));
}

SumExchange::SumExchange(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
SumExchange::SumExchange(SumExchange&&) noexcept = default;
SumExchange& SumExchange::operator=(SumExchange&&) noexcept = default;
SumExchange::~SumExchange() = default;

void SumExchange::start_region_sum(SumId id, std::span<const NodeRole> roles, const ArrayPatch& sums) {
  static_cast<void>(
      implementation_->run_unless_failed([&] { return implementation_->start_region_sum(id, roles, sums); }));
}

void SumExchange::add_region_terms(SumId id, const ArrayPatch& terms, std::span<const Rectangle> item_areas) {
  static_cast<void>(implementation_->run_unless_failed(
      [&] { return implementation_->add_region_terms(id, terms, item_areas); }));
}

void SumExchange::start_dense_sum(SumId id, std::span<const NodeRole> roles, std::span<int32_t> values) {
  static_cast<void>(implementation_->run_unless_failed(
      [&] { return implementation_->start_dense_sum(id, roles, values); }));
}

void SumExchange::post_message(uint32_t node_index, ByteSpan bytes) {
  static_cast<void>(
      implementation_->run_unless_failed([&] { return implementation_->post_message(node_index, bytes); }));
}

bool SumExchange::is_complete(SumId id) const { return implementation_->is_complete(id); }
bool SumExchange::is_detached() const { return implementation_->is_detached(); }
std::optional<NodeMessage> SumExchange::take_message() { return implementation_->take_message(); }

std::vector<Rectangle> SumExchange::list_stored_areas(std::span<const NodeRole> roles) const {
  return implementation_->list_stored_areas(roles);
}

Duration SumExchange::take_link_delay() { return implementation_->take_link_delay(); }

Status SumExchange::poll() {
  return implementation_->run_unless_failed([&] { return implementation_->poll(); });
}

Status SumExchange::wait_for_event() {
  return implementation_->run_unless_failed([&] { return implementation_->wait_for_event(); });
}

Status SumExchange::wait_for_sum(SumId id) {
  return implementation_->run_unless_failed([&] { return implementation_->wait_for_sum(id); });
}

Status SumExchange::finish() {
  return implementation_->run_unless_failed([&] { return implementation_->finish(); });
}

}  // namespace lockstep
