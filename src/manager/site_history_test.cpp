#include "manager/site_history.h"

#include <gtest/gtest.h>

#include <cmath>

namespace paldera {
namespace {

class HistoryRecorderTest : public testing::Test {
 protected:
  pb::SiteStatus make_status() const {
    pb::SiteStatus status;
    status.set_measured_unix_ns(now_.time_since_epoch().count());
    status.add_beamlines()->set_name("tomo");
    return status;
  }

  pb::SiteStatus read_status(const HistoryRecorder& recorder) const {
    pb::SiteStatus status = make_status();
    recorder.fill_status(status, true, now_);
    return status;
  }

  void record_samples(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kHistoryInterval;
      recorder_.add_sample(make_status());
    }
  }

  TimePoint now_ = TimePoint{} + 100000s;
  SiteHistory history_;
  HistoryRecorder recorder_{history_};
};

TEST_F(HistoryRecorderTest, CountsTheMinutesInWhichTheBacklogHasGrown) {
  std::uint64_t event_count = 1000;
  const auto record_minutes = [&](int minute_count, int events_per_sample) {
    pb::SiteStatus status;
    for (int index = 0; index < minute_count * (1min / kHistoryInterval); ++index) {
      now_ += kHistoryInterval;
      status = make_status();
      status.set_backlog_event_count(event_count += events_per_sample);
      recorder_.add_sample(status);
    }
    recorder_.fill_status(status, false, now_);
    return status.backlog_growth_minutes();
  };
  EXPECT_EQ(record_minutes(5, 0), 0U);
  EXPECT_EQ(record_minutes(12, 10), 12U);
  EXPECT_EQ(record_minutes(1, -1), 0U);
}

TEST_F(HistoryRecorderTest, StallShowsAtOnceReachesTheNextManagerAndExpiresAfterAnHour) {
  pb::WriterActivity activity;
  activity.set_beamline_name("tomo");
  activity.set_ongoing_stall_seconds(24);
  recorder_.record_activity(activity, now_);
  EXPECT_EQ(read_status(recorder_).beamlines(0).stalls().ongoing_seconds(), 24);
  record_samples(59min);

  google::protobuf::RepeatedPtrField<pb::HistorySample> samples;
  history_.export_samples(0, samples);
  SiteHistory copy;
  for (const pb::HistorySample& sample : samples) copy.add_sample(sample);
  const pb::SiteStatus status = read_status(HistoryRecorder(copy));
  EXPECT_EQ(status.beamlines(0).stalls().longest_seconds(), 24);
  EXPECT_EQ(status.beamlines(0).stalls().ongoing_seconds(), 0);
  EXPECT_EQ(status.history(0).stalls(0).beamline_name(), "");

  record_samples(2min);
  EXPECT_FALSE(read_status(recorder_).has_stalls());
  EXPECT_EQ(history_.get_samples().size(), kHistoryDuration / kHistoryInterval);
}

TEST_F(HistoryRecorderTest, CloseP99IgnoresTheSlowestPercentAndInvalidReports) {
  pb::WriterActivity activity;
  for (int index = 0; index < 1000; ++index) record_close_latency(activity, index < 10 ? 5s : Duration(20ms));
  activity.mutable_close_counts()->Resize(10000, 0);
  activity.set_close_counts(9999, 1000);
  activity.set_ended_stall_seconds(std::nan(""));
  recorder_.record_activity(activity, now_);
  const pb::SiteStatus status = read_status(recorder_);
  EXPECT_NEAR(status.close_p99_seconds(), 0.022, 0.002);
  EXPECT_FALSE(status.has_stalls());
}

}  // namespace
}  // namespace paldera
