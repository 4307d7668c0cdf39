#include "security/key_ring.h"

#include <array>
#include <boost/endian/arithmetic.hpp>

#include "base/checksum.h"
#include "base/ids.h"
#include "base/semaphore.h"
#include "proto/admin.pb.h"
#include "security/hmac.h"
#include "security/key_expiry.h"

namespace paldera {
namespace {

constexpr Duration kCapabilityLifetime = 1h;
constexpr Duration kRefreshTimeout = 3s;
constexpr std::size_t kCapabilitySignatureBytes = 16;

std::string compute_capability_signature(const Hmac& hmac, const pb::Capability& capability, const Principal& holder) {
  const std::array<boost::endian::little_uint64_t, 5> fields{capability.segment_id(), capability.is_writable(),
                                                             capability.begin_offset(), capability.end_offset(),
                                                             static_cast<std::uint64_t>(capability.expiry_unix_ns())};
  std::string message(reinterpret_cast<const char*>(fields.data()), sizeof fields);
  return hmac.sign_message(message.append(holder.get_access_key())).substr(0, kCapabilitySignatureBytes);
}

}  // namespace

std::uint64_t compute_key_id(std::string_view access_key) { return compute_checksum(as_byte_span(access_key)); }

struct KeyRing::State {
  Clock& clock;
  ClusterSecrets secrets;
  std::map<std::uint32_t, Hmac> capability_hmacs;  // By generation.
  std::map<std::string, std::shared_ptr<const Principal>, std::less<>> principals;
  std::map<std::uint64_t, std::string> access_keys;  // By key id, without the built-in keys.
  std::function<void(const pb::AccessKey&)> update_observer;
  std::function<Task<Status>()> refresh_keys;
  Semaphore refresh_mutex{1};
  std::uint64_t started_refresh_count = 0;
  std::uint64_t last_completed_refresh = 0;

