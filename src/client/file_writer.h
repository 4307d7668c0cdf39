#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "client/draft_seal.h"
#include "proto/namespace.pb.h"

namespace paldera {

struct SavedDraft {
  std::uint64_t draft_id = 0;
  std::uint64_t size = 0;
  Checksum checksum = 0;
};

// An open file, private to its writer. Full rows are encoded and sent in the background; calls wait when the client's
// memory budget is used up or admission control throttles. One call at a time. After an error in storing data, every
// later call returns that error. Destroying the writer publishes nothing.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  virtual std::uint64_t get_size() const = 0;
  // Keeps references to `data` instead of copying where it can, so the caller must not change it afterwards.
  virtual Task<Status> write_data(std::uint64_t offset, Buffer data) = 0;
  Task<Status> append_data(Buffer data) { return write_data(get_size(), std::move(data)); }
  // Shorter at the end of the file.
  virtual Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) = 0;
  virtual Task<Status> truncate_file(std::uint64_t size) = 0;

  virtual void set_attributes(pb::Attributes attributes) = 0;
  // In format 3. close_file() then marks the file incomplete.
  virtual void mark_incomplete() = 0;
  // The new path must be in the same dataset.
  virtual Status set_path(std::string path) = 0;
  // In format 3. Identifies the directory of the path, so that the file follows it if another client renames it. With
  // sequence 0, or if the directory is removed, the path applies as it is.
  virtual void set_directory(pb::EntryIdentity directory) = 0;
  // Whether a reservation or the publication has found that directory removed.
  virtual bool is_directory_removed() const = 0;
  // See pb::WriteFile::ancestor_ids; they belong to the present path. If those directories no longer protect the file,
  // it is stored with only its owner's permissions from then on, and `on_restriction` is called. Before format 7, that
  // happens whenever the file's directory or dataset was removed.
  virtual void set_ancestor_ids(std::vector<std::uint64_t> ancestor_ids, std::function<void()> on_restriction) = 0;

  // Makes everything written so far durable and leaves it invisible. The writer stays usable, and renews the lease.
  virtual Task<Result<SavedDraft>> save_draft(pb::DraftKind kind) = 0;
  // From now on, written bytes reach an acknowledged draft within about a second, in the background. `before_commit`
  // precedes each such commit, and may call set_attributes() and set_path().
  virtual void keep_draft_current(std::function<void()> before_commit) = 0;
  // After keep_draft_current(): when the oldest write was made that is not yet in the draft, or kNoDeadline.
  virtual TimePoint find_oldest_unsaved_time() = 0;
  // In format 4. Saves an acknowledged draft, and begins or ends the reservation of its path. See
  // pb::WriteFile::reserves_path.
  virtual Task<Status> set_path_reservation(bool is_reserved) = 0;
  // In format 7. Saves a draft of this kind, and begins or ends the claim of its path. See pb::WriteFile::claims_path.
  virtual Task<Status> set_path_claim(bool is_claimed, pb::DraftKind kind) = 0;
  // In format 7, for a file that has a draft. Every save until the next write or truncation seals that.
  virtual void begin_seal(DraftSeal seal) = 0;
  // Publishes the file. Success means that it is saved.
  virtual Task<Result<pb::Entry>> close_file() = 0;
  // Closes the writer without publishing, and lets its saved draft expire now instead of at the end of its lease.
  // With `keeps_name`, a sealed draft is recovered under the name that it has reserved.
  virtual Task<Status> end_draft_lease(bool keeps_name) = 0;
  // Removes the draft at once, whatever its kind.
  virtual Task<Status> discard_file() = 0;
};

}  // namespace paldera
