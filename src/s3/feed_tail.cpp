#include "s3/feed_tail.h"

#include <algorithm>

#include "client/dataset_copy.h"
#include "s3/feed_format.h"
#include "s3/protocol_extensions.h"
#include "topology/event_identity.h"
#include "topology/purge_suspension.h"

namespace paldera::s3 {
namespace {

constexpr std::uint32_t kPageEventCount = 1000;
constexpr std::size_t kMaxTailBytes = kMiB;
constexpr std::size_t kBatchOverheadBytes = 512;
// Bounds the cost of a busy dataset: each follower gets at most one write per interval.
constexpr Duration kBatchInterval = 40ms;
constexpr Duration kLongPollDuration = 2s;
// No event announces a rollback of the replica site, so time bounds how long `remote_safe` is repeated.
constexpr Duration kRemoteSafeLifetime = 1s;
constexpr Duration kMissingDatasetInterval = 50ms;

// A dataset that is made again has no event for that, so a tail keeps the state `removed` until its long poll ends.
bool has_outdated_end(const pb::Dataset& tail_dataset, const pb::Dataset& present_dataset) {
  return tail_dataset.state() != pb::DATASET_STATE_OPEN &&
         (tail_dataset.state() != present_dataset.state() ||
          tail_dataset.last_sequence() != present_dataset.last_sequence());
}

}  // namespace

std::uint64_t FeedBatch::get_memory_bytes() const {
  return text.size() + items.capacity() * sizeof(Item) + dataset.ByteSizeLong() + kBatchOverheadBytes;
}

Result<pb::EventIdentity> parse_expected_event(const Call& call) {
  ASSIGN_OR_RETURN(const std::uint64_t sequence, call.parse_number(kExpectedSequenceParameter, 0));
  ASSIGN_OR_RETURN(const std::uint64_t time_unix_ns, call.parse_number(kExpectedTimeParameter, 0));
  return make_event_identity(sequence, static_cast<std::int64_t>(time_unix_ns));
}

Task<Result<std::shared_ptr<FeedBatch>>> read_feed_batch(Client& client, std::string dataset_path,
                                                         std::uint64_t from_sequence, Duration wait_duration,
                                                         pb::EventIdentity expected_event) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(from_sequence);
  request.set_limit(from_sequence == kEndOfFeed ? 0 : kPageEventCount);
  *request.mutable_expected_event() = std::move(expected_event);
  request.set_wait_ns(wait_duration.count());
  request.set_includes_remote_safety(true);
  const auto response = co_await client.read_local_events(std::move(request));
  auto batch = std::make_shared<FeedBatch>(FeedBatch{from_sequence, from_sequence});
  if (response.has_error(ErrorCode::kNotFound)) co_return batch;
  CO_RETURN_IF_ERROR(response);
  batch->next_sequence = std::max(from_sequence, response->next_sequence());
  batch->dataset = response->dataset();
  batch->previous_event = response->previous_event();
  std::string text;
  for (int index = 0; const pb::Event& event : response->events()) {
    const std::size_t offset = text.size();
    const bool is_remote_safe = index < response->is_remote_safe_size() && response->is_remote_safe(index++);
    if (is_remote_safe) batch->expiry_time = client.get_runtime().clock.get_deadline(kRemoteSafeLifetime);
    text += format_event_message(event, dataset_path, is_remote_safe);
    batch->items.push_back({event.sequence(), is_file_event(event), offset, text.size() - offset});
  }
  batch->text = Buffer::copy_from(text);
  co_return batch;
}

FeedTail::FeedTail(const Call& call, const FeedBatch& end)
    : gateway_(call.gateway),
      session_(call.session),
      dataset_path_(call.get_path()),
      dataset_(end.dataset),
      next_sequence_(dataset_.last_sequence() + 1),
      previous_event_(end.previous_event) {
  tasks_.spawn_task(read_batches());
  tasks_.spawn_task(track_primary());
}

std::shared_ptr<const FeedBatch> FeedTail::find_batch(std::uint64_t sequence) const {
  const auto found = std::ranges::upper_bound(batches_, sequence, {}, &FeedBatch::next_sequence);
  if (found == batches_.end() || (*found)->first_sequence > sequence) return nullptr;
  return gateway_.clock.get_time() < (*found)->expiry_time ? *found : nullptr;
}

