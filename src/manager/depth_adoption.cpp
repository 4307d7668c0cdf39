#include "manager/depth_adoption.h"

#include <algorithm>

#include "base/log.h"
#include "base/task_group.h"
#include "proto/namespace.pb.h"
#include "proto/segments.pb.h"
#include "topology/beamline_depths.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

Task<Status> distribute_depths(const ClusterView& view, ShardRouter& router, Deadline deadline) {
  std::vector<Task<Result<pb::GetShardSummary::Response>>> calls;
  for (std::uint32_t shard_id = 0; shard_id < view.get_settings().shard_count(); ++shard_id) {
    pb::GetShardSummary::Request request;
    request.set_shard_id(shard_id);
    request.set_min_map_version(view.get_map().version());
    calls.push_back(router.call_leader<pb::GetShardSummary>(request, deadline));
  }
  for (const auto& response : co_await wait_for_all(std::move(calls))) CO_RETURN_IF_ERROR(response);
  co_return Status{};
}

Task<Result<bool>> check_beamline_exists(const ClusterView& view, ShardRouter& router, std::string beamline_name,
                                         Deadline deadline) {
  pb::LookUp::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(view.get_settings(), "/")));
  request.set_path("/" + beamline_name);
  const auto response = co_await router.call_leader<pb::LookUp>(request, deadline);
  if (response.has_error(ErrorCode::kNotFound)) co_return false;
  CO_RETURN_IF_ERROR(response);
  co_return true;
}

}  // namespace

Task<Status> check_new_depths(const ClusterView& view, ShardRouter& router, pb::SiteSettings configured,
                              Deadline deadline) {
  if (view.get_map().role() == pb::SITE_ROLE_REPLICA) co_return Status{};  // It takes the depths of its primary.
  for (const pb::BeamlineSettings& beamline : extract_beamline_depths(configured)) {
    if (find_beamline_settings(view.get_settings(), beamline.name()) != nullptr) continue;
    CO_ASSIGN_OR_RETURN(const bool exists, co_await check_beamline_exists(view, router, beamline.name(), deadline));
    if (!exists) continue;
    co_return make_error(ErrorCode::kInvalidArgument,
                         "beamline {} already exists, so it cannot get dataset_depth={}; remove its directory first",
                         beamline.name(), beamline.dataset_depth());
  }
  co_return Status{};
}

Task<Status> advance_pending_depth(const ClusterView& view, ShardRouter& router, MapStore& map_store,
                                   Deadline deadline) {
  const auto& beamlines = view.get_settings().beamlines();
  const auto found = std::ranges::find_if(beamlines, &pb::BeamlineSettings::pending_dataset_depth);
  if (found == beamlines.end()) co_return Status{};
  // The view's map can be replaced at each suspension.
  const std::string name = found->name();  // NOLINT(performance-unnecessary-copy-initialization)
  const std::uint32_t depth = found->dataset_depth();
  const std::uint32_t pending_depth = found->pending_dataset_depth();
  CO_RETURN_IF_ERROR(co_await distribute_depths(view, router, deadline));
  bool is_last_step = depth == pending_depth;
  if (!is_last_step) {
    CO_ASSIGN_OR_RETURN(is_last_step, co_await check_beamline_exists(view, router, name, deadline));
    if (is_last_step) {
      log_error("beamline {} already exists, so it cannot get dataset_depth={}", name, pending_depth);
    }
  }
  const MapStore::MapChange change = [&](pb::ClusterMap& map) {
    pb::BeamlineSettings& beamline = ensure_beamline(*map.mutable_settings(), name);
    // Another manager may have taken this step.
    if (beamline.dataset_depth() != depth || beamline.pending_dataset_depth() == 0) return Status{};
    if (is_last_step) {
      beamline.clear_pending_dataset_depth();
    } else {
      beamline.set_dataset_depth(beamline.pending_dataset_depth());
    }
    return Status{};
  };
  co_return co_await map_store.change_map(change, deadline);
}

}  // namespace paldera
