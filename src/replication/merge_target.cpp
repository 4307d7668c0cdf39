#include "replication/merge_target.h"

#include "base/path.h"
#include "client/sparse_copy.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"
#include "topology/staging_prefixes.h"

namespace paldera {
namespace {

constexpr std::uint64_t kComparisonBlockBytes = 4 * kMiB;

bool is_name_conflict(ErrorCode code) {
  return code == ErrorCode::kAlreadyExists || code == ErrorCode::kNotDirectory || code == ErrorCode::kIsDirectory ||
         code == ErrorCode::kDatasetFinished || code == ErrorCode::kNameNotReleased;
}

Error make_staging_conflict_error(std::string_view path) {
  return make_error(ErrorCode::kAlreadyExists, "{} lies in a staging dataset", path);
}

// In order of preference.
std::vector<std::string> list_set_aside_paths(const pb::Entry& entry, const std::string& dataset_path) {
  std::string path = entry.path();
  if (entry.is_incomplete() && path.find("/.recovered") == std::string::npos) {
    path.insert(dataset_path.size(), "/.recovered");
  }
  // It is unique and has no parent that another entry could have taken.
  const std::string unique_root = fmt::format("{}/{}-{}", kSetAsideRoot, entry.creation_unix_ns(), entry.sequence());
  // The last one is for a path that the others would make too long or too deep.
  return {std::string(kSetAsideRoot) + path, unique_root + path,
          fmt::format("{}-{:016x}{}", unique_root, compute_checksum(as_byte_span(entry.path())),
                      entry.is_incomplete() ? ".recovered" : "")};
}

Task<Result<Buffer>> read_block(FileReader& reader, std::uint64_t offset) {
  CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await reader.read_range(offset, kComparisonBlockBytes));
  co_return concatenate_buffers(buffers);
}

// Files that end in their own CRC have equal checksums.
Task<Result<bool>> has_same_bytes(FileReader& reader, Client& client, pb::Entry staged) {
  const pb::Entry& entry = reader.get_entry();
  if (staged.type() != pb::ENTRY_TYPE_FILE || staged.staged().is_open() || staged.size() != entry.size() ||
      staged.checksum() != entry.checksum()) {
    co_return false;
  }
  CO_ASSIGN_OR_RETURN(const auto staged_reader, co_await client.open_file(staged.path(), RedirectPolicy::kRefuse));
  for (std::uint64_t offset = 0; offset < entry.size(); offset += kComparisonBlockBytes) {
    CO_ASSIGN_OR_RETURN(const Buffer block, co_await read_block(reader, offset));
    const Result<Buffer> staged_block = co_await read_block(*staged_reader, offset);
    if (!staged_block.is_ok() || staged_block->as_string_view() != block.as_string_view()) co_return false;
  }
  co_return true;
}

}  // namespace

bool MergeTarget::accepts_staging(std::string_view path) const {
  return are_users_refused_ && get_entry_dataset(primary_.get_settings(), path) == dataset_path_;
}

Task<Result<bool>> MergeTarget::is_staging_path(std::string path) {
  const std::string dataset_path(get_entry_dataset(primary_.get_settings(), path));
  if (!is_staging_by_dataset_.contains(dataset_path)) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(primary_, dataset_path));
    const bool is_live = !dataset.path().empty() && dataset.state() != pb::DATASET_STATE_REMOVED;
    is_staging_by_dataset_.emplace(
        dataset_path, is_live ? dataset.has_staging() : is_staged_by_default(primary_.get_view(), dataset_path));
  }
  co_return is_staging_by_dataset_.at(dataset_path);
}

