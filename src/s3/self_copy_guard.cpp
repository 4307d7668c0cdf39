#include "s3/self_copy_guard.h"

#include <boost/algorithm/string/predicate.hpp>

#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr Duration kCallTimeout = 45s;
// Covers the retries of a deletion whose refusal did not reach the client, and concurrent moves.
constexpr std::chrono::minutes kSelfCopyGuardDuration = 10min;

// s5cmd 2.3 has the user agent of version 1 of the AWS SDK for Go.
bool may_move_onto_itself(const Call& call) {
  const std::string_view user_agent = call.get_fields().get_value("user-agent");
  return call.get_client().get_view().get_format_version() >= 5 && call.get_site_role() != pb::SITE_ROLE_REPLICA &&
         (boost::icontains(user_agent, "aws-sdk-go/") || boost::icontains(user_agent, "s5cmd"));
}

Task<Status> submit_record(const Call& call, std::string path, pb::Mutation::RecordAlias request) {
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(call.get_client().get_settings(), path)));
  request.set_path(std::move(path));
  *mutation.mutable_record_alias() = std::move(request);
  co_return to_status(co_await session->client->apply_mutation(std::move(mutation)));
}

// Only servers may read the guard.
Task<Result<pb::DeletionGuard>> fetch_deletion_guard(const Call& call, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  Client& client = *session->client;
  pb::LookUp::Request request;
  request.set_shard_id(
      to_integer(get_dataset_shard(client.get_settings(), get_entry_dataset(client.get_settings(), path))));
  request.set_path(path);
  const auto object =
      co_await client.get_router().call_leader<pb::LookUp>(request, call.gateway.clock.get_deadline(kCallTimeout));
  if (object.is_ok()) co_return object->deletion_guard();
  if (get_error_kind(object.get_error().code).status >= 500) co_return object.get_error();
  co_return pb::DeletionGuard();
}

}  // namespace

Task<Status> record_self_copy(const Call& call) {
  if (!may_move_onto_itself(call)) co_return Status{};
  pb::Mutation::RecordAlias request;
  request.set_records_self_copy(true);
  co_return co_await submit_record(call, call.get_path(), std::move(request));
}

Task<Status> check_single_deletion(const Call& call, std::string path) {
  if (!may_move_onto_itself(call) || !call.session->principal->has_permission(pb::PERMISSION_DELETE, path)) {
    co_return Status{};
  }
  CO_ASSIGN_OR_RETURN(const pb::DeletionGuard guard, co_await fetch_deletion_guard(call, path));
  if (guard.self_copy_unix_ns() == 0) co_return Status{};
  const Duration age(to_unix_nanoseconds(call.gateway.clock.get_wall_time()) - guard.self_copy_unix_ns());
  if (guard.has_refused_deletion() && age >= kSelfCopyGuardDuration) co_return Status{};
  if (!guard.has_refused_deletion()) {
    pb::Mutation::RecordAlias request;
    request.set_records_refused_deletion(true);
    // After a failure the next deletion is refused too.
    static_cast<void>(co_await submit_record(call, path, std::move(request)));
  }
  co_return make_error(kObjectMovedOntoItself,
                       "{} was copied onto itself, so this may be a move that would delete the only copy; repeat the "
                       "deletion at least {} minutes after the copy, or delete the file with `paldera rm`",
                       path, kSelfCopyGuardDuration.count());
}

}  // namespace paldera::s3
