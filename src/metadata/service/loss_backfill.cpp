#include "metadata/service/loss_backfill.h"

#include "metadata/service/sliced_scanner.h"
#include "metadata/state/dataset_reader.h"
#include "metadata/state/missing_files.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxScannedKeyCount = 65536;

// Format 1 does not mark every dataset that has a lost file, so the events of all datasets are scanned.
class BackfillStep {
 public:
  BackfillStep(ShardSession& session, const CallContext& call)
      : session_(session), deadline_(call.deadline), scanner_(session, call), cursor_(session.loss_backfill_cursor) {}

  Task<Status> run_step() {
    while (!is_full()) {
      CO_ASSIGN_OR_RETURN(const std::optional<pb::DatasetRecord> record, co_await find_next_dataset());
      if (!record) {
        operations_.emplace_back().set_completes_loss_backfill(true);
        break;
      }
      CO_RETURN_IF_ERROR(co_await scan_events(*record));
    }
    CO_RETURN_IF_ERROR(
        co_await session_.submit_operations(std::move(operations_), CommandPriority::kMaintenance, deadline_));
    session_.loss_backfill_cursor = cursor_;
    co_return Status{};
  }

 private:
  bool is_full() const { return scanned_key_count_ >= kMaxScannedKeyCount || operations_.size() >= kMaxStepItemCount; }

  Task<Result<std::optional<pb::DatasetRecord>>> find_next_dataset() {
    std::optional<pb::DatasetRecord> record;
    const auto visit_dataset = [&](std::string_view, std::string_view value) {
      record = parse_record<pb::DatasetRecord>(value);
      return false;
    };
    CO_RETURN_IF_ERROR(co_await scanner_.scan_range(make_key(Table::kDataset, cursor_.dataset_path),
                                                    get_prefix_end(make_key(Table::kDataset)), visit_dataset));
    ++scanned_key_count_;
    co_return record;
  }

  Task<Status> scan_events(const pb::DatasetRecord& record) {
    if (cursor_.dataset_path != record.dataset().path()) cursor_ = {.dataset_path = record.dataset().path()};
    const auto visit_event = [&](std::string_view, std::string_view value) {
      const auto stored = parse_record<pb::EventRecord>(value);
      if (stored.event().type() == pb::EVENT_TYPE_LOST) {
        pb::FileReference& reference = *operations_.emplace_back().mutable_backfill_lost_file();
        reference.set_dataset_path(cursor_.dataset_path);
        reference.set_file_id(stored.event().file_id());
      }
      cursor_.sequence = stored.event().sequence() + 1;
      ++scanned_key_count_;
      return !is_full();
    };
    CO_RETURN_IF_ERROR(co_await scanner_.scan_range(
        make_key(Table::kEvent, record.dataset_id(), cursor_.sequence),
        make_key(Table::kEvent, record.dataset_id(), record.dataset().last_sequence() + 1), visit_event));
    if (!is_full()) cursor_ = {.dataset_path = get_key_successor(record.dataset().path())};
    co_return Status{};
  }

  ShardSession& session_;
  Deadline deadline_;
  SlicedScanner scanner_;
  EventCursor cursor_;
  std::size_t scanned_key_count_ = 0;
  std::vector<pb::Operation> operations_;
};

}  // namespace

Task<Result<pb::BackfillLostFiles::Response>> serve_backfill_lost_files(ShardSession& session, const CallContext& call,
                                                                        pb::BackfillLostFiles::Request) {
  if (session.get_format_version() < kListedLossFormatVersion) {
    co_return make_error(ErrorCode::kUnavailable, "the leader of shard {} does not have format {} yet",
                         session.get_shard_id(), kListedLossFormatVersion);
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  if (needs_loss_backfill(session.read_shard())) {
    BackfillStep step(session, call);
    CO_RETURN_IF_ERROR(co_await step.run_step());
    CO_RETURN_IF_ERROR(session.check_active());
  }
  pb::BackfillLostFiles::Response response;
  response.set_is_complete(!needs_loss_backfill(session.read_shard()));
  co_return response;
}

}  // namespace paldera::metadata