  // Callers that wait together share one refresh, which starts after their arrival.
  Task<Status> refresh_once() {
    const std::uint64_t started_count_on_arrival = started_refresh_count;
    const Semaphore::Permit permit = co_await refresh_mutex.acquire_permit();
    if (last_completed_refresh <= started_count_on_arrival) {
      const std::uint64_t refresh_number = ++started_refresh_count;
      CO_RETURN_IF_ERROR(co_await refresh_keys());
      last_completed_refresh = refresh_number;
    }
    co_return Status{};
  }
};

KeyRing::KeyRing(Clock& clock, ClusterSecrets secrets, std::string_view site_name)
    : state_(new State{clock, std::move(secrets)}) {
  for (const ClusterSecret* secret : state_->secrets.list_secrets()) {
    state_->capability_hmacs.emplace(secret->generation,
                                     Hmac(secret->value).sign_message(fmt::format("capabilities:{}", site_name)));
  }
  for (const std::string_view access_key : {kServerAccessKey, kAdminAccessKey}) {
    pb::AccessKey key;
    key.set_access_key(std::string(access_key));
    pb::Grant& grant = *key.add_grants();
    grant.set_permission(pb::PERMISSION_ADMIN);
    grant.set_path_prefix("/");
    state_->principals.emplace(access_key, std::make_shared<Principal>(std::move(key)));
  }
}

KeyRing::~KeyRing() = default;

const ClusterSecrets& KeyRing::get_secrets() const { return state_->secrets; }

pb::SecretStatus KeyRing::describe_secrets() const {
  pb::SecretStatus status;
  status.set_current_generation(state_->secrets.current.generation);
  if (state_->secrets.accepted) status.add_other_generations(state_->secrets.accepted->generation);
  status.set_previous_key_count(std::ranges::count_if(state_->principals, [&](const auto& entry) {
    return entry.second->get_key().secret_generation() < status.current_generation() && !is_built_in_key(entry.first) &&
           find_principal(entry.first).is_ok();
  }));
  return status;
}

Credentials KeyRing::get_credentials(std::string_view access_key) const {
  return derive_credentials(state_->secrets.current.value, access_key);
}

Task<Result<Credentials>> KeyRing::authenticate_key(std::string access_key, CredentialCheck check) {
  const std::uint32_t generation = state_->secrets.current.generation;
  const Error mismatch = make_error(
      ErrorCode::kUnauthenticated,
      "authentication failed: the secret key does not belong to access key '{}' in this cluster{}", access_key,
      generation == 0 ? "" : fmt::format(", whose secret was rotated to generation {}", generation));
  std::optional<MatchedCredentials> match = match_credentials(state_->secrets, access_key, check);
  if (!match) co_return mismatch;
  CO_ASSIGN_OR_RETURN(const auto principal, co_await resolve_principal(access_key));
  if (!is_built_in_key(access_key) && principal->get_key().secret_generation() != match->generation) co_return mismatch;
  co_return std::move(match->credentials);
}

void KeyRing::update_key(const pb::AccessKey& key) {
  if (is_built_in_key(key.access_key())) return;
  state_->access_keys.try_emplace(compute_key_id(key.access_key()), key.access_key());
  std::shared_ptr<const Principal>& principal = state_->principals[key.access_key()];
  if (principal && principal->get_key().is_revoked()) return;
  principal = std::make_shared<Principal>(key);
  if (state_->update_observer) state_->update_observer(key);
}

void KeyRing::set_update_observer(std::function<void(const pb::AccessKey&)> observer) {
  state_->update_observer = std::move(observer);
}

Result<std::shared_ptr<const Principal>> KeyRing::find_principal(std::string_view access_key) const {
  const auto found = state_->principals.find(access_key);
  if (found == state_->principals.end()) {
    return make_error(ErrorCode::kUnauthenticated, "access key '{}' is unknown", access_key);
  }
  const pb::AccessKey& key = found->second->get_key();
  if (key.is_revoked()) return make_error(ErrorCode::kUnauthenticated, "access key {} was revoked", access_key);
  if (has_key_expired(key, state_->clock.get_wall_time())) {
    return make_error(ErrorCode::kUnauthenticated, "access key {} has expired", access_key);
  }
  return found->second;
}

bool KeyRing::is_key_inactive(std::uint64_t key_id) const {
  const auto found = state_->access_keys.find(key_id);
  return found != state_->access_keys.end() && !find_principal(found->second).is_ok();
}

void KeyRing::set_refresh_function(std::function<Task<Status>()> refresh_keys) {
  state_->refresh_keys = std::move(refresh_keys);
}

Task<Result<std::shared_ptr<const Principal>>> KeyRing::resolve_principal(std::string access_key) {
  if (state_->refresh_keys && !state_->principals.contains(access_key)) {
    const Status refreshed =
        co_await run_with_deadline(state_->clock, state_->clock.get_deadline(kRefreshTimeout), state_->refresh_once());
    if (!refreshed.is_ok() && !state_->principals.contains(access_key)) {
      co_return make_error(ErrorCode::kUnavailable, "cannot look up access key '{}' now", access_key);
    }
  }
  co_return find_principal(access_key);
}

void KeyRing::sign_capability(pb::Capability& capability, const Principal& holder) const {
  capability.set_expiry_unix_ns(to_unix_nanoseconds(state_->clock.get_wall_time() + kCapabilityLifetime));
  capability.set_secret_generation(state_->secrets.current.generation);
  capability.set_signature(
      compute_capability_signature(state_->capability_hmacs.at(capability.secret_generation()), capability, holder));
}

Status KeyRing::check_capability(const pb::Capability& capability, const Principal& holder, std::uint64_t segment_id,
                                 std::uint64_t offset, std::uint64_t length, bool is_write) const {
  if (holder.is_server()) return {};
  const auto hmac = state_->capability_hmacs.find(capability.secret_generation());
  if (hmac == state_->capability_hmacs.end()) {
    return make_error(ErrorCode::kExpired, "the capability for segment_id={} has the retired secret_generation={}",
                      SegmentId{segment_id}, capability.secret_generation());
  }
  const bool covers_request = capability.segment_id() == segment_id && (capability.is_writable() || !is_write) &&
                              offset >= capability.begin_offset() && offset <= capability.end_offset() &&
                              length <= capability.end_offset() - offset;
  if (!covers_request ||
      !are_signatures_equal(capability.signature(), compute_capability_signature(hmac->second, capability, holder))) {
    return make_error(ErrorCode::kPermissionDenied, "no capability to {} segment_id={} offset={} length={}",
                      is_write ? "write" : "read", SegmentId{segment_id}, offset, length);
  }
  if (capability.expiry_unix_ns() <= to_unix_nanoseconds(state_->clock.get_wall_time())) {
    return make_error(ErrorCode::kExpired, "the capability for segment_id={} has expired", SegmentId{segment_id});
  }
  return {};
}

}  // namespace paldera
