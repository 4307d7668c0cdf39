#include "cli/proposal_follower.h"

#include "base/path.h"
#include "base/scope_exit.h"
#include "cli/descriptions.h"
#include "client/dataset_end.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr std::uint32_t kEventPageSize = 1000;
constexpr Duration kActivePollInterval = 50ms;
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kMinIdlePollInterval = 500ms;
// All idle datasets together cause at most 200 requests a second.
constexpr Duration kIdlePollIntervalPerFeed = 5ms;
constexpr Duration kRetryDelay = 1s;

bool is_replaced_event(const pb::EventIdentity& expected, const pb::EventIdentity& actual) {
  return expected.sequence() == actual.sequence() && expected.time_unix_ns() != 0 && actual.time_unix_ns() != 0 &&
         expected.time_unix_ns() != actual.time_unix_ns();
}

}  // namespace

ProposalFollower::ProposalFollower(Session& session, std::string proposal_path,
                                   std::optional<OutputDirectory> directory, StartFunction get_resumed_event,
                                   Visitor visitor)
    : session_(session),
      directory_(std::move(directory)),
      root_mode_(directory_ ? std::make_unique<RootModeFollower>(session, *directory_, proposal_path) : nullptr),
      get_resumed_event_(std::move(get_resumed_event)),
      visitor_(std::move(visitor)),
      pool_(session),
      root_(create_feed(proposal_path)) {}

std::unique_ptr<ProposalFollower::Feed> ProposalFollower::create_feed(const std::string& path) const {
  auto feed = std::make_unique<Feed>();
  feed->path = path;
  feed->has_children = get_path_depth(path) < get_dataset_depth(session_.get_reader().get_settings(), path);
  feed->resumed_event = get_resumed_event_(path);
  feed->visit_sequence = feed->resumed_event.sequence() + 1;
  if (feed->resumed_event.time_unix_ns() != 0) feed->last_event = feed->resumed_event;
  // The earlier events of a parent name its datasets.
  feed->read_sequence = feed->has_children ? 1 : feed->visit_sequence;
  return feed;
}

Task<Result<pb::DatasetState>> ProposalFollower::follow_proposal() {
  root_->task.spawn_task([this]() -> Task<void> {
    const Result<pb::DatasetState> state = co_await follow_feed(*root_);
    const Status status = root_mode_ != nullptr && state.is_ok() ? co_await root_mode_->adopt_mode() : Status{};
    result_.set_value(status.is_ok() ? state : Result<pb::DatasetState>(status.get_error()));
  });
  if (root_mode_ != nullptr) {
    root_->task.spawn_task([this]() -> Task<void> { result_.set_value(co_await root_mode_->poll_mode()); });
  }
  co_return co_await result_.take_value();
}

// The events of a later dataset of the same name wait until the parent's events have removed this one and made that
// one.
std::uint64_t ProposalFollower::get_last_readable_sequence(const Feed& feed, const pb::Dataset& dataset) {
  if (feed.removal_sequence) return std::min(dataset.last_sequence(), *feed.removal_sequence);
  return dataset.parent_sequence() > feed.entry_sequence ? 0 : dataset.last_sequence();
}

