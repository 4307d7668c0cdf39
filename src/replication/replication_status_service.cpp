#include "replication/replication_status_service.h"

#include <algorithm>

#include "base/path.h"
#include "replication/link_shares.h"
#include "rpc/audited_method.h"

namespace paldera {
namespace {

constexpr const char* kPriorityKey = "replication/priority";
constexpr Duration kReportLifetime = 3s;
constexpr Duration kPriorityLifetime = 5s;
constexpr int kMaxPriorityPaths = 100;

}  // namespace

ReplicationStatusService::ReplicationStatusService(Clock& clock, ClusterView& view, RpcServer& rpc_server,
                                                   Coordinator& coordinator, ShardHost& shard_host)
    : clock_(clock), view_(view), coordinator_(coordinator), shard_host_(shard_host) {
  RpcServer& server = rpc_server;
  server.register_method<pb::ReportReplication>(Access::kServer,
                                                std::bind_front(&ReplicationStatusService::accept_report, this));
  server.register_method<pb::GetLinkLatency>(Access::kServer,
                                             [this](CallContext& call, const auto&) { return get_link_latency(call); });
  server.register_method<pb::GetReplicationStatus>(Access::kAdmin,
                                                   [this](CallContext& call, const auto&) { return get_status(call); });
  register_audited_method<pb::SetReplicationPriority>(server,
                                                      std::bind_front(&ReplicationStatusService::set_priority, this));
}

Task<Status> ReplicationStatusService::refresh_replication_status(Deadline deadline) {
  CO_RETURN_IF_ERROR(shard_host_.find_leader(kReplicationStatusShardId));
  if (view_.get_map().role() != pb::SITE_ROLE_REPLICA) {
    co_return make_error(ErrorCode::kConflict, "site {} is not a replica: run this at the site that pulls",
                         view_.get_settings().site_name());
  }
  const TimePoint now = clock_.get_time();
  std::erase_if(reports_, [&](const auto& entry) { return entry.second.time + kReportLifetime < now; });
  if (priority_load_time_ + kPriorityLifetime < now) {
    priority_load_time_ = now;
    const Result<CoordinatorEntry> entry = co_await coordinator_.get_entry(kPriorityKey, deadline);
    if (entry.is_ok()) priority_.ParseFromString(entry->value);
  }
  co_return Status{};
}

Task<Result<pb::ReportReplication::Response>> ReplicationStatusService::accept_report(
    CallContext& call, pb::ReportReplication::Request request) {
  CO_RETURN_IF_ERROR(co_await refresh_replication_status(call.deadline));
  const ServerId reporter_id{request.server_id()};
  reports_[reporter_id] = {std::move(request), clock_.get_time()};
  pb::ReportReplication::Response response;
  for (const auto& [server_id, report] : reports_) {
    if (server_id != reporter_id) response.set_other_weight(response.other_weight() + report.request.weight());
    response.set_site_bytes_per_second(response.site_bytes_per_second() + report.request.bytes_per_second());
  }
  *response.mutable_priority() = priority_;
  co_return response;
}

Task<Result<pb::GetLinkLatency::Response>> ReplicationStatusService::get_link_latency(CallContext& call) {
  CO_RETURN_IF_ERROR(co_await refresh_replication_status(call.deadline));
  pb::GetLinkLatency::Response response;
  for (const auto& [server_id, report] : reports_) {
    response.set_latency_ns(std::max(response.latency_ns(), report.request.transfer_latency_ns()));
  }
  co_return response;
}

Task<Result<pb::GetReplicationStatus::Response>> ReplicationStatusService::get_status(CallContext& call) {
  CO_RETURN_IF_ERROR(co_await refresh_replication_status(call.deadline));
  pb::GetReplicationStatus::Response response;
  for (const auto& [server_id, report] : reports_) {
    response.mutable_held_back_datasets()->MergeFrom(report.request.held_back_datasets());
    response.mutable_unreadable_backlogs()->MergeFrom(report.request.unreadable_backlogs());
  }
  *response.mutable_priority() = priority_;
  co_return response;
}

Task<Result<pb::SetReplicationPriority::Response>> ReplicationStatusService::set_priority(
    CallContext& call, pb::SetReplicationPriority::Request request) {
  CO_RETURN_IF_ERROR(validate_path(request.path()));
  CO_RETURN_IF_ERROR(co_await refresh_replication_status(call.deadline));
  CO_ASSIGN_OR_RETURN(const CoordinatorEntry entry, co_await coordinator_.get_entry(kPriorityKey, call.deadline));
  CO_ASSIGN_OR_RETURN(auto priority, parse_message<pb::PriorityPaths>(as_byte_span(entry.value)));
  auto& paths = *priority.mutable_paths();
  paths.erase(std::remove(paths.begin(), paths.end(), request.path()), paths.end());
  if (request.is_prioritized()) priority.add_paths(request.path());
  if (paths.size() > kMaxPriorityPaths) {
    co_return make_error(ErrorCode::kLimitExceeded, "at most {} paths can have priority", kMaxPriorityPaths);
  }
  const Result<std::int64_t> revision =
      co_await coordinator_.compare_and_swap(kPriorityKey, entry.revision, priority.SerializeAsString(), call.deadline);
  // The caller repeats the request after a concurrent change.
  if (!revision.is_ok()) co_return Error{ErrorCode::kUnavailable, revision.get_error().message};
  priority_ = std::move(priority);
  co_return pb::SetReplicationPriority::Response{};
}

}  // namespace paldera
