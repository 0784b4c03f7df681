// Usage: measure_limits --ranks N [OPTION...], on the cluster of LOCKSTEP_CLUSTER
// Measures the hardware limits of an allreduce with memcpy and plain TCP, on all nodes at once, and the
// allreduce itself between those samples. Prints a line of JSON for each sample
// (docs/performance/machines.md).
#include <CLI/CLI.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <nlohmann/json.hpp>
#include <random>

#include "lockstep/collectives.h"
#include "lockstep/interruption.h"
#include "lockstep/program.h"
#include "net/endpoint.h"
#include "utilities/statistics.h"

namespace lockstep {
namespace {

using asio::ip::tcp;
using Report = nlohmann::ordered_json;

constexpr const char* kFunctionName = "measure_limits";
constexpr size_t kBufferSizeBytes = 64'000'000;
constexpr size_t kPairSizeBytes = 8'000'000;
constexpr size_t kChunkSizeBytes = 1 << 20;
constexpr int kLatencyStepCount = 10;
constexpr int kShortSampleCount = 3;
/// A prime for which the sums over 10,000 ranks are exact in float32.
constexpr size_t kTermPeriod = 1021;
constexpr Duration kLogPollInterval = std::chrono::milliseconds(200);
constexpr Duration kStreamWarmUpDuration = std::chrono::milliseconds(300);
constexpr Duration kStreamDuration = std::chrono::seconds(2);

struct Options {
  uint32_t rank_count = 8;
  std::vector<std::string> required_labels;
  std::string interface_name = "lo";
  uint16_t first_port = 0;
  uint32_t peer_count = 24;
  uint32_t connection_count = 2;
  /// Without a bound on the bytes in flight, queues overflow, and a sample measures retransmission timeouts.
  int send_buffer_size_bytes = 200'000;
  uint32_t repeat_count = 7;
};

/// A node sends to the nodes at some random distances, and receives from those at the opposite distances. The
/// connections of a peer have consecutive indices, which the node's ranks own in rotation.
class Links {
 public:
  Status connect_peers(Gang& gang, const Options& options, uint32_t peer_count) {
    const Communicator& communicator = gang.communicator();
    LOCKSTEP_ASSIGN_OR_RETURN(const std::string host, get_interface_address(options.interface_name));
    const uint16_t port = options.first_port == 0 ? 0 : options.first_port + communicator.local_rank();
    tcp::acceptor acceptor(context_, {asio::ip::make_address(host), port});
    const Endpoint endpoint{host, acceptor.local_endpoint().port()};
    LOCKSTEP_RETURN_IF_ERROR(gang.put(std::to_string(gang.rank()), endpoint.to_string()));
    LOCKSTEP_RETURN_IF_ERROR(gang.fence());

    std::vector<uint32_t> distances(communicator.node_count() - 1);
    std::iota(distances.begin(), distances.end(), 1);
    std::ranges::shuffle(distances, std::mt19937(gang.job_id().value));
    const uint32_t local_rank_count = communicator.local_rank_count();
    connection_count_ = options.connection_count;
    for (uint32_t index = communicator.local_rank(); index < peer_count * connection_count_;
         index += local_rank_count) {
      const uint32_t rank =
          (gang.rank() + distances[index / connection_count_] * local_rank_count) % gang.rank_count();
      LOCKSTEP_ASSIGN_OR_RETURN(const std::string text, gang.get(std::to_string(rank)));
      LOCKSTEP_ASSIGN_OR_RETURN(const Endpoint peer, parse_endpoint(text));
      tcp::socket& socket = outgoing_.emplace(index, context_).first->second;
      socket.open(tcp::v4());
      socket.set_option(tcp::socket::send_buffer_size(options.send_buffer_size_bytes));
      socket.connect({asio::ip::make_address(peer.host), peer.port});
      socket.set_option(tcp::no_delay(true));
      asio::write(socket, asio::buffer(&index, sizeof(index)));
    }
    while (incoming_.size() < outgoing_.size()) {
      tcp::socket socket = acceptor.accept();
      uint32_t index = 0;
      asio::read(socket, asio::buffer(&index, sizeof(index)));
      incoming_.emplace(index, std::move(socket));
    }
    return {};
  }

  /// Starts to send and receive `size_bytes` with each of the node's first `peer_count` peers.
  void start_transfers(uint32_t peer_count, size_t size_bytes) {
    for (auto& [index, socket] : outgoing_) {
      if (index >= peer_count * connection_count_) break;
      const size_t part_size_bytes = (size_bytes + index % connection_count_) / connection_count_;
      send_bytes(socket, part_size_bytes);
      receive_bytes(incoming_.at(index), part_size_bytes);
    }
  }

  /// Returns the bytes that this rank received until its transfers ended, or for `duration`.
  size_t run_transfers(std::optional<Duration> duration = std::nullopt) {
    received_size_bytes_ = 0;
    context_.restart();
    duration ? context_.run_for(*duration) : context_.run();
    return received_size_bytes_;
  }

