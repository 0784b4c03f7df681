// Usage: lockstep run --ranks N -- gloo_collectives PLAN
// Allreduce and barrier, with the calls that PyTorch makes. GLOO_SOCKET_IFNAME selects the interface.
#include <gloo/allreduce.h>
#include <gloo/barrier.h>
#include <gloo/math.h>
#include <gloo/transport/context.h>
#include <gloo/transport/tcp/device.h>

#include "collectives/harness/harness.h"
#include "lockstep/program.h"

namespace lockstep::collective_benchmark {
namespace {

/// A full mesh whose addresses are exchanged in one fence of the gang.
class GangContext : public gloo::Context {
 public:
  using gloo::Context::Context;

  Status connect_ranks(Gang& gang) {
    gloo::transport::tcp::attr attributes;
    if (const char* interface = std::getenv("GLOO_SOCKET_IFNAME")) attributes.iface = interface;
    setTimeout(std::chrono::minutes(5));
    device_ = gloo::transport::tcp::CreateDevice(attributes);
    transportContext_ = device_->createContext(rank, size);
    transportContext_->setTimeout(getTimeout());
    for (int peer = 0; peer < size; ++peer) {
      if (peer == rank) continue;
      const std::vector<char> address = transportContext_->createPair(peer)->address().bytes();
      LOCKSTEP_RETURN_IF_ERROR(gang.put(fmt::format("{}/{}", rank, peer), {address.data(), address.size()}));
    }
    LOCKSTEP_RETURN_IF_ERROR(gang.fence());
    for (int peer = 0; peer < size; ++peer) {
      if (peer == rank) continue;
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string address, gang.get(fmt::format("{}/{}", peer, rank)));
      transportContext_->getPair(peer)->connect({address.begin(), address.end()});
    }
    return {};
  }
};

class GlooBackend : public Backend {
 public:
  explicit GlooBackend(std::shared_ptr<gloo::Context> context) : context_(std::move(context)) {}

  uint32_t rank() const override { return context_->rank; }
  uint32_t rank_count() const override { return context_->size; }

  Status run_collective(const Collective& collective) override {
    if (collective.kind == CollectiveKind::kBarrier) {
      gloo::BarrierOptions options(context_);
      gloo::barrier(options);
      return {};
    }
    if (collective.kind != CollectiveKind::kAllreduce)
      return {ErrorCode::kInvalidArgument, "only allreduce and barrier are measured with Gloo"};
    using Function = void (*)(void*, const void*, const void*, size_t);
    const size_t count = collective.input.size() / sizeof(float);
    gloo::AllreduceOptions options(context_);
    options.setInput(reinterpret_cast<float*>(const_cast<std::byte*>(collective.input.data())), count);
    options.setOutput(reinterpret_cast<float*>(collective.output.data()), count);
    options.setReduceFunction(collective.reduction == Reduction::kMaximum ? Function{gloo::max<float>}
                                                                          : Function{gloo::sum<float>});
    gloo::allreduce(options);
    return {};
  }

 private:
  std::shared_ptr<gloo::Context> context_;
};

}  // namespace
}  // namespace lockstep::collective_benchmark

int main(int argument_count, char** arguments) {
  using namespace lockstep::collective_benchmark;
  int exit_status = EXIT_FAILURE;
  const lockstep::Status status = lockstep::run_gang_function([&](lockstep::Gang& gang) {
    const auto context = std::make_shared<GangContext>(gang.rank(), gang.rank_count());
    LOCKSTEP_RETURN_IF_ERROR(context->connect_ranks(gang));
    GlooBackend backend(context);
    exit_status = run_peer(backend, std::span(arguments, argument_count));
    // Gloo reports an error to a rank whose peer closes its connections first.
    return exit_status == EXIT_SUCCESS ? gang.fence() : lockstep::Status();
  });
  if (!status.ok()) fmt::print(stderr, "{}\n", status.to_string());
  return exit_status;
}
