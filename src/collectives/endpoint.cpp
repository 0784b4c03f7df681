#include "collectives/endpoint.h"

namespace lockstep::collectives {
namespace {

/// Bounds the spans that a gang sends to the coordinator in a second, at about 8 bytes each.
size_t get_maximum_span_batch_size(const Topology& topology) {
  return std::clamp<size_t>(200'000 / topology.node_count, 1000, 10'000);
}

SpanSink serialize_calls(SpanSink sink, std::mutex& mutex) {
  if (!sink) return nullptr;
  return [sink = std::move(sink), &mutex](const SpanBatch& batch) {
    const std::lock_guard lock(mutex);
    sink(batch);
  };
}

}  // namespace

Endpoint::Endpoint(Topology gang_topology, std::shared_ptr<NodeMemory> node_memory, StatusPage page,
                   CommunicatorOptions& options)
    : topology(std::move(gang_topology)),
      memory(std::move(node_memory)),
      status_page(std::move(page)),
      attempt_id(options.attempt_id),
      timeout(options.timeout),
      host_rank_count(std::max(options.host_rank_count, topology.local_rank_count)),
      timeline(serialize_calls(std::move(options.span_sink), worker_mutex),
               get_maximum_span_batch_size(topology)),
      poller(*memory, topology),
      link_source(poller, executor, std::move(options.link_provider)),
      peers(topology, *memory, poller, executor, link_source),
      node_links(topology, executor, attempt_id, link_source),
      engine(topology, *memory, poller, executor, peers, node_links, options) {}

}  // namespace lockstep::collectives
