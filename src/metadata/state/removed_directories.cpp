#include "metadata/state/removed_directories.h"

#include "base/path.h"
#include "topology/private_mode.h"

namespace paldera::metadata {
namespace {

// Exists if the record of `path` was not made by the last removal of a directory there.
std::string make_superseded_key(std::uint64_t dataset_id, std::string_view path) {
  return make_key(Table::kRemovedDirectory, dataset_id, std::string(path) + "/");
}

// An earlier deleted file may still need the protection of `recorded`.
bool widens_private_access(const pb::Attributes& recorded, const pb::Attributes& access) {
  return recorded.has_mode() && is_private_directory_mode(recorded.mode()) &&
         (!access.has_mode() || (access.mode() & ~recorded.mode() & (S_IRWXG | S_IRWXO)) != 0);
}

}  // namespace

void record_removed_directory(ShardUpdate& update, std::uint64_t dataset_id, std::string_view path,
                              const pb::Entry& entry) {
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY || update.get_format_version() < 3) return;
  const pb::Attributes access = get_access_attributes(entry.attributes());
  const std::string key = make_key(Table::kRemovedDirectory, dataset_id, path);
  if (access.ByteSizeLong() > 0) update.put_record(key, access);
  if (update.get_format_version() < 5) return;
  if (access.ByteSizeLong() > 0) {
    update.erase_key(make_superseded_key(dataset_id, path));
  } else if (read_record<pb::Attributes>(update.get_store(), key)) {
    update.put_record(make_superseded_key(dataset_id, path), access);
  }
}

void record_deleted_file_ancestors(ShardUpdate& update, const DatasetReader& reader, std::string_view path) {
  if (update.get_format_version() != 6) return;
  std::uint64_t parent_id = kRootDirectoryId;
  const std::size_t file_depth = get_path_depth(path);
  for (std::size_t depth = get_path_depth(reader.get_path()) + 1; depth < file_depth; ++depth) {
    const std::string_view directory_path = get_path_prefix(path, depth);
    const std::optional<pb::EntryRecord> directory = reader.find_version(
        parent_id, make_sort_key(get_base_name(directory_path), pb::ENTRY_TYPE_DIRECTORY), kLatestSequence);
    if (!directory) return;
    parent_id = directory->entry().sequence();
    const pb::Attributes access = get_access_attributes(directory->entry().attributes());
    const std::string key = make_key(Table::kRemovedDirectory, reader.get_id(), directory_path);
    if (access.ByteSizeLong() == 0 || update.get_store().get_value(key) == access.SerializeAsString()) continue;
    const auto recorded = read_record<pb::Attributes>(update.get_store(), key);
    if (recorded && widens_private_access(*recorded, access)) continue;
    update.put_record(key, access);
    update.put_record(make_superseded_key(reader.get_id(), directory_path), pb::Attributes{});
  }
}

pb::Attributes read_removed_directory_access(const KeyValueReader& store, std::uint64_t dataset_id,
                                             std::string_view path) {
  return read_record<pb::Attributes>(store, make_key(Table::kRemovedDirectory, dataset_id, path))
      .value_or(pb::Attributes{});
}

void restore_directory_access(const ShardUpdate& update, std::uint64_t dataset_id, pb::Event& event) {
  auto access =
      read_record<pb::Attributes>(update.get_store(), make_key(Table::kRemovedDirectory, dataset_id, event.path()));
  if (access) *event.mutable_attributes() = std::move(*access);
}

void restore_missing_directories(ShardUpdate& update, DatasetWriter& writer, std::string_view path,
                                 PathLocation& location, SupersededAccess superseded_access) {
  for (; location.missing_directory_count > 0; --location.missing_directory_count) {
    pb::Event event = make_event(pb::EVENT_TYPE_MAKE_DIRECTORY,
                                 get_path_prefix(path, get_path_depth(path) - location.missing_directory_count));
    if (superseded_access == SupersededAccess::kRestore ||
        !read_record<pb::Attributes>(update.get_store(), make_superseded_key(writer.get_id(), event.path()))) {
      restore_directory_access(update, writer.get_id(), event);
    }
    const PathLocation parent{.directory_id = location.directory_id};
    location.directory_id = writer.create_entry(std::move(event), parent, std::nullopt, true).entry().sequence();
  }
}

}  // namespace paldera::metadata
