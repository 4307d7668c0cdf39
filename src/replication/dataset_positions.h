#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "client/client.h"

// How far a site has come in a dataset's history.
namespace paldera {

// False for a dataset of the peer site if its beamline has a lower dataset_depth in `settings`.
bool is_dataset_path(const pb::SiteSettings& settings, std::string_view path);
// Asks the client's own site, and fills in the shard. The response is empty if the path has no dataset record there.
Task<Result<pb::ReadEvents::Response>> read_history(Client& client, pb::ReadEvents::Request request);
// Up to `limit` events from `from_sequence` on. A trimmed event may have a later sequence number.
Task<Result<std::vector<pb::Event>>> read_event_page(Client& client, std::string dataset_path,
                                                     std::uint64_t from_sequence, std::uint32_t limit);
// Whether both sites have the event `sequence`, and the same events before it.
Task<Result<bool>> is_common_event(Client& local_client, Client& peer_client, std::string dataset_path,
                                   std::uint64_t sequence);
// kConflict unless the peer site has `event`, or has trimmed it.
Task<Status> check_peer_has_event(Client& peer_client, std::string dataset_path, pb::Event event);
// The last event that both sites have, or 0.
Task<Result<std::uint64_t>> find_common_sequence(Client& local_client, Client& peer_client, std::string dataset_path);
// The record at the client's own site. A dataset that has none there is returned with an empty path.
Task<Result<pb::Dataset>> read_dataset(Client& client, std::string dataset_path);

Task<Status> acknowledge_position(const Client& local_client, Client& primary_client, std::string dataset_path,
                                  std::uint64_t sequence, Checksum digest, bool allows_rewind, bool is_sealed = false);
// Also replaces the primary's list of the files up to `sequence` whose bytes this site lacks.
Task<Status> acknowledge_with_missing_files(const Client& local_client, Client& primary_client,
                                            std::string dataset_path, std::uint64_t sequence, Checksum digest,
                                            std::vector<std::uint64_t> missing_file_ids);
// Returns `local` with the last_sequence and last_digest of the last event that precedes its unlisted files.
Task<Result<pb::Dataset>> exclude_unlisted_files(Client& local_client, pb::Dataset local);
// Acknowledges the events of `local` that precede its unlisted files, with its missing_file_ids.
Task<Status> acknowledge_dataset(Client& local_client, Client& primary_client, pb::Dataset local);

Task<Result<pb::ListDatasets::Response>> list_dataset_page(Client& client, pb::ListDatasets::Request request);
// Visits the datasets that `request` selects in its shard, page by page.
Task<Status> visit_datasets(Client& client, pb::ListDatasets::Request request,
                            std::function<Task<Status>(const pb::Dataset&)> visitor);
// The same in every shard.
Task<Status> visit_site_datasets(Client& client, pb::ListDatasets::Request request,
                                 std::function<Task<Status>(const pb::Dataset&)> visitor);

Task<Status> mark_history(Client& client, std::string dataset_path, pb::Mutation::MarkHistory mark);
// See pb::ListReusableFiles.
Task<Result<std::set<std::uint64_t>>> list_reusable_files(Client& client, std::string dataset_path,
                                                          std::uint64_t from_sequence, std::uint32_t event_count);

// A site without a record of the dataset has a default value.
struct DatasetPair {
  pb::Dataset local;
  pb::Dataset peer;
};

struct DatasetPairPage {
  std::map<std::string, DatasetPair> pairs;
  std::string next_start_after;  // Empty at the end.
};

// Joins the two sites' responses to one request.
DatasetPairPage pair_dataset_pages(const pb::ListDatasets::Response& local_page,
                                   const pb::ListDatasets::Response& peer_page);

}  // namespace paldera
