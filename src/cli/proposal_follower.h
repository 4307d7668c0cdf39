#pragma once

#include <map>

#include "cli/dataset_mirror.h"

namespace paldera {

// Follows a proposal directory and the datasets below it, each in its own order.
//
// It polls, because a proposal can have more unfinished datasets than a gateway allows feeds or a process descriptors.
class ProposalFollower {
 public:
  using Visitor = std::function<Task<Status>(std::string dataset_path, pb::Event)>;
  // Returns the last event of a dataset that is not visited. The follower fails if its history has another one there.
  using StartFunction = std::function<pb::EventIdentity(const std::string& dataset_path)>;

  // With `directory`, each dataset is mirrored to its relative path there.
  ProposalFollower(Session& session, std::string proposal_path, std::optional<OutputDirectory> directory,
                   StartFunction get_resumed_event, Visitor visitor);

  // Returns the proposal's state when it and all of its datasets have ended, or the first error.
  Task<Result<pb::DatasetState>> follow_proposal();

 private:
  static constexpr std::uint64_t kMaxActiveDatasetCount = 64;
  static constexpr std::uint64_t kMaxRequestCount = 8;

  struct Feed {
    std::string path;
    bool has_children = false;         // Its directories are datasets.
    std::uint64_t read_sequence = 1;   // The next event to apply.
    std::uint64_t visit_sequence = 1;  // Earlier events are not visited.
    pb::EventIdentity last_event;      // The site refuses a read once its history has another event there.
    pb::EventIdentity resumed_event;
    bool has_read_events = false;
    std::uint64_t entry_sequence = UINT64_MAX;  // Of the parent's event that made its directory.
    // Set once the parent's events have removed it: its last event.
    std::optional<std::uint64_t> removal_sequence;
    bool is_mirrored = true;  // False if an earlier run has already set its directory aside.
    bool is_abort_reported = false;
    const DatasetMirror* mirror = nullptr;  // While it applies events.
    Feed* parent = nullptr;
    std::size_t running_child_count = 0;
    Condition changed;  // It was removed, or its last running child has ended.
    std::map<std::string, std::unique_ptr<Feed>> children;
    TaskGroup task;
  };

  std::unique_ptr<Feed> create_feed(const std::string& path) const;
  // The last event that `feed` may apply now.
  static std::uint64_t get_last_readable_sequence(const Feed& feed, const pb::Dataset& dataset);
  Task<Result<pb::DatasetState>> follow_feed(Feed& feed);
  // These two return when the dataset has ended or is idle.
  Task<Status> apply_new_events(Feed& feed);
  Task<Result<pb::DatasetState>> read_new_events(Feed& feed, std::uint64_t from_sequence, Client::EventVisitor visitor);
  // Waits through outages. A dataset that this site does not have is open and empty.
  Task<Result<pb::ReadEvents::Response>> read_page(const Feed& feed, std::uint64_t from_sequence, std::uint32_t limit);
  Task<Status> dispatch_event(Feed& feed, pb::Event event, const Client::EventVisitor& visitor);
  // Has no effect if it is running.
  void start_child(Feed& child);
  Task<void> follow_child(Feed& child);
  Task<Status> drain_removed_child(Feed& child, std::uint64_t removal_sequence);

  Session& session_;
  std::optional<OutputDirectory> directory_;
  std::unique_ptr<RootModeFollower> root_mode_;  // Null without directory_. An idle feed has no mirror.
  StartFunction get_resumed_event_;
  Visitor visitor_;
  TransferPool pool_;
  Semaphore active_slots_{kMaxActiveDatasetCount};
  Semaphore request_slots_{kMaxRequestCount};
  std::size_t feed_count_ = 0;
  std::size_t waiting_feed_count_ = 0;  // For an active slot.
  Promise<Result<pb::DatasetState>> result_;
  std::unique_ptr<Feed> root_;
};

}  // namespace paldera
