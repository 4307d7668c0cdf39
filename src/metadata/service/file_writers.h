#pragma once

#include "metadata/service/shard_session.h"

namespace paldera::metadata {

// Clears the digests of the entry of `path` unless `principal` may have them; see state/digest_concealment.h.
void conceal_digests(const ShardSession& session, const Principal& principal, std::string_view path, pb::Entry& entry);

}  // namespace paldera::metadata
