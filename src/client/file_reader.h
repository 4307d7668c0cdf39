#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "proto/namespace.pb.h"

namespace paldera {

// Where the segments of a file are and how well they are protected.
struct FileHealth {
  pb::Tier tier = pb::TIER_CAPACITY;  // Flash while any of its chunks is undrained.
  int margin = 0;                     // The lowest among its segments.
};

struct VerifyReport {
  std::uint64_t damaged_cell_count = 0;  // Cells, parity included, that were unreadable or wrong.
};

struct DataRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
};

// A closed file. Every byte returned has been verified against the file's record. Calls may overlap.
class FileReader {
 public:
  using Consumer = std::function<Task<Status>(Buffer)>;

  virtual ~FileReader() = default;

  virtual const pb::Entry& get_entry() const = 0;
  // True if this reader, opened at a replica site, reads from the primary.
  virtual bool is_redirected() const = 0;

  // Shorter at the end of the file. The caller bounds `size`.
  virtual Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) = 0;
  // How long the read_range() that has just returned waited for the slowest disk. Unset if it read only flash.
  virtual std::optional<Duration> get_last_disk_wait() const = 0;
  // Passes the range to `consumer` in order, reading ahead in bounded memory. If the range is the whole file, the
  // file's checksum is verified before the last buffer is passed.
  virtual Task<Status> stream_range(std::uint64_t offset, std::uint64_t size, Consumer consumer) = 0;
  // The parts of a range within the file that may be other than zeros, in order. The rest is proven to be holes.
  virtual Task<Result<std::vector<DataRange>>> list_data_ranges(std::uint64_t offset, std::uint64_t size) {
    co_return std::vector(1, DataRange{offset, size});
  }
  // Reads all k+m cells of every row. Fails only if the file cannot be reconstructed.
  virtual Task<Result<VerifyReport>> verify_file() = 0;
  virtual Task<Result<FileHealth>> get_health() = 0;
};

}  // namespace paldera
