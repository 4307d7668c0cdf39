#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/result.h"
#include "base/task.h"
#include "client/draft_seal.h"
#include "proto/namespace.pb.h"

// The files of a staging dataset while they change. See docs/staging.md.
namespace paldera {

struct StagedOpenOptions {
  bool creates_file = false;  // O_CREAT
  bool is_exclusive = false;  // O_EXCL
  bool truncates = false;     // O_TRUNC
  bool creates_parents = false;
  // In format 5. Needs no read grant. Until truncate_file(0), the writer of a file with bytes refuses reads and
  // changes.
  bool awaits_truncation = false;
  pb::Attributes attributes;                        // Of a new file.
  std::string writer_name;                          // Such as the host, for the error that a second writer gets.
  std::vector<pb::ExpectedEntry> expected_entries;  // In format 3.
};

// The only writer of a staged file. Shortly after each change it publishes all changes so far as the file's next
// version, which is durable. One call at a time. After an error in storing data, or the loss of the lease (kExpired),
// every later call returns that error. Destroying the writer leaves the file at its last version, marked incomplete.
class StagedFileWriter {
 public:
  virtual ~StagedFileWriter() = default;

  // Of the last version.
  virtual const pb::Entry& get_entry() const = 0;
  virtual std::uint64_t get_size() const = 0;
  // Keeps references to `data` instead of copying where it can, so the caller must not change it afterwards.
  virtual Task<Status> write_data(std::uint64_t offset, Buffer data) = 0;
  Task<Status> append_data(Buffer data) { return write_data(get_size(), std::move(data)); }
  // Shorter at the end of the file.
  virtual Task<Result<Buffer>> read_data(std::uint64_t offset, std::size_t size) = 0;
  virtual Task<Status> truncate_file(std::uint64_t size) = 0;
  // Takes effect with the next version, in order with the writes, which set the time of modification.
  virtual Status change_attributes(const pb::Attributes& change) = 0;

  // Publishes now. Success means that the file is saved.
  virtual Task<Result<pb::Entry>> sync_file() = 0;
  // In format 7. The same, and seals the file's draft until the next write or truncation.
  virtual Task<Status> seal_file(DraftSeal seal) = 0;
  // As sync_file(), and ends the lease.
  virtual Task<Result<pb::Entry>> close_file() = 0;
  // Ends the lease without publishing, as the destructor does, and waits for that.
  virtual Task<Status> abandon_file() = 0;
};

// Follows the versions of one staged file, also after it is renamed, deleted or finished. Each read asks the site for
// the newest version, so it sees at least what any earlier read has seen. Calls may overlap.
class LiveFileReader {
 public:
  virtual ~LiveFileReader() = default;

  // Of the newest version that a call has seen.
  virtual const pb::Entry& get_entry() const = 0;
  virtual Task<Status> refresh_entry() = 0;
  // Shorter at the end of the file. The caller bounds `size`.
  virtual Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) = 0;
  // Returns the version of get_entry() or a later one, if its first `size` bytes have `checksum`. It reads at most one
  // row, because the layout has the checksums of the others.
  virtual Task<Result<std::optional<pb::Entry>>> find_appended_version(std::uint64_t size, Checksum checksum) = 0;
};

}  // namespace paldera
