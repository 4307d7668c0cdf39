#include <algorithm>

#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/close_waits.h"
#include "metadata/service/discarded_history.h"
#include "metadata/service/file_writers.h"
#include "metadata/service/history_checks.h"
#include "metadata/service/identity_checks.h"
#include "metadata/service/layout_builder.h"
#include "metadata/service/proposal_checks.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/staged_reads.h"
#include "metadata/service/staging_maintenance.h"
#include "metadata/state/digest_concealment.h"
#include "metadata/state/drafts.h"
#include "metadata/state/expected_entries.h"
#include "metadata/state/file_content.h"
#include "metadata/state/mutation_context.h"
#include "metadata/state/site_role_checks.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMinScanKeyCount = 32;
// Staged entries have no snapshot, so a page of the default size is read without a suspension.
constexpr std::size_t kMaxStagedScanKeyCount = 1024;
// A page that has taken this long ends with its current turn, so that a long queue of listings causes no timeout.
constexpr Duration kMaxPageDuration = 2s;

bool may_write_within(const Principal& principal, std::string_view path) {
  return principal.has_permission(pb::PERMISSION_WRITE, path) ||
         std::ranges::any_of(principal.get_key().grants(), [&](const pb::Grant& grant) {
           return is_path_within(grant.path_prefix(), path) &&
                  principal.has_permission(pb::PERMISSION_WRITE, grant.path_prefix());
         });
}

// The lookups of servers are part of mutations and of replication.
ReadClass get_lookup_class(const Principal& principal, std::string_view path) {
  return principal.is_server() || may_write_within(principal, path) ? ReadClass::kWriterLookup : ReadClass::kLookup;
}

Result<pb::DatasetRecord> read_dataset(const ShardSession& session, const Principal& principal,
                                       std::string_view dataset_path, std::string_view path,
                                       bool accepts_removed = false) {
  std::optional<pb::DatasetRecord> record = read_visible_history(session, principal, dataset_path, false);
  if (record && (accepts_removed || is_live_dataset(*record))) return std::move(*record);
  return make_error(ErrorCode::kNotFound, "'{}' does not exist", path);
}

template <typename Request>
Status check_expected_directory(const ShardSession& session, const pb::DatasetRecord& dataset, const Request& request) {
  if (!request.has_expected_directory()) return {};
  RETURN_IF_ERROR(validate_expected_entry(request.expected_directory(), dataset.dataset().path(), request.path()));
  return check_expected_entry(session.get_state(), dataset, session.get_role(), request.expected_directory());
}

// A key sees an entry outside its grants only if it is a directory that leads to one.
bool is_entry_visible(const Principal& principal, std::string_view path, pb::EntryType type) {
  return has_any_permission(principal, path) || (type == pb::ENTRY_TYPE_DIRECTORY && principal.has_grant_within(path));
}

DirectoryPage read_granted_entries(const Principal& principal, const DatasetReader& reader, std::uint64_t directory_id,
                                   const pb::ListDirectory::Request& request, std::uint64_t at_sequence) {
  DirectoryPage page;
  for (const std::string& name : list_granted_names(principal, request.path())) {
    for (const pb::EntryType type : {pb::ENTRY_TYPE_FILE, pb::ENTRY_TYPE_DIRECTORY}) {
      const std::string sort_key = make_sort_key(name, type);
      if (sort_key <= request.start_after() || !sort_key.starts_with(request.name_prefix())) continue;
      if (!is_entry_visible(principal, join_path(request.path(), name), type)) continue;
      if (auto record = reader.find_version(directory_id, sort_key, at_sequence)) page.records[sort_key] = *record;
    }
  }
  return page;
}

