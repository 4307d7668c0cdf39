#pragma once

#include "metadata/service/shard_session.h"
#include "metadata/state/staged_reader.h"

// The parts of the read methods that concern a staging dataset. `name` is a record of its tree.
namespace paldera::metadata {

// Nothing for a hidden file.
std::optional<pb::Entry> read_staged_entry(const ShardSession& session, const pb::EntryRecord& name,
                                           std::string_view path, bool hides_open_files);
// The caller has checked the key's grants.
Result<pb::LookUp::Response> look_up_staged_entry(const ShardSession& session, const Principal& principal,
                                                  const pb::LookUp::Request& request, const pb::EntryRecord& name);
Result<pb::GetLayout::Response> read_staged_layout(const ShardSession& session, const Principal& principal,
                                                   const pb::GetLayout::Request& request);

}  // namespace paldera::metadata
