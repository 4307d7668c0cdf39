#pragma once

#include <functional>
#include <map>

#include "proto/remote_safety.pb.h"
#include "s3/call.h"
#include "s3/link_resolver.h"

namespace paldera::s3 {

// The wait of one request with kRemoteSafeParameter.
class RemoteSafeWait {
 public:
  // Gets each awaited event before the wait blocks, except those that a later event of their dataset implies.
  using EventObserver = std::function<void(const pb::PendingEvents::Target&)>;

  RemoteSafeWait(Call& call, Deadline deadline, EventObserver observer)
      : call_(call), client_(call.get_client()), deadline_(deadline), observer_(std::move(observer)) {}

  // Waits for the expected event of the request, if it has one, or else for its path. Unless the request has
  // kEntryField, that includes the links on the way to the path and below it, and their targets.
  Task<Status> wait_for_request();

 private:
  // Whether each path is required. One that only a listed link leads to is not, and may be deleted during the wait.
  using PendingPaths = std::map<std::string, bool>;

  // Runs add_request_path(), also past the deadline while it makes progress and finds only remote-safe paths.
  Task<Status> run_search();

  // These record what is not remote-safe yet.
  Task<Status> add_request_path();
  Task<Status> add_path(std::string path, bool is_required);
  Task<Status> add_link_target(const LinkTrail& trail, std::string target_path, bool is_required);
  Task<Status> add_tree_links(std::string path);
  Task<Status> add_listed_link(pb::Entry link);

  // `directory` must have been added, which covers every path in it.
  void queue_link_search(const std::string& directory);
  bool is_in_queued_directory(std::string_view path) const;
  Task<Status> wait_for_paths(PendingPaths paths);
  // A replica site can resolve and list only what has arrived.
  Task<Status> wait_for_arrival();

  Call& call_;
  Client& client_;
  Deadline deadline_;
  EventObserver observer_;
  PendingPaths pending_paths_;
  std::map<std::string, pb::PendingEvents::Target> awaited_events_;  // By dataset path.
  std::set<std::string, std::less<>> queued_directories_;            // Including those that have been searched.
  std::vector<std::string> unsearched_paths_;
};

}  // namespace paldera::s3
