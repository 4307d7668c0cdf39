#include "capi/event_queue.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxEventCount = 1000;

// Only the event that created the file has its mark. If the key may not read that event, the entry has it too.
Task<Result<bool>> is_restored_file_incomplete(Client& client, std::string dataset_path, std::uint64_t file_id) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path);
  request.set_from_sequence(file_id);
  request.set_limit(1);
  CO_ASSIGN_OR_RETURN(const auto page, co_await client.read_events(std::move(request)));
  if (!page.events().empty() && page.events(0).sequence() == file_id) {
    co_return page.events(0).type() == pb::EVENT_TYPE_RECOVERED;
  }
  const auto reader = co_await client.open_file_by_id(std::move(dataset_path), file_id);
  if (!reader.is_ok() && is_transient(reader.get_error().code)) co_return reader.get_error();
  co_return reader.is_ok() && (*reader)->get_entry().is_incomplete();
}

}  // namespace

EventQueue::EventQueue(Client& client, std::string dataset_path, pb::EventIdentity last_event)
    : client_(client), dataset_path_(std::move(dataset_path)) {
  tasks_.spawn_task(follow_dataset(std::move(last_event)));
}

Task<void> EventQueue::follow_dataset(pb::EventIdentity last_event) {
  const auto queue_event = [this](pb::Event event) -> Task<Status> {
    if (event.type() == pb::EVENT_TYPE_RESTORE && is_file_event(event)) {
      CO_ASSIGN_OR_RETURN(const bool is_incomplete,
                          co_await is_restored_file_incomplete(client_, dataset_path_, event.file_id()));
      if (is_incomplete) event.set_type(pb::EVENT_TYPE_RECOVERED);
    }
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
