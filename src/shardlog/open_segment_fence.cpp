#include "shardlog/open_segment_fence.h"

#include <algorithm>

#include "rpc/conversions.h"

namespace paldera::shardlog {

namespace {

using FenceReply = pb::FenceChunk::Response;

bool holds_chunk(const std::optional<FenceReply>& reply) {
  return reply && (reply->state() == FenceReply::STATE_CONTINUOUS || reply->state() == FenceReply::STATE_RESTARTED);
}

bool is_continuous(const std::optional<FenceReply>& reply) {
  return reply && reply->state() == FenceReply::STATE_CONTINUOUS;
}

// The cluster map answers for a device whose server cannot.
bool is_declared_dead(const ClusterView& view, const pb::LogChunk& chunk) {
  const pb::ServerInfo* server = view.find_server(ServerId{chunk.server_id()});
  if (server == nullptr || server->state() != pb::SERVER_STATE_DOWN || server->devices().empty()) return false;
  const auto device = std::ranges::find(server->devices(), chunk.device_id(), &pb::DeviceInfo::device_id);
  if (device != server->devices().end()) return device->is_failed();
  // The map loses the id of a device that is absent when its server starts, or that was replaced.
  return std::ranges::all_of(server->devices(), [](const pb::DeviceInfo& other) {
    return other.tier() != pb::TIER_FLASH || other.is_failed();
  });
}

FenceReply make_dead_device_reply() {
  FenceReply reply;
  reply.set_state(FenceReply::STATE_DEVICE_DEAD);
  return reply;
}

}  // namespace

OpenSegmentFence::OpenSegmentFence(HostContext& host, ShardId shard_id, pb::LogSegment segment, Deadline deadline)
    : host_(host),
      shard_id_(shard_id),
      segment_(std::move(segment)),
      deadline_(deadline),
      replies_(segment_.chunks_size()) {
  for (int index = 0; index < segment_.chunks_size(); ++index) tasks_.spawn_task(fence_chunk(index));
}

Task<Result<FenceReply>> OpenSegmentFence::request_fence(const pb::LogChunk& chunk) {
  pb::FenceChunk::Request request;
  *request.mutable_chunk_id() = chunk.chunk_id();
  request.set_device_id(chunk.device_id());
  const Deadline deadline = std::min(deadline_, host_.clock.get_deadline(2 * host_.get_failure_timeout()));
  co_return co_await host_.rpc_client.call_method<pb::FenceChunk>(ServerId{chunk.server_id()}, request, deadline);
}

Task<void> OpenSegmentFence::fence_chunk(int index) {
  const pb::LogChunk& chunk = segment_.chunks(index);
  while (true) {
    const Result<FenceReply> reply = co_await request_fence(chunk);
    if (reply.is_ok() || is_declared_dead(host_.view, chunk)) {
      replies_[index] = reply.is_ok() ? *reply : make_dead_device_reply();
      replied_.notify_all();
      co_return;
    }
    co_await host_.clock.sleep_for(host_.peers.get_tick_interval());
  }
}

bool OpenSegmentFence::has_sufficient_replies() const {
  return std::ranges::any_of(replies_, is_continuous) ||
         (std::ranges::count_if(replies_, [](auto& reply) { return !reply; }) <= 1 &&
          std::ranges::any_of(replies_, holds_chunk));
}

Task<Status> OpenSegmentFence::wait_for_replies() {
  while (!has_sufficient_replies()) {
    if (co_await host_.clock.wait_for_notification(replied_, deadline_)) continue;
    co_return make_error(
        ErrorCode::kUnavailable,
        "{} of the {} chunks of the open log segment did not reply to the fence, and {} that did exist",
        std::ranges::count_if(replies_, [](auto& reply) { return !reply; }), replies_.size(),
        std::ranges::count_if(replies_, holds_chunk));
  }
  // The last reply is not required, but it tolerates one more rolled-back device.
  if (tasks_.get_task_count() > 0 && std::ranges::none_of(replies_, is_continuous)) {
    co_await host_.clock.wait_for_notification(replied_, host_.clock.get_deadline(host_.peers.get_tick_interval()));
  }
  if (std::ranges::none_of(replies_, [](auto& reply) { return reply && reply->is_sealed(); })) co_return Status{};
  co_return make_error(ErrorCode::kDataLoss,
                       "the open log segment at position {} is sealed: another server has taken over, or etcd lacks "
                       "the newest chain",
                       segment_.begin_position());
}

LogChunks OpenSegmentFence::list_replying_chunks() const {
  LogChunks chunks;
  for (int index = 0; index < segment_.chunks_size(); ++index) {
    if (holds_chunk(replies_[index])) *chunks.Add() = segment_.chunks(index);
  }
  return chunks;
}

std::uint64_t OpenSegmentFence::select_tail_length() const {
  std::vector<std::uint64_t> lengths;
  for (const auto& reply : replies_) {
    if (holds_chunk(reply)) lengths.push_back(reply->length());
  }
  return std::ranges::max(lengths);
}

Task<Result<Buffer>> OpenSegmentFence::read_range(std::uint64_t offset, std::uint64_t end_offset) {
  BufferList pieces;
  for (; offset < end_offset; offset += pieces.back().size()) {
    // Every chunk holds a prefix of the same bytes, so any that is long enough can serve a piece.
    const std::uint64_t length = std::min<std::uint64_t>(kMaxLogEntryBytes, end_offset - offset);
    CO_ASSIGN_OR_RETURN(Buffer piece, co_await read_from_chunks(host_, segment_.chunks(), offset, length));
    pieces.push_back(std::move(piece));
  }
  co_return concatenate_buffers(pieces);
}

Task<Result<Buffer>> OpenSegmentFence::read_longest_tail(LogPosition position) {
  const std::uint64_t offset = position - segment_.begin_position();
  while (true) {
    CO_RETURN_IF_ERROR(co_await wait_for_replies());
    const std::uint64_t length = select_tail_length();
    if (length < offset) {
      co_return make_error(ErrorCode::kDataLoss, "the open log segment has {} bytes, but {} were committed", length,
                           offset);
    }
    const Result<Buffer> tail = co_await read_range(offset, length);
    if (tail.is_ok()) {
      // A chunk can end inside an entry if it rolled back to the middle of the copy that began it.
      CO_ASSIGN_OR_RETURN(const DecodedLog log, decode_log_entries(shard_id_, position, tail->as_string_view()));
      co_return tail->get_slice(0, log.size_bytes);
    }
    // Unreadable chunks are withdrawn as replies, and the others must satisfy the rule without them.
    for (auto& reply : replies_) {
      if (holds_chunk(reply) && reply->length() == length) reply.reset();
    }
    if (!has_sufficient_replies()) co_return add_context(tail.get_error(), "reading the tail of the log");
  }
}

}  // namespace paldera::shardlog
