#include "replication/peer_restore.h"

#include <algorithm>

#include "base/log.h"
#include "client/sparse_copy.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr std::uint32_t kSegmentsPerPage = 1000;

// The shard accepts the new extents only if their size and checksum are those of its own record.
Task<Status> restore_file(Client& local_client, Client& peer_client, std::string dataset_path,
                          pb::ListSegmentFiles::File file) {
  if (file.file_id() == 0) co_return make_error(ErrorCode::kDataLoss, "{} is staged and has no copy", file.path());
  CO_ASSIGN_OR_RETURN(const auto reader, co_await peer_client.open_file_by_id(dataset_path, file.file_id()));
  CO_ASSIGN_OR_RETURN(const bool is_same_file,
                      co_await is_common_event(local_client, peer_client, dataset_path, file.file_id()));
  if (!is_same_file) {
    co_return make_error(ErrorCode::kConflict, "file {} of dataset {} is another file at the peer site", file.file_id(),
                         dataset_path);
  }
  CO_ASSIGN_OR_RETURN(const auto writer,
                      co_await local_client.create_file(file.path(), {.relocated_file_id = file.file_id()}));
  CO_RETURN_IF_ERROR(co_await copy_file_content(*reader, *writer));
  CO_RETURN_IF_ERROR(co_await writer->close_file());
  log_warning("restored {} from the peer site", file.path());
  co_return Status{};
}

Task<Status> restore_segment(Client& local_client, SiteClients& clients, SegmentId segment_id) {
  CO_ASSIGN_OR_RETURN(Client* const peer_client, co_await clients.get_peer_client());
  pb::ListSegmentFiles::Request request;
  request.set_shard_id(to_integer(get_segment_shard(segment_id)));
  request.set_segment_id(to_integer(segment_id));
  Status first_failure;
  do {
    CO_ASSIGN_OR_RETURN(const auto page, co_await local_client.get_router().call_leader<pb::ListSegmentFiles>(
                                             request, local_client.get_runtime().clock.get_deadline(kRequestTimeout)));
    for (const pb::ListSegmentFiles::File& file : page.files()) {
      const Status status = co_await restore_file(local_client, *peer_client, page.dataset_path(), file);
      if (!status.is_ok() && is_transient(status.get_error().code)) co_return status;
      if (first_failure.is_ok()) first_failure = status;
    }
    request.set_cursor(page.cursor());
  } while (!request.cursor().empty());
  co_return first_failure;
}

Task<Result<std::vector<SegmentId>>> list_lost_segments(Client& client, std::uint32_t shard_id) {
  pb::ListSegments::Request request;
  request.set_shard_id(shard_id);
  request.set_limit(kSegmentsPerPage);
  std::vector<SegmentId> segment_ids;
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await client.get_router().call_leader<pb::ListSegments>(
                                             request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
    for (const pb::Segment& segment : page.segments()) {
      request.set_start_after(segment.segment_id());
      if (is_beyond_repair(segment, client.get_settings())) segment_ids.push_back(SegmentId{segment.segment_id()});
    }
    has_more = page.has_more();
  }
  co_return segment_ids;
}

// A repair clears a damage flag without changing damage_version.
Task<Result<bool>> is_segment_still_lost(Client& client, SegmentId segment_id) {
  pb::GetSegments::Request request;
  request.set_shard_id(to_integer(get_segment_shard(segment_id)));
  request.add_segment_ids(to_integer(segment_id));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::GetSegments>(
                                               request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
  co_return !response.segments().empty() && is_beyond_repair(response.segments(0), client.get_settings());
}

}  // namespace

bool is_beyond_repair(const pb::Segment& segment, const pb::SiteSettings& settings) {
  return std::count_if(segment.chunks().begin(), segment.chunks().end(), std::mem_fn(&pb::ChunkLocation::is_damaged)) >
         settings.parity_chunk_count();
}

Task<Status> PeerRestorer::restore_shard(pb::ShardSummary summary) {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  LostSegments& lost = shards_[summary.shard_id()];
  if (lost.damage_version != summary.damage_version()) {
    CO_ASSIGN_OR_RETURN(lost.segment_ids, co_await list_lost_segments(*client, summary.shard_id()));
    lost.damage_version = summary.damage_version();
  }
  Status first_failure;
  for (const SegmentId segment_id : lost.segment_ids) {
    CO_ASSIGN_OR_RETURN(const bool is_lost, co_await is_segment_still_lost(*client, segment_id));
    if (!is_lost) continue;
    const Status status = co_await restore_segment(*client, clients_, segment_id);
    if (first_failure.is_ok()) first_failure = status;
  }
  co_return first_failure;
}

}  // namespace paldera