 private:
  void send_bytes(tcp::socket& socket, size_t remaining_size_bytes) {
    if (remaining_size_bytes == 0) return;
    socket.async_write_some(asio::buffer(chunk_, remaining_size_bytes),
                            [=, this, &socket](asio::error_code error, size_t size_bytes) {
                              if (error) throw asio::system_error(error, "send");
                              send_bytes(socket, remaining_size_bytes - size_bytes);
                            });
  }

  void receive_bytes(tcp::socket& socket, size_t remaining_size_bytes) {
    if (remaining_size_bytes == 0) return;
    socket.async_read_some(asio::buffer(chunk_, remaining_size_bytes),
                           [=, this, &socket](asio::error_code error, size_t size_bytes) {
                             if (error) throw asio::system_error(error, "receive");
                             received_size_bytes_ += size_bytes;
                             receive_bytes(socket, remaining_size_bytes - size_bytes);
                           });
  }

  asio::io_context context_{1};
  uint32_t connection_count_ = 1;
  std::map<uint32_t, tcp::socket> outgoing_;
  std::map<uint32_t, tcp::socket> incoming_;
  std::vector<char> chunk_ = std::vector<char>(kChunkSizeBytes);
  size_t received_size_bytes_ = 0;
};

class Probe {
 public:
  Probe(Gang& gang, const Options& options)
      : gang_(gang),
        communicator_(gang.communicator()),
        options_(options),
        peer_count_(std::min(options.peer_count, communicator_.node_count() - 1)) {}

  Status measure_limits() try {
    const auto [minimum_count, maximum_count] = std::ranges::minmax(communicator_.node_rank_counts());
    if (minimum_count != maximum_count) {
      return make_error(ErrorCode::kInvalidArgument, "the nodes have {} to {} ranks, expected equal counts",
                        minimum_count, maximum_count);
    }
    LOCKSTEP_RETURN_IF_ERROR(measure_copies());
    if (peer_count_ == 0) return {};
    LOCKSTEP_RETURN_IF_ERROR(links_.connect_peers(gang_, options_, peer_count_));
    for (int index = 0; index < kShortSampleCount; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(measure_transfers("pair", 1, kPairSizeBytes));
    }
    LOCKSTEP_RETURN_IF_ERROR(measure_exchanges_and_allreduces());
    return measure_streams();
  } catch (const asio::system_error& error) {
    return make_error(ErrorCode::kUnavailable, "a link of rank {} failed: {}", gang_.rank(), error.what());
  }

 private:
  /// Prints the minimum, median and maximum over the nodes of the `reduction` of their ranks' `value`.
  Status print_sample(Report report, const char* unit, double value, Reduction reduction) {
    std::vector<double> values(communicator_.node_count());
    values[communicator_.node_index()] = value;
    LOCKSTEP_RETURN_IF_ERROR(communicator_.allreduce(std::span(values), reduction));
    if (gang_.rank() != 0) return {};
    std::ranges::sort(values);
    report["node_count"] = values.size();
    report[unit] = {
        {"minimum", values.front()}, {"median", compute_median(values)}, {"maximum", values.back()}};
    fmt::print("{}\n", report.dump());
    std::fflush(stdout);
    return {};
  }

  Status measure_calls(const char* name, size_t size_bytes, const std::function<Status()>& function,
                       int call_count = 1) {
    LOCKSTEP_RETURN_IF_ERROR(communicator_.barrier());
    const TimePoint start_time = Clock::now();
    for (int call = 0; call < call_count; ++call) LOCKSTEP_RETURN_IF_ERROR(function());
    const double seconds = to_seconds(Clock::now() - start_time) / call_count;
    return print_sample({{"name", name}, {"size_bytes", size_bytes}}, "seconds", seconds,
                        Reduction::kMaximum);
  }

  Status measure_copies() {
    const std::vector<char> source(kBufferSizeBytes, 1);
    std::vector<char> destination(kBufferSizeBytes, 2);
    for (int index = 0; index < kShortSampleCount; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(
          measure_calls("copy", kBufferSizeBytes * communicator_.local_rank_count(), [&] {
            destination = source;
            return Status();
          }));
    }
    return {};
  }

  Status measure_transfers(const char* name, uint32_t peer_count, size_t size_bytes, int step_count = 1) {
    const auto run_step = [&] {
      links_.start_transfers(peer_count, size_bytes / peer_count);
      links_.run_transfers();
      return Status();
    };
    return measure_calls(name, size_bytes, run_step, step_count);
  }

