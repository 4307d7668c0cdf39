#include "s3/object_aliases.h"

#include "s3/link_resolver.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr Duration kCallTimeout = 45s;

bool may_delete_with_aliases(const Call& call, std::string_view path) {
  return call.get_client().get_view().get_format_version() >= 4 && call.get_site_role() != pb::SITE_ROLE_REPLICA &&
         call.session->principal->has_permission(pb::PERMISSION_DELETE, path);
}

bool is_server_error(const Error& error) { return get_error_kind(error.code).status >= 500; }

Task<Status> update_alias(const Call& call, std::string alias_path, std::string target_path, bool removes_alias) {
  if (!may_delete_with_aliases(call, target_path)) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(call.get_client().get_settings(), target_path)));
  mutation.mutable_record_alias()->set_path(std::move(target_path));
  mutation.mutable_record_alias()->set_alias_path(std::move(alias_path));
  mutation.mutable_record_alias()->set_removes_alias(removes_alias);
  co_return to_status(co_await session->client->apply_mutation(std::move(mutation)));
}

}  // namespace

Task<Status> record_alias(Call& call, std::string target_path) {
  return update_alias(call, call.get_path(), std::move(target_path), /*removes_alias=*/false);
}

Task<Status> remove_alias(const Call& call, std::string alias_path, std::string target_path) {
  return update_alias(call, std::move(alias_path), std::move(target_path), /*removes_alias=*/true);
}

Task<Status> check_object_has_no_alias(Call& call) {
  const std::string& path = call.get_path();
  if (!may_delete_with_aliases(call, path)) co_return Status{};
  CO_ASSIGN_OR_RETURN(const auto session,
                      co_await call.gateway.sessions.open_server_session(call.gateway.server_credentials));
  Client& client = *session->client;
  pb::LookUp::Request request;
  request.set_shard_id(
      to_integer(get_dataset_shard(client.get_settings(), get_entry_dataset(client.get_settings(), path))));
  request.set_path(path);
  const auto file =
      co_await client.get_router().call_leader<pb::LookUp>(request, call.gateway.clock.get_deadline(kCallTimeout));
  if (!file.is_ok()) co_return is_server_error(file.get_error()) ? to_status(file) : Status{};
  for (const std::string& alias_path : file->alias_paths()) {
    LinkResolver resolver(client);
    LinkTrail trail;
    const Result<pb::Entry> target = co_await resolver.resolve_path(alias_path, trail);
    if (!target.is_ok() && is_server_error(target.get_error())) co_return target.get_error();
    if (!target.is_ok() || target->path() != path || !trail.has_links()) continue;
    const std::string& link_path = trail.link_paths.front();
    const bool shows_link = call.session->principal->has_permission(pb::PERMISSION_READ, link_path);
    co_return make_error(kObjectHasAlias,
                         "the symbolic link {} leads to {} and is not a copy of it; delete the link first, or delete "
                         "the file with `paldera rm`",
                         shows_link ? link_path : "outside this key's grants", path);
  }
  co_return Status{};
}

}  // namespace paldera::s3
