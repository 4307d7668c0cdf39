#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "replication/access_dependency.h"
#include "replication/dependency.h"
#include "replication/file_copier.h"
#include "replication/move_target_finder.h"
#include "replication/widening_dependency.h"

namespace paldera {

// Replicates one dataset (I13). Files are copied into drafts concurrently, events are published strictly in sequence,
// and only published events are acknowledged. It keeps no durable state: it starts from what this site has published.
class DatasetReplicator {
 public:
  struct SlotPolicy {
    std::function<bool(std::uint64_t fetched_sequence)> should_yield;
    std::function<bool()> may_idle;  // Whether to wait for further events when there are none.
    Promise<Status> depth_status;    // Nothing is copied or published before both sites have the same dataset depth.
    std::optional<Checksum> waived_digest;                 // Of an event whose dependency is ignored.
    std::optional<AccessWait>* access_wait = nullptr;      // Required for Target::kHistory.
    std::optional<WideningWait>* widening_wait = nullptr;  // Likewise.
  };

  enum class Target {
    kHistory,
    kIndependentHistory,  // Waits for no other dataset. Needs kDependencyWaiverFormatVersion.
    kReplacement,         // Of a diverged history. Waits for no other dataset, and its events are not acknowledged.
  };

  // A retry after `last_failure` copies only the next file. If this site was full, it publishes purged files without
  // their bytes: otherwise it could never reach the purge events that follow them and free its space.
  DatasetReplicator(ReplicationResources resources, MoveTargetFinder& move_target_finder, std::string dataset_path,
                    std::optional<ErrorCode> last_failure, Target target = Target::kHistory);

  // Returns when the dataset has caught up and stayed idle. If it should yield, or its next event depends on one of
  // another dataset that is not published, returns after the events in progress.
  Task<Status> replicate_dataset(SlotPolicy policy);
  const std::optional<Dependency>& get_dependency() const { return dependency_ ? dependency_ : access_dependency_; }
  bool has_unacknowledged_events() const { return acknowledged_sequence_ < published_sequence_; }
  // Whether the last fetch found no further event.
  bool has_caught_up() const { return has_caught_up_; }
  const std::vector<std::uint64_t>& get_missing_file_ids() const { return missing_file_ids_; }
  std::uint64_t get_next_sequence() const { return published_sequence_ + 1; }

 private:
  struct PendingEvent {
    pb::Event event;
    bool is_ready = false;
    bool ignores_dependency = false;
    bool needs_ancestors = false;         // See replication/access_dependency.h.
    bool has_peer_content = false;        // False if the peer published the file without its bytes, or freed them.
    bool precedes_loss_or_purge = false;  // A later event is the reason to publish the file without its bytes.
    CopiedFile copy;
  };

  Task<Status> load_published_position();
  Task<Status> fetch_events(const SlotPolicy& policy);
  std::uint64_t get_fetched_sequence() const;
  std::size_t get_max_pending_count();
  void complete_copy(PendingEvent& pending, Result<CopiedFile> copied);
  Task<Status> handle_failed_copy(PendingEvent& pending, Error error);
  // For a file that the peer still has, and whose copy has failed with `code`.
  Task<Result<bool>> may_skip_content(const pb::Event& event, ErrorCode code);
  // Whether to publish a file that the peer cannot read without its bytes for now, because other datasets wait for it.
  Task<Result<bool>> may_defer_content(const pb::Event& event, ErrorCode code);
  bool has_format_at_both_sites(std::uint32_t format_version) const;
  void add_missing_file(PendingEvent& pending);
  bool has_access_dependencies() const;
  void require_ancestors(PendingEvent& pending);
  Task<Status> check_ancestors(std::optional<AccessWait>& wait);
  bool awaits_ancestors(const PendingEvent& pending) const;
  bool has_remaining_events() const;
  bool is_publishable(const PendingEvent& pending) const;
  Task<Status> publish_events();
  Task<Status> acknowledge_events();
  void spawn_stage(Task<Status> stage);

  ReplicationResources resources_;
  MoveTargetFinder& move_target_finder_;
  std::optional<ErrorCode> last_failure_;
  Target target_;
  Clock& clock_;
  std::string dataset_path_;
  ShardId shard_id_;
  std::uint64_t reusable_sequence_ = 0;
  std::uint64_t published_sequence_ = 0;
  Checksum published_digest_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  std::uint64_t exposing_sequence_ = 0;          // Of the last fetched event that needs the ancestors' access.
  std::uint64_t protected_sequence_ = 0;         // This site had that access after this event was fetched.
  pb::Event peer_last_event_;                    // Its sequence number and digest, at the last fetch.
  std::optional<Dependency> access_dependency_;  // Of the events after protected_sequence_.
  // Up to published_sequence_, a superset of the dataset's missing files, unless may_have_unlisted_files_ is set.
  std::vector<std::uint64_t> missing_file_ids_;
  bool may_have_unlisted_files_ = false;
  std::deque<PendingEvent> pending_events_;  // In sequence. Only a trimmed event follows a gap.
  std::optional<Dependency> dependency_;
  bool has_fetched_all_ = false;
  bool has_caught_up_ = false;
  Status failure_;
  Condition changed_;
  FileCopier copier_;
  TaskGroup stages_;
};

}  // namespace paldera
