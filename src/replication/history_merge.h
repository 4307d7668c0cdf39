#pragma once

#include <set>
#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

// The files that an operator gives up if this site cannot read them.
using LostPaths = std::set<std::string>;

struct MergeOutcome {
  std::uint64_t common_sequence = 0;         // The last event that both sites have.
  std::set<std::string> set_aside_datasets;  // They hold the entries that went below /reconciled.
  LostPaths lost_paths;
};

// Writes to the primary, as new entries, everything of a diverged dataset that only this replica has: the files
// (restorable ones too), symbolic links and directories after the last common event, and the files that the primary
// cannot read. An entry keeps its path if the primary accepts it there, and otherwise goes below /reconciled. Nothing
// is replaced, and a repetition writes nothing twice. Reports in `progress`.
Task<Result<MergeOutcome>> merge_history_into_primary(Client& local_client, Client& primary_client,
                                                      std::string dataset_path, LostPaths lost_paths,
                                                      pb::ReconcileDataset::Response& progress);

struct SecondCopy {
  bool sets_all_aside = false;  // Every file and link goes below /reconciled, also one that has its own path.
  std::string directory;        // Unless it is empty, it gets a copy of each file and link that was set aside.
};

// Follows merge_history_into_primary(), for entries whose first copy cannot replicate before this site discards its
// history. Adds a note for each copy to `progress`.
Task<Result<MergeOutcome>> store_second_copies(Client& local_client, Client& primary_client, std::string dataset_path,
                                               LostPaths lost_paths, SecondCopy second_copy,
                                               pb::ReconcileDataset::Response& progress);

// At a fenced site: merges the dataset into the peer's, and then discards this site's history. The peer's users
// are not refused meanwhile, so nothing is stored in its staging datasets.
Task<Status> return_fenced_dataset(Client& local_client, Client& peer_client, std::string dataset_path,
                                   pb::ReconcileDataset::Response& progress);

std::string format_reconciliation_note(const pb::ReconciliationNote& note);

}  // namespace paldera
