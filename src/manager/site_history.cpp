#include "manager/site_history.h"

#include <algorithm>

namespace paldera {
namespace {

// A stalled writer reports every 2 s. One that stops reporting has failed or ended.
constexpr Duration kOngoingStallLifetime = 5s;

void add_stall(pb::StallSummary& summary, double seconds, std::int64_t unix_ns) {
  summary.set_longest_seconds(std::max(summary.longest_seconds(), seconds));
  summary.set_last_unix_ns(unix_ns);
}

std::uint32_t count_backlog_growth_minutes(const SiteHistory& history, const pb::SiteStatus& status) {
  std::uint32_t minute_count = 0;
  std::uint64_t later_event_count = status.backlog_event_count();
  std::int64_t later_unix_ns = status.measured_unix_ns();
  const auto& samples = history.get_samples();
  for (auto sample = samples.rbegin(); sample != samples.rend(); ++sample) {
    if (Duration(later_unix_ns - sample->end_unix_ns()) < 1min) continue;
    if (sample->backlog_event_count() >= later_event_count) break;
    ++minute_count;
    later_event_count = sample->backlog_event_count();
    later_unix_ns = sample->end_unix_ns();
  }
  return minute_count;
}

}  // namespace

void SiteHistory::add_sample(pb::HistorySample sample) {
  if (sample.end_unix_ns() <= get_end_unix_ns()) return;
  samples_.push_back(std::move(sample));
  while (samples_.front().end_unix_ns() <= get_end_unix_ns() - kHistoryDuration.count()) samples_.pop_front();
}

void SiteHistory::export_samples(std::int64_t after_unix_ns,
                                 google::protobuf::RepeatedPtrField<pb::HistorySample>& target) const {
  target.Add(std::ranges::upper_bound(samples_, after_unix_ns, {}, &pb::HistorySample::end_unix_ns), samples_.end());
}

HistoryRecorder::HistoryRecorder(SiteHistory& history) : history_(history) {
  if (!history.get_samples().empty()) peer_contact_ = history.get_samples().back().peer_contact();
}

void HistoryRecorder::record_activity(const pb::WriterActivity& activity, TimePoint now) {
  merge_activity(interval_activities_[activity.beamline_name()], activity);
  if (activity.ongoing_stall_seconds() > activity.ended_stall_seconds()) {
    ongoing_stalls_[activity.beamline_name()] = {activity.ongoing_stall_seconds(), now};
  } else if (activity.ended_stall_seconds() > 0) {
    ongoing_stalls_.erase(activity.beamline_name());
  }
}

void HistoryRecorder::record_peer_contact(const pb::PeerContact& contact) {
  peer_contact_.set_unix_ns(contact.unix_ns());
  if (!contact.has_backlog()) return;
  *peer_contact_.mutable_backlog() = contact.backlog();
  peer_contact_.set_backlog_unix_ns(contact.unix_ns());
}

pb::HistorySample HistoryRecorder::make_sample(const pb::SiteStatus& status) const {
  pb::HistorySample sample;
  sample.set_end_unix_ns(status.measured_unix_ns());
  sample.set_ingest_bytes_per_second(static_cast<float>(status.ingest_bytes_per_second()));
  sample.set_drain_bytes_per_second(static_cast<float>(status.drain_bytes_per_second()));
  sample.set_replication_bytes_per_second(static_cast<float>(status.replication_bytes_per_second()));
  sample.set_flash_used_fraction(static_cast<float>(status.flash_used_fraction()));
  sample.set_last_rebuild_end_unix_ns(status.last_rebuild_end_unix_ns());
  sample.set_is_replication_idle(status.backlog_bytes() > 0 && status.replication_bytes_per_second() == 0);
  sample.set_backlog_event_count(status.backlog_event_count());
  if (peer_contact_.unix_ns() != 0) *sample.mutable_peer_contact() = peer_contact_;
  pb::WriterActivity total;
  for (const auto& [name, activity] : interval_activities_) {
    merge_activity(total, activity);
    const double stall_seconds = std::max(activity.ended_stall_seconds(), activity.ongoing_stall_seconds());
    if (stall_seconds == 0) continue;
    pb::BeamlineStall& stall = *sample.add_stalls();
    stall.set_beamline_name(name);
    stall.set_seconds(stall_seconds);
  }
  if (const auto seconds = compute_close_p99_seconds(total)) sample.set_close_p99_seconds(static_cast<float>(*seconds));
  return sample;
}

void HistoryRecorder::add_sample(const pb::SiteStatus& status) {
  history_.add_sample(make_sample(status));
  interval_activities_.clear();
}

void HistoryRecorder::fill_status(pb::SiteStatus& status, bool includes_history, TimePoint now) const {
  std::map<std::string, pb::StallSummary> stalls;
  std::int64_t rebuild_end_ns = 0;
  const auto add_sample = [&](const pb::HistorySample& sample) {
    const Duration age(status.measured_unix_ns() - sample.end_unix_ns());
    if (age >= kHistoryDuration) return;
    for (const pb::BeamlineStall& stall : sample.stalls()) {
      add_stall(stalls[stall.beamline_name()], stall.seconds(), sample.end_unix_ns());
      add_stall(*status.mutable_stalls(), stall.seconds(), sample.end_unix_ns());
    }
    if (sample.has_close_p99_seconds() && age < 2 * kHistoryInterval) {
      status.set_close_p99_seconds(std::max<double>(status.close_p99_seconds(), sample.close_p99_seconds()));
    }
    rebuild_end_ns = std::max(rebuild_end_ns, sample.last_rebuild_end_unix_ns());
    if (!sample.is_replication_idle()) {
      status.clear_replication_idle_seconds();
    } else if (status.replication_idle_seconds() == 0) {
      status.set_replication_idle_seconds(to_seconds(age));
    }
    if (!includes_history) return;
    pb::HistorySample& copy = *status.add_history() = sample;
    copy.clear_peer_contact();
    for (pb::BeamlineStall& stall : *copy.mutable_stalls()) stall.clear_beamline_name();
  };
  std::ranges::for_each(history_.get_samples(), add_sample);
  add_sample(make_sample(status));
  status.set_backlog_growth_minutes(count_backlog_growth_minutes(history_, status));
  const bool is_rebuild_recent = Duration(status.measured_unix_ns() - rebuild_end_ns) < kHistoryDuration;
  status.set_last_rebuild_end_unix_ns(is_rebuild_recent ? rebuild_end_ns : 0);

  for (const auto& [name, stall] : ongoing_stalls_) {
    if (now - stall.report_time > kOngoingStallLifetime) continue;
    stalls[name].set_ongoing_seconds(stall.seconds);
    status.mutable_stalls()->set_ongoing_seconds(std::max(status.stalls().ongoing_seconds(), stall.seconds));
  }
  for (pb::BeamlineStatus& beamline : *status.mutable_beamlines()) {
    if (const auto found = stalls.find(beamline.name()); found != stalls.end())
      *beamline.mutable_stalls() = found->second;
  }
  if (status.has_peer() && peer_contact_.unix_ns() != 0) *status.mutable_peer()->mutable_last_contact() = peer_contact_;
}

}  // namespace paldera
