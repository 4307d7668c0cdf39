#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <set>

namespace paldera::mount {

enum class WriterOutcome {
  kComplete,
  // A process that may have written the file was killed. A terminated worker of a pool cannot be told from a child that
  // was interrupted.
  kHelperKilled,
  // The creator was killed or has an unknown exit status, and may have held the file then. Or it has not
  // opened its file of mknod() in time, or the mount had no file descriptor to inspect a writer.
  kCreatorEndUnobserved,
  kInterrupted,
};

struct WriterVerdict {
  WriterOutcome outcome = WriterOutcome::kComplete;
  pid_t process_id = 0;  // The cause of any other outcome.
};

// A process that has closed a descriptor of the file.
struct FileHolder {
  pid_t process_id = 0;
  bool is_writing_opener = false;  // It has written through this descriptor, which it opened itself.
  bool can_map = false;            // The descriptor was open for reading and writing.
};

// Decides whether processes that were ended by a signal have left a file incomplete. The file is interrupted if the
// process held it and created it, or has written through a descriptor which it opened itself.
class WriterHistory {
 public:
  // The first process is the creator.
  void record_open(pid_t process_id) { creator_id_ = creator_id_.value_or(process_id); }
  void forget_failed_open() { creator_id_.reset(); }
  std::optional<pid_t> get_creator_id() const { return creator_id_; }
  void record_write(pid_t process_id);
  // Of mapped pages, whose writer is unknown.
  void record_write_back(bool has_creator_ended);
  void record_resize(pid_t process_id) { writer_ids_.insert(process_id); }
  // The signal has closed the holder's descriptor.
  void record_kill(const FileHolder& holder);
  // The process held the file without a descriptor, and is not known to have exited normally.
  void record_watched_end(pid_t process_id, bool is_killed);
  // The process has created the file with mknod(), has not opened it, and is not known to have exited normally.
  void record_missing_open(pid_t process_id, bool is_killed);
  // The mount had no file descriptor to inspect a process that uses the file.
  void record_failed_inspection() { is_creator_end_unobserved_ = has_failed_inspection_ = true; }
  bool has_failed_inspection() const { return has_failed_inspection_; }
  void forget_writers(const std::function<bool(pid_t)>& has_ended) { std::erase_if(writer_ids_, has_ended); }

  WriterVerdict get_verdict() const;

 private:
  std::optional<pid_t> creator_id_;
  std::set<pid_t> writer_ids_;
  bool has_write_ = false;
  bool has_write_back_ = false;
  bool has_write_back_after_creator_end_ = false;

  std::optional<pid_t> interrupted_id_;
  std::optional<pid_t> killed_writer_id_;
  std::optional<pid_t> killed_mapper_id_;  // It matters only if pages are written back.
  std::optional<pid_t> killed_holder_id_;  // It matters only if nobody writes.
  bool is_creator_end_unobserved_ = false;
  bool has_failed_inspection_ = false;
};

}  // namespace paldera::mount