// Adds the entries of one bounded scan and advances request.start_after. Returns whether the response is complete.
// `size_bytes` is the size of the response's entries.
Result<bool> extend_listing(const ShardSession& session, const Principal& principal, std::string_view dataset_path,
                            pb::ListDirectory::Request& request, pb::ListDirectory::Response& response,
                            std::size_t& size_bytes) {
  // The snapshots of a dataset outlive its removal.
  ASSIGN_OR_RETURN(pb::DatasetRecord dataset,
                   read_dataset(session, principal, dataset_path, request.path(), request.has_at_sequence()));
  RETURN_IF_ERROR(check_expected_directory(session, dataset, request));
  // Staged entries have no snapshots. A listing that began with them continues with what the finish made of them.
  const bool is_staged = serves_staged_entries(dataset, session.get_role());
  // One that began before the dataset was staged has expired.
  if (!request.has_at_sequence() || (is_staged && request.at_sequence() >= dataset.oldest_snapshot_sequence())) {
    request.set_at_sequence(dataset.dataset().last_sequence());
  }
  const std::uint64_t at_sequence = std::max(request.at_sequence(), dataset.staging_end_sequence());
  const std::int64_t time_unix_ns = read_event_time(session.get_state(), dataset, request.at_sequence());
  const bool is_other_history = !is_staged && request.at_unix_ns() != 0 && request.at_unix_ns() != time_unix_ns;
  if (request.at_sequence() < dataset.oldest_snapshot_sequence() || at_sequence > dataset.dataset().last_sequence() ||
      is_other_history) {
    return make_error(ErrorCode::kExpired, "this site does not keep the state of dataset '{}' at sequence {}",
                      dataset_path, request.at_sequence());
  }
  request.set_at_unix_ns(time_unix_ns);
  response.set_at_sequence(at_sequence);
  response.set_at_unix_ns(at_sequence == request.at_sequence() ? time_unix_ns : 0);
  if (is_staged) dataset = make_staged_tree(dataset);
  const DatasetReader reader(session.get_state(), dataset);
  ASSIGN_OR_RETURN(const std::uint64_t directory_id, reader.find_directory(request.path(), at_sequence));
  const int limit = get_page_item_count(request.limit());
  const std::size_t scan_limit = std::clamp<std::size_t>(limit - response.entries_size() + 1, kMinScanKeyCount,
                                                         is_staged ? kMaxStagedScanKeyCount : kTurnKeyCount);
  DirectoryPage page = principal.has_permission(pb::PERMISSION_READ, request.path())
                           ? reader.read_directory_page(directory_id, request.name_prefix(), request.start_after(),
                                                        at_sequence, scan_limit)
                           : read_granted_entries(principal, reader, directory_id, request, at_sequence);
  const ParentBinding parent_binding = reader.find_parent_binding(request.path(), at_sequence);
  for (auto& [sort_key, record] : page.records) {
    response.set_has_more(response.entries_size() == limit || size_bytes > kMaxPageBytes);
    if (response.has_more()) return true;
    const std::string path = join_path(request.path(), std::string_view(sort_key).substr(0, sort_key.find('/')));
    std::optional<pb::Entry> entry =
        is_staged ? read_staged_entry(session, record, path, request.hides_open_files())
                  : reader.make_entry(std::move(record), path, session.get_role(), parent_binding);
    if (!entry) continue;
    conceal_digests(session, principal, path, *entry);
    size_bytes += entry->ByteSizeLong();
    *response.add_entries() = *std::move(entry);
  }
  if (page.resume_after) request.set_start_after(*page.resume_after);
  return !page.resume_after;
}

// The path of a draft is whatever its writer has sent.
bool may_read_staged_file(const ShardSession& session, const Principal& principal, std::uint64_t staged_id) {
  const pb::StagedNode node = read_staged_node(session.get_state(), staged_id);
  return std::ranges::any_of(list_staged_paths(session.get_state(), node), [&](const std::string& path) {
    return principal.has_permission(pb::PERMISSION_READ, path);
  });
}

