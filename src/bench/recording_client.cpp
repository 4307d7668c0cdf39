#include "bench/recording_client.h"

#include <algorithm>

#include "bench/payload.h"
#include "proto/admin.pb.h"

namespace paldera {
namespace {

// Two full rows of the default code, so that the writer encodes a block without copying it.
constexpr std::uint64_t kWriteBlockBytes = 5 * kMiB;
constexpr Duration kStatusInterval = 1s;

FileState make_file_state(const pb::Entry& entry) {
  return {entry.sequence(), entry.size(), entry.checksum(), entry.is_remote_safe()};
}

StatusSample make_status_sample(const pb::SiteStatus& status) {
  const pb::AdmissionState admission = status.admission();
  return {.admission = admission == pb::ADMISSION_STATE_OPEN        ? "open"
                       : admission == pb::ADMISSION_STATE_THROTTLED ? "throttled"
                                                                    : "refusing",
          .has_exceeded_quota = std::ranges::any_of(status.beamlines(), &pb::BeamlineStatus::is_over_quota),
          .servers_up = status.servers_up(),
          .flash_used_fraction = status.flash_used_fraction(),
          .undrained_bytes = status.undrained_bytes(),
          .drained_bytes = status.drained_bytes(),
          .backlog_bytes = status.backlog_bytes(),
          .degraded_segment_count = status.degraded_segment_count()};
}

}  // namespace

Duration measure_time_offset(const Clock& clock) {
  return clock.get_wall_time().time_since_epoch() - clock.get_time().time_since_epoch();
}

Operation RecordingClient::begin_operation(OperationKind kind, std::string path) const {
  return {.kind = kind, .site = site_, .path = std::move(path), .begin_time = get_time()};
}

const Operation* RecordingClient::end_operation(Operation operation, const Status& status) {
  operation.end_time = get_time();
  if (!status.is_ok()) operation.error = status.get_error();
  return &history_.emplace_back(std::move(operation));
}

Task<Result<pb::Entry>> RecordingClient::write_through_library(Operation& operation, bool computes_checksum) {
  CreateOptions options{.accepts_identical = false,
                        .on_progress = [&](std::uint64_t) { operation.progress_times.push_back(get_time()); }};
  CO_ASSIGN_OR_RETURN(const auto writer, co_await client_.create_file(operation.path, std::move(options)));
  const Payload payload(operation.path);
  FileState& file = operation.file;
  for (std::uint64_t offset = 0; offset < file.size; offset += kWriteBlockBytes) {
    Buffer block = payload.generate_range(offset, std::min(kWriteBlockBytes, file.size - offset));
    if (computes_checksum) file.checksum = compute_checksum(block, file.checksum);
    CO_RETURN_IF_ERROR(co_await writer->append_data(std::move(block)));
  }
  operation.close_time = get_time();
  co_return co_await writer->close_file();
}

// Only the acknowledgement counts as progress.
Task<Result<pb::Entry>> RecordingClient::write_through_front_end(Operation& operation, bool computes_checksum) {
  Buffer data = Payload(operation.path).generate_range(0, operation.file.size);
  if (computes_checksum) operation.file.checksum = compute_checksum(data);
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await front_end_->write_file(operation.path, std::move(data)));
  operation.progress_times.push_back(get_time());
  co_return entry;
}

Task<const Operation*> RecordingClient::write_file(WriteRequest request) {
  Operation operation = begin_operation(OperationKind::kWrite, std::move(request.path));
  operation.due_time = to_history_time(request.due_time);
  operation.file.size = request.size;
  const Result<pb::Entry> entry = co_await (front_end_ ? write_through_front_end(operation, request.computes_checksum)
                                                       : write_through_library(operation, request.computes_checksum));
  if (entry.is_ok()) {
    operation.file.sequence = entry->sequence();
    operation.file.is_remote_safe = entry->is_remote_safe();
  }
  co_return end_operation(std::move(operation), to_status(entry));
}

void RecordingClient::record_unsent_write(const WriteRequest& request) {
  const WallTime due_time = to_history_time(request.due_time);
  history_.push_back({.kind = OperationKind::kUnsentWrite,
                      .site = site_,
                      .path = request.path,
                      .begin_time = due_time,
                      .end_time = due_time,
                      .file = {.size = request.size},
                      .due_time = due_time});
}

Task<const Operation*> RecordingClient::finish_dataset(std::string dataset_path) {
  Operation operation = begin_operation(OperationKind::kFinish, dataset_path);
  const Status status = co_await client_.finish_dataset(dataset_path, false);
  co_return end_operation(std::move(operation), status);
}

