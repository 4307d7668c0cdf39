#pragma once

#include <string>

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Release 0.1.0 could copy a store without its last keys, and a later digest covers only what remained. So the entries
// of a dataset from that release are compared with its record and its events, once in each leadership.
//
// kDataLoss if entries are missing, or if the dataset has no record and its beamline has lost some. Callers share the
// progress, so a call after kTimeout continues the comparison.
Task<Status> audit_dataset_entries(ShardSession& session, std::string dataset_path, Deadline deadline);

}  // namespace paldera::metadata
