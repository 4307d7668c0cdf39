#pragma once

#include "cli/session.h"

namespace paldera {

// At a promoted site: restores and prints each deleted file that was moved to a path which this site did not receive.
Task<Status> restore_move_sources(Session& session);

}  // namespace paldera
