#pragma once

#include "metadata/service/shard_session.h"

// A checksum or a comparison confirms a guess of a file's bytes. Without a read grant, only the access key that stored
// the file gets either, so that it can repeat an upload.
namespace paldera::metadata {

// 0 if it is unknown.
std::uint64_t find_writer_key_id(const ShardSession& session, const pb::Inode& inode);
// Clears the digests of an immutable file, whose entry has `path`, unless `principal` may have them.
void conceal_digests(const ShardSession& session, const Principal& principal, std::string_view path, pb::Entry& entry);

}  // namespace paldera::metadata
