#include "client/activity_reporter.h"

#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr Duration kReportInterval = 2s;
constexpr Duration kLastReportTimeout = 50ms;

}  // namespace

void BeamlineActivity::begin_wait(TimePoint now) {
  if (waiting_file_count_++ == 0) wait_start_time_ = now;
}

void BeamlineActivity::end_wait(TimePoint now) {
  if (waiting_file_count_ == 1) record_progress(now);
  --waiting_file_count_;
}

void BeamlineActivity::record_progress(TimePoint now) {
  const Duration wait_duration = now - std::exchange(wait_start_time_, now);
  if (waiting_file_count_ == 0 || wait_duration < kMinReportedStall) return;
  activity_.set_ended_stall_seconds(std::max(activity_.ended_stall_seconds(), to_seconds(wait_duration)));
}

std::optional<pb::WriterActivity> BeamlineActivity::take_report(TimePoint now) {
  if (waiting_file_count_ > 0 && now - wait_start_time_ >= kMinReportedStall) {
    activity_.set_ongoing_stall_seconds(to_seconds(now - wait_start_time_));
  }
  if (activity_.ByteSizeLong() == 0) return std::nullopt;
  return std::exchange(activity_, {});
}

ActivityReporter::ActivityReporter(SiteConnection& site) : site_(site) { tasks_.spawn_task(run_report_loop()); }

std::shared_ptr<BeamlineActivity> ActivityReporter::track_dataset(std::string_view dataset_path) {
  const std::string_view name = get_beamline_name(dataset_path);
  if (const auto found = beamlines_.find(name); found != beamlines_.end()) return found->second;
  const auto activity = beamlines_.emplace(name, std::make_shared<BeamlineActivity>()).first->second;
  beamline_added_.notify_all();
  return activity;
}

Task<void> ActivityReporter::run_report_loop() {
  Clock& clock = site_.get_clock();
  while (true) {
    while (beamlines_.empty() && unsent_.empty()) co_await beamline_added_.wait();
    co_await clock.sleep_for(kReportInterval);
    collect_reports();
    co_await send_reports(clock.get_deadline(kReportInterval));
  }
}

Task<void> ActivityReporter::send_last_report() {
  collect_reports();
  const bool has_stall =
      std::ranges::any_of(unsent_, [](const auto& entry) { return entry.second.ended_stall_seconds() > 0; });
  return send_reports(site_.get_clock().get_deadline(has_stall ? kReportInterval : kLastReportTimeout));
}

void ActivityReporter::collect_reports() {
  // No beamline waits for the writes of compaction and replication.
  const bool is_user_client =
      !site_.get_options().is_relocation && !is_read_only_site(site_.get_view().get_map().role());
  for (const auto& [name, activity] : beamlines_) {
    std::optional<pb::WriterActivity> report = activity->take_report(site_.get_clock().get_time());
    if (!report || !is_user_client) continue;
    report->set_beamline_name(name);
    merge_activity(unsent_[name], *report);
  }
  std::erase_if(beamlines_, [](const auto& entry) { return entry.second.use_count() == 1; });
}

Task<void> ActivityReporter::send_reports(Deadline deadline) {
  if (unsent_.empty()) co_return;
  pb::ReportWriterActivity::Request request;
  for (auto& [name, activity] : std::exchange(unsent_, {})) *request.add_beamlines() = std::move(activity);
  const auto reply = co_await run_with_deadline(
      site_.get_clock(), deadline,
      site_.call_any_server(get_method_id<pb::ReportWriterActivity>(), request.SerializeAsString()));
  if (reply.is_ok() || !is_transient(reply.get_error().code)) co_return;
  for (pb::WriterActivity& activity : *request.mutable_beamlines()) {
    // If it continues, the next report has its longer duration.
    activity.clear_ongoing_stall_seconds();
    merge_activity(unsent_[activity.beamline_name()], activity);
  }
}

}  // namespace paldera
