#include "metadata/service/discarded_history.h"

#include "metadata/service/read_methods.h"
#include "metadata/state/dataset_reader.h"

namespace paldera::metadata {
namespace {

// Only the dataset id and the staged tree of a discarded history are stored.
pb::DatasetRecord make_discarded_record(const pb::DatasetRecord& current) {
  pb::DatasetRecord discarded;
  discarded.set_dataset_id(current.reusable_dataset_id());
  discarded.set_parent_directory_mask(UINT64_MAX);
  discarded.set_oldest_snapshot_sequence(kLatestSequence);
  discarded.mutable_dataset()->set_path(current.dataset().path());
  discarded.mutable_dataset()->set_last_sequence(kLatestSequence);
  if (current.has_discarded_staging()) *discarded.mutable_dataset()->mutable_staging() = current.discarded_staging();
  return discarded;
}

// A fenced site publishes no event, so no file has passed its content on.
bool has_intact_discarded_history(const ShardSession& session, const pb::DatasetRecord& record) {
  return record.reusable_dataset_id() != 0 && record.dataset().last_sequence() == 0 &&
         session.get_role() == pb::SITE_ROLE_FENCED;
}

// Servers must not merge the history again.
bool may_read_discarded_history(const ShardSession& session, const Principal& principal,
                                const pb::DatasetRecord& record) {
  return has_intact_discarded_history(session, record) && !principal.is_server() &&
         principal.has_permission(pb::PERMISSION_ADMIN, record.dataset().path());
}

// A file that is purged or lost is published as missing, until the event that says so.
pb::ApplyEvent make_publication(const DatasetReader& reader, const pb::EventRecord& stored) {
  const pb::Event& event = stored.event();
  pb::ApplyEvent publication;
  *publication.mutable_event() = event;
  // The event of the parent or child dataset is common too, so this site has it once all datasets are restored.
  publication.set_ignores_dependency(true);
  if ((event.type() == pb::EVENT_TYPE_FILE || event.type() == pb::EVENT_TYPE_RECOVERED) && event.size() > 0) {
    const Result<LocatedFile> file = reader.locate_file(stored);
    const bool has_content = stored.inode().has_content() && !(file.is_ok() && file->record.entry().is_lost());
    publication.set_reuses_content(has_content);
    publication.set_defers_content(!has_content);
  }
  if (event.type() == pb::EVENT_TYPE_DELETE) {
    const pb::EventRecord creation = reader.read_event(event.file_id()).value_or(pb::EventRecord{});
    const pb::Inode::Deletion& deletion = creation.inode().deletion();
    if (deletion.has_move_target()) *publication.mutable_move_target() = deletion.move_target();
  }
  return publication;
}

}  // namespace

std::optional<pb::DatasetRecord> read_visible_history(const ShardSession& session, const Principal& principal,
                                                      std::string_view dataset_path, bool includes_deleted_files) {
  std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  const auto has_discarded_keys = [&](Table table) {
    return has_key_with_prefix(session.get_state(), make_key(table, record->reusable_dataset_id()));
  };
  const bool reads_discarded_history = record && may_read_discarded_history(session, principal, *record) &&
                                       (record->has_discarded_staging() || has_discarded_keys(Table::kEntry) ||
                                        (includes_deleted_files && has_discarded_keys(Table::kDeletedFile)));
  if (reads_discarded_history) return make_discarded_record(*record);
  return record;
}

std::optional<pb::DatasetRecord> read_last_history(const ShardSession& session, std::string_view dataset_path) {
  std::optional<pb::DatasetRecord> record = session.read_dataset(dataset_path);
  if (record && has_intact_discarded_history(session, *record)) return make_discarded_record(*record);
  return record;
}

Task<Result<pb::GetDiscardedState::Response>> serve_get_discarded_state(ShardSession& session, const CallContext& call,
                                                                        pb::GetDiscardedState::Request request) {
  CO_RETURN_IF_ERROR(session.check_dataset_path(request.dataset_path()));
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const std::optional<pb::DatasetRecord> record = session.read_dataset(request.dataset_path());
  pb::GetDiscardedState::Response response;
  if (record && record->has_discarded_state() && record->discarded_state() != pb::DATASET_STATE_REMOVED &&
      may_read_discarded_history(session, *call.principal, *record)) {
    response.set_state(record->has_discarded_staging() ? pb::DATASET_STATE_STAGING : record->discarded_state());
  }
  co_return response;
}

Task<Result<pb::ListDiscardedEvents::Response>> serve_list_discarded_events(ShardSession& session,
                                                                            const CallContext& call,
                                                                            pb::ListDiscardedEvents::Request request) {
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  pb::ListDiscardedEvents::Response response;
  const pb::DatasetRecord record = session.read_dataset(request.dataset_path()).value_or(pb::DatasetRecord{});
  const pb::Dataset& dataset = record.dataset();
  if (record.reusable_dataset_id() == 0 || dataset.last_sequence() >= dataset.reusable_sequence()) co_return response;
  const pb::DatasetRecord discarded = make_discarded_record(record);
  const DatasetReader reader(session.get_state(), discarded);
  std::size_t size_bytes = 0;
  const auto add_publication = [&](std::string_view, std::string_view value) {
    *response.add_publications() = make_publication(reader, parse_record<pb::EventRecord>(value));
    size_bytes += value.size();
    return response.publications_size() < get_page_item_count(0) && size_bytes < kMaxPageBytes;
  };
  session.get_state().scan_range(make_key(Table::kEvent, reader.get_id(), dataset.last_sequence() + 1),
                                 make_key(Table::kEvent, reader.get_id(), dataset.reusable_sequence() + 1),
                                 add_publication);
  co_return response;
}

}  // namespace paldera::metadata
