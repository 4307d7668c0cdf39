#include "replication/dataset_replicator.h"

#include "base/format_version.h"
#include "base/path.h"
#include "base/scope_exit.h"
#include "manager/admission/tier_levels.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/site_role_checks.h"
#include "proto/monitoring.pb.h"
#include "proto/purged_files.pb.h"
#include "replication/dataset_positions.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/server_loads.h"

namespace paldera {
namespace {

// Beyond the lookahead of the scheduler.
constexpr std::size_t kMaxPendingEvents = 2048;
// For a dataset whose files are copied by many servers.
constexpr std::size_t kMaxBusyPendingEvents = 8192;
constexpr std::uint32_t kEventsPerFetch = 512;
// One fetch and one publication are in flight, so these sizes and the round trips bound the rate of a busy dataset.
constexpr std::uint32_t kEventsPerBusyFetch = 2048;
constexpr int kEventsPerPublication = 2048;
constexpr std::size_t kPublicationBytes = kMiB;
constexpr Duration kIdleTimeout = 5s;
constexpr Duration kRequestTimeout = 30s;
constexpr Duration kBacklogTimeout = 5s;
constexpr std::uint32_t kPurgedFileSearchFormatVersion = 6;

bool has_content(const pb::Event& event) {
  return (event.type() == pb::EVENT_TYPE_FILE || event.type() == pb::EVENT_TYPE_RECOVERED) && event.size() > 0;
}

// Purged files keep their space here until their purge events, which a file that no longer fits would hold back. So
// they are copied only if the primary's whole backlog takes at most half of the free capacity. The dataset's
// `backlog_bytes` applies if the primary's manager does not answer, or has an older value.
Task<bool> has_capacity_for_purged_files(ReplicationResources resources, std::uint64_t backlog_bytes) {
  const auto site_backlog = co_await run_with_deadline(resources.clock, resources.clock.get_deadline(kBacklogTimeout),
                                                       resources.peer_client.call_site<pb::GetBacklog>({}));
  if (site_backlog.is_ok()) backlog_bytes = std::max(backlog_bytes, site_backlog->backlog_bytes());
  const ClusterView& view = resources.view;
  std::vector<TierSpace> spaces;
  for (const pb::ServerLoad* load : list_live_server_loads(view)) spaces.push_back(get_capacity_space(*load));
  const TierUsage usage = compute_site_usage(spaces, view);
  co_return usage.size_bytes == 0 ||
      2 * static_cast<double>(backlog_bytes) <= (kCapacityPolicy.refusal_level - usage.level) * usage.size_bytes;
}

bool has_stored_content(const pb::Layout& layout) { return layout.end_offset() > 0 || layout.is_purged(); }

// A discarded history keeps the content of a file whose purge was not acknowledged. If the peer has skipped that
// content, reusing it would revive the file with one copy, and fill the peer after a change of roles.
Task<Status> exclude_skipped_purged_files(Client& local_client, const pb::ReadEvents::Response& peer_page,
                                          std::set<std::uint64_t>& reusable_sequences) {
  if (local_client.get_view().get_format_version() < kPurgedFileSearchFormatVersion) co_return Status{};
  pb::FindPurgedReusableFiles::Request request;
  for (int index = 0; index < peer_page.events_size(); ++index) {
    const pb::Event& event = peer_page.events(index);
    if (has_content(event) && !has_stored_content(peer_page.layouts(index)) &&
        reusable_sequences.contains(event.sequence())) {
      request.add_sequences(event.sequence());
    }
  }
  if (request.sequences().empty()) co_return Status{};
  request.set_dataset_path(peer_page.dataset().path());
  request.set_shard_id(to_integer(get_dataset_shard(local_client.get_settings(), request.dataset_path())));
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await local_client.get_router().call_leader<pb::FindPurgedReusableFiles>(
                          request, local_client.get_runtime().clock.get_deadline(kRequestTimeout)));
  for (const std::uint64_t sequence : response.sequences()) reusable_sequences.erase(sequence);
  co_return Status{};
}

// A rejoin retains a history without common events for the fenced site. The first event's file may need that space.
Task<Status> release_unreusable_history(Client& local_client, const pb::Dataset& dataset) {
  if (dataset.path().empty() || dataset.last_sequence() != 0 || dataset.reusable_sequence() != 0 ||
      local_client.get_view().get_format_version() < 6) {
    co_return Status{};
  }
  pb::Mutation::MarkHistory mark;
  mark.set_releases_unreusable_history(true);
  co_return co_await mark_history(local_client, dataset.path(), std::move(mark));
}

}  // namespace

