#include "manager/admission/fair_allocator.h"

#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kDemandTimeConstant = 4s;
constexpr Duration kRecentDelayWindow = 2s;
constexpr Duration kIdleBeamlineLifetime = 60s;
// In seconds of a beamline's share: the size of its bucket, and the credit at which pacing ends. A paced beamline's
// rate is corrected by its credit over the same time, which makes up for share that was left unused at some gates.
constexpr double kBurstSeconds = 7;
constexpr double kCorrectionSeconds = 3;
// The burst that a beamline keeps however little space is free: this much of its share, but at most a few rows.
constexpr double kKeptBurstSeconds = 1;
constexpr double kMaxKeptBurstBytes = 8e6;
constexpr double kMinCorrectionFactor = 0.5;
constexpr double kMaxCorrectionFactor = 2;
// The size of a beamline's reserve, in seconds of its sustained share. Only one that stays under its share saves more
// than the initial size.
constexpr double kInitialReserveSeconds = 60;
constexpr double kMaxReserveSeconds = 300;
// A larger debt comes from the time before pacing took effect, and is forgotten. This covers a few minimal grants.
constexpr double kMaxExtraDebtBytes = 8e6;
// A gate without demand keeps a small part of the share, and gets all of it if no gate has demand.
constexpr double kIdleGateVolumeBytes = 16.0 * kKiB;
// Guarantees leave the rest of the permitted rate to the other beamlines, so that none of them stalls.
constexpr double kMaxGuaranteedFraction = 0.95;
// The time until a gate receives its next share.
constexpr double kShareLifetimeSeconds = 0.25;

}  // namespace

double compute_fair_rate(double total_rate, std::span<const WeightedDemand> demands) {
  std::vector<WeightedDemand> sorted(demands.begin(), demands.end());
  std::ranges::sort(sorted, {}, [](const auto& demand) { return demand.bytes_per_second / demand.weight; });
  double remaining_weight = 0;
  for (const WeightedDemand& demand : sorted) remaining_weight += demand.weight;
  double fair_rate = total_rate;
  for (const WeightedDemand& demand : sorted) {
    fair_rate = total_rate / std::max(remaining_weight, demand.weight);
    if (demand.bytes_per_second >= fair_rate * demand.weight) break;
    total_rate -= demand.bytes_per_second;
    remaining_weight -= demand.weight;
  }
  return fair_rate;
}

RateDivision divide_rate(double total_rate, double freeing_rate, std::vector<WeightedDemand> demands) {
  if (total_rate == kUnlimitedRate) return {};
  double claimed_rate = 0;
  for (WeightedDemand& demand : demands) {
    const double covered_rate = std::min(demand.bytes_per_second, demand.guaranteed_rate);
    claimed_rate += covered_rate;
    demand.bytes_per_second -= covered_rate;
  }
  const double served_rate = std::min(claimed_rate, kMaxGuaranteedFraction * std::max(total_rate, freeing_rate));
  const double remaining_rate = std::max(total_rate - served_rate, (1 - kMaxGuaranteedFraction) * total_rate);
  return {compute_fair_rate(remaining_rate, demands), claimed_rate > 0 ? served_rate / claimed_rate : 1};
}

std::uint64_t get_guaranteed_rate(const pb::SiteSettings& settings, std::string_view beamline_name) {
  const pb::BeamlineSettings* beamline = find_beamline_settings(settings, beamline_name);
  return beamline != nullptr ? beamline->guaranteed_bytes_per_second() : 0;
}

double get_beamline_weight(const pb::SiteSettings& settings, std::string_view beamline_name) {
  const pb::BeamlineSettings* beamline = find_beamline_settings(settings, beamline_name);
  return beamline != nullptr && beamline->weight() > 0 ? beamline->weight() : 1;
}

FairAllocator::Beamline& FairAllocator::get_beamline(const std::string& name, TimePoint now) {
  Beamline& beamline =
      beamlines_.try_emplace(name, Beamline{RateEstimator(kDemandTimeConstant, start_time_)}).first->second;
  beamline.last_active = now;
  return beamline;
}

// A new manager that does not know who was paced starts with empty buckets, so that it causes no burst.
double FairAllocator::get_fill_seconds(double max_seconds, TimePoint now) const {
  return has_adopted_pacing_ ? max_seconds : std::min(max_seconds, to_seconds(now - start_time_));
}

void FairAllocator::adopt_pacing(const pb::BeamlineDemand& demand, TimePoint now) {
  has_adopted_pacing_ = true;
  if (demand.is_paced()) get_beamline(demand.name(), now).begin_pacing();
}

