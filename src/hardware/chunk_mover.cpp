#include "hardware/chunk_mover.h"

#include <algorithm>

#include "base/log.h"
#include "repair/segment_queries.h"
#include "repair/source_reader.h"
#include "rpc/conversions.h"
#include "topology/server_loads.h"

namespace paldera {
namespace {

// A move waits for every repair on its disks.
constexpr Duration kMoveTimeout = 1h;
// Above this level, drain needs the time of the disks, and rebalancing waits.
constexpr double kMaxUndrainedFlashLevel = 0.3;
// The delay after a pass that moved nothing doubles, from one failure timeout to these multiples.
constexpr int kMaxEvacuationDoublings = 4;
constexpr int kMaxSpreadingDoublings = 7;
constexpr int kMaxRebalancingDoublings = 13;
// Each waiting pass examines every disk whenever a move ends.
constexpr int kMaxSpreadingPassCount = 16;

}  // namespace

Task<void> ChunkMover::run_as_manager(Runtime runtime, ClusterView& view, RpcClient& rpc_client, ShardRouter& router,
                                      ActiveManager& manager) {
  const auto mover = std::make_shared<ChunkMover>(runtime, view, rpc_client, router, manager);
  manager.add_weak_status_source(
      mover, [](ChunkMover& source, pb::SiteStatus& status) { source.fill_progress(*status.mutable_moves()); });
  co_await mover->poll_manager();
}

Task<void> ChunkMover::poll_manager() {
  while (true) {
    const pb::ClusterMap& map = view_.get_map();
    planner_.update_hardware(map, manager_.get_device_statistics(),
                             !map.is_rebalancing_paused() && !is_flash_under_pressure(), clock_.get_time());
    const bool has_new_map = std::exchange(map_version_, map.version()) != map.version();
    for (auto& [server_id, source] : sources_) {
      if (!planner_.has_evacuation_work(server_id)) source.blocked_count = 0;
      if (!has_new_map && planner_.get_source_servers().contains(server_id)) continue;
      source.idle_pass_count = 0;
      source.next_pass_time = {};
    }
    for (const ServerId server_id : planner_.get_source_servers()) {
      Source& source = sources_[server_id];
      if (source.is_running || clock_.get_time() < source.next_pass_time) continue;
      source.is_running = true;
      passes_.spawn_task(run_pass(server_id));
    }
    start_spreading_passes(has_new_map);
    record_progress();
    planner_changed_.notify_all();
    co_await clock_.sleep_for(view_.get_failure_timeout() / 2);
  }
}

bool ChunkMover::is_flash_under_pressure() const {
  double undrained_bytes = 0;
  double total_bytes = 0;
  for (const pb::ServerLoad* load : list_live_server_loads(view_)) {
    undrained_bytes += static_cast<double>(load->undrained_bytes());
    total_bytes += static_cast<double>(load->flash_total_bytes());
  }
  return undrained_bytes > kMaxUndrainedFlashLevel * total_bytes;
}

void ChunkMover::record_progress() {
  if (planner_.get_evacuation_bytes() == 0 && planner_.get_rebalancing_bytes() == 0 && crowded_shards_.empty()) {
    moved_bytes_ = 0;
    progress_window_.clear_samples();
  }
  progress_window_.add_sample(moved_bytes_, clock_.get_time());
}

// Sources start at different shards, so that they do not compete for the same segments.
Task<void> ChunkMover::run_pass(ServerId server_id) {
  Source& source = sources_.at(server_id);
  std::uint64_t blocked_count = 0;
  const std::uint32_t shard_count = view_.get_settings().shard_count();
  const auto first_shard = static_cast<std::uint32_t>(runtime_.random.generate_below(shard_count));
  TaskGroup moves;
  for (std::uint32_t count = 0; count < shard_count; ++count) {
    const ShardId shard_id{(first_shard + count) % shard_count};
    const Status status = co_await move_shard_chunks(server_id, shard_id, moves, blocked_count);
    if (!status.is_ok())
      log_debug("the moves of shard_id={} will be retried: {}", shard_id, status.get_error().message);
  }
  co_await moves.join_tasks();
  source.blocked_count = blocked_count;
  finish_pass(source, planner_.has_evacuation_work(server_id) ? kMaxEvacuationDoublings : kMaxRebalancingDoublings);
}

void ChunkMover::finish_pass(Source& source, int max_doublings) {
  source.idle_pass_count = source.moved_count > 0 ? 0 : std::min(source.idle_pass_count + 1, max_doublings);
  source.next_pass_time = clock_.get_deadline(view_.get_failure_timeout() * (1 << source.idle_pass_count));
  source.moved_count = 0;
  source.is_running = false;
}

void ChunkMover::start_spreading_passes(bool has_new_map) {
  const FailureDomains& domains = view_.get_domains();
  std::vector<std::pair<TimePoint, ShardId>> due_shards;
  for (const auto& [shard_id, summary] : manager_.get_shard_summaries()) {
    Source& source = crowded_shards_[shard_id];
    if (source.is_running) continue;
    if (summary.crowding().segment_count() == 0 || summary.crowding().domain_digest() != domains.get_digest()) {
      crowded_shards_.erase(shard_id);
      continue;
    }
    if (has_new_map) source = {};
    if (source.next_pass_time <= clock_.get_time()) due_shards.emplace_back(source.next_pass_time, shard_id);
  }
  std::ranges::sort(due_shards);
  for (const auto& [due_time, shard_id] : due_shards) {
    if (spreading_pass_count_ == kMaxSpreadingPassCount || view_.get_map().is_rebalancing_paused()) break;
    ++spreading_pass_count_;
    crowded_shards_[shard_id].is_running = true;
    passes_.spawn_task(run_spreading_pass(shard_id));
  }
}

// Moves one chunk of each crowded segment, so that the most crowded chunks of all segments go first.
Task<void> ChunkMover::run_spreading_pass(ShardId shard_id) {
  Source& source = crowded_shards_.at(shard_id);
  const SegmentQueries queries(runtime_.clock, view_, router_, shard_id);
  const auto is_needed = [this] { return !view_.get_map().is_rebalancing_paused(); };
  TaskGroup moves;
  for (pb::ListCrowdedSegments::Request request; is_needed();) {
    const auto page = co_await queries.call_leader<pb::ListCrowdedSegments>(request);
    if (!page.is_ok()) break;  // The next pass repeats it.
    for (const pb::Segment& segment : page->segments()) {
      auto decision = co_await wait_for_move(is_needed, [&] { return planner_.start_spreading_move(segment); });
      if (ChunkMove* move = std::get_if<ChunkMove>(&decision)) moves.spawn_task(run_move(std::move(*move), source));
    }
    if (!page->has_next_start_after()) break;
    request.set_start_after(page->next_start_after());
  }
  co_await moves.join_tasks();
  --spreading_pass_count_;
  finish_pass(source, kMaxSpreadingDoublings);
}

Task<Status> ChunkMover::move_shard_chunks(ServerId server_id, ShardId shard_id, TaskGroup& moves,
                                           std::uint64_t& blocked_count) {
  const SegmentQueries queries(runtime_.clock, view_, router_, shard_id);
  const auto is_needed = [&] { return planner_.get_source_servers().contains(server_id); };
  for (std::optional cursor = SegmentId{}; cursor && is_needed();) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await queries.list_segments(server_id, *cursor));
    for (const pb::Segment& segment : page.segments()) {
      auto decision = co_await wait_for_move(is_needed, [&] { return planner_.start_move(segment, server_id); });
      if (ChunkMove* move = std::get_if<ChunkMove>(&decision)) {
        moves.spawn_task(run_move(std::move(*move), sources_.at(server_id)));
      } else if (std::get<NoMove>(decision) == NoMove::kBlocked) {
        ++blocked_count;
      }
    }
    cursor = get_next_cursor(page);
  }
  co_return Status{};
}

