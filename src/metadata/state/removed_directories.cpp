#include "metadata/state/removed_directories.h"

#include "base/path.h"

namespace paldera::metadata {
namespace {

// Exists if the record of `path` is of an earlier directory than the one that was removed last.
std::string make_superseded_key(std::uint64_t dataset_id, std::string_view path) {
  return make_key(Table::kRemovedDirectory, dataset_id, std::string(path) + "/");
}

}  // namespace

void record_removed_directory(ShardUpdate& update, std::uint64_t dataset_id, std::string_view path,
                              const pb::Entry& entry) {
  if (entry.type() != pb::ENTRY_TYPE_DIRECTORY || update.get_format_version() < 3) return;
  pb::Attributes access = entry.attributes();
  access.clear_modification_unix_ns();
  access.clear_access_unix_ns();
  access.clear_extended();
  const std::string key = make_key(Table::kRemovedDirectory, dataset_id, path);
  if (access.ByteSizeLong() > 0) update.put_record(key, access);
  if (update.get_format_version() < 5) return;
  if (access.ByteSizeLong() > 0) {
    update.erase_key(make_superseded_key(dataset_id, path));
  } else if (read_record<pb::Attributes>(update.get_store(), key)) {
    update.put_record(make_superseded_key(dataset_id, path), access);
  }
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
