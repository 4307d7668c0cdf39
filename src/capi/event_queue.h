#pragma once

#include <deque>
#include <optional>
#include <variant>

#include "client/client.h"

namespace paldera {

// Follows a dataset in the background, for a caller that asks for one event at a time.
class EventQueue {
 public:
  // An event, or the state in which the dataset has ended. The restore of an incomplete file is EVENT_TYPE_RECOVERED.
  using Item = std::variant<pb::Event, pb::DatasetState>;

  // Starts after `last_event`.
  EventQueue(Client& client, std::string dataset_path, pb::EventIdentity last_event);

  // kTimeout at the deadline. The end of the dataset and any other error are repeated.
  Task<Result<Item>> read_item(Deadline deadline);

 private:
  Task<void> follow_dataset(pb::EventIdentity last_event);

  Client& client_;
  std::string dataset_path_;
  std::deque<pb::Event> events_;
  std::optional<Result<pb::DatasetState>> outcome_;
  Condition changed_;
  TaskGroup tasks_;
};

}  // namespace paldera
