#pragma once

#include <map>
#include <memory>
#include <string>

#include "client/site_connection.h"
#include "topology/writer_activity.h"

namespace paldera {

// The stalls and close latencies of one client's files in one beamline.
class BeamlineActivity {
 public:
  // Between these two calls, a file has rows or a commit that are not durable yet.
  void begin_wait(TimePoint now);
  void end_wait(TimePoint now);
  void record_progress(TimePoint now);
  void record_close(Duration latency) { record_close_latency(activity_, latency); }
  // Returns nothing if there is nothing to report.
  std::optional<pb::WriterActivity> take_report(TimePoint now);

 private:
  pb::WriterActivity activity_;
  std::size_t waiting_file_count_ = 0;
  TimePoint wait_start_time_;
};

// Tells the site's status what only a writer can measure. It sends nothing while no file is open.
class ActivityReporter {
 public:
  explicit ActivityReporter(SiteConnection& site);

  std::shared_ptr<BeamlineActivity> track_dataset(std::string_view dataset_path);
  // Before the client ends. It waits only briefly unless there is a stall to report.
  Task<void> send_last_report();

 private:
  Task<void> run_report_loop();
  void collect_reports();
  Task<void> send_reports(Deadline deadline);

  SiteConnection& site_;
  std::map<std::string, std::shared_ptr<BeamlineActivity>, std::less<>> beamlines_;
  WriterActivities unsent_;
  Condition beamline_added_;
  TaskGroup tasks_;
};

}  // namespace paldera
