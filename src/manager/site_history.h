#pragma once

#include <deque>
#include <map>

#include "base/units.h"
#include "proto/admin.pb.h"
#include "topology/writer_activity.h"

namespace paldera {

inline constexpr Duration kHistoryDuration = 3600s;
inline constexpr Duration kHistoryInterval = 10s;

// The samples of the last hour. Every server keeps a copy, so that the next manager continues it.
class SiteHistory {
 public:
  // Ignores a sample that is not newer than the last one.
  void add_sample(pb::HistorySample sample);
  const std::deque<pb::HistorySample>& get_samples() const { return samples_; }
  // 0 without samples.
  std::int64_t get_end_unix_ns() const { return samples_.empty() ? 0 : samples_.back().end_unix_ns(); }
  void export_samples(std::int64_t after_unix_ns, google::protobuf::RepeatedPtrField<pb::HistorySample>& target) const;

 private:
  std::deque<pb::HistorySample> samples_;
};

// Extends the history during one term of the manager, and derives the parts of the status that look back. No I/O.
class HistoryRecorder {
 public:
  explicit HistoryRecorder(SiteHistory& history);

  void record_activity(const pb::WriterActivity& activity, TimePoint now);
  // A contact without a backlog keeps the last known one.
  void record_peer_contact(const pb::PeerContact& contact);
  // Ends the present interval with the levels and rates of `status`.
  void add_sample(const pb::SiteStatus& status);
  // `status` must have its time of measurement, its rates and its beamlines.
  void fill_status(pb::SiteStatus& status, bool includes_history, TimePoint now) const;

 private:
  struct OngoingStall {
    double seconds = 0;
    TimePoint report_time;
  };

  pb::HistorySample make_sample(const pb::SiteStatus& status) const;

  SiteHistory& history_;
  WriterActivities interval_activities_;
  std::map<std::string, OngoingStall> ongoing_stalls_;
  pb::PeerContact peer_contact_;
};

}  // namespace paldera
