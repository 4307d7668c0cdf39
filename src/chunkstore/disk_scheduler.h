#pragma once

#include <array>
#include <optional>
#include <set>

#include "base/units.h"
#include "proto/chunkstore.pb.h"

namespace paldera {

struct IoPriority {
  pb::IoClass io_class = pb::IO_CLASS_CLIENT;
  std::uint32_t margin = 0;  // With IO_CLASS_REPAIR.
};

// Decides which waiting request a disk serves next (I11). A pure state machine.
//
// Client reads go first, until another class has been denied its floor for too long. Repair is served strictly by
// margin, and the lowest waiting margin sets its share against the background classes, drain and replication. These
// two split their time evenly. Scrub runs only when nothing else waits.
class DiskScheduler {
 public:
  using RequestId = std::uint64_t;  // Requests of one priority are served in the order of their ids.

  void add_request(RequestId request_id, IoPriority priority);
  // Has no effect if the request has been taken.
  void remove_request(RequestId request_id, IoPriority priority);
  std::optional<RequestId> take_next_request();
  // Accounts for a request that has completed.
  void charge_time(IoPriority priority, Duration service_time);

 private:
  using Queue = std::set<std::pair<std::uint32_t, RequestId>>;  // By margin, then id.

  bool has_requests(pb::IoClass io_class) const { return !queues_[io_class].empty(); }
  bool has_background_requests() const;
  // Requires a waiting repair request.
  std::uint32_t get_lowest_margin() const { return queues_[pb::IO_CLASS_REPAIR].begin()->first; }
  bool is_repair_critical() const { return has_requests(pb::IO_CLASS_REPAIR) && get_lowest_margin() <= 1; }
  pb::IoClass choose_background_class() const;
  pb::IoClass choose_class() const;
  void charge_floors(IoPriority priority, double seconds);
  void charge_shares(IoPriority priority, double seconds);

  std::array<Queue, pb::IoClass_ARRAYSIZE> queues_;
  // Credits are seconds of disk time. A class earns credit while it waits and spends it when it is served.
  double repair_floor_credit_ = 0;      // Against client reads.
  double background_floor_credit_ = 0;  // Against client reads.
  double repair_credit_ = 0;            // Against the background classes.
  double drain_credit_ = 0;             // Against replication.
  // Whether repair or a background class was served last, and for how long without the other.
  bool is_repair_quantum_ = false;
  double quantum_seconds_ = 0;
  // The same between drain and replication.
  bool is_drain_quantum_ = false;
  double background_quantum_seconds_ = 0;
};

}  // namespace paldera
