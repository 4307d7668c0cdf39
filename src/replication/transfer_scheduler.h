#pragma once

#include <deque>
#include <functional>
#include <limits>
#include <map>
#include <vector>

#include "base/semaphore.h"
#include "client/wan_window.h"
#include "io/clock.h"
#include "replication/transfer_window.h"

namespace paldera {

inline constexpr std::uint64_t kTransferBudgetBytes = 256 * kMiB;
// For the files that a server copies on behalf of others.
inline constexpr std::uint64_t kWorkerBudgetBytes = 256 * kMiB;
// A file is never divided into more parts than this, if each has at least get_min_part_bytes().
inline constexpr std::uint64_t kMaxFilePartCount = 8192;
inline std::uint64_t get_min_part_bytes(std::uint64_t file_size) {
  return divide_rounding_up(file_size, kMaxFilePartCount);
}
// The segments that the datasets of one replica server may read from the peer's disks at a time. Each occupies
// read-ahead blocks on k servers, and all of those must fit into the peer's ReadAheadCaches.
inline constexpr std::uint64_t kDiskPermitCount = 10;
// For the further segments of a dataset. Its share of the links bounds them, and so their sum over the site.
inline constexpr std::uint64_t kExtraDiskPermitCount = 100;

// Far above the latency at which the datasets' own windows settle on links of a few MB/s, and far below any timeout.
inline constexpr Duration kLinkWindowLatency = 4s;

// What the TransferSchedulers of one server share.
struct TransferLimits {
  Semaphore memory{kTransferBudgetBytes};  // Bytes that are requested from the peer and not yet durable here.
  Semaphore disk_permits{kDiskPermitCount};
  Semaphore extra_disk_permits{kExtraDiskPermitCount};
  std::size_t waiting_dataset_count = 0;  // For their first permit.
  // For datasets with a small share. Each may have one piece in flight, which together can exceed what slow links
  // carry.
  WanWindow link_window{kLinkWindowLatency, std::numeric_limits<std::uint64_t>::max() / 4};
};

// Decides which piece of which file of one dataset crosses the WAN next, and when.
//
// Files start in event order while they come from flash. Once they come from disks, they start segment by segment, so
// that the peer reads whole blocks even if several writers interleaved their files. Each such segment needs a permit. A
// further one starts only while the earlier ones wait for their disks, so a slow link still gets the oldest files
// first. The pieces of one file always start in order.
class TransferScheduler {
 public:
  struct Options {
    std::uint64_t row_bytes = 0;
    std::uint64_t segment_bytes = 0;
    std::size_t peer_server_count = 0;
    std::function<double()> claim_allowance_bytes;
    std::function<bool()> has_priority;  // Then the dataset reads one segment without a permit.
    // Slow start: beyond this, the allowance grows only by the bytes of the transfers that end.
    double initial_allowance_bytes = std::numeric_limits<double>::infinity();
    std::function<void(Duration)> record_latency;  // If set: gets TransferWindow::get_last_latency().
    std::function<double()> get_allowance_factor = [] { return 1.0; };  // Multiplies both allowances.
  };
  struct Transfer {
    std::uint64_t segment_id = 0;
    std::uint64_t file_offset = 0;
    std::uint64_t size = 0;
    TimePoint start_time;
    bool uses_link_window = false;
  };
  // Starts the transfer, whose end must be reported, or returns false to drop it and the rest of its file.
  using StartFunction = std::function<bool(Transfer, Semaphore::Permit memory)>;
  // Starts the transfer on another server, or returns false to leave it to the StartFunction.
  // If it starts it, it keeps `memory`, which may be empty, until the end.
  using DelegateFunction = std::function<bool(const Transfer&, Semaphore::Permit& memory)>;

  TransferScheduler(Clock& clock, Random& random, TransferLimits& limits, Options options);
  ~TransferScheduler();

  // Call it in event order, with the file's first segment. `size` must not be 0.
  void add_file(std::uint64_t segment_id, std::uint64_t size, StartFunction start_function,
                DelegateFunction delegate_function = nullptr);
  // Returns when more files should be added.
  Task<void> wait_for_demand();
  // How many files after the oldest one that has not started may be added, beyond those of one addition.
  std::uint64_t get_lookahead_count() const;
  // See TransferWindow::end_transfer().
  void end_transfer(const Transfer& transfer, std::optional<Duration> disk_wait, Duration write_time = {});

 private:
  struct File {
    std::uint64_t serial;
    std::uint64_t size;
    StartFunction start_function;
    DelegateFunction delegate_function;
    std::uint64_t started_bytes = 0;
  };
  // Exists while it has a file or a transfer.
  struct Segment {
    std::uint64_t segment_id = 0;
    std::deque<File> files;
    std::uint64_t in_flight_bytes = 0;
    bool is_active = false;
  };

  // The files from the oldest one that has not started to the newest one.
  std::uint64_t get_span_count() const;
  bool is_yielding() const;
  Task<void> update_permits();
  void update_share();
  Segment& choose_segment();
  Segment* activate_segment();
  Task<void> run_transfers();
  void deactivate_segments();
  Task<void> acquire_link_window(std::uint64_t size);
  void release_link_window(std::uint64_t size, Duration latency);
  Task<void> start_transfer(Segment& segment, std::uint64_t size);
  void erase_if_unused(const Segment& segment);

  Clock& clock_;
  TransferLimits& limits_;
  Options options_;
  TransferWindow window_;
  std::map<std::uint64_t, Segment> segments_;
  std::map<std::uint64_t, Segment*> queue_;  // The segments that have files, by the serial of the first.
  std::vector<Segment*> active_segments_;    // Those of them that are being read from disk, in order of activation.
  std::uint64_t next_serial_ = 0;
  std::uint64_t queued_bytes_ = 0;
  double max_allowance_bytes_ = options_.initial_allowance_bytes;
  std::vector<Semaphore::Permit> permits_;
  std::uint64_t permit_bytes_ = 0;  // Started since the first of permits_ was acquired.
  std::size_t max_permit_count_ = 1;
  bool has_small_share_ = false;
  std::uint64_t link_window_bytes_ = 0;
  Condition work_changed_;
  Condition demand_changed_;
  TaskGroup tasks_;
};

}  // namespace paldera
