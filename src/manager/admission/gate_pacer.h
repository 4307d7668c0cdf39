#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "manager/admission/tier_levels.h"
#include "metadata/admission_gate.h"
#include "proto/manager.pb.h"

namespace paldera {

// Either a size or the time at which to ask again.
struct GrantDecision {
  std::optional<std::uint64_t> granted_bytes;
  TimePoint retry_time{};
};

// The decisions of one server's admission gate. No I/O.
//
// Besides the manager's shares it uses the server's own load as a sample of the site's: every segment has a chunk on
// most servers of a small site, and only a small site can fill faster than heartbeats report it.
class GatePacer {
 public:
  // `load` is the one that the answered heartbeat reported.
  void update_shares(pb::AdmissionShares shares, const pb::ServerLoad& load, TimePoint now);

  // kFull if the request is refused.
  Result<GrantDecision> decide_grant(const GrantRequest& request, const pb::ServerLoad& load, TimePoint now);
  void return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged);
  // Counts the bytes that waiting writers need. `size_bytes` is negative when one stops waiting.
  void add_waiting_bytes(const std::string& beamline_name, std::int64_t size_bytes);

  // Appends the demands since the previous call.
  void take_demands(google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands, TimePoint now);
  // True if the manager should hear from this gate before its next regular heartbeat.
  bool is_report_due() const;
  // Those that have been in force since `start_time` or longer.
  std::vector<pb::WriteRefusal> list_refusals(TimePoint start_time) const;

 private:
  struct Beamline {
    std::optional<pb::BeamlineShare> share;  // Set while it is paced.
    double token_bytes = 0;                  // Negative after a grant, until the share has paid for it.
    TimePoint refill_time{};
    std::uint64_t last_grant_bytes = 0;
    TimePoint last_grant_time{};
    std::int64_t admitted_bytes = 0;
    std::int64_t exempt_bytes = 0;
    std::int64_t waiting_bytes = 0;
    bool was_delayed = false;
    bool was_last_request_divisible = false;
    bool is_last_grant_partial = false;
    bool has_reported_waiters = false;
  };

  // Estimates the site's level of a tier as this server's level plus their smoothed difference.
  class LevelEstimator {
   public:
    void add_sample(double site_level, TierSpace local_space, Duration interval);
    double estimate_level(TierSpace local_space) const;

   private:
    double site_level_ = 0;
    std::optional<double> offset_;
  };

  const pb::AdmissionRefusal* find_refusal(const GrantRequest& request) const;
  bool is_window_full() const;
  bool may_use_headroom(const Beamline& beamline, TimePoint now) const;
  // The tier that is too full for the request at this moment, if any.
  std::optional<std::string_view> find_full_tier(const GrantRequest& request, const pb::ServerLoad& load,
                                                 bool has_priority) const;
  double get_refill_rate(const Beamline& beamline, TimePoint now) const;
  void refill_tokens(Beamline& beamline, TimePoint now) const;
  std::uint64_t compute_grant_size(const GrantRequest& request, const Beamline& beamline, TimePoint now) const;
  std::uint64_t grant_bytes(const GrantRequest& request, Beamline& beamline, TimePoint now);

  pb::AdmissionShares shares_;
  TimePoint shares_time_{};
  std::map<std::string, TimePoint> refusal_start_times_;  // By beamline name, which is empty for the whole site.
  LevelEstimator flash_level_;
  LevelEstimator capacity_level_;
  std::map<std::string, Beamline> beamlines_;
  std::uint64_t unreported_bytes_ = 0;
  std::uint64_t unanswered_bytes_ = 0;         // Reported in a heartbeat whose response has not arrived.
  std::optional<TimePoint> window_full_time_;  // Since when the gate has waited for the manager's answer.
  bool has_unreported_waiter_ = false;
  std::optional<TimePoint> full_since_;
};

}  // namespace paldera
