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
  // Returns the first sequence number of a dataset that is visited.
  using StartFunction = std::function<std::uint64_t(const std::string& dataset_path)>;

  // With `directory`, each dataset is mirrored to its relative path there.
  ProposalFollower(Session& session, std::string proposal_path, std::optional<OutputDirectory> directory,
                   StartFunction get_first_sequence, Visitor visitor);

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
    bool has_read_events = false;
    bool is_removed = false;  // According to its parent's events.
    Condition removed;
    std::map<std::string, std::unique_ptr<Feed>> children;
    TaskGroup task;
  };

  std::unique_ptr<Feed> create_feed(const std::string& path) const;
  Task<Result<pb::DatasetState>> follow_feed(Feed& feed);
  // These two return when the dataset has ended or is idle.
  Task<Status> apply_new_events(Feed& feed);
  Task<Result<pb::DatasetState>> read_new_events(Feed& feed, std::uint64_t from_sequence, Client::EventVisitor visitor);
  // Waits through outages. A dataset that this site does not have is open and empty.
  Task<Result<pb::ReadEvents::Response>> read_page(std::string path, std::uint64_t from_sequence, std::uint32_t limit);
  Task<Status> dispatch_event(Feed& feed, pb::Event event, const Client::EventVisitor& visitor);
  Task<void> follow_child(Feed& child);
  Task<Status> drain_removed_child(Feed& child);

  Session& session_;
  std::optional<OutputDirectory> directory_;
  StartFunction get_first_sequence_;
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
