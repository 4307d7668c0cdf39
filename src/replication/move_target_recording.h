#pragma once

#include "client/client.h"

namespace paldera {

// At a fenced site, before a rejoin discards the first history: gives a move_target to each deleted file that has an
// unreplicated copy. The site has only the deleted file until the copy replicates back, so an export or a promotion
// must save it. Needs an admin key. Idempotent, and without effect before format 6.
Task<Status> record_move_targets(Client& client);

}  // namespace paldera
