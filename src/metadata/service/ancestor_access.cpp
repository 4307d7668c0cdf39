#include "metadata/service/ancestor_access.h"

#include "base/path.h"
#include "metadata/service/discarded_history.h"
#include "metadata/state/directory_access.h"
#include "metadata/state/former_ancestors.h"
#include "metadata/state/limits.h"
#include "metadata/state/removed_directories.h"
#include "topology/datasets.h"
#include "topology/private_mode.h"

namespace paldera::metadata {
namespace {

// The directory that was last removed at `path`. Its root is the present one unless `dataset` was removed since.
Task<Result<pb::DirectoryAccess>> read_last_removed_access(ShardSession& session, pb::DatasetRecord dataset,
                                                           std::string path) {
  pb::DirectoryAccess access;
  *access.mutable_attributes() = read_removed_directory_access(session.get_state(), dataset.dataset_id(), path);
  bool has_same_root = dataset.removal_sequence() == 0;
  for (std::uint64_t sequence = dataset.dataset().last_sequence();
       !has_same_root && sequence > dataset.removal_sequence(); --sequence) {
    if (sequence % kMaxStepItemCount == 0) co_await yield_execution();
    CO_RETURN_IF_ERROR(session.check_active());
    const std::optional<pb::EventRecord> stored = DatasetReader(session.get_state(), dataset).read_event(sequence);
    has_same_root = stored && stored->event().child_sequence() != 0 && stored->event().path() == path;
  }
  access.set_root_id(has_same_root ? dataset.dataset().parent_sequence() : kRemovedDirectoryId);
  co_return access;
}

}  // namespace

Task<Result<std::optional<pb::DirectoryAccess>>> fetch_access(ShardSession& session, ShardRouter& router,
                                                              std::string path, std::uint64_t directory_id,
                                                              Deadline deadline) {
  pb::GetDirectoryAccess::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(session.get_settings(), get_parent_path(path))));
  request.set_path(std::move(path));
  request.set_directory_id(directory_id);
  const auto response = co_await router.call_leader<pb::GetDirectoryAccess>(request, deadline);
  if (response.has_error(ErrorCode::kNotFound)) co_return std::nullopt;
  CO_RETURN_IF_ERROR(response);
  co_return response->access();
}

Task<Result<pb::GetDirectoryAccess::Response>> serve_get_directory_access(ShardRouter& router, ShardSession& session,
                                                                          const CallContext& call,
                                                                          pb::GetDirectoryAccess::Request request) {
  CO_RETURN_IF_ERROR(validate_path(request.path()));
  const std::string dataset_path(get_parent_path(request.path()));
  if (const ShardId shard_id = get_dataset_shard(session.get_settings(), dataset_path);
      shard_id != session.get_shard_id()) {
    request.set_shard_id(to_integer(shard_id));
    co_return co_await router.call_leader<pb::GetDirectoryAccess>(request, call.deadline);
  }
  CO_RETURN_IF_ERROR(session.check_dataset_path(dataset_path));
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  const Error unknown = make_error(ErrorCode::kNotFound, "directory '{}' with directory_id={} is unknown",
                                   request.path(), request.directory_id());
  const std::optional<pb::DatasetRecord> dataset = read_last_history(session, dataset_path);
  if (!dataset) co_return unknown;
  pb::GetDirectoryAccess::Response response;
  if (request.directory_id() == kRemovedDirectoryId) {
    CO_ASSIGN_OR_RETURN(*response.mutable_access(),
                        co_await read_last_removed_access(session, *dataset, request.path()));
    co_return response;
  }
  const DatasetReader reader(session.get_state(), *dataset);
  std::uint64_t directory_id = request.directory_id();
  if (directory_id == 0) {
    CO_ASSIGN_OR_RETURN(const PathLocation location, reader.find_entry(request.path()));
    directory_id = location.record->entry().sequence();
  }
  std::optional<pb::DirectoryAccess> access = find_directory_access(session.get_state(), *dataset, directory_id);
  // A dataset's root is never renamed, but a reconciliation gives its id to another entry.
  if (!access || reader.read_event(directory_id).value_or(pb::EventRecord{}).event().path() != request.path()) {
    co_return unknown;
  }
  if (request.known_sequence() != 0) {
    response.set_change_sequence(find_access_change(session.get_state(), *dataset, get_base_name(request.path()),
                                                    *access, request.known_sequence()));
  }
  *response.mutable_access() = *std::move(access);
  co_return response;
}

Task<Result<pb::OuterAncestors>> read_outer_ancestors(ShardSession& session, ShardRouter& router,
                                                      std::string dataset_path, std::uint64_t former_root_id,
                                                      Deadline deadline) {
  pb::OuterAncestors outer;
  outer.set_former_root_id(former_root_id);
  outer.set_current_root_id(
      session.read_dataset(dataset_path).value_or(pb::DatasetRecord{}).dataset().parent_sequence());
  std::uint64_t former_id = former_root_id;
  bool is_common = former_id == outer.current_root_id();
  for (std::string path = std::move(dataset_path); path != "/"; path = std::string(get_parent_path(path))) {
    CO_ASSIGN_OR_RETURN(const auto found, co_await fetch_access(session, router, path, 0, deadline));
    const pb::DirectoryAccess current = found.value_or(pb::DirectoryAccess{});
    *outer.add_current() = current.attributes();
    if (is_common || former_id == current.directory_id()) {
      is_common = true;
      outer.set_common_count(outer.common_count() + 1);
      *outer.add_former() = current.attributes();
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto former, co_await fetch_access(session, router, path, former_id, deadline));
    *outer.add_former() = former ? former->attributes() : make_unknown_access();
    former_id = former ? former->root_id() : current.root_id();
    is_common = former_id == current.root_id();
  }
  std::ranges::reverse(*outer.mutable_former());
  std::ranges::reverse(*outer.mutable_current());
  co_return outer;
}

}  // namespace paldera::metadata
