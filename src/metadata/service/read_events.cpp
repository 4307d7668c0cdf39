#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/identity_checks.h"
#include "metadata/service/layout_builder.h"
#include "metadata/service/lease_checks.h"
#include "metadata/service/read_methods.h"
#include "metadata/state/dataset_completeness.h"
#include "metadata/state/file_content.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/staged_reader.h"
#include "topology/staging_prefixes.h"

namespace paldera::metadata {
namespace {

constexpr int kMaxEventLayoutExtentCount = 64;
constexpr std::size_t kSegmentLocationBytes = 512;  // An estimate.
constexpr Duration kConnectionCheckInterval = 10s;
constexpr Duration kMaxWait = 10min;
constexpr Duration kLeasePollInterval = 100ms;

// Servers take no turns for events: replication is part of ingest, and bounds its own calls.
Task<Status> wait_for_event_turn(const ShardSession& session, const CallContext& call, ReadClass read_class) {
  if (call.principal->is_server()) co_return Status{};
  co_return co_await session.wait_for_read_turn(call, read_class);
}

// The class of a turn that reads the page from `sequence` on.
ReadClass get_page_class(const pb::DatasetRecord& record, const pb::ReadEvents::Request& request,
                         std::uint64_t sequence) {
  const std::uint64_t last_sequence = record.dataset().last_sequence();
  const bool is_scan =
      request.limit() > kTurnKeyCount && last_sequence >= sequence && last_sequence - sequence >= kTurnKeyCount;
  return is_scan ? ReadClass::kScan : ReadClass::kLookup;
}

// Leaves time for the read check and the response before the caller's deadline.
Deadline get_wait_deadline(const ShardSession& session, const CallContext& call, std::uint64_t wait_ns) {
  const TimePoint now = session.get_clock().get_time();
  const Duration remaining = call.deadline - now;
  const Duration wait(std::min<std::uint64_t>(wait_ns, kMaxWait.count()));
  return now + std::min(wait, remaining - std::min(remaining / 2, session.get_failure_timeout()));
}

// Format 1 recorded vacated names only at a site with a replica, so any event that may have been acknowledged, or that
// was applied without a replica, may have released one. Later formats give a dataset's first event a leadership_id.
std::uint64_t get_format_1_released_sequence(const ShardSession& session, const pb::DatasetRecord& record) {
  const pb::Dataset& dataset = record.dataset();
  if (session.get_format_version() < 2 || !is_live_dataset(record)) return 0;
  const std::optional<pb::EventRecord> first = DatasetReader(session.get_state(), record).read_event(1);
  if (!first || first->event().leadership_id() != 0) return 0;
  const std::uint64_t sequence = std::max(dataset.remote_safe_sequence(), dataset.withdrawn_sequence());
  return sequence == 0 || dataset.is_replicated_from_peer() ? dataset.last_sequence() : sequence;
}

// The stored acknowledgement state is kept at every site, and means something only where there is a replica.
pb::Dataset describe_dataset(const ShardSession& session, const pb::DatasetRecord& record) {
  const pb::SiteRole role = session.get_role();
  pb::Dataset dataset = record.dataset();
  dataset.set_may_lack_events(may_lack_events(session.get_state(), record, role, session.get_format_version()));
  dataset.set_has_outdated_names(
      may_have_outdated_names(session.get_state(), record, role, session.get_format_version()));
  dataset.clear_recent_directory_ids();
  dataset.clear_recent_directory_unix_ns();
  dataset.clear_end_clock_ns();
  dataset.set_removal_sequence(record.removal_sequence());
  if (!serves_staged_entries(record, role)) dataset.clear_staging();
  dataset.set_replacement_sequence(record.replacement().dataset().last_sequence());
  dataset.set_is_sealed(is_dataset_sealed(record));
  dataset.set_open_file_count(record.acknowledged_draft_count());
  dataset.set_acknowledged_sequence(dataset.remote_safe_sequence());
  if (has_replica_site(role)) {
    dataset.set_released_name_sequence(
        std::max(get_released_name_sequence(record), get_format_1_released_sequence(session, record)));
    return dataset;
  }
  dataset.set_remote_safe_sequence(role == pb::SITE_ROLE_REPLICA ? dataset.last_sequence() : 0);
  dataset.clear_backlog_bytes();
  return dataset;
}

pb::Layout build_event_layout(LayoutBuilder& builder, const DatasetReader& reader, const pb::EventRecord& record) {
  if (record.event().size() == 0 || !record.has_inode()) return {};
  if (record.inode().deletion().is_purged()) {
    pb::Layout layout;
    layout.set_is_purged(true);
    return layout;
  }
  const Result<LocatedFile> file = reader.locate_file(record);
  if (!file.is_ok()) return {};
  Result<pb::Layout> layout = builder.build_file_layout(*file, 0, kMaxEventLayoutExtentCount);
  return layout.is_ok() ? std::move(*layout) : pb::Layout{};
}

// For a key that reads the whole dataset. Adds the locations that `response` does not have yet.
pb::Layout build_shared_layout(const ShardSession& session, LayoutBuilder& builder, const pb::EventRecord& record,
                               std::set<std::uint64_t>& segment_ids, pb::ReadEvents::Response& response) {
  pb::Layout layout;
  if (record.event().size() == 0) return layout;
  layout.set_is_purged(record.inode().deletion().is_purged());
  if (layout.is_purged() || !record.inode().has_content()) return layout;
  layout.set_end_offset(record.event().size());
  scan_file_content(session.get_state(), record.inode().content(), 0, [&](pb::Extent extent) {
    if (layout.extents_size() == kMaxEventLayoutExtentCount) {
      layout.set_end_offset(extent.file_offset());
      return false;
    }
    if (segment_ids.insert(extent.segment_id()).second)
      *response.add_segments() = builder.load_location(extent.segment_id());
    *layout.add_extents() = std::move(extent);
    return true;
  });
  return layout;
}

// The entry that the event bound or changed must still be at its path. The events of a directory are reported only when
// the whole dataset is remote-safe, and never those of a directory of datasets.
bool is_event_remote_safe(const ShardSession& session, const DatasetReader& reader, const pb::Dataset& dataset,
                          const pb::Event& event) {
  if (event.sequence() > dataset.remote_safe_sequence() || event.type() == pb::EVENT_TYPE_LOST) return false;
  const bool removes_entry = event.type() == pb::EVENT_TYPE_DELETE || event.type() == pb::EVENT_TYPE_PURGE ||
                             event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY || event.type() == pb::EVENT_TYPE_TRIMMED;
  if (removes_entry) return true;
  if (event.path() != dataset.path()) {
    const Result<PathLocation> location = reader.find_entry(event.path());
    if (!location.is_ok() || location->record->entry().sequence() != event.file_id()) return false;
    if (location->record->entry().type() != pb::ENTRY_TYPE_DIRECTORY) {
      return reader.make_entry(*location->record, event.path(), session.get_role()).is_remote_safe();
    }
  }
  // A replica site cannot know what a directory has gained since, unless the event ended the dataset.
  return (has_replica_site(session.get_role()) || event.path() == dataset.path()) &&
         dataset.remote_safe_sequence() == dataset.last_sequence() && !may_have_unreplicated_loss(dataset) &&
         !dataset.has_staging() && !is_shallow_dataset(session.get_settings(), dataset.path());
}

// The stored event does not tell the restore of a link from that of an empty file.
void add_restored_link_target(const DatasetReader& reader, pb::Event& event) {
  if (event.type() != pb::EVENT_TYPE_RESTORE || event.size() != 0) return;
  const std::optional<pb::EventRecord> creation = reader.read_event(event.file_id());
  if (creation) event.set_symlink_target(creation->event().symlink_target());
}

// Adds the visible events of one page from response.next_sequence on. A user's page is short while other scans wait.
void read_event_page(const ShardSession& session, const Principal& principal, const pb::DatasetRecord& dataset,
                     const pb::ReadEvents::Request& request, pb::ReadEvents::Response& response) {
  if (request.limit() == 0 || response.next_sequence() > dataset.dataset().last_sequence()) return;
  const bool reads_dataset = principal.has_permission(pb::PERMISSION_READ, request.dataset_path());
  const DatasetReader reader(session.get_state(), dataset);
  LayoutBuilder builder(session, principal, request.dataset_path());
  const int limit = get_page_item_count(request.limit());
  // A count and not a range of sequence numbers, because a trimmed history has a gap.
  std::size_t remaining_key_count = !principal.is_server() && session.has_waiting_scans() ? kTurnKeyCount : SIZE_MAX;
  std::size_t size_bytes = 0;
  std::set<std::uint64_t> segment_ids;
  const auto add_event = [&](std::string_view, std::string_view value) {
    auto record = parse_record<pb::EventRecord>(value);
    response.set_next_sequence(record.event().sequence() + 1);
    // Servers and fsck verify the digest of the stored event. fsck sets includes_layouts, and no follower does.
    if (!principal.is_server() && !request.includes_layouts())
      add_restored_link_target(reader, *record.mutable_event());
    size_bytes += std::max(value.size(), record.event().symlink_target().size());
    if (reads_dataset && request.includes_layouts() && request.shares_segments()) {
      size_bytes += (*response.add_layouts() = build_shared_layout(session, builder, record, segment_ids, response))
                        .ByteSizeLong();
      response.mutable_events()->AddAllocated(record.release_event());
    } else if (pb::Event event = record.event();
               reads_dataset || redact_event(principal, session.get_settings(), request.dataset_path(), event)) {
      *response.add_events() = std::move(event);
      if (request.includes_layouts()) {
        size_bytes += (*response.add_layouts() = build_event_layout(builder, reader, record)).ByteSizeLong();
      }
    }
    return --remaining_key_count > 0 && response.events_size() < limit &&
           size_bytes + segment_ids.size() * kSegmentLocationBytes < kMaxPageBytes;
  };
  // The exact end keeps the scan from passing over erased keys that follow the dataset's events.
  session.get_state().scan_range(make_key(Table::kEvent, dataset.dataset_id(), response.next_sequence()),
                                 make_key(Table::kEvent, dataset.dataset_id(), dataset.dataset().last_sequence() + 1),
                                 add_event);
}

// Waits until the request's condition holds. Events that it reads on the way stay in `response`.
Task<Status> wait_for_events(ShardSession& session, const CallContext& call, const pb::ReadEvents::Request& request,
                             Deadline wait_deadline, pb::ReadEvents::Response& response) {
  const Principal& principal = *call.principal;
  const auto follower = session.follower_pacer.add_follower();
  bool is_paced = principal.is_server();
  ReadClass next_class = ReadClass::kLookup;
  while (session.get_clock().get_time() < wait_deadline) {
    const ReadClass turn_class = std::exchange(next_class, ReadClass::kLookup);
    CO_RETURN_IF_ERROR(co_await wait_for_event_turn(session, call, turn_class));
    const pb::DatasetRecord record = session.read_dataset(request.dataset_path()).value_or(pb::DatasetRecord{});
    if (!check_expected_event(session, record, request).is_ok()) break;
    if (request.until_remote_safe_sequence() != 0) {
      const pb::Dataset dataset = describe_dataset(session, record);
      // A rejoining site waits for its own acknowledgements, which a promoted site does not call remote-safe.
      const bool is_rejoin = principal.is_server() && session.get_role() == pb::SITE_ROLE_PROMOTED;
      const std::uint64_t sequence = is_rejoin ? dataset.acknowledged_sequence() : dataset.remote_safe_sequence();
      if (sequence >= request.until_remote_safe_sequence()) {
        if (get_lease_state(session, principal) == LeaseState::kHeld || !session.check_active().is_ok()) break;
        co_await session.get_clock().sleep_until(
            std::min(wait_deadline, session.get_clock().get_deadline(kLeasePollInterval)));
        continue;
      }
    } else if (record.dataset().last_sequence() >= response.next_sequence()) {
      // A follower that is a whole page behind gains nothing from waiting.
      if (!std::exchange(is_paced, true) &&
          record.dataset().last_sequence() - response.next_sequence() + 1 < request.limit()) {
        const TimePoint now = session.get_clock().get_time();
        if (const TimePoint time = session.follower_pacer.reserve_response_time(now);
            time > now && time < wait_deadline) {
          co_await session.get_clock().sleep_until(time);
          continue;
        }
      }
      next_class = get_page_class(record, request, response.next_sequence());
      if (next_class == ReadClass::kScan && turn_class != ReadClass::kScan) continue;
      read_event_page(session, principal, record, request, response);
      if (request.limit() == 0 || !response.events().empty() || !session.check_active().is_ok()) break;
      co_await yield_execution();  // The whole page was outside the key's grants.
      continue;
    }
    // A poll holds its key's share of the request memory until it ends, also after its connection has closed.
    const Deadline check_time = std::min(wait_deadline, session.get_clock().get_deadline(kConnectionCheckInterval));
    const bool has_changed = co_await session.wait_for_dataset_change(request.dataset_path(), check_time);
    if (!has_changed && (call.is_caller_disconnected() || !session.check_active().is_ok())) break;
  }
  co_return Status{};
}

Task<Status> commit_site_role(ShardSession& session, std::uint64_t min_map_version, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await session.wait_for_map_version(min_map_version, deadline));
  pb::Operation operation;
  operation.set_records_header(true);
  co_return to_status(co_await session.submit_operation(std::move(operation), CommandPriority::kMaintenance, deadline));
}

pb::ListDatasets::Response read_dataset_page(const ShardSession& session, const pb::ListDatasets::Request& request,
                                             const std::set<std::string_view>& ignored_paths) {
  const Table table = request.is_backlogged_only() ? Table::kBacklog : Table::kDataset;
  const int limit = get_page_item_count(request.limit());
  pb::ListDatasets::Response response;
  response.set_leadership_id(session.get_leadership_id());
  response.set_role(session.get_role());
  std::size_t size_bytes = 0;
  scan_prefix(session.get_state(), make_key(table), make_key(table, request.start_after(), kKeyTerminator),
              [&](std::string_view path, std::string_view) {
                if (ignored_paths.contains(path)) return true;
                response.set_has_more(response.datasets_size() == limit || size_bytes > kMaxPageBytes);
                if (response.has_more()) return false;
                if (const std::optional<pb::DatasetRecord> record = session.read_dataset(path)) {
                  *response.add_datasets() = describe_dataset(session, *record);
                }
                size_bytes += path.size();
                return true;
              });
  return response;
}

Task<Result<pb::ReadEvents::Response>> read_child_states(ShardSession& session, const CallContext& call,
                                                         pb::ReadEvents::Request request) {
  CO_RETURN_IF_ERROR(validate_path(request.dataset_path()));
  if (!is_directory_visible(*call.principal, request.dataset_path())) {
    CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, request.dataset_path()));
  }
  if (std::cmp_greater(request.child_names_size(), kMaxPageItemCount)) {
    co_return make_error(ErrorCode::kLimitExceeded, "the request has {} child_names; the limit is {}",
                         request.child_names_size(), kMaxPageItemCount);
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  pb::ReadEvents::Response response;
  for (std::size_t index = 0; const std::string& name : request.child_names()) {
    if (index++ % kTurnKeyCount == 0) CO_RETURN_IF_ERROR(co_await wait_for_event_turn(session, call, ReadClass::kScan));
    const std::string path = join_path(request.dataset_path(), name);
    CO_RETURN_IF_ERROR(session.check_dataset_path(path));
    if (!is_directory_visible(*call.principal, path)) continue;
    const std::optional<pb::DatasetRecord> stored = session.read_dataset(path);
    const pb::DatasetRecord record = stored.value_or(pb::DatasetRecord{});
    if (record.dataset().is_diverged()) continue;
    response.add_child_names(name);
    const bool is_staging = stored && is_live_dataset(record) ? serves_staged_entries(record, session.get_role())
                                                              : is_staged_by_default(session.get_view(), path);
    response.add_child_states(is_staging ? pb::DATASET_STATE_STAGING : record.dataset().state());
  }
  co_return response;
}

}  // namespace

