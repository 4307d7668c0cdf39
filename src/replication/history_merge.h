#pragma once

#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

// Writes to the primary, as new entries, everything of a diverged dataset that only this replica has: the files
// (restorable ones too), symbolic links and directories after the last common event, and the files that the primary
// cannot read. An entry keeps its path if the primary accepts it there, and otherwise goes below /reconciled. Nothing
// is replaced, and a repetition writes nothing twice. Counts in `progress`.
Task<Status> merge_history_into_primary(Client& local_client, Client& primary_client, std::string dataset_path,
                                        pb::ReconcileDataset::Response& progress);

}  // namespace paldera
