#include <algorithm>

#include "base/path.h"
#include "client/dataset_copy.h"
#include "client/dataset_end.h"
#include "s3/feed_format.h"
#include "s3/feed_tail.h"
#include "s3/heartbeats.h"
#include "s3/operations.h"
#include "s3/protocol_extensions.h"
#include "s3/remote_safe_wait.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"

namespace paldera::s3 {
namespace {

constexpr Duration kHeartbeatInterval = 2s;
constexpr Duration kHistoryCheckInterval = 50ms;
// A follower of the newest file looks back over at most this many events.
constexpr std::uint64_t kNewestWindow = 1000;
// A page of events and its text.
constexpr std::uint64_t kMaxBatchBytes = 8 * kMiB;
constexpr std::uint64_t kMaxWaitMilliseconds = 7ULL * 24 * 3600 * 1000;

void start_event_stream(http::Exchange& exchange) {
  exchange.start_response(
      {200, {{"Content-Type", "text/event-stream"}, {"Cache-Control", "no-store"}, {"X-Accel-Buffering", "no"}}},
      std::nullopt);
}

Task<Status> send_message(http::Exchange& exchange, std::string_view message) {
  return exchange.write_body({Buffer::copy_from(message)});
}

// An error before the first message is an ordinary S3 error response.
Task<Status> end_event_stream(http::Exchange& exchange, Result<std::string> state) {
  if (!state.is_ok() && !exchange.has_sent_header()) co_return state.get_error();
  CO_RETURN_IF_ERROR(co_await send_message(
      exchange, state.is_ok() ? format_end_message(*state) : format_error_message(state.get_error())));
  co_return co_await exchange.finish_response();
}

struct FeedOptions {
  std::uint64_t from_sequence = 1;
  std::uint64_t file_interval = 1;  // Of the file events, only those whose sequence number is a multiple of it.
  bool is_newest_only = false;
  pb::EventIdentity expected_event;
};

Result<FeedOptions> parse_feed_options(const Call& call) {
  FeedOptions options{.is_newest_only = call.get_parameters().has_field("newest")};
  ASSIGN_OR_RETURN(options.from_sequence, call.parse_number("from", 1));
  ASSIGN_OR_RETURN(options.file_interval, call.parse_number("every", 1));
  ASSIGN_OR_RETURN(options.expected_event, parse_expected_event(call));
  if (options.file_interval == 0) return Error{ErrorCode::kInvalidArgument, "every must be at least 1"};
  bool has_expected_time = call.get_parameters().has_field(kExpectedTimeParameter);
  if (const std::optional<std::string_view> text = call.get_fields().find_value("last-event-id")) {
    const bool is_bare_number = text->find('-') == std::string_view::npos;
    ASSIGN_OR_RETURN(const pb::EventIdentity last_event,
                     parse_event_id(std::string(*text) + (is_bare_number ? "-0" : "")));
    options.from_sequence = last_event.sequence() + 1;
    if (!is_bare_number) options.expected_event = last_event;
    has_expected_time = has_expected_time || !is_bare_number;
  }
  // The command line checks its own options, and its mirror resumes from a checkpoint that it has verified.
  const bool accepts_any_history =
      call.get_parameters().has_field(kAnyHistoryParameter) || call.get_fields().has_field(kEntryField);
  if (options.from_sequence > 1 && !accepts_any_history &&
      !(has_expected_time && options.expected_event.sequence() >= options.from_sequence - 1)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a rollback can give sequence number {} to another event; send the last event's id in "
                      "Last-Event-ID, or add the parameter {}",
                      options.from_sequence, kAnyHistoryParameter);
  }
  options.from_sequence = std::max<std::uint64_t>(options.from_sequence, 1);
  return options;
}

class Follower {
 public:
  Follower(Call& call, FeedOptions options)
      : call_(call),
        clock_(call.gateway.clock),
        options_(std::move(options)),
        next_sequence_(options_.from_sequence),
        previous_event_(options_.expected_event) {}

