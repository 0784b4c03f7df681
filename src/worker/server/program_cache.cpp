#include "worker/server/program_cache.h"

#include <unistd.h>

#include "common/file.h"
#include "common/log.h"
#include "net/lifetime.h"
#include "storage/node/storage_service.h"
#include "storage/transfer/replicated_write.h"
#include "worker/server/deferred_calls.h"
#include "worker/server/program_copy.h"

namespace lockstep {
namespace {

using ProgramFiles = google::protobuf::RepeatedPtrField<proto::ProgramFile>;

constexpr Duration kFullDiskRetryInterval = std::chrono::seconds(1);

/// Keeps the coordinator's order, which spreads the load. Omits a worker that stores only other files of the
/// program, because it may be waiting for this worker's copy of `file`.
std::vector<proto::WorkerAddress> select_holders(const proto::DefineStage& definition,
                                                 const proto::ProgramFile& file) {
  std::vector<proto::WorkerAddress> holders;
  for (const proto::WorkerAddress& holder : definition.program_holders()) {
    const auto stores_file = [&](const proto::ProgramFile& other) {
      return std::ranges::count(other.block().worker_ids(), holder.worker_id()) > 0;
    };
    if (stores_file(file) || std::ranges::none_of(definition.program().files(), stores_file))
      holders.push_back(holder);
  }
  return holders;
}

bool are_files_equal(const proto::ProgramFile& left, const proto::ProgramFile& right) {
  return left.sha256() == right.sha256() && left.name() == right.name() &&
         left.is_executable() == right.is_executable();
}

Status check_file_name(const std::string& name) {
  if (!name.empty() && name != "." && name != ".." && name.find('/') == std::string::npos) return {};
  return make_error(ErrorCode::kInvalidArgument, "the program file name '{}' is not a single path component",
                    name);
}

}  // namespace

Status link_program_files(const proto::Program& program, const std::filesystem::path& source,
                          const std::filesystem::path& destination) {
  LOCKSTEP_RETURN_IF_ERROR(create_private_directory(destination));
  for (const proto::ProgramFile& file : program.files()) {
    if (link((source / file.name()).c_str(), (destination / file.name()).c_str()) != 0)
      return make_errno_error("link " + (source / file.name()).native());
  }
  return {};
}

struct ProgramCache::Entry {
  bool is_ready() const { return status.ok() && missing_file_count == 0; }

  ProgramFiles files;
  std::filesystem::path directory;
  uint64_t size_bytes = 0;
  int missing_file_count = 0;
  Status status;
  std::vector<PendingOperation> fetches;
  std::vector<Lease*> leases;
};

class ProgramCache::Lease final : public Operation {
 public:
  Lease(ProgramCache& cache, const proto::DefineStage& definition, Entry& entry, ReadyCallback on_ready)
      : cache_(cache),
        directory_(cache.allocate_directory()),
        on_ready_(std::move(on_ready)),
        deferred_(cache.loop_),
        retry_timer_(cache.loop_) {
    *definition_.mutable_program() = definition.program();
    *definition_.mutable_program_holders() = definition.program_holders();
    // The worker repeats such a launch itself, and only quick failures move the instance to another worker.
    if (definition.stage().has_stateful_service()) full_disk_duration_ = storage::kFullDiskTimeout;
    attach_entry(entry);
  }

  ~Lease() override {
    if (!entry_->files.empty()) cache_.delete_directory(directory_);
    std::erase(entry_->leases, this);
    cache_.evict_unused_programs();
  }

  void notify_if_complete() {
    if (!on_ready_ || is_notified_ || (entry_->status.ok() && !entry_->is_ready())) return;
    is_notified_ = true;
    if (!entry_->status.ok() || entry_->files.empty())
      return deferred_.post([this, status = entry_->status] { report_outcome(status); });
    cache_.storage_.run_on_disk_thread([this, &loop = cache_.loop_, lifetime = lifetime_.observe(),
                                        program = definition_.program(), source = entry_->directory,
                                        destination = directory_] {
      loop.post([this, lifetime, status = copy_program_files(program, source, destination)] {
        if (!lifetime.expired()) handle_files_copied(status);
      });
    });
  }

 private:
  void attach_entry(Entry& entry) {
    entry_ = &entry;
    entry.leases.push_back(this);
    is_notified_ = false;
    notify_if_complete();
  }

  void handle_files_copied(const Status& status) {
    if (status.code() != ErrorCode::kDataLoss) return report_outcome(status);
    log_warning("discarding a cached program: reason={:?}", status.message());
    entry_->status = status;
    if (std::exchange(has_fetched_again_, true)) return report_outcome(status);
    repeat_acquisition();
  }

  void repeat_acquisition() {
    std::erase(entry_->leases, this);
    attach_entry(cache_.find_or_fetch_program(definition_, nullptr));
    cache_.evict_unused_programs();
  }

