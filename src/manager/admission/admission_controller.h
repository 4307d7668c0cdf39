#pragma once

#include <array>
#include <functional>
#include <map>
#include <string>

#include "manager/admission/burst_rate_meter.h"
#include "manager/admission/fair_allocator.h"
#include "manager/admission/level_trend.h"
#include "manager/admission/tier_governor.h"

namespace paldera {

// The peer reports the backlog of diverged datasets as an UnreadableBacklog with this beamline_name.
inline constexpr char kDivergedBacklogName[] = "/";

// Sizes are user data.
struct SiteUsage {
  TierUsage flash;
  TierUsage capacity;
  std::uint64_t backlog_bytes = 0;
  std::map<std::string, std::uint64_t> quota_used_bytes;   // Of the beamlines that have a quota.
  std::map<std::string, std::uint64_t> quota_draft_bytes;  // Their open files, which count only at the hard limit.
  bool has_too_many_full_state_directories = false;
  std::optional<std::size_t> writable_server_count;  // Those that are up and have working devices.
  // By beamline, as the peer last reported it: the part of backlog_bytes in datasets that an unreadable file holds
  // back.
  std::map<std::string, std::uint64_t> unreadable_backlog_bytes;
};

// 0: none. Only a primary has a backlog limit.
std::uint64_t get_backlog_limit(const pb::ClusterMap& map);

// Cumulative over one term of the manager, in bytes of user data.
struct TransferTotals {
  double ingested_bytes = 0;
  double drained_bytes = 0;
  double replicated_bytes = 0;
};

// The site's admission decisions, from the servers' reports to each gate's shares. No I/O. Sizes are user data.
class AdmissionController {
 public:
  explicit AdmissionController(TimePoint now);

  void record_demands(ServerId server_id, const google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands,
                      TimePoint now);
  void record_published_bytes(double size_bytes, TimePoint now);
  void record_drained_bytes(double size_bytes, double allocated_bytes, TimePoint now) {
    totals_.drained_bytes += size_bytes;
    flash_.record_freed_bytes(size_bytes, allocated_bytes, now);
  }
  void record_replicated_bytes(double size_bytes, TimePoint now) {
    totals_.replicated_bytes += size_bytes;
    backlog_.record_freed_bytes(size_bytes, size_bytes, now);
  }
  void record_replication_reads(double size_bytes, TimePoint now) { backlog_.record_progress(size_bytes, now); }

  void update_decisions(const SiteUsage& usage, const pb::ClusterMap& map, TimePoint now);

  // True once whenever so much has been admitted that all servers should report their loads now.
  bool take_poll_request();

  pb::AdmissionShares get_shares(ServerId server_id) const;
  const TransferTotals& get_totals() const { return totals_; }
  const google::protobuf::RepeatedPtrField<pb::AdmissionRefusal>& get_refusals() const {
    return common_shares_.refusals();
  }
  // Fills in the admission fields and the rates, also of the beamlines that `status` already lists. Its role and
  // its servers must be set.
  void fill_status(pb::SiteStatus& status, TimePoint now) const;

 private:
  // In the order in which their refusals take precedence: full disks also stall flash.
  std::array<const TierGovernor*, 3> list_governors() const { return {&capacity_, &backlog_, &flash_}; }
  const TierGovernor& find_limiting_governor() const;
  void add_refusal(std::string beamline_name, std::string message, bool includes_files_in_progress);
  void add_unreadable_backlog_refusals(const SiteUsage& usage, std::uint64_t limit_bytes);
  // Returns the smallest distance to a quota.
  double add_quota_refusals(const SiteUsage& usage, const pb::SiteSettings& settings);
  void fill_tier_forecast(pb::SiteStatus& status, const TierGovernor& governor, double fill_bytes_per_second) const;
  void fill_forecasts(pb::SiteStatus& status, TimePoint now) const;

  TierGovernor flash_;
  TierGovernor capacity_;
  TierGovernor backlog_;
  std::map<std::string, BurstRateMeter> ingest_rates_;  // By beamline.
  TransferTotals totals_;
  std::array<LevelTrend, 3> trends_;  // In the order of list_governors().
  RateEstimator unpublished_rate_;    // Admitted less published.
  double unpolled_bytes_ = 0;
  FairAllocator allocator_;
  bool has_too_few_servers_ = false;  // No write can be saved, whatever is admitted.
  bool is_refusing_for_state_ = false;
  std::uint32_t segment_server_count_ = 0;  // k+m
  bool has_decided_ = false;
  pb::AdmissionShares common_shares_;  // What all gates receive.
};

}  // namespace paldera
