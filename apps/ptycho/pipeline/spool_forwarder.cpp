#include "ptycho/pipeline/spool_forwarder.h"

#include "ptycho/control/scan_status.h"
#include "ptycho/gateway/captured_message.h"
#include "ptycho/pipeline/stored_acquisition.h"
#include "ptycho/stages/scan_records.h"

namespace lockstep::ptycho {
namespace {

using Kind = RecordSummary::Kind;

constexpr Duration kReadTimeout = std::chrono::milliseconds(20);
/// A spool causes a warning once it uses this fraction of its space.
constexpr double kWarningFraction = 0.1;
/// It also does if it could not absorb an outage of this length.
constexpr double kWarningCapacitySeconds = 60;

Result<RecordSummary> summarize_record(const SpoolRecord& record, SpoolContent content) {
  if (record.kind == SpoolRecordKind::kCorrupt || record.kind == SpoolRecordKind::kInterruption)
    return RecordSummary();
  if (record.kind == SpoolRecordKind::kMalformedMessage)
    return Status(ErrorCode::kInvalidArgument, std::string(to_string_view(record.payload)));
  RecordSummary summary{.kind = record.kind == SpoolRecordKind::kSeriesStart ? Kind::kStart
                                : record.kind == SpoolRecordKind::kSeriesEnd ? Kind::kEnd
                                                                             : Kind::kData};
  if (content == SpoolContent::kPositions) {
    if (summary.kind != Kind::kData) return summary;
    LOCKSTEP_ASSIGN_OR_RETURN(const PositionEvent event, parse_position_event(record.payload));
    if (event.series_number) summary.series = SeriesId{*event.series_number};
    summary.first_index = event.first_frame_index;
    summary.end_index = event.first_frame_index + event.translations.size();
    return summary;
  }
  LOCKSTEP_ASSIGN_OR_RETURN(const CapturedMessage message, parse_captured_message(record.payload));
  summary.series = normalize_series_id(message.series);
  summary.first_index = message.frame_index;
  summary.end_index = message.frame_index + 1;
  if (summary.kind == Kind::kData) LOCKSTEP_RETURN_IF_ERROR(parse_stored_frame(message.body).status());
  if (summary.kind != Kind::kStart) return summary;
  LOCKSTEP_ASSIGN_OR_RETURN(const ScanMetadata metadata, decode_scan_metadata(message.body));
  summary.announced_frame_count = metadata.frame_count;
  return summary;
}

/// Two gateways may encode one frame differently. Requires a frame that summarize_record has accepted.
ByteSpan decode_pixels(const SpoolRecord& record, std::vector<std::byte>& buffer) {
  const FrameView frame = parse_stored_frame(parse_captured_message(record.payload)->body)->frame;
  const Result<FrameView> raw_frame = decompress_frame(frame, buffer);
  return raw_frame.ok() ? raw_frame->bytes : frame.bytes;
}

void add_spool_warnings(const SpoolStatistics& statistics, std::vector<std::string>& warnings) {
  const auto size_bytes = static_cast<double>(statistics.size_bytes);
  const auto free_bytes = static_cast<double>(statistics.free_bytes);
  const std::optional<double> capacity_seconds = statistics.get_capacity_seconds();
  if (!statistics.read_alarm.empty()) warnings.push_back("the spool is unreadable: " + statistics.read_alarm);
  if (!statistics.alarm.empty()) {
    warnings.push_back("the spool accepts no messages: " + statistics.alarm);
  } else if (size_bytes > kWarningFraction * (size_bytes + free_bytes) ||
             capacity_seconds.value_or(kWarningCapacitySeconds) < kWarningCapacitySeconds) {
    warnings.push_back(fmt::format(
        "the spool holds {:.0f} MB and has {:.0f} MB free{}", size_bytes / 1e6, free_bytes / 1e6,
        capacity_seconds ? fmt::format(", which is {:.0f} s at the latest data rate", *capacity_seconds)
                         : ""));
  }
}

/// A report that is ahead of the spool describes other records: the disk and the clock were both set back.
SpoolReport select_initial_report(const Spool& spool, const SpoolReport& published) {
  const bool describes_spool = published.spool_id == spool.get_identity() &&
                               published.end_sequence_number <= spool.get_statistics().end_sequence_number;
  return describes_spool ? published : SpoolReport{spool.get_identity()};
}

}  // namespace

SpoolForwarder::SpoolForwarder(Client& client, Spool& spool, SpoolContent content,
                               const SpoolReport& published, std::vector<std::string> replica_labels,
                               ChangeSignal& report_signal)
    : context_{.client = client,
               .spool = spool,
               .content = content,
               .replica_labels = std::move(replica_labels),
               .report_signal = report_signal,
               .table = {content, select_initial_report(spool, published)}},
      index_thread_([this](const std::stop_token& stop_token) { index_records(stop_token); }) {}

SpoolForwarder::~SpoolForwarder() {
  index_thread_ = {};
  const std::lock_guard lock(context_.mutex);
  context_.is_closing = true;
  context_.changed.notify_all();
  context_.spool.release_records(context_.table.get_release_sequence_number());
}

void SpoolForwarder::set_capture_progress(CaptureProgress progress) {
  const std::lock_guard lock(context_.mutex);
  capture_progress_ = progress;
}

void SpoolForwarder::set_routes(const Routes& routes) {
  const std::lock_guard lock(context_.mutex);
  context_.table.set_routes(routes);
  context_.changed.notify_all();
}

void SpoolForwarder::handle_report_published(const SpoolReport& report) {
  const std::lock_guard lock(context_.mutex);
  context_.table.handle_report_published(report);
}

bool SpoolForwarder::is_series_in_progress(double time, double idle_timeout_seconds) {
  const std::lock_guard lock(context_.mutex);
  return context_.table.is_series_in_progress(time, idle_timeout_seconds);
}

void SpoolForwarder::fill_report(GatewayReport& report) {
  const SpoolStatistics statistics = context_.spool.get_statistics();
  const bool has_frames = context_.content == SpoolContent::kFrames;
  report.spool_bytes += statistics.size_bytes;
  if (has_frames) {
    report.spool_free_bytes = statistics.free_bytes;
    report.spool_capacity_seconds = statistics.get_capacity_seconds().value_or(0);
  }
  add_spool_warnings(statistics, report.warnings);

  const std::lock_guard lock(context_.mutex);
  (has_frames ? report.frames : report.positions) = context_.table.get_report();
  report.is_capturing |= indexed_sequence_number_ != statistics.end_sequence_number;
  report.malformed_message_count += malformed_message_count_;
  if (malformed_message_count_ > 0) report.malformed_message_error = malformed_message_error_;
  if (!context_.loss_warning.empty()) report.warnings.push_back(context_.loss_warning);
  if (!context_.upload_errors.empty()) report.forwarding_error = context_.upload_errors.begin()->second;
  if (!read_status_.ok()) report.forwarding_error = "cannot read the spool: " + read_status_.message();
}

bool SpoolForwarder::add_record(const SpoolRecord& record) {
  const Result<RecordSummary> parsed = summarize_record(record, context_.content);
  RecordSummary summary = parsed.ok() ? *parsed : RecordSummary();
  summary.sequence_number = record.sequence_number;
  summary.arrival_time = record.arrival_time;
  const std::lock_guard lock(context_.mutex);
  std::vector<std::byte> pixels;
  if (record.kind == SpoolRecordKind::kFrame && parsed.ok() && context_.table.needs_frame_bytes(summary))
    summary.frame_bytes = to_string_view(decode_pixels(record, pixels));
  if (!context_.table.add_record(summary)) return false;
  if (summary.kind == Kind::kStart) context_.report_signal.notify_waiters();
  if (record.kind == SpoolRecordKind::kCorrupt)
    context_.loss_warning = "its spool has lost messages to a disk fault";
  if (parsed.ok()) return true;
  malformed_message_error_ = parsed.status().message();
  if (std::has_single_bit(++malformed_message_count_))
    fmt::print(stderr, "malformed message {}: {}\n", malformed_message_count_, malformed_message_error_);
  return true;
}

void SpoolForwarder::start_uploads() {
  std::erase_if(uploads_, [](const auto& entry) {
    return entry.second.wait_for(Duration()) == std::future_status::ready;
  });
  for (const Part& part : context_.table.get_report().parts) {
    if (part.is_stored || uploads_.contains(part.id)) continue;
    uploads_[part.id] = std::async(std::launch::async, upload_part, std::ref(context_), part.id);
  }
}

void SpoolForwarder::index_records(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(context_.mutex);
    const CaptureProgress progress = capture_progress_;
    const uint64_t first_number = context_.table.get_report().end_sequence_number;
    const uint64_t release_number = context_.table.get_release_sequence_number();
    lock.unlock();
    context_.spool.release_records(release_number);
    const uint64_t end_number = context_.spool.get_statistics().end_sequence_number;
    bool has_room = true;
    const Result<uint64_t> read =
        context_.spool.read_records(first_number, kReadTimeout, [&](const SpoolRecord& record) {
          has_room = add_record(record);
          return has_room ? Status() : Status(ErrorCode::kResourceExhausted, "the part table is full");
        });

    lock.lock();
    read_status_ = has_room ? read.status() : Status();
    if (read.ok() && context_.table.get_report().end_sequence_number == first_number) {
      indexed_sequence_number_ = end_number;
      context_.table.advance_time(progress.spooled_until_time);
      if (!progress.is_active) context_.table.interrupt_part();
    }
    start_uploads();
    context_.changed.notify_all();
    if (!read.ok()) context_.changed.wait_for(lock, kReadTimeout);
  }
}

}  // namespace lockstep::ptycho
