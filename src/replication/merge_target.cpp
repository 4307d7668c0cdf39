#include "replication/merge_target.h"

#include <algorithm>

#include "base/path.h"
#include "client/sparse_copy.h"
#include "replication/dataset_positions.h"
#include "topology/datasets.h"
#include "topology/inherited_access.h"
#include "topology/staging_prefixes.h"

namespace paldera {
namespace {

constexpr std::uint64_t kComparisonBlockBytes = 4 * kMiB;
constexpr std::string_view kDisplacedNamePrefix = "replaced-by-reconcile.";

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

// Whether `staged` needs a change of attributes, which would also affect its other names.
bool is_outdated_hard_link(const pb::Entry& staged, const pb::Attributes& expected) {
  if (staged.staged().link_count() <= 1) return false;
  pb::Attributes attributes = staged.attributes();
  // A finish sets the same default.
  if (!attributes.has_modification_unix_ns()) attributes.set_modification_unix_ns(staged.creation_unix_ns());
  return attributes.SerializeAsString() != expected.SerializeAsString();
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
  if (accepts_staging(path)) CO_RETURN_IF_ERROR(co_await vacate_staged_path(entry, path));
  const Result<pb::Entry> link = co_await primary_.make_symlink(path, entry.symlink_target(), entry.attributes());
  if (link.is_ok() || !is_name_conflict(link.get_error().code)) co_return link;
  const Result<pb::Entry> existing = co_await primary_.look_up_local_entry(path);
  co_return existing.is_ok() && existing->symlink_target() == entry.symlink_target() ? existing : link;
}

Task<Status> MergeTarget::move_staged_file_aside(pb::Entry existing) {
  pb::ReconciliationNote note;
  note.set_path(existing.path());
  const std::string name = fmt::format("{}{}", kDisplacedNamePrefix, existing.staged().staged_id());
  note.set_stored_path(join_path(dataset_path_, name));
  // Its directories no longer protect it, and a change of its own mode would also affect its other names.
  if (existing.type() == pb::ENTRY_TYPE_FILE && get_parent_path(existing.path()) != dataset_path_) {
    const std::string directory_path = note.stored_path() + ".private";
    pb::Attributes access = get_access_attributes(existing.attributes());
    access.set_mode(S_IRWXU);
    CO_RETURN_IF_ERROR(co_await primary_.make_directory(directory_path, true, access));
    note.set_stored_path(join_path(directory_path, name));
  }
  CO_RETURN_IF_ERROR(co_await primary_.rename_entry(existing.path(), note.stored_path()));
  // A rename onto another link of the same file keeps both names.
  if (existing.staged().link_count() > 1) {
    const Status status = co_await primary_.delete_file(existing.path());
    if (!status.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(status);
  }
  on_displacement_(std::move(note));
  co_return Status{};
}

Task<Status> MergeTarget::vacate_staged_path(pb::Entry entry, std::string path) {
  const Result<pb::Entry> staged = co_await primary_.look_up_local_entry(path);
  if (staged.has_error(ErrorCode::kNotFound)) co_return Status{};
  CO_RETURN_IF_ERROR(staged);
  if (!staged->has_staged() || staged->type() == pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
  if (staged->type() != entry.type() || staged->symlink_target() != entry.symlink_target()) {
    co_return co_await move_staged_file_aside(*staged);
  }
  if (!is_outdated_hard_link(*staged, entry.attributes())) co_return Status{};
  co_return co_await primary_.delete_file(path);
}

// set_attributes() merges, and removes an extended attribute that has no value.
Task<Status> MergeTarget::replace_staged_attributes(std::string path, pb::Attributes outdated,
                                                    pb::Attributes expected) {
  pb::Attributes removal;
  for (const pb::ExtendedAttribute& attribute : outdated.extended()) {
    const auto has_same_name = [&](const pb::ExtendedAttribute& other) { return other.name() == attribute.name(); };
    if (std::ranges::none_of(expected.extended(), has_same_name)) removal.add_extended()->set_name(attribute.name());
  }
  if (!removal.extended().empty()) CO_RETURN_IF_ERROR(co_await primary_.set_attributes(path, removal));
  co_return to_status(co_await primary_.set_attributes(path, expected));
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
    if (!is_same) {
      CO_RETURN_IF_ERROR(co_await move_staged_file_aside(*existing));
    } else if (is_outdated_hard_link(*existing, attributes)) {
      CO_RETURN_IF_ERROR(co_await primary_.delete_file(path));
    } else {
      co_return existing;
    }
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
  CO_ASSIGN_OR_RETURN(const bool is_staging, co_await is_staging_path(path));
  if (is_staging) {
    if (!accepts_staging(path)) co_return make_staging_conflict_error(path);
    merged_paths_.insert(path);
    if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) CO_RETURN_IF_ERROR(co_await vacate_staged_path(entry, path));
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
      CO_RETURN_IF_ERROR(co_await replace_staged_attributes(path, stored.attributes(), entry.attributes()));
    }
    co_return Status{};
  }
  // The dataset was staged after the check.
  is_staging_by_dataset_[std::string(get_entry_dataset(primary_.get_settings(), path))] = true;
  co_return make_staging_conflict_error(path);
}

Task<Result<std::string>> MergeTarget::store_entry(pb::Entry entry, FileReader* reader, bool tries_own_path,
                                                   pb::Attributes directory_access) {
  std::vector<std::string> paths = list_set_aside_paths(entry, dataset_path_);
  if (tries_own_path) paths.insert(paths.begin(), entry.path());
  Status status;
  for (const std::string& path : paths) {
    if (!validate_path(path).is_ok()) continue;
    if (path != entry.path()) store_inherited_owner(*entry.mutable_attributes(), directory_access);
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

// Such an entry was deleted or renamed before the finish, has not replicated, or was written after the rollback. No
// event distinguishes these cases, so it keeps its path.
Task<Status> MergeTarget::report_unmerged_staged_entries(std::string directory_path) {
  return primary_.visit_directory(std::move(directory_path), [this](pb::Entry entry) -> Task<Status> {
    if (!merged_paths_.contains(entry.path()) && !get_base_name(entry.path()).starts_with(kDisplacedNamePrefix)) {
      pb::ReconciliationNote note;
      note.set_path(entry.path());
      note.set_unrepeated_change("possible_delete");
      on_displacement_(std::move(note));
    }
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY) co_return Status{};
    co_return co_await report_unmerged_staged_entries(entry.path());
  });
}

// Files that were immutable here must not end as staged ones, which would have no second site.
Task<Status> MergeTarget::finish_staging(bool is_aborted) {
  if (!are_users_refused_ || !has_used_own_path_) co_return Status{};
  CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(primary_, dataset_path_));
  if (!dataset.has_staging()) co_return Status{};
  // A finish that is in progress keeps its outcome. The files that it has not reached have no event to replicate.
  if (const pb::DatasetState state = dataset.staging().final_state(); state != pb::DATASET_STATE_OPEN) {
    is_aborted = state == pb::DATASET_STATE_ABORTED;
  } else {
    CO_RETURN_IF_ERROR(co_await report_unmerged_staged_entries(dataset_path_));
  }
  co_return co_await primary_.finish_dataset(dataset_path_, is_aborted);
}

}  // namespace paldera
