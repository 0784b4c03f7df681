#include <csignal>
#include <thread>

#include "faults/workload/history.h"
#include "faults/workload/parameters.h"
#include "faults/workload/values.h"
#include "faults/workload/workload.h"
#include "lockstep/collectives.h"

namespace lockstep::faults {
namespace {

constexpr int64_t kTileSize = 32;

/// The global arrays consist of bands of one tile row. Rank r sums bands r and r + 1, and checkpoints band r.
class Rank {
 public:
  explicit Rank(Gang& gang)
      : gang_(gang),
        communicator_(gang.communicator()),
        history_("gang", gang.rank(), gang.attempt_number()) {}

  Status run() {
    history_.record_event(
        "rank_started",
        {{"nonce", nonce_}, {"rank_count", gang_.rank_count()}, {"restored_round", gang_.restored_round()}});
    LOCKSTEP_RETURN_IF_ERROR(exchange_nonces());
    LOCKSTEP_RETURN_IF_ERROR(allocate_buffers());
    history_.enter_phase(gang_.restored_round() == 0 ? "input" : "restore");
    LOCKSTEP_RETURN_IF_ERROR(read_input());
    if (gang_.restored_round() > 0) LOCKSTEP_RETURN_IF_ERROR(restore_checkpoint());
    for (uint64_t round = gang_.restored_round() + 1; round <= parameters_.round_count; ++round) {
      LOCKSTEP_RETURN_IF_ERROR(run_round(round));
    }
    history_.enter_phase("output_commit");
    LOCKSTEP_RETURN_IF_ERROR(
        gang_.write_record(encode_value(make_record(gang_.rank(), gang_.attempt_number(), state_))));
    history_.record_event("rank_finished");
    return {};
  }

 private:
  Status exchange_nonces() {
    history_.enter_phase("wire_up");
    LOCKSTEP_RETURN_IF_ERROR(gang_.put(std::to_string(gang_.rank()), std::to_string(nonce_)));
    LOCKSTEP_RETURN_IF_ERROR(gang_.fence());
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string next_nonce,
                              gang_.get(std::to_string((gang_.rank() + 1) % gang_.rank_count())));
    record_result("wire_up", 0, {std::stoull(next_nonce)});
    return communicator_.barrier();
  }

  Status allocate_buffers() {
    const size_t element_count = 2 * (size_t{parameters_.element_count} + gang_.rank_count());
    if (parameters_.uses_shared_buffers) {
      LOCKSTEP_ASSIGN_OR_RETURN(shared_buffer_,
                                communicator_.allocate_buffer(element_count * sizeof(uint64_t)));
      elements_ = shared_buffer_.as_span<uint64_t>();
    } else {
      heap_buffer_.resize(element_count);
      elements_ = heap_buffer_;
    }
    LOCKSTEP_ASSIGN_OR_RETURN(
        bands_, communicator_.allocate_buffer(2 * kTileSize * column_count_ * sizeof(uint64_t)));
    const RegionDeclaration declaration{.row_count = get_row_count(),
                                        .column_count = column_count_,
                                        .tile_size = kTileSize,
                                        .type = get_data_type<uint64_t>(),
                                        .contributed = {make_patch(2)},
                                        .needed = {make_patch(2)}};
    LOCKSTEP_ASSIGN_OR_RETURN(region_plan_, communicator_.plan_region_allreduce({&declaration, 1}));
    return {};
  }

  Status read_input() {
    uint64_t input_sum = 0;
    std::vector<uint64_t> origins;
    LOCKSTEP_RETURN_IF_ERROR(visit_decoded_records(*gang_.open_input(), [&](const Record& record) {
      input_sum += record.get_value();
      origins.push_back(record.origin);
      return Status();
    }));
    LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(std::span(&input_sum, 1)));
    history_.record_event("input", {{"sum", input_sum}, {"origins", origins}});
    state_ = mix_bits(input_sum + gang_.rank());
    return {};
  }

  Status run_round(uint64_t round) {
    LOCKSTEP_RETURN_IF_ERROR(run_dense_allreduce(round));
    LOCKSTEP_RETURN_IF_ERROR(run_region_allreduce(round));
    LOCKSTEP_RETURN_IF_ERROR(run_all_to_all(round));
    if (round % parameters_.checkpoint_interval == 0) LOCKSTEP_RETURN_IF_ERROR(save_checkpoint(round));
    history_.enter_phase("compute", round);
    std::this_thread::sleep_for(std::chrono::milliseconds(parameters_.round_delay_milliseconds));
    return {};
  }

