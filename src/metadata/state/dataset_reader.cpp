#include "metadata/state/dataset_reader.h"

#include <algorithm>

#include "base/path.h"
#include "metadata/state/dataset_origin.h"
#include "metadata/state/directory_times.h"
#include "metadata/state/shard_update.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

Error make_not_found_error(std::string_view path) {
  return make_error(ErrorCode::kNotFound, "'{}' does not exist", path);
}

}  // namespace

std::string_view get_inode_name(const pb::EventRecord& creation) {
  const std::string& name = creation.inode().name();
  return name.empty() ? get_base_name(creation.event().path()) : name;
}

std::string make_sort_key(std::string_view name, pb::EntryType type) {
  return std::string(name).append(type == pb::ENTRY_TYPE_DIRECTORY ? "/" : "");
}

bool is_shallow_dataset(const pb::SiteSettings& settings, std::string_view dataset_path) {
  return get_path_depth(dataset_path) < get_dataset_depth(settings, dataset_path);
}

bool is_dataset_sealed(const pb::DatasetRecord& record) {
  const pb::Dataset& dataset = record.dataset();
  const bool has_ended = dataset.state() == pb::DATASET_STATE_FINISHED || dataset.state() == pb::DATASET_STATE_ABORTED;
  return record.has_sealed_names() && has_ended && !dataset.is_diverged() &&
         dataset.last_sequence() >= dataset.catch_up_sequence();
}

std::uint64_t get_released_name_sequence(const pb::DatasetRecord& record) {
  const std::uint64_t announced_sequence =
      std::min(std::max(record.last_vacating_sequence(), record.unsealing_sequence()),
               std::max(record.dataset().remote_safe_sequence(), record.dataset().withdrawn_sequence()));
  return std::max(announced_sequence, record.unannounced_sequence());
}

std::vector<std::string_view> DatasetReader::split_relative_path(std::string_view path) const {
  return split_path(path.substr(std::min(path.size(), get_path().size())));
}

std::optional<pb::EntryRecord> DatasetReader::find_version(std::uint64_t directory_id, std::string_view sort_key,
                                                           std::uint64_t at_sequence) const {
  auto record = read_record<pb::EntryRecord>(store_, make_key(Table::kEntry, get_id(), directory_id, sort_key));
  if (at_sequence >= record_.dataset().last_sequence()) return record;
  if (!record || record->version_sequence() > at_sequence) {
    record.reset();
    const std::string prefix = make_key(Table::kOldEntry, get_id(), directory_id, sort_key, kKeyTerminator);
    std::string begin = prefix;
    append_key_part(begin, at_sequence + 1);
    scan_prefix(store_, prefix, begin, [&](std::string_view, std::string_view value) {
      record = parse_record<pb::EntryRecord>(value);
      return false;
    });
  }
  if (record && record->version_sequence() > at_sequence) record.reset();
  return record;
}

std::optional<pb::EntryRecord> DatasetReader::find_child(std::uint64_t directory_id, std::string_view name) const {
  auto record = find_version(directory_id, name, kLatestSequence);
  if (record || (record_.parent_directory_mask() & get_directory_bit(directory_id)) == 0) return record;
  return find_version(directory_id, make_sort_key(name, pb::ENTRY_TYPE_DIRECTORY), kLatestSequence);
}

Result<PathLocation> DatasetReader::resolve_path(std::string_view path) const {
  const std::string_view parent_path = get_parent_path(path);
  if (directory_cache_ != nullptr && directory_cache_->path == parent_path && parent_path.size() > get_path().size()) {
    return PathLocation{directory_cache_->directory_id, 0,
                        find_child(directory_cache_->directory_id, get_base_name(path))};
  }
  const std::vector<std::string_view> names = split_relative_path(path);
  if (names.empty()) return make_error(ErrorCode::kIsDirectory, "'{}' is the root of its dataset", path);
  PathLocation location;
  for (std::size_t index = 0; index + 1 < names.size(); ++index) {
    const auto directory =
        find_version(location.directory_id, make_sort_key(names[index], pb::ENTRY_TYPE_DIRECTORY), kLatestSequence);
    if (directory) {
      location.directory_id = directory->entry().sequence();
      continue;
    }
    if (find_version(location.directory_id, names[index], kLatestSequence)) {
      return make_error(ErrorCode::kNotDirectory, "component '{}' of '{}' is not a directory", names[index], path);
    }
    location.missing_directory_count = names.size() - 1 - index;
    return location;
  }
  if (directory_cache_ != nullptr) *directory_cache_ = {std::string(parent_path), location.directory_id};
  location.record = find_child(location.directory_id, names.back());
  return location;
}

