#include "shardlog/log_chunks.h"

#include <algorithm>
#include <set>

#include "base/first_error.h"
#include "rpc/conversions.h"
#include "topology/placement.h"

namespace paldera::shardlog {

namespace {

// In failure timeouts.
constexpr int kReadTimeout = 8;
constexpr int kDeleteTimeout = 4;
constexpr int kSealTimeout = 4;

// A takeover after a power failure has the replies of all chunks but one.
constexpr int kMinSealedChunkCount = 2;

// Runs attempts until `needed_count` have succeeded. A failed attempt is replaced at once; slow ones get competitors
// after growing delays. `start_attempt` returns nothing when it has no candidate left.
template <typename T>
Task<Result<std::vector<T>>> run_hedged(HostContext& host, std::size_t needed_count,
                                        std::function<std::optional<Task<Result<T>>>()> start_attempt) {
  std::vector<T> values;
  Error last_error{ErrorCode::kUnavailable, "too few servers with working flash"};
  std::size_t running_count = 0;
  Condition finished;
  TaskGroup attempts;
  const auto add_attempt = [&] {
    std::optional<Task<Result<T>>> attempt = start_attempt();
    if (!attempt) return false;
    ++running_count;
    attempts.spawn_task([&, task = std::move(*attempt)]() mutable -> Task<void> {
      Result<T> result = co_await task;
      if (!result.is_ok()) last_error = result.get_error();
      if (result.is_ok() && values.size() < needed_count) values.push_back(*std::move(result));
      --running_count;
      finished.notify_all();
    });
    return true;
  };

  std::size_t hedge_count = 0;
  Duration hedge_delay = host.peers.get_tick_interval();
  Deadline hedge_time = host.clock.get_deadline(hedge_delay);
  while (values.size() < needed_count) {
    while (values.size() + running_count < needed_count) {
      if (!add_attempt()) co_return last_error;
    }
    if (co_await host.clock.wait_for_notification(finished, hedge_time)) continue;
    // After a split of the site, half of the further attempts go unanswered too.
    for (std::size_t count = ++hedge_count * (needed_count - values.size()); count > 0; --count) add_attempt();
    // The delay spares an overloaded site. If another server has answered, the missing ones are probably unreachable.
    if (values.size() < 2) hedge_delay *= 2;
    hedge_time = host.clock.get_deadline(hedge_delay);
  }
  co_return values;
}

Task<Result<pb::LogChunk>> create_chunk(HostContext& host, ServerId server_id, ChunkId chunk_id, Deadline deadline) {
  pb::CreateChunk::Request request;
  *request.mutable_chunk_id() = to_proto(chunk_id);
  pb::LogChunk chunk;
  *chunk.mutable_chunk_id() = request.chunk_id();
  chunk.set_server_id(to_integer(server_id));
  const auto response = co_await host.rpc_client.call_method<pb::CreateChunk>(server_id, request, deadline);
  if (!response.is_ok()) {
    co_return add_context(response.get_error(), fmt::format("creating log chunk {} on server {}", chunk_id, server_id));
  }
  chunk.set_device_id(response->device_id());
  co_return chunk;
}

// Returns a preferred server unless another is less crowded.
std::optional<ServerId> choose_next_server(HostContext& host, const ChunkCreation& creation,
                                           const std::set<ServerId>& tried_servers) {
  const ClusterView& view = host.view;
  std::vector<ServerId> candidates = creation.preferred_servers;
  std::erase_if(candidates, [&](ServerId server_id) {
    // A server that gets its shards back can still be slow in its own copy of the map.
    const bool is_slow_leader = server_id == host.server_id && view.is_server_slow(server_id) &&
                                view.find_server(server_id)->mode() == pb::SERVER_MODE_ACTIVE;
    return host.peers.is_avoided(server_id) || !(view.is_server_preferred(server_id) || is_slow_leader) ||
           tried_servers.contains(server_id);
  });
  Spread spread(view.get_domains(), view.get_domains().get_copy_limits(), creation.member_servers);
  if (std::ranges::all_of(candidates, [&](ServerId server_id) { return spread.get_crowding(server_id) > 0; })) {
    const PlacementRequest request{.server_count = 1,
                                   .uses_reserve = true,
                                   .member_servers = creation.member_servers,
                                   .excluded_servers = tried_servers,
                                   .avoided_servers = host.peers.get_avoided_servers()};
    const auto servers = choose_servers(view, request, host.runtime.random);
    if (servers.is_ok() &&
        (candidates.empty() || (!view.is_server_down(servers->front()) && view.is_server_preferred(servers->front()) &&
                                !host.peers.is_avoided(servers->front())))) {
      candidates.push_back(servers->front());
    }
  }
  if (candidates.empty()) return std::nullopt;
  return spread.add_best_candidates(std::move(candidates), 1).front();
}

// A server counts as a member from the start of its attempt until that fails.
Task<Result<pb::LogChunk>> create_member_chunk(HostContext& host, ChunkCreation& creation, ServerId server_id,
                                               std::uint32_t chunk_index, Deadline deadline) {
  Result<pb::LogChunk> chunk =
      co_await create_chunk(host, server_id, {creation.segment_id, chunk_index, creation.generation}, deadline);
  if (!chunk.is_ok()) std::erase(creation.member_servers, server_id);
  co_return chunk;
}

Task<Result<Buffer>> read_chunk(HostContext& host, const pb::LogChunk& chunk, std::uint64_t offset,
                                std::uint64_t length) {
  pb::ReadChunk::Request request;
  *request.mutable_chunk_id() = chunk.chunk_id();
  request.set_offset(offset);
  request.set_length(length);
  request.set_device_id(chunk.device_id());
  CO_ASSIGN_OR_RETURN(const auto reply, co_await host.rpc_client.call_with_payload<pb::ReadChunk>(
                                            ServerId{chunk.server_id()}, request,
                                            {host.clock.get_deadline(kReadTimeout * host.get_failure_timeout())}));
  if (reply.payload.size() != length || compute_checksum(reply.payload) != reply.message.checksum()) {
    co_return make_error(ErrorCode::kChecksumMismatch, "server {} returned wrong bytes for log chunk {}",
                         chunk.server_id(), from_proto(chunk.chunk_id()));
  }
  co_return reply.payload;
}

Task<Status> copy_to_chunk(HostContext& host, const pb::LogChunk& chunk, std::uint64_t offset, Buffer bytes,
                           Duration timeout) {
  for (std::size_t copied = 0; copied < bytes.size(); copied += kMaxLogEntryBytes) {
    const Buffer piece = bytes.get_slice(copied, std::min(kMaxLogEntryBytes, bytes.size() - copied));
    const Status status = co_await append_to_chunk(host, chunk, offset + copied, piece, compute_checksum(piece),
                                                   host.clock.get_deadline(timeout));
    if (!status.is_ok()) {
      host.peers.avoid_server(ServerId{chunk.server_id()});
      co_return add_context(status.get_error(), fmt::format("copying the log to server {}", chunk.server_id()));
    }
  }
  co_return Status{};
}

}  // namespace

Task<Result<LogChunks>> create_log_chunks(HostContext& host, ChunkCreation creation, Deadline deadline) {
  std::uint32_t next_index = 0;
  std::set<ServerId> tried_servers(creation.member_servers.begin(), creation.member_servers.end());
  const auto start_attempt = [&]() -> std::optional<Task<Result<pb::LogChunk>>> {
    const std::optional<ServerId> server_id = choose_next_server(host, creation, tried_servers);
    if (!server_id) return std::nullopt;
    tried_servers.insert(*server_id);
    creation.member_servers.push_back(*server_id);
    return create_member_chunk(host, creation, *server_id, next_index++, deadline);
  };
  CO_ASSIGN_OR_RETURN(const auto chunks, co_await run_hedged<pb::LogChunk>(host, creation.chunk_count, start_attempt));
  co_return LogChunks(chunks.begin(), chunks.end());
}

bool can_spread_log_chunks(HostContext& host, const LogChunks& chunks) {
  const ClusterView& view = host.view;
  if (!make_member_spread(view.get_domains(), view.get_domains().get_copy_limits(), chunks).is_crowded()) return false;
  std::vector<ServerId> server_ids;
  for (const pb::LogChunk& chunk : chunks) server_ids.push_back(ServerId{chunk.server_id()});
  return find_less_crowded_server(view, server_ids, host.peers.get_avoided_servers(), host.runtime.random).has_value();
}

Task<Status> append_to_chunk(HostContext& host, const pb::LogChunk& chunk, std::uint64_t offset, Buffer bytes,
                             Checksum checksum, Deadline deadline) {
  const ServerId server_id{chunk.server_id()};
  pb::AppendChunk::Request request;
  *request.mutable_chunk_id() = chunk.chunk_id();
  request.set_offset(offset);
  request.set_checksum(checksum);
  co_return to_status(co_await host.rpc_client.call_with_payload<pb::AppendChunk>(
      server_id, request, {.deadline = deadline, .payload = {std::move(bytes)}}));
}

Task<Status> copy_to_chunks(HostContext& host, LogChunks chunks, std::uint64_t offset, Buffer bytes, Duration timeout) {
  std::vector<Task<Status>> copies;
  for (const pb::LogChunk& chunk : chunks) copies.push_back(copy_to_chunk(host, chunk, offset, bytes, timeout));
  co_return co_await collect_first_error(std::move(copies));
}

Task<Result<Buffer>> read_from_chunks(HostContext& host, LogChunks chunks, std::uint64_t offset, std::uint64_t length) {
  // is_avoided() reads the clock, and a key that changes during a sort is undefined behavior.
  const std::set<ServerId> avoided_servers = host.peers.get_avoided_servers();
  std::ranges::sort(chunks, {}, [&](const pb::LogChunk& chunk) {
    const ServerId server_id{chunk.server_id()};
    return std::tuple(server_id != host.server_id, avoided_servers.contains(server_id), chunk.chunk_id().index(),
                      server_id);
  });
  int next_index = 0;
  const auto start_attempt = [&]() -> std::optional<Task<Result<Buffer>>> {
    if (next_index == chunks.size()) return std::nullopt;
    return read_chunk(host, chunks[next_index++], offset, length);
  };
  CO_ASSIGN_OR_RETURN(const auto buffers, co_await run_hedged<Buffer>(host, 1, start_attempt));
  co_return buffers.front();
}

Task<void> seal_log_chunks(HostContext& host, LogChunks chunks, std::function<void()> on_sealed) {
  const Deadline deadline = host.clock.get_deadline(kSealTimeout * host.get_failure_timeout());
  int sealed_count = 0;
  TaskGroup calls;
  for (const pb::LogChunk& chunk : chunks) {
    calls.spawn_task([&]() -> Task<void> {
      pb::FenceChunk::Request request;
      *request.mutable_chunk_id() = chunk.chunk_id();
      request.set_device_id(chunk.device_id());
      request.set_seals(true);
      const auto reply =
          co_await host.rpc_client.call_method<pb::FenceChunk>(ServerId{chunk.server_id()}, request, deadline);
      if (reply.is_ok() && reply->is_sealed() && ++sealed_count == kMinSealedChunkCount) on_sealed();
    });
  }
  co_await calls.join_tasks();
  if (sealed_count < kMinSealedChunkCount) on_sealed();
}

Task<void> delete_log_chunks(HostContext& host, LogChunks chunks) {
  const Deadline deadline = host.clock.get_deadline(kDeleteTimeout * host.get_failure_timeout());
  std::vector<Task<Result<pb::DeleteChunk::Response>>> calls;
  for (const pb::LogChunk& chunk : chunks) {
    pb::DeleteChunk::Request request;
    *request.mutable_chunk_id() = chunk.chunk_id();
    calls.push_back(host.rpc_client.call_method<pb::DeleteChunk>(ServerId{chunk.server_id()}, request, deadline));
  }
  co_await wait_for_all(std::move(calls));
}

}  // namespace paldera::shardlog
