#pragma once

#include <map>
#include <set>

#include "io/clock.h"
#include "metadata/state/shard_update.h"
#include "proto/sealed_drafts.pb.h"

namespace paldera::metadata {

// The sealed drafts of one leadership, and the queries to their mounts. A draft is settled for a request once it has
// lost its seal, or its mount has found it open after the request had arrived. See journal/last-close.md.
class SealedDrafts {
 public:
  // A mount that leaves a query unanswered for this long delays no further request.
  static constexpr Duration kAnswerTimeout = 800ms;

  struct Draft {
    std::string reserved_name_key;
    std::uint64_t mount_id = 0;
    std::pair<std::uint64_t, std::uint64_t> writer;  // The key id and the client id.
    std::uint64_t asked_serial = 0;                  // Of the last query.
    std::uint64_t open_serial = 0;                   // Of the last query that has found it open.
    Deadline answer_deadline;                        // Valid while asked_serial exceeds open_serial.
    Deadline reconnection_deadline;                  // Set if it was sealed at an earlier leader.
  };
  using DraftMap = std::map<std::uint64_t, Draft>;  // By draft id.
  using DraftIds = std::set<std::uint64_t>;

  explicit SealedDrafts(Clock& clock) : clock_(clock) {}

  // Adds the drafts of earlier leaderships. Their mounts get `reconnection_timeout` to find this leader.
  Task<void> load_drafts(const KeyValueReader& state, Duration reconnection_timeout);
  Task<void> wait_until_loaded();
  void record_effects(const CommandEffects& effects);
  // Ends every wait.
  void end_leadership();

  // By dataset path. No element is empty.
  const std::map<std::string, DraftMap, std::less<>>& get_datasets() const { return datasets_; }
  // Returns those that are not settled within kAnswerTimeout.
  Task<DraftIds> settle_drafts(DraftIds draft_ids);
  // Records the answer of the request, and waits until `deadline` for the next query to its client.
  Task<pb::ReportOpenDrafts::Response> serve_report(std::uint64_t leadership_id, std::uint64_t key_id,
                                                    pb::ReportOpenDrafts::Request request, Deadline deadline);

 private:
  Draft* find_draft(std::uint64_t draft_id);
  Draft& put_draft(std::uint64_t draft_id, const pb::DraftRecord& record);
  void erase_draft(std::uint64_t draft_id);

  Clock& clock_;
  std::map<std::string, DraftMap, std::less<>> datasets_;
  std::map<std::uint64_t, std::string> dataset_paths_;  // By draft id.
  DraftIds unanswered_ids_;
  std::uint64_t last_serial_ = 0;
  bool is_loaded_ = false;
  bool has_ended_ = false;
  Condition drafts_changed_;
  Condition query_added_;
};

}  // namespace paldera::metadata