Result<PathLocation> DatasetReader::find_entry(std::string_view path) const {
  Result<PathLocation> location = resolve_path(path);
  if (location.has_error(ErrorCode::kNotDirectory)) return Error{ErrorCode::kNotFound, location.get_error().message};
  if (location.is_ok() && !location->record) return make_not_found_error(path);
  return location;
}

ParentBinding DatasetReader::find_parent_binding(std::string_view directory, std::uint64_t at_sequence) const {
  ParentBinding binding;
  if (get_if_pending(record_.dataset().last_sequence()) == 0 && record_.directory_rename_unix_ns() == 0) return binding;
  std::uint64_t directory_id = kRootDirectoryId;
  for (const std::string_view name : split_relative_path(directory)) {
    const auto record = find_version(directory_id, make_sort_key(name, pb::ENTRY_TYPE_DIRECTORY), at_sequence);
    if (!record) break;
    binding.pending_sequence = std::max(binding.pending_sequence, get_if_pending(get_binding_sequence(*record)));
    binding.time_unix_ns = std::max(binding.time_unix_ns, record->entry().binding_unix_ns());
    directory_id = record->entry().sequence();
  }
  return binding;
}

std::uint64_t DatasetReader::find_pending_sequence(const pb::EntryRecord& record, std::string_view path) const {
  return std::max({get_if_pending(record.version_sequence()), get_if_pending(get_released_name_sequence(record_)),
                   find_parent_binding(get_parent_path(path)).pending_sequence});
}

Result<std::uint64_t> DatasetReader::find_directory(std::string_view path, std::uint64_t at_sequence) const {
  std::uint64_t directory_id = kRootDirectoryId;
  for (const std::string_view name : split_relative_path(path)) {
    const auto directory = find_version(directory_id, make_sort_key(name, pb::ENTRY_TYPE_DIRECTORY), at_sequence);
    if (!directory) {
      if (!find_version(directory_id, name, at_sequence)) return make_not_found_error(path);
      return make_error(ErrorCode::kNotDirectory, "component '{}' of '{}' is not a directory", name, path);
    }
    directory_id = directory->entry().sequence();
  }
  return directory_id;
}

bool DatasetReader::is_directory_empty(std::uint64_t directory_id) const {
  return !has_key_with_prefix(store_, make_key(Table::kEntry, get_id(), directory_id));
}

DirectoryPage DatasetReader::read_directory_page(std::uint64_t directory_id, std::string_view name_prefix,
                                                 std::string_view start_after, std::uint64_t at_sequence,
                                                 std::size_t scan_limit) const {
  DirectoryPage page;
  const auto scan_versions = [&](Table table) {
    std::size_t scanned_count = 0;
    std::string last_sort_key;
    const auto visit_version = [&](std::string_view suffix, std::string_view value) {
      const std::size_t terminator = suffix.find('\0');
      std::string sort_key = std::string(name_prefix).append(suffix.substr(0, terminator));
      if (page.resume_after && sort_key > *page.resume_after) return false;
      if (++scanned_count > scan_limit && sort_key != last_sort_key) {
        page.resume_after = last_sort_key;
        return false;
      }
      last_sort_key = sort_key;
      if (table == Table::kOldEntry) {
        suffix.remove_prefix(terminator + 1);
        if (take_key_integer(suffix) <= at_sequence) return true;
      }
      auto record = parse_record<pb::EntryRecord>(value);
      if (record.version_sequence() <= at_sequence) page.records.emplace(std::move(sort_key), std::move(record));
      return true;
    };
    // Names have no NUL byte, so byte 1 skips start_after and its versions and nothing else.
    scan_prefix(store_, make_key(table, get_id(), directory_id, name_prefix),
                make_key(table, get_id(), directory_id, start_after, "\1"), visit_version);
  };
  scan_versions(Table::kEntry);
  if (at_sequence < record_.dataset().last_sequence()) scan_versions(Table::kOldEntry);
  if (page.resume_after) page.records.erase(page.records.upper_bound(*page.resume_after), page.records.end());
  return page;
}

