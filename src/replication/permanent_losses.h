#pragma once

#include "client/client.h"

namespace paldera {

// At a replica whose history of `local` is a prefix of the primary's: removes from missing_file_ids the files that the
// primary has also published without bytes. A promotion discards the event that would have removed them.
Task<Status> record_permanent_losses(Client& local_client, Client& primary_client, pb::Dataset local);

}  // namespace paldera