Task<Status> RecordingClient::receive_file(Operation& operation) {
  const RedirectPolicy policy = operation.is_final ? RedirectPolicy::kRefuse : RedirectPolicy::kFollow;
  CO_ASSIGN_OR_RETURN(const auto reader, co_await reader_.open_file(operation.path, policy));
  const pb::Entry& entry = reader->get_entry();
  operation.is_redirected = reader->is_redirected();
  operation.file = {.sequence = entry.sequence(), .is_remote_safe = entry.is_remote_safe()};
  co_return co_await reader->stream_range(0, entry.size(), [&](Buffer buffer) -> Task<Status> {
    operation.file.size += buffer.size();
    operation.file.checksum = compute_checksum(buffer, operation.file.checksum);
    co_return Status{};
  });
}

Task<const Operation*> RecordingClient::read_file(std::string path, bool is_final) {
  Operation operation = begin_operation(OperationKind::kRead, std::move(path));
  operation.is_final = is_final;
  const Status status = co_await receive_file(operation);
  co_return end_operation(std::move(operation), status);
}

Task<const Operation*> RecordingClient::stat_file(std::string path) {
  Operation operation = begin_operation(OperationKind::kStat, path);
  const Result<pb::Entry> entry = co_await reader_.look_up_entry(path);
  if (entry.is_ok()) operation.file = make_file_state(*entry);
  co_return end_operation(std::move(operation), to_status(entry));
}

Task<const Operation*> RecordingClient::list_dataset(std::string dataset_path, bool is_final) {
  Operation operation = begin_operation(OperationKind::kList, dataset_path);
  operation.is_final = is_final;
  const Status status = co_await reader_.walk_tree(dataset_path, [&](pb::Entry entry) -> Task<Status> {
    operation.entries.push_back({entry.path(), make_file_state(entry)});
    co_return Status{};
  });
  if (!status.is_ok()) operation.entries.clear();
  co_return end_operation(std::move(operation), status);
}

Task<const Operation*> RecordingClient::wait_until_remote_safe(std::string dataset_path, Deadline deadline) {
  Operation operation = begin_operation(OperationKind::kWaitRemoteSafe, dataset_path);
  const Status status = co_await reader_.wait_until_remote_safe(dataset_path, deadline);
  co_return end_operation(std::move(operation), status);
}

Task<void> RecordingClient::follow_dataset(std::string dataset_path, std::uint32_t follower_index,
                                           std::function<void(const Operation&)> on_file) {
  Operation follow = begin_operation(OperationKind::kFollow, dataset_path);
  follow.follower_index = follower_index;
  const auto record_event = [&](pb::Event event) -> Task<Status> {
    const bool is_file = event.type() == pb::EVENT_TYPE_FILE;
    if (!is_file && event.type() != pb::EVENT_TYPE_FINISHED) {
      co_return make_error(ErrorCode::kInternal, "unexpected event {} with sequence number {}",
                           pb::EventType_Name(event.type()), event.sequence());
    }
    Operation operation = is_file ? begin_operation(OperationKind::kFileEvent, event.path())
                                  : begin_operation(OperationKind::kFinishEvent, dataset_path);
    operation.follower_index = follower_index;
    operation.file = {event.sequence(), event.size(), event.checksum()};
    const Operation* recorded = end_operation(std::move(operation), {});
    if (is_file) on_file(*recorded);
    co_return Status{};
  };
  const Status status = to_status(co_await reader_.follow_dataset(dataset_path, 1, record_event));
  end_operation(std::move(follow), status);
}

void RecordingClient::record_follower_timeout(std::string dataset_path) {
  Operation operation = begin_operation(OperationKind::kFollow, std::move(dataset_path));
  operation.is_final = true;
  end_operation(std::move(operation), Error{ErrorCode::kTimeout, "the end of the finished dataset did not arrive"});
}

Task<void> RecordingClient::sample_status() {
  Clock& clock = get_runtime().clock;
  while (true) {
    const Deadline next_time = clock.get_deadline(kStatusInterval);
    Operation operation = begin_operation(OperationKind::kStatus, "");
    const auto response = co_await client_.call_site<pb::GetStatus>({});
    if (response.is_ok()) operation.status = make_status_sample(response->status());
    end_operation(std::move(operation), to_status(response));
    co_await clock.sleep_until(next_time);
  }
}

}  // namespace paldera
