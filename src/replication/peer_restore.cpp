#include "replication/peer_restore.h"

#include <algorithm>

#include "base/log.h"
#include "client/sparse_copy.h"
#include "metadata/service/lost_segments.h"
#include "replication/dataset_positions.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr std::uint32_t kSegmentsPerPage = 1000;

Task<Status> restore_file(Client& local_client, Client& peer_client, std::string dataset_path,
                          pb::ListSegmentFiles::File file) {
  if (file.file_id() == 0) co_return make_error(ErrorCode::kDataLoss, "{} is staged and has no copy", file.path());
  co_return co_await restore_file_from_peer(local_client, peer_client, std::move(dataset_path), file.file_id());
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

// Adds the lost segments with a chunk on `server_id`, or, if it is 0, with a damaged chunk.
Task<Status> add_lost_segments(Client& client, std::uint32_t shard_id, std::uint32_t server_id,
                               std::set<SegmentId>& segment_ids) {
  pb::ListSegments::Request request;
  request.set_shard_id(shard_id);
  request.set_server_id(server_id);
  request.set_limit(kSegmentsPerPage);
  for (bool has_more = true; has_more;) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await client.get_router().call_leader<pb::ListSegments>(
                                             request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
    for (const pb::Segment& segment : page.segments()) {
      request.set_start_after(segment.segment_id());
      if (metadata::needs_restore(segment, client.get_view())) segment_ids.insert(SegmentId{segment.segment_id()});
    }
    has_more = page.has_more();
  }
  co_return Status{};
}

// A repair clears a damage flag without changing damage_version.
Task<Result<bool>> is_segment_still_lost(Client& client, SegmentId segment_id) {
  pb::GetSegments::Request request;
  request.set_shard_id(to_integer(get_segment_shard(segment_id)));
  request.add_segment_ids(to_integer(segment_id));
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::GetSegments>(
                                               request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
  co_return !response.segments().empty() && metadata::needs_restore(response.segments(0), client.get_view());
}

Task<Result<bool>> is_file_purged(Client& client, std::string dataset_path, std::uint64_t file_id) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(std::move(dataset_path));
  request.set_from_sequence(file_id);
  request.set_limit(1);
  request.set_includes_layouts(true);
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(client, std::move(request)));
  co_return !response.layouts().empty() && response.events(0).sequence() == file_id && response.layouts(0).is_purged();
}

}  // namespace

// The shard accepts the new extents only if their size and checksum are those of its own record.
Task<Status> restore_file_from_peer(Client& local_client, Client& peer_client, std::string dataset_path,
                                    std::uint64_t file_id) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await peer_client.open_file_by_id(dataset_path, file_id));
  CO_ASSIGN_OR_RETURN(const bool is_same_file,
                      co_await is_common_event(local_client, peer_client, dataset_path, file_id));
  if (!is_same_file) {
    co_return make_error(ErrorCode::kConflict, "file {} of dataset {} is another file at the peer site", file_id,
                         dataset_path);
  }
  const std::string path = reader->get_entry().path();
  CO_ASSIGN_OR_RETURN(const auto writer, co_await local_client.create_file(path, {.relocated_file_id = file_id}));
  CO_RETURN_IF_ERROR(co_await copy_file_content(*reader, *writer));
  CO_RETURN_IF_ERROR(co_await writer->close_file());
  log_warning("restored {} from the peer site", path);
  co_return Status{};
}

Task<Status> restore_missing_files_at_peer(Client& local_client, Client& peer_client, std::string dataset_path) {
  Client& source = local_client;
  Client& destination = peer_client;
  // Each restored file can add an unlisted one to the list.
  for (std::uint64_t last_file_id = 0;;) {
    CO_ASSIGN_OR_RETURN(const pb::Dataset dataset, co_await read_dataset(destination, dataset_path));
    const auto next = std::ranges::upper_bound(dataset.missing_file_ids(), last_file_id);
    if (next == dataset.missing_file_ids().end()) co_return Status{};
    for (const std::uint64_t file_id : std::vector(next, dataset.missing_file_ids().end())) {
      last_file_id = file_id;
      // A server can open a purged file until the purge is acknowledged.
      CO_ASSIGN_OR_RETURN(const bool is_purged, co_await is_file_purged(source, dataset_path, file_id));
      if (is_purged) continue;
      const Status status = co_await restore_file_from_peer(destination, source, dataset_path, file_id);
      if (!status.is_ok() && is_transient(status.get_error().code)) co_return status;
    }
  }
}

bool is_beyond_repair(const pb::Segment& segment, const pb::SiteSettings& settings) {
  return std::count_if(segment.chunks().begin(), segment.chunks().end(), std::mem_fn(&pb::ChunkLocation::is_damaged)) >
         settings.parity_chunk_count();
}

bool may_have_lost_segments(const pb::ShardSummary& summary, const ClusterView& view) {
  return summary.damaged_segment_count() > 0 ||
         metadata::list_dead_servers(view).size() > view.get_settings().parity_chunk_count();
}

Task<Status> PeerRestorer::restore_shard(pb::ShardSummary summary) {
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients_.get_local_client());
  LostSegments& lost = shards_[summary.shard_id()];
  const std::uint64_t map_version = client->get_view().get_map().version();
  if (lost.damage_version != summary.damage_version() || lost.map_version != map_version) {
    LostSegments listed{summary.damage_version(), map_version};
    // Without a damaged chunk, more than m of a lost segment's servers are dead.
    std::set<std::uint32_t> server_ids = metadata::list_dead_servers(client->get_view());
    if (server_ids.size() <= client->get_settings().parity_chunk_count()) server_ids.clear();
    if (summary.damaged_segment_count() > 0) server_ids.insert(0);
    for (const std::uint32_t server_id : server_ids) {
      CO_RETURN_IF_ERROR(co_await add_lost_segments(*client, summary.shard_id(), server_id, listed.segment_ids));
    }
    lost = std::move(listed);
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
