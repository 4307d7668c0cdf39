#pragma once

#include "cli/session.h"

namespace paldera {

// At a promoted site: copies below /reconciled, and prints, each deleted file that was moved to a path which this site
// did not receive. A repetition writes nothing twice.
Task<Status> restore_move_sources(Session& session);

}  // namespace paldera