  Status run_dense_allreduce(uint64_t round) {
    const std::span<uint64_t> values = elements_.first(parameters_.element_count);
    fill_pattern(values, mix_bits(nonce_ + round));
    history_.enter_phase("dense", round);
    LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(values));
    record_result("dense", round, {decode_pattern(values)});
    uint64_t state_sum = state_;
    LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(std::span(&state_sum, 1)));
    state_ = mix_bits(state_ + state_sum + round);
    return {};
  }

  Status run_region_allreduce(uint64_t round) {
    for (const size_t band_index : {0, 1}) fill_pattern(get_band(band_index), mix_bits(nonce_ + round));
    history_.enter_phase("region", round);
    LOCKSTEP_RETURN_IF_ERROR(communicator_.start_region_allreduce(region_plan_).wait());
    record_result("region", round, {decode_pattern(get_band(0)), decode_pattern(get_band(1))});
    return {};
  }

  Status run_all_to_all(uint64_t round) {
    const size_t block_size = parameters_.element_count / gang_.rank_count() + 1;
    const std::span<uint64_t> input = elements_.first(block_size * gang_.rank_count());
    const std::span<uint64_t> output = elements_.last(input.size());
    for (uint32_t peer = 0; peer < gang_.rank_count(); ++peer) {
      fill_pattern(input.subspan(peer * block_size, block_size), mix_bits(nonce_ + round) + peer);
    }
    history_.enter_phase("all_to_all", round);
    LOCKSTEP_RETURN_IF_ERROR(communicator_.all_to_all<uint64_t>(input, output));
    std::vector<uint64_t> values(gang_.rank_count());
    for (uint32_t peer = 0; peer < gang_.rank_count(); ++peer) {
      values[peer] = decode_pattern(output.subspan(peer * block_size, block_size));
    }
    record_result("all_to_all", round, values);
    return {};
  }

  /// Every second checkpoint commits in the background of the next rounds.
  Status save_checkpoint(uint64_t round) {
    LOCKSTEP_RETURN_IF_ERROR(wait_for_checkpoint());
    const Record shared_state = make_record(round, gang_.attempt_number(), mix_bits(round));
    const Record rank_state = make_record(round, gang_.attempt_number(), state_);
    const uint64_t fill_value = 0;
    fill_pattern(get_band(0), state_ + gang_.attempt_number());
    const RegionArray array{
        get_row_count(), column_count_, kTileSize, encode_value(fill_value), {make_patch(1)}};
    history_.enter_phase("checkpoint", round);
    LOCKSTEP_RETURN_IF_ERROR(
        gang_.save_checkpoint(round, {encode_value(shared_state), encode_value(rank_state), {array}}));
    pending_round_ = round;
    return round / parameters_.checkpoint_interval % 2 == 1 ? wait_for_checkpoint() : Status();
  }

  Status wait_for_checkpoint() {
    if (pending_round_ == 0) return {};
    LOCKSTEP_RETURN_IF_ERROR(gang_.wait_for_checkpoint());
    history_.record_event("acknowledgement", {{"round", std::exchange(pending_round_, 0)}});
    const bool needs_restore = parameters_.trigger.starts_with("restore") && gang_.restored_round() == 0;
    if (needs_restore && gang_.rank() == 0) std::raise(SIGKILL);
    return {};
  }

  Status restore_checkpoint() {
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string shared_bytes, gang_.restore_shared_state());
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string rank_bytes, gang_.restore_rank_state());
    LOCKSTEP_ASSIGN_OR_RETURN(const Record shared_state, decode_value<Record>(to_bytes(shared_bytes)));
    LOCKSTEP_ASSIGN_OR_RETURN(const Record rank_state, decode_value<Record>(to_bytes(rank_bytes)));
    const ArrayPatch patch = make_patch(1);
    LOCKSTEP_RETURN_IF_ERROR(gang_.restore_array(0, {&patch, 1}));
    state_ = rank_state.get_value();
    history_.record_event(
        "restored", {{"shared_state", {shared_state.key, shared_state.origin, shared_state.get_value()}},
                     {"rank_state", {rank_state.key, rank_state.origin, state_}},
                     {"array", decode_pattern(get_band(0))}});
    return {};
  }

  void record_result(std::string_view collective, uint64_t round, const std::vector<uint64_t>& values) const {
    history_.record_event("result", {{"collective", collective}, {"round", round}, {"values", values}});
  }

  int64_t get_row_count() const { return (gang_.rank_count() + 1) * kTileSize; }

  std::span<uint64_t> get_band(size_t band_index) const {
    const size_t band_size = kTileSize * column_count_;
    return bands_.as_span<uint64_t>().subspan(band_index * band_size, band_size);
  }

  ArrayPatch make_patch(int64_t band_count) const {
    return {{gang_.rank() * kTileSize, 0, band_count * kTileSize, column_count_},
            bands_.bytes().data(),
            column_count_ * sizeof(uint64_t)};
  }

  Gang& gang_;
  Communicator& communicator_;
  const History history_;
  const Parameters& parameters_ = get_parameters();
  const int64_t column_count_ = (parameters_.element_count / (2 * kTileSize * kTileSize) + 1) * kTileSize;
  /// Enters every collective, so that a message of another attempt changes the result.
  const uint64_t nonce_ = generate_nonce();
  uint64_t state_ = 0;  ///< Depends only on the input, the rank and the round.
  uint64_t pending_round_ = 0;
  SharedBuffer shared_buffer_;
  std::vector<uint64_t> heap_buffer_;
  std::span<uint64_t> elements_;
  SharedBuffer bands_;
  RegionPlanId region_plan_;
};

}  // namespace

Status run_rounds(Gang& gang) { return Rank(gang).run(); }

}  // namespace lockstep::faults
