#pragma once

#include <set>

#include "cli/download.h"
#include "cli/rename_log.h"
#include "cli/root_mode_follower.h"

namespace paldera {

// Applies the events of a dataset to a local directory. Whatever an event deletes or replaces there is set aside.
//
// Renames and deletions cannot be applied twice, so the directory keeps a checkpoint: the last one that it has seen, or
// else its first event. A later run skips those up to there, and looks for older entries where they left them.
class DatasetMirror {
 public:
  // Passes the events from a sequence number on to a visitor, as StoreReader::follow_dataset() does.
  using EventSource = std::function<Task<Result<pb::DatasetState>>(std::uint64_t, Client::EventVisitor)>;

  // `root_mode` is null if the events of a parent dataset set the mode of `directory`.
  DatasetMirror(Session& session, TransferPool& pool, OutputDirectory directory, std::string dataset_path,
                RootModeFollower* root_mode)
      : session_(session),
        directory_(std::move(directory)),
        dataset_path_(std::move(dataset_path)),
        root_mode_(root_mode),
        pool_(pool) {}

  // Files download concurrently, but `visitor` gets an event only when it and all earlier ones have been applied.
  // Stops at the first event that cannot be applied, except for a file that is damaged, purged or outside the key's
  // grants in the store, and for an entry that no local directory can hold. Renames and deletions between the
  // checkpoint and `from_sequence` are applied too, but not visited.
  Task<Result<pb::DatasetState>> mirror_events(EventSource source, std::uint64_t from_sequence,
                                               Client::EventVisitor visitor);
  // True if an earlier run has applied the deletion of the entry that `event` creates.
  bool is_deletion_applied(const pb::Event& event) const;

 private:
  static constexpr std::uint64_t kMaxPendingEventCount = 4096;

  struct PendingEvent {
    pb::Event event;
    Promise<Status> outcome;
    Semaphore::Permit slot;
  };

  Task<Status> load_checkpoint();
  // Adds the renames, deletions and mode changes after `applied_sequence` to later_renames_.
  Task<void> load_later_renames(std::uint64_t applied_sequence);
  // Of the directory that has `store_path` at the checkpoint. The mode is 0700 if it has been removed since, or
  // if an event after `sequence` will set its mode.
  Task<pb::Attributes> fetch_skipped_attributes(std::string store_path, std::uint64_t sequence);
  // Makes the missing parents, whose events precede from_sequence_, for the event `sequence`.
  Task<Status> make_skipped_parents(std::string local_path, std::uint64_t sequence);
  Task<Error> visit_applied_events(const Client::EventVisitor& visitor);
  Task<Status> sync_directories(const std::vector<PendingEvent>& events);
  Task<void> wait_for_pending_events();
  Task<Status> start_event(pb::Event event);
  // Nothing for the empty path, which stands for one outside the key's grants, and for a name that the mirror reserves.
  Result<std::optional<std::string>> find_local_path(const std::string& store_path) const;
  // Creates or changes the entry that had event.path() at `sequence`. A download sets `outcome` later.
  Task<Status> start_entry_change(pb::Event event, std::uint64_t sequence, Promise<Status> outcome);
  // Fetches what `rename` has moved into view.
  Task<Status> fetch_renamed_entries(pb::Event rename);
  // For a restore, the event that created the file or link, if the key may read it. Otherwise `event` itself.
  Task<Result<pb::Event>> find_creation_event(pb::Event event);
  Task<void> download_event_file(DownloadItem item, Promise<Status> outcome, Semaphore::Permit budget);
  // A replica site may publish a purged file without its bytes, and get the purge event only with the dataset's
  // backlog. Returns false if the file is not purged once that has arrived, or if it does not arrive.
  Task<bool> wait_for_purge(DownloadItem item);
  // Whether this site has the event that records the file's loss. Requires purge_wait_mutex_.
  Task<bool> is_loss_recorded(std::uint64_t file_id);
  Task<Status> apply_vacating_event(pb::Event event);

  Session& session_;
  OutputDirectory directory_;
  std::string dataset_path_;
  RootModeFollower* root_mode_;
  std::uint64_t from_sequence_ = 1;
  std::optional<std::uint64_t> checkpoint_sequence_;
  bool has_earlier_events_ = false;  // Then a trimmed event stands for deletions that the directory has missed.
  RenameLog applied_renames_;
  RenameLog later_renames_;  // Of the events before rename_search_sequence_.
  std::uint64_t rename_search_sequence_ = 1;
  Semaphore purge_wait_mutex_{1};
  std::uint64_t purge_wait_sequence_ = 0;  // wait_for_purge() has ended for the files up to this event.
  std::set<std::uint64_t> lost_file_ids_;  // Of the events before loss_search_sequence_.
  std::uint64_t loss_search_sequence_ = 1;
  Semaphore pending_slots_{kMaxPendingEventCount};
  AsyncQueue<PendingEvent> pending_events_;
  TransferPool& pool_;
  TaskGroup downloads_;
};

}  // namespace paldera
