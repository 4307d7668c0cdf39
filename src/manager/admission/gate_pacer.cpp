#include "manager/admission/gate_pacer.h"

namespace paldera {
namespace {

constexpr Duration kOffsetTimeConstant = 2s;
constexpr Duration kFullPollInterval = 2ms;
constexpr Duration kPacedPollInterval = 10ms;
constexpr double kTokenBucketSeconds = 0.25;
constexpr Duration kIdleBeamlineTimeout = 1s;
// A row that takes longer than this at the beamline's share is granted in parts.
constexpr double kMaxGrantSeconds = 0.25;
constexpr double kMinPartBytes = 2.0 * kKiB;
// Without a manager, demand can move to a gate that has almost no share. It then uses this part of the site's.
constexpr Duration kStaleSharesAge = 1s;
constexpr double kStaleShareFraction = 0.25;
// After two missed heartbeats, a beamline gets that part of this much time in one grant, without waiting for its debt.
constexpr Duration kUnmanagedGrantInterval = 500ms;
// A manager that takes longer to answer is not awaited, so its loss stalls nobody.
constexpr Duration kMaxWindowWait = 50ms;
// Older shares are of no use to a new manager.
constexpr Duration kMaxRecentSharesAge = 30s;
// Without a manager to decide, a tier that stays full for this long causes a refusal.
constexpr Duration kUnmanagedFullTimeout = 30s;

// Grants pause at these levels. They lie above the refusal levels, so a pause ends in either progress or a refusal.
constexpr double kFlashPauseLevel = 0.88;
constexpr double kCapacityPauseLevel = 0.96;
constexpr double kFileInProgressHeadroom = 0.03;
constexpr double kPriorityHeadroom = 0.06;

double compute_max_grant_bytes(const pb::BeamlineShare& share, double seconds) {
  return std::max(kMinPartBytes, seconds * share.site_bytes_per_second());
}

}  // namespace

void GatePacer::LevelEstimator::add_sample(double site_level, TierSpace local_space, Duration interval) {
  site_level_ = site_level;
  if (local_space.total_bytes == 0) {
    offset_.reset();
    return;
  }
  const double difference = site_level - local_space.get_level();
  const double gain = std::min(1.0, to_seconds(interval) / to_seconds(kOffsetTimeConstant));
  offset_ = offset_ ? *offset_ + gain * (difference - *offset_) : difference;
}

double GatePacer::LevelEstimator::estimate_level(TierSpace local_space) const {
  return offset_ && local_space.total_bytes != 0 ? local_space.get_level() + *offset_ : site_level_;
}

void GatePacer::update_shares(pb::AdmissionShares shares, const pb::ServerLoad& load, TimePoint now) {
  flash_level_.add_sample(shares.flash_level(), get_flash_space(load), now - shares_time_);
  capacity_level_.add_sample(shares.capacity_level(), get_capacity_space(load), now - shares_time_);
  for (auto& [name, beamline] : beamlines_) {
    refill_tokens(beamline, now);
    if (std::ranges::count(shares.paced_beamlines(), name, &pb::BeamlineShare::name) == 0) beamline.share.reset();
  }
  for (const pb::BeamlineShare& share : shares.paced_beamlines()) {
    Beamline& beamline = beamlines_[share.name()];
    // Pacing begins with a debt. Otherwise every gate would add one more grant to the burst.
    if (!beamline.share) beamline.token_bytes = -static_cast<double>(beamline.last_grant_bytes);
    // A grant that was sized for a higher share would cause a stall. The manager still charges it to the beamline.
    if (!beamline.share || beamline.was_last_request_divisible) {
      beamline.token_bytes = std::max(beamline.token_bytes, -1.5 * compute_max_grant_bytes(share, kMaxGrantSeconds));
    }
    beamline.share = share;
    beamline.refill_time = now;
  }
  auto start_times = std::exchange(refusal_start_times_, {});
  for (const pb::AdmissionRefusal& refusal : shares.refusals()) {
    refusal_start_times_.insert(*start_times.try_emplace(refusal.refusal().beamline_name(), now).first);
  }
  shares_ = std::move(shares);
  shares_time_ = now;
  unanswered_bytes_ = 0;
  window_full_time_.reset();
}

bool GatePacer::is_window_full() const {
  return shares_.window_bytes() != 0 && unreported_bytes_ + unanswered_bytes_ >= shares_.window_bytes();
}

std::vector<pb::WriteRefusal> GatePacer::list_refusals(TimePoint start_time) const {
  std::vector<pb::WriteRefusal> refusals;
  for (const pb::AdmissionRefusal& refusal : shares_.refusals()) {
    if (refusal_start_times_.at(refusal.refusal().beamline_name()) <= start_time) refusals.push_back(refusal.refusal());
  }
  return refusals;
}

Result<GrantDecision> GatePacer::decide_grant(const GrantRequest& request, const pb::ServerLoad& load, TimePoint now) {
  Beamline& beamline = beamlines_[request.beamline_name];
  const pb::AdmissionRefusal* refusal = find_refusal(request);
  const bool has_priority = refusal != nullptr || may_use_headroom(beamline, now);
  const std::optional<std::string_view> full_tier = find_full_tier(request, load, has_priority);
  if (refusal != nullptr && (request.starts_file || refusal->includes_files_in_progress() ||
                             (full_tier && refusal->refusal().beamline_name().empty()))) {
    return Error{ErrorCode::kFull, refusal->refusal().message()};
  }
  if (full_tier) {
    if (!full_since_) full_since_ = now;
    if (now - std::max(*full_since_, shares_time_) > kUnmanagedFullTimeout) {
      return make_error(ErrorCode::kFull, "the {} tier is full", *full_tier);
    }
    beamline.was_delayed = true;
    return GrantDecision{.retry_time = now + kFullPollInterval};
  }
  full_since_.reset();
  if (request.is_staged && shares_.is_backlog_only_limit()) {
    beamline.exempt_bytes += static_cast<std::int64_t>(request.requested_bytes);
    return GrantDecision{request.requested_bytes};
  }

  refill_tokens(beamline, now);
  const bool is_grant_overdue = request.kind != GrantKind::kWholeRow &&
                                now - std::max(shares_time_, beamline.last_grant_time) >= kUnmanagedGrantInterval;
  if (is_grant_overdue ||
      (shares_.is_flash_only_limit() && flash_level_.estimate_level(get_flash_space(load)) < kFlashPolicy.watermark)) {
    beamline.token_bytes = std::max(0.0, beamline.token_bytes);
  }
  if (beamline.token_bytes >= 0) {
    // This holds for unpaced beamlines too: in a sudden fill, most are unpaced only because no report has named them.
    if (is_window_full()) {
      if (!window_full_time_) window_full_time_ = now;
      if (now - *window_full_time_ < kMaxWindowWait) return GrantDecision{.retry_time = now + kFullPollInterval};
    }
    return GrantDecision{grant_bytes(request, beamline, now)};
  }
  beamline.was_delayed = true;
  if (!beamline.has_reported_waiters) has_unreported_waiter_ = true;
  const double wait_seconds =
      std::min(-beamline.token_bytes / get_refill_rate(beamline, now), to_seconds(kPacedPollInterval));
  return GrantDecision{.retry_time = now + from_seconds(wait_seconds) + 1us};
}

// The pause stops writers that the manager has not slowed yet. It is not needed for a beamline that stays within its
// share while others are paced, nor for one that is paced below the drain rate because the manager sees the same level.
bool GatePacer::may_use_headroom(const Beamline& beamline, TimePoint now) const {
  if (!beamline.share) return !shares_.paced_beamlines().empty();
  return shares_.flash_level() >= kFlashPolicy.refusal_level && now - shares_time_ <= kStaleSharesAge;
}

const pb::AdmissionRefusal* GatePacer::find_refusal(const GrantRequest& request) const {
  const pb::AdmissionRefusal* found = nullptr;
  for (const pb::AdmissionRefusal& refusal : shares_.refusals()) {
    const std::string& name = refusal.refusal().beamline_name();
    if (!name.empty() && name != request.beamline_name) continue;
    if (request.is_staged && refusal.refusal().is_for_backlog()) continue;
    if (found == nullptr || refusal.includes_files_in_progress()) found = &refusal;
  }
  return found;
}

std::optional<std::string_view> GatePacer::find_full_tier(const GrantRequest& request, const pb::ServerLoad& load,
                                                          bool has_priority) const {
  const double headroom = request.starts_file ? 0 : kFileInProgressHeadroom;
  if (capacity_level_.estimate_level(get_capacity_space(load)) >= kCapacityPauseLevel + headroom) {
    return kCapacityPolicy.cause;
  }
  if (flash_level_.estimate_level(get_flash_space(load)) >=
      kFlashPauseLevel + headroom + (has_priority ? kPriorityHeadroom : 0)) {
    return kFlashPolicy.cause;
  }
  return std::nullopt;
}

double GatePacer::get_refill_rate(const Beamline& beamline, TimePoint now) const {
  const double stale_rate =
      now - shares_time_ > kStaleSharesAge ? kStaleShareFraction * beamline.share->site_bytes_per_second() : 0;
  return std::max({beamline.share->server_bytes_per_second(), stale_rate, 1.0});
}

void GatePacer::refill_tokens(Beamline& beamline, TimePoint now) const {
  const Duration interval = now - std::exchange(beamline.refill_time, now);
  if (!beamline.share) {
    beamline.token_bytes = 0;
    return;
  }
  const double rate = get_refill_rate(beamline, now);
  beamline.token_bytes = std::min(beamline.token_bytes + rate * to_seconds(interval), rate * kTokenBucketSeconds);
}

std::uint64_t GatePacer::compute_grant_size(const GrantRequest& request, const Beamline& beamline,
                                            TimePoint now) const {
  std::uint64_t size_bytes = request.requested_bytes;
  if (shares_.max_grant_bytes() != 0) size_bytes = std::min(size_bytes, shares_.max_grant_bytes());
  if (beamline.share) {
    const double seconds = now - shares_time_ >= kUnmanagedGrantInterval
                               ? kStaleShareFraction * to_seconds(kUnmanagedGrantInterval)
                               : kMaxGrantSeconds;
    const auto max_bytes = static_cast<std::uint64_t>(compute_max_grant_bytes(*beamline.share, seconds));
    const std::uint64_t part_count = divide_rounding_up(request.minimum_bytes, max_bytes);
    if (part_count > 1 && request.kind != GrantKind::kWholeRow) return request.minimum_bytes / part_count;
    size_bytes = std::min(size_bytes, max_bytes);
  }
  return std::max(size_bytes, request.minimum_bytes);
}

std::uint64_t GatePacer::grant_bytes(const GrantRequest& request, Beamline& beamline, TimePoint now) {
  const std::uint64_t size_bytes = compute_grant_size(request, beamline, now);
  beamline.was_last_request_divisible = request.kind != GrantKind::kWholeRow;
  beamline.is_last_grant_partial = size_bytes < request.minimum_bytes;
  if (beamline.share) beamline.token_bytes -= static_cast<double>(size_bytes);
  beamline.admitted_bytes += static_cast<std::int64_t>(size_bytes);
  beamline.last_grant_bytes = size_bytes;
  beamline.last_grant_time = now;
  unreported_bytes_ += size_bytes;
  return size_bytes;
}

void GatePacer::return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) {
  Beamline& beamline = beamlines_[beamline_name];
  if (is_staged && shares_.is_backlog_only_limit()) {
    beamline.exempt_bytes -= static_cast<std::int64_t>(size_bytes);
    return;
  }
  if (beamline.share) beamline.token_bytes += static_cast<double>(size_bytes);
  beamline.admitted_bytes -= static_cast<std::int64_t>(size_bytes);
}

