#include "s3/key_sessions.h"

#include <algorithm>

#include "s3/errors.h"
#include "s3/gateway_limits.h"
#include "security/key_expiry.h"

namespace paldera::s3 {
namespace {

constexpr Duration kIdleTimeout = 30s;
// Below the 60 s after which boto3 and the aws cli stop waiting, so that they get the error's cause.
constexpr Duration kOperationTimeout = 45s;
constexpr Duration kPrimaryTimeout = 5s;
constexpr std::uint64_t kWriterMemoryBytes = 512 * kMiB;
constexpr std::uint64_t kReaderMemoryBytes = 128 * kMiB;

bool may_write(const Principal& principal) {
  return std::ranges::any_of(principal.get_key().grants(), [](const pb::Grant& grant) {
    return grant.permission() == pb::PERMISSION_WRITE || grant.permission() == pb::PERMISSION_ADMIN;
  });
}

}  // namespace

KeySessions::KeySessions(Runtime runtime, GatewayBudgets& budgets, std::vector<std::string> seed_addresses,
                         KeyLookup look_up_key)
    : runtime_(runtime),
      budgets_(budgets),
      seed_addresses_(std::move(seed_addresses)),
      look_up_key_(std::move(look_up_key)) {}

std::shared_ptr<KeySession> KeySessions::find_session(const std::string& slot_name, const Credentials& credentials) {
  if (tasks_.get_task_count() == 0) tasks_.spawn_task(end_idle_sessions());
  Slot& slot = slots_[slot_name];
  if (!slot.session) slot.session.reset(new KeySession{credentials, {runtime_.clock, KeySession::kMaxItemsPerSecond}});
  slot.use_time = runtime_.clock.get_time();
  return slot.session;
}

Task<Result<std::shared_ptr<KeySession>>> KeySessions::open_session(Credentials credentials) {
  // During a rotation an access key has two candidate secret keys. The handshake of each session decides which is
  // valid.
  const std::shared_ptr<KeySession> session =
      find_session(credentials.access_key + credentials.secret_key, credentials);
  CO_RETURN_IF_ERROR(co_await validate_session(*session));
  if (session->client) co_return session;
  CO_RETURN_IF_ERROR(admit_session(*session));
  ClientOptions options = make_key_options(*session);
  options.hides_open_files = true;
  CO_RETURN_IF_ERROR(co_await connect_client(*session, std::move(options)));
  co_return session;
}

Task<Status> KeySessions::connect_command_line_client(KeySession& session) {
  if (session.command_line_client) co_return Status{};
  co_return co_await connect_client(session, make_key_options(session), &KeySession::command_line_client);
}

ClientOptions KeySessions::make_key_options(const KeySession& session) const {
  return {.seed_addresses = seed_addresses_,
          .memory_budget_bytes = may_write(*session.principal) ? kWriterMemoryBytes : kReaderMemoryBytes,
          .operation_timeout = kOperationTimeout,
          .shared_budgets = &budgets_.transfers};
}

Task<Result<std::shared_ptr<KeySession>>> KeySessions::open_server_session(Credentials credentials) {
  const std::shared_ptr<KeySession> session = find_session(credentials.access_key, credentials);
  CO_RETURN_IF_ERROR(
      co_await connect_client(*session, {.seed_addresses = seed_addresses_, .operation_timeout = kOperationTimeout}));
  co_return session;
}

Task<Result<std::shared_ptr<KeySession>>> KeySessions::open_primary_session(Credentials credentials,
                                                                            pb::PeerSite primary) {
  const std::shared_ptr<KeySession> session = find_session(primary.SerializeAsString(), credentials);
  ClientOptions options{.remote_site = std::move(primary), .operation_timeout = kPrimaryTimeout};
  CO_RETURN_IF_ERROR(co_await run_with_deadline(runtime_.clock, runtime_.clock.get_deadline(kPrimaryTimeout),
                                                connect_client(*session, std::move(options))));
  co_return session;
}

// At the limit, it replaces the session of the same class that has been unused for the longest time.
Status KeySessions::admit_session(KeySession& session) {
  session.budgets = may_write(*session.principal) ? &budgets_.writing_keys : &budgets_.read_only_keys;
  if (session.session_permit || session.is_admin()) return {};
  if (session.budgets->sessions.get_available_count() == 0) {
    const auto get_replacement_time = [&](const auto& item) {
      const auto& [other, use_time] = item.second;
      const bool is_replaceable = other.use_count() == 1 && other->session_permit && other->budgets == session.budgets;
      return is_replaceable ? use_time : TimePoint::max();
    };
    const auto oldest = std::ranges::min_element(slots_, {}, get_replacement_time);
    if (get_replacement_time(*oldest) == TimePoint::max()) {
      return Error{kSlowDown, "too many access keys have requests in progress at this gateway: see s3_max_connections"};
    }
    slots_.erase(oldest);
  }
  session.session_permit = session.budgets->sessions.try_acquire_permit();
  return {};
}

Task<Status> KeySessions::connect_client(KeySession& session, ClientOptions options,
                                         std::unique_ptr<Client> KeySession::* client) {
  const Semaphore::Permit lock = co_await session.setup_mutex.acquire_permit();
  if (session.*client) co_return Status{};
  options.credentials = session.credentials;
  CO_ASSIGN_OR_RETURN(session.*client, co_await Client::connect(runtime_, std::move(options)));
  co_return Status{};
}

Task<Status> KeySessions::validate_session(KeySession& session) {
  Clock& clock = runtime_.clock;
  const auto is_valid = [&] {
    if (!session.validation_time || clock.get_time() - *session.validation_time > kValidationLifetime) return false;
    return !has_key_expired(session.principal->get_key(), clock.get_wall_time());
  };
  if (is_valid()) co_return Status{};
  const Semaphore::Permit lock = co_await session.setup_mutex.acquire_permit();
  if (is_valid()) co_return Status{};
  const TimePoint lookup_time = clock.get_time();
  CO_ASSIGN_OR_RETURN(session.principal, co_await look_up_key_(session.credentials.access_key, true));
  session.validation_time = lookup_time;
  co_return Status{};
}

Task<Status> KeySessions::check_key(std::string access_key) {
  co_return to_status(co_await look_up_key_(std::move(access_key), false));
}

Task<void> KeySessions::end_idle_sessions() {
  while (!slots_.empty()) {
    co_await runtime_.clock.sleep_for(kIdleTimeout / 3);
    const TimePoint now = runtime_.clock.get_time();
    for (auto& [name, slot] : slots_) {
      if (slot.session.use_count() > 1) slot.use_time = now;
    }
    std::erase_if(slots_, [&](const auto& item) { return now - item.second.use_time > kIdleTimeout; });
  }
}

}  // namespace paldera::s3