DatasetReplicator::DatasetReplicator(ReplicationResources resources, MoveTargetFinder& move_target_finder,
                                     std::string dataset_path, std::optional<ErrorCode> last_failure, Target target)
    : resources_(resources),
      move_target_finder_(move_target_finder),
      last_failure_(last_failure),
      target_(target),
      clock_(resources.local_client.get_runtime().clock),
      dataset_path_(std::move(dataset_path)),
      shard_id_(get_dataset_shard(resources.local_client.get_view().get_settings(), dataset_path_)),
      copier_(resources, dataset_path_) {}

Task<Status> DatasetReplicator::replicate_dataset(SlotPolicy policy) {
  const Status load_status = co_await load_published_position();
  // The path is no dataset here while the beamline has another depth, which is the cause to report.
  if (load_status.has_error(ErrorCode::kInvalidArgument)) CO_RETURN_IF_ERROR(co_await policy.depth_status.take_value());
  CO_RETURN_IF_ERROR(load_status);
  const ScopeExit cancel([this] { stages_.cancel_tasks(); });
  spawn_stage(fetch_events(policy));
  if (target_ == Target::kHistory) spawn_stage(check_ancestors(*policy.access_wait));
  spawn_stage(publish_events());
  spawn_stage(acknowledge_events());
  while (failure_.is_ok() && (has_remaining_events() || acknowledged_sequence_ != published_sequence_)) {
    co_await changed_.wait();
  }
  co_return failure_;
}

void DatasetReplicator::spawn_stage(Task<Status> stage) {
  stages_.spawn_task([this, owned_stage = std::move(stage)]() mutable -> Task<void> {
    const Status status = co_await owned_stage;
    if (failure_.is_ok()) failure_ = status;
    changed_.notify_all();
  });
}

Task<Status> DatasetReplicator::load_published_position() {
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(resources_.local_client, dataset_path_));
  if (target_ == Target::kReplacement) {
    published_sequence_ = dataset.replacement_sequence();
    reusable_sequence_ = last_failure_ == ErrorCode::kConflict ? 0 : dataset.last_sequence();
    co_return Status{};
  }
  if (dataset.is_diverged()) co_return metadata::make_diverged_dataset_error(ErrorCode::kReadOnlySite, dataset_path_);
  published_sequence_ = dataset.last_sequence();
  published_digest_ = dataset.last_digest();
  missing_file_ids_.assign(dataset.missing_file_ids().begin(), dataset.missing_file_ids().end());
  may_have_unlisted_files_ = dataset.first_unlisted_file_id() != 0;
  // After a promotion, the peer's events may differ from the discarded ones. The first copied file ends their reuse.
  reusable_sequence_ = last_failure_ == ErrorCode::kConflict ? 0 : dataset.reusable_sequence();
  co_return co_await release_unreusable_history(resources_.local_client, dataset);
}

std::uint64_t DatasetReplicator::get_fetched_sequence() const {
  return pending_events_.empty() ? published_sequence_ : pending_events_.back().event.sequence();
}

std::size_t DatasetReplicator::get_max_pending_count() {
  return (copier_.is_busy() ? kMaxBusyPendingEvents : kMaxPendingEvents) +
         copier_.get_scheduler().get_lookahead_count();
}