Result<pb::GetLayout::Response> read_draft_layout(const ShardSession& session, const Principal& principal,
                                                  const pb::GetLayout::Request& request) {
  const std::string& dataset_path = request.dataset_path();
  ASSIGN_OR_RETURN(const pb::DraftRecord draft,
                   find_draft(session.get_state(), request.draft_id(), dataset_path, get_key_id(principal),
                              principal.has_permission(pb::PERMISSION_ADMIN, dataset_path)));
  pb::GetLayout::Response response;
  response.mutable_entry()->set_path(draft.path());
  response.mutable_entry()->set_size(draft.size());
  *response.mutable_entry()->mutable_attributes() = draft.attributes();
  const auto scan_extents = [&](const ExtentVisitor& visitor) {
    const KeyValueReader& state = session.get_state();
    if (draft.staged_id() == 0) return scan_extent_list(state, draft.list_id(), request.offset(), visitor);
    scan_staged_draft(state, draft, may_read_staged_file(session, principal, draft.staged_id()), request.offset(),
                      visitor);
  };
  *response.mutable_layout() = LayoutBuilder(session, principal, dataset_path)
                                   .build_layout(scan_extents, draft.size(), request.offset(), kMaxLayoutExtentCount);
  return response;
}

// For the writer of a new file, whose directory may have been renamed.
Result<pb::GetLayout::Response> locate_directory(const ShardSession& session, const Principal& principal,
                                                 const pb::GetLayout::Request& request) {
  const std::string& dataset_path = request.dataset_path();
  const std::optional<pb::DatasetRecord> dataset = session.read_dataset(dataset_path);
  if (!dataset) return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", dataset_path);
  ASSIGN_OR_RETURN(const pb::Entry entry,
                   DatasetReader(session.get_state(), *dataset).locate_directory(request.directory_id()));
  if (!is_directory_visible(principal, entry.path())) {  // The message must not reveal the path.
    return make_error(ErrorCode::kPermissionDenied, "access key {} has no grant for directory {} of dataset '{}'",
                      principal.get_access_key(), request.directory_id(), dataset_path);
  }
  pb::GetLayout::Response response;
  response.mutable_entry()->set_path(entry.path());
  response.mutable_entry()->set_creation_unix_ns(entry.creation_unix_ns());
  return response;
}

// What publishing a file of unknown bytes under the free name `path` would fail with, disregarding quotas.
Status check_file_creation(const ShardSession& session, const Principal& principal, std::string_view path) {
  const std::optional<pb::DatasetRecord> dataset =
      session.read_dataset(get_entry_dataset(session.get_settings(), path));
  RETURN_IF_ERROR(check_site_accepts_data(session.get_role(), dataset ? &*dataset : nullptr, false));
  RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_WRITE, path));
  const Status proposal_status = check_proposal_accepts_file(session, principal, path);
  if (!proposal_status.has_error(ErrorCode::kFull)) RETURN_IF_ERROR(proposal_status);
  if (!dataset) return {};
  if (is_live_dataset(*dataset)) RETURN_IF_ERROR(check_dataset_open(*dataset));
  if (dataset->dataset().has_staging()) {
    const pb::DatasetRecord tree = make_staged_tree(*dataset);
    return to_status(DatasetReader(session.get_state(), tree).resolve_path(path));
  }
  RETURN_IF_ERROR(DatasetReader(session.get_state(), *dataset).resolve_path(path));
  if (!has_replica_site(session.get_role())) return {};
  pb::Entry unknown_file;
  unknown_file.set_size(UINT64_MAX);
  const std::uint64_t sequence =
      DatasetReader(session.get_state(), *dataset).find_unacknowledged_vacancy(path, unknown_file);
  return sequence == 0 ? Status{} : make_unreleased_name_error(path, sequence);
}