void FairAllocator::record_demands(ServerId server_id,
                                   const google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands,
                                   TimePoint now) {
  for (auto& [name, beamline] : beamlines_) {
    if (std::ranges::count(demands, name, &pb::BeamlineDemand::name) == 0) beamline.gates.erase(server_id);
  }
  for (const pb::BeamlineDemand& demand : demands) {
    Beamline& beamline = get_beamline(demand.name(), now);
    const auto admitted_bytes = static_cast<double>(demand.admitted_bytes());
    beamline.admitted_rate.add_bytes(admitted_bytes, now);
    beamline.unaccounted_bytes += admitted_bytes;
    if (demand.was_delayed()) beamline.last_delayed = now;
    GateDemand& gate = beamline.gates[server_id];
    gate.debt_bytes = static_cast<double>(demand.debt_bytes());
    gate.waiting_bytes = static_cast<double>(demand.waiting_bytes());
    gate.volume_bytes = gate.waiting_bytes + std::max(0.0, admitted_bytes);
    gate.has_waiters = demand.waiting_bytes() != 0 || demand.has_partial_row();
    if (admitted_bytes > 0 && !demand.has_partial_row()) gate.last_admitted = now;
  }
}

void FairAllocator::update_shares(const IngestLimit& limit, const pb::SiteSettings& settings, TimePoint now) {
  std::erase_if(beamlines_, [&](const auto& entry) { return now - entry.second.last_active > kIdleBeamlineLifetime; });
  std::vector<WeightedDemand> demands;
  for (const auto& [name, beamline] : beamlines_) {
    const bool is_backlogged = beamline.is_paced && beamline.last_delayed > now - kRecentDelayWindow;
    demands.push_back({is_backlogged ? kUnlimitedRate : beamline.admitted_rate.get_bytes_per_second(now),
                       get_beamline_weight(settings, name), static_cast<double>(get_guaranteed_rate(settings, name))});
  }
  const bool is_limited = limit.permitted_rate != kUnlimitedRate;
  division_ = divide_rate(limit.permitted_rate, limit.freeing_rate, demands);
  const RateDivision sustained_division =
      is_limited ? divide_rate(limit.sustained_rate, limit.freeing_rate, demands) : RateDivision{};
  limit_total_burst(demands, limit.burst_bytes, now);
  for (auto demand = demands.begin(); auto& [name, beamline] : beamlines_) {
    update_reserve(beamline, sustained_division.compute_share(*demand), limit.burst_bytes, now);
    update_pacing(beamline, division_.compute_share(*demand), now);
    ++demand;
  }
  last_update_ = now;
}

// The buckets of all beamlines can exceed the free space of a small tier many times. Once the unpaced beamlines
// together are `max_bytes` ahead of their shares, those with more than an equal part of that lose their allowances.
void FairAllocator::limit_total_burst(std::span<const WeightedDemand> demands, double max_bytes, TimePoint now) {
  double total_bytes = 0;
  double largest_bytes = 0;
  int burst_count = 0;
  for (auto demand = demands.begin(); auto& [name, beamline] : beamlines_) {
    const double share = division_.compute_share(*demand++);
    if (share == kUnlimitedRate || beamline.is_paced) {
      beamline.burst_bytes = 0;
      continue;
    }
    const double repaid_bytes = share * to_seconds(now - last_update_);
    beamline.burst_bytes = std::max(0.0, beamline.burst_bytes + beamline.unaccounted_bytes - repaid_bytes);
    total_bytes += beamline.burst_bytes;
    largest_bytes = std::max(largest_bytes, beamline.burst_bytes);
    if (beamline.burst_bytes > 0) ++burst_count;
  }
  // Half of a burst has come out of `max_bytes`, and must not count twice against a beamline that is alone.
  if (total_bytes - largest_bytes / 2 <= max_bytes) return;
  for (auto demand = demands.begin(); auto& [name, beamline] : beamlines_) {
    const double kept_bytes = std::min(division_.compute_share(*demand++) * kKeptBurstSeconds, kMaxKeptBurstBytes);
    if (beamline.burst_bytes > std::max(kept_bytes, max_bytes / burst_count)) beamline.begin_pacing();
  }
}

