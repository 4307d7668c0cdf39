#include "shardlog/shard_record.h"

#include <algorithm>

#include "base/log.h"
#include "rpc/conversions.h"
#include "shardlog/shard_layout.h"

namespace paldera::shardlog {

namespace {

constexpr std::uint32_t kRecordFormatVersion = 1;
// In failure timeouts.
constexpr int kAttemptLifetime = 4;

// Concurrent attempts to store one value, which no other writer stores, over one revision. At most one takes effect.
class SwapAttempts {
 public:
  SwapAttempts(HostContext& host, std::string key, std::int64_t expected_revision, std::string value)
      : host_(host), key_(std::move(key)), expected_revision_(expected_revision), value_(std::move(value)) {}

  void start_attempt(Deadline deadline) {
    ++undecided_count_;
    tasks_.spawn_task(run_attempt(deadline));
  }
  // Returns the new revision or kConflict as soon as any attempt has shown it. Otherwise it returns the last error when
  // all attempts have failed, or at `deadline`.
  Task<Result<std::int64_t>> wait_for_outcome(Deadline deadline) {
    while (!has_outcome() && tasks_.get_task_count() > 0 &&
           co_await host_.clock.wait_for_notification(attempt_ended_, deadline)) {
    }
    co_return outcome_;
  }
  bool has_outcome() const { return outcome_.is_ok() || outcome_.has_error(ErrorCode::kConflict); }

 private:
  Task<Result<std::int64_t>> swap_value(Deadline deadline) {
    const auto swapped = co_await host_.coordinator.compare_and_swap(key_, expected_revision_, value_, deadline);
    if (!swapped.has_error(ErrorCode::kConflict) || --undecided_count_ == 0) co_return swapped;
    // The conflict may be with another attempt. That one normally reports its success before this read ends.
    CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await host_.coordinator.get_entry(key_, deadline));
    if (entry.value == value_) co_return entry.revision;
    co_return swapped;
  }
  Task<void> run_attempt(Deadline deadline) {
    Result<std::int64_t> outcome = co_await swap_value(deadline);
    if (!has_outcome()) outcome_ = std::move(outcome);
    attempt_ended_.notify_all();
  }

  HostContext& host_;
  std::string key_;
  std::int64_t expected_revision_;
  std::string value_;
  int undecided_count_ = 0;  // The attempts that have not ended with a conflict, and so may have taken effect.
  Result<std::int64_t> outcome_ = Error{ErrorCode::kTimeout, "etcd did not answer"};
  Condition attempt_ended_;
  TaskGroup tasks_;
};

}  // namespace

std::string get_shard_key(ShardId shard_id) { return fmt::format("{}{:05}", kShardKeyPrefix, to_integer(shard_id)); }

pb::ShardLogRecord make_initial_record(const ClusterView& view, ShardId shard_id) {
  pb::ShardLogRecord record;
  record.set_format_version(kRecordFormatVersion);
  for (const ServerId server_id : get_home_servers(view, shard_id)) record.add_replica_ids(to_integer(server_id));
  record.set_leader_id(record.replica_ids(0));
  return record;
}

Status validate_record(const pb::ShardLogRecord& record) {
  if (record.format_version() != kRecordFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "the shard record has format version {}, expected {}",
                      record.format_version(), kRecordFormatVersion);
  }
  const bool has_empty_segment = std::ranges::any_of(record.chain(), [](auto& item) { return item.chunks().empty(); });
  if (record.replica_ids().empty() || has_empty_segment ||
      !std::ranges::is_sorted(record.chain(), {}, &pb::LogSegment::begin_position)) {
    return Error{ErrorCode::kInvalidArgument, "the shard record has no replicas or an invalid chain"};
  }
  return {};
}

Result<pb::ShardLogRecord> parse_record(std::string_view bytes) {
  ASSIGN_OR_RETURN(pb::ShardLogRecord record, parse_message<pb::ShardLogRecord>(as_byte_span(bytes)));
  RETURN_IF_ERROR(validate_record(record));
  return record;
}

std::vector<ServerId> get_replicas(const pb::ShardLogRecord& record) {
  std::vector<ServerId> replicas;
  for (const std::uint32_t server_id : record.replica_ids()) replicas.push_back(ServerId{server_id});
  return replicas;
}

bool has_replica(const pb::ShardLogRecord& record, ServerId server_id) {
  return std::ranges::count(record.replica_ids(), to_integer(server_id)) > 0;
}

