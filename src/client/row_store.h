#pragma once

#include <map>

#include "client/segment_writer.h"
#include "client/wan_window.h"

namespace paldera {

class DatasetAppender;

// Stores the rows of all files of one client. It has state only for datasets that are being written.
class RowStore {
 public:
  explicit RowStore(SiteConnection& site);
  ~RowStore();

  // Calls row->on_change once the row is durable on k+m servers, or has failed permanently.
  void store_row(const std::string& dataset_path, const std::shared_ptr<PendingRow>& row);
  // Stores a row again after its shard has refused the commit with `error`.
  void rewrite_row(const std::string& dataset_path, const std::shared_ptr<PendingRow>& row, const Error& error);
  // Retires every segment and waits, briefly, until they are released.
  Task<void> release_segments();

 private:
  friend class DatasetAppender;

  DatasetAppender& get_dataset_appender(const std::string& dataset_path);
  Task<void> enqueue_remote_row(std::string dataset_path, std::weak_ptr<PendingRow> weak_row, std::uint64_t wire_bytes);
  pb::OpenSegment::Request make_open_request(const std::string& dataset_path, std::uint64_t minimum_length,
                                             std::uint64_t requested_length);
  Task<Result<std::shared_ptr<SegmentWriter>>> open_segment(pb::OpenSegment::Request request, Deadline deadline,
                                                            Duration& admission_delay);
  // Logs at most a few stalls a second, because throttling can delay thousands of datasets at once.
  void log_stall(const std::string& dataset_path, std::string_view verb, const std::optional<std::string>& description);

  SiteConnection& site_;
  ChunkServerHealth health_;
  RewritePolicy rewrite_policy_;
  WanWindow wan_window_;
  AppendWindow append_window_;
  TimePoint next_stall_log_time_{};
  std::map<std::string, TimePoint> progress_times_;  // By beamline.
  std::map<std::string, std::unique_ptr<DatasetAppender>> datasets_;
  TaskGroup segment_tasks_;
  TaskGroup dataset_tasks_;
  TaskGroup window_tasks_;
};

}  // namespace paldera
