#pragma once

#include <map>

#include "cli/session.h"

namespace paldera {

// At a promoted site: creates the parent's entry of each live dataset in `datasets` that has none. A rolled-back
// primary may have removed it, although this site has another history of the dataset. A file or link of that name is
// renamed. Tries all, and returns the first error.
Task<Status> restore_dataset_entries(Session& session, const std::map<std::string, pb::Dataset>& datasets);

}  // namespace paldera
