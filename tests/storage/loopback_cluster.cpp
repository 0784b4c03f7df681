#include "storage/loopback_cluster.h"

#include <netinet/in.h>

#include <array>
#include <random>

#include "common/random.h"
#include "net/tcp.h"
#include "storage/client/client_session.h"
#include "storage/format/block_grant.h"

namespace lockstep::storage {

using namespace std::chrono_literals;

LoopbackCluster::LoopbackCluster(uint32_t worker_count, uint64_t quota_bytes, uint64_t compaction_block_count,
                                 uint64_t resident_dataset_count)
    : worker_count_(worker_count),
      quota_bytes_(quota_bytes),
      catalog_options_{.stream_replication_factor = 2,
                       .repair_delay = 200ms,
                       .deletion_delay = 0s,
                       .compaction_block_count = compaction_block_count,
                       .resident_dataset_count = resident_dataset_count,
                       .resident_dataset_duration = 100ms,
                       .data_key = std::string(kTestDataKey)},
      catalog_(elect_catalog(database_, transaction_writer_, catalog_options_, Clock::now())) {
  timer_.start_periodic(20ms, [this] {
    catalog_->advance_time(Clock::now());
    apply_effects();
  });
  thread_ = std::thread([this] { loop_.run(); });
  for (uint32_t worker_id = 1; worker_id <= worker_count; ++worker_id) start_worker(worker_id);
}

LoopbackCluster::~LoopbackCluster() {
  loop_.stop();
  thread_.join();
}

void LoopbackCluster::start_worker(uint32_t worker_id, Duration disk_probe_interval) {
  run_on_loop(loop_, [&] {
    StorageServiceOptions options{.cluster_id = "test",
                                  .worker_id = worker_id,
                                  .directory = get_directory(worker_id),
                                  .listen_host = "127.0.0.1",
                                  .data_key = std::string(kTestDataKey),
                                  .quota_bytes = quota_bytes_,
                                  .disk_probe_interval = disk_probe_interval};
    options.send_report = [this, worker_id](const proto::StorageReport& report) {
      catalog_->handle_report({worker_id}, report);
      apply_effects();
    };
    auto service = StorageService::start(loop_, std::move(options)).value();
    connect_worker(
        workers_[worker_id] = {make_worker_address(worker_id, service->get_port()), std::move(service)});
  });
  bool has_inventory = false;
  wait_until([&] {
    use_catalog([&](StorageCatalog& catalog) { has_inventory = catalog.has_inventory({worker_id}); });
    return has_inventory;
  });
  LOCKSTEP_CHECK(has_inventory);
}

void LoopbackCluster::connect_worker(Worker& worker) {
  catalog_->connect_worker(worker.address, {worker.address.worker_id() % 2 == 0 ? "even" : "odd"});
  worker.service->handle_coordinator_connected();
}

void LoopbackCluster::stop_worker(uint32_t worker_id, bool notifies_catalog) {
  use_catalog([&](StorageCatalog& catalog) {
    workers_.at(worker_id).service.reset();
    if (notifies_catalog) catalog.disconnect_worker({worker_id});
  });
}

void LoopbackCluster::silence_worker(uint32_t worker_id) {
  stop_worker(worker_id, /*notifies_catalog=*/false);
  use_catalog([&](StorageCatalog&) {
    Worker& worker = workers_.at(worker_id);
    const auto sockets = std::make_shared<std::vector<FileDescriptor>>();
    worker.silent_listener =
        TcpListener::listen(loop_,
                            {worker.address.host(), static_cast<uint16_t>(worker.address.storage_port())},
                            [sockets](FileDescriptor socket) { sockets->push_back(std::move(socket)); })
            .value();
  });
}

void LoopbackCluster::cut_off_worker(uint32_t worker_id) {
  stop_worker(worker_id, /*notifies_catalog=*/false);
  run_on_loop(loop_, [&] {
    Worker& worker = workers_.at(worker_id);
    const sockaddr_in endpoint{AF_INET, htons(worker.address.storage_port()), {htonl(INADDR_LOOPBACK)}, {}};
    const auto* address = reinterpret_cast<const sockaddr*>(&endpoint);
    const auto sockets = std::make_shared<std::array<FileDescriptor, 2>>();
    for (FileDescriptor& entry : *sockets) entry = FileDescriptor(socket(AF_INET, SOCK_STREAM, 0));
    const int listener = sockets->front().get();
    const int is_enabled = 1;
    setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
    LOCKSTEP_CHECK(bind(listener, address, sizeof(endpoint)) == 0 && listen(listener, 0) == 0);
    // One connection fills the backlog.
    LOCKSTEP_CHECK(connect(sockets->back().get(), address, sizeof(endpoint)) == 0);
    worker.silent_listener = sockets;
  });
}

std::promise<void> LoopbackCluster::hang_disk(uint32_t worker_id) {
  std::promise<void> release;
  const auto started = std::make_shared<std::promise<void>>();
  const std::future<void> start = started->get_future();
  run_on_loop(loop_, [&] {
    workers_.at(worker_id).service->run_on_disk_thread([started, future = release.get_future().share()] {
      started->set_value();
      future.wait();
    });
  });
  start.wait();  // An append would overtake a task that has not started.
  return release;
}

void LoopbackCluster::fail_over_catalog() {
  run_on_loop(loop_, [this] {
    catalog_ = elect_catalog(database_, transaction_writer_, catalog_options_, Clock::now());
    if (generation_ > 0) catalog_->set_generation(generation_);
    for (auto& [worker_id, worker] : workers_) {
      if (worker.service) connect_worker(worker);
    }
  });
}

MemoryDatabase LoopbackCluster::back_up_metadata() {
  MemoryDatabase backup;
  run_on_loop(loop_, [&] { backup = database_; });
  return backup;
}

void LoopbackCluster::restore_metadata(const MemoryDatabase& backup) {
  run_on_loop(loop_, [&] {
    database_ = backup;
    catalog_ = elect_catalog(database_, transaction_writer_, catalog_options_, Clock::now());
    catalog_->set_generation(++generation_);
    for (auto& [worker_id, worker] : workers_) {
      if (worker.service) connect_worker(worker);
    }
  });
}

void LoopbackCluster::overwrite_metadata(const PutOperation& put) {
  run_on_loop(loop_, [&] { database_.execute_transaction({.puts = {put}}); });
}

std::unique_ptr<StorageClient> LoopbackCluster::create_client(const std::string& user) {
  StorageCaller caller{.session_id = generate_random_id(), .user = user, .is_administrator = user == "admin"};
  auto send_request = [this, caller](const proto::StorageRequest& request,
                                     StorageClientOptions::ResponseCallback on_response) mutable {
    caller.request_id = ++last_request_id_;
    response_callbacks_[caller.request_id] = std::move(on_response);
    last_request_ = {caller, request};
    loop_.post([this, caller, request] {
      catalog_->handle_request(caller, request);
      apply_effects();
    });
  };
  return StorageClient::create(
      loop_, {caller.is_administrator ? std::string(kTestDataKey) : derive_user_key(kTestDataKey),
              std::move(send_request)});
}

Callback LoopbackCluster::capture_last_request() {
  std::pair<StorageCaller, proto::StorageRequest> request;
  run_on_loop(loop_, [&] { request = last_request_; });
  return [this, request] {
    use_catalog([&](StorageCatalog& catalog) {
      response_callbacks_[request.first.request_id] = [](const Result<proto::StorageResponse>&) {};
      catalog.handle_request(request.first, request.second);
    });
  };
}

void LoopbackCluster::use_catalog(const std::function<void(StorageCatalog&)>& work) {
  run_on_loop(loop_, [&] {
    work(*catalog_);
    apply_effects();
  });
}

double LoopbackCluster::get_metric(const std::string& name) {
  double value = 0;
  use_catalog([&](StorageCatalog& catalog) { value = catalog.get_metrics().at("lockstep_storage_" + name); });
  return value;
}

void LoopbackCluster::apply_effects() {
  while (true) {
    const CatalogEffects effects = catalog_->take_effects();
    for (const auto& [worker_id, command] : effects.commands) {
      if (const auto& service = workers_.at(worker_id.value).service) service->handle_command(command);
    }
    for (const CatalogEffects::Response& response : effects.responses) {
      response_callbacks_.extract(response.request_id).mapped()(response.response);
    }
    const std::optional<Transaction> transaction = transaction_writer_.take_transaction();
    if (!transaction) return;
    std::ignore = transaction_writer_.handle_result(database_.execute_transaction(*transaction));
  }
}

template <typename Outcome, typename Start>
Outcome LoopbackCluster::run_operation(const Start& start) {
  PendingOperation operation;
  Outcome outcome =
      start_on_loop<Outcome>(loop_, [&](const auto& on_done) { operation = start(on_done); }).get();
  run_on_loop(loop_, [&] { operation.reset(); });
  return outcome;
}

Result<proto::BlockRef> LoopbackCluster::write_block(uint32_t worker_id, BlockWrite write) {
  return run_operation<Result<proto::BlockRef>>([&](const auto& on_done) {
    catalog_->add_writer(write.writer_id, {write.replication_factor, write.required_labels});
    return workers_.at(worker_id).service->write_block(std::move(write), on_done);
  });
}

SectionPage LoopbackCluster::read_sections(uint32_t worker_id, const proto::Manifest& manifest,
                                           const std::vector<uint64_t>& keys, uint64_t cursor) {
  return run_operation<SectionPage>([&](const auto& on_done) {
    return workers_.at(worker_id).service->read_sections(manifest, keys, cursor, on_done);
  });
}

Status LoopbackCluster::fetch_program_file(uint32_t worker_id, const proto::ProgramFile& file,
                                           uint32_t holder_id) {
  return run_operation<Status>([&](const auto& on_done) {
    return workers_.at(worker_id).service->fetch_program_file(file, {workers_.at(holder_id).address},
                                                              get_program_path(worker_id), on_done);
  });
}

std::filesystem::path LoopbackCluster::get_directory(uint32_t worker_id) const {
  return directory_.path() / std::to_string(worker_id) / "storage";
}

std::filesystem::path LoopbackCluster::get_program_path(uint32_t worker_id) const {
  return directory_.path() / std::to_string(worker_id) / "programs" / "program";
}

std::vector<std::filesystem::path> LoopbackCluster::list_block_files(uint32_t worker_id) const {
  std::vector<std::filesystem::path> paths;
  for (const auto& entry : std::filesystem::directory_iterator(get_directory(worker_id))) {
    if (entry.path().extension() == ".block") paths.push_back(entry.path());
  }
  return paths;
}

size_t LoopbackCluster::count_block_files() const {
  size_t file_count = 0;
  for (uint32_t worker_id = 1; worker_id <= worker_count_; ++worker_id) {
    file_count += list_block_files(worker_id).size();
  }
  return file_count;
}

bool wait_until(const std::function<bool()>& condition) {
  for (const TimePoint deadline = Clock::now() + 30s; Clock::now() < deadline;
       std::this_thread::sleep_for(2ms)) {
    if (condition()) return true;
  }
  return false;
}

std::string generate_content(size_t size_bytes, uint64_t seed) {
  std::mt19937_64 random_engine(seed);
  std::vector<uint64_t> words(size_bytes / sizeof(uint64_t) + 1);
  for (uint64_t& word : words) word = random_engine();
  return std::string(to_string_view(std::as_bytes(std::span(words)).first(size_bytes)));
}

}  // namespace lockstep::storage