void GatePacer::add_waiting_bytes(const std::string& beamline_name, std::int64_t size_bytes) {
  beamlines_[beamline_name].waiting_bytes += size_bytes;
}

void GatePacer::take_demands(google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands, TimePoint now) {
  for (auto& [name, beamline] : beamlines_) {
    refill_tokens(beamline, now);
    const auto debt_bytes = static_cast<std::uint64_t>(std::max(0.0, -beamline.token_bytes));
    beamline.has_reported_waiters = beamline.waiting_bytes != 0;
    if (beamline.admitted_bytes == 0 && beamline.exempt_bytes == 0 && debt_bytes == 0 && beamline.waiting_bytes == 0 &&
        !beamline.was_delayed) {
      continue;
    }
    pb::BeamlineDemand& demand = *demands.Add();
    demand.set_name(name);
    demand.set_admitted_bytes(std::exchange(beamline.admitted_bytes, 0));
    demand.set_exempt_bytes(std::exchange(beamline.exempt_bytes, 0));
    demand.set_debt_bytes(debt_bytes);
    demand.set_waiting_bytes(beamline.waiting_bytes);
    demand.set_has_partial_row(beamline.is_last_grant_partial);
    demand.set_was_delayed(std::exchange(beamline.was_delayed, false));
    if (shares_.has_freeing_rates() && now - shares_time_ <= kMaxRecentSharesAge) {
      *demand.mutable_freeing_rates() = shares_.freeing_rates();
      demand.set_is_paced(beamline.share.has_value());
    }
  }
  std::erase_if(beamlines_, [&](const auto& entry) {
    return !entry.second.share && entry.second.waiting_bytes == 0 &&
           now - entry.second.last_grant_time > kIdleBeamlineTimeout;
  });
  unanswered_bytes_ += std::exchange(unreported_bytes_, 0);
  has_unreported_waiter_ = false;
}

bool GatePacer::is_report_due() const {
  return has_unreported_waiter_ || (unreported_bytes_ != 0 && is_window_full()) ||
         (shares_.report_after_bytes() != 0 && unreported_bytes_ >= shares_.report_after_bytes());
}

}  // namespace paldera
