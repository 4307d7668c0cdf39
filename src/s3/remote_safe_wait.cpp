#include "s3/remote_safe_wait.h"

#include "base/path.h"
#include "client/remote_safety.h"
#include "s3/feed_tail.h"
#include "s3/protocol_extensions.h"

namespace paldera::s3 {
namespace {

// Even a deadline that has passed leaves time to find that a path is already remote-safe. It starts again with each
// entry that a search of the key visits, because a repeated request would not get any further.
constexpr Duration kMinSearchTimeout = 10s;

bool is_absent(const Status& status) {
  return status.has_error(ErrorCode::kNotFound) || status.has_error(ErrorCode::kNotDirectory);
}

bool has_server_error(const Result<pb::Entry>& entry) {
  return !entry.is_ok() && get_error_kind(entry.get_error().code).status >= 500;
}

}  // namespace

Task<Status> RemoteSafeWait::wait_for_request() {
  CO_ASSIGN_OR_RETURN(const pb::EventIdentity expected_event, parse_expected_event(call_));
  if (expected_event.sequence() != 0) {
    pb::PendingEvents::Target& event = awaited_events_[call_.get_path()];
    event.set_dataset_path(call_.get_path());
    event.set_sequence(expected_event.sequence());
    event.set_time_unix_ns(expected_event.time_unix_ns());
  } else {
    CO_RETURN_IF_ERROR(co_await run_search());
    CO_RETURN_IF_ERROR(co_await wait_for_paths(std::exchange(pending_paths_, {})));
  }
  // A path also ceases to be pending if a rollback removes its events.
  RemoteSafety remote_safety(client_);
  for (const auto& [dataset_path, event] : awaited_events_) {
    CO_RETURN_IF_ERROR(co_await remote_safety.wait_for_target(event, deadline_));
  }
  co_return Status{};
}

Task<Status> RemoteSafeWait::run_search() {
  Clock& clock = call_.gateway.clock;
  std::optional<Status> status;
  Condition finished;
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    status = co_await add_request_path();
    finished.notify_all();
  });
  Deadline search_deadline = std::max(deadline_, clock.get_deadline(kMinSearchTimeout));
  while (!status) {
    if (clock.get_time() < search_deadline) {
      co_await clock.wait_for_notification(finished, search_deadline);
      continue;
    }
    search_deadline = call_.session->link_search_progress_time + kMinSearchTimeout;
    if (search_deadline <= clock.get_time()) {
      co_return make_error(ErrorCode::kTimeout, "the search for links in {} makes no progress", call_.get_path());
    }
    // The rest of the search is needed only if everything that it has found is remote-safe.
    CO_RETURN_IF_ERROR(co_await wait_for_paths(pending_paths_));
  }
  co_return *status;
}

Task<Status> RemoteSafeWait::add_request_path() {
  const std::string& path = call_.get_path();
  Status status = co_await add_path(path, /*is_required=*/true);
  // For the command line a link is an entry of its own. For S3 it stands for its target.
  if (call_.get_fields().has_field(kEntryField)) co_return status;
  if (status.is_ok()) status = co_await wait_for_arrival();
  // A path below a link has no entry of its own.
  if (!is_absent(status)) CO_RETURN_IF_ERROR(status);
  LinkResolver resolver(client_);
  LinkTrail trail;
  const Result<pb::Entry> target = co_await resolver.resolve_path(path, trail);
  if (trail.has_links() || has_server_error(target)) {
    CO_RETURN_IF_ERROR(target);
    status = co_await add_link_target(trail, target->path(), /*is_required=*/true);
  }
  if (!status.is_ok() || !target.is_ok() || target->type() != pb::ENTRY_TYPE_DIRECTORY) co_return status;
  queue_link_search(target->path());
  while (!unsearched_paths_.empty()) {
    CO_RETURN_IF_ERROR(co_await wait_for_arrival());
    for (std::string& tree_path : std::exchange(unsearched_paths_, {})) {
      CO_RETURN_IF_ERROR(co_await add_tree_links(std::move(tree_path)));
    }
  }
  co_return Status{};
}

