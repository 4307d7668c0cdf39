#include "fuse/writer_history.h"

namespace paldera::mount {

void WriterHistory::record_write(pid_t process_id) {
  has_write_ = true;
  writer_ids_.insert(process_id);
}

void WriterHistory::record_write_back(bool has_creator_ended) {
  record_write(0);
  has_write_back_ = true;
  has_write_back_after_creator_end_ |= has_creator_ended;
}

void WriterHistory::record_kill(const FileHolder& holder) {
  const pid_t id = holder.process_id;
  if (id == creator_id_ || holder.is_writing_opener) interrupted_id_ = id;
  if (writer_ids_.contains(id)) killed_writer_id_ = id;
  if (holder.can_map) killed_mapper_id_ = id;
  killed_holder_id_ = id;
}

// munmap() waits for the write-back, so one that follows the creator's end shows that the signal ended the mapping.
void WriterHistory::record_watched_end(pid_t process_id, bool is_killed) {
  if (process_id != creator_id_) {
    killed_writer_id_ = process_id;
  } else if (is_killed && has_write_back_after_creator_end_) {
    interrupted_id_ = process_id;
  } else {
    is_creator_end_unobserved_ = true;
  }
}

void WriterHistory::record_missing_open(pid_t process_id, bool is_killed) {
  creator_id_ = process_id;
  is_creator_end_unobserved_ = true;
  if (is_killed) interrupted_id_ = process_id;
}

WriterVerdict WriterHistory::get_verdict() const {
  if (interrupted_id_) return {WriterOutcome::kInterrupted, *interrupted_id_};
  if (is_creator_end_unobserved_) return {WriterOutcome::kCreatorEndUnobserved, creator_id_.value_or(0)};
  if (killed_writer_id_) return {WriterOutcome::kHelperKilled, *killed_writer_id_};
  if (killed_mapper_id_ && has_write_back_) return {WriterOutcome::kHelperKilled, *killed_mapper_id_};
  if (killed_holder_id_ && !has_write_) return {WriterOutcome::kHelperKilled, *killed_holder_id_};
  return {};
}

}  // namespace paldera::mount
