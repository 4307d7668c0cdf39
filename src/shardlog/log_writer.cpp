#include "shardlog/log_writer.h"

#include <algorithm>

namespace paldera::shardlog {

namespace {

constexpr std::size_t kMaxQueuedBytes = 32 * kMiB;
// Each entry costs a sync and at least one block on m+1 devices, so small entries wait for the pipeline and grow.
constexpr std::size_t kSmallEntryPipelineDepth = 2;
constexpr std::size_t kLargeEntryPipelineDepth = 32;
// An upper bound of what the chunk store adds to an append before it pads it to a block.
constexpr std::uint64_t kAppendOverheadBytes = 128;
// In failure timeouts. check_progress() normally acts much earlier.
constexpr int kAppendTimeout = 20;
constexpr int kCheckTimeout = 4;
constexpr int kCommonStallTimeout = 8;

static_assert(kTargetBatchBytes + kLogCommandHeaderBytes + kMaxCommandBytes <= kMaxLogEntryBytes);

std::size_t get_encoded_size(const std::string& command) { return kLogCommandHeaderBytes + command.size(); }

}  // namespace

Error LogWriter::make_not_leader_error() const {
  return make_error(ErrorCode::kNotLeader, "the leadership of shard {} has ended: {}", shard_id_,
                    end_error_ ? end_error_->message : "the store has failed");
}

Task<Result<std::string>> LogWriter::submit_command(std::string command, CommandPriority priority, Deadline deadline) {
  if (command.size() > kMaxCommandBytes) {
    co_return make_error(ErrorCode::kLimitExceeded, "a command of {} bytes exceeds the limit of {} bytes",
                         command.size(), kMaxCommandBytes);
  }
  if (!is_active()) co_return make_not_leader_error();
  CommandQueue& queue = queues_[to_integer(priority)];
  if (queue.size_bytes > kMaxQueuedBytes) {
    co_return make_error(ErrorCode::kUnavailable, "{} bytes of commands wait for the log of shard {}", queue.size_bytes,
                         shard_id_);
  }
  const auto queued = std::make_shared<Command>();
  queued->bytes = std::move(command);
  queued->serial = next_command_serial_++;
  queue.size_bytes += get_encoded_size(queued->bytes);
  queue.commands.push_back(queued);
  if (can_append()) appendable_.notify_all();

  co_await host_.clock.wait_for_notification(queued->finished, deadline);
  if (queued->outcome) co_return std::move(*queued->outcome);
  if (end_error_) co_return make_not_leader_error();
  const bool is_throttled = is_held_back(priority);
  co_return make_error(ErrorCode::kTimeout, "shard {} did not commit the command before its deadline{}", shard_id_,
                       is_throttled ? ": its log is at its size limit and cannot be trimmed yet" : "");
}

Task<std::vector<ServerId>> LogWriter::list_complete_replicas() {
  if (is_active() && awaits_first_report_) {
    co_await host_.clock.wait_for_notification(replicas_reported_,
                                               host_.clock.get_deadline(host_.get_failure_timeout()));
  }
  co_return complete_replicas_;
}

void LogWriter::set_complete_replicas(std::vector<ServerId> server_ids, bool awaits_first_report) {
  complete_replicas_ = std::move(server_ids);
  awaits_first_report_ = awaits_first_report;
  if (!awaits_first_report) replicas_reported_.notify_all();
}

LogPosition LogWriter::get_end_position() const {
  return uncommitted_entries_.empty() ? replica_store_.get_applied_position()
                                      : uncommitted_entries_.back().end_position;
}

void LogWriter::set_log_sizes(LogSizes sizes) {
  if (!is_held_back(CommandPriority::kIngest)) admitted_log_bytes_ = get_log_bytes();
  sizes_ = sizes;
  if (can_append()) appendable_.notify_all();
}

bool LogWriter::is_held_back(CommandPriority priority) const {
  if (priority == CommandPriority::kMaintenance) return false;
  if (priority == CommandPriority::kIngest) return get_log_bytes() >= sizes_.ingest_limit_bytes;
  const std::uint64_t pressure_bytes = host_.log_limits.pressure_bytes;
  return get_log_bytes() >=
         std::max({pressure_bytes, sizes_.ingest_limit_bytes, admitted_log_bytes_}) + pressure_bytes / 4;
}

LogWriter::CommandQueue* LogWriter::find_next_queue() {
  CommandQueue* next = nullptr;
  for (std::size_t index = 0; index < queues_.size(); ++index) {
    CommandQueue& queue = queues_[index];
    if (queue.commands.empty() || is_held_back(static_cast<CommandPriority>(index))) continue;
    if (next == nullptr || queue.commands.front()->serial < next->commands.front()->serial) next = &queue;
  }
  return next;
}

bool LogWriter::can_append() {
  const CommandQueue* queue = find_next_queue();
  if (queue == nullptr || segment_failure_) return false;
  return uncommitted_entries_.size() <
         (queue->size_bytes < kTargetBatchBytes ? kSmallEntryPipelineDepth : kLargeEntryPipelineDepth);
}

Task<void> LogWriter::append_batches() {
  while (true) {
    while (can_append()) append_batch();
    co_await appendable_.wait();
  }
}

void LogWriter::append_batch() {
  Entry entry;
  std::vector<std::string_view> commands;
  std::size_t size = kLogEntryHeaderBytes;
  for (CommandQueue* queue = find_next_queue(); queue != nullptr && size < kTargetBatchBytes;
       queue = find_next_queue()) {
    const std::size_t command_size = get_encoded_size(queue->commands.front()->bytes);
    size += command_size;
    queue->size_bytes -= command_size;
    commands.push_back(queue->commands.front()->bytes);
    entry.commands.push_back(std::move(queue->commands.front()));
    queue->commands.pop_front();
  }
  const LogPosition position = get_end_position();
  entry.bytes = encode_log_entry(shard_id_, position, commands);
  entry.end_position = position + entry.bytes.size();
  start_appends(entry);
  uncommitted_entries_.push_back(std::move(entry));
}

void LogWriter::start_appends(const Entry& entry, std::size_t first_chunk_index) {
  const LogPosition position = entry.end_position - entry.bytes.size();
  const Checksum checksum = compute_checksum(entry.bytes);
  for (std::size_t index = first_chunk_index; index < chunks_.size(); ++index) {
    ChunkProgress& progress = chunks_[index];
    if (progress.durable_position == position) progress.progress_time = host_.clock.get_time();
    progress.appends.spawn_task(append_entry(progress, position, entry.bytes, checksum));
  }
  const bool was_full = is_segment_full();
  const std::uint64_t flash_bytes = round_up(entry.bytes.size() + kAppendOverheadBytes, kBlockSize);
  if (first_chunk_index == 0) segment_flash_bytes_ += flash_bytes;
  if (older_chunk_count_ > 0) overlap_flash_bytes_ += flash_bytes;
  if (!was_full && is_segment_full()) maintenance_trigger_.request_work();
}

Task<void> LogWriter::append_entry(ChunkProgress& progress, LogPosition position, Buffer bytes, Checksum checksum) {
  const Status status =
      co_await append_to_chunk(host_, progress.chunk, position - progress.begin_position, bytes, checksum,
                               host_.clock.get_deadline(kAppendTimeout * host_.get_failure_timeout()));
  if (!status.is_ok()) co_return fail_chunk(progress.chunk, status.get_error());
  progress.durable_position = std::max(progress.durable_position, position + bytes.size());
  progress.progress_time = host_.clock.get_time();
  commit_durable_entries();
}

void LogWriter::commit_durable_entries() {
  if (are_commits_suspended_) return;
  commit_entries(std::ranges::min_element(chunks_, {}, &ChunkProgress::durable_position)->durable_position);
}

void LogWriter::commit_entries(LogPosition commit_position) {
  while (!uncommitted_entries_.empty() && uncommitted_entries_.front().end_position <= commit_position) {
    Entry& entry = uncommitted_entries_.front();
    std::vector<std::string_view> commands;
    commands.reserve(entry.commands.size());
    for (const auto& command : entry.commands) commands.push_back(command->bytes);
    Result<std::vector<std::string>> outcomes = replica_store_.apply_commands(commands, entry.end_position);
    if (!outcomes.is_ok()) return host_.flush_trigger.request_work();  // The host ends the leadership.
    for (std::size_t index = 0; index < commands.size(); ++index) {
      entry.commands[index]->outcome = std::move((*outcomes)[index]);
      entry.commands[index]->finished.notify_all();
    }
    uncommitted_entries_.pop_front();
    appendable_.notify_all();
  }
}

Task<Status> LogWriter::confirm_leadership(Deadline deadline) {
  const std::uint64_t check = started_check_ + 1;
  requested_check_ = check;
  check_requested_.notify_all();
  while (is_active() && passed_check_ < check && co_await host_.clock.wait_for_notification(check_passed_, deadline)) {
  }
  if (!is_active()) co_return make_not_leader_error();
  if (passed_check_ >= check) co_return Status{};
  co_return make_error(ErrorCode::kTimeout, "the read check of shard {} did not pass before its deadline", shard_id_);
}

// A check that fails never completes. The next log segment repeats it.
Task<void> LogWriter::run_read_checks() {
  while (true) {
    while (passed_check_ >= requested_check_) co_await check_requested_.wait();
    ++started_check_;
    std::size_t passed_count = 0;
    Condition passed;
    TaskGroup calls;
    for (const ChunkProgress& progress : chunks_) calls.spawn_task(check_chunk(progress.chunk, passed_count, passed));
    const std::size_t chunk_count = chunks_.size();
    while (passed_count < chunk_count) co_await passed.wait();
    passed_check_ = started_check_;
    check_passed_.notify_all();
  }
}

Task<void> LogWriter::check_chunk(const pb::LogChunk& chunk, std::size_t& passed_count, Condition& passed) {
  pb::CheckChunks::Request request;
  *request.add_chunk_ids() = chunk.chunk_id();
  const auto response = co_await host_.rpc_client.call_method<pb::CheckChunks>(
      ServerId{chunk.server_id()}, request, host_.clock.get_deadline(kCheckTimeout * host_.get_failure_timeout()));
  if (!response.is_ok()) co_return fail_chunk(chunk, response.get_error());
  if (response->is_open_size() != 1 || !response->is_open(0)) {
    co_return fail_chunk(chunk, {ErrorCode::kSealed, "it is fenced or has restarted"});
  }
  ++passed_count;
  passed.notify_all();
}

void LogWriter::fail_chunk(const pb::LogChunk& chunk, const Error& error) {
  const ServerId server_id{chunk.server_id()};
  if (error.code == ErrorCode::kUnavailable) host_.peers.record_failure(server_id);
  if (error.code == ErrorCode::kFull || error.code == ErrorCode::kIoError) host_.peers.avoid_server(server_id);
  fail_segment(add_context(error, fmt::format("log chunk on server {}", server_id)));
}

void LogWriter::fail_segment(Error cause) {
  if (segment_failure_) return;
  segment_failure_ = std::move(cause);
  maintenance_trigger_.request_work();
}

void LogWriter::check_progress() {
  std::vector<const pb::LogChunk*> stalled_chunks;
  Duration longest_stall{};
  for (const ChunkProgress& progress : chunks_) {
    if (host_.peers.is_suspected(ServerId{progress.chunk.server_id()})) {
      return fail_chunk(progress.chunk, {ErrorCode::kTimeout, "the server does not answer heartbeats"});
    }
    if (progress.durable_position == get_end_position()) continue;
    const Duration stall = host_.peers.measure_silence(progress.progress_time);
    longest_stall = std::max(longest_stall, stall);
    if (stall >= host_.get_failure_timeout()) stalled_chunks.push_back(&progress.chunk);
  }
  // If most chunks stall, the cause is probably a load that other servers share.
  if (2 * stalled_chunks.size() > chunks_.size() && longest_stall < kCommonStallTimeout * host_.get_failure_timeout()) {
    return;
  }
  for (const pb::LogChunk* chunk : stalled_chunks) {
    host_.peers.avoid_server(ServerId{chunk->server_id()});
    fail_chunk(*chunk, {ErrorCode::kTimeout, "its appends make no progress"});
  }
}

bool LogWriter::awaits_lagging_server() const {
  bool is_waiting = false;
  bool has_punctual_peer = false;  // Otherwise this server may be the one that is cut off.
  for (const ChunkProgress& progress : chunks_) {
    const ServerId server_id{progress.chunk.server_id()};
    if (host_.peers.is_lagging(server_id)) {
      is_waiting |= progress.durable_position < get_end_position() || passed_check_ < started_check_;
    } else {
      has_punctual_peer |= server_id != host_.server_id;
    }
  }
  return is_waiting && has_punctual_peer;
}

void LogWriter::stop_segment_io() {
  segment_tasks_.cancel_tasks();
  read_check_tasks_.cancel_tasks();
  chunks_.clear();
}

Buffer LogWriter::close_segment() {
  stop_segment_io();
  fail_segment({ErrorCode::kSealed, "the log segment is closed"});
  BufferList tail;
  for (const Entry& entry : uncommitted_entries_) tail.push_back(entry.bytes);
  return concatenate_buffers(tail);
}

void LogWriter::open_segment(const pb::LogSegment& segment, bool holds_tail) {
  tail_end_position_ = get_end_position();
  const LogPosition begin_position = segment.begin_position();
  const LogPosition durable_position = holds_tail ? tail_end_position_ : begin_position;
  segment_flash_bytes_ = round_up(durable_position - begin_position, kBlockSize);
  segment_failure_.reset();
  for (const pb::LogChunk& chunk : segment.chunks()) chunks_.emplace_back(chunk, begin_position, durable_position);
  commit_entries(durable_position);
  if (!holds_tail) std::ranges::for_each(uncommitted_entries_, [&](const Entry& entry) { start_appends(entry); });
  segment_tasks_.spawn_task(append_batches());
  read_check_tasks_.spawn_task(run_read_checks());
}

void LogWriter::begin_overlap(const LogChunks& chunks) {
  const LogPosition position = replica_store_.get_applied_position();
  older_chunk_count_ = chunks_.size();
  for (const pb::LogChunk& chunk : chunks) chunks_.emplace_back(chunk, position, position);
  for (const Entry& entry : uncommitted_entries_) start_appends(entry, older_chunk_count_);
}

void LogWriter::end_overlap() {
  are_commits_suspended_ = true;
  read_check_tasks_.cancel_tasks();
  for (; older_chunk_count_ > 0; --older_chunk_count_) chunks_.pop_front();
  segment_flash_bytes_ = std::exchange(overlap_flash_bytes_, 0);
  tail_end_position_ = get_end_position();
}

void LogWriter::resume_commits() {
  are_commits_suspended_ = false;
  commit_durable_entries();
  read_check_tasks_.spawn_task(run_read_checks());
}

void LogWriter::end_leadership(const Error& cause) {
  end_error_ = cause;
  stop_segment_io();
  for (const Entry& entry : std::exchange(uncommitted_entries_, {})) {
    for (const auto& command : entry.commands) command->finished.notify_all();
  }
  for (const CommandQueue& queue : std::exchange(queues_, {})) {
    for (const auto& command : queue.commands) command->finished.notify_all();
  }
  check_passed_.notify_all();
  replicas_reported_.notify_all();
}

}  // namespace paldera::shardlog
