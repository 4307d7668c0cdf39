#include "shardlog/shard_state.h"

#include <algorithm>

#include "base/log.h"
#include "shardlog/log_chunks.h"
#include "shardlog/shard_record.h"

namespace paldera::shardlog {

namespace {

// A follower's server also holds chunks and sends heartbeats, and an append needs several iterations of the event loop.
// So all followers of a server together apply one batch in each iteration. One that is far behind applies larger
// batches, because its lag would delay a takeover.
constexpr std::size_t kFollowerBatchKeyCount = 128;
constexpr std::size_t kLaggingBatchKeyCount = 2048;
constexpr std::uint64_t kMaxNormalLagBytes = 2 * kMiB;
constexpr Duration kFollowerPause = 50us;

Task<void> wait_for_follower_permit(HostContext& host) {
  const Semaphore::Permit permit = co_await host.follower_mutex.acquire_permit();
  co_await host.clock.sleep_for(kFollowerPause);
}

// The revision alone does not show a rollback of etcd once the key has changed again.
bool is_older(const pb::ShardLogRecord& record, const pb::ShardLogRecord& other) {
  return record.revision() < other.revision() || record.epoch() < other.epoch() ||
         get_published_epoch(record) < get_published_epoch(other);
}

// Earlier versions stored the revision that a damaged etcd member reported. A higher epoch alone would not tell that
// from a rollback after which takeovers have failed, so `current` must also have the open log segment of `seen`.
bool has_inflated_revision(const pb::ShardLogRecord& seen, const pb::ShardLogRecord& current) {
  if (seen.revision() <= current.revision() || seen.chain().empty()) return false;
  if (current.write_id() == seen.write_id()) return true;
  const std::string open_segment = seen.chain().rbegin()->chunks(0).SerializeAsString();
  return current.epoch() > seen.epoch() && std::ranges::any_of(current.chain(), [&](const pb::LogSegment& segment) {
           return segment.chunks(0).SerializeAsString() == open_segment;
         });
}

}  // namespace

ShardState::ShardState(HostContext& host, ShardId shard_id)
    : host_(host),
      store_(host.store, host.bucket_cache, host.state_machine, shard_id),
      record_(make_initial_record(host.view, shard_id)) {}

bool ShardState::is_replica() const { return has_replica(record_, host_.server_id); }

LogPosition ShardState::get_commit_position() const {
  return std::max({commit_position_, get_open_position(record_), store_.get_applied_position()});
}

void ShardState::load_state() {
  flushing_epoch_ = flushed_epoch_ = 0;
  load_error_.reset();
  const auto stored_record = store_.load_replica();
  if (!stored_record.is_ok()) {
    load_error_ = add_context(stored_record.get_error(), fmt::format("shard {} is halted", get_shard_id()));
    log_error("{}", load_error_->message);
    return;
  }
  if (*stored_record && is_older(record_, **stored_record)) record_ = **stored_record;
  // It may come from memory or from a set-aside store.
  if (record_.revision() > 0) store_.save_record(record_);
}

void ShardState::observe_record(const pb::ShardLogRecord& record) {
  if (record.revision() <= record_.revision() || is_older(record, record_) || !validate_record(record).is_ok()) return;
  record_ = record;
  coordinator_error_.reset();
  if (host_.has_working_store() && !load_error_) store_.save_record(record_);
  changed_.request_work();
  if (needs_flush()) host_.flush_trigger.request_work();
}

void ShardState::observe_commit_position(LogPosition position, std::int64_t revision) {
  if (position <= commit_position_) return;
  if (revision > record_.revision()) return;
  commit_position_ = position;
  changed_.request_work();
}

Task<Status> ShardState::refresh_record() {
  const Deadline deadline = host_.clock.get_deadline(host_.get_failure_timeout() + host_.get_etcd_timeout());
  refresh_time_ = host_.clock.get_time();
  const pb::ShardLogRecord seen = record_;
  CO_ASSIGN_OR_RETURN(const pb::ShardLogRecord current,
                      co_await read_record(host_.view, host_.coordinator, get_shard_id(), deadline));
  if (has_inflated_revision(seen, current)) {
    if (record_.revision() != seen.revision()) co_return Status{};
    log_warning("shard {} replaces the stored revision {} with etcd's revision {}", get_shard_id(), seen.revision(),
                current.revision());
    record_.set_revision(0);
    observe_record(current);
    co_return Status{};
  }
  if (!is_older(current, seen)) {
    coordinator_error_.reset();
    observe_record(current);
    co_return Status{};
  }
  const Error error = make_error(
      ErrorCode::kUnavailable,
      "shard {} is halted because etcd has lost updates: its key {} has revision {} and epoch {}, but server {} has "
      "seen revision {} and epoch {}. Restore the newest etcd data",
      get_shard_id(), get_shard_key(get_shard_id()), current.revision(), current.epoch(), host_.server_id,
      seen.revision(), seen.epoch());
  if (!coordinator_error_) log_error("{}", error.message);
  coordinator_error_ = error;
  co_return error;
}

Task<Status> ShardState::apply_next_entries() {
  const LogPosition position = store_.get_applied_position();
  const auto& chain = record_.chain();
  const auto next_segment = std::ranges::upper_bound(chain, position, {}, &pb::LogSegment::begin_position);
  if (next_segment == chain.begin()) {
    co_return make_error(ErrorCode::kDataLoss, "the log has been trimmed past position {}", position);
  }
  const LogPosition end_position = next_segment == chain.end() ? get_commit_position() : next_segment->begin_position();
  const pb::LogSegment& segment = *std::prev(next_segment);
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await read_from_chunks(host_, segment.chunks(), position - segment.begin_position(),
                                                std::min<std::uint64_t>(end_position - position, kMaxLogEntryBytes)));
  const bool is_lagging = get_commit_position() - position > kMaxNormalLagBytes;
  CO_RETURN_IF_ERROR(co_await store_.apply_in_batches(bytes,
                                                      is_lagging ? kLaggingBatchKeyCount : kFollowerBatchKeyCount,
                                                      [this] { return wait_for_follower_permit(host_); }));
  if (needs_flush()) host_.flush_trigger.request_work();
  co_return Status{};
}

bool ShardState::needs_flush() const {
  if (!is_replica() || load_error_) return false;
  return flushed_epoch_ < get_published_epoch(record_) ||
         std::ranges::any_of(
             record_.chain(),
             [&](const pb::LogSegment& segment) {
               return store_.get_flushed_position() < segment.begin_position() &&
                      segment.begin_position() <= store_.get_applied_position();
             });
}

void ShardState::begin_flush() {
  store_.begin_flush();
  flushing_epoch_ = get_published_epoch(record_);
}

void ShardState::complete_flush() {
  store_.complete_flush();
  flushed_epoch_ = flushing_epoch_;
}

}  // namespace paldera::shardlog
