#include "s3/object_aliases.h"

#include <algorithm>

#include "base/first_error.h"
#include "metadata/state/file_aliases.h"
#include "s3/md5_cache.h"
#include "s3/user_agents.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr Duration kCallTimeout = 45s;
constexpr std::size_t kMaxConcurrentRecordCount = 64;
// Covers the retries of a deletion whose refusal did not reach the client, and concurrent moves.
constexpr std::chrono::minutes kSelfCopyGuardDuration = 10min;

bool supports_aliases(const Call& call) {
  return call.get_client().get_view().get_format_version() >= 4 && call.get_site_role() != pb::SITE_ROLE_REPLICA;
}

bool supports_deletion_guards(const Call& call) {
  return supports_aliases(call) && call.get_client().get_view().get_format_version() >= 5;
}

bool may_delete_with_aliases(const Call& call, std::string_view path) {
  return supports_aliases(call) && call.session->principal->has_permission(pb::PERMISSION_DELETE, path);
}

bool may_move_onto_itself(const Call& call) {
  return supports_deletion_guards(call) && may_be_s5cmd(call.get_fields());
}

// `sync --delete` of s5cmd and of the aws cli, which names its command, deletes also if a copy has failed.
bool may_delete_without_copy(const Call& call) {
  return supports_deletion_guards(call) && (may_be_s5cmd(call.get_fields()) || is_aws_sync(call.get_fields()));
}

bool is_server_error(const Error& error) { return get_error_kind(error.code).status >= 500; }

Task<Status> submit_record(const Call& call, std::string path, pb::Mutation::RecordAlias request) {
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(call.get_client().get_settings(), path)));
  request.set_path(std::move(path));
  *mutation.mutable_record_alias() = std::move(request);
  co_return to_status(co_await session->client->apply_mutation(std::move(mutation)));
}

Task<Status> record_refused_deletion(const Call& call, std::string path) {
  pb::Mutation::RecordAlias request;
  request.set_records_refused_deletion(true);
  return submit_record(call, std::move(path), std::move(request));
}

// The objects that an alias depends on: the file `target`, and the links that lead to it or that cannot be followed.
std::set<std::string> list_dependencies(const Call& call, const LinkTrail& trail, const Result<pb::Entry>& target) {
  std::set<std::string> paths;
  if (target.is_ok() && target->type() == pb::ENTRY_TYPE_FILE) paths.insert(target->path());
  if (supports_deletion_guards(call)) paths.insert(trail.file_link_paths.begin(), trail.file_link_paths.end());
  return paths;
}

// Updates the objects `paths`, on which `alias_path` depends.
Task<Status> update_alias(const Call& call, std::string alias_path, std::set<std::string> paths, bool removes_alias) {
  if (!supports_aliases(call)) co_return Status{};
  paths.erase(alias_path);
  pb::Mutation::RecordAlias request;
  request.set_alias_path(std::move(alias_path));
  request.set_removes_alias(removes_alias);
  for (const std::string& path : paths) {
    // The key that compares the destination of a move can differ from the key that deletes its source.
    if (removes_alias && !may_delete_with_aliases(call, path)) continue;
    CO_RETURN_IF_ERROR(co_await submit_record(call, path, request));
  }
  co_return Status{};
}

Task<Status> record_listed_alias(const Call& call, const ListingQuery& query, LinkResolver& resolver, std::string key) {
  co_await call.session->pace_items(KeySession::kItemsPerRequest);
  const std::string alias_path = fmt::format("{}/{}", query.bucket_path, key);
  LinkTrail trail;
  const Result<pb::Entry> target = co_await resolver.resolve_path(alias_path, trail);
  if (!target.is_ok() && is_server_error(target.get_error())) co_return target.get_error();
  const std::string listed_prefix = fmt::format("{}/{}", query.bucket_path, query.prefix);
  const std::string relative_path = alias_path.substr(listed_prefix.rfind('/'));
  // A sync cannot replace an immutable link by a copy. s5cmd sends the same listing for its purge.
  const bool covers_listed_targets =
      is_aws_sync(call.get_fields()) && trail.ends_with_link && !trail.starts_with_staged_link;
  for (const std::string& path : list_dependencies(call, trail, target)) {
    // Each attempt of a purge lists both keys recursively, which must not cancel the release of the alias. If a move's
    // destination contains its source, both keys end with the same relative path.
    const bool is_listed = query.delimiter.empty() && path.starts_with(listed_prefix) && !path.ends_with(relative_path);
    if (is_listed && !covers_listed_targets) continue;
    const std::set<std::string> paths{path};
    const Status status = co_await update_alias(call, alias_path, paths, /*removes_alias=*/false);
    // The object may have been deleted since.
    if (!status.has_error(ErrorCode::kNotFound) && !status.has_error(ErrorCode::kNotDirectory))
      CO_RETURN_IF_ERROR(status);
  }
  co_return Status{};
}

