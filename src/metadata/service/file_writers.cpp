#include "metadata/service/file_writers.h"

#include "metadata/service/authorization.h"
#include "metadata/state/file_content.h"
#include "topology/datasets.h"

namespace paldera::metadata {

std::uint64_t find_writer_key_id(const ShardSession& session, const pb::Inode& inode) {
  std::uint64_t key_id = inode.key_id();
  if (key_id != 0) return key_id;
  scan_file_content(session.get_state(), inode.content(), 0, [&](const pb::Extent& extent) {
    key_id = session.read_segment(extent.segment_id()).value_or(pb::SegmentRecord{}).key_id();
    return false;
  });
  return key_id;
}

void conceal_digests(const ShardSession& session, const Principal& principal, std::string_view path, pb::Entry& entry) {
  if (entry.size() == 0 || entry.has_staged() || principal.has_permission(pb::PERMISSION_READ, path)) return;
  const auto dataset = session.read_dataset(get_entry_dataset(session.get_settings(), path));
  const auto creation =
      dataset ? DatasetReader(session.get_state(), *dataset).read_event(entry.sequence()) : std::nullopt;
  if (creation && find_writer_key_id(session, creation->inode()) == get_key_id(principal)) return;
  entry.clear_checksum();
  entry.clear_md5();
}

}  // namespace paldera::metadata
