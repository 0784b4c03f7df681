#pragma once

#include <list>
#include <mutex>

#include "lockstep/job.h"
#include "proto/job.pb.h"
#include "storage/client/storage_client.h"

namespace lockstep {

struct UploadedJob {
  proto::JobSpec spec;
  std::vector<std::shared_ptr<const void>> leases;  ///< Keep the blocks until the job is submitted.
};

/// Stores a job's programs and uploaded datasets as blocks, and builds the JobSpec that refers to them.
/// Thread-safe.
class JobUploader {
 public:
  explicit JobUploader(StorageClient& storage) : storage_(storage) {}

  Result<UploadedJob> upload_job(const Job& job);

 private:
  struct CachedFile {
    std::string sha256;
    std::vector<std::string> required_labels;
    proto::BlockRef block;
  };

  Status add_stage(const Job& job, const Stage& stage, uint32_t program_index, UploadedJob& uploaded);
  Status add_program(const Job& job, const Program& program, UploadedJob& uploaded);
  Result<proto::ProgramFile> upload_file(const Job& job, const std::string& name, std::string_view content,
                                         UploadedJob& uploaded);
  Result<std::optional<UploadedBlock>> find_cached_file(const Job& job, const std::string& sha256);
  Result<proto::Manifest> upload_dataset(const Job& job, const UploadedDataset& dataset,
                                         UploadedJob& uploaded);

  StorageClient& storage_;
  std::mutex mutex_;
  std::list<CachedFile> cached_files_;  // Most recently used first.
};

}  // namespace lockstep