Task<Status> DatasetReplicator::fetch_events(const SlotPolicy& policy) {
  pb::ReadEvents::Request request;
  request.set_shard_id(to_integer(shard_id_));
  request.set_dataset_path(dataset_path_);
  request.set_limit(kEventsPerFetch);
  request.set_includes_layouts(true);
  request.set_shares_segments(true);
  // An attempt after a failure probably fails at its first event, and should not fetch others in vain.
  if (last_failure_) request.set_limit(1);
  TransferScheduler& scheduler = copier_.get_scheduler();
  WideningLookahead widening_lookahead(resources_.local_client, resources_.peer_client);
  bool has_started_copy = false;
  bool has_checked_depth = false;
  do {
    co_await scheduler.wait_for_demand();
    while (pending_events_.size() + kEventsPerFetch > get_max_pending_count()) co_await changed_.wait();
    request.set_limit(std::min<std::size_t>(request.limit(), get_max_pending_count() - pending_events_.size()));
    request.set_from_sequence(get_fetched_sequence() + 1);
    request.set_wait_ns(policy.may_idle() ? kIdleTimeout.count() : 0);
    CO_ASSIGN_OR_RETURN(pb::ReadEvents::Response response,
                        co_await resources_.peer_client.get_router().call_leader<pb::ReadEvents>(
                            request, clock_.get_deadline(kRequestTimeout)));
    if (!std::exchange(has_checked_depth, true)) CO_RETURN_IF_ERROR(co_await policy.depth_status.take_value());
    has_caught_up_ = response.events().empty();
    if (has_caught_up_) break;
    peer_last_event_.set_sequence(response.dataset().last_sequence());
    peer_last_event_.set_digest(response.dataset().last_digest());
    if (response.layouts_size() != response.events_size()) {
      co_return make_error(ErrorCode::kInternal, "the primary sent {} layouts for {} events", response.layouts_size(),
                           response.events_size());
    }
    std::set<std::uint64_t> reusable_sequences;
    if (request.from_sequence() <= reusable_sequence_) {
      CO_ASSIGN_OR_RETURN(reusable_sequences, co_await list_reusable_files(resources_.local_client, dataset_path_,
                                                                           request.from_sequence(), request.limit()));
      CO_RETURN_IF_ERROR(co_await exclude_skipped_purged_files(resources_.local_client, response, reusable_sequences));
    }
    CO_ASSIGN_OR_RETURN(const auto move_targets, co_await move_target_finder_.find_move_targets(response));
    bool skips_purged_files = last_failure_ == ErrorCode::kFull;
    if (!skips_purged_files && std::ranges::any_of(response.layouts(), &pb::Layout::is_purged)) {
      skips_purged_files = !co_await has_capacity_for_purged_files(resources_, response.dataset().backlog_bytes());
    }
    const auto segments = std::make_shared<SegmentLocations>();
    take_segment_locations(*response.mutable_segments(), *segments);
    for (int index = 0; index < response.events_size(); ++index) {
      // A primary of format 1 does not share them.
      take_segment_locations(*response.mutable_layouts(index)->mutable_segments(), *segments);
      const bool ignores_dependency =
          target_ == Target::kIndependentHistory || policy.waived_digest == response.events(index).digest();
      if (auto dependency =
              find_dependency(resources_.local_client, resources_.peer_client, dataset_path_, response.events(index));
          dependency && target_ == Target::kHistory && !ignores_dependency) {
        CO_ASSIGN_OR_RETURN(const bool is_satisfied, co_await check_dependency(*dependency));
        if (!is_satisfied) {
          dependency_ = std::move(dependency);
          break;
        }
      }
      if (has_access_dependencies() &&
          may_widen_dataset_root(resources_.local_client.get_settings(), dataset_path_, response.events(index)) &&
          !co_await widening_lookahead.is_independent(response, index)) {
        while (!pending_events_.empty()) co_await changed_.wait();
        CO_ASSIGN_OR_RETURN(dependency_,
                            co_await find_widening_dependency(resources_.local_client, resources_.peer_client,
                                                              response.events(index), *policy.widening_wait));
        if (dependency_) break;
      }
      PendingEvent& pending = pending_events_.emplace_back(PendingEvent{std::move(*response.mutable_events(index))});
      pending.ignores_dependency = ignores_dependency;
      const bool skips_content = skips_purged_files && response.layouts(index).is_purged();
      // A skipped file exposes no bytes, and the awaited event may need the space that the purges after it free.
      if (!skips_content) require_ancestors(pending);
      // Attempts that end at this check must not fill the links with copies, which would delay the awaited event.
      while (awaits_ancestors(pending) && (protected_sequence_ == 0 || access_dependency_)) co_await changed_.wait();
      if (const auto target = move_targets.find(pending.event.sequence()); target != move_targets.end()) {
        *pending.copy.publication.mutable_move_target() = target->second;
      }
      const bool reuses_content = reusable_sequences.contains(pending.event.sequence());
      pending.copy.publication.set_reuses_content(reuses_content);
      pending.has_peer_content = has_stored_content(response.layouts(index));
      pending.precedes_loss_or_purge = has_content(pending.event) && skips_content && !reuses_content;
      if (has_content(pending.event) && !skips_content && !reuses_content) {
        has_started_copy = true;
        copier_.add_copy(pending.event, std::move(*response.mutable_layouts(index)), segments,
                         std::bind_front(&DatasetReplicator::complete_copy, this, std::ref(pending)));
      } else {
        pending.is_ready = true;
        changed_.notify_all();
      }
    }
    request.set_limit(copier_.is_busy() ? kEventsPerBusyFetch : kEventsPerFetch);
  } while (!dependency_ && !(last_failure_ && has_started_copy) && !policy.should_yield(get_fetched_sequence()));
  has_fetched_all_ = true;
  co_return Status{};
}