std::optional<pb::EventRecord> DatasetReader::read_event(std::uint64_t sequence) const {
  return read_record<pb::EventRecord>(store_, make_key(Table::kEvent, get_id(), sequence));
}

Result<LocatedFile> DatasetReader::find_file(std::uint64_t file_id) const {
  pb::EventRecord creation = read_event(file_id).value_or(pb::EventRecord{});
  creation.mutable_event()->set_sequence(file_id);
  return locate_file(std::move(creation));
}

Result<LocatedFile> DatasetReader::locate_file(pb::EventRecord creation) const {
  const auto make_missing_error = [&] {
    return make_error(ErrorCode::kNotFound, "dataset '{}' has no file with id {}", get_path(),
                      creation.event().sequence());
  };
  if (!creation.has_inode() || creation.event().type() == pb::EVENT_TYPE_MAKE_DIRECTORY) return make_missing_error();
  const pb::Inode& inode = creation.inode();
  if (inode.has_deletion()) return LocatedFile{inode.deletion().path(), inode.deletion().entry(), creation};

  std::optional<pb::EntryRecord> record = find_version(inode.directory_id(), get_inode_name(creation), kLatestSequence);
  std::optional<std::string> path = record ? build_inode_path(creation) : std::nullopt;
  if (!path) return make_missing_error();
  return LocatedFile{std::move(*path), std::move(*record), std::move(creation)};
}

Result<pb::Entry> DatasetReader::locate_directory(std::uint64_t directory_id) const {
  const std::optional<pb::EventRecord> creation = read_event(directory_id);
  if (creation && creation->has_inode() && creation->event().type() == pb::EVENT_TYPE_MAKE_DIRECTORY) {
    const std::string sort_key = make_sort_key(get_inode_name(*creation), pb::ENTRY_TYPE_DIRECTORY);
    std::optional<pb::EntryRecord> record = find_version(creation->inode().directory_id(), sort_key, kLatestSequence);
    const std::optional<std::string> path = build_inode_path(*creation);
    if (record && path && record->entry().sequence() == directory_id) {
      record->mutable_entry()->set_path(*path);
      return std::move(*record->mutable_entry());
    }
  }
  return make_error(ErrorCode::kNotFound, "dataset '{}' has no directory with id {}", get_path(), directory_id);
}

std::optional<std::string> DatasetReader::build_inode_path(const pb::EventRecord& creation) const {
  std::string relative_path(get_inode_name(creation));
  for (std::uint64_t directory_id = creation.inode().directory_id(); directory_id != kRootDirectoryId;) {
    const std::optional<pb::EventRecord> directory = read_event(directory_id);
    if (!directory) return std::nullopt;
    relative_path = fmt::format("{}/{}", get_inode_name(*directory), relative_path);
    directory_id = directory->inode().directory_id();
  }
  return join_path(get_path(), relative_path);
}

std::vector<std::uint64_t> DatasetReader::list_deleted_files(std::string_view path, bool includes_subtree,
                                                             std::size_t limit, std::string_view first_path) const {
  const std::string begin = make_key(Table::kDeletedFile, get_id(), first_path);
  std::vector<std::uint64_t> file_ids;
  const auto add_file = [&](std::string_view, std::string_view value) {
    if (file_ids.size() < limit) file_ids.push_back(parse_record<pb::FileReference>(value).file_id());
    return file_ids.size() < limit;
  };
  scan_prefix(store_, make_key(Table::kDeletedFile, get_id(), path, kKeyTerminator), begin, add_file);
  if (includes_subtree) scan_prefix(store_, make_key(Table::kDeletedFile, get_id(), path, "/"), begin, add_file);
  return file_ids;
}

pb::VacatedName DatasetReader::read_vacated_name(std::string_view path) const {
  return read_record<pb::VacatedName>(store_, make_key(Table::kVacatedName, get_id(), path))
      .value_or(pb::VacatedName{});
}