void FairAllocator::update_reserve(Beamline& beamline, double sustained_share, double max_bytes, TimePoint now) const {
  if (sustained_share == kUnlimitedRate) {
    beamline.reserve_bytes = kUnlimitedRate;
    return;
  }
  const double seconds = beamline.reserve_bytes == kUnlimitedRate ? kInitialReserveSeconds : kMaxReserveSeconds;
  const double size_bytes = std::min(max_bytes, sustained_share * get_fill_seconds(seconds, now));
  const double refilled_bytes = beamline.reserve_bytes + sustained_share * to_seconds(now - last_update_);
  beamline.reserve_bytes = std::max(0.0, std::min(refilled_bytes, size_bytes) - beamline.unaccounted_bytes);
}

void FairAllocator::update_pacing(Beamline& beamline, double share, TimePoint now) const {
  const double admitted_bytes = std::exchange(beamline.unaccounted_bytes, 0);
  if (share == kUnlimitedRate) {
    beamline.credit_bytes = kUnlimitedRate;
    beamline.is_paced = false;
    return;
  }
  const double max_credit_bytes = share * get_fill_seconds(kBurstSeconds, now);
  beamline.credit_bytes =
      std::min(beamline.credit_bytes + share * to_seconds(now - last_update_), max_credit_bytes) - admitted_bytes;
  beamline.credit_bytes = std::max(beamline.credit_bytes, -share * kCorrectionSeconds - kMaxExtraDebtBytes);
  if (!beamline.is_paced && beamline.reserve_bytes > 0) beamline.credit_bytes = std::max(0.0, beamline.credit_bytes);
  const double correction = beamline.credit_bytes / (share * kCorrectionSeconds);
  if (correction < 0) beamline.is_paced = true;
  if (correction >= 1 &&
      std::ranges::none_of(beamline.gates, [](const auto& gate) { return gate.second.has_waiters; })) {
    beamline.is_paced = false;
  }
  beamline.paced_rate = share * std::clamp(1 + correction, kMinCorrectionFactor, kMaxCorrectionFactor);
  if (beamline.is_paced) split_share(beamline);
}

// Gates pay their debts in turn, the one that has waited longest first. If all paid at once, each would take many times
// longer, and the beamline would alternate between a burst and a stall. The rate also covers the waiting writers: one
// that only just pays the debt would leave a remainder at every early heartbeat, and the grant would never come.
void FairAllocator::split_share(Beamline& beamline) {
  std::vector<GateDemand*> gates;
  double total_volume_bytes = kIdleGateVolumeBytes;
  for (auto& [server_id, gate] : beamline.gates) {
    gates.push_back(&gate);
    total_volume_bytes += gate.volume_bytes;
  }
  std::ranges::sort(gates, {},
                    [](const GateDemand* gate) { return std::pair(!gate->has_waiters, gate->last_admitted); });
  double remaining_rate = beamline.paced_rate;
  for (GateDemand* gate : gates) {
    gate->rate = std::min(remaining_rate, (gate->debt_bytes + gate->waiting_bytes) / kShareLifetimeSeconds);
    remaining_rate -= gate->rate;
  }
  beamline.idle_gate_rate = remaining_rate * kIdleGateVolumeBytes / total_volume_bytes;
  for (GateDemand* gate : gates) {
    gate->rate += beamline.idle_gate_rate + remaining_rate * gate->volume_bytes / total_volume_bytes;
  }
}

void FairAllocator::add_server_shares(ServerId server_id, pb::AdmissionShares& shares) const {
  for (const auto& [name, beamline] : beamlines_) {
    if (!beamline.is_paced) continue;
    const auto gate = beamline.gates.find(server_id);
    pb::BeamlineShare& share = *shares.add_paced_beamlines();
    share.set_name(name);
    share.set_site_bytes_per_second(beamline.paced_rate);
    share.set_server_bytes_per_second(gate == beamline.gates.end() ? beamline.idle_gate_rate : gate->second.rate);
  }
}

bool FairAllocator::is_delaying(TimePoint now) const {
  return std::ranges::any_of(beamlines_,
                             [&](const auto& entry) { return entry.second.last_delayed > now - kRecentDelayWindow; });
}

void FairAllocator::fill_status(pb::BeamlineStatus& status, TimePoint now) const {
  if (division_.fair_rate != kUnlimitedRate) {
    status.set_share_bytes_per_second(division_.compute_share(
        {.weight = status.weight(), .guaranteed_rate = static_cast<double>(status.guaranteed_bytes_per_second())}));
  }
  const auto found = beamlines_.find(status.name());
  if (found == beamlines_.end()) return;
  status.set_is_throttled(found->second.last_delayed > now - kRecentDelayWindow);
}

}  // namespace paldera
