#include "shardlog/leader_role.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/log.h"
#include "rpc/conversions.h"
#include "shardlog/open_segment_fence.h"
#include "shardlog/shard_record.h"

namespace paldera::shardlog {

namespace {

// In failure timeouts.
constexpr int kHandoverInterval = 20;
constexpr int kChunkRepairGrace = 2;
// Bounds the takeovers under one map if no other server can take a log chunk, or if its server has an older map.
constexpr int kLogMoveInterval = 4;

std::set<ChunkId> list_chunk_ids(const pb::ShardLogRecord& record) {
  std::set<ChunkId> chunk_ids;
  for (const pb::LogSegment& segment : record.chain()) {
    for (const pb::LogChunk& chunk : segment.chunks()) chunk_ids.insert(from_proto(chunk.chunk_id()));
  }
  return chunk_ids;
}

std::uint64_t get_closed_length(const pb::ShardLogRecord& record, int segment_index) {
  return record.chain(segment_index + 1).begin_position() - record.chain(segment_index).begin_position();
}

}  // namespace

LeaderRole::LeaderRole(HostContext& host, ShardState& state, pb::ShardLogRecord record, Duration stall_timeout)
    : host_(host), state_(state), stall_timeout_(stall_timeout), planner_(host, state.get_shard_id()) {
  adopt_record(std::move(record));
  tasks_.spawn_task(run_role());
}

LeaderRole::~LeaderRole() {
  if (writer_) writer_->end_leadership(end_cause_.value_or(Error{ErrorCode::kNotLeader, "the replica has stopped"}));
}

void LeaderRole::end_role(Error cause) {
  if (!end_cause_) end_cause_ = std::move(cause);
  state_.get_change_trigger().request_work();
}

Task<void> LeaderRole::run_role() {
  Status takeover = co_await complete_takeover();
  bool has_trimmed_log = false;
  if (takeover.has_error(ErrorCode::kFull)) {
    // The log itself may fill the flash. The replicas report their flushed positions within a tick.
    co_await host_.clock.sleep_for(host_.peers.get_tick_interval());
    const int segment_count = count_trimmable_segments(true);
    if (segment_count > 0) has_trimmed_log = (co_await trim_log(segment_count)).is_ok();
  }
  if (!takeover.is_ok() && (has_abandoned_copy_ || has_trimmed_log)) {
    takeover = co_await raise_own_epoch();
    if (takeover.is_ok()) takeover = co_await complete_takeover();
  }
  if (!takeover.is_ok()) co_return end_role(takeover.get_error());
  log_debug("server {} leads shard {} in epoch {}", host_.server_id, state_.get_shard_id(), record_.epoch());
  for (const auto& function : host_.leader_functions) tasks_.spawn_task(function(writer_));
  while (!end_cause_) {
    const Status status = co_await (needs_new_segment() ? replace_open_segment() : maintain_record());
    if (status.is_ok()) {
      if (!needs_new_segment()) co_await maintenance_trigger_.wait_for_request(host_.clock, kNoDeadline);
    } else if (!end_cause_) {
      log_warning("shard {} cannot replace its open log segment: {}", state_.get_shard_id(),
                  status.get_error().message);
      const bool is_urgent = writer_->get_segment_failure().has_value();
      co_await host_.clock.sleep_for(is_urgent ? host_.peers.get_tick_interval() / 4 : host_.get_failure_timeout());
    }
  }
}

void LeaderRole::adopt_record(pb::ShardLogRecord record) {
  const pb::ShardLogRecord previous_record = std::exchange(record_, std::move(record));
  const std::set<ChunkId> chunk_ids = list_chunk_ids(record_);
  LogChunks dropped_chunks;
  for (const pb::LogSegment& segment : previous_record.chain()) {
    for (const pb::LogChunk& chunk : segment.chunks()) {
      if (!chunk_ids.contains(from_proto(chunk.chunk_id()))) *dropped_chunks.Add() = chunk;
    }
  }
  if (!dropped_chunks.empty()) tasks_.spawn_task(delete_log_chunks(host_, std::move(dropped_chunks)));
  std::erase_if(damaged_chunks_, [&](ChunkId chunk_id) { return !chunk_ids.contains(chunk_id); });
  update_peers();
  update_writer();
  // A takeover that was requested at the previous revision fails with a conflict.
  next_handover_time_ = {};
  state_.observe_record(record_);
  host_.heartbeat_trigger.request_work();
}

void LeaderRole::update_peers() {
  peers_ = {planner_.get_home_server_ids().begin(), planner_.get_home_server_ids().end()};
  for (const ServerId server_id : get_replicas(record_)) peers_.insert(server_id);
  for (const pb::LogSegment& segment : record_.chain()) {
    for (const pb::LogChunk& chunk : segment.chunks()) peers_.insert(ServerId{chunk.server_id()});
  }
}

void LeaderRole::update_writer() {
  if (!writer_) return;
  std::vector<ServerId> complete_replicas = planner_.list_complete_replicas(record_);
  has_all_replicas_ = complete_replicas.size() >= host_.get_copy_count();
  const bool is_etcd_late = swap_time_ && host_.clock.get_time() - *swap_time_ > host_.get_failure_timeout() / 2;
  needs_extended_log_ =
      !has_all_replicas_ || is_etcd_late || (needs_extended_log_ && (is_log_large() || writer_->is_segment_full()));
  writer_->set_complete_replicas(std::move(complete_replicas), planner_.awaits_first_report(record_));
  writer_->set_log_sizes({.closed_flash_bytes = get_closed_flash_bytes(record_),
                          .full_segment_bytes = host_.log_limits.get_full_segment_bytes(record_.chain_size()),
                          .ingest_limit_bytes = compute_ingest_limit()});
}

Task<Status> LeaderRole::update_record(pb::ShardLogRecord record) {
  swap_time_ = host_.clock.get_time();
  Result<pb::ShardLogRecord> stored =
      co_await swap_record(host_, state_.get_shard_id(), std::move(record), kNoDeadline);
  swap_time_.reset();
  if (!stored.is_ok()) {
    end_role({ErrorCode::kConflict, "another server has changed the shard's key"});
    co_return stored.get_error();
  }
  adopt_record(*std::move(stored));
  co_return Status{};
}

Task<Status> LeaderRole::raise_own_epoch() {
  pb::ShardLogRecord record = record_;
  record.set_epoch(record.epoch() + 1);
  return update_record(std::move(record));
}

// The chunks are created before the fence, so a server that cannot reach enough peers never stops a working leader.
Task<Result<LogChunks>> LeaderRole::create_segment_chunks(Deadline deadline) {
  ChunkCreation creation{.segment_id = make_log_segment_id(state_.get_shard_id(), record_.epoch()),
                         .chunk_count = host_.get_copy_count(),
                         .preferred_servers = get_replicas(record_)};
  has_reserved_epoch_ = false;
  return create_log_chunks(host_, std::move(creation), deadline);
}

// Abandons a copy to a server that has begun to lag. The takeover is then repeated in a new epoch; a first one, once.
Task<Status> LeaderRole::copy_tail(LogChunks chunks, Buffer tail) {
  std::optional<Status> status;
  Condition finished;
  TaskGroup copy;
  copy.spawn_task([&]() -> Task<void> {
    status = co_await copy_to_chunks(host_, chunks, 0, std::move(tail), stall_timeout_ / 2);
    finished.notify_all();
  });
  while (!status) {
    co_await host_.clock.wait_for_notification(finished, host_.clock.get_deadline(host_.peers.get_tick_interval() / 2));
    for (const pb::LogChunk& chunk : chunks) {
      if (status || (!writer_ && has_abandoned_copy_) || !host_.peers.is_lagging(ServerId{chunk.server_id()})) continue;
      has_abandoned_copy_ = true;
      co_return make_error(ErrorCode::kTimeout, "copying the log to server {}: it does not answer", chunk.server_id());
    }
  }
  co_return *status;
}

// The record of step 6, whose open log segment begins at the applied position. It also reserves the next epoch.
pb::ShardLogRecord LeaderRole::make_publication(const LogChunks& chunks, std::uint64_t closed_flash_bytes) const {
  const LogPosition position = state_.get_store().get_applied_position();
  pb::ShardLogRecord record = record_;
  if (!record.chain().empty()) {
    record.mutable_chain()->rbegin()->set_flash_bytes(closed_flash_bytes);
    if (get_open_position(record) == position) record.mutable_chain()->RemoveLast();
  }
  record.set_epoch(record.epoch() + 1);
  pb::LogSegment& segment = *record.add_chain();
  segment.set_begin_position(position);
  *segment.mutable_chunks() = chunks;
  return record;
}

// Steps 5 and 6. `tail` begins at the applied position.
Task<Status> LeaderRole::publish_segment(LogChunks chunks, Buffer tail, std::uint64_t closed_flash_bytes) {
  pb::ShardLogRecord record = make_publication(chunks, closed_flash_bytes);
  CO_RETURN_IF_ERROR(co_await copy_tail(std::move(chunks), std::move(tail)));
  co_return co_await update_record(std::move(record));
}

// Precedes the first commit in the new log segment. If etcd forgets its publication, the seals keep a takeover from
// continuing the previous one. Servers that do not answer delay it by one tick.
Task<void> LeaderRole::seal_previous_segment(LogChunks chunks) {
  const auto sealed = std::make_shared<Trigger>();
  tasks_.spawn_task(seal_log_chunks(host_, std::move(chunks), [sealed] { sealed->request_work(); }));
  co_await sealed->wait_for_request(host_.clock, host_.clock.get_deadline(host_.peers.get_tick_interval()));
}

void LeaderRole::open_published_segment(bool holds_tail) {
  writer_->open_segment(*record_.chain().rbegin(), holds_tail);
  has_reserved_epoch_ = true;
  stall_time_.reset();
}

Task<Status> LeaderRole::complete_takeover() {
  const Deadline deadline = host_.clock.get_deadline(stall_timeout_ * 3 / 4);
  const LogPosition position = state_.get_store().get_applied_position();
  CO_ASSIGN_OR_RETURN(LogChunks chunks, co_await create_segment_chunks(deadline));
  std::optional<OpenSegmentFence> fence;
  Buffer tail;
  if (!record_.chain().empty()) {
    fence.emplace(host_, state_.get_shard_id(), *record_.chain().rbegin(), deadline);
    CO_ASSIGN_OR_RETURN(tail, co_await fence->read_longest_tail(position));
  }
  // After another server's takeover the commit position may describe a later chain, and this one fails in any case.
  if (position + tail.size() < state_.get_commit_position() && state_.get_record().revision() == record_.revision()) {
    co_return make_error(ErrorCode::kDataLoss, "the log ends at position {}, but {} was committed",
                         position + tail.size(), state_.get_commit_position());
  }
  stall_time_.reset();
  // The space of the previous leader's log segment is unknown, so it counts as full.
  const std::uint64_t closed_flash_bytes =
      std::max(host_.log_limits.get_full_segment_bytes(record_.chain_size()), position - get_open_position(record_));
  CO_RETURN_IF_ERROR(co_await publish_segment(std::move(chunks), tail, closed_flash_bytes));
  if (fence) co_await seal_previous_segment(fence->list_replying_chunks());
  if (state_.get_store().get_applied_position() == position)
    CO_RETURN_IF_ERROR(co_await state_.get_store().apply_entries(tail));

  writer_ = std::make_shared<LogWriter>(host_, state_.get_store(), maintenance_trigger_);
  update_writer();
  open_published_segment(true);
  co_return Status{};
}

bool LeaderRole::needs_new_segment() const {
  if (writer_->get_segment_failure() || writer_->is_segment_full()) return true;
  // This is no failure of the log segment, so commits resume if the server answers while etcd does not.
  if (host_.clock.get_time() >= next_lag_move_time_ && writer_->awaits_lagging_server()) return true;
  // A leader that is not preferred hands the shard over instead, and its successor opens a log segment anyway.
  const ClusterView& view = host_.view;
  if (host_.clock.get_time() < next_log_move_time_ || !view.is_server_preferred(host_.server_id)) return false;
  const LogChunks& chunks = record_.chain().rbegin()->chunks();
  return can_spread_log_chunks(host_, chunks) || std::ranges::any_of(chunks, [&](const pb::LogChunk& chunk) {
           const ServerId server_id{chunk.server_id()};
           return !view.is_server_preferred(server_id) ||
                  view.is_device_evacuating(server_id, DeviceId{chunk.device_id()});
         });
}

// Runs a read check, unless the open log segment fails or lags first. Like the fence, it shows that no chunk is sealed.
Task<bool> LeaderRole::confirm_segment_health(Deadline deadline) {
  std::optional<Status> status;
  Condition finished;
  TaskGroup check;
  check.spawn_task([&]() -> Task<void> {
    status = co_await writer_->confirm_leadership(deadline);
    finished.notify_all();
  });
  while (!writer_->get_segment_failure() && !writer_->awaits_lagging_server()) {
    if (status) co_return status->is_ok();
    co_await host_.clock.wait_for_notification(finished,
                                               host_.clock.get_deadline(host_.peers.get_tick_interval() / 10));
  }
  co_return false;
}

// Steps 3 to 7 without a fence. Commits go to both log segments until etcd has confirmed the publication, so a takeover
// finds them in whichever is open, and its fence stops them.
Task<Status> LeaderRole::replace_healthy_segment(LogChunks chunks) {
  const LogChunks previous_chunks = record_.chain().rbegin()->chunks();
  pb::ShardLogRecord record = make_publication(chunks, writer_->get_segment_flash_bytes());
  writer_->begin_overlap(chunks);
  CO_RETURN_IF_ERROR(co_await update_record(std::move(record)));
  writer_->end_overlap();
  co_await seal_previous_segment(previous_chunks);
  writer_->resume_commits();
  has_reserved_epoch_ = true;
  stall_time_.reset();
  next_lag_move_time_ = host_.clock.get_deadline(host_.peers.get_tick_interval() / 2);
  co_return Status{};
}

// The leader's own takeover. Commits continue until the fence, and the tail comes from memory: no chunk has more.
Task<Status> LeaderRole::replace_open_segment() {
  next_log_move_time_ = host_.clock.get_deadline(kLogMoveInterval * host_.get_failure_timeout());
  if (const std::optional<Error>& failure = writer_->get_segment_failure()) {
    // The peers of its other shards count too, because a split of the site can take all those of one shard.
    if (!host_.peers.has_responsive_peer(host_.server_id)) {
      end_role(add_context(*failure, "no peer answers"));
      co_return *end_cause_;
    }
    log_debug("shard {} replaces its open log segment: {}", state_.get_shard_id(), failure->message);
  }
  // Step 1 shows that etcd accepts a change before the fence stops the commits, but a failed log segment has none to
  // stop. If it could not even commit its tail, the next one must prove that it can hold that before it is published.
  const bool uses_reserved_epoch =
      has_reserved_epoch_ && writer_->get_segment_failure() && writer_->has_committed_tail();
  if (!uses_reserved_epoch) CO_RETURN_IF_ERROR(co_await raise_own_epoch());
  const Deadline deadline = host_.clock.get_deadline(stall_timeout_ * 3 / 4);
  CO_ASSIGN_OR_RETURN(LogChunks chunks, co_await create_segment_chunks(deadline));
  if (co_await confirm_segment_health(deadline)) co_return co_await replace_healthy_segment(std::move(chunks));

  Buffer tail = writer_->close_segment();
  // etcd may have lost its quorum, and its recovery takes an unpublished chunk with entries for a lost publication.
  if (uses_reserved_epoch) tail = {};
  OpenSegmentFence fence(host_, state_.get_shard_id(), *record_.chain().rbegin(), deadline);
  CO_RETURN_IF_ERROR(co_await fence.wait_for_replies());
  CO_RETURN_IF_ERROR(co_await publish_segment(std::move(chunks), tail, writer_->get_segment_flash_bytes()));
  co_await seal_previous_segment(fence.list_replying_chunks());
  open_published_segment(!uses_reserved_epoch);
  update_writer();
  next_lag_move_time_ = host_.clock.get_deadline(host_.peers.get_tick_interval() / 2);
  co_return Status{};
}

bool LeaderRole::is_log_large() const { return 3 * get_closed_flash_bytes(record_) >= host_.log_limits.pressure_bytes; }

// The log grows only on the servers of its open log segment.
std::uint64_t LeaderRole::compute_ingest_limit() const {
  bool is_extended = needs_extended_log_;
  for (const pb::LogChunk& chunk : record_.chain().rbegin()->chunks()) {
    const auto report = host_.has_log_budget.find(ServerId{chunk.server_id()});
    if (report != host_.has_log_budget.end() && report->second) continue;
    if (report != host_.has_log_budget.end() && is_log_large()) return 0;
    is_extended = false;
  }
  const LogLimits& limits = host_.log_limits;
  if (!is_extended) return limits.pressure_bytes;
  return std::max(limits.pressure_bytes, std::min(limits.get_extended_bytes(), limits.budget_bytes));
}

bool LeaderRole::is_chunk_lost(const pb::LogChunk& chunk) const {
  return damaged_chunks_.contains(from_proto(chunk.chunk_id())) ||
         host_.view.is_device_evacuating(ServerId{chunk.server_id()}, DeviceId{chunk.device_id()}) ||
         host_.peers.get_failure_duration(ServerId{chunk.server_id()}) >
             kChunkRepairGrace * host_.get_failure_timeout();
}

int LeaderRole::count_trimmable_segments(bool is_log_large) const {
  const LogPosition trimmable_position = planner_.get_trimmable_position(record_, is_log_large);
  int trimmed_count = 0;
  while (trimmed_count + 1 < record_.chain_size() &&
         record_.chain(trimmed_count + 1).begin_position() <= trimmable_position) {
    ++trimmed_count;
  }
  return trimmed_count;
}

Task<Status> LeaderRole::trim_log(int segment_count) {
  pb::ShardLogRecord record = record_;
  record.mutable_chain()->DeleteSubrange(0, segment_count);
  return update_record(std::move(record));
}

// Trims the log and changes the replica set, or else repairs one closed log segment.
Task<Status> LeaderRole::maintain_record() {
  const int trimmed_count = count_trimmable_segments(is_log_large());
  const std::vector<ServerId> replicas = planner_.plan_replicas(record_, is_log_large());
  const bool changes_replicas = replicas != get_replicas(record_);
  if (trimmed_count > 0 || changes_replicas) {
    maintenance_trigger_.request_work();
    if (!changes_replicas) co_return co_await trim_log(trimmed_count);
    pb::ShardLogRecord record = record_;
    record.clear_replica_ids();
    for (const ServerId server_id : replicas) record.add_replica_ids(to_integer(server_id));
    log_info("shard {} has its replicas on servers {}", state_.get_shard_id(), fmt::join(record.replica_ids(), ", "));
    co_return co_await update_record(std::move(record));
  }
  for (int index = 0; index + 1 < record_.chain_size() && host_.clock.get_time() >= next_repair_time_; ++index) {
    if (std::ranges::any_of(record_.chain(index).chunks(), [&](auto& chunk) { return is_chunk_lost(chunk); })) {
      co_return co_await repair_closed_segment(index);
    }
  }
  co_return Status{};
}

// Returns the log segment's chunks, with new copies in place of those that are lost.
Task<Result<LogChunks>> LeaderRole::copy_closed_segment(int segment_index) {
  const pb::LogSegment& segment = record_.chain(segment_index);
  ChunkCreation creation{.segment_id = make_log_segment_id(state_.get_shard_id(), record_.epoch()),
                         .generation = ++last_generation_,
                         .preferred_servers = get_replicas(record_)};
  LogChunks intact_chunks;
  for (const pb::LogChunk& chunk : segment.chunks()) {
    if (is_chunk_lost(chunk)) continue;
    *intact_chunks.Add() = chunk;
    creation.member_servers.push_back(ServerId{chunk.server_id()});
  }
  creation.chunk_count = segment.chunks_size() - intact_chunks.size();
  const std::uint64_t length = get_closed_length(record_, segment_index);
  LogChunks copies;
  for (std::uint64_t offset = 0; offset < length; offset += kMaxLogEntryBytes) {
    const std::uint64_t piece_length = std::min<std::uint64_t>(kMaxLogEntryBytes, length - offset);
    CO_ASSIGN_OR_RETURN(const Buffer piece, co_await read_from_chunks(host_, segment.chunks(), offset, piece_length));
    if (offset == 0) {
      CO_ASSIGN_OR_RETURN(copies,
                          co_await create_log_chunks(host_, creation, host_.clock.get_deadline(stall_timeout_)));
    }
    CO_RETURN_IF_ERROR(co_await copy_to_chunks(host_, copies, offset, piece, stall_timeout_));
  }
  intact_chunks.MergeFrom(copies);
  co_return intact_chunks;
}

Task<Status> LeaderRole::repair_closed_segment(int segment_index) {
  std::optional<Result<LogChunks>> chunks;
  TaskGroup copy;
  copy.spawn_task([&]() -> Task<void> {
    chunks.emplace(co_await copy_closed_segment(segment_index));
    maintenance_trigger_.request_work();
  });
  while (!chunks && !writer_->get_segment_failure())
    co_await maintenance_trigger_.wait_for_request(host_.clock, kNoDeadline);
  if (!chunks) co_return Status{};
  if (!chunks->is_ok()) {
    log_warning("shard {} cannot repair its log segment at position {}: {}", state_.get_shard_id(),
                record_.chain(segment_index).begin_position(), chunks->get_error().message);
    next_repair_time_ = host_.clock.get_deadline(stall_timeout_);
    co_return Status{};
  }
  pb::ShardLogRecord record = record_;
  *record.mutable_chain(segment_index)->mutable_chunks() = **chunks;
  maintenance_trigger_.request_work();
  co_return co_await update_record(std::move(record));
}

void LeaderRole::check_health() {
  const std::uint64_t map_version = host_.view.get_map().version();
  if (std::exchange(map_version_, map_version) != map_version) next_log_move_time_ = {};
  if (planner_.update_home_servers()) update_peers();
  planner_.update_health();
  update_writer();
  // A leader is never removed from the replica set, so it hands the shard over first.
  const auto is_successor = [&](ServerId server_id) {
    return server_id != host_.server_id && planner_.is_ready(server_id, record_);
  };
  if (host_.is_flush_stalled() && std::ranges::any_of(get_replicas(record_), is_successor)) {
    return end_role({ErrorCode::kTimeout, "a flush of the metadata store does not complete"});
  }
  if (writer_) {
    writer_->check_progress();
    maintenance_trigger_.request_work();
    if (!writer_->get_segment_failure()) return;
  }
  // Applying a long tail is progress.
  const LogPosition position = state_.get_store().get_applied_position();
  if (std::exchange(stall_position_, position) != position || !stall_time_) stall_time_ = host_.clock.get_time();
  const Duration stall = host_.peers.measure_silence(*stall_time_);
  if (stall > stall_timeout_ + host_.get_etcd_timeout()) {
    end_role(make_error(ErrorCode::kTimeout, "no log segment was published for {:.1f} s", to_seconds(stall)));
  }
}

void LeaderRole::fill_heartbeat(ServerId server_id, pb::ShardHeartbeat::Shard& heartbeat) {
  heartbeat.set_shard_id(to_integer(state_.get_shard_id()));
  heartbeat.set_revision(record_.revision());
  if (planner_.get_reported_revision(server_id) < record_.revision()) *heartbeat.mutable_record() = record_;
  heartbeat.set_commit_position(state_.get_store().get_applied_position());
  if (writer_) heartbeat.set_open_flash_bytes(writer_->get_segment_flash_bytes());
  for (const pb::LogSegment& segment : record_.chain()) {
    for (const pb::LogChunk& chunk : segment.chunks()) {
      if (ServerId{chunk.server_id()} == server_id) *heartbeat.add_chunk_ids() = chunk.chunk_id();
    }
  }
  if (writer_ && host_.clock.get_time() >= next_handover_time_ &&
      planner_.find_preferred_leader(record_) == server_id) {
    heartbeat.set_requests_takeover(true);
    next_handover_time_ = host_.clock.get_deadline(kHandoverInterval * host_.get_failure_timeout());
  }
}

void LeaderRole::process_reply(ServerId server_id, const pb::ShardHeartbeat::Shard& heartbeat,
                               const pb::ShardHeartbeat::ShardReply& reply) {
  planner_.record_status(server_id, reply.status());
  update_writer();
  if (!writer_ || heartbeat.revision() != record_.revision() || reply.chunks_size() != heartbeat.chunk_ids_size()) {
    return;
  }
  int chunk_index = 0;
  for (int segment_index = 0; segment_index < record_.chain_size(); ++segment_index) {
    for (const pb::LogChunk& chunk : record_.chain(segment_index).chunks()) {
      if (ServerId{chunk.server_id()} != server_id) continue;
      const pb::ShardHeartbeat::ChunkStatus& status = reply.chunks(chunk_index++);
      if (segment_index + 1 < record_.chain_size()) {
        // An older program reports no device.
        const bool is_on_device = status.device_id() == 0 || status.device_id() == chunk.device_id();
        const bool is_intact =
            status.is_intact() && is_on_device && status.length() >= get_closed_length(record_, segment_index);
        if (!is_intact) damaged_chunks_.insert(from_proto(chunk.chunk_id()));
      } else if (!status.is_open()) {
        writer_->fail_segment(make_error(ErrorCode::kSealed, "the log chunk on server {} is not open", server_id));
      }
    }
  }
  if (record_.chain_size() > 1) maintenance_trigger_.request_work();
  // Frequent reports help only if they can permit a trim.
  if (is_log_large() && has_all_replicas_) host_.heartbeat_trigger.request_work();
}

}  // namespace paldera::shardlog
