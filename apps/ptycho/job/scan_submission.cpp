#include "ptycho/job/scan_submission.h"

#include "ptycho/formats/input_error.h"

namespace lockstep::ptycho {
namespace {

/// One task filters one segment, so small segments spread a file over many cores.
constexpr size_t kSegmentSizeBytes = size_t{4} << 20;

Result<SubmittedScan> submit_job(Client& client, const StoredScan& scan, const ScanDescription& description,
                                 const ReconstructionJob& reconstruction) {
  const double submit_time = get_unix_time();
  LOCKSTEP_ASSIGN_OR_RETURN(const JobId job_id, client.submit_job(reconstruction.job));
  return SubmittedScan{.source = scan.get_name(),
                       .series = description.metadata.series,
                       .job_id = job_id,
                       .geometry = reconstruction.geometry,
                       .expected_frame_count = description.get_frame_count(),
                       .end_time = submit_time,
                       .user_metadata = description.metadata.user_metadata,
                       .settings = reconstruction.settings,
                       .job = std::make_shared<Job>(reconstruction.job)};
}

/// Returns the Unix time at which the last frame was sent.
Result<double> upload_frames(Client& client, const ScanFile& file, const StoredScan& scan,
                             ProgressLine& progress) {
  LOCKSTEP_ASSIGN_OR_RETURN(
      const auto writer,
      client.open_stream_writer(scan.get_name(), {.segment_size_bytes = kSegmentSizeBytes}));
  const uint64_t frame_count = file.description.get_frame_count();
  std::string record;
  for (const uint64_t frame_index : file.reader->list_recorded_indices()) {
    LOCKSTEP_RETURN_IF_ERROR(check_interruption());
    progress.show_text(fmt::format("sent {} of {} frames", frame_index, frame_count));
    LOCKSTEP_ASSIGN_OR_RETURN(const FrameView frame, file.reader->read_frame(frame_index));
    encode_stored_frame({frame_index, frame}, record);
    LOCKSTEP_RETURN_IF_ERROR(writer->append_record(to_bytes(record)).status());
  }
  const double end_time = get_unix_time();
  LOCKSTEP_RETURN_IF_ERROR(writer->close());
  LOCKSTEP_RETURN_IF_ERROR(scan.seal_streams());
  return end_time;
}

}  // namespace

Result<ScanFile> open_scan_file(const std::filesystem::path& path, std::vector<Translation> translations,
                                const GeometryOptions& geometry, std::optional<double> metres_per_unit) {
  LOCKSTEP_ASSIGN_OR_RETURN(auto reader, ScanReader::open(path, geometry));
  if (translations.empty()) {
    Result<std::vector<Translation>> stored = reader->read_translations(metres_per_unit);
    if (stored.status().code() == ErrorCode::kNotFound)
      return stored.status().with_context("--positions is required");
    LOCKSTEP_ASSIGN_OR_RETURN(translations, std::move(stored));
  }
  ScanDescription description{reader->get_metadata(), std::move(translations)};
  // The positions of an aborted scan may include those of the frames that were not recorded.
  if (reader->accepts_position_count(description.translations.size()))
    description.metadata.frame_count =
        std::max(description.metadata.frame_count, description.translations.size());
  LOCKSTEP_RETURN_IF_ERROR(check_position_count(description).with_context(path.native()));
  return ScanFile{std::move(reader), std::move(description)};
}

Result<SubmittedScan> submit_scan_file(Client& client, const ScanFile& file, const StoredScan& scan,
                                       const ReconstructionOptions& options, ProgressLine& progress) {
  // The first write would wait for workers with a mistyped label.
  if (!options.labels.empty()) LOCKSTEP_RETURN_IF_ERROR(check_rank_count(client, options));
  LOCKSTEP_ASSIGN_OR_RETURN(const ReconstructionJob reconstruction,
                            make_reconstruction_job(client, scan, file.description, options));
  const std::string creator_id = generate_unique_name("upload");
  const auto upload_and_submit = [&]() -> Result<SubmittedScan> {
    LOCKSTEP_RETURN_IF_ERROR(scan.create_exclusively(creator_id, options.settings, options.labels));
    for (const std::string& record : {encode_metadata_record(file.description.metadata),
                                      encode_translations_record(0, file.description.translations)}) {
      LOCKSTEP_RETURN_IF_ERROR(scan.append_description_record(record, options.labels));
    }
    LOCKSTEP_ASSIGN_OR_RETURN(const double end_time, upload_frames(client, file, scan, progress));
    LOCKSTEP_ASSIGN_OR_RETURN(SubmittedScan submitted,
                              submit_job(client, scan, file.description, reconstruction));
    submitted.seal_time = std::exchange(submitted.end_time, end_time);
    submitted.warnings = file.reader->get_warnings();
    return submitted;
  };
  Result<SubmittedScan> submitted = upload_and_submit();
  // After a timeout the cluster is unreachable, and it may have a job that needs the scan.
  if (submitted.ok() || submitted.status().code() == ErrorCode::kDeadlineExceeded) return submitted;
  const Status deleted = scan.delete_created_streams(creator_id);
  if (!deleted.ok())
    progress.print_message(deleted.with_context("cannot delete " + scan.get_name()).message());
  return submitted;
}

Result<SubmittedScan> submit_stored_scan(Client& client, const StoredScan& scan,
                                         std::vector<Translation> translations,
                                         const ReconstructionOptions& options) {
  LOCKSTEP_ASSIGN_OR_RETURN(ScanDescription description, scan.read_description());
  if (!translations.empty()) {
    description.translations = std::move(translations);
    LOCKSTEP_RETURN_IF_ERROR(check_position_count(description).with_context(scan.get_name()));
  }
  if (description.translations.empty()) {
    return make_input_error("--positions is required: the stored scan {} has no positions", scan.get_name());
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const ReconstructionJob reconstruction,
                            make_reconstruction_job(client, scan, description, options));
  return submit_job(client, scan, description, reconstruction);
}

}  // namespace lockstep::ptycho