  // Returns the dataset's final state.
  Task<Result<std::string>> send_events() {
    while (true) {
      // The check of previous_event_ is repeated once a replica site has reached its sequence number.
      if (!tail_ || tail_->has_failed() ||
          (!is_history_checked_ && tail_->get_next_sequence() > previous_event_.sequence())) {
        CO_RETURN_IF_ERROR(co_await open_tail());
        continue;
      }
      CO_RETURN_IF_ERROR(co_await call_.gateway.sessions.validate_session(*call_.session));
      const pb::Dataset& dataset = tail_->get_dataset();
      if (clock_.get_time() >= heartbeat_time_) {
        CO_RETURN_IF_ERROR(co_await send_heartbeat());
      } else if (next_sequence_ < tail_->get_next_sequence()) {
        CO_RETURN_IF_ERROR(co_await send_next_batch());
      } else if (!newest_message_.empty()) {
        CO_RETURN_IF_ERROR(co_await call_.exchange.write_body({std::exchange(newest_message_, {})}));
      } else if (dataset.state() != pb::DATASET_STATE_OPEN && next_sequence_ > dataset.last_sequence()) {
        CO_ASSIGN_OR_RETURN(const std::optional<std::string> state,
                            co_await run_with_heartbeats(clock_, confirm_end(dataset), heartbeat_time_,
                                                         [this] { return send_heartbeat(); }));
        if (state) co_return *state;
      } else {
        co_await clock_.wait_for_notification(tail_->get_change_condition(), heartbeat_time_);
      }
    }
  }

 private:
  Task<Status> send_heartbeat() {
    heartbeat_time_ = clock_.get_deadline(kHeartbeatInterval);
    CO_RETURN_IF_ERROR(co_await call_.gateway.sessions.validate_session(*call_.session));
    // A failed tail keeps its last state, which may call events remote-safe that no longer are.
    if (tail_->has_failed()) co_return co_await send_message(call_.exchange, ":\n\n");
    co_return co_await send_message(call_.exchange, format_heartbeat_message(tail_->get_dataset(), next_sequence_,
                                                                             tail_->get_primary_last_sequence()));
  }

  // Returns the state for the end message, or nothing if the feed must continue.
  Task<Result<std::optional<std::string>>> confirm_end(pb::Dataset dataset) {
    Client& client = call_.get_client();
    if (call_.get_site_role() == pb::SITE_ROLE_REPLICA &&
        co_await may_gain_events(client, std::bind_front(check_dataset_copy, std::ref(client)), dataset,
                                 previous_event_)) {
      co_await clock_.sleep_for(kEndCheckInterval);
      co_return std::nullopt;
    }
    CO_RETURN_IF_ERROR(check_ended_history(dataset, previous_event_));
    co_return std::optional<std::string>(dataset.state() == pb::DATASET_STATE_FINISHED  ? "finished"
                                         : dataset.state() == pb::DATASET_STATE_ABORTED ? "aborted"
                                                                                        : "removed");
  }

  // The shard checks the key's grant in this read, which returns no event.
  Task<Status> open_tail() {
    // Any grant permits a read at kEndOfFeed, so a key without the read grant on the dataset must pass another one.
    if (!call_.check_permission(pb::PERMISSION_READ).is_ok()) {
      CO_RETURN_IF_ERROR(co_await read_feed_batch(call_.get_client(), call_.get_path(), kEndOfFeed - 1, 0s, {}));
    }
    CO_ASSIGN_OR_RETURN(const auto batch, co_await read_feed_batch(call_.get_client(), call_.get_path(), kEndOfFeed, 0s,
                                                                   previous_event_));
    is_history_checked_ = batch->dataset.last_sequence() >= previous_event_.sequence();
    tail_ = call_.gateway.feed_tails.open_tail(call_, *batch);
    // A tail that is ahead of this read has advanced since, or is about to fail.
    if (!is_history_checked_) co_await clock_.sleep_for(kHistoryCheckInterval);
    co_return Status{};
  }

  Task<Result<std::shared_ptr<FeedBatch>>> read_past_batch() {
    KeySession& session = *call_.session;
    const Semaphore::Permit permit = co_await session.listings.acquire_permit();
    FairBudget::Permit memory =
        co_await call_.gateway.budgets.transfers.reads.acquire_permit(session.credentials.access_key, kMaxBatchBytes);
    CO_ASSIGN_OR_RETURN(
        auto batch, co_await read_feed_batch(*session.client, call_.get_path(), next_sequence_, 0s, previous_event_));
    memory.shrink_to(batch->get_memory_bytes());
    batch->permit = std::move(memory);
    co_await session.pace_items(KeySession::kItemsPerRequest + batch->items.size());
    co_return batch;
  }

