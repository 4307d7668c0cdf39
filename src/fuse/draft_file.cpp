#include "fuse/draft_file.h"

#include <algorithm>
#include <ranges>

#include "base/format_version.h"
#include "base/log.h"
#include "base/path.h"
#include "fuse/expected_entries.h"
#include "topology/map_entries.h"
#include "topology/private_mode.h"

namespace paldera::mount {
namespace {

// The client's map can be two failure timeouts old, so only a read-only role is taken from it.
Task<pb::SiteRole> fetch_site_role(Client& client) {
  const pb::SiteRole cached_role = client.get_view().get_map().role();
  if (is_read_only_site(cached_role)) co_return cached_role;
  const auto response = co_await client.call_site<pb::GetClusterMap>({});
  co_return response.is_ok() ? response->map().role() : cached_role;
}

// A role switch recovers the drafts, so a change that first reads saved bytes back finds its draft expired.
Task<Status> translate_expired_draft(Worker& worker, Status status) {
  if (!status.has_error(ErrorCode::kExpired)) co_return status;
  if (!is_read_only_site(co_await fetch_site_role(worker.get_client()))) co_return status;
  co_return make_error(ErrorCode::kReadOnlySite, "this site is read-only: {}", status.get_error().message);
}

// Before format 7 a removed ancestor always restricts the file, so the list is empty unless one of them is private.
std::vector<std::uint64_t> list_ancestor_ids(const Client& client, const std::vector<NodeState>& ancestors,
                                             std::string_view dataset_path) {
  const auto is_private = [](const NodeState& directory) {
    return is_private_directory_mode(directory.attributes.mode);
  };
  if (!has_ancestor_ids(client.get_view().get_format_version()) && std::ranges::none_of(ancestors, is_private))
    return {};
  std::vector<std::uint64_t> ids;
  for (const NodeState& directory : std::views::reverse(ancestors)) {
    if (is_path_within(directory.path, dataset_path)) ids.push_back(directory.attributes.sequence);
  }
  return ids;
}

}  // namespace

DraftFile::DraftFile(const Dependencies& dependencies, NodeId node_id, FileIdentity identity,
                     std::unique_ptr<FileWriter> writer)
    : WritableFile(dependencies, node_id, identity), writer_(std::move(writer)) {
  // An error is that of the file, and reaches its next call.
  writer_->keep_draft_current([this] { static_cast<void>(prepare_commit()); });
}

Task<Status> DraftFile::store_data(std::uint64_t offset, Buffer data) {
  is_written_ = true;
  is_saved_ = false;
  Status status = co_await writer_->write_data(offset, std::move(data));
  co_return co_await translate_expired_draft(get_worker(), std::move(status));
}

Task<Status> DraftFile::store_size(std::uint64_t size) {
  is_written_ |= size != writer_->get_size();
  is_saved_ = false;
  Status status = co_await writer_->truncate_file(size);
  co_return co_await translate_expired_draft(get_worker(), std::move(status));
}

Status DraftFile::prepare_commit() {
  RETURN_IF_ERROR(final_status_);
  const auto [node, ancestors] = get_node_and_ancestors();
  const NodeState& directory = ancestors.front();
  pb::Attributes attributes = to_stored_attributes(node.attributes);
  attributes.MergeFrom(extended_attributes_);
  writer_->set_attributes(std::move(attributes));
  const std::string dataset_path(get_worker().get_dataset_path(node.path));
  const bool can_expect_entries = checks_expected_entries(get_worker().get_client());
  // The root of a dataset keeps its path.
  const bool can_move = directory.path != dataset_path && can_expect_entries;
  writer_->set_directory(can_move ? expect_entry(directory.path, directory.attributes).identity()
                                  : pb::EntryIdentity{});
  RETURN_IF_ERROR(writer_->set_path(node.path));
  writer_->set_ancestor_ids(list_ancestor_ids(get_worker().get_client(), ancestors, dataset_path),
                            std::bind_front(&DraftFile::restrict_node, this));
  return {};
}

void DraftFile::restrict_node() {
  // Other users of this mount can reach the file before its close.
  const NodeState node = get_node();
  pb::Attributes change;
  change.set_mode(node.attributes.mode & ALLPERMS);
  restrict_to_owner(change);
  change_node_attributes(change);
  log_warning("{} keeps only its owner's permissions: another client has removed a directory that protected it",
              node.path);
}

Task<Status> DraftFile::save_changes() {
  if (take_unsaved_attributes_flag()) is_saved_ = false;
  if (is_saved_) co_return Status{};
  CO_RETURN_IF_ERROR(prepare_commit());
  CO_RETURN_IF_ERROR(co_await writer_->save_draft(pb::DRAFT_KIND_ACKNOWLEDGED));
  is_saved_ = has_acknowledged_draft_ = true;
  co_return Status{};
}

Task<Status> DraftFile::save_with_reservation(bool is_reserved) {
  if (take_unsaved_attributes_flag()) is_saved_ = false;
  CO_RETURN_IF_ERROR(prepare_commit());
  CO_RETURN_IF_ERROR(co_await writer_->set_path_reservation(is_reserved));
  is_saved_ = has_acknowledged_draft_ = true;
  is_name_reserved_ = is_reserved;
  if (is_reserved && writer_->is_directory_removed()) co_await adopt_recreated_directory();
  co_return Status{};
}

// After a failed lookup the file keeps its path, and the next reservation repeats this.
Task<void> DraftFile::adopt_recreated_directory() {
  const NodeState directory = get_node_and_ancestors().second.front();
  const Result<pb::Entry> entry = co_await get_worker().get_client().look_up_local_entry(directory.path);
  if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) replace_removed_parent(directory.id, *entry);
}