Task<Result<pb::LookUp::Response>> look_up_entry(ShardSession& session, const CallContext& call,
                                                 const pb::LookUp::Request& request) {
  const Principal& principal = *call.principal;
  const std::string& path = request.path();
  CO_RETURN_IF_ERROR(validate_path(path));
  const std::string_view dataset_path = get_entry_dataset(session.get_settings(), path);
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  if (!is_entry_visible(principal, path, pb::ENTRY_TYPE_DIRECTORY)) {
    CO_RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, path));
  }
  session.report_read(principal, dataset_path);
  pb::LookUp::Response response;
  if (path == "/") {
    response.mutable_entry()->set_path(path);
    response.mutable_entry()->set_type(pb::ENTRY_TYPE_DIRECTORY);
    co_return response;
  }
  CO_RETURN_IF_ERROR(co_await wait_for_closes_of_name(session, path, request.has_expected_directory()));
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, get_lookup_class(principal, path)));
  CO_ASSIGN_OR_RETURN(pb::DatasetRecord dataset, read_dataset(session, principal, dataset_path, path));
  CO_RETURN_IF_ERROR(check_expected_directory(session, dataset, request));
  const bool is_staged = serves_staged_entries(dataset, session.get_role());
  if (is_staged) dataset = make_staged_tree(dataset);
  const DatasetReader reader(session.get_state(), dataset);
  Result<PathLocation> found = reader.find_entry(path);
  if (request.checks_seal() && found.has_error(ErrorCode::kNotFound) && reader.is_name_excluded(path)) {
    response.set_is_excluded(true);
    co_return response;
  }
  CO_ASSIGN_OR_RETURN(const PathLocation location, std::move(found));
  const pb::Entry& entry = location.record->entry();
  const bool includes_layout = request.includes_layout() && entry.type() == pb::ENTRY_TYPE_FILE;
  if (includes_layout || !is_entry_visible(principal, path, entry.type())) {
    CO_RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, path));
  }
  if (is_staged) {
    CO_ASSIGN_OR_RETURN(response, look_up_staged_entry(session, principal, request, *location.record));
  }
  if (principal.is_server()) {
    *response.mutable_alias_paths() = location.record->alias_paths();
    if (location.record->has_deletion_guard()) *response.mutable_deletion_guard() = location.record->deletion_guard();
  }
  if (is_staged) co_return response;
  if (includes_layout) {
    const LocatedFile file{path, *location.record, reader.read_event(entry.sequence()).value_or(pb::EventRecord{})};
    CO_ASSIGN_OR_RETURN(
        *response.mutable_layout(),
        LayoutBuilder(session, principal, dataset_path).build_file_layout(file, 0, kMaxLayoutExtentCount));
  }
  if (request.includes_pending_sequence()) {
    response.set_pending_sequence(reader.find_pending_sequence(*location.record, path));
  }
  *response.mutable_entry() = reader.make_entry(*location.record, path, session.get_role());
  conceal_digests(session, principal, path, *response.mutable_entry());
  co_return response;
}

}  // namespace

Task<Result<pb::LookUp::Response>> serve_look_up(ShardSession& session, const CallContext& call,
                                                 pb::LookUp::Request request) {
  Result<pb::LookUp::Response> found = co_await look_up_entry(session, call, request);
  if (!request.checks_creation() || !found.has_error(ErrorCode::kNotFound)) co_return found;
  pb::LookUp::Response response;
  Status creation_status = check_file_creation(session, *call.principal, request.path());
  // The quota is checked last, because the rename of an open file ignores kFull.
  if (creation_status.is_ok()) creation_status = check_proposal_accepts_file(session, *call.principal, request.path());
  *response.mutable_creation_status() = to_proto(creation_status);
  const std::string_view dataset_path = get_entry_dataset(session.get_settings(), request.path());
  const auto dataset = session.read_dataset(dataset_path);
  response.set_is_staging(is_new_file_staged(session, dataset_path));
  if (!creation_status.has_error(ErrorCode::kNameNotReleased)) co_return response;
  if (auto file =
          dataset ? DatasetReader(session.get_state(), *dataset).find_vacating_file(request.path()) : std::nullopt) {
    *response.mutable_deleted_entry() = std::move(*file->mutable_entry());
    conceal_digests(session, *call.principal, request.path(), *response.mutable_deleted_entry());
  }
  co_return response;
}