void DatasetReplicator::complete_copy(PendingEvent& pending, Result<CopiedFile> copied) {
  if (!copied.is_ok()) return spawn_stage(handle_failed_copy(pending, copied.get_error()));
  pending.copy = *std::move(copied);
  pending.is_ready = true;
  changed_.notify_all();
}

Task<Result<bool>> DatasetReplicator::may_skip_content(const pb::Event& event, ErrorCode code) {
  if (is_transient(code) && !last_failure_) co_return false;
  // A server can open a purged file until the purge is acknowledged.
  pb::ReadEvents::Request request;
  request.set_dataset_path(dataset_path_);
  request.set_from_sequence(event.sequence());
  request.set_limit(1);
  request.set_includes_layouts(true);
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(resources_.peer_client, std::move(request)));
  if (response.layouts().empty() || response.events(0).digest() != event.digest()) co_return false;
  co_return response.layouts(0).is_purged();
}

bool DatasetReplicator::has_format_at_both_sites(std::uint32_t format_version) const {
  return resources_.local_client.get_view().get_format_version() >= format_version &&
         resources_.peer_client.get_view().get_format_version() >= format_version;
}

// New datasets wait for the events of their parent, and the parent for those of a removed dataset, or for a
// restriction that precedes a wider mode.
Task<Result<bool>> DatasetReplicator::may_defer_content(const pb::Event& event, ErrorCode code) {
  if (code != ErrorCode::kDataLoss && code != ErrorCode::kChecksumMismatch) co_return false;
  if (!has_format_at_both_sites(metadata::kMissingFileFormatVersion)) co_return false;
  // The later events have the files of the history that is to be discarded.
  if (target_ == Target::kReplacement) co_return true;
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(resources_.peer_client, dataset_path_));
  const bool has_child_datasets =
      get_path_depth(dataset_path_) < get_dataset_depth(resources_.local_client.get_settings(), dataset_path_);
  const bool awaits_all_events = has_child_datasets || dataset.state() == pb::DATASET_STATE_REMOVED;
  if (event.sequence() < (awaits_all_events ? dataset.last_sequence() : dataset.removal_sequence())) co_return true;
  if (!has_access_dependencies() || dataset.path().empty()) co_return false;
  co_return co_await is_awaited_by_wider_mode(resources_.local_client, resources_.peer_client, dataset,
                                              event.sequence());
}

