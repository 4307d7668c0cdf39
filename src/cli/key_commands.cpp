#include <fmt/format.h>

#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/formatting.h"
#include "cli/session.h"
#include "client/key_listing.h"
#include "proto/admin.pb.h"
#include "rpc/conversions.h"
#include "s3/gateway_limits.h"
#include "security/key_expiry.h"

namespace paldera {
namespace {

constexpr Duration kRevocationRetryDelay = 1s;

struct RevokeKeyOptions {
  pb::RevokeKey::Request request;
  Duration timeout = 10s;
};

struct CreateKeyOptions {
  pb::AccessKey key;
  std::optional<Duration> lifetime;
  bool is_admin = false;
  bool proxies_reads = false;
};

std::string get_permission_name(const pb::Grant& grant) {
  return format_enum_name(pb::Permission_Name(grant.permission()), "PERMISSION_");
}

JsonObject describe_key(const pb::AccessKey& key) {
  std::vector<JsonObject> grants;
  for (const pb::Grant& grant : key.grants()) {
    grants.push_back(
        JsonObject().add_string("permission", get_permission_name(grant)).add_string("prefix", grant.path_prefix()));
  }
  JsonObject json;
  json.add_string("access_key", key.access_key()).add_array("grants", grants);
  if (key.expiry_unix_ns() == 0) {
    json.add_null("expires");
  } else {
    json.add_string("expires", format_unix_time(key.expiry_unix_ns()));
  }
  return json.add_boolean("revoked", key.is_revoked())
      .add_number("secret_generation", key.secret_generation())
      .add_boolean("proxy_reads", key.proxies_reads())
      .add_string("description", key.description());
}

std::string format_key(const pb::AccessKey& key) {
  std::vector<std::string> parts = {key.access_key()};
  for (const pb::Grant& grant : key.grants()) parts.push_back(get_permission_name(grant) + ":" + grant.path_prefix());
  if (key.expiry_unix_ns() != 0) parts.push_back("expires:" + format_unix_time(key.expiry_unix_ns()));
  if (key.proxies_reads()) parts.emplace_back("proxy-reads");
  if (key.secret_generation() > 0) parts.push_back(fmt::format("generation:{}", key.secret_generation()));
  if (key.is_revoked()) parts.emplace_back("revoked");
  if (!key.description().empty()) parts.push_back("(" + key.description() + ")");
  return escape_control_characters(fmt::format("{}", fmt::join(parts, "  ")));
}

void add_grant(pb::AccessKey& key, pb::Permission permission, std::string prefix) {
  pb::Grant* grant = key.add_grants();
  grant->set_permission(permission);
  grant->set_path_prefix(std::move(prefix));
}

Task<Status> store_and_print_key(Session& session, pb::CreateKey::Request request) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await session.get_client().call_site<pb::CreateKey>(request));
  co_await session.print_result(
      describe_key(response.key()).add_string("secret_key", response.secret_key()),
      fmt::format("PALDERA_ACCESS_KEY={}\nPALDERA_SECRET_KEY={}", response.key().access_key(), response.secret_key()));
  co_return Status{};
}

Task<Status> reissue_key(Session& session, std::string access_key) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_all_keys(session.get_client()));
  const auto key = std::ranges::find(keys, access_key, &pb::AccessKey::access_key);
  if (key == keys.end()) co_return make_error(ErrorCode::kNotFound, "no access key {}", access_key);
  if (key->is_revoked()) co_return make_error(ErrorCode::kConflict, "access key {} was revoked", access_key);
  if (has_key_expired(*key, session.get_clock().get_wall_time())) {
    co_return make_error(ErrorCode::kConflict, "access key {} expired at {}; use `paldera key create`", access_key,
                         format_unix_time(key->expiry_unix_ns()));
  }
  pb::CreateKey::Request request;
  *request.mutable_key() = *key;
  co_return co_await store_and_print_key(session, std::move(request));
}