  Task<Status> send_next_batch() {
    if (options_.is_newest_only && tail_->get_next_sequence() - next_sequence_ > kNewestWindow) {
      next_sequence_ = tail_->get_next_sequence() - kNewestWindow;
    }
    std::shared_ptr<const FeedBatch> batch = tail_->find_batch(next_sequence_);
    if (!batch) {
      // A client that hears nothing reconnects at the end of the key's queue, and would never get its turn.
      CO_ASSIGN_OR_RETURN(batch, co_await run_with_heartbeats(clock_, read_past_batch(), heartbeat_time_,
                                                              [this] { return send_heartbeat(); }));
    }
    BufferList messages = select_messages(*batch);
    next_sequence_ = batch->next_sequence;
    advance_expected_event(previous_event_, batch->previous_event);
    if (messages.empty()) co_return Status{};
    co_return co_await call_.exchange.write_body(std::move(messages));
  }

  BufferList select_messages(const FeedBatch& batch) {
    const auto first = std::ranges::lower_bound(batch.items, next_sequence_, {}, &FeedBatch::Item::sequence);
    if (first == batch.items.end()) return {};
    if (!options_.is_newest_only && options_.file_interval == 1) {
      return {batch.text.get_slice(first->offset, batch.text.size() - first->offset)};
    }
    BufferList messages;
    for (const FeedBatch::Item& item : std::span(first, batch.items.end())) {
      if (item.is_file && item.sequence % options_.file_interval == 0) {
        messages.push_back(batch.text.get_slice(item.offset, item.size));
      }
    }
    if (messages.empty()) return {};
    if (!options_.is_newest_only) return messages;
    newest_message_ = Buffer::copy_from(ByteSpan(messages.back()));
    return {};
  }

  Call& call_;
  Clock& clock_;
  FeedOptions options_;
  std::uint64_t next_sequence_;
  pb::EventIdentity previous_event_;
  bool is_history_checked_ = false;  // The history that tail_ reads has previous_event_.
  std::shared_ptr<FeedTail> tail_;
  TimePoint heartbeat_time_;
  Buffer newest_message_;  // Sent when the follower has reached the end of the tail.
};

}  // namespace

Task<Status> stream_feed(Call& call) {
  CO_ASSIGN_OR_RETURN(const FeedOptions options, parse_feed_options(call));
  start_event_stream(call.exchange);
  Follower follower(call, options);
  co_return co_await end_event_stream(call.exchange, co_await follower.send_events());
}

Task<Status> wait_until_remote_safe(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t timeout_ms, call.parse_number("timeout-ms", kMaxWaitMilliseconds));
  Clock& clock = call.gateway.clock;
  const Deadline deadline = clock.get_deadline(std::chrono::milliseconds(std::min(timeout_ms, kMaxWaitMilliseconds)));
  FairBudget::Permit permit;
  if (get_path_depth(call.get_path()) < get_dataset_depth(call.get_client().get_settings(), call.get_path())) {
    permit = call.gateway.budgets.multi_dataset_waits.try_acquire_permit(call.authorization.access_key);
    if (!permit) co_return Error{kSlowDown, "too many waits for directories of datasets are in progress"};
  }
  start_event_stream(call.exchange);
  std::optional<Status> status;
  std::string unsent_messages;
  Condition changed;
  RemoteSafeWait wait(call, deadline, [&](const pb::PendingEvents::Target& event) {
    if (!call.get_parameters().has_field(kAwaitedEventsParameter)) return;
    unsent_messages += format_awaited_message(event);
    changed.notify_all();
  });
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    status = co_await wait.wait_for_request();
    changed.notify_all();
  });
  while (!status || !unsent_messages.empty()) {
    if (unsent_messages.empty()) co_await clock.wait_for_notification(changed, clock.get_deadline(kHeartbeatInterval));
    if (status && unsent_messages.empty()) break;
    // The comment keeps proxies from closing the connection, and reveals a client that has gone.
    const std::string text = unsent_messages.empty() ? ":\n\n" : std::exchange(unsent_messages, {});
    CO_RETURN_IF_ERROR(co_await send_message(call.exchange, text));
  }
  // The expiry of the timeout is an outcome, unlike a timeout of the site, which a client retries.
  if (status->has_error(ErrorCode::kTimeout) && clock.get_time() >= deadline) {
    co_return co_await end_event_stream(call.exchange, "timeout");
  }
  co_return co_await end_event_stream(call.exchange,
                                      status->is_ok() ? Result<std::string>("remote_safe") : status->get_error());
}

}  // namespace paldera::s3
