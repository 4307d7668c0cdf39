// The admin commands that rotate the cluster secret and the certificates of both sites.
#include <fmt/format.h>

#include <array>

#include "base/text_format.h"
#include "cli/commands.h"
#include "cli/session.h"
#include "client/key_listing.h"
#include "devcluster/cluster_files.h"
#include "devcluster/rotation.h"
#include "proto/admin.pb.h"
#include "proto/hardware.pb.h"
#include "security/key_expiry.h"
#include "server/server_inputs.h"

namespace paldera {
namespace {

constexpr std::array<const char*, 3> kStepNames{"prepare", "activate", "finish"};
constexpr std::size_t kMaxListedKeyCount = 10;

struct RotationOptions {
  std::string directory;
  bool is_confirmed = false;
};

enum class RotationSubject { kSecret, kAuthority };

const char* get_subject_name(RotationSubject subject) { return subject == RotationSubject::kSecret ? "secret" : "ca"; }
const char* get_step_name(RotationStep step) { return kStepNames.at(static_cast<std::size_t>(step)); }

Task<void> print_step(Session& session, const Deployment& deployment, std::string subject, std::string step,
                      std::string advice) {
  const std::string secrets_directory = deployment.directory / "secrets";
  co_await session.print_result(
      JsonObject().add_string("subject", subject).add_string("step", step).add_string("directory", secrets_directory),
      fmt::format("Updated {}. Copy it to every host, and run `paldera admin restart --if-changed` at each site.{}",
                  secrets_directory, advice));
}

std::string get_advice(RotationSubject subject, RotationStep step) {
  if (subject == RotationSubject::kSecret && step == RotationStep::kActivate) {
    return "\nThen replace each access key with `paldera key reissue`, and distribute the admin key's new secret key, "
           "which is in cluster.json. The old ones work until the rotation is finished.";
  }
  if (subject == RotationSubject::kAuthority && step == RotationStep::kPrepare) {
    return "\nGive ca.crt, which now holds both authorities, to the HTTPS clients of the gateways before the next "
           "step.";
  }
  return "";
}

// A step is safe only if every server runs with the files of the step before it.
Task<Status> check_servers_use_files(Client& client, const Deployment& deployment, RotationSubject subject) {
  const pb::ClusterMap map = client.get_view().get_map();
  for (const pb::ServerInfo& server : map.servers()) {
    pb::GetServerProcess::Request request;
    request.set_server_id(server.server_id());
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.call_site<pb::GetServerProcess>(request));
    const bool is_current =
        subject == RotationSubject::kSecret
            ? response.process().secret_fingerprint() == compute_secret_fingerprint(deployment.secrets)
            : response.process().certificate_fingerprint() == compute_certificate_fingerprint(deployment.secrets);
    if (is_current) continue;
    co_return make_error(ErrorCode::kConflict,
                         "server {} does not run with the files in {} yet; copy them to its host and run "
                         "`paldera admin restart --if-changed`",
                         server.name(), (deployment.directory / "secrets").string());
  }
  co_return Status{};
}

Task<Status> check_no_previous_keys(Client& client, std::uint32_t generation) {
  CO_ASSIGN_OR_RETURN(const auto keys, co_await list_all_keys(client));
  const WallTime now = client.get_runtime().clock.get_wall_time();
  std::vector<std::string> access_keys;
  for (const pb::AccessKey& key : keys) {
    if (key.secret_generation() < generation && !key.is_revoked() && !has_key_expired(key, now))
      access_keys.push_back(key.access_key());
  }
  if (access_keys.empty()) co_return Status{};
  const std::size_t key_count = access_keys.size();
  access_keys.resize(std::min(key_count, kMaxListedKeyCount));
  co_return make_error(ErrorCode::kConflict,
                       "{} access keys depend on the previous secret and would stop working, such as {}; replace each "
                       "with `paldera key reissue`, and revoke it once its users have the new key",
                       key_count, fmt::join(access_keys, ", "));
}

// Leaves out a site that is unreachable if the other one was promoted.
Task<Result<std::vector<std::unique_ptr<Client>>>> connect_to_sites(Session& session, const Deployment& deployment) {
  std::vector<std::unique_ptr<Client>> clients;
  std::optional<Error> error;
  for (std::size_t index = 0; index < deployment.sites.size(); ++index) {
    CO_ASSIGN_OR_RETURN(ClientOptions options, load_client_options(get_admin_config_path(deployment.directory, index)));
    auto client = co_await Client::connect(session.get_loop().get_runtime(), std::move(options));
    if (client.is_ok()) {
      clients.push_back(*std::move(client));
    } else if (is_transient(client.get_error().code) && !error) {
      error = client.get_error();
    } else {
      co_return client.get_error();
    }
  }
  if (error && (clients.empty() || clients.front()->get_view().get_map().role() != pb::SITE_ROLE_PROMOTED)) {
    co_return *error;
  }
  co_return clients;
}

Task<Status> run_step(Session& session, const RotationOptions& options, RotationSubject subject, RotationStep step) {
  CO_ASSIGN_OR_RETURN(const Deployment deployment, load_deployment(options.directory));
  const bool is_secret = subject == RotationSubject::kSecret;
  const ClusterSecrets& secrets = deployment.secrets.cluster_secrets;
  const RotationStep next_step = is_secret ? get_next_secret_step(secrets) : get_next_authority_step(deployment);
  if (step != next_step) {
    co_return make_error(ErrorCode::kConflict, "the next step of this rotation is '{}'", get_step_name(next_step));
  }
  const bool retires_secret = is_secret && step == RotationStep::kFinish;
  CO_ASSIGN_OR_RETURN(const auto clients, co_await connect_to_sites(session, deployment));
  for (const auto& client : clients) {
    CO_RETURN_IF_ERROR(co_await check_servers_use_files(*client, deployment, subject));
    if (retires_secret) CO_RETURN_IF_ERROR(co_await check_no_previous_keys(*client, secrets.current.generation));
  }
  if (retires_secret) {
    CO_RETURN_IF_ERROR(co_await session.confirm_action(
        "Retire the previous secret, so that clients with the admin key's previous secret key stop working?",
        options.is_confirmed));
  }
  pb::RecordRotationStep::Request record;
  record.set_subject(get_subject_name(subject));
  record.set_step(get_step_name(step));
  for (const auto& client : clients) CO_RETURN_IF_ERROR(co_await client->call_site<pb::RecordRotationStep>(record));
  CO_RETURN_IF_ERROR(is_secret ? apply_next_secret_step(deployment) : apply_next_authority_step(deployment));
  std::string advice = get_advice(subject, step);
  if (clients.size() < deployment.sites.size()) {
    advice += "\nThe lost primary was left out. Give it the current files before its servers start again.";
  }
  co_await print_step(session, deployment, record.subject(), record.step(), advice);
  co_return Status{};
}

// Needs no running site, because expired certificates may have stopped it.
Task<Status> run_renewal(Session& session, const RotationOptions& options) {
  CO_ASSIGN_OR_RETURN(const Deployment deployment, load_deployment(options.directory));
  const auto now = std::chrono::floor<std::chrono::seconds>(session.get_loop().get_runtime().clock.get_wall_time());
  CO_ASSIGN_OR_RETURN(const Renewal renewal, renew_certificates(deployment, now));
  std::string advice =
      fmt::format("\nThe certificates expire at {}.", format_unix_time(to_unix_nanoseconds(renewal.expiry)));
  if (renewal.has_extended_authority) {
    advice += " The authority was extended too, so give the new ca.crt to the HTTPS clients of the gateways.";
  }
  co_await print_step(session, deployment, "certificates", "renew", advice);
  co_return Status{};
}

}  // namespace