Task<Status> DraftFile::save_for_publication(bool reserves_name) {
  const Status status = co_await save_with_reservation(reserves_name && !get_node().is_detached);
  if (status.is_ok()) co_return status;
  is_saved_ = false;
  CO_RETURN_IF_ERROR(co_await save_changes());
  co_return status;
}

// Without a reservation, the seal makes requests wait for the recovery that follows the last close.
Task<Status> DraftFile::seal_file(DraftSeal seal, bool is_interrupted) {
  CO_RETURN_IF_ERROR(final_status_);
  if (is_interrupted && !is_written_ && !has_acknowledged_draft_) co_return Status{};  // It is discarded.
  writer_->begin_seal(std::move(seal));
  CO_RETURN_IF_ERROR(co_await save_for_publication(!is_interrupted));
  if (is_name_reserved_) advance_directory_times();
  co_return Status{};
}

Task<Status> DraftFile::update_name_reservation() {
  const bool has_name = !get_node().is_detached;
  if (is_name_reserved_) co_return co_await save_with_reservation(has_name);
  CO_RETURN_IF_ERROR(prepare_commit());
  co_return co_await writer_->set_path_claim(has_name,
                                             is_written_ ? pb::DRAFT_KIND_ACKNOWLEDGED : pb::DRAFT_KIND_UPLOAD);
}

bool DraftFile::prepare_doubtful_publication(WriterOutcome outcome) {
  if (outcome == WriterOutcome::kInterrupted) return false;
  writer_->mark_incomplete();
  return true;
}

// It takes no path lock, whose holder could be waiting for it at the site. The commit follows a renamed directory.
Task<Status> DraftFile::publish_file() {
  if (get_node().is_detached) {
    co_await recover_file("it was unlinked", false);
    co_return Status{};
  }
  CO_RETURN_IF_ERROR(prepare_commit());
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await writer_->close_file());
  complete_file(entry);
  co_return Status{};
}

// A failure leaves the last saved draft, which is recovered when its lease ends.
Task<void> DraftFile::recover_file(std::string reason, bool keeps_name) {
  const NodeState node = get_node();
  if (!node.is_detached && is_written_) final_status_ = co_await save_changes();
  if (node.is_detached || (!has_acknowledged_draft_ && !is_written_)) {
    if (!node.is_detached) log_warning("{} is not published, and nothing of it was saved: {}", node.path, reason);
    static_cast<void>(co_await writer_->discard_file());
  } else {
    log_warning("{} is not published, and what was saved {}: {}", node.path,
                keeps_name ? "is marked incomplete" : "goes to .recovered", reason);
    static_cast<void>(co_await writer_->end_draft_lease(keeps_name));
  }
  complete_file(std::nullopt);
}

}  // namespace paldera::mount
