#include "io/etcd_coordinator.h"

#include <algorithm>

#include "io/base64.h"
#include "io/etcd_value.h"

namespace paldera {
namespace {

using nlohmann::json;

constexpr std::size_t kMaxBatchKeyCount = 128;  // etcd's limit on the operations of a transaction.
constexpr std::size_t kMaxBatchSwapCount = 64;  // Nested transactions count towards the same limit.
constexpr std::size_t kMaxBatchValueBytes = 256 * kKiB;
// A batch that etcd has dropped delays the next one by this much at most.
constexpr Duration kMaxSwapBatchWait = 50ms;
// A takeover waits for its swaps, so a silent member must not delay their confirmation.
constexpr std::size_t kSwapReadBackCount = 2;

// The first key after all that start with `prefix`. To etcd, "\0" as an end means no limit.
std::string get_prefix_end(std::string prefix) {
  while (prefix.ends_with('\xff')) prefix.pop_back();
  if (prefix.empty()) return {'\0'};
  ++prefix.back();
  return prefix;
}

const json& get_first_element(const json& object, const char* field) {
  static const json kNull;
  const json& array = get_json_field(object, field);
  return array.is_array() && !array.empty() ? array.front() : kNull;
}

Error make_conflict_error(const std::string& key, std::int64_t expected_revision) {
  return make_error(ErrorCode::kConflict, "etcd key '{}' does not have revision {}", key, expected_revision);
}

}  // namespace

struct EtcdCoordinator::ReadBatch {
  std::vector<std::string> keys;
  Deadline deadline;  // The latest of its callers'.
  std::optional<Result<EtcdAnswer>> answer;
  Condition replied;
};

struct EtcdCoordinator::Swap {
  std::string key;
  std::int64_t expected_revision = 0;
  std::string stored_value;
  Deadline deadline;
  std::optional<Status> batch_status;
  // These two are valid once the batch has succeeded.
  CoordinatorEntry entry;  // What the key stored after the batch.
  bool was_sent_twice = false;
  Condition replied;
  // Swaps of the same key and revision, which are not sent: whatever the outcome of this one, they would conflict.
  Swaps duplicates;
};

EtcdCoordinator::EtcdCoordinator(EtcdClient& client, Runtime runtime) : client_(client), runtime_(runtime) {
  tasks_.spawn_task(send_read_batches());
  tasks_.spawn_task(send_swap_batches());
}

Task<void> EtcdCoordinator::send_read_batches() {
  while (true) {
    while (unsent_batches_.empty()) co_await batch_added_.wait();
    const std::shared_ptr<ReadBatch> batch = std::move(unsent_batches_.front());
    unsent_batches_.pop_front();
    if (batch.use_count() == 1) continue;  // Every caller has left.
    json ranges;
    for (const std::string& key : batch->keys) ranges.emplace_back()["key"] = encode_base64(key);
    batch->answer = co_await agreement_.read_ranges(std::move(ranges), batch->deadline);
    batch->replied.notify_all();
  }
}

Task<Result<CoordinatorEntry>> EtcdCoordinator::get_entry(std::string key, Deadline deadline) {
  if (unsent_batches_.empty() || unsent_batches_.back()->keys.size() == kMaxBatchKeyCount) {
    std::erase_if(unsent_batches_, [](const auto& batch) { return batch.use_count() == 1; });
    unsent_batches_.push_back(std::make_shared<ReadBatch>());
    batch_added_.notify_all();
  }
  const std::shared_ptr<ReadBatch> batch = unsent_batches_.back();
  const std::size_t index = std::ranges::find(batch->keys, key) - batch->keys.begin();
  if (index == batch->keys.size()) batch->keys.push_back(key);
  batch->deadline = std::max(batch->deadline, deadline);
  co_await runtime_.clock.wait_for_notification(batch->replied, deadline);
  if (!batch->answer) co_return make_error(ErrorCode::kTimeout, "etcd did not answer a read of key '{}'", key);
  CO_RETURN_IF_ERROR(*batch->answer);
  const std::vector<CoordinatorEntry>& entries = (**batch->answer)[index];
  if (entries.empty()) co_return CoordinatorEntry{.key = std::move(key)};
  co_return decode_etcd_value(entries.front());
}

Task<Result<std::vector<CoordinatorEntry>>> EtcdCoordinator::list_entries(std::string prefix, Deadline deadline) {
  return list_changed_entries(std::move(prefix), 0, deadline);
}

Task<Result<std::vector<CoordinatorEntry>>> EtcdCoordinator::list_changed_entries(std::string prefix,
                                                                                  std::int64_t known_revision,
                                                                                  Deadline deadline) {
  json ranges;
  ranges[0] = {{"key", encode_base64(prefix.empty() ? std::string{'\0'} : prefix)},
               {"range_end", encode_base64(get_prefix_end(prefix))}};
  if (known_revision != 0) ranges[0]["min_mod_revision"] = known_revision + 1;
  CO_ASSIGN_OR_RETURN(EtcdAnswer answer, co_await agreement_.read_ranges(std::move(ranges), deadline));
  for (CoordinatorEntry& entry : answer.front()) {
    CO_ASSIGN_OR_RETURN(entry, decode_etcd_value(std::move(entry)));
  }
  co_return std::move(answer.front());
}

// Skips the swaps whose callers have left. etcd refuses a transaction that writes one key twice.
EtcdCoordinator::Swaps EtcdCoordinator::take_swap_batch() {
  Swaps swaps;
  std::size_t value_bytes = 0;
  for (; !unsent_swaps_.empty() && swaps.size() < kMaxBatchSwapCount; unsent_swaps_.pop_front()) {
    std::shared_ptr<Swap> swap = unsent_swaps_.front().lock();
    if (!swap) continue;
    const auto same_key = std::ranges::find(swaps, swap->key, &Swap::key);
    const bool has_key = same_key != swaps.end();
    if (has_key && (*same_key)->expected_revision == swap->expected_revision) {
      (*same_key)->duplicates.push_back(std::move(swap));
      continue;
    }
    value_bytes += swap->stored_value.size();
    if (has_key || (!swaps.empty() && value_bytes > kMaxBatchValueBytes)) break;
    swaps.push_back(std::move(swap));
  }
  return swaps;
}

Task<void> EtcdCoordinator::send_swap_batches() {
  while (true) {
    while (unsent_swaps_.empty()) co_await swap_added_.wait();
    // The swaps that arrive during an election then share one request.
    co_await client_.wait_for_search_end();
    Swaps swaps = take_swap_batch();
    if (swaps.empty()) continue;
    tasks_.spawn_task(send_swaps(std::move(swaps)));
    co_await runtime_.clock.wait_for_notification(swaps_replied_, runtime_.clock.get_deadline(kMaxSwapBatchWait));
  }
}

Task<void> EtcdCoordinator::send_swaps(Swaps swaps) {
  const Status status = co_await execute_swaps(swaps);
  for (const std::shared_ptr<Swap>& swap : swaps) {
    swap->batch_status = status;
    swap->replied.notify_all();
    for (const std::shared_ptr<Swap>& duplicate : swap->duplicates) {
      duplicate->batch_status = status.is_ok() ? make_conflict_error(swap->key, swap->expected_revision) : status;
      duplicate->replied.notify_all();
    }
  }
  swaps_replied_.notify_all();
}

Task<Status> EtcdCoordinator::execute_swaps(const Swaps& swaps) {
  json request;
  json ranges;
  Deadline deadline{};
  for (const std::shared_ptr<Swap>& swap : swaps) {
    const std::string key = encode_base64(swap->key);
    json& transaction = request["success"].emplace_back()["request_txn"];
    transaction["compare"][0] = {
        {"key", key}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", swap->expected_revision}};
    transaction["success"][0]["request_put"] = {{"key", key}, {"value", encode_base64(swap->stored_value)}};
    transaction["failure"][0]["request_range"]["key"] = key;
    ranges.emplace_back()["key"] = key;
    deadline = std::max(deadline, swap->deadline);
  }
  CO_ASSIGN_OR_RETURN(const EtcdReply reply,
                      co_await client_.call_cluster(kEtcdTransactionTarget, std::move(request), deadline));
  const json& responses = get_json_field(reply.body, "responses");
  if (!responses.is_array() || responses.size() != swaps.size()) {
    co_return make_error(ErrorCode::kUnavailable, "etcd answered {} of {} changes", responses.size(), swaps.size());
  }
  const std::int64_t revision = get_json_integer(get_json_field(reply.body, "header"), "revision");
  EtcdAnswer answer;
  for (std::size_t index = 0; index < swaps.size(); ++index) {
    Swap& swap = *swaps[index];
    const json& outcome = get_json_field(responses[index], "response_txn");
    answer.push_back(parse_etcd_range(get_first_element(outcome, "responses")));
    if (get_json_flag(outcome, "succeeded")) answer.back().push_back({swap.key, swap.stored_value, revision});
    if (!answer.back().empty()) swap.entry = answer.back().front();
    swap.was_sent_twice = reply.was_sent_twice;
  }
  co_return co_await agreement_.confirm_answer(std::move(ranges), reply, answer, kSwapReadBackCount, deadline);
}

// Another copy of the request may have succeeded first. Walks the key's history back to the write that replaced the
// expected revision.
Task<Result<std::int64_t>> EtcdCoordinator::find_own_write(const Swap& swap) {
  for (CoordinatorEntry entry = swap.entry;;) {
    if (entry.value == swap.stored_value) co_return entry.revision;
    if (!swap.was_sent_twice || entry.revision <= swap.expected_revision) {
      co_return make_conflict_error(swap.key, swap.expected_revision);
    }
    json ranges;
    ranges[0] = {{"key", encode_base64(swap.key)}, {"revision", entry.revision - 1}};
    const Result<EtcdAnswer> answer = co_await agreement_.read_ranges(std::move(ranges), swap.deadline);
    if (!answer.is_ok()) {
      co_return make_error(ErrorCode::kTimeout, "the outcome of a change to etcd key '{}' is unknown: {}", swap.key,
                           answer.get_error().message);
    }
    entry = answer->front().empty() ? CoordinatorEntry() : answer->front().front();
  }
}

Task<Result<std::int64_t>> EtcdCoordinator::compare_and_swap(std::string key, std::int64_t expected_revision,
                                                             std::string value, Deadline deadline) {
  const auto swap =
      std::make_shared<Swap>(key, expected_revision, encode_etcd_value(key, value, runtime_.random), deadline);
  while (!unsent_swaps_.empty() && unsent_swaps_.front().expired()) unsent_swaps_.pop_front();
  unsent_swaps_.push_back(swap);
  swap_added_.notify_all();
  co_await runtime_.clock.wait_for_notification(swap->replied, deadline);
  if (!swap->batch_status) co_return make_error(ErrorCode::kTimeout, "etcd did not answer a change of key '{}'", key);
  CO_RETURN_IF_ERROR(*swap->batch_status);
  co_return co_await find_own_write(*swap);
}

}  // namespace paldera