void add_rotation_commands(Command admin) {
  constexpr const char* kDirectoryDescription = "Directory that `cluster generate` or `cluster up` has written";
  constexpr std::array<const char*, 3> kDescriptions{"Step 1: generate the new one, which servers then also accept",
                                                     "Step 2: use the new one, and still accept the old",
                                                     "Step 3: accept only the new one"};
  auto& options = admin.create_options<RotationOptions>();
  Command rotate = admin.add_command("rotate", "Replace the cluster secret or the certificates of both sites");
  for (const RotationSubject subject : {RotationSubject::kSecret, RotationSubject::kAuthority}) {
    Command parent =
        rotate.add_command(get_subject_name(subject), subject == RotationSubject::kSecret
                                                          ? "The secret from which all secret keys derive"
                                                          : "The certificate authority and its certificates");
    for (const RotationStep step : {RotationStep::kPrepare, RotationStep::kActivate, RotationStep::kFinish}) {
      Command command = parent.add_command(get_step_name(step), kDescriptions.at(static_cast<std::size_t>(step)));
      command.add_argument("DIR", kDirectoryDescription, store_text(options.directory));
      command.add_flag("-y,--yes", "Do not ask for confirmation", options.is_confirmed);
      command.set_session_action(
          [&options, subject, step](Session& session) { return run_step(session, options, subject, step); });
    }
  }
  Command renew = rotate.add_command("certificates", "Issue new certificates for all hosts from the same authority");
  renew.add_argument("DIR", kDirectoryDescription, store_text(options.directory));
  renew.set_session_action([&options](Session& session) { return run_renewal(session, options); });
}

}  // namespace paldera
