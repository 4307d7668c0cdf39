#pragma once

#include "topology/failure_domains.h"

namespace paldera {

// Puts the servers with ids 1 to `server_count` into consecutive groups of `group_size`, which defeats any choice of
// neighbouring servers.
inline void assign_server_groups(google::protobuf::RepeatedPtrField<pb::ServerGroup>& groups,
                                 std::uint32_t server_count, std::uint32_t group_size) {
  for (std::uint32_t index = 0; index < server_count; ++index) {
    add_to_server_group(groups, "group-" + std::to_string(index / group_size), ServerId{index + 1});
  }
}

}  // namespace paldera
