#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "metadata/state/keys.h"
#include "proto/metadata.pb.h"

namespace paldera::metadata {

// Other directories have the sequence number of the event that made them as their id.
inline constexpr std::uint64_t kRootDirectoryId = 0;
inline constexpr std::uint64_t kLatestSequence = UINT64_MAX;

// The result of resolving a path as far as it exists.
struct PathLocation {
  std::uint64_t directory_id = kRootDirectoryId;  // The deepest existing ancestor.
  std::size_t missing_directory_count = 0;
  std::optional<pb::EntryRecord> record;
};

struct LocatedFile {
  std::string path;  // For a deleted file, its last path.
  pb::EntryRecord record;
  pb::EventRecord creation;
};

struct DirectoryPage {
  std::map<std::string, pb::EntryRecord> records;  // By sort key.
  std::optional<std::string> resume_after;         // Unset at the end of the directory.
};

// What the entries of a directory inherit from it and from its ancestors.
struct ParentBinding {
  std::uint64_t pending_sequence = 0;  // The last event that bound one of them, or 0 if it is acknowledged.
  std::int64_t time_unix_ns = 0;       // Of the last rename, or 0.
};

// The last directory that one command resolved, which its next mutation probably needs too.
struct DirectoryCache {
  std::string path;  // Empty: none.
  std::uint64_t directory_id = kRootDirectoryId;
};

inline std::uint64_t get_directory_bit(std::uint64_t directory_id) { return std::uint64_t{1} << (directory_id % 64); }
std::string_view get_inode_name(const pb::EventRecord& creation);
std::string make_sort_key(std::string_view name, pb::EntryType type);
// True if the dataset holds only its direct entries, so that its directories are datasets.
bool is_shallow_dataset(const pb::SiteSettings& settings, std::string_view dataset_path);
inline bool is_live_dataset(const pb::DatasetRecord& record) {
  return record.dataset().state() != pb::DATASET_STATE_REMOVED;
}

// True if the dataset gains no name, except by a restore, before the replica site acknowledges a later event. A replica
// that has lost events passes through seals that have ended since.
bool is_dataset_sealed(const pb::DatasetRecord& record);

// See Dataset.released_name_sequence. A replica site that lacks this event refuses the dataset's names, also after its
// promotion.
std::uint64_t get_released_name_sequence(const pb::DatasetRecord& record);

// True for a file that no acknowledgement makes remote-safe. The replica site may have lost a lost file too.
inline bool may_lack_remote_copy(const pb::EntryRecord& record) {
  return record.lacks_remote_copy() || record.entry().is_lost();
}
inline std::uint64_t get_binding_sequence(const pb::EntryRecord& record) {
  return record.binding_sequence() != 0 ? record.binding_sequence() : record.version_sequence();
}

// Reads the names and events of one dataset. Paths are absolute and lie in the dataset.
class DatasetReader {
 public:
  DatasetReader(const KeyValueReader& store, const pb::DatasetRecord& record, DirectoryCache* directory_cache = nullptr)
      : store_(store), record_(record), directory_cache_(directory_cache) {}

  const std::string& get_path() const { return record_.dataset().path(); }
  std::uint64_t get_id() const { return record_.dataset_id(); }

  // kNotDirectory if an ancestor is not a directory.
  Result<PathLocation> resolve_path(std::string_view path) const;
  // The last event that bound a component of `path`, changed the attributes of its entry or released a name, or 0 if it
  // is acknowledged.
  std::uint64_t find_pending_sequence(const pb::EntryRecord& record, std::string_view path) const;
  ParentBinding find_parent_binding(std::string_view directory, std::uint64_t at_sequence = kLatestSequence) const;
  // As resolve_path(), but kNotFound unless the entry exists, also below a file.
  Result<PathLocation> find_entry(std::string_view path) const;
  Result<std::uint64_t> find_directory(std::string_view path, std::uint64_t at_sequence) const;
  std::optional<pb::EntryRecord> find_version(std::uint64_t directory_id, std::string_view sort_key,
                                              std::uint64_t at_sequence) const;
  bool is_directory_empty(std::uint64_t directory_id) const;
  // Reads about `scan_limit` keys, so a page may be empty although more entries follow.
  DirectoryPage read_directory_page(std::uint64_t directory_id, std::string_view name_prefix,
                                    std::string_view start_after, std::uint64_t at_sequence,
                                    std::size_t scan_limit) const;

  std::optional<pb::EventRecord> read_event(std::uint64_t sequence) const;
  // Finds a file or symbolic link, also a deleted one, as long as it has an inode.
  Result<LocatedFile> find_file(std::uint64_t file_id) const;
  Result<LocatedFile> locate_file(pb::EventRecord creation) const;
  // The entry of a directory that exists, with its path.
  Result<pb::Entry> locate_directory(std::uint64_t directory_id) const;
  // The ids of up to `limit` restorable files of `path`, most recently deleted first, and optionally of those below it.
  // Paths before `first_path` are skipped.
  std::vector<std::uint64_t> list_deleted_files(std::string_view path, bool includes_subtree, std::size_t limit,
                                                std::string_view first_path = {}) const;

  // The event that the replica site must acknowledge before `path` can be bound to `entry` (I10), or 0. A new entry
  // has sequence number 0, or that of a file with the same bytes.
  std::uint64_t find_unacknowledged_vacancy(std::string_view path, const pb::Entry& entry) const;
  // The file whose unacknowledged deletion vacated `path`.
  std::optional<pb::EntryRecord> find_vacating_file(std::string_view path) const;
  // True if the dataset cannot gain the free name `path` before the replica site acknowledges a later event.
  bool is_name_excluded(std::string_view path) const;

  // Sets is_remote_safe, except for a directory, whose value depends on everything below it. A caller with many entries
  // of one directory passes its find_parent_binding().
  pb::Entry make_entry(pb::EntryRecord record, std::string_view path, pb::SiteRole role,
                       std::optional<ParentBinding> parent = std::nullopt) const;

 protected:
  // As make_entry(), but disregards get_released_name_sequence(), as the outcomes of format 2 do.
  pb::Entry make_format_2_entry(pb::EntryRecord record, std::string_view path, pb::SiteRole role,
                                std::optional<ParentBinding> parent = std::nullopt) const;
  pb::VacatedName read_vacated_name(std::string_view path) const;
  // `sequence`, or 0 if the replica site has acknowledged it.
  std::uint64_t get_if_pending(std::uint64_t sequence) const {
    return sequence > record_.dataset().remote_safe_sequence() ? sequence : 0;
  }

 private:
  std::optional<pb::EntryRecord> find_child(std::uint64_t directory_id, std::string_view name) const;
  // The path of the entry that the event created. Unset if an ancestor has no event.
  std::optional<std::string> build_inode_path(const pb::EventRecord& creation) const;
  std::vector<std::string_view> split_relative_path(std::string_view path) const;

  const KeyValueReader& store_;
  const pb::DatasetRecord& record_;
  DirectoryCache* directory_cache_;
};

}  // namespace paldera::metadata
