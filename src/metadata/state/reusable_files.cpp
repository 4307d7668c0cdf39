#include "metadata/state/reusable_files.h"

#include "metadata/state/file_content.h"

namespace paldera::metadata {

std::uint64_t get_reusable_dataset_id(const pb::DatasetRecord& record) {
  return record.has_replacement() ? record.dataset_id() : record.reusable_dataset_id();
}

std::optional<pb::EventRecord> find_reusable_file(const KeyValueReader& store, const pb::DatasetRecord& record,
                                                  std::uint64_t sequence) {
  if (sequence > (record.has_replacement() ? record.replacement() : record).dataset().reusable_sequence()) {
    return std::nullopt;
  }
  auto creation =
      read_record<pb::EventRecord>(store, make_key(Table::kEvent, get_reusable_dataset_id(record), sequence));
  return creation && creation->inode().has_content() ? creation : std::nullopt;
}

Result<pb::FileContent> take_reusable_content(ShardUpdate& update, const pb::DatasetRecord& record,
                                              const pb::Event& event) {
  std::optional<pb::EventRecord> creation = find_reusable_file(update.get_store(), record, event.sequence());
  if (!creation || creation->event().digest() != event.digest()) {
    return make_error(ErrorCode::kConflict, "the discarded history of dataset '{}' has no content for event {}",
                      record.dataset().path(), event.sequence());
  }
  if (record.has_replacement()) {
    share_extent_lists(update, creation->inode().content(), event.sequence());
    return creation->inode().content();
  }
  // Creating the entry adds the references again.
  release_inline_extents(update, creation->inode().content(), event.sequence());
  pb::FileContent content = creation->inode().content();
  creation->mutable_inode()->clear_content();
  update.put_record(make_key(Table::kEvent, record.reusable_dataset_id(), event.sequence()), *creation);
  return content;
}

void retire_reusable_files(ShardUpdate& update, pb::DatasetRecord& record) {
  if (record.reusable_dataset_id() == 0) return;
  update.put_marker(make_key(Table::kRetiredDataset, record.reusable_dataset_id()));
  if (record.has_discarded_staging()) {
    update.put_marker(make_key(Table::kRetiredDataset, record.discarded_staging().tree_id()));
    record.clear_discarded_staging();
  }
  record.clear_reusable_dataset_id();
  record.clear_discarded_state();
  record.mutable_dataset()->clear_reusable_sequence();
}

}  // namespace paldera::metadata
