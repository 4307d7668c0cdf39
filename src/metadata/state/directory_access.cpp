#include "metadata/state/directory_access.h"

#include "topology/private_mode.h"

namespace paldera::metadata {
namespace {

// Both are results of get_access_attributes(). A replica accepts no writes, so write permission restricts nothing.
bool keeps_readers(pb::Attributes previous, const pb::Attributes& current) {
  if (previous.has_mode() && (previous.mode() & ~current.mode() & kReadAndSearchBits) == 0)
    previous.set_mode(current.mode());
  return is_same_access(previous, current);
}

}  // namespace

pb::DirectoryAccess make_directory_access(const pb::EntryRecord& record, std::uint64_t root_id) {
  pb::DirectoryAccess access;
  access.set_directory_id(record.entry().sequence());
  access.set_creation_unix_ns(record.entry().creation_unix_ns());
  *access.mutable_attributes() = get_access_attributes(record.entry().attributes());
  access.set_version_sequence(record.version_sequence());
  access.set_root_id(root_id);
  return access;
}

std::optional<pb::DirectoryAccess> find_directory_access(const KeyValueReader& store, const pb::DatasetRecord& dataset,
                                                         std::uint64_t directory_id) {
  const DatasetReader reader(store, dataset);
  const std::optional<pb::EventRecord> creation = reader.read_event(directory_id);
  if (!creation || creation->event().type() != pb::EVENT_TYPE_MAKE_DIRECTORY) return std::nullopt;
  if (creation->has_removed_directory()) return creation->removed_directory();
  const std::optional<pb::EntryRecord> record =
      reader.find_version(creation->inode().directory_id(),
                          make_sort_key(get_inode_name(*creation), pb::ENTRY_TYPE_DIRECTORY), kLatestSequence);
  if (!record || record->entry().sequence() != directory_id) return std::nullopt;
  return make_directory_access(*record, dataset.dataset().parent_sequence());
}

std::uint64_t find_access_change(const KeyValueReader& store, const pb::DatasetRecord& dataset, std::string_view name,
                                 const pb::DirectoryAccess& access, std::uint64_t known_sequence) {
  constexpr int kMaxVersionCount = 64;
  const DatasetReader reader(store, dataset);
  const std::string sort_key = make_sort_key(name, pb::ENTRY_TYPE_DIRECTORY);
  std::uint64_t sequence = access.version_sequence();
  pb::Attributes current = access.attributes();
  for (int version_count = 0; sequence > known_sequence; ++version_count) {
    const std::optional<pb::EntryRecord> previous =
        reader.find_version(PathLocation{}.directory_id, sort_key, sequence - 1);
    if (version_count == kMaxVersionCount || !previous) return sequence;
    const pb::Attributes previous_access = get_access_attributes(previous->entry().attributes());
    if (!keeps_readers(previous_access, current)) return sequence;
    current = previous_access;
    sequence = previous->version_sequence();
  }
  return 0;
}

}  // namespace paldera::metadata