LogPosition get_trim_position(const pb::ShardLogRecord& record) {
  return record.chain().empty() ? 0 : record.chain(0).begin_position();
}

bool is_replica_complete(const pb::ReplicaStatus& status, const pb::ShardLogRecord& record) {
  return status.has_working_store() && status.flushed_position() >= get_trim_position(record);
}

LogPosition get_open_position(const pb::ShardLogRecord& record) {
  return record.chain().empty() ? 0 : record.chain().rbegin()->begin_position();
}

std::uint64_t get_closed_flash_bytes(const pb::ShardLogRecord& record) {
  std::uint64_t flash_bytes = 0;
  for (const pb::LogSegment& segment : record.chain()) flash_bytes += segment.flash_bytes();
  return flash_bytes;
}

std::uint64_t get_published_epoch(const pb::ShardLogRecord& record) {
  if (record.chain().empty()) return 0;
  return get_segment_serial(SegmentId{record.chain().rbegin()->chunks(0).chunk_id().segment_id()});
}

// The serial number of a log chunk is the epoch in which it was created, and only a record of that epoch can add it to
// the chain. Generation 0 is for the epoch's own log segment, and later generations for copies of closed ones.
bool is_chunk_garbage(const pb::ShardLogRecord& record, ChunkId chunk_id) {
  const std::uint64_t epoch = get_segment_serial(chunk_id.segment_id);
  const bool is_decided = epoch < record.epoch() || (epoch == get_published_epoch(record) && chunk_id.generation == 0);
  return is_decided && std::ranges::none_of(record.chain(), [&](const pb::LogSegment& segment) {
           return std::ranges::any_of(segment.chunks(),
                                      [&](auto& chunk) { return from_proto(chunk.chunk_id()) == chunk_id; });
         });
}

// A chunk that accepts appends was created while this process ran, and its server remembers the records since then.
bool may_belong_to_lost_record(const pb::ShardLogRecord& record, const LocalChunk& chunk) {
  const std::uint64_t epoch = get_segment_serial(chunk.chunk_id.segment_id);
  const std::uint64_t published_epoch = get_published_epoch(record);
  return !chunk.accepts_appends &&
         (epoch > published_epoch || (epoch == published_epoch && chunk.chunk_id.generation > 0));
}

Task<Result<pb::ShardLogRecord>> read_record(ClusterView& view, Coordinator& coordinator, ShardId shard_id,
                                             Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await coordinator.get_entry(get_shard_key(shard_id), deadline));
  if (entry.revision == 0) co_return make_initial_record(view, shard_id);
  CO_ASSIGN_OR_RETURN(pb::ShardLogRecord record, parse_record(entry.value));
  record.set_revision(entry.revision);
  co_return record;
}

Task<Result<pb::ShardLogRecord>> swap_record(HostContext& host, ShardId shard_id, pb::ShardLogRecord record,
                                             Deadline deadline, Duration min_attempt_timeout) {
  Clock& clock = host.clock;
  const std::int64_t expected_revision = record.revision();
  record.clear_revision();
  record.set_write_id(host.runtime.random.generate_uint64());
  SwapAttempts attempts(host, get_shard_key(shard_id), expected_revision, record.SerializeAsString());
  while (true) {
    const TimePoint start_time = clock.get_time();
    const Duration timeout = std::max(host.get_etcd_timeout(), min_attempt_timeout);
    const Deadline retry_time = start_time + host.get_etcd_timeout() / 2;
    const Deadline end_time = std::min(deadline, start_time + kAttemptLifetime * host.get_failure_timeout());
    attempts.start_attempt(std::max(end_time, start_time + timeout));
    const Result<std::int64_t> revision = co_await attempts.wait_for_outcome(start_time + timeout);
    host.etcd_timeout.record_attempt(attempts.has_outcome(), timeout, host.peers.measure_silence(start_time));
    if (revision.is_ok()) {
      record.set_revision(*revision);
      co_return record;
    }
    if (revision.has_error(ErrorCode::kConflict)) co_return revision.get_error();
    log_debug("shard {} could not update its key: {}", shard_id, revision.get_error().message);
    if (std::max(retry_time, clock.get_time()) >= deadline) {
      co_return make_error(ErrorCode::kTimeout, "cannot update the key in etcd: {}", revision.get_error().message);
    }
    co_await clock.sleep_until(retry_time);
  }
}

}  // namespace paldera::shardlog
