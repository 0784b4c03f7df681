// A model of a stream writer, which drives the production catalog's segment assignment and recovery.
#pragma once

#include "simulation/model/simulated_client.h"

namespace lockstep::simulation {

/// Appends records one at a time until `record_count` are acknowledged, then seals the stream.
class StreamWorkload {
 public:
  /// The stream must exist.
  StreamWorkload(World& world, SimulatedClient& client, std::string name, uint64_t record_count);

  /// Abandons the writer without notice. Its successor repeats some acknowledged records.
  void crash_writer();
  bool has_requested_seal() const { return has_requested_seal_; }

 private:
  /// Drops the response if the writer has been replaced meanwhile.
  void send_request(storage::wire::CatalogRequest request);
  bool awaits_disk(const storage::wire::CatalogResponse& response) const;
  void open_writer();
  void handle_assignment(const storage::wire::CatalogResponse& response);
  void append_record();
  void sync_record();
  void seal_segment();
  void seal_stream();

  World& world_;
  SimulatedClient& client_;
  std::string name_;
  uint64_t record_count_;

  Lifetime writer_lifetime_;
  uint64_t stream_writer_id_ = 0;
  bool is_writing_ = false;
  bool has_requested_seal_ = false;
  uint64_t next_sequence_number_ = 0;
  std::optional<storage::wire::OpenSegment> segment_;
  uint64_t segment_record_count_ = 0;  ///< Acknowledged records.
};

}  // namespace lockstep::simulation
