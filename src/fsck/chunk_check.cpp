// Reads the segments, then the chunks, then again each segment that disagrees. A chunk id never regains a reference, so
// one that is referenced before and after the listing was referenced during it.
#include <map>

#include "fsck/checks.h"
#include "fsck/record_rules.h"
#include "proto/chunk_listing.pb.h"
#include "rpc/conversions.h"

namespace paldera {
namespace {

class ChunkCheck {
 public:
  ChunkCheck(FsckContext& context, RpcClient& rpc_client, const pb::ServerInfo& server, ShardId shard_id)
      : context_(context), rpc_client_(rpc_client), server_(server), shard_id_(shard_id) {}

  Task<Status> run_check() {
    CO_RETURN_IF_ERROR(co_await list_referenced_chunks());
    CO_RETURN_IF_ERROR(co_await list_held_chunks());
    for (const auto& [chunk_id, segment_length] : referenced_chunks_) {
      ++context_.counts.chunk_count;
      const auto held = held_lengths_.extract(chunk_id);
      const Status status = check_chunk_length(segment_length, held ? held.mapped() : std::nullopt);
      if (!status.is_ok()) CO_RETURN_IF_ERROR(co_await confirm_unusable_chunk(chunk_id, status.get_error().message));
    }
    for (const auto& [chunk_id, length] : held_lengths_) CO_RETURN_IF_ERROR(co_await confirm_extra_chunk(chunk_id));
    co_return Status{};
  }

 private:
  template <typename Method>
  Task<Result<typename Method::Response>> call_shard(typename Method::Request request) const {
    request.set_shard_id(to_integer(shard_id_));
    return context_.client.get_router().call_leader<Method>(request, context_.get_call_deadline());
  }

  Task<void> report_chunk(Severity severity, ChunkId chunk_id, std::string_view message) const {
    return context_.report_finding(severity, server_.name(), fmt::format("chunk {} {}", chunk_id, message));
  }

  Task<Status> list_referenced_chunks() {
    pb::ListSegments::Request request;
    request.set_server_id(server_.server_id());
    for (bool has_more = true; has_more;) {
      CO_ASSIGN_OR_RETURN(const auto page, co_await call_shard<pb::ListSegments>(request));
      has_more = page.has_more();
      for (const pb::Segment& segment : page.segments()) {
        request.set_start_after(segment.segment_id());
        for (std::uint32_t index = 0; const pb::ChunkLocation& location : segment.chunks()) {
          const ChunkId chunk_id{SegmentId{segment.segment_id()}, index++, location.generation()};
          if (location.server_id() == server_.server_id()) referenced_chunks_[chunk_id] = segment.length();
        }
      }
    }
    co_return Status{};
  }

  Task<Status> list_held_chunks() {
    pb::ListChunks::Request request;
    *request.mutable_first_chunk_id() = to_proto(ChunkId{make_data_segment_id(shard_id_, 0)});
    while (true) {
      CO_ASSIGN_OR_RETURN(const auto page, co_await rpc_client_.call_method<pb::ListChunks>(
                                               ServerId{server_.server_id()}, request, context_.get_call_deadline()));
      for (const pb::ListChunks::Chunk& chunk : page.chunks()) {
        held_lengths_[from_proto(chunk.chunk_id())] = chunk.is_damaged() ? std::nullopt : std::optional(chunk.length());
      }
      if (!page.has_next_chunk_id()) co_return Status{};
      *request.mutable_first_chunk_id() = page.next_chunk_id();
    }
  }

  Task<Result<pb::GetSegments::Response>> read_segment(ChunkId chunk_id) const {
    pb::GetSegments::Request request;
    request.add_segment_ids(to_integer(chunk_id.segment_id));
    return call_shard<pb::GetSegments>(request);
  }

  // Empty if the segment does not exist.
  static pb::ChunkLocation get_location(const pb::GetSegments::Response& response, ChunkId chunk_id) {
    const auto index = static_cast<int>(chunk_id.index);
    if (response.segments().empty() || index >= response.segments(0).chunks_size()) return {};
    return response.segments(0).chunks(index);
  }

  bool is_referenced(const pb::ChunkLocation& location, ChunkId chunk_id) const {
    return location.server_id() == server_.server_id() && location.generation() == chunk_id.generation;
  }

  Task<Status> confirm_unusable_chunk(ChunkId chunk_id, std::string message) const {
    CO_ASSIGN_OR_RETURN(const auto response, co_await read_segment(chunk_id));
    const pb::ChunkLocation location = get_location(response, chunk_id);
    if (!is_referenced(location, chunk_id)) co_return Status{};
    if (location.is_damaged()) message = "is damaged and awaits repair";
    co_await report_chunk(location.is_damaged() ? Severity::kWarning : Severity::kError, chunk_id, message);
    co_return Status{};
  }

  Task<Status> confirm_extra_chunk(ChunkId chunk_id) const {
    CO_ASSIGN_OR_RETURN(const auto response, co_await read_segment(chunk_id));
    const pb::ChunkLocation location = get_location(response, chunk_id);
    const bool is_under_repair =
        location.repair_server_id() == server_.server_id() && location.repair_generation() == chunk_id.generation;
    if (get_segment_serial(chunk_id.segment_id) >= response.next_serial()) {
      co_await report_chunk(Severity::kError, chunk_id, "belongs to a segment that its shard has never created");
    } else if (response.segments().empty() && response.removed_segment_ids().empty()) {
      co_await report_chunk(Severity::kWarning, chunk_id, "is quarantined: its shard has no record of its segment");
    } else if (!is_referenced(location, chunk_id) && !is_under_repair) {
      co_await report_chunk(Severity::kWarning, chunk_id, "is unreferenced and awaits deletion");
    }
    co_return Status{};
  }

  FsckContext& context_;
  RpcClient& rpc_client_;
  const pb::ServerInfo& server_;
  ShardId shard_id_;
  std::map<ChunkId, std::uint64_t> referenced_chunks_;            // With the length of the segment.
  std::map<ChunkId, std::optional<std::uint64_t>> held_lengths_;  // Absent for a damaged chunk.
};

}  // namespace

Task<Status> check_chunks(FsckContext& context, RpcClient& rpc_client, pb::ServerInfo server, ShardId shard_id) {
  ChunkCheck check(context, rpc_client, server, shard_id);
  co_return co_await check.run_check();
}

}  // namespace paldera