Task<Status> RemoteSafeWait::add_path(std::string path, bool is_required) {
  if (pending_paths_.contains(path)) co_return Status{};
  const Status status = co_await client_.wait_until_remote_safe(path, TimePoint{});
  if (!status.has_error(ErrorCode::kTimeout)) co_return status;
  pending_paths_.emplace(path, is_required);
  std::vector<std::string> paths{std::move(path)};
  const auto results = co_await fetch_pending_events(client_, std::move(paths));
  CO_RETURN_IF_ERROR(results);
  for (const pb::PendingEvents::Target& event : results->front().targets()) {
    pb::PendingEvents::Target& awaited_event = awaited_events_[event.dataset_path()];
    if (event.sequence() <= awaited_event.sequence()) continue;
    awaited_event = event;
    observer_(event);
  }
  co_return Status{};
}

Task<Status> RemoteSafeWait::add_link_target(const LinkTrail& trail, std::string target_path, bool is_required) {
  for (const std::string& link_path : trail.link_paths) {
    if (!is_in_queued_directory(link_path)) CO_RETURN_IF_ERROR(co_await add_path(link_path, is_required));
  }
  if (is_in_queued_directory(target_path)) co_return Status{};
  co_return co_await add_path(std::move(target_path), is_required);
}

Task<Status> RemoteSafeWait::add_tree_links(std::string path) {
  const Semaphore::Permit permit = co_await call_.session->link_searches.acquire_permit();
  const auto visit_entry = [this](pb::Entry entry) -> Task<Status> {
    co_await call_.session->pace_items(entry.type() == pb::ENTRY_TYPE_FILE ? 1 : KeySession::kItemsPerRequest);
    call_.session->link_search_progress_time = call_.gateway.clock.get_time();
    if (entry.type() != pb::ENTRY_TYPE_SYMLINK) co_return Status{};
    co_return co_await add_listed_link(std::move(entry));
  };
  // The prefix of a grant can name any entry, or none.
  const Result<pb::Entry> root = co_await client_.look_up_local_entry(path);
  if (is_absent(to_status(root))) co_return Status{};
  CO_RETURN_IF_ERROR(root);
  if (root->type() != pb::ENTRY_TYPE_DIRECTORY) co_return co_await visit_entry(*root);
  co_return co_await client_.walk_tree(std::move(path), visit_entry);
}

Task<Status> RemoteSafeWait::add_listed_link(pb::Entry link) {
  LinkResolver resolver(client_);
  LinkTrail trail;
  const Result<pb::Entry> target = co_await resolver.resolve_link(std::move(link), trail);
  if (has_server_error(target)) co_return target.get_error();
  // A link that cannot be followed has no content at either site.
  if (!target.is_ok() || trail.is_cyclic(target->path())) co_return Status{};
  const Status status = co_await add_link_target(trail, target->path(), /*is_required=*/false);
  if (is_absent(status)) co_return Status{};
  if (target->type() == pb::ENTRY_TYPE_DIRECTORY) queue_link_search(target->path());
  co_return status;
}

bool RemoteSafeWait::is_in_queued_directory(std::string_view path) const {
  while (path != "/" && !queued_directories_.contains(path)) path = get_parent_path(path);
  return queued_directories_.contains(path);
}

void RemoteSafeWait::queue_link_search(const std::string& directory) {
  if (is_in_queued_directory(directory)) return;
  queued_directories_.insert(directory);
  const Principal& principal = *call_.session->principal;
  if (principal.has_permission(pb::PERMISSION_READ, directory)) {
    unsearched_paths_.push_back(directory);
    return;
  }
  // Only a link within the key's read grants is an object for it.
  for (const pb::Grant& grant : principal.get_key().grants()) {
    const std::string& prefix = grant.path_prefix();
    if (is_path_within(prefix, directory) && principal.has_permission(pb::PERMISSION_READ, prefix)) {
      unsearched_paths_.push_back(prefix);
    }
  }
}

Task<Status> RemoteSafeWait::wait_for_paths(PendingPaths paths) {
  for (const auto& [path, is_required] : paths) {
    const Status status = co_await client_.wait_until_remote_safe(path, deadline_);
    // A link then dangles. If a rollback has removed the path, the wait for its events fails.
    if (is_required || !is_absent(status)) CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

Task<Status> RemoteSafeWait::wait_for_arrival() {
  if (call_.get_site_role() != pb::SITE_ROLE_REPLICA) co_return Status{};
  co_return co_await wait_for_paths(std::exchange(pending_paths_, {}));
}

}  // namespace paldera::s3