Task<Result<pb::DatasetState>> ProposalFollower::follow_feed(Feed& feed) {
  Clock& clock = session_.get_clock();
  for (bool has_polled_ended_children = false;;) {
    const bool is_last_poll = feed.removal_sequence.has_value();
    const bool had_running_child = feed.running_child_count > 0;
    CO_ASSIGN_OR_RETURN(const auto page, co_await read_page(feed, feed.read_sequence, 1));
    if (get_last_readable_sequence(feed, page.dataset()) >= feed.read_sequence) {
      has_polled_ended_children = false;
      CO_RETURN_IF_ERROR(co_await apply_new_events(feed));
      if (!is_last_poll) continue;
    }
    if (is_last_poll) co_return pb::DATASET_STATE_REMOVED;
    const pb::DatasetState state = page.dataset().state();
    const bool has_ended = state == pb::DATASET_STATE_FINISHED || state == pb::DATASET_STATE_ABORTED;
    const bool is_removed_root = state == pb::DATASET_STATE_REMOVED && &feed == root_.get();
    if ((has_ended || is_removed_root) &&
        co_await may_gain_events(session_.get_reader(), std::bind_front(&Session::check_dataset_copy, &session_),
                                 page.dataset(), feed.last_event)) {
      co_await clock.wait_for_notification(feed.changed, clock.get_deadline(kEndCheckInterval));
      continue;
    }
    if (is_removed_root) {
      co_return make_error(ErrorCode::kNotFound, "{} {} was removed", feed.has_children ? "proposal" : "dataset",
                           feed.path);
    }
    if (has_ended && page.dataset().parent_sequence() <= feed.entry_sequence && feed.running_child_count == 0) {
      CO_RETURN_IF_ERROR(check_ended_history(page.dataset(), feed.last_event));
      // A finished parent can gain datasets, and a finished dataset deletions and restores.
      if (had_running_child) continue;
      if (feed.children.empty() || std::exchange(has_polled_ended_children, true)) co_return state;
      for (const auto& [path, child] : feed.children) {
        if (!child->removal_sequence) start_child(*child);
      }
      continue;
    }
    if (feed.removal_sequence) continue;
    const Duration interval = std::max<Duration>(kMinIdlePollInterval, kIdlePollIntervalPerFeed * feed_count_);
    co_await clock.wait_for_notification(feed.changed,
                                         clock.get_deadline(&feed == root_.get() ? kMinIdlePollInterval : interval));
  }
}

Task<Status> ProposalFollower::apply_new_events(Feed& feed) {
  // A parent takes no slot, because it waits for its removed children.
  Semaphore::Permit slot;
  if (!feed.has_children) {
    ++waiting_feed_count_;
    slot = co_await active_slots_.acquire_permit();
    --waiting_feed_count_;
  }
  const auto visit_event = [&](pb::Event event) -> Task<Status> {
    if (event.sequence() < feed.visit_sequence) co_return Status{};
    feed.visit_sequence = event.sequence() + 1;
    co_return co_await visitor_(feed.path, std::move(event));
  };
  CO_ASSIGN_OR_RETURN(const std::string local_path, get_relative_path(feed.path, root_->path));
  if (!directory_ || !feed.is_mirrored) {
    co_return to_status(co_await read_new_events(feed, feed.read_sequence, visit_event));
  }
  CO_ASSIGN_OR_RETURN(OutputDirectory directory, directory_->open_subdirectory(local_path));
  FileDescriptor lock;
  if (&feed != root_.get()) {
    CO_ASSIGN_OR_RETURN(lock, directory.lock_root());
  }
  DatasetMirror mirror(session_, pool_, std::move(directory), feed.path,
                       &feed == root_.get() ? root_mode_.get() : nullptr);
  feed.mirror = &mirror;
  const ScopeExit clear_mirror([&] { feed.mirror = nullptr; });
  co_return to_status(co_await mirror.mirror_events(
      std::bind_front(&ProposalFollower::read_new_events, this, std::ref(feed)), feed.read_sequence, visit_event));
}

Task<Result<pb::DatasetState>> ProposalFollower::read_new_events(Feed& feed, std::uint64_t from_sequence,
                                                                 Client::EventVisitor visitor) {
  Clock& clock = session_.get_clock();
  // A new mirror asks for the events since its checkpoint, which an earlier one of this process has applied.
  if (std::exchange(feed.has_read_events, true)) from_sequence = feed.read_sequence;
  for (Deadline idle_deadline = clock.get_deadline(kIdleTimeout);;) {
    CO_ASSIGN_OR_RETURN(auto page, co_await read_page(feed, from_sequence, kEventPageSize));
    const std::uint64_t last_sequence = get_last_readable_sequence(feed, page.dataset());
    for (pb::Event& event : *page.mutable_events()) {
      if (event.sequence() > last_sequence) break;
      feed.last_event = get_event_identity(event);
      // A replica site may have lacked the resumed event at the first read.
      if (is_replaced_event(feed.resumed_event, feed.last_event)) co_return make_replaced_history_error(feed.path);
      CO_RETURN_IF_ERROR(co_await dispatch_event(feed, std::move(event), visitor));
    }
    const std::uint64_t next_sequence = std::min(page.next_sequence(), last_sequence + 1);
    if (next_sequence > from_sequence) idle_deadline = clock.get_deadline(kIdleTimeout);
    from_sequence = std::max(from_sequence, next_sequence);
    feed.read_sequence = std::max(feed.read_sequence, from_sequence);
    if (from_sequence <= last_sequence) continue;
    if (page.dataset().state() != pb::DATASET_STATE_OPEN || feed.removal_sequence ||
        clock.get_time() >= idle_deadline || (!feed.has_children && waiting_feed_count_ > 0)) {
      co_return page.dataset().state();
    }
    co_await clock.sleep_for(kActivePollInterval);
  }
}

