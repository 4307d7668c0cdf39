#include "repair/repair_scheduler.h"

#include <algorithm>

#include "rpc/conversions.h"

namespace paldera {
namespace {

// Waiting segments that one call examines before it concludes that the disks are busy.
constexpr int kLookaheadCount = 128;
constexpr int kMaxBackoffDoublings = 5;
// A task suspends less urgent ones for this long at most, and not after more failures of its segment than these.
constexpr Duration kMaxPrecedenceDuration = 1min;
constexpr int kMaxPrecedenceFailureCount = 2;

}  // namespace

RepairScheduler::RepairScheduler(const RepairOptions& options)
    : options_(options),
      resources_(options.parity_chunk_count),
      queues_(std::size_t{options.parity_chunk_count} * options.parity_chunk_count),
      precedence_ends_(options.parity_chunk_count),
      retry_precedence_ends_(options.parity_chunk_count) {}

void RepairScheduler::set_grace_period(Duration grace_period) {
  if (std::exchange(options_.grace_period, grace_period) != grace_period) start_sort();
}

void RepairScheduler::update_health(const std::vector<ServerHealth>& servers) {
  if (!resources_.update_health(servers)) return;
  std::erase_if(tasks_, [&](const auto& element) {
    const auto& [task_id, task] = element;
    if (resources_.get_device_server(task.device_indexes.back()).state != pb::SERVER_STATE_DOWN) return false;
    add_task_load(task, -1);
    precedence_ends_[task.priority].erase(task_id);
    const auto position = entries_.find(task.segment_id);
    if (position != entries_.end() && position->second.task_id == task_id) position->second.task_id = 0;
    return true;
  });
  start_sort();
}

void RepairScheduler::update_domains(const FailureDomains& domains) {
  if (resources_.update_domains(domains)) start_sort();
}

void RepairScheduler::update_segment(const pb::Segment& segment, TimePoint now) {
  const SegmentId segment_id{segment.segment_id()};
  const std::uint32_t chunk_count = options_.data_chunk_count + options_.parity_chunk_count;
  if ((segment.is_sealed() && segment.length() == 0) || std::cmp_not_equal(segment.chunks_size(), chunk_count)) {
    remove_segment(segment_id);
    return;
  }
  const std::size_t previous_count = entries_.size();
  const auto position = entries_.try_emplace(insertion_hint_, segment_id);
  const bool is_new = entries_.size() != previous_count;
  insertion_hint_ = std::next(position);
  Entry& entry = position->second;
  if (is_new) {
    entry.segment_id = segment_id;
    entry.segment.chunks.resize(chunk_count);
    ++shard_segment_counts_[get_segment_shard(segment_id)];
  }
  set_assessment(entry, entry.assessment, segment.length());
  for (int index = 0; index < segment.chunks_size(); ++index) {
    const pb::ChunkLocation& location = segment.chunks(index);
    merge_location(entry.segment.chunks[index], location);
    // An earlier manager started this attempt.
    if (is_new && location.repair_server_id() != 0) {
      entry.segment.running_destination = ServerId{location.repair_server_id()};
      entry.segment.preferred_index = index;
    }
  }
  classify_entry(position, now);
}

void RepairScheduler::remove_segment(SegmentId segment_id) {
  if (const auto position = entries_.find(segment_id); position != entries_.end()) erase_entry(position);
}

void RepairScheduler::merge_location(TrackedChunk& chunk, const pb::ChunkLocation& location) {
  if (location.generation() < chunk.generation) return;
  chunk.generation = location.generation();
  chunk.is_damaged = location.is_damaged() ? 1 : 0;
  chunk.device_index =
      resources_.get_device_index(ServerId{location.server_id()}, DeviceId{location.device_id()}, location.tier());
}

void RepairScheduler::set_assessment(Entry& entry, SegmentAssessment assessment, std::uint64_t length) {
  add_to_counters(entry, -1);
  entry.assessment = assessment;
  entry.segment.length = length;
  add_to_counters(entry, 1);
}

void RepairScheduler::add_to_counters(const Entry& entry, std::int64_t count) {
  const SegmentAssessment& assessment = entry.assessment;
  if (assessment.condition == SegmentCondition::kHealthy) return;
  const auto add_count = [count](std::map<int, std::uint64_t>& counts, int margin) {
    if ((counts[margin] += count) == 0) counts.erase(margin);
  };
  add_count(counters_.segments_by_margin, assessment.margin);
  add_count(counters_.segments_by_host_margin, assessment.host_margin);
  add_count(counters_.segments_by_rack_margin, assessment.rack_margin);
  if (assessment.condition == SegmentCondition::kBlocked ||
      (assessment.condition == SegmentCondition::kRepairable && entry.was_refused)) {
    counters_.blocked_segment_count += count;
  }
  if (assessment.condition == SegmentCondition::kLost) counters_.lost_segment_count += count;
  counters_.remaining_bytes += count * assessment.missing_count * entry.segment.length;
}

void RepairScheduler::classify_entry(EntryMap::iterator position, TimePoint now) {
  Entry& entry = position->second;
  const SegmentAssessment assessment = assess_segment(options_, resources_, entry.segment, now);
  if (assessment.condition == SegmentCondition::kHealthy) {
    erase_entry(position);
    return;
  }
  const SegmentAssessment previous = entry.assessment;
  if (assessment != previous) set_assessment(entry, assessment, entry.segment.length);

  if (assessment.missing_count > previous.missing_count) entry.is_backing_off = false;
  if (entry.task_id != 0) update_running_task(entry, previous);
  // A lost segment gets a few attempts after each change, so that one which is not decodable costs a bounded effort.
  if (assessment.may_be_decodable && assessment != previous) entry.failure_count = 0;
  const bool is_repairable = assessment.condition == SegmentCondition::kRepairable ||
                             (assessment.may_be_decodable && entry.failure_count < kMaxBackoffDoublings);
  const bool is_waiting = is_repairable && entry.task_id == 0 && !entry.is_backing_off;
  const std::size_t queue_index = get_queue_index(assessment);
  if (!is_waiting || queue_index != get_queue_index(previous)) entry.unlink();
  if (!is_waiting || entry.is_linked()) return;
  // A conventional array finishes the stripe that it has reached. A running attempt is adopted before new ones start.
  if ((options_.policy == RepairPolicy::kConventional && entry.segment.preferred_index) ||
      entry.segment.running_destination != ServerId{}) {
    queues_[queue_index].push_front(entry);
  } else {
    queues_[queue_index].push_back(entry);
  }
}

void RepairScheduler::update_running_task(Entry& entry, const SegmentAssessment& previous) {
  const RunningTask& task = tasks_.at(entry.task_id);
  const ServerId destination = resources_.get_device_server(task.device_indexes.back()).server_id;
  const int known_margin = static_cast<int>(options_.parity_chunk_count) - entry.assessment.missing_count;
  if (entry.assessment.missing_count > previous.missing_count && get_priority(known_margin) < task.priority) {
    // A more urgent task adopts the attempt. This one remains until the attempt ends, and must not delay others.
    set_task_priority(std::exchange(entry.task_id, 0), options_.parity_chunk_count - 1);
    entry.segment.running_destination = destination;
  } else if (const std::uint32_t priority = get_priority(entry.assessment.margin); priority > task.priority) {
    set_task_priority(entry.task_id, priority);
    demotions_.push_back({destination, entry.segment_id, priority});
  }
}

void RepairScheduler::set_task_priority(std::uint64_t task_id, std::uint32_t priority) {
  RunningTask& task = tasks_.at(task_id);
  precedence_ends_[priority].insert(precedence_ends_[task.priority].extract(task_id));
  add_task_load(task, -1);
  task.priority = priority;
  add_task_load(task, 1);
}

void RepairScheduler::erase_entry(EntryMap::iterator position) {
  add_to_counters(position->second, -1);
  --shard_segment_counts_[get_segment_shard(position->first)];
  const bool was_repaired = position->second.segment.preferred_index.has_value();
  insertion_hint_ = entries_.erase(position);
  if (was_repaired && entries_.empty()) resources_.reset_assigned_bytes();
}

void RepairScheduler::start_sort() {
  sort_cursor_ = SegmentId{};
  next_grace_end_ = kNoDeadline;
}

bool RepairScheduler::update_queue(TimePoint now, std::size_t segment_limit) {
  if (now >= next_grace_end_) start_sort();
  while (!backoffs_.empty() && backoffs_.begin()->first <= now) {
    const auto position = entries_.find(backoffs_.extract(backoffs_.begin()).value().second);
    if (position == entries_.end()) continue;
    position->second.is_backing_off = false;
    classify_entry(position, now);
  }
  if (!sort_cursor_) return true;

  if (*sort_cursor_ == SegmentId{}) next_grace_end_ = find_next_grace_end(now);
  auto position = entries_.lower_bound(*sort_cursor_);
  for (; position != entries_.end() && segment_limit > 0; --segment_limit) classify_entry(position++, now);
  sort_cursor_ = position == entries_.end() ? std::nullopt : std::optional(position->first);
  return !sort_cursor_;
}

Deadline RepairScheduler::find_next_grace_end(TimePoint now) const {
  Deadline next_end = kNoDeadline;
  for (const RepairResources::Server& server : resources_.get_servers()) {
    if (server.state != pb::SERVER_STATE_DOWN) continue;
    for (int missing_count = 1; std::cmp_less(missing_count, options_.parity_chunk_count); ++missing_count) {
      const TimePoint end = server.down_since + get_grace_period(options_, missing_count);
      if (end > now) next_end = std::min(next_end, end);
    }
  }
  return next_end;
}

Deadline RepairScheduler::get_wakeup_time() const {
  return std::min(next_grace_end_, backoffs_.empty() ? kNoDeadline : backoffs_.begin()->first);
}

std::uint32_t RepairScheduler::get_priority(int margin) const {
  const int last_priority = static_cast<int>(options_.parity_chunk_count) - 1;
  return options_.policy == RepairPolicy::kConventional ? last_priority : std::clamp(margin, 0, last_priority);
}

std::size_t RepairScheduler::get_queue_index(const SegmentAssessment& assessment) const {
  return get_priority(assessment.margin) * options_.parity_chunk_count + get_priority(assessment.rack_margin + 1);
}

// m if no segment waits.
std::uint32_t RepairScheduler::get_waiting_priority() const {
  const auto queue = std::ranges::find_if_not(queues_, &Queue::empty);
  return static_cast<std::uint32_t>(queue - queues_.begin()) / options_.parity_chunk_count;
}

bool RepairScheduler::has_waiting_segment(std::uint32_t max_margin) const {
  return get_waiting_priority() <= max_margin;
}

std::uint32_t RepairScheduler::get_urgent_margin(TimePoint now) const {
  const std::uint32_t max_priority = std::min(get_waiting_priority(), options_.parity_chunk_count - 1);
  for (std::uint32_t priority = 0; priority < max_priority; ++priority) {
    if (retry_precedence_ends_[priority] > now) return priority;
    if (!precedence_ends_[priority].empty() && precedence_ends_[priority].rbegin()->second > now) return priority;
  }
  return max_priority;
}

std::optional<RepairTask> RepairScheduler::start_task(TimePoint now) {
  const auto queue = std::ranges::find_if_not(queues_, &Queue::empty);
  if (sort_cursor_ || queue == queues_.end()) return std::nullopt;
  const std::uint32_t priority = get_waiting_priority();
  auto position = queue->begin();
  for (int count = 0; count < kLookaheadCount && position != queue->end(); ++count, ++position) {
    const std::optional<RepairPlan> plan = plan_repair(options_, resources_, position->segment, priority, now);
    if (plan) return create_task(*position, *plan, priority, now);
  }
  // Segments that all wait for one slow disk must not hide the others of their margin.
  if (options_.policy == RepairPolicy::kMarginFirst && position != queue->end()) {
    queue->splice(queue->end(), *queue, queue->begin(), position);
  }
  return std::nullopt;
}

RepairTask RepairScheduler::create_task(Entry& entry, const RepairPlan& plan, std::uint32_t priority, TimePoint now) {
  TrackedSegment& segment = entry.segment;
  entry.unlink();
  entry.task_id = ++last_task_id_;
  segment.preferred_index = plan.chunk_index;
  segment.running_destination = {};
  if (entry.failure_count <= kMaxPrecedenceFailureCount) {
    precedence_ends_[priority][entry.task_id] = now + kMaxPrecedenceDuration;
  }

  RunningTask& running = tasks_[entry.task_id] = {entry.segment_id, plan.chunk_index, priority};
  for (std::uint32_t count = 0; count < options_.data_chunk_count; ++count) {
    const std::uint32_t device_index = segment.chunks[plan.source_indexes[count]].device_index;
    running.device_indexes.push_back(device_index);
    resources_.get_device(device_index).read_bytes += segment.length;
  }
  running.device_indexes.push_back(plan.destination_device_index);
  RepairResources::Device& destination = resources_.get_device(plan.destination_device_index);
  destination.written_bytes += segment.length;
  add_task_load(running, 1);

  RepairTask task{.task_id = entry.task_id,
                  .destination_server_id = resources_.get_device_server(plan.destination_device_index).server_id,
                  .length = segment.length,
                  .margin = std::max<int>(entry.assessment.margin, 0)};
  if (const auto queue = std::ranges::find_if_not(queues_, &Queue::empty); queue != queues_.end()) {
    task.lowest_waiting_margin = std::max<int>(queue->front().assessment.margin, 0);
  }
  const TrackedChunk& chunk = segment.chunks[plan.chunk_index];
  *task.request.mutable_chunk_id() = to_proto(ChunkId{entry.segment_id, plan.chunk_index, chunk.generation});
  task.request.mutable_source_indexes()->Add(plan.source_indexes.begin(), plan.source_indexes.end());
  task.request.set_device_id(to_integer(destination.health.device_id));
  task.request.set_margin(priority);
  task.request.set_is_server_down(resources_.get_device_server(chunk.device_index).state == pb::SERVER_STATE_DOWN);
  return task;
}

void RepairScheduler::add_task_load(const RunningTask& task, int task_count) {
  for (const std::uint32_t device_index : task.device_indexes) {
    resources_.get_device(device_index).load.add_tasks(task.priority, task_count);
  }
  resources_.get_device_server(task.device_indexes.back()).load.add_tasks(task.priority, task_count);
}

void RepairScheduler::finish_task(std::uint64_t task_id, const pb::RepairChunk::Response& response, TimePoint now) {
  const auto node = tasks_.extract(task_id);
  if (node.empty()) return;
  const RunningTask& task = node.mapped();
  add_task_load(task, -1);
  precedence_ends_[task.priority].erase(task_id);
  const auto position = entries_.find(task.segment_id);
  if (position == entries_.end()) return;
  Entry& entry = position->second;
  const bool is_current = entry.task_id == task_id;
  if (is_current) {
    entry.task_id = 0;
    add_to_counters(entry, -1);
    entry.was_refused = from_proto(response.status()).has_error(ErrorCode::kFull);
    add_to_counters(entry, 1);
  }

  if (response.has_location()) {
    merge_location(entry.segment.chunks[task.chunk_index], response.location());
    counters_.repaired_bytes += entry.segment.length;
    entry.failure_count = 0;
  } else if (is_current) {
    RepairResources::Server& destination = resources_.get_device_server(task.device_indexes.back());
    entry.segment.failed_destination = destination.server_id;
    if (response.status().code() != 0) destination.penalty_end = now + options_.first_backoff;
    start_backoff(entry, now);
  }
  for (std::uint32_t index = 0; index < entry.segment.chunks.size(); ++index) {
    entry.segment.chunks[index].has_failed_read = std::ranges::count(response.failed_source_indexes(), index) > 0;
  }
  classify_entry(position, now);
}

void RepairScheduler::start_backoff(Entry& entry, TimePoint now) {
  entry.is_backing_off = true;
  const TimePoint retry_time = now + options_.first_backoff * (1 << entry.failure_count);
  backoffs_.emplace(retry_time, entry.segment_id);
  if (entry.failure_count < kMaxBackoffDoublings) ++entry.failure_count;
  if (entry.failure_count > kMaxPrecedenceFailureCount) return;
  // The precedence outlasts the backoff, so that no suspended repair resumes before the segment is queued again.
  TimePoint& precedence_end = retry_precedence_ends_[get_priority(entry.assessment.margin)];
  precedence_end = std::max(precedence_end, retry_time + options_.first_backoff);
}

std::uint64_t RepairScheduler::get_shard_segment_count(ShardId shard_id) const {
  const auto position = shard_segment_counts_.find(shard_id);
  return position == shard_segment_counts_.end() ? 0 : position->second;
}

std::vector<SegmentId> RepairScheduler::list_segments(ShardId shard_id, bool requires_damage) const {
  std::vector<SegmentId> segment_ids;
  for (auto position = entries_.lower_bound(make_data_segment_id(shard_id, 0));
       position != entries_.end() && get_segment_shard(position->first) == shard_id; ++position) {
    const auto is_damaged = [](const TrackedChunk& chunk) { return chunk.is_damaged != 0; };
    if (!requires_damage || std::ranges::any_of(position->second.segment.chunks, is_damaged)) {
      segment_ids.push_back(position->first);
    }
  }
  return segment_ids;
}

}  // namespace paldera
