#pragma once

#include "metadata/state/mutation_context.h"

// A checksum or a comparison confirms a guess of a file's bytes. Without a read grant, only the access key that stored
// an immutable file gets either, so that it can repeat an upload.
namespace paldera::metadata {

// 0 if it is unknown.
std::uint64_t find_writer_key_id(const KeyValueReader& store, const pb::Inode& inode);
// For a key without a read grant. `record` is the entry's dataset, or null.
bool may_learn_digests(const KeyValueReader& store, const pb::DatasetRecord* record, const pb::Entry& entry,
                       std::uint64_t key_id);
// For the caller of a mutation, and an entry of its target path.
bool may_learn_digests(const MutationContext& context, const pb::Entry& entry);
// Also removes the extended attributes of S3, which hold the digests that an uploader has sent.
void clear_digests(pb::Entry& entry);

}  // namespace paldera::metadata
