#include "client/directory_location.h"

#include "topology/datasets.h"

namespace paldera {

// A server of an earlier version takes the request for one of a missing file, for which the key may have no grant.
Task<Result<std::optional<std::string>>> fetch_directory_path(ShardRouter& router, const ClusterView& view,
                                                              std::string dataset_path, pb::EntryIdentity directory,
                                                              Deadline deadline) {
  pb::GetLayout::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(view.get_settings(), dataset_path)));
  request.set_dataset_path(dataset_path);
  request.set_directory_id(directory.sequence());
  const auto response = co_await router.call_leader<pb::GetLayout>(request, deadline);
  const bool may_be_earlier_version = response.has_error(ErrorCode::kPermissionDenied) && view.get_format_version() < 4;
  if (response.has_error(ErrorCode::kNotFound) || may_be_earlier_version) co_return std::nullopt;
  CO_RETURN_IF_ERROR(response);
  if (response->entry().creation_unix_ns() != directory.creation_unix_ns()) co_return std::nullopt;
  co_return response->entry().path();
}

}  // namespace paldera
