#pragma once

#include <string>

#include "cli/session.h"
#include "proto/replication.pb.h"

namespace paldera {

std::string format_reconciliation_counts(std::string_view dataset_path, const pb::ReconcileDataset::Response& progress);
// Prints the counts, and what did not reach the primary under its own path.
Task<void> print_reconciliation(Session& session, std::string dataset_path, pb::ReconcileDataset::Response outcome);

}  // namespace paldera
