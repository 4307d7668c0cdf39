#include "cli/reconciliation_report.h"

#include "base/log.h"
#include "replication/history_merge.h"

namespace paldera {

std::string format_reconciliation_counts(std::string_view dataset_path,
                                         const pb::ReconcileDataset::Response& progress) {
  return fmt::format("{}: {} entries merged, {} set aside, {} changes not repeated",
                     escape_control_characters(dataset_path), progress.merged_count(), progress.set_aside_count(),
                     progress.unrepeated_count());
}

Task<void> print_reconciliation(Session& session, std::string dataset_path, pb::ReconcileDataset::Response outcome) {
  std::string text = format_reconciliation_counts(dataset_path, outcome);
  std::vector<JsonObject> notes;
  for (const pb::ReconciliationNote& note : outcome.notes()) {
    text += "\n  " + escape_control_characters(format_reconciliation_note(note));
    notes.push_back(JsonObject()
                        .add_string("path", note.path())
                        .add_string("stored_path", note.stored_path())
                        .add_boolean("incomplete", note.is_incomplete())
                        .add_string("unrepeated_change", note.unrepeated_change()));
  }
  if (std::cmp_less(notes.size(), outcome.set_aside_count() + outcome.unrepeated_count())) {
    text += "\n  the log of the dataset's shard leader has the others";
  }
  co_await session.print_result(JsonObject()
                                    .add_string("type", "dataset")
                                    .add_string("path", dataset_path)
                                    .add_number("merged_count", outcome.merged_count())
                                    .add_number("set_aside_count", outcome.set_aside_count())
                                    .add_number("unrepeated_count", outcome.unrepeated_count())
                                    .add_array("notes", notes),
                                text);
}

}  // namespace paldera