Task<Status> create_key(Session& session, const CreateKeyOptions& options) {
  pb::CreateKey::Request request;
  pb::AccessKey& key = *request.mutable_key() = options.key;
  key.set_proxies_reads(options.proxies_reads);
  if (options.is_admin) add_grant(key, pb::PERMISSION_ADMIN, "/");
  if (key.grants().empty())
    co_return Error{ErrorCode::kInvalidArgument, "a key needs --read, --write, --delete or --admin"};
  if (options.lifetime) {
    const WallTime now = session.get_clock().get_wall_time();
    if (*options.lifetime <= 0s || *options.lifetime > WallTime::max() - now) {
      co_return Error{ErrorCode::kInvalidArgument, "--expires-in is out of range"};
    }
    key.set_expiry_unix_ns(to_unix_nanoseconds(now + *options.lifetime));
  }
  co_return co_await store_and_print_key(session, std::move(request));
}

Task<Status> revoke_key(Session& session, const RevokeKeyOptions& options) {
  Clock& clock = session.get_clock();
  const Deadline deadline = clock.get_deadline(options.timeout);
  Client& client = session.get_client();
  Status peer_status;
  do {
    const auto response = co_await client.call_site<pb::RevokeKey>(options.request);
    // A key that has revoked itself cannot repeat the request.
    if (!response.is_ok() && !peer_status.is_ok()) break;
    CO_RETURN_IF_ERROR(response);
    peer_status = from_proto(response->peer_status());
    co_await clock.sleep_for(s3::kValidationLifetime);
    if (peer_status.is_ok()) co_return peer_status;
    co_await clock.sleep_until(std::min(deadline, clock.get_deadline(kRevocationRetryDelay)));
  } while (clock.get_time() < deadline);
  co_return make_error(ErrorCode::kNotReplicated,
                       "access key {} is revoked at {}, but {}; repeat this command when those servers are connected, "
                       "or run it at their site",
                       options.request.access_key(), client.get_settings().site_name(),
                       peer_status.get_error().message);
}

Task<Status> list_keys(Session& session) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_all_keys(session.get_client()));
  for (const pb::AccessKey& key : keys) co_await session.print_result(describe_key(key), format_key(key));
  co_return Status{};
}

void add_create_command(Command parent) {
  Command command = parent.add_command("create", "Create a key and print its secret");
  auto& options = command.create_options<CreateKeyOptions>();
  const auto store_grant = [&options](pb::Permission permission) {
    return [&options, permission](const std::string& text) -> Status {
      ASSIGN_OR_RETURN(std::string prefix, normalize_path(text));
      add_grant(options.key, permission, std::move(prefix));
      return {};
    };
  };
  command.add_option("--read", "PREFIX", "Grant reading at and below a path; repeatable",
                     store_grant(pb::PERMISSION_READ));
  command.add_option("--write", "PREFIX", "Grant writing; repeatable", store_grant(pb::PERMISSION_WRITE));
  command.add_option("--delete", "PREFIX", "Grant deleting; repeatable", store_grant(pb::PERMISSION_DELETE));
  command.add_flag("--admin", "Grant everything, including key management", options.is_admin);
  command.add_option("--expires-in", "DURATION", "Lifetime, such as 7d (default: unlimited)",
                     store_parsed(options.lifetime, parse_duration));
  command.add_flag("--proxy-reads", "At North, S3 gateways proxy reads of unreplicated files instead of redirecting",
                   options.proxies_reads);
  command.add_option("--description", "TEXT", "Shown by 'key list'", store_text(*options.key.mutable_description()));
  command.set_client_action([&options](Session& session) { return create_key(session, options); });
}

}  // namespace

void add_key_commands(Command parent) {
  Command key = parent.add_command("key", "Manage access keys; needs an admin key");
  add_create_command(key);

  Command revoke = key.add_command("revoke", "Revoke a key at both sites");
  auto& options = revoke.create_options<RevokeKeyOptions>();
  revoke.add_argument("ACCESS_KEY", "The key to revoke", store_text(*options.request.mutable_access_key()));
  revoke.add_option("--timeout", "DURATION", "Time for all servers to confirm (default: 10s)",
                    store_parsed(options.timeout, parse_duration));
  revoke.set_client_action([&options](Session& session) { return revoke_key(session, options); });

  Command reissue = key.add_command("reissue", "Create a key with the grants and expiry of another, which stays valid");
  auto& access_key = reissue.create_options<std::string>();
  reissue.add_argument("ACCESS_KEY", "The key to copy", store_text(access_key));
  reissue.set_client_action([&access_key](Session& session) { return reissue_key(session, access_key); });

  key.add_command("list", "List all keys, without their secrets").set_client_action(list_keys);
}

}  // namespace paldera
