#pragma once

#include "client/client.h"

namespace paldera {

// Follows a rejoin. Seals the datasets that were finished at the promoted site without a seal, because the lost primary
// might have had other files in them. A repetition changes nothing.
Task<Status> seal_finished_datasets(Client& primary_client);

}  // namespace paldera