Task<Result<pb::ReadEvents::Response>> ProposalFollower::read_page(const Feed& feed, std::uint64_t from_sequence,
                                                                   std::uint32_t limit) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(feed.path);
  *request.mutable_expected_event() = feed.last_event;
  request.set_from_sequence(from_sequence);
  request.set_limit(limit);
  while (true) {
    Semaphore::Permit slot = co_await request_slots_.acquire_permit();
    auto page = co_await session_.get_reader().read_events(request);
    if (page.has_error(ErrorCode::kNotFound) || page.has_error(ErrorCode::kNotReplicated) ||
        page.has_error(ErrorCode::kPrimaryUnreachable)) {
      co_return pb::ReadEvents::Response();
    }
    if (page.is_ok() || !is_transient(page.get_error().code)) co_return page;
    slot.reset();
    co_await session_.get_clock().sleep_for(kRetryDelay);
  }
}

// A child runs only while its local directory exists.
Task<Status> ProposalFollower::dispatch_event(Feed& feed, pb::Event event, const Client::EventVisitor& visitor) {
  if (!feed.has_children || event.sequence() < feed.read_sequence) co_return co_await visitor(std::move(event));
  if (event.type() == pb::EVENT_TYPE_TRIMMED) {
    for (const auto& [path, child] : feed.children)
      CO_RETURN_IF_ERROR(co_await drain_removed_child(*child, UINT64_MAX));
  } else if (event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY && feed.children.contains(event.path())) {
    CO_RETURN_IF_ERROR(co_await drain_removed_child(*feed.children[event.path()], event.child_sequence()));
  }
  CO_RETURN_IF_ERROR(co_await visitor(event));
  if (event.type() != pb::EVENT_TYPE_MAKE_DIRECTORY || get_parent_path(event.path()) != feed.path) co_return Status{};
  std::unique_ptr<Feed>& child = feed.children[event.path()];
  if (child == nullptr) child = create_feed(event.path());
  child->parent = &feed;
  child->entry_sequence = event.sequence();
  child->removal_sequence.reset();
  child->has_read_events = false;
  child->is_abort_reported = false;
  child->is_mirrored = feed.mirror != nullptr && !feed.mirror->is_deletion_applied(event) &&
                       !is_superseded_path(get_base_name(event.path())) && !has_download_state_name(event.path());
  start_child(*child);
  co_return Status{};
}

void ProposalFollower::start_child(Feed& child) {
  if (child.task.get_task_count() > 0) return;
  ++child.parent->running_child_count;
  child.task.spawn_task(follow_child(child));
}

Task<void> ProposalFollower::follow_child(Feed& child) {
  ++feed_count_;
  const Result<pb::DatasetState> state = co_await follow_feed(child);
  --feed_count_;
  if (!state.is_ok()) result_.set_value(state);
  if (state.is_ok() && *state == pb::DATASET_STATE_ABORTED && !std::exchange(child.is_abort_reported, true)) {
    print_aborted_notice(child.path);
  }
  if (--child.parent->running_child_count == 0) child.parent->changed.notify_all();
}

Task<Status> ProposalFollower::drain_removed_child(Feed& child, std::uint64_t removal_sequence) {
  if (child.removal_sequence) co_return Status{};
  child.removal_sequence = removal_sequence;
  child.changed.notify_all();
  co_await child.task.join_tasks();
  // A finished dataset has had events since its task ended.
  CO_RETURN_IF_ERROR(co_await follow_feed(child));
  // A trimmed history does not say where the dataset ended, so its directory may be set aside with later files.
  if (directory_ && removal_sequence == UINT64_MAX) child.read_sequence = 1;
  co_return Status{};
}

}  // namespace paldera
