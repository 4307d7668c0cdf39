#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "manager/admission/tier_governor.h"
#include "proto/manager.pb.h"

namespace paldera {

struct WeightedDemand {
  double bytes_per_second = 0;  // kUnlimitedRate: as much as it is given.
  double weight = 1;
  double guaranteed_rate = 0;
};

// The weighted max-min fair rate per unit of weight. If `total_rate` satisfies all demands, the largest gets the rest.
double compute_fair_rate(double total_rate, std::span<const WeightedDemand> demands);

// Guarantees are served first, and the weights divide the rest.
struct RateDivision {
  double fair_rate = kUnlimitedRate;  // Per unit of weight.
  double guarantee_fraction = 1;      // Below 1 while the total rate cannot keep the guarantees that are in use.

  double compute_share(const WeightedDemand& demand) const {
    return guarantee_fraction * demand.guaranteed_rate + fair_rate * demand.weight;
  }
};

// While `total_rate` is below `freeing_rate` in order to lower a tier's level, only the rates beyond the guarantees
// fall.
RateDivision divide_rate(double total_rate, double freeing_rate, std::vector<WeightedDemand> demands);

std::uint64_t get_guaranteed_rate(const pb::SiteSettings& settings, std::string_view beamline_name);
double get_beamline_weight(const pb::SiteSettings& settings, std::string_view beamline_name);

// Divides a permitted rate between beamlines, and each beamline's share between the gates that it uses.
//
// Each beamline has a site-wide token bucket that fills at its fair share. Only a beamline that has emptied its bucket
// is paced, so one that writes less than its share never waits. A second, larger bucket, the reserve, fills only at the
// share that the site can sustain. It lets a quiet beamline write a large file at full speed, and a greedy beamline has
// emptied it before throttling begins.
class FairAllocator {
 public:
  explicit FairAllocator(TimePoint now) : start_time_(now), last_update_(now) {}

  // Replaces the server's earlier demands.
  void record_demands(ServerId server_id, const google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands,
                      TimePoint now);
  // For a new manager: a beamline that its predecessor paced stays paced, and the others start with full buckets.
  void adopt_pacing(const pb::BeamlineDemand& demand, TimePoint now);
  void update_shares(const IngestLimit& limit, const pb::SiteSettings& settings, TimePoint now);

  void add_server_shares(ServerId server_id, pb::AdmissionShares& shares) const;
  // Per unit of weight.
  double get_fair_rate() const { return division_.fair_rate; }
  // Whether any gate has recently made a writer wait.
  bool is_delaying(TimePoint now) const;
  void fill_status(pb::BeamlineStatus& status, TimePoint now) const;

 private:
  // One beamline at one gate.
  struct GateDemand {
    double debt_bytes = 0;
    double waiting_bytes = 0;
    double volume_bytes = 0;  // Recently admitted or awaited.
    bool has_waiters = false;
    TimePoint last_admitted{};
    double rate = 0;
  };

  struct Beamline {
    RateEstimator admitted_rate;
    TimePoint last_active{};
    TimePoint last_delayed = TimePoint::min();
    double credit_bytes = kUnlimitedRate;
    double reserve_bytes = kUnlimitedRate;
    double burst_bytes = 0;        // By how much it is ahead of its share while it is not paced.
    double unaccounted_bytes = 0;  // Admitted since the last update.
    bool is_paced = false;
    double paced_rate = 0;
    std::map<ServerId, GateDemand> gates;
    double idle_gate_rate = 0;

    void begin_pacing() {
      is_paced = true;
      credit_bytes = 0;
      reserve_bytes = 0;
    }
  };

  Beamline& get_beamline(const std::string& name, TimePoint now);
  // For how long the buckets have been filling, up to `max_seconds`.
  double get_fill_seconds(double max_seconds, TimePoint now) const;
  // `demands` are in the order of beamlines_.
  void limit_total_burst(std::span<const WeightedDemand> demands, double max_bytes, TimePoint now);
  void update_reserve(Beamline& beamline, double sustained_share, double max_bytes, TimePoint now) const;
  void update_pacing(Beamline& beamline, double share, TimePoint now) const;
  static void split_share(Beamline& beamline);

  TimePoint start_time_;
  TimePoint last_update_;
  bool has_adopted_pacing_ = false;
  RateDivision division_;
  std::map<std::string, Beamline> beamlines_;
};

}  // namespace paldera
