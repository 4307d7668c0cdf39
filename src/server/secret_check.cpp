#include "server/secret_check.h"

#include <algorithm>

#include "base/task_group.h"
#include "proto/manager.pb.h"

namespace paldera {
namespace {

// All servers are asked only after one of a sample has other secrets, so a site's start needs no connection between
// every two servers.
constexpr std::size_t kSampleSize = 5;
constexpr std::size_t kMinAgreementCount = 3;

}  // namespace

SecretCheck::SecretCheck(Runtime runtime, const SiteConfig& site, ServerId server_id, ClusterSecrets secrets)
    : runtime_(runtime),
      secrets_(std::move(secrets)),
      failure_timeout_(site.settings.failure_timeout_ns()),
      rpc_client_(RpcClient::create(runtime, {derive_credentials(secrets_.current.value, kServerAccessKey)})) {
  for (const ServerConfig& server : site.servers) {
    if (server.id == server_id) continue;
    other_ids_.push_back(server.id);
    rpc_client_->set_addresses(server.id, {server.address});
  }
}

// The handshake shows only that the other server accepts this one's current secret. The generation shows the reverse.
Task<SecretCheck::Answer> SecretCheck::ask_server(ServerId server_id) {
  const auto response = co_await rpc_client_->call_method<pb::ProbeServer>(
      server_id, {}, runtime_.clock.get_deadline(failure_timeout_ / 2));
  if (!response.is_ok()) co_return response.has_error(ErrorCode::kUnauthenticated) ? Answer::kDiffers : Answer::kNone;
  const bool is_accepted =
      !response->has_secret_generation() ||
      std::ranges::count(secrets_.list_secrets(), response->secret_generation(), &ClusterSecret::generation) > 0;
  co_return is_accepted ? Answer::kAgrees : Answer::kDiffers;
}

Task<std::vector<SecretCheck::Answer>> SecretCheck::ask_servers(std::size_t count) {
  std::vector<Task<Answer>> calls;
  calls.reserve(count);
  for (std::size_t index = 0; index < count; ++index) calls.push_back(ask_server(other_ids_[index]));
  co_return co_await wait_for_all(std::move(calls));
}

Task<Result<bool>> SecretCheck::compare_secrets() {
  runtime_.random.shuffle_elements(other_ids_);
  std::vector<Answer> answers = co_await ask_servers(std::min(kSampleSize, other_ids_.size()));
  if (std::ranges::count(answers, Answer::kDiffers) == 0) {
    co_return std::cmp_greater_equal(std::ranges::count(answers, Answer::kAgrees),
                                     std::min(kMinAgreementCount, other_ids_.size()));
  }
  answers = co_await ask_servers(other_ids_.size());
  const std::size_t server_count = other_ids_.size() + 1;
  const auto differing_count = std::ranges::count(answers, Answer::kDiffers);
  if (std::cmp_greater(2 * differing_count, server_count)) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} of the site's {} servers have another cluster secret than this server, whose secret_file "
                         "has generation {}; copy their file to this host",
                         differing_count, server_count, secrets_.current.generation);
  }
  co_return std::cmp_greater(2 * (std::ranges::count(answers, Answer::kAgrees) + 1), server_count);
}

Task<Status> SecretCheck::wait_for_agreement() {
  while (true) {
    co_await runtime_.clock.sleep_for(failure_timeout_);
    CO_ASSIGN_OR_RETURN(const bool has_agreement, co_await compare_secrets());
    if (has_agreement) co_return Status{};
  }
}

}  // namespace paldera
