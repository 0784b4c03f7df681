// Bounds the memory that a worker keeps for the next attempts of its gangs (docs/retained-memory.md).
#pragma once

#include "net/event_loop.h"
#include "worker/server/stage_memory.h"

namespace lockstep {

class RetainedMemory {
 private:
  struct Stage;

 public:
  struct Options {
    uint64_t worker_memory_bytes = 0;
    uint32_t slot_count = 0;
    /// How long the files of a stage wait for its next attempt.
    Duration timeout = std::chrono::seconds(60);
    /// Calls its argument on another thread. Freeing a large file would block the worker's loop.
    std::function<void(Callback)> run_in_background;
  };

  /// An attempt's use of its stage's files.
  class Lease {
   public:
    /// `requested_bytes` is the memory that the attempt's ranks on this worker have requested.
    Lease(RetainedMemory& memory, JobId job_id, uint32_t stage_index, uint64_t requested_bytes);
    Lease(const Lease&) = delete;
    ~Lease();

    StageMemory& get_files() { return stage_->files; }
    /// Sets `size_bytes`. The result has no file unless `file` is sealed or holds a checkpoint, which the end
    /// of the lease seals.
    RetainedFile adopt_file(RetainedFile::Kind kind, FileDescriptor file) const;
    /// Keeps a result of adopt_file if it fits, possibly instead of the files of stages without an attempt.
    void offer_file(RetainedFile file);
    /// The stage needs no further attempt, so its files end with this lease.
    void finish_stage() { stage_->is_finished = true; }

   private:
    RetainedMemory& memory_;
    uint64_t requested_bytes_;
    std::list<Stage>::iterator stage_;
  };

  RetainedMemory(EventLoop& loop, Options options) : loop_(loop), options_(std::move(options)) {}

  void release_job(JobId job_id);

 private:
  struct Stage {
    JobId job_id;
    uint32_t stage_index = 0;
    Timer expiry_timer;
    StageMemory files;
    uint32_t lease_count = 0;
    bool is_finished = false;
  };

  MemoryUsage get_limit() const;
  MemoryUsage get_usage(bool includes_idle_stages) const;
  /// Drops the stages without a lease, oldest first, until `addition` fits. Returns whether it does.
  bool reserve_space(MemoryUsage addition);

  EventLoop& loop_;
  Options options_;
  std::list<Stage> stages_;  ///< In the order in which their latest leases began or ended.
  uint64_t requested_bytes_ = 0;
};

}  // namespace lockstep