// An event is published without bytes only if the primary has none, has purged the file, or may supply them later. Any
// other failure ends this attempt, after the events that precede the file have been published and acknowledged.
Task<Status> DatasetReplicator::handle_failed_copy(PendingEvent& pending, Error error) {
  const auto current = co_await resources_.peer_client.open_file_by_id(dataset_path_, pending.event.sequence());
  // A primary that was rolled back has answered for another file, or for none.
  CO_RETURN_IF_ERROR(co_await check_peer_has_event(resources_.peer_client, dataset_path_, pending.event));
  Result<bool> skips_content = current.has_error(ErrorCode::kNotFound) || current.has_error(ErrorCode::kDataLoss) ||
                               (current.is_ok() && (*current)->get_entry().is_lost());
  if (!*skips_content && current.is_ok()) skips_content = co_await may_skip_content(pending.event, error.code);
  // No event need follow a file whose bytes the peer never had, and no rollback gives the peer those bytes.
  pending.precedes_loss_or_purge =
      skips_content.is_ok() && *skips_content && (pending.has_peer_content || current.has_error(ErrorCode::kNotFound));
  if (skips_content.is_ok() && !*skips_content && current.is_ok()) {
    skips_content = co_await may_defer_content(pending.event, error.code);
    pending.copy.publication.set_defers_content(skips_content.is_ok() && *skips_content);
  }
  if (skips_content.is_ok() && *skips_content) {
    pending.is_ready = true;
    co_return Status{};
  }
  while (acknowledged_sequence_ + 1 < pending.event.sequence()) co_await changed_.wait();
  co_return error;
}

void DatasetReplicator::add_missing_file(PendingEvent& pending) {
  if (pending.precedes_loss_or_purge && has_format_at_both_sites(metadata::kSkippedFileFormatVersion)) {
    pending.copy.publication.set_defers_content(true);
  }
  if (!pending.copy.publication.defers_content()) return;
  may_have_unlisted_files_ |= std::ssize(missing_file_ids_) >= metadata::kMaxMissingFileCount;
  if (!may_have_unlisted_files_) missing_file_ids_.push_back(pending.event.sequence());
}

bool DatasetReplicator::has_access_dependencies() const {
  const std::uint32_t format_version = std::min(resources_.local_client.get_view().get_format_version(),
                                                resources_.peer_client.get_view().get_format_version());
  return target_ == Target::kHistory && has_ancestor_dependencies(format_version);
}

void DatasetReplicator::require_ancestors(PendingEvent& pending) {
  pending.needs_ancestors = has_access_dependencies() && may_expose_entry(pending.event);
  if (!pending.needs_ancestors) return;
  exposing_sequence_ = pending.event.sequence();
  changed_.notify_all();
}

// One check covers all events that the primary had at the last fetch, and overlaps the copies of their files.
Task<Status> DatasetReplicator::check_ancestors(std::optional<AccessWait>& wait) {
  while (!access_dependency_) {
    while (protected_sequence_ >= exposing_sequence_) co_await changed_.wait();
    CO_ASSIGN_OR_RETURN(AccessVerdict verdict,
                        co_await check_ancestor_access(resources_.local_client, resources_.peer_client, dataset_path_,
                                                       peer_last_event_, wait));
    protected_sequence_ = std::max(protected_sequence_, verdict.permitted_sequence);
    access_dependency_ = std::move(verdict.dependency);
    changed_.notify_all();
  }
  co_return Status{};
}

