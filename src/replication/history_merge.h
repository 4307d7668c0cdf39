#pragma once

#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

// Writes to the primary, as new entries, everything of a diverged dataset that only this replica has: the files
// (restorable ones too), symbolic links and directories after the last common event, and the files that the primary
// cannot read. An entry keeps its path if the primary accepts it there, and otherwise goes below /reconciled. Nothing
// is replaced, and a repetition writes nothing twice. Reports in `progress`, and returns the last common event, which
// is at least `min_common_sequence`.
Task<Result<std::uint64_t>> merge_history_into_primary(Client& local_client, Client& primary_client,
                                                       std::string dataset_path, std::uint64_t min_common_sequence,
                                                       pb::ReconcileDataset::Response& progress);

// At a fenced site: merges the dataset into the peer's, and then discards this site's history. The peer's users
// are not refused meanwhile, so nothing is stored in its staging datasets.
Task<Status> return_fenced_dataset(Client& local_client, Client& peer_client, std::string dataset_path,
                                   pb::ReconcileDataset::Response& progress);

std::string format_reconciliation_note(const pb::ReconciliationNote& note);

}  // namespace paldera