Task<Status> check_object_has_no_alias(const Call& call, Client& server_client, const std::string& path,
                                       const pb::LookUp::Response& object) {
  const pb::DeletionGuard& guard = object.deletion_guard();
  for (const std::string& alias_path : object.alias_paths()) {
    if (guard.has_refused_deletion() && std::ranges::count(guard.released_alias_paths(), alias_path) > 0) continue;
    LinkResolver resolver(server_client);
    LinkTrail trail;
    const Result<pb::Entry> target = co_await resolver.resolve_path(alias_path, trail);
    if (!target.is_ok() && is_server_error(target.get_error())) co_return target.get_error();
    // A rename can have moved the entry to its alias.
    if (!trail.has_links() || alias_path == path || !list_dependencies(call, trail, target).contains(path)) continue;
    const std::string& link_path = trail.link_paths.front();
    const bool shows_link = call.session->principal->has_permission(pb::PERMISSION_READ, link_path);
    co_return make_error(kObjectHasAlias,
                         "the symbolic link {} leads to {} and is not a copy of it; delete the link first, or delete "
                         "the file with `paldera rm`",
                         shows_link ? link_path : "outside this key's grants", path);
  }
  // The destination of a move may have been displaced. Its next attempt compares that again.
  if (supports_deletion_guards(call) && object.alias_paths_size() == metadata::kMaxAliasCount &&
      !guard.has_refused_deletion()) {
    co_return make_error(kObjectHasAlias, "{} was compared through at least {} symbolic links; repeat the command",
                         path, metadata::kMaxAliasCount);
  }
  co_return Status{};
}

Status check_object_has_no_self_copy(const Call& call, std::string_view path, const pb::DeletionGuard& guard) {
  if (guard.self_copy_unix_ns() == 0) return {};
  const Duration age(to_unix_nanoseconds(call.gateway.clock.get_wall_time()) - guard.self_copy_unix_ns());
  if (guard.has_refused_deletion() && age >= kSelfCopyGuardDuration) return {};
  return make_error(kObjectMovedOntoItself,
                    "{} was copied onto itself, so this may be a move that would delete the only copy; repeat the "
                    "deletion at least {} minutes after the copy, or delete the file with `paldera rm`",
                    path, kSelfCopyGuardDuration.count());
}

}  // namespace

Task<Status> record_alias(const Call& call, const LinkTrail& trail, const Result<pb::Entry>& target) {
  return update_alias(call, call.get_path(), list_dependencies(call, trail, target), /*removes_alias=*/false);
}

Task<Status> record_listed_aliases(const Call& call, const ListingQuery& query, const ListingPage& page) {
  const bool compares_aliases = supports_aliases(call) && requires_md5(call.get_fields());
  const bool records_opaque_objects = query.delimiter.empty() && may_delete_without_copy(call);
  if (!compares_aliases && !records_opaque_objects) co_return Status{};
  LinkResolver resolver(call.get_client(), /*is_for_listing=*/true);
  for (auto object = page.files.begin(); object != page.files.end();) {
    std::vector<Task<Status>> records;
    for (; object != page.files.end() && records.size() < kMaxConcurrentRecordCount; ++object) {
      if (compares_aliases ? object->is_alias : records_opaque_objects && object->is_opaque) {
        records.push_back(record_listed_alias(call, query, resolver, object->key));
      }
    }
    CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(records)));
  }
  co_return Status{};
}

Task<Status> remove_alias(const Call& call, std::string alias_path, const LinkTrail& trail,
                          const Result<pb::Entry>& target) {
  return update_alias(call, std::move(alias_path), list_dependencies(call, trail, target), /*removes_alias=*/true);
}

Task<Status> record_self_copy(const Call& call) {
  if (!may_move_onto_itself(call)) co_return Status{};
  pb::Mutation::RecordAlias request;
  request.set_records_self_copy(true);
  co_return co_await submit_record(call, call.get_path(), std::move(request));
}

Task<Status> check_deletion(const Call& call, std::string path, bool is_single_deletion) {
  const bool compares_aliases = is_single_deletion && requires_md5(call.get_fields());
  const bool checks_self_copy = is_single_deletion && may_move_onto_itself(call);
  if (!(compares_aliases || checks_self_copy || may_delete_without_copy(call)) ||
      !may_delete_with_aliases(call, path)) {
    co_return Status{};
  }
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  Client& client = *session->client;
  pb::LookUp::Request request;
  request.set_shard_id(
      to_integer(get_dataset_shard(client.get_settings(), get_entry_dataset(client.get_settings(), path))));
  request.set_path(path);
  const auto object =
      co_await client.get_router().call_leader<pb::LookUp>(request, call.gateway.clock.get_deadline(kCallTimeout));
  if (!object.is_ok()) co_return is_server_error(object.get_error()) ? to_status(object) : Status{};
  Status status = checks_self_copy ? check_object_has_no_self_copy(call, path, object->deletion_guard()) : Status{};
  // Each run of a sync lists the alias again, which clears the refusal. Any other command succeeds when it is repeated.
  const bool checks_aliases =
      compares_aliases || (may_delete_without_copy(call) && !object->deletion_guard().has_refused_deletion());
  if (status.is_ok() && checks_aliases) status = co_await check_object_has_no_alias(call, client, path, *object);
  const bool is_refused = status.has_error(kObjectHasAlias) || status.has_error(kObjectMovedOntoItself);
  if (is_refused && supports_deletion_guards(call) && !object->deletion_guard().has_refused_deletion()) {
    // After a failure the next deletion is refused too.
    static_cast<void>(co_await record_refused_deletion(call, std::move(path)));
  }
  co_return status;
}

}  // namespace paldera::s3
