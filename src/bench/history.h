#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "base/result.h"
#include "base/units.h"

// What the clients of a workload sent and got. The workload writes each path at most once, directly in the root
// directory of its dataset, and the only other mutation is finishing the dataset.
namespace paldera {

enum class Site : std::uint8_t { kPrimary, kNorth };

enum class OperationKind : std::uint8_t {
  kWrite,           // `file` is what was sent, with the sequence number of the acknowledgement.
  kUnsentWrite,     // It was due, but the beamline had fallen too far behind to start it.
  kFinish,          // Of the dataset `path`.
  kRead,            // `file` has the size and checksum of the bytes that arrived.
  kStat,            // `file` is the answer.
  kList,            // All pages of the dataset `path`, in `entries`.
  kFileEvent,       // A follower received the close of `path`.
  kFinishEvent,     // A follower received the end of the dataset `path`, with its sequence number in `file`.
  kFollow,          // A follower of the dataset `path` ended.
  kWaitRemoteSafe,  // For the dataset `path`.
  kStatus,          // `status` is the answer.
};

struct FileState {
  std::uint64_t sequence = 0;
  std::uint64_t size = 0;
  Checksum checksum = 0;
  bool is_remote_safe = false;

  bool operator==(const FileState&) const = default;
};

struct ListedFile {
  std::string path;
  FileState file;
};

struct StatusSample {
  std::string admission;  // "open", "throttled" or "refusing".
  bool has_exceeded_quota = false;
  std::uint32_t servers_up = 0;
  double flash_used_fraction = 0;
  std::uint64_t undrained_bytes = 0;
  std::uint64_t drained_bytes = 0;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t degraded_segment_count = 0;
};

// All times of one run come from one monotonic clock, shifted to Unix time.
struct Operation {
  OperationKind kind = OperationKind::kWrite;
  Site site = Site::kPrimary;
  std::string path;
  WallTime begin_time{};
  WallTime end_time{};
  std::optional<Error> error;
  FileState file;

  // Issued after the workload, when the cluster is expected to answer: every error is a violation.
  bool is_final = false;
  bool is_redirected = false;            // A read at North that the primary answered.
  std::uint32_t follower_index = 0;      // Among the followers of one dataset at one site.
  WallTime due_time{};                   // Of a write.
  WallTime close_time{};                 // When the close of a write was called, if that is known.
  std::vector<WallTime> progress_times;  // When bytes of a write were stored on chunk servers.
  std::vector<ListedFile> entries;
  std::optional<StatusSample> status;

  bool is_acknowledged_write() const { return kind == OperationKind::kWrite && !error; }
};

// The events of one follower are in the order of their arrival. Other operations are in any order.
using History = std::deque<Operation>;

inline void append_history(History& history, History more) {
  history.insert(history.end(), std::make_move_iterator(more.begin()), std::make_move_iterator(more.end()));
}

inline std::string_view get_site_name(Site site) { return site == Site::kPrimary ? "primary" : "north"; }

}  // namespace paldera