  void report_outcome(const Status& status) {
    if (status.code() == ErrorCode::kResourceExhausted && full_disk_duration_ < storage::kFullDiskTimeout) {
      full_disk_duration_ += kFullDiskRetryInterval;
      return retry_timer_.start(kFullDiskRetryInterval, [this] { repeat_acquisition(); });
    }
    std::exchange(on_ready_, nullptr)(status.ok() ? Result<std::filesystem::path>(directory_) : status);
  }

  ProgramCache& cache_;
  proto::DefineStage definition_;  ///< Only the program and its holders.
  std::filesystem::path directory_;
  Entry* entry_ = nullptr;
  bool is_notified_ = false;
  bool has_fetched_again_ = false;
  ReadyCallback on_ready_;
  DeferredCalls deferred_;
  Timer retry_timer_;
  Duration full_disk_duration_{};
  Lifetime lifetime_;
};

ProgramCache::ProgramCache(EventLoop& loop, StorageService& storage, ProgramCacheOptions options)
    : loop_(loop), storage_(storage), options_(std::move(options)) {}

ProgramCache::~ProgramCache() = default;

PendingOperation ProgramCache::acquire_program(const proto::DefineStage& definition,
                                               const proto::WorkerAddress* preferred_holder,
                                               ReadyCallback on_ready) {
  return std::make_unique<Lease>(*this, definition, find_or_fetch_program(definition, preferred_holder),
                                 std::move(on_ready));
}

ProgramCache::Entry& ProgramCache::find_or_fetch_program(const proto::DefineStage& definition,
                                                         const proto::WorkerAddress* preferred_holder) {
  const ProgramFiles& files = definition.program().files();
  const auto entry = std::ranges::find_if(entries_, [&](const Entry& candidate) {
    return candidate.status.ok() && std::ranges::equal(candidate.files, files, are_files_equal);
  });
  if (entry != entries_.end()) {
    entries_.splice(entries_.begin(), entries_, entry);
  } else {
    entries_.push_front(
        {.files = files, .directory = allocate_directory(), .missing_file_count = files.size()});
    start_fetches(entries_.front(), definition, preferred_holder);
  }
  return entries_.front();
}

std::filesystem::path ProgramCache::allocate_directory() {
  return options_.directory / std::to_string(++directory_count_);
}

void ProgramCache::delete_directory(std::filesystem::path directory) {
  storage_.run_on_disk_thread([directory = std::move(directory)] {
    std::error_code ignored_error;
    std::filesystem::remove_all(directory, ignored_error);
  });
}

Status ProgramCache::import_program(const proto::Program& program, const std::filesystem::path& directory) {
  Entry entry{.files = program.files(), .directory = allocate_directory()};
  LOCKSTEP_RETURN_IF_ERROR(link_program_files(program, directory, entry.directory));
  for (const proto::ProgramFile& file : entry.files) {
    entry.size_bytes += file.block().size_bytes();
    storage_.offer_program_file(file.sha256(), entry.directory / file.name());
  }
  entries_.push_front(std::move(entry));
  return {};
}

void ProgramCache::start_fetches(Entry& entry, const proto::DefineStage& definition,
                                 const proto::WorkerAddress* preferred_holder) {
  for (const proto::ProgramFile& file : entry.files) {
    if (const Status status = check_file_name(file.name()); !status.ok())
      return handle_file_fetched(entry, status);
    entry.size_bytes += file.block().size_bytes();
    std::vector<proto::WorkerAddress> file_holders = select_holders(definition, file);
    if (preferred_holder != nullptr) file_holders.insert(file_holders.begin(), *preferred_holder);
    if (has_cached_file(file.sha256())) file_holders.insert(file_holders.begin(), options_.own_address);
    entry.fetches.push_back(storage_.fetch_program_file(
        file, std::move(file_holders), entry.directory / file.name(),
        [this, &entry](const Status& status) { handle_file_fetched(entry, status); }));
  }
}

void ProgramCache::handle_file_fetched(Entry& entry, const Status& status) {
  --entry.missing_file_count;
  if (entry.status.ok()) entry.status = status;
  for (Lease* lease : entry.leases) lease->notify_if_complete();
}

bool ProgramCache::has_cached_file(const std::string& sha256) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.is_ready() && std::ranges::count(entry.files, sha256, &proto::ProgramFile::sha256) > 0;
  });
}

void ProgramCache::evict_unused_programs() {
  size_t unused_count = 0;
  uint64_t unused_size_bytes = 0;
  entries_.remove_if([&](Entry& entry) {
    if (!entry.leases.empty()) return false;
    if (entry.is_ready()) {
      unused_size_bytes += entry.size_bytes;
      if (++unused_count <= options_.maximum_unused_program_count &&
          unused_size_bytes <= options_.maximum_unused_size_bytes) {
        return false;
      }
    }
    // An unfinished fetch is cancelled, so that a retry does not wait for the holders of a failed attempt.
    entry.fetches.clear();
    delete_directory(entry.directory);
    return true;
  });
}

}  // namespace lockstep
