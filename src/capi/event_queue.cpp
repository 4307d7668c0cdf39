#include "capi/event_queue.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxEventCount = 1000;

}  // namespace

EventQueue::EventQueue(Client& client, std::string dataset_path, pb::EventIdentity last_event)
    : client_(client), dataset_path_(std::move(dataset_path)) {
  tasks_.spawn_task(follow_dataset(std::move(last_event)));
}

Task<void> EventQueue::follow_dataset(pb::EventIdentity last_event) {
  const auto queue_event = [this](pb::Event event) -> Task<Status> {
    while (events_.size() >= kMaxEventCount) co_await changed_.wait();
    // The outcome reports the end, also to a follower that starts after it.
    if (event.type() != pb::EVENT_TYPE_FINISHED && event.type() != pb::EVENT_TYPE_ABORTED) {
      events_.push_back(std::move(event));
    }
    changed_.notify_all();
    co_return Status{};
  };
  outcome_ = co_await client_.resume_dataset(dataset_path_, last_event, last_event.sequence() + 1, queue_event);
  changed_.notify_all();
}

Task<Result<EventQueue::Item>> EventQueue::read_item(Deadline deadline) {
  Clock& clock = client_.get_runtime().clock;
  while (events_.empty()) {
    if (outcome_) {
      CO_RETURN_IF_ERROR(*outcome_);
      co_return Item(**outcome_);
    }
    if (clock.get_time() >= deadline) co_return make_error(ErrorCode::kTimeout, "no new event in {}", dataset_path_);
    co_await clock.wait_for_notification(changed_, deadline);
  }
  Item item = std::move(events_.front());
  events_.pop_front();
  changed_.notify_all();
  co_return item;
}

}  // namespace paldera
