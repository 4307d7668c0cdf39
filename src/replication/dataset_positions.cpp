#include "replication/dataset_positions.h"

#include <algorithm>
#include <numeric>

#include "metadata/state/missing_files.h"
#include "replication/site_identity.h"
#include "topology/datasets.h"
#include "topology/event_identity.h"

namespace paldera {
namespace {

constexpr Duration kRequestTimeout = 30s;
constexpr std::uint32_t kDatasetsPerPage = 1000;

pb::Mutation make_acknowledgement(const Client& local_client, std::string dataset_path, std::uint64_t sequence,
                                  Checksum digest) {
  pb::Mutation mutation;
  mutation.set_dataset_path(std::move(dataset_path));
  mutation.mutable_acknowledge_events()->set_sequence(sequence);
  mutation.mutable_acknowledge_events()->set_digest(digest);
  identify_site(local_client, *mutation.mutable_acknowledge_events());
  return mutation;
}

}  // namespace

bool is_dataset_path(const pb::SiteSettings& settings, std::string_view path) {
  return get_directory_dataset(settings, path) == path;
}

Task<Result<pb::ReadEvents::Response>> read_history(Client& client, pb::ReadEvents::Request request) {
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), request.dataset_path())));
  Result<pb::ReadEvents::Response> response = co_await client.get_router().call_leader<pb::ReadEvents>(
      request, client.get_runtime().clock.get_deadline(kRequestTimeout));
  const bool has_other_depth = response.has_error(ErrorCode::kInvalidArgument) &&
                               !is_dataset_path(client.get_settings(), request.dataset_path());
  if (response.has_error(ErrorCode::kNotFound) || has_other_depth) co_return pb::ReadEvents::Response{};
  co_return response;
}

Task<Result<std::vector<pb::Event>>> read_event_page(Client& client, std::string dataset_path,
                                                     std::uint64_t from_sequence, std::uint32_t limit) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(std::move(dataset_path));
  request.set_from_sequence(from_sequence);
  request.set_limit(limit);
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(client, std::move(request)));
  co_return std::vector(response.events().begin(), response.events().end());
}

Task<Result<bool>> is_common_event(Client& local_client, Client& peer_client, std::string dataset_path,
                                   std::uint64_t sequence) {
  CO_ASSIGN_OR_RETURN(const auto local, co_await read_event_page(local_client, dataset_path, sequence, 1));
  CO_ASSIGN_OR_RETURN(const auto peer, co_await read_event_page(peer_client, dataset_path, sequence, 1));
  co_return !local.empty() && !peer.empty() && local[0].sequence() == peer[0].sequence() &&
      local[0].digest() == peer[0].digest();
}

Task<Status> check_peer_has_event(Client& peer_client, std::string dataset_path, pb::Event event) {
  CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(peer_client, dataset_path, event.sequence(), 1));
  if (!events.empty() && (events[0].sequence() > event.sequence() || events[0].digest() == event.digest())) {
    co_return Status{};
  }
  co_return make_replaced_history_error(dataset_path);
}

// A binary search, from the first event that neither site has trimmed.
Task<Result<std::uint64_t>> find_common_sequence(Client& local_client, Client& peer_client, std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset local, co_await read_dataset(local_client, dataset_path));
  CO_ASSIGN_OR_RETURN(const pb::Dataset peer, co_await read_dataset(peer_client, dataset_path));
  std::uint64_t common_sequence = 0;
  std::uint64_t first = std::max({local.trimmed_sequence(), peer.trimmed_sequence(), std::uint64_t{1}});
  for (std::uint64_t last = std::min(local.last_sequence(), peer.last_sequence()); first <= last;) {
    const std::uint64_t middle = std::midpoint(first, last);
    CO_ASSIGN_OR_RETURN(const bool is_common,
                        co_await is_common_event(local_client, peer_client, dataset_path, middle));
    if (is_common) {
      common_sequence = middle;
      first = middle + 1;
    } else {
      last = middle - 1;
    }
  }
  co_return common_sequence;
}

Task<Result<pb::Dataset>> read_dataset(Client& client, std::string dataset_path) {
  pb::ReadEvents::Request request;
  request.set_dataset_path(std::move(dataset_path));
  CO_ASSIGN_OR_RETURN(const auto response, co_await read_history(client, std::move(request)));
  co_return response.dataset();
}

Task<Status> acknowledge_position(const Client& local_client, Client& primary_client, std::string dataset_path,
                                  std::uint64_t sequence, Checksum digest, bool allows_rewind, bool is_sealed) {
  pb::Mutation mutation = make_acknowledgement(local_client, std::move(dataset_path), sequence, digest);
  mutation.mutable_acknowledge_events()->set_is_sealed(is_sealed);
  mutation.mutable_acknowledge_events()->set_allows_rewind(allows_rewind);
  co_return to_status(co_await primary_client.apply_mutation(std::move(mutation)));
}

