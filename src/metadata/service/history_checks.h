#pragma once

#include <functional>

#include "metadata/service/shard_session.h"
#include "rpc/rpc_server.h"
#include "topology/datasets.h"

// Withholds from users the answers that a rollback of either site may have made wrong. Servers get them.
namespace paldera::metadata {

// Returns once a replica may answer users' reads of the shard.
using ReadGate = std::function<Task<Status>(ShardId, Deadline)>;
// Fails if a primary may not call a name of the shard absent. A provisional miss may precede a write of the name.
using MissGate = std::function<Status(ShardId, bool is_provisional)>;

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
// Whether `principal` may write `path` or a name below it.
bool may_write_within(const Principal& principal, std::string_view path);
// A program of format 1 takes every entry for an immutable file, so it must not use a staging dataset.
Status check_client_supports_dataset(const ShardSession& session, const CallContext& call,
                                     std::string_view dataset_path);
// The client checks a purge for the sources of moves, and for a suspension, which one of format 1 does not know.
Status check_client_supports_purge(const ShardSession& session, const CallContext& call);
Status check_client_supports_target(const ShardSession& session, const CallContext& call, const ReadTarget& target,
                                    const Status& outcome);
// A fenced site has names that the promoted site may have bound to other bytes. An admin reads them to save its files.
Status check_fenced_site_read(const ShardSession& session, const Principal& principal, const ReadTarget& target);
// Precedes an answer that a name is absent, and a listing. See audit_dataset_entries().
Task<Status> audit_target_entries(ShardSession& session, ReadTarget target, Deadline deadline);
// An error that replaces the `outcome` of a user's read.
Status check_history_marks(const ShardSession& session, const ReadTarget& target, const Status& outcome);

// Returns a handler that applies the gates, which must outlive it, and check_history_marks() to the reads of `handler`.
template <typename Method, typename Handler>
auto add_history_checks(const ReadGate& gate, const MissGate& miss_gate, Handler handler) {
  using Response = Result<typename Method::Response>;
  return [&gate, &miss_gate, handler](ShardSession& session, const CallContext& call,
                                      typename Method::Request request) -> Task<Response> {
    if (call.principal->is_server()) co_return co_await handler(session, call, std::move(request));
    if (gate && session.get_role() == pb::SITE_ROLE_REPLICA) {
      CO_RETURN_IF_ERROR(co_await gate(session.get_shard_id(), call.deadline));
    }
    const ReadTarget target = get_read_target(request);
    bool expects_primary = false;
    if constexpr (requires { request.expects_primary(); }) expects_primary = request.expects_primary();
    bool requires_final_miss = false;
    if constexpr (std::is_same_v<Method, pb::LookUp>) {
      requires_final_miss = request.requires_final_miss() || request.includes_layout();
    }
    Response response = co_await handler(session, call, std::move(request));
    CO_RETURN_IF_ERROR(check_client_supports_target(session, call, target, to_status(response)));
    bool is_miss = response.has_error(ErrorCode::kNotFound) || response.has_error(ErrorCode::kNotDirectory);
    if constexpr (std::is_same_v<Method, pb::LookUp>) is_miss |= response.is_ok() && response->has_creation_status();
    if (is_miss) CO_RETURN_IF_ERROR(check_miss_is_final(session, target, expects_primary));
    if (is_miss || (response.is_ok() && target.kind == ReadTarget::Kind::kDirectory)) {
      CO_RETURN_IF_ERROR(co_await audit_target_entries(session, target, call.deadline));
    }
    if (is_miss && miss_gate && target.kind == ReadTarget::Kind::kEntry && is_primary_site(session.get_role())) {
      const bool is_provisional = !requires_final_miss && may_write_within(*call.principal, target.path);
      CO_RETURN_IF_ERROR(miss_gate(session.get_shard_id(), is_provisional));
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
