#include "manager/admission/admission_controller.h"

#include "manager/admission/tier_levels.h"
#include "topology/map_entries.h"
#include "topology/write_refusals.h"

namespace paldera {
namespace {

// Admitted bytes that are not published after about this time are assumed to show in the levels.
constexpr Duration kInFlightTimeConstant = 500ms;
// The capabilities of this many writers fit into the remaining space.
constexpr double kGrantsPerHeadroom = 64;
// Gates report this often while the remaining space is consumed, however fast that happens.
constexpr double kReportsPerHeadroom = 32;
// While the site is throttled, neither a grant nor the unreported bytes of a gate exceed this much of a fair share.
constexpr double kGrantSeconds = 0.05;
// Between two answers of the manager, a gate admits its part of the remaining space and this much of the freeing rate.
constexpr double kWindowsPerHeadroom = 32;
constexpr double kWindowSeconds = 0.1;
constexpr double kMinForecastRate = 1e3;
// The shards' logs grow on flash until they are trimmed, which is no trend of ingest.
constexpr double kMinFlashForecastLevel = 0.1;
// Servers without writers report only at the regular interval, so they are polled while the last capacity fills.
constexpr double kPollsPerCapacityHeadroom = 8;
// Files in progress stop at this level of flash or capacity, shortly before chunk stores refuse new chunks.
constexpr double kHardLevel = 0.97;
constexpr const char* kStateRefusal = "the state directories of several servers are full; free their file systems";

// In AdmissionShares, 0 means no limit.
std::uint64_t to_byte_limit(double size_bytes) {
  return size_bytes == kUnlimitedRate ? 0 : static_cast<std::uint64_t>(std::max(1.0, size_bytes));
}

std::string describe_refusal(const TierGovernor& governor) {
  const std::string_view cause = governor.get_policy().cause;
  const std::string size = format_size(static_cast<std::uint64_t>(governor.get_usage().size_bytes));
  const double percent = 100 * governor.get_usage().level;
  if (cause == kBacklogPolicy.cause) {
    return fmt::format(
        "the replication backlog is full ({:.0f}% of the limit of {}) and the peer site is not clearing it", percent,
        size);
  }
  return fmt::format("the {} tier is full ({:.0f}% of {}){}", cause, percent, size,
                     cause == kFlashPolicy.cause ? " and is not draining" : "; delete data or add disks");
}

// The peer's report may be older than the shards' summaries.
std::uint64_t sum_unreadable_backlogs(const SiteUsage& usage) {
  std::uint64_t total_bytes = 0;
  for (const auto& [beamline_name, size_bytes] : usage.unreadable_backlog_bytes) total_bytes += size_bytes;
  return std::min(total_bytes, usage.backlog_bytes);
}

void set_refusing(pb::SiteStatus& status, std::string_view cause, std::string message) {
  status.set_admission(pb::ADMISSION_STATE_REFUSING);
  status.set_admission_cause(std::string(cause));
  status.set_admission_message(std::move(message));
}

}  // namespace

std::uint64_t get_backlog_limit(const pb::ClusterMap& map) {
  return is_primary_site(map.role()) ? map.settings().backlog_limit_bytes() : 0;
}

AdmissionController::AdmissionController(TimePoint now)
    : flash_(kFlashPolicy, now),
      capacity_(kCapacityPolicy, now),
      backlog_(kBacklogPolicy, now),
      unpublished_rate_(kInFlightTimeConstant, now),
      allocator_(now) {}

void AdmissionController::record_demands(ServerId server_id,
                                         const google::protobuf::RepeatedPtrField<pb::BeamlineDemand>& demands,
                                         TimePoint now) {
  for (const pb::BeamlineDemand& demand : demands) {
    unpublished_rate_.add_bytes(static_cast<double>(demand.admitted_bytes()), now);
    unpolled_bytes_ += static_cast<double>(demand.admitted_bytes());
    const auto size_bytes = static_cast<double>(demand.admitted_bytes() + demand.exempt_bytes());
    if (!has_too_few_servers_) {
      totals_.ingested_bytes += size_bytes;
      ingest_rates_[demand.name()].add_bytes(size_bytes, now);
    }
    if (has_decided_ || !demand.has_freeing_rates()) continue;
    flash_.set_freeing_rate(demand.freeing_rates().drain_bytes_per_second(), now);
    backlog_.set_freeing_rate(demand.freeing_rates().replication_bytes_per_second(), now);
    allocator_.adopt_pacing(demand, now);
  }
  allocator_.record_demands(server_id, demands, now);
}

bool AdmissionController::take_poll_request() {
  const TierUsage& capacity = capacity_.get_usage();
  const double threshold_bytes = std::max(0.0, 1 - capacity.level) * capacity.size_bytes / kPollsPerCapacityHeadroom;
  if (capacity.size_bytes == 0 || unpolled_bytes_ <= threshold_bytes) return false;
  unpolled_bytes_ = 0;
  return true;
}

void AdmissionController::record_published_bytes(double size_bytes, TimePoint now) {
  unpublished_rate_.add_bytes(-size_bytes, now);
}

void AdmissionController::update_decisions(const SiteUsage& usage, const pb::ClusterMap& map, TimePoint now) {
  has_decided_ = true;
  // Delaying writers does not clear what an unreadable file holds back, so that has a limit of its own.
  const std::uint64_t readable_backlog_bytes = usage.backlog_bytes - sum_unreadable_backlogs(usage);
  const auto backlog_bytes = static_cast<double>(readable_backlog_bytes);
  const auto backlog_limit = static_cast<double>(get_backlog_limit(map));
  const double in_flight_bytes = unpublished_rate_.get_bytes_per_second(now) * to_seconds(kInFlightTimeConstant);
  flash_.update_usage(usage.flash, in_flight_bytes, now);
  capacity_.update_usage(usage.capacity, in_flight_bytes, now);
  backlog_.update_usage({backlog_limit > 0 ? backlog_bytes / backlog_limit : 0, backlog_limit}, in_flight_bytes, now);
  for (std::size_t index = 0; index < trends_.size(); ++index) {
    // Open chunks leave flash when they are sealed, however fast drain is.
    const TierUsage& tier = list_governors()[index]->get_usage();
    trends_[index].add_sample((tier.level - tier.open_level) * tier.size_bytes, totals_.ingested_bytes, now);
  }
  allocator_.update_shares(find_limiting_governor().get_limit(now), map.settings(), now);

  segment_server_count_ = map.settings().data_chunk_count() + map.settings().parity_chunk_count();
  has_too_few_servers_ = usage.writable_server_count && *usage.writable_server_count < segment_server_count_;
  if (has_too_few_servers_) ingest_rates_.clear();
  common_shares_.Clear();
  is_refusing_for_state_ = usage.has_too_many_full_state_directories;
  if (is_refusing_for_state_) add_refusal("", kStateRefusal, true);
  double headroom_bytes = kUnlimitedRate;
  double window_bytes = kUnlimitedRate;
  for (const TierGovernor* governor : list_governors()) {
    const TierUsage& tier = governor->get_usage();
    if (governor->is_refusing()) {
      add_refusal("", describe_refusal(*governor),
                  governor == &backlog_ ? exceeds_hard_limit(readable_backlog_bytes, get_backlog_limit(map))
                                        : tier.level >= kHardLevel);
      common_shares_.mutable_refusals()->rbegin()->mutable_refusal()->set_is_for_backlog(governor == &backlog_);
    }
    if (tier.size_bytes == 0) continue;
    headroom_bytes = std::min(headroom_bytes, (1 - tier.level) * tier.size_bytes);
    window_bytes = std::min(window_bytes, governor->get_headroom_bytes() / kWindowsPerHeadroom +
                                              governor->get_freeing_rate(now) * kWindowSeconds);
  }
  add_unreadable_backlog_refusals(usage, get_backlog_limit(map));
  // The primary has enforced the quotas for the data that a replica receives.
  const double quota_headroom_bytes =
      map.role() == pb::SITE_ROLE_REPLICA ? kUnlimitedRate : add_quota_refusals(usage, map.settings());
  const double throttled_bytes = allocator_.get_fair_rate() * kGrantSeconds;
  common_shares_.set_max_grant_bytes(to_byte_limit(std::min(headroom_bytes / kGrantsPerHeadroom, throttled_bytes)));
  common_shares_.set_report_after_bytes(
      to_byte_limit(std::min(std::min(headroom_bytes, quota_headroom_bytes) / kReportsPerHeadroom, throttled_bytes)));
  common_shares_.set_is_flash_only_limit(std::min(capacity_.get_permitted_rate(), backlog_.get_permitted_rate()) ==
                                         kUnlimitedRate);
  common_shares_.set_is_backlog_only_limit(
      (backlog_.get_permitted_rate() != kUnlimitedRate || backlog_.is_refusing()) &&
      std::min(flash_.get_permitted_rate(), capacity_.get_permitted_rate()) == kUnlimitedRate);
  common_shares_.set_window_bytes(to_byte_limit(window_bytes));
  common_shares_.mutable_freeing_rates()->set_drain_bytes_per_second(flash_.get_freeing_rate(now));
  common_shares_.mutable_freeing_rates()->set_replication_bytes_per_second(backlog_.get_freeing_rate(now));
  common_shares_.set_flash_level(usage.flash.level);
  common_shares_.set_capacity_level(usage.capacity.level);
}

// Once the sum reaches the limit, at least one beamline has an equal share of it.
void AdmissionController::add_unreadable_backlog_refusals(const SiteUsage& usage, std::uint64_t limit_bytes) {
  const std::uint64_t total_bytes = sum_unreadable_backlogs(usage);
  if (limit_bytes == 0 || total_bytes < limit_bytes) return;
  for (const auto& [beamline_name, size_bytes] : usage.unreadable_backlog_bytes) {
    if (size_bytes < limit_bytes / usage.unreadable_backlog_bytes.size()) continue;
    add_refusal(beamline_name,
                fmt::format("the replication backlog is full (limit {}), and unreadable files of beamline {} hold back "
                            "{} of it; see `paldera status`",
                            format_size(limit_bytes), beamline_name, format_size(size_bytes)),
                exceeds_hard_limit(total_bytes, limit_bytes));
    common_shares_.mutable_refusals()->rbegin()->mutable_refusal()->set_is_for_backlog(true);
  }
}

double AdmissionController::add_quota_refusals(const SiteUsage& usage, const pb::SiteSettings& settings) {
  double headroom_bytes = kUnlimitedRate;
  for (const pb::BeamlineSettings& beamline : settings.beamlines()) {
    if (beamline.quota_bytes() == 0) continue;
    const auto get_bytes = [&](const std::map<std::string, std::uint64_t>& sizes) {
      return sizes.contains(beamline.name()) ? sizes.at(beamline.name()) : 0;
    };
    const std::uint64_t used_bytes = count_quota_bytes(get_bytes(usage.quota_used_bytes),
                                                       get_bytes(usage.quota_draft_bytes), beamline.quota_bytes());
    if (used_bytes < beamline.quota_bytes()) {
      headroom_bytes = std::min(headroom_bytes, static_cast<double>(beamline.quota_bytes() - used_bytes));
      continue;
    }
    add_refusal(beamline.name(),
                fmt::format("the quota of beamline {} is full ({} of {})", beamline.name(), format_size(used_bytes),
                            format_size(beamline.quota_bytes())),
                exceeds_hard_limit(used_bytes, beamline.quota_bytes()));
  }
  return headroom_bytes;
}

void AdmissionController::add_refusal(std::string beamline_name, std::string message, bool includes_files_in_progress) {
  pb::AdmissionRefusal& refusal = *common_shares_.add_refusals();
  refusal.mutable_refusal()->set_beamline_name(std::move(beamline_name));
  refusal.mutable_refusal()->set_message(std::move(message));
  refusal.set_includes_files_in_progress(includes_files_in_progress);
}

const TierGovernor& AdmissionController::find_limiting_governor() const {
  const TierGovernor* limiting = &flash_;
  for (const TierGovernor* governor : list_governors()) {
    if (governor->get_permitted_rate() < limiting->get_permitted_rate()) limiting = governor;
  }
  return *limiting;
}

pb::AdmissionShares AdmissionController::get_shares(ServerId server_id) const {
  pb::AdmissionShares shares = common_shares_;
  allocator_.add_server_shares(server_id, shares);
  return shares;
}

void AdmissionController::fill_status(pb::SiteStatus& status, TimePoint now) const {
  const TierGovernor& limiting = find_limiting_governor();
  const bool is_limited = limiting.get_permitted_rate() != kUnlimitedRate;
  if (is_limited) status.set_permitted_bytes_per_second(limiting.get_permitted_rate());
  if (allocator_.is_delaying(now) || (is_limited && limiting.get_usage().level >= limiting.get_policy().setpoint)) {
    status.set_admission(pb::ADMISSION_STATE_THROTTLED);
    status.set_admission_cause(std::string(limiting.get_policy().cause));
  }
  for (const pb::AdmissionRefusal& refusal : common_shares_.refusals()) {
    if (!refusal.refusal().is_for_backlog() || refusal.refusal().beamline_name().empty()) continue;
    // Every key can read this message, so it names no beamline.
    set_refusing(status, kUnreadableBacklogCause,
                 "the replication backlog is full for the beamlines whose unreadable files hold it back");
  }
  for (const TierGovernor* governor : list_governors()) {
    if (!governor->is_refusing()) continue;
    set_refusing(status, governor->get_policy().cause, describe_refusal(*governor));
    break;
  }
  if (is_refusing_for_state_) set_refusing(status, "state", kStateRefusal);
  // The shards enforce these two. Writers wait for servers until their timeout, so a short outage fails no file.
  const auto up_count = std::ranges::count_if(status.servers(), [](const pb::ServerStatus& server) {
    return server.state() != pb::SERVER_STATE_DOWN && server.mode() != pb::SERVER_MODE_EVACUATING &&
           (!server.has_load() || has_chunk_devices(server.load()));
  });
  if (std::cmp_less(up_count, segment_server_count_)) {
    set_refusing(
        status, "servers",
        fmt::format("a write needs {} servers, but only {} are up and accept chunks", segment_server_count_, up_count));
  }
  if (status.role() == pb::SITE_ROLE_FENCED) {
    set_refusing(status, "fenced", "this site was declared lost and accepts no writes; write to the promoted site");
  }
  if (status.role() == pb::SITE_ROLE_SWITCHING) {
    set_refusing(status, "switching",
                 "this site is handing the primary role to its peer; `paldera admin switch-roles` completes that, "
                 "and `paldera admin cancel-switch` ends it");
  }
  for (pb::BeamlineStatus& beamline : *status.mutable_beamlines()) allocator_.fill_status(beamline, now);
  fill_forecasts(status, now);
}

void AdmissionController::fill_tier_forecast(pb::SiteStatus& status, const TierGovernor& governor,
                                             double fill_bytes_per_second) const {
  const TierUsage& tier = governor.get_usage();
  if (&governor == &flash_ && tier.level - tier.open_level < kMinFlashForecastLevel) return;
  const auto get_seconds_until = [&](double level) {
    return std::max(0.0, level - tier.level) * tier.size_bytes / fill_bytes_per_second;
  };
  // While drain runs, throttling holds the flash level at its setpoint.
  const bool is_held = governor.get_permitted_rate() != kUnlimitedRate && status.drain_bytes_per_second() > 0 &&
                       status.admission() == pb::ADMISSION_STATE_THROTTLED;
  if (&governor == &flash_ && !is_held) status.set_seconds_until_flash_full(get_seconds_until(1));
  if (&governor == &capacity_) status.set_seconds_until_capacity_full(get_seconds_until(1));
  if (&governor == &backlog_) status.set_seconds_until_backlog_full(get_seconds_until(1));
  // The permitted rate reaches the offered rate shortly before the setpoint.
  const double seconds = get_seconds_until(governor.get_policy().setpoint);
  if (status.has_seconds_until_throttling() && status.seconds_until_throttling() <= seconds) return;
  status.set_seconds_until_throttling(seconds);
  status.set_throttling_forecast_cause(std::string(governor.get_policy().cause));
}

void AdmissionController::fill_forecasts(pb::SiteStatus& status, TimePoint now) const {
  double ingest_rate = 0;
  for (const auto& [name, meter] : ingest_rates_) ingest_rate += meter.get_bytes_per_second(now);
  for (pb::BeamlineStatus& beamline : *status.mutable_beamlines()) {
    const auto found = ingest_rates_.find(beamline.name());
    if (found != ingest_rates_.end()) beamline.set_admitted_bytes_per_second(found->second.get_bytes_per_second(now));
  }
  status.set_ingest_bytes_per_second(std::floor(ingest_rate));
  status.set_drain_bytes_per_second(std::floor(flash_.get_freeing_rate(now)));
  status.set_replication_bytes_per_second(std::floor(backlog_.get_freeing_rate(now)));

  status.set_capacity_committed_fraction(std::min(1.0, capacity_.get_usage().level));
  if (status.admission() != pb::ADMISSION_STATE_OPEN) status.set_seconds_until_throttling(0);
  for (std::size_t index = 0; index < trends_.size(); ++index) {
    const std::optional<double> fill_rate = trends_[index].get_fill_bytes_per_second();
    if (fill_rate >= kMinForecastRate) fill_tier_forecast(status, *list_governors()[index], *fill_rate);
  }

  const double clearing_rate = backlog_.get_freeing_rate(now) - ingest_rate;
  if (status.backlog_bytes() == 0) {
    if (status.shards_available() == status.shards_total()) status.set_seconds_until_backlog_cleared(0);
  } else if (clearing_rate >= kMinForecastRate) {
    status.set_seconds_until_backlog_cleared(static_cast<double>(status.backlog_bytes()) / clearing_rate);
  }
}

}  // namespace paldera