  /// The two alternate, because a shared network's speed changes within seconds.
  Status measure_exchanges_and_allreduces() {
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer input, communicator_.allocate_buffer(kBufferSizeBytes));
    LOCKSTEP_ASSIGN_OR_RETURN(const SharedBuffer output,
                              communicator_.allocate_node_buffer(kBufferSizeBytes));
    for (uint32_t index = 0; index <= options_.repeat_count; ++index) {
      LOCKSTEP_RETURN_IF_ERROR(measure_transfers("latency", peer_count_, peer_count_, kLatencyStepCount));
      if (index > 0)
        LOCKSTEP_RETURN_IF_ERROR(measure_transfers("exchange", peer_count_, 2 * kBufferSizeBytes));
      LOCKSTEP_RETURN_IF_ERROR(measure_allreduce(index, input.as_span<float>(), output.as_span<float>()));
    }
    return {};
  }

  Status measure_allreduce(uint32_t sample_index, std::span<float> input, std::span<float> output) {
    const auto get_term = [&](size_t index) {
      return static_cast<float>((index + sample_index) % kTermPeriod);
    };
    for (size_t index = 0; index < input.size(); ++index) input[index] = get_term(index);
    LOCKSTEP_RETURN_IF_ERROR(measure_calls(sample_index == 0 ? "first_allreduce" : "allreduce",
                                           kBufferSizeBytes,
                                           [&] { return communicator_.allreduce<float>(input, output); }));
    const auto rank_count = static_cast<float>(gang_.rank_count());
    for (size_t index = 0; index < output.size(); ++index) {
      const float expected = rank_count * get_term(index);
      if (output[index] != expected)
        return make_error(ErrorCode::kInternal, "sum {} is {}, expected {}", index, output[index], expected);
    }
    return {};
  }

  /// The streams never end, so this is the last use of the links.
  Status measure_streams() {
    LOCKSTEP_RETURN_IF_ERROR(communicator_.barrier());
    links_.start_transfers(peer_count_, std::numeric_limits<int64_t>::max());
    links_.run_transfers(kStreamWarmUpDuration);
    const double rate =
        static_cast<double>(links_.run_transfers(kStreamDuration)) / to_seconds(kStreamDuration);
    return print_sample({{"name", "stream"}}, "bytes_per_second", rate, Reduction::kSum);
  }

  Gang& gang_;
  Communicator& communicator_;
  const Options& options_;
  uint32_t peer_count_;
  Links links_;
};

/// The job is native, because the workers of a `lockstep run` job would load the network with probes of all
/// pairs.
Status run_job(const Options& options, std::vector<std::string> arguments) {
  LOCKSTEP_ASSIGN_OR_RETURN(const auto client, Client::connect({}));
  Job job{.name = kFunctionName, .required_labels = options.required_labels};
  job.add_stage({.kind = StageKind::kGang, .function = kFunctionName, .process_count = options.rank_count});
  job.stages.back().program.arguments = std::move(arguments);
  install_interruption_handler();
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client->submit_job(job));
  for (LogPage page; !page.is_complete && check_interruption().ok();) {
    LOCKSTEP_ASSIGN_OR_RETURN(page, client->read_logs(job_id, page.next_cursor, kLogPollInterval));
    for (const LogChunk& chunk : page.chunks)
      std::fputs(chunk.text.c_str(), chunk.is_standard_error ? stderr : stdout);
    std::fflush(stdout);
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const JobInfo info, wait_for_job_or_interruption(*client, job_id));
  return info.error;
}

}  // namespace
}  // namespace lockstep

int main(int argument_count, char** arguments) {
  lockstep::Options options;
  CLI::App application("Measures the memory and network limits of an allreduce");
  application.option_defaults()->always_capture_default();
  application.add_option("--ranks", options.rank_count, "A multiple of the slots per worker");
  application.add_option("--labels", options.required_labels, "Labels that the workers must have")
      ->delimiter(',');
  application.add_option("--interface", options.interface_name, "The network interface of every node");
  application.add_option("--first-port", options.first_port,
                         "The port of local rank 0; 0 selects free ports");
  application.add_option("--peers", options.peer_count, "The peers of each node")->check(CLI::PositiveNumber);
  application.add_option("--connections", options.connection_count, "The connections to each peer")
      ->check(CLI::PositiveNumber);
  application.add_option("--send-buffer-bytes", options.send_buffer_size_bytes,
                         "SO_SNDBUF of each connection");
  application.add_option("--repeats", options.repeat_count, "The number of samples")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(application, argument_count, arguments);
  const auto measure_limits = [&](lockstep::Gang& gang) {
    return lockstep::Probe(gang, options).measure_limits();
  };
  lockstep::serve_functions({.gang_functions = {{lockstep::kFunctionName, measure_limits}}});
  const lockstep::Status status = lockstep::run_job(options, {arguments + 1, arguments + argument_count});
  if (!status.ok()) fmt::print(stderr, "{}\n", status.to_string());
  return status.ok() ? EXIT_SUCCESS : EXIT_FAILURE;
}