Task<std::variant<ChunkMove, NoMove>> ChunkMover::wait_for_move(
    std::function<bool()> is_needed, std::function<std::variant<ChunkMove, NoMove>()> decide_move) {
  while (is_needed()) {
    if (!manager_.is_repair_running()) {
      std::variant<ChunkMove, NoMove> decision = decide_move();
      if (!has_cause(decision, NoMove::kBusy)) co_return decision;
    }
    co_await planner_changed_.wait();
  }
  co_return NoMove::kUnnecessary;
}

Task<void> ChunkMover::run_move(ChunkMove move, Source& source) {
  const Result<pb::RepairChunk::Response> response =
      co_await run_until_server_down(view_, move.destination_server_id,
                                     rpc_client_.call_method<pb::RepairChunk>(move.destination_server_id, move.request,
                                                                              clock_.get_deadline(kMoveTimeout)));
  Status outcome = response.is_ok() ? from_proto(response->status()) : to_status(response);
  if (outcome.is_ok() && !response->has_location()) outcome = Error{ErrorCode::kConflict, "the chunk has changed"};
  planner_.finish_move(move, outcome, clock_.get_time());
  if (outcome.is_ok()) {
    moved_bytes_ += move.length;
    ++source.moved_count;
  }
  planner_changed_.notify_all();
}

void ChunkMover::fill_progress(pb::MoveProgress& progress) const {
  progress.set_evacuation_remaining_bytes(planner_.get_evacuation_bytes());
  progress.set_rebalancing_remaining_bytes(planner_.get_rebalancing_bytes());
  progress.set_moved_bytes(moved_bytes_);
  progress.set_running_count(planner_.get_running_count());
  progress.set_is_rebalancing_paused(view_.get_map().is_rebalancing_paused());
  for (const auto& [server_id, source] : sources_) {
    progress.set_blocked_chunk_count(progress.blocked_chunk_count() + source.blocked_count);
  }
  if (manager_.is_repair_running() && (!planner_.get_source_servers().empty() || !crowded_shards_.empty())) {
    progress.set_wait_cause("repair");
  } else if (planner_.get_rebalancing_bytes() > 0 && is_flash_under_pressure()) {
    progress.set_wait_cause("ingest");
  }
  progress.set_bytes_per_second(progress_window_.get_bytes_per_second(moved_bytes_, clock_.get_time()));
}

}  // namespace paldera
