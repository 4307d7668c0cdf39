#pragma once

#include "metadata/service/lease_checks.h"
#include "metadata/service/shard_session.h"
#include "rpc/rpc_server.h"
#include "topology/datasets.h"

// Withholds from users the answers that a rollback of either site may have made wrong. Servers get them.
namespace paldera::metadata {

// What a request reads. Which entry a name has can be outdated; an event or a file id cannot.
struct ReadTarget {
  std::string path;
  enum class Kind { kEntry, kDirectory, kHistory } kind;
};

inline ReadTarget get_read_target(const pb::LookUp::Request& request) {
  return {request.path(), ReadTarget::Kind::kEntry};
}
inline ReadTarget get_read_target(const pb::ListDirectory::Request& request) {
  return {request.path(), ReadTarget::Kind::kDirectory};
}
template <typename Request>
ReadTarget get_read_target(const Request& request) {
  return {request.dataset_path(), ReadTarget::Kind::kHistory};
}

// Fails if the caller would take a name that this site lacks for absent, although the roles have changed.
Status check_miss_is_final(const ShardSession& session, const ReadTarget& target, bool expects_primary);
// A fenced site has names that the promoted site may have bound to other bytes. An admin reads them to save its files.
Status check_fenced_site_read(const ShardSession& session, const Principal& principal, const ReadTarget& target);
// Precedes an answer that a name is absent, and a listing. See audit_dataset_entries().
Task<Status> audit_target_entries(ShardSession& session, ReadTarget target, Deadline deadline);
// An error that replaces the `outcome` of a user's read.
Status check_history_marks(const ShardSession& session, const ReadTarget& target, const Status& outcome);

// Returns a handler that applies the gate of a replica, the lease and check_history_marks() to the reads of `handler`.
template <typename Method, typename Handler>
auto add_history_checks(Handler handler) {
  using Response = Result<typename Method::Response>;
  return [handler](ShardSession& session, const CallContext& call, typename Method::Request request) -> Task<Response> {
    if (call.principal->is_server()) co_return co_await handler(session, call, std::move(request));
    if (session.get_role() == pb::SITE_ROLE_REPLICA) {
      CO_RETURN_IF_ERROR(
          co_await session.get_history_gate().wait_for_replica_history(session.get_shard_id(), call.deadline));
    }
    const ReadTarget target = get_read_target(request);
    bool expects_primary = false;
    if constexpr (requires { request.expects_primary(); }) expects_primary = request.expects_primary();
    Response response = co_await handler(session, call, std::move(request));
    if (response.is_ok()) CO_RETURN_IF_ERROR(apply_lease(session, *call.principal, *response));
    bool is_miss = response.has_error(ErrorCode::kNotFound) || response.has_error(ErrorCode::kNotDirectory);
    if constexpr (std::is_same_v<Method, pb::LookUp>) is_miss |= response.is_ok() && response->has_creation_status();
    if (is_miss) CO_RETURN_IF_ERROR(check_miss_is_final(session, target, expects_primary));
    if (is_miss || (response.is_ok() && target.kind == ReadTarget::Kind::kDirectory)) {
      CO_RETURN_IF_ERROR(co_await audit_target_entries(session, target, call.deadline));
    }
    if constexpr (std::is_same_v<Method, pb::LookUp>) {
      // The datasets below a directory may be unaffected.
      if (response.is_ok() && response->entry().type() == pb::ENTRY_TYPE_DIRECTORY) co_return response;
    }
    if constexpr (std::is_same_v<Method, pb::GetLayout>) {
      // The file may be in a discarded history, whose dataset has no events.
      if (response.is_ok() && session.get_role() == pb::SITE_ROLE_FENCED) co_return response;
    }
    if (response.is_ok()) CO_RETURN_IF_ERROR(check_fenced_site_read(session, *call.principal, target));
    CO_RETURN_IF_ERROR(check_history_marks(session, target, to_status(response)));
    co_return response;
  };
}

}  // namespace paldera::metadata
