#include "metadata/state/digest_concealment.h"

#include <algorithm>

#include "metadata/state/file_content.h"

namespace paldera::metadata {

std::uint64_t find_writer_key_id(const KeyValueReader& store, const pb::Inode& inode) {
  std::uint64_t key_id = inode.key_id();
  if (key_id != 0) return key_id;
  scan_file_content(store, inode.content(), 0, [&](const pb::Extent& extent) {
    const auto segment = read_record<pb::SegmentRecord>(store, make_key(Table::kSegment, extent.segment_id()));
    key_id = segment ? segment->key_id() : 0;
    return false;
  });
  return key_id;
}

bool may_learn_digests(const KeyValueReader& store, const pb::DatasetRecord* record, const pb::Entry& entry,
                       std::uint64_t key_id) {
  if (entry.size() == 0) return true;
  if (entry.has_staged() || record == nullptr) return false;
  const std::optional<pb::EventRecord> creation = DatasetReader(store, *record).read_event(entry.sequence());
  return creation && find_writer_key_id(store, creation->inode()) == key_id;
}

bool may_learn_digests(const MutationContext& context, const pb::Entry& entry) {
  ShardUpdate& update = context.get_update();
  return !context.get_operation().lacks_read_grant() ||
         may_learn_digests(update.get_store(), update.find_dataset(context.get_dataset_path()), entry,
                           update.get_key_id());
}

void clear_digests(pb::Entry& entry) {
  entry.clear_checksum();
  entry.clear_md5();
  if (!entry.has_attributes()) return;
  auto& attributes = *entry.mutable_attributes()->mutable_extended();
  const auto is_from_s3 = [](const pb::ExtendedAttribute& attribute) {
    // A repeated completion of a multipart upload needs the upload id, which is random.
    return attribute.name().starts_with("user.s3.") && attribute.name() != "user.s3.upload-id";
  };
  attributes.erase(std::remove_if(attributes.begin(), attributes.end(), is_from_s3), attributes.end());
}

}  // namespace paldera::metadata