bool DatasetReplicator::awaits_ancestors(const PendingEvent& pending) const {
  return pending.needs_ancestors && pending.event.sequence() > protected_sequence_;
}

bool DatasetReplicator::is_publishable(const PendingEvent& pending) const {
  return pending.is_ready && !awaits_ancestors(pending);
}

// Whether this attempt can publish more events.
bool DatasetReplicator::has_remaining_events() const {
  if (pending_events_.empty()) return !has_fetched_all_;
  return !access_dependency_ || !awaits_ancestors(pending_events_.front());
}

// Sends one ordered batch at a time. The shard refuses any event that does not follow its last one.
Task<Status> DatasetReplicator::publish_events() {
  const std::uint64_t client_id = resources_.local_client.get_runtime().random.generate_uint64();
  std::uint64_t request_serial = 0;
  while (true) {
    while (pending_events_.empty() || !is_publishable(pending_events_.front())) co_await changed_.wait();
    pb::Mutate::Request request;
    request.set_shard_id(to_integer(shard_id_));
    for (std::size_t size_bytes = 0; PendingEvent & pending : pending_events_) {
      if (!is_publishable(pending) || request.mutations_size() == kEventsPerPublication ||
          size_bytes > kPublicationBytes)
        break;
      pb::Mutation& mutation = *request.add_mutations();
      mutation.set_client_id(client_id);
      mutation.set_request_serial(++request_serial);
      mutation.set_dataset_path(dataset_path_);
      add_missing_file(pending);
      *mutation.mutable_apply_event() = std::move(pending.copy.publication);
      *mutation.mutable_apply_event()->mutable_event() = pending.event;
      mutation.mutable_apply_event()->set_ignores_dependency(pending.ignores_dependency);
      size_bytes += mutation.ByteSizeLong();
    }
    CO_ASSIGN_OR_RETURN(const pb::Mutate::Response response,
                        co_await resources_.local_client.get_router().call_leader<pb::Mutate>(
                            request, clock_.get_deadline(kRequestTimeout)));
    for (const pb::MutationResult& result : response.results()) {
      CO_RETURN_IF_ERROR(from_proto(result.status()));
      const pb::Event& event = pending_events_.front().event;
      published_sequence_ = event.sequence();
      published_digest_ = event.digest();
      if (event.type() == pb::EVENT_TYPE_LOST || event.type() == pb::EVENT_TYPE_PURGE) {
        std::erase(missing_file_ids_, event.file_id());
      } else if (event.type() == pb::EVENT_TYPE_TRIMMED) {
        std::erase_if(missing_file_ids_, [&](std::uint64_t file_id) { return file_id <= event.sequence(); });
      }
      pending_events_.pop_front();
      resources_.link_shares.record_success(dataset_path_);
      changed_.notify_all();
    }
  }
}

Task<Status> DatasetReplicator::acknowledge_events() {
  while (true) {
    while (acknowledged_sequence_ == published_sequence_) co_await changed_.wait();
    const std::uint64_t sequence = published_sequence_;
    if (target_ != Target::kReplacement && may_have_unlisted_files_) {
      CO_ASSIGN_OR_RETURN(pb::Dataset local, co_await read_dataset(resources_.local_client, dataset_path_));
      CO_RETURN_IF_ERROR(
          co_await acknowledge_dataset(resources_.local_client, resources_.peer_client, std::move(local)));
    } else if (target_ != Target::kReplacement) {
      CO_RETURN_IF_ERROR(co_await acknowledge_with_missing_files(resources_.local_client, resources_.peer_client,
                                                                 dataset_path_, sequence, published_digest_,
                                                                 missing_file_ids_));
    }
    acknowledged_sequence_ = sequence;
    changed_.notify_all();
  }
}

}  // namespace paldera