std::uint64_t DatasetReader::find_unacknowledged_vacancy(std::string_view path, const pb::Entry& entry) const {
  // The replica site may still take a removed dataset for sealed, and call its new names absent.
  const bool is_open = record_.dataset().state() == pb::DATASET_STATE_OPEN || !is_live_dataset(record_);
  std::uint64_t sequence = is_open ? get_if_pending(record_.unsealing_sequence()) : 0;
  if (get_if_pending(record_.last_vacating_sequence()) == 0) return sequence;
  const bool is_new_directory = entry.type() == pb::ENTRY_TYPE_DIRECTORY && entry.sequence() == 0;
  for (std::string_view prefix = path; prefix.size() > get_path().size(); prefix = get_parent_path(prefix)) {
    const pb::VacatedName name = read_vacated_name(prefix);
    if (get_if_pending(name.sequence()) == 0) continue;
    const pb::Event event = read_event(name.sequence()).value_or(pb::EventRecord{}).event();
    // A directory may follow a directory. Below any other former entry the replica site would resolve a link.
    bool is_compatible = event.type() == pb::EVENT_TYPE_REMOVE_DIRECTORY || name.subtree_sequence() == name.sequence();
    if (prefix == path && !is_new_directory) {
      const bool are_empty_files =
          entry.type() == pb::ENTRY_TYPE_FILE && entry.size() == 0 && name.has_file_size() && name.file_size() == 0;
      is_compatible =
          are_empty_files || (entry.type() != pb::ENTRY_TYPE_DIRECTORY && entry.sequence() == event.file_id());
    }
    if (!is_compatible) sequence = std::max(sequence, name.sequence());
    if (prefix != path && !is_new_directory) sequence = std::max(sequence, name.subtree_sequence());
  }
  return get_if_pending(sequence);
}

std::optional<pb::EntryRecord> DatasetReader::find_vacating_file(std::string_view path) const {
  const std::uint64_t sequence = get_if_pending(read_vacated_name(path).sequence());
  const std::optional<pb::EventRecord> vacating = sequence == 0 ? std::nullopt : read_event(sequence);
  if (!vacating || vacating->event().type() != pb::EVENT_TYPE_DELETE) return std::nullopt;
  Result<LocatedFile> file = find_file(vacating->event().file_id());
  if (!file.is_ok() || file->record.entry().type() != pb::ENTRY_TYPE_FILE) return std::nullopt;
  return std::move(file->record);
}

bool DatasetReader::is_name_excluded(std::string_view path) const {
  if (record_.dataset().may_lack_events()) return false;  // A purged file may have been restored at the lost primary.
  return is_dataset_sealed(record_) && path.size() > get_path().size() && list_deleted_files(path, true, 1).empty();
}

pb::Entry DatasetReader::make_entry(pb::EntryRecord record, std::string_view path, pb::SiteRole role,
                                    std::optional<ParentBinding> parent) const {
  pb::Entry entry = make_format_2_entry(std::move(record), path, role, parent);
  const bool awaits_catch_up = role == pb::SITE_ROLE_REPLICA
                                   ? record_.dataset().last_sequence() < record_.dataset().catch_up_sequence()
                                   : get_if_pending(get_released_name_sequence(record_)) != 0;
  if (awaits_catch_up) entry.clear_is_remote_safe();
  return entry;
}

pb::Entry DatasetReader::make_format_2_entry(pb::EntryRecord record, std::string_view path, pb::SiteRole role,
                                             std::optional<ParentBinding> parent) const {
  // The outcome of a close needs neither value, so the ancestors are read only on demand.
  const auto get_parent = [&] { return parent ? *parent : parent.emplace(find_parent_binding(get_parent_path(path))); };
  bool is_remote_safe = record.entry().type() != pb::ENTRY_TYPE_DIRECTORY && !may_lack_remote_copy(record);
  if (role != pb::SITE_ROLE_REPLICA) {
    is_remote_safe = is_remote_safe && has_replica_site(role) && get_if_pending(record.version_sequence()) == 0 &&
                     get_parent().pending_sequence == 0;
  }
  pb::Entry entry = std::move(*record.mutable_entry());
  if (record_.directory_rename_unix_ns() > std::max(entry.creation_unix_ns(), entry.binding_unix_ns())) {
    entry.set_binding_unix_ns(std::max(entry.binding_unix_ns(), get_parent().time_unix_ns));
  }
  entry.set_path(std::string(path));
  entry.set_is_remote_safe(is_remote_safe);
  entry.set_is_replicated_from_peer(is_entry_from_peer(record_, entry));
  entry.set_content_change_unix_ns(get_content_change_time(record_.dataset(), entry));
  return entry;
}

}  // namespace paldera::metadata
