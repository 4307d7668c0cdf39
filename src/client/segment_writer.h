#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/semaphore.h"
#include "client/append_window.h"
#include "client/chunk_server_health.h"
#include "client/rewrite_policy.h"
#include "client/site_connection.h"
#include "erasure/row_layout.h"

namespace paldera {

class SegmentWriter;

// An encoded row, from its submission until its extent is committed. Its file owns it, and abandons it by destroying
// it.
struct PendingRow {
  ~PendingRow();

  bool is_stored() const { return segment != nullptr; }

  EncodedRow encoded;
  std::uint64_t file_offset = 0;
  Semaphore::Permit memory_permit;
  FairBudget::Permit shared_permit;
  std::shared_ptr<void> wan_permit;  // Its share of a WanWindow, until it is stored.
  // Called when the row or a part of it is stored, and when `status` becomes an error.
  std::function<void(PendingRow&)> on_change;
  std::uint64_t unreported_bytes = 0;
  std::uint64_t stored_part_bytes = 0;  // Of unreported_bytes, while the row is appended in parts.
  bool continues_file = false;  // Its file already has durable rows, so a refusal would come in the middle of it.

  // Set once all k+m chunks of this segment have acknowledged the row.
  SegmentWriter* segment = nullptr;
  std::uint64_t chunk_offset = 0;
  TimePoint store_time;

  // Every segment that the row was sent to. None is released while the row exists, so any attempt may still commit.
  std::vector<std::shared_ptr<SegmentWriter>> attempted_segments;
  bool is_queued = false;
  std::optional<TimePoint> submission_time;
  std::uint32_t failure_count = 0;
  TimePoint first_failure_time;
  Status status;
};

using RowList = std::vector<std::shared_ptr<PendingRow>>;

// Appends to one open segment that this client holds, and gives it back when it is retired and unused.
class SegmentWriter : public std::enable_shared_from_this<SegmentWriter> {
 public:
  struct Callbacks {
    std::function<void(bool is_acknowledged)> on_append_end;
    // The row must be written to another segment.
    std::function<void(const std::shared_ptr<PendingRow>&, const Error&)> on_row_failure;
    // Whether rows of the dataset wait for the AppendWindow.
    std::function<bool()> has_waiting_rows;
  };

  SegmentWriter(SiteConnection& site, ChunkServerHealth& health, RewritePolicy& rewrite_policy, AppendWindow& window,
                const pb::OpenSegment::Request& request, pb::SegmentLocation location, TimePoint request_time,
                Callbacks callbacks);

  std::uint64_t get_segment_id() const { return location_.segment().segment_id(); }
  const pb::Capability& get_capability() const { return location_.capability(); }
  void set_capability(pb::Capability capability) { *location_.mutable_capability() = std::move(capability); }

  // All of these are in bytes of one chunk.
  std::uint64_t get_free_bytes() const;
  std::uint64_t get_granted_bytes() const;
  std::uint64_t get_in_flight_bytes() const { return next_offset_ - acknowledged_length_; }
  // The row's cell size, less the parts of it that were the last appends to this segment.
  std::uint64_t get_unsent_bytes(const PendingRow& row) const;

  int get_small_append_count() const { return small_append_count_; }
  // False once it is retired, or one of its servers has become a suspect since it was requested.
  bool is_usable() const;

  // Sends the rows as one append to each chunk. They must fit in get_granted_bytes().
  void append_rows(const RowList& rows, bool is_small);
  // Sends as much of the row's unsent bytes as is granted, and returns whether that was the last part. Nothing may be
  // in flight, so that the acknowledgement of the last part means that the row is stored.
  bool append_row_part(const std::shared_ptr<PendingRow>& row);
  // Ends the appending. Rows in flight can still be stored and committed. Without `seals`, an intact segment passes to
  // the next writer.
  void retire_segment(bool seals);
  // The shard refused a commit, so acknowledgements from this segment are invalid from now on.
  void mark_sealed();
  void remove_row();

  // Runs for the life of the object: waits until the segment is retired and has no rows, then releases it.
  Task<void> run_until_released();

 private:
  struct Append;

  Task<void> send_keepalives();
  bool needs_keepalive() const;
  void start_append(std::unique_ptr<Append> append);
  Task<void> run_append(std::unique_ptr<Append> append);
  Task<void> send_chunk_append(Append& append, std::uint32_t chunk_index);
  Deadline get_straggler_deadline(const Append& append) const;
  // Of the longest silent server among those that have not acknowledged `append`, of which there must be one.
  TimePoint get_silence_start(const Append& append, TimePoint earliest_time) const;
  Task<void> wait_for_acknowledgements(Append& append);
  void fail_append(const Append& append, const Error& error);
  void complete_append(const Append& append);
  ServerId get_server_id(std::uint32_t chunk_index) const;

  SiteConnection& site_;
  ChunkServerHealth& health_;
  RewritePolicy& rewrite_policy_;
  AppendWindow& window_;
  pb::ReleaseSegment::Request release_request_;
  pb::SegmentLocation location_;
  TimePoint request_time_;
  Callbacks callbacks_;
  std::uint64_t next_offset_;
  std::uint64_t acknowledged_length_;
  TimePoint last_acknowledgement_time_;
  TimePoint last_store_time_;  // Of an append that all chunks have acknowledged.
  std::weak_ptr<PendingRow> partial_row_;
  std::uint64_t partial_row_offset_ = 0;
  int small_append_count_ = 0;
  std::size_t row_count_ = 0;
  bool is_retired_ = false;
  bool is_sealed_ = false;
  Condition became_releasable_;
  TaskGroup appends_;
};

}  // namespace paldera
