#include "metadata/service/read_methods.h"
#include "metadata/state/file_content.h"
#include "metadata/state/reusable_files.h"

namespace paldera::metadata {
namespace {

// Such content may be unreadable, and a reused file becomes remote-safe without being read.
bool has_damaged_segment(const KeyValueReader& store, const pb::FileContent& content) {
  bool is_damaged = false;
  scan_file_content(store, content, 0, [&](const pb::Extent& extent) {
    is_damaged = store.get_value(make_key(Table::kDamagedSegment, extent.segment_id())).has_value();
    return !is_damaged;
  });
  return is_damaged;
}

// Its segments need not be marked as damaged: their servers may be gone.
bool is_recorded_as_lost(const KeyValueReader& store, const pb::DatasetRecord& history,
                         const pb::EventRecord& creation) {
  const Result<LocatedFile> file = DatasetReader(store, history).locate_file(creation);
  return file.is_ok() && file->record.entry().is_lost();
}

}  // namespace

Task<Result<pb::ListReusableFiles::Response>> serve_list_reusable_files(ShardSession& session, const CallContext&,
                                                                        pb::ListReusableFiles::Request request) {
  pb::ListReusableFiles::Response response;
  const std::optional<pb::DatasetRecord> record = session.read_dataset(request.dataset_path());
  if (!record) co_return response;
  const bool may_be_damaged = session.read_shard().summary().damaged_segment_count() > 0;
  pb::DatasetRecord history;
  history.set_dataset_id(get_reusable_dataset_id(*record));
  history.mutable_dataset()->set_path(request.dataset_path());
  for (int index = 0; index < get_page_item_count(request.event_count()); ++index) {
    const std::uint64_t sequence = request.from_sequence() + index;
    const std::optional<pb::EventRecord> creation = find_reusable_file(session.get_state(), *record, sequence);
    if (!creation || (may_be_damaged && has_damaged_segment(session.get_state(), creation->inode().content())))
      continue;
    if (is_recorded_as_lost(session.get_state(), history, *creation)) continue;
    response.add_sequences(sequence);
  }
  co_return response;
}

}  // namespace paldera::metadata
