#pragma once

#include <sys/types.h>

#include <optional>

namespace paldera::mount {

// Decides whether a process that is ended by a signal while it holds a file leaves that file incomplete. It does if it
// created the file, or if it alone wrote the file and did so after the creator's last close. So does a process that
// has written through a descriptor which it opened itself. Any other process is a helper of the creator, which answers
// for the content by closing the file.
class WriterHistory {
 public:
  // The first process is the creator.
  void record_open(pid_t process_id) { creator_id_ = creator_id_.value_or(process_id); }
  // `process_id` is 0 for the write-back of mapped pages.
  void record_write(pid_t process_id) {
    has_several_writers_ |= first_writer_id_.value_or(process_id) != process_id;
    first_writer_id_ = first_writer_id_.value_or(process_id);
    has_write_after_creator_close_ = true;
  }
  void record_close(pid_t process_id) { has_write_after_creator_close_ &= process_id != creator_id_; }
  void record_kill(pid_t process_id) {
    is_creator_killed_ |= process_id == creator_id_;
    is_first_writer_killed_ |= process_id == first_writer_id_;
  }

  void record_opener_kill(pid_t process_id) { killed_opener_id_ = process_id; }

  // The process whose end prevents the publication.
  std::optional<pid_t> find_killed_writer() const {
    if (is_creator_killed_) return creator_id_;
    if (killed_opener_id_) return killed_opener_id_;
    const bool is_interrupted = is_first_writer_killed_ && !has_several_writers_ && has_write_after_creator_close_;
    return is_interrupted ? first_writer_id_ : std::nullopt;
  }

 private:
  std::optional<pid_t> creator_id_;
  std::optional<pid_t> first_writer_id_;
  std::optional<pid_t> killed_opener_id_;
  bool has_several_writers_ = false;
  bool has_write_after_creator_close_ = false;
  bool is_creator_killed_ = false;
  bool is_first_writer_killed_ = false;
};

}  // namespace paldera::mount