Task<Result<pb::Entry>> MergeTarget::make_symlink(pb::Entry entry, std::string path) {
  CO_RETURN_IF_ERROR(co_await primary_.make_directory(std::string(get_parent_path(path)), true));
  if (accepts_staging(path)) {
    const Result<pb::Entry> staged = co_await primary_.look_up_local_entry(path);
    if (!staged.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(staged);
    if (staged.is_ok() && staged->has_staged() && staged->type() != pb::ENTRY_TYPE_DIRECTORY &&
        staged->symlink_target() != entry.symlink_target()) {
      CO_RETURN_IF_ERROR(co_await move_staged_file_aside(*staged));
    }
  }
  const Result<pb::Entry> link = co_await primary_.make_symlink(path, entry.symlink_target(), entry.attributes());
  if (link.is_ok() || !is_name_conflict(link.get_error().code)) co_return link;
  const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(path);
  co_return existing.is_ok() && existing->symlink_target() == entry.symlink_target() ? existing : link;
}

Task<Status> MergeTarget::move_staged_file_aside(pb::Entry existing) {
  pb::ReconciliationNote note;
  note.set_path(existing.path());
  note.set_stored_path(fmt::format("{}/replaced-by-reconcile.{}", dataset_path_, existing.staged().staged_id()));
  CO_RETURN_IF_ERROR(co_await primary_.rename_entry(existing.path(), note.stored_path()));
  // A rename onto another link of the same file keeps both names.
  if (existing.staged().link_count() > 1) {
    const Status status = co_await primary_.delete_file(existing.path());
    if (!status.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
  }
  on_displacement_(std::move(note));
  co_return Status{};
}

Task<Result<pb::Entry>> MergeTarget::confirm_copy(FileReader& reader, pb::Entry existing) {
  const Error conflict =
      make_error(ErrorCode::kAlreadyExists, "{} is bound to a staged or lost entry", existing.path());
  if (existing.has_staged() || existing.is_lost()) co_return conflict;
  std::uint64_t offset = 0;
  const Result<pb::Entry> confirmed = co_await primary_.confirm_repeated_write(
      existing.path(), reader.get_entry().size(), reader.get_entry().checksum(),
      [&] { return read_block(reader, std::exchange(offset, offset + kComparisonBlockBytes)); });
  if (confirmed.is_ok() && confirmed->is_lost()) co_return conflict;
  co_return confirmed;
}

// Succeeds if `path` already has the same bytes.
Task<Result<pb::Entry>> MergeTarget::copy_file(FileReader& reader, std::string path, pb::Attributes attributes) {
  const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(path);
  if (!existing.has_error(ErrorCode::kNotFound)) {
    CO_RETURN_IF_ERROR(existing);
    if (!existing->has_staged() || existing->type() == pb::ENTRY_TYPE_DIRECTORY || !accepts_staging(path)) {
      co_return co_await confirm_copy(reader, *existing);
    }
    CO_ASSIGN_OR_RETURN(const bool is_same, co_await has_same_bytes(reader, primary_, *existing));
    if (is_same) co_return existing;
    CO_RETURN_IF_ERROR(co_await move_staged_file_aside(*existing));
  }
  CreateOptions options{
      .attributes = std::move(attributes), .accepts_identical = false, .recovers_after_finish = false};
  if (path != reader.get_entry().path()) restrict_to_owner(options.attributes);
  CO_ASSIGN_OR_RETURN(const auto writer, co_await primary_.create_file(path, std::move(options)));
  if (reader.get_entry().is_incomplete() && primary_.get_view().get_format_version() >= 3) writer->mark_incomplete();
  CO_RETURN_IF_ERROR(co_await copy_file_content(reader, *writer));
  if (before_publication_) CO_RETURN_IF_ERROR(co_await before_publication_(reader.get_entry().sequence()));
  const Result<pb::Entry> stored = co_await writer->close_file();
  if (!stored.has_error(ErrorCode::kAlreadyExists)) co_return stored;
  const Result<pb::Entry> concurrent = co_await primary_.look_up_local_entry(path);
  co_return concurrent.is_ok() ? co_await confirm_copy(reader, *concurrent) : stored;
}

Task<Status> MergeTarget::store_at_path(pb::Entry entry, FileReader* reader, std::string path) {
  if (!accepts_staging(path)) {
    CO_ASSIGN_OR_RETURN(const bool is_staging, co_await is_staging_path(path));
    if (is_staging) co_return make_staging_conflict_error(path);
  }
  Task<Result<pb::Entry>> write = entry.type() == pb::ENTRY_TYPE_FILE ? copy_file(*reader, path, entry.attributes())
                                  : entry.type() == pb::ENTRY_TYPE_SYMLINK
                                      ? make_symlink(entry, path)
                                      : primary_.make_directory(path, true, entry.attributes());
  CO_ASSIGN_OR_RETURN(const pb::Entry stored, co_await write);
  if (!stored.has_staged()) co_return Status{};
  if (accepts_staging(path)) {
    // A staged entry that the primary already had can have outdated attributes.
    const std::string attributes = entry.attributes().SerializeAsString();
    if (path == entry.path() && !attributes.empty() && attributes != stored.attributes().SerializeAsString()) {
      CO_RETURN_IF_ERROR(co_await primary_.set_attributes(path, entry.attributes()));
    }
    co_return Status{};
  }
  // The dataset was staged after the check.
  is_staging_by_dataset_[std::string(get_entry_dataset(primary_.get_settings(), path))] = true;
  co_return make_staging_conflict_error(path);
}

Task<Result<std::string>> MergeTarget::store_entry(pb::Entry entry, FileReader* reader, bool tries_own_path) {
  std::vector<std::string> paths = list_set_aside_paths(entry, dataset_path_);
  if (tries_own_path) paths.insert(paths.begin(), entry.path());
  Status status;
  for (const std::string& path : paths) {
    if (!validate_path(path).is_ok()) continue;
    status = co_await store_at_path(entry, reader, path);
    if (status.is_ok()) {
      has_used_own_path_ |= path == entry.path();
      co_return path;
    }
    // At a promoted site, a replicated dataset below /reconciled is read-only for all keys but the servers'.
    const bool is_read_only = path != entry.path() && status.has_error(ErrorCode::kReadOnlySite);
    if (!is_read_only && !is_name_conflict(status.get_error().code)) break;
  }
  co_return add_context(status.get_error(), fmt::format("cannot copy {} to the primary site", entry.path()));
}

// Files that were immutable here must not end as staged ones, which would have no second site.
Task<Status> MergeTarget::finish_staging(bool is_aborted) {
  if (!are_users_refused_ || !has_used_own_path_) co_return Status{};
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(primary_, dataset_path_));
  if (!dataset.has_staging()) co_return Status{};
  // A finish that is in progress keeps its outcome. The files that it has not reached have no event to replicate.
  if (const pb::DatasetState state = dataset.staging().final_state(); state != pb::DATASET_STATE_OPEN) {
    is_aborted = state == pb::DATASET_STATE_ABORTED;
  }
  co_return co_await primary_.finish_dataset(dataset_path_, is_aborted);
}

}  // namespace paldera
