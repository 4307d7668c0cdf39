#pragma once

#include "chunkstore/chunk_store.h"
#include "rpc/conversions.h"
#include "server/node.h"
#include "support/matchers.h"

namespace paldera {

// Inverts one byte of a sealed chunk of this server and gives it valid device checksums, as after a memory error.
inline Task<void> forge_chunk_byte(Node& node, ChunkId chunk_id, std::uint64_t offset) {
  pb::ReadChunk::Request read;
  pb::CreateChunk::Request creation;
  pb::AppendChunk::Request append;
  *read.mutable_chunk_id() = *creation.mutable_chunk_id() = *append.mutable_chunk_id() = to_proto(chunk_id);
  read.set_length(node.get_chunk_store().find_chunk(chunk_id).value_or(LocalChunk{}).length);
  RpcClient& client = node.get_rpc_client();
  const Buffer bytes = Buffer::copy_from(
      require_value(co_await client.call_with_payload<pb::ReadChunk>(node.get_server_id(), read, {kNoDeadline}))
          .payload);
  CHECK(offset < bytes.size());
  bytes.data()[offset] ^= 0xff;
  append.set_checksum(compute_checksum(bytes));
  CHECK((co_await node.get_chunk_store().delete_chunk(chunk_id)).is_ok());
  require_value(co_await client.call_method<pb::CreateChunk>(node.get_server_id(), creation, kNoDeadline));
  require_value(co_await client.call_with_payload<pb::AppendChunk>(node.get_server_id(), append,
                                                                   {.deadline = kNoDeadline, .payload = {bytes}}));
  CHECK((co_await node.get_chunk_store().seal_chunk(chunk_id, bytes.size())).is_ok());
}

}  // namespace paldera