Task<Result<pb::ReadEvents::Response>> serve_read_events(ShardSession& session, const CallContext& call,
                                                         pb::ReadEvents::Request request) {
  if (!request.child_names().empty()) co_return co_await read_child_states(session, call, std::move(request));
  const Principal& principal = *call.principal;
  const std::string& dataset_path = request.dataset_path();
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  // Any grant in or below it suffices to learn the state, so that a writer can wait until its files are remote-safe.
  if (request.limit() != 0 || !is_directory_visible(principal, dataset_path)) {
    CO_RETURN_IF_ERROR(check_dataset_grant(principal, session.get_settings(), dataset_path, pb::PERMISSION_READ));
  }
  session.report_read(principal, dataset_path);
  // The feed may lag behind a mount that does not answer, because each path walk of a mount sends this request.
  if (!principal.is_server() && request.wait_ns() == 0) {
    static_cast<void>(co_await wait_for_closes_in_dataset(session, dataset_path));
  }
  pb::ReadEvents::Response response;
  response.set_next_sequence(std::max<std::uint64_t>(request.from_sequence(), 1));
  CO_RETURN_IF_ERROR(
      co_await wait_for_events(session, call, request, get_wait_deadline(session, call, request.wait_ns()), response));
  // Events are committed history. Only their absence, and the dataset's state by itself, need the read check.
  const bool has_events = !response.events().empty();
  if (!has_events) {
    CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
    const bool is_scan = request.limit() > kTurnKeyCount;
    CO_RETURN_IF_ERROR(co_await wait_for_event_turn(session, call, is_scan ? ReadClass::kScan : ReadClass::kLookup));
  }
  const std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  CO_RETURN_IF_ERROR(check_expected_event(session, record ? *record : pb::DatasetRecord::default_instance(), request));
  if (!record) co_return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", dataset_path);
  if (!has_events) read_event_page(session, principal, *record, request, response);
  // A reader that is ahead of the dataset learns its last event only with limit=0.
  const std::uint64_t last_sequence = record->dataset().last_sequence();
  if (const std::uint64_t sequence = response.next_sequence() - 1; sequence <= last_sequence || request.limit() == 0) {
    pb::EventIdentity& previous = *response.mutable_previous_event();
    previous.set_sequence(std::min(sequence, last_sequence));
    previous.set_time_unix_ns(read_event_time(session.get_state(), *record, previous.sequence()));
  }

  response.set_time_unix_ns(std::max({to_unix_nanoseconds(session.get_clock().get_wall_time()),
                                      record->last_change_unix_ns(), record->dataset().content_change_unix_ns()}));
  pb::Dataset& dataset = *response.mutable_dataset();
  dataset = describe_dataset(session, *record);
  if (request.includes_remote_safety()) {
    const DatasetReader reader(session.get_state(), *record);
    for (const pb::Event& event : response.events()) {
      response.add_is_remote_safe(!event.path().empty() && is_event_remote_safe(session, reader, dataset, event));
    }
  }
  if (!principal.has_permission(pb::PERMISSION_READ, dataset_path)) {
    dataset.clear_last_digest();
    dataset.clear_backlog_bytes();
    dataset.clear_file_count();
    dataset.clear_open_file_count();
    dataset.clear_size_bytes();
    if (dataset.has_staging()) {
      dataset.mutable_staging()->clear_file_count();
      dataset.mutable_staging()->clear_size_bytes();
    }
  }
  co_return response;
}

Task<Result<pb::ListDatasets::Response>> serve_list_datasets(ShardSession& session, const CallContext& call,
                                                             pb::ListDatasets::Request request) {
  CO_RETURN_IF_ERROR(check_peer_name(session, request.site_name(), request.instance_id()));
  if (request.min_map_version() != 0)
    CO_RETURN_IF_ERROR(co_await commit_site_role(session, request.min_map_version(), call.deadline));
  std::set<std::string_view> ignored_paths;
  if (request.is_backlogged_only()) {
    ignored_paths.insert(request.ignored_paths().begin(), request.ignored_paths().end());
    const bool is_new_leader =
        request.known_leadership_id() != 0 && request.known_leadership_id() != session.get_leadership_id();
    const Deadline wait_deadline = get_wait_deadline(session, call, request.wait_ns());
    while (request.wait_ns() > 0 && !is_new_leader &&
           read_dataset_page(session, request, ignored_paths).datasets().empty() &&
           co_await session.wait_for_new_backlog(wait_deadline)) {
    }
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  CO_RETURN_IF_ERROR(check_peer_name(session, request.site_name(), request.instance_id()));
  co_return read_dataset_page(session, request, ignored_paths);
}

}  // namespace paldera::metadata