Task<Status> acknowledge_with_missing_files(const Client& local_client, Client& primary_client,
                                            std::string dataset_path, std::uint64_t sequence, Checksum digest,
                                            std::vector<std::uint64_t> missing_file_ids) {
  // The primary may have been rolled back to a format that ignores the list.
  if (!missing_file_ids.empty() &&
      primary_client.get_view().get_format_version() < metadata::kMissingFileFormatVersion) {
    co_return make_error(ErrorCode::kUnavailable, "the missing files of dataset {} need format {} at the primary site",
                         dataset_path, metadata::kMissingFileFormatVersion);
  }
  pb::Mutation mutation = make_acknowledgement(local_client, std::move(dataset_path), sequence, digest);
  mutation.mutable_acknowledge_events()->set_lists_missing_files(true);
  mutation.mutable_acknowledge_events()->mutable_missing_file_ids()->Assign(missing_file_ids.begin(),
                                                                            missing_file_ids.end());
  co_return to_status(co_await primary_client.apply_mutation(std::move(mutation)));
}

Task<Result<pb::Dataset>> exclude_unlisted_files(Client& local_client, pb::Dataset local) {
  if (local.first_unlisted_file_id() == 0) co_return local;
  const std::uint64_t sequence = local.first_unlisted_file_id() - 1;
  CO_ASSIGN_OR_RETURN(const auto events, co_await read_event_page(local_client, local.path(), sequence, 1));
  // The digest must be of the history that the list describes.
  CO_ASSIGN_OR_RETURN(const auto last_events,
                      co_await read_event_page(local_client, local.path(), local.last_sequence(), 1));
  if (events.empty() || events[0].sequence() != sequence || last_events.empty() ||
      last_events[0].digest() != local.last_digest()) {
    co_return make_replaced_history_error(local.path());
  }
  local.set_last_sequence(sequence);
  local.set_last_digest(events[0].digest());
  local.clear_first_unlisted_file_id();
  co_return local;
}

Task<Status> acknowledge_dataset(Client& local_client, Client& primary_client, pb::Dataset local) {
  CO_ASSIGN_OR_RETURN(const pb::Dataset prefix, co_await exclude_unlisted_files(local_client, std::move(local)));
  std::vector<std::uint64_t> file_ids(prefix.missing_file_ids().begin(), prefix.missing_file_ids().end());
  co_return co_await acknowledge_with_missing_files(local_client, primary_client, prefix.path(), prefix.last_sequence(),
                                                    prefix.last_digest(), std::move(file_ids));
}

Task<Status> mark_history(Client& client, std::string dataset_path, pb::Mutation::MarkHistory mark) {
  pb::Mutation mutation;
  mutation.set_dataset_path(std::move(dataset_path));
  *mutation.mutable_mark_history() = std::move(mark);
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

Task<Result<std::set<std::uint64_t>>> list_reusable_files(Client& client, std::string dataset_path,
                                                          std::uint64_t from_sequence, std::uint32_t event_count) {
  pb::ListReusableFiles::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(client.get_settings(), dataset_path)));
  request.set_dataset_path(std::move(dataset_path));
  request.set_from_sequence(from_sequence);
  request.set_event_count(event_count);
  CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::ListReusableFiles>(
                                               request, client.get_runtime().clock.get_deadline(kRequestTimeout)));
  co_return std::set(response.sequences().begin(), response.sequences().end());
}

Task<Result<pb::ListDatasets::Response>> list_dataset_page(Client& client, pb::ListDatasets::Request request) {
  request.set_limit(kDatasetsPerPage);
  co_return co_await client.get_router().call_leader<pb::ListDatasets>(
      request, client.get_runtime().clock.get_deadline(kRequestTimeout));
}

DatasetPairPage pair_dataset_pages(const pb::ListDatasets::Response& local_page,
                                   const pb::ListDatasets::Response& peer_page) {
  DatasetPairPage result;
  std::map<std::string, DatasetPair>& pairs = result.pairs;
  for (const pb::Dataset& dataset : peer_page.datasets()) pairs[dataset.path()].peer = dataset;
  for (const pb::Dataset& dataset : local_page.datasets()) pairs[dataset.path()].local = dataset;
  // Both listings are complete only up to the earlier of their ends.
  for (const pb::ListDatasets::Response* page : {&peer_page, &local_page}) {
    if (page->has_more()) pairs.erase(pairs.upper_bound(page->datasets().rbegin()->path()), pairs.end());
  }
  if (peer_page.has_more() || local_page.has_more()) result.next_start_after = pairs.rbegin()->first;
  return result;
}

Task<Status> visit_datasets(Client& client, pb::ListDatasets::Request request,
                            std::function<Task<Status>(const pb::Dataset&)> visitor) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const pb::ListDatasets::Response page, co_await list_dataset_page(client, request));
    for (const pb::Dataset& dataset : page.datasets()) {
      CO_RETURN_IF_ERROR(co_await visitor(dataset));
      request.set_start_after(dataset.path());
    }
    if (!page.has_more()) co_return Status{};
  }
}

Task<Status> visit_site_datasets(Client& client, pb::ListDatasets::Request request,
                                 std::function<Task<Status>(const pb::Dataset&)> visitor) {
  for (std::uint32_t shard_id = 0; shard_id < client.get_view().get_settings().shard_count(); ++shard_id) {
    request.set_shard_id(shard_id);
    CO_RETURN_IF_ERROR(co_await visit_datasets(client, request, visitor));
  }
  co_return Status{};
}

}  // namespace paldera