Task<Result<pb::GetLayout::Response>> serve_get_layout(ShardSession& session, const CallContext& call,
                                                       pb::GetLayout::Request request) {
  const Principal& principal = *call.principal;
  const std::string& dataset_path = request.dataset_path();
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  const bool is_draft = request.draft_id() != 0;
  const bool is_for_writer = is_draft || request.directory_id() != 0;
  CO_RETURN_IF_ERROR(check_dataset_grant(principal, session.get_settings(), dataset_path,
                                         is_for_writer ? pb::PERMISSION_WRITE : pb::PERMISSION_READ));
  session.report_read(principal, dataset_path);
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, get_lookup_class(principal, dataset_path)));
  if (is_draft) co_return read_draft_layout(session, principal, request);
  if (request.directory_id() != 0) co_return locate_directory(session, principal, request);
  if (request.has_staged()) co_return read_staged_layout(session, principal, request);

  const std::optional<pb::DatasetRecord> dataset = read_visible_history(session, principal, dataset_path, true);
  if (!dataset) co_return make_error(ErrorCode::kNotFound, "dataset '{}' does not exist", dataset_path);
  const DatasetReader reader(session.get_state(), *dataset);
  CO_ASSIGN_OR_RETURN(const LocatedFile file, reader.find_file(request.file_id()));
  if (file.creation.inode().deletion().is_purged() && !principal.is_server()) {
    co_return make_error(ErrorCode::kNotFound, "file {} of dataset '{}' was purged", request.file_id(), dataset_path);
  }
  pb::GetLayout::Response response;
  CO_ASSIGN_OR_RETURN(
      *response.mutable_layout(),
      LayoutBuilder(session, principal, dataset_path).build_file_layout(file, request.offset(), kMaxLayoutExtentCount));
  if (file.record.entry().is_lost() && !file.creation.inode().has_content()) {
    co_return make_error(ErrorCode::kDataLoss, "the bytes of '{}' were lost before they reached this site", file.path);
  }
  *response.mutable_entry() = reader.make_entry(file.record, file.path, session.get_role());
  if (file.creation.inode().has_deletion()) response.mutable_entry()->clear_is_remote_safe();
  if (principal.is_server()) response.set_writer_key_id(find_writer_key_id(session.get_state(), file.creation.inode()));
  co_return response;
}

Task<Result<pb::ListDirectory::Response>> serve_list_directory(ShardSession& session, const CallContext& call,
                                                               pb::ListDirectory::Request request) {
  const Principal& principal = *call.principal;
  CO_RETURN_IF_ERROR(validate_path(request.path()));
  const std::string dataset_path(get_directory_dataset(session.get_settings(), request.path()));
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  if (list_granted_names(principal, request.path()).empty()) {
    CO_RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, request.path()));
  }
  if (request.name_prefix().find('\0') != std::string::npos) {
    co_return Error{ErrorCode::kInvalidArgument, "name_prefix contains a NUL byte"};
  }
  session.report_read(principal, dataset_path);
  request.set_start_after(request.start_after().substr(0, request.start_after().find('\0')));
  if (!request.has_at_sequence()) {
    CO_RETURN_IF_ERROR(co_await wait_for_closes_in_dataset(session, dataset_path, !principal.is_server()));
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const Deadline page_deadline = session.get_clock().get_deadline(kMaxPageDuration);
  const bool is_lookup = std::cmp_less_equal(get_page_item_count(request.limit()), kMinScanKeyCount);
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(
      call, is_lookup ? get_lookup_class(principal, request.path()) : ReadClass::kScan));
  pb::ListDirectory::Response response;
  if (request.path() == "/" && !session.read_dataset("/")) co_return response;
  std::size_t size_bytes = 0;
  while (true) {
    CO_ASSIGN_OR_RETURN(const bool is_complete,
                        extend_listing(session, principal, dataset_path, request, response, size_bytes));
    if (is_complete) co_return response;
    if (!response.entries().empty() && session.get_clock().get_time() >= page_deadline) {
      response.set_has_more(true);
      co_return response;
    }
    // One key builds one page at a time, which bounds the memory of incomplete responses.
    CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, ReadClass::kScan, ReadScheduler::Position::kFront));
  }
}

}  // namespace paldera::metadata