std::optional<std::uint64_t> FeedTail::get_primary_last_sequence() const {
  const pb::ClusterMap& map = session_->client->get_view().get_map();
  if (map.role() == pb::SITE_ROLE_REPLICA) return primary_last_sequence_;
  // The other site may have a dataset that this one lacks.
  if (dataset_.path().empty() && (has_interrupted_datasets(map) || map.role() == pb::SITE_ROLE_FENCED))
    return std::nullopt;
  return check_no_events_lost(dataset_).is_ok() ? std::optional(dataset_.last_sequence()) : std::nullopt;
}

// Without memory for `batch`, its followers read the events from the shard.
void FeedTail::keep_batch(std::shared_ptr<FeedBatch> batch) {
  const std::uint64_t batch_bytes = batch->get_memory_bytes();
  while (true) {
    if (size_bytes_ + batch_bytes <= kMaxTailBytes) {
      batch->permit = gateway_.budgets.feed_tails.try_acquire_permit(dataset_path_, batch_bytes);
    }
    if (batch->permit) break;
    if (batches_.empty()) return;
    size_bytes_ -= batches_.front()->get_memory_bytes();
    batches_.pop_front();
  }
  size_bytes_ += batch_bytes;
  batches_.push_back(std::move(batch));
}

Task<void> FeedTail::read_batches() {
  Clock& clock = gateway_.clock;
  while (!has_failed_) {
    const TimePoint start_time = clock.get_time();
    auto batch =
        co_await read_feed_batch(*session_->client, dataset_path_, next_sequence_, kLongPollDuration, previous_event_);
    has_failed_ =
        batch.is_ok() ? (*batch)->dataset.last_sequence() + 1 < next_sequence_ : !is_transient(batch.get_error().code);
    const bool has_advanced = batch.is_ok() && (*batch)->next_sequence > next_sequence_;
    if (batch.is_ok()) dataset_ = (*batch)->dataset;
    if (has_advanced) {
      next_sequence_ = (*batch)->next_sequence;
      previous_event_ = (*batch)->previous_event;
      keep_batch(*std::move(batch));
    }
    changed_.notify_all();
    if (has_advanced && next_sequence_ <= dataset_.last_sequence()) continue;
    co_await clock.sleep_until(start_time + (has_advanced ? kBatchInterval : kMissingDatasetInterval));
  }
}

Task<void> FeedTail::track_primary() {
  const ClusterView& view = session_->client->get_view();
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  while (true) {
    if (view.get_map().role() != pb::SITE_ROLE_REPLICA) {
      primary_last_sequence_.reset();
      co_await gateway_.clock.sleep_for(kLongPollDuration);
      continue;
    }
    std::optional<std::uint64_t> last_sequence;
    const auto primary =
        co_await gateway_.sessions.open_primary_session(gateway_.server_credentials, view.get_map().peer());
    if (primary.is_ok()) {
      const auto response = co_await (*primary)->client->read_events(request);
      if (response.is_ok() && check_no_events_lost(response->dataset()).is_ok())
        last_sequence = response->dataset().last_sequence();
      if (response.has_error(ErrorCode::kNotFound)) last_sequence = 0;
    }
    primary_last_sequence_ = last_sequence;
    co_await gateway_.clock.sleep_for(kLongPollDuration);
  }
}

std::shared_ptr<FeedTail> FeedTails::open_tail(const Call& call, const FeedBatch& end) {
  std::erase_if(tails_, [](const auto& item) { return item.second.expired(); });
  const bool reads_dataset = call.check_permission(pb::PERMISSION_READ).is_ok();
  std::weak_ptr<FeedTail>& slot = tails_[{call.get_path(), reads_dataset ? "" : call.authorization.access_key}];
  std::shared_ptr<FeedTail> tail = slot.lock();
  if (!tail || tail->has_failed() || has_outdated_end(tail->get_dataset(), end.dataset)) {
    slot = tail = std::make_shared<FeedTail>(call, end);
  }
  return tail;
}

}  // namespace paldera::s3
