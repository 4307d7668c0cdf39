#pragma once

#include <deque>

#include "s3/call.h"

namespace paldera::s3 {

// The messages of the events in [first_sequence, next_sequence), formatted once for all followers.
struct FeedBatch {
  struct Item {
    std::uint64_t sequence;
    bool is_file;
    std::size_t offset;
    std::size_t size;
  };

  std::uint64_t first_sequence = 0;
  std::uint64_t next_sequence = 0;
  pb::Dataset dataset;
  pb::EventIdentity previous_event;  // The last one before next_sequence, if the site has it.
  std::vector<Item> items;
  Buffer text;
  FairBudget::Permit permit;
  Deadline expiry_time = kNoDeadline;  // Set if an event is remote-safe, which a later change can end.

  std::uint64_t get_memory_bytes() const;
};

Result<pb::EventIdentity> parse_expected_event(const Call& call);

// Reads one page of events. A dataset that this site does not have yet has no events. With kEndOfFeed it reads only the
// dataset and the identity of its last event.
inline constexpr std::uint64_t kEndOfFeed = std::numeric_limits<std::int64_t>::max();
Task<Result<std::shared_ptr<FeedBatch>>> read_feed_batch(Client& client, std::string dataset_path,
                                                         std::uint64_t from_sequence, Duration wait_duration,
                                                         pb::EventIdentity expected_event);

// The newest events of one dataset. However many followers a gateway has, it keeps one request at the shard. A
// follower that falls behind the tail reads from the shard at its own pace, so nothing is queued for it.
class FeedTail {
 public:
  // Reads with the key of `call`, and starts after the last event of `end`, a batch of kEndOfFeed.
  FeedTail(const Call& call, const FeedBatch& end);

  std::uint64_t get_next_sequence() const { return next_sequence_; }
  // Null if the tail no longer has `sequence`, which must be less than get_next_sequence().
  std::shared_ptr<const FeedBatch> find_batch(std::uint64_t sequence) const;
  const pb::Dataset& get_dataset() const { return dataset_; }
  std::optional<std::uint64_t> get_primary_last_sequence() const;
  // For instance because its key was revoked, or the site no longer has its events. Followers then open another tail.
  bool has_failed() const { return has_failed_; }
  Condition& get_change_condition() { return changed_; }

 private:
  void keep_batch(std::shared_ptr<FeedBatch> batch);
  Task<void> read_batches();
  Task<void> track_primary();

  GatewayContext& gateway_;
  std::shared_ptr<KeySession> session_;
  std::string dataset_path_;
  pb::Dataset dataset_;
  std::uint64_t next_sequence_;
  pb::EventIdentity previous_event_;
  std::deque<std::shared_ptr<const FeedBatch>> batches_;
  std::size_t size_bytes_ = 0;
  std::optional<std::uint64_t> primary_last_sequence_;
  bool has_failed_ = false;
  Condition changed_;
  TaskGroup tasks_;
};

class FeedTails {
 public:
  // The shard must have accepted a read of the dataset with the call's key. Keys that can read the whole dataset share
  // a tail; any other key has its own, from which the shard omits the events outside its grants.
  std::shared_ptr<FeedTail> open_tail(const Call& call, const FeedBatch& end);

 private:
  std::map<std::pair<std::string, std::string>, std::weak_ptr<FeedTail>> tails_;  // By dataset and access key.
};

}  // namespace paldera::s3
