#include "manager/key_store.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <numeric>

#include "base/checksum.h"
#include "base/log.h"
#include "base/path.h"
#include "manager/site_record.h"
#include "rpc/audited_method.h"
#include "rpc/conversions.h"
#include "topology/server_calls.h"

namespace paldera {
namespace {

constexpr char kKeyPrefix[] = "site/keys/";
constexpr std::size_t kMaxKeyRecordBytes = 64 * kKiB;
// Of the keys in a heartbeat's response, which must also hold the map.
constexpr std::size_t kMaxKeyBatchBytes = 2 * kMiB;
// Nearly a frame, because a page to the peer site costs a round trip.
constexpr std::size_t kMaxKeyPageBytes = 12 * kMiB;
// Unauthenticated callers can request reloads by naming unknown keys, so their rate is bounded.
constexpr Duration kMinReloadInterval = 50ms;
constexpr const char* kBarrierKey = "etcd/commit_barrier";
constexpr Duration kRetryDelay = 50ms;
constexpr int kAttemptTimeoutFactor = 4;  // In multiples of the failure timeout.
constexpr std::string_view kAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567";
constexpr std::size_t kBucketCount = 128;

// By the first two random characters, so that a sorted listing completes one bucket after another.
std::size_t get_bucket_index(std::string_view access_key) {
  std::size_t prefix = 0;
  for (const std::size_t index : {2, 3}) {
    const std::size_t digit = index < access_key.size() ? kAlphabet.find(access_key[index]) : 0;
    prefix = prefix * kAlphabet.size() + digit % kAlphabet.size();
  }
  return prefix * kBucketCount / (kAlphabet.size() * kAlphabet.size());
}

std::string generate_access_key(Random& random) {
  constexpr std::size_t kAccessKeyLength = 20;
  std::string access_key = "PK";
  while (access_key.size() < kAccessKeyLength) access_key += kAlphabet[random.generate_below(kAlphabet.size())];
  return access_key;
}

Status validate_key(const pb::AccessKey& key) {
  if (key.grants().empty()) return Error{ErrorCode::kInvalidArgument, "an access key needs at least one grant"};
  if (key.ByteSizeLong() > kMaxKeyRecordBytes) {
    return make_error(ErrorCode::kLimitExceeded, "the grants and the description have {} bytes; the limit is {}",
                      key.ByteSizeLong(), kMaxKeyRecordBytes);
  }
  for (const pb::Grant& grant : key.grants()) {
    if (!pb::Permission_IsValid(grant.permission())) {
      return make_error(ErrorCode::kInvalidArgument, "unknown permission {}", static_cast<int>(grant.permission()));
    }
    RETURN_IF_ERROR(validate_path(grant.path_prefix()));
  }
  return {};
}

}  // namespace

KeyStore::KeyStore(Runtime runtime, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server, RpcClient& rpc_client,
                   Coordinator& coordinator, std::function<void()> on_change)
    : runtime_(runtime),
      view_(view),
      key_ring_(key_ring),
      rpc_client_(rpc_client),
      coordinator_(coordinator),
      on_change_(std::move(on_change)),
      reload_(runtime.clock) {
  rpc_server.register_method<pb::CreateKey>(
      Access::kAdmin,
      [this](CallContext& call, pb::CreateKey::Request request) -> Task<Result<pb::CreateKey::Response>> {
        auto response = co_await create_key(request.key(), call.deadline);
        co_await call.audit_log->append_lines(format_audit_record(
            *call.principal, "CreateKey", (response.is_ok() ? response->key() : request.key()).ShortDebugString(),
            to_status(response)));
        co_return response;
      });
  register_audited_method<pb::RevokeKey>(rpc_server, [this](CallContext& call, const auto& request) {
    return revoke_key(request, call.principal->is_server() && request.has_peer_record(), call.deadline);
  });
  rpc_server.register_method<pb::ApplyRevocation>(
      Access::kServer,
      [this](CallContext&, pb::ApplyRevocation::Request request) -> Task<Result<pb::ApplyRevocation::Response>> {
        update_key_ring(request.key());
        if (save_revocation_) co_await save_revocation_(request.key());
        co_return pb::ApplyRevocation::Response{};
      });
  rpc_server.register_method<pb::ListKeys>(
      Access::kAdmin, [this](CallContext& call, const auto& request) { return list_keys(request, call.deadline); });
  rpc_server.register_method<pb::ListDifferingKeys>(Access::kServer, [this](CallContext& call, const auto& request) {
    return list_differing_keys(request, call.deadline);
  });
  rpc_server.register_method<pb::ReloadKeys>(
      Access::kServer, [this](CallContext&, pb::ReloadKeys::Request request) -> Task<Result<pb::ReloadKeys::Response>> {
        CO_RETURN_IF_ERROR(co_await wait_for_reload());
        const std::vector<std::uint64_t> digests = compute_bucket_digests(records_, request.is_revoked_only());
        pb::ReloadKeys::Response response;
        response.mutable_bucket_digests()->Assign(digests.begin(), digests.end());
        co_return response;
      });
}

void KeyStore::update_key_ring(const pb::AccessKey& key) {
  key_ring_.update_key(key);
  if (key.is_revoked()) revocations_.try_emplace(key.access_key(), key);
}

Deadline KeyStore::get_attempt_deadline() const {
  return runtime_.clock.get_deadline(kAttemptTimeoutFactor * view_.get_failure_timeout());
}

Task<void> KeyStore::run_reload_loop() {
  for (;;) {
    co_await reload_.begin_execution(kNoDeadline);
    const Status status = co_await reload_keys(get_attempt_deadline());
    if (!status.is_ok()) log_debug("cannot reload the access keys: {}", status.get_error().message);
    last_reload_status_ = status;
    reload_.end_execution();
    co_await runtime_.clock.sleep_for(kMinReloadInterval);
  }
}

Task<Status> KeyStore::wait_for_reload() {
  if (co_await reload_.wait_for_execution(get_attempt_deadline())) co_return last_reload_status_;
  co_return Error{ErrorCode::kTimeout, "the reload of the access keys timed out"};
}

Task<Status> KeyStore::reload_keys(Deadline deadline) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await coordinator_.list_changed_entries(kKeyPrefix, records_revision_, deadline));
  std::int64_t newest_revision = records_revision_;
  for (const CoordinatorEntry& entry : entries) {
    if (entry.revision <= records_revision_) continue;
    CO_ASSIGN_OR_RETURN(const pb::SiteRecord record, decode_site_record(entry));
    update_key_ring(record.key());
    records_[record.key().access_key()] = {record.key(), entry.revision};
    newest_revision = std::max(newest_revision, entry.revision);
  }
  records_revision_ = newest_revision;
  revision_ = std::max(revision_, newest_revision);
  co_return Status{};
}

// A record changes only by its revocation.
std::vector<std::uint64_t> KeyStore::compute_bucket_digests(const Records& records, bool is_revoked_only) {
  std::vector<std::uint64_t> digests(kBucketCount);
  for (const auto& [access_key, record] : records) {
    if (is_revoked_only && !record.key.is_revoked()) continue;
    digests[get_bucket_index(access_key)] +=
        SeededRandom(compute_checksum(as_byte_span(access_key)) + record.key.is_revoked()).generate_uint64();
  }
  return digests;
}

std::uint64_t KeyStore::compute_digest() const {
  const std::vector<std::uint64_t> digests = compute_bucket_digests(records_, /*is_revoked_only=*/false);
  return std::reduce(digests.begin(), digests.end());
}

void KeyStore::export_changes(std::int64_t known_revision, pb::SendHeartbeat::Response& response) const {
  if (known_revision >= records_revision_) return;
  std::multimap<std::int64_t, const pb::AccessKey*> changes;
  for (const auto& [access_key, record] : records_) {
    if (record.revision > known_revision) changes.emplace(record.revision, &record.key);
  }
  for (std::size_t size_bytes = 0; const auto& [revision, key] : changes) {
    if (size_bytes >= kMaxKeyBatchBytes && revision != response.key_revision()) return;
    *response.add_keys() = *key;
    response.set_key_revision(revision);
    size_bytes += key->ByteSizeLong();
  }
  response.set_key_revision(records_revision_);
}

void KeyStore::import_changes(const pb::SendHeartbeat::Response& response) {
  for (const pb::AccessKey& key : response.keys()) update_key_ring(key);
  revision_ = std::max(revision_, response.key_revision());
  if (response.keys().empty()) last_catch_up_time_ = runtime_.clock.get_time();
}

Task<Status> KeyStore::try_store_key(const pb::AccessKey& key, Deadline deadline) {
  const std::string coordinator_key = kKeyPrefix + key.access_key();
  CO_ASSIGN_OR_RETURN(const auto entry, co_await coordinator_.get_entry(coordinator_key, deadline));
  CO_ASSIGN_OR_RETURN(pb::SiteRecord record, decode_site_record(entry));
  if (record.has_key() && (record.key().is_revoked() || !key.is_revoked())) co_return Status{};
  *record.mutable_key() = key;
  CO_RETURN_IF_ERROR(
      co_await coordinator_.compare_and_swap(coordinator_key, entry.revision, encode_site_record(record), deadline));
  update_key_ring(key);
  co_return Status{};
}

Task<Status> KeyStore::store_key(pb::AccessKey key, Deadline deadline) {
  Clock& clock = runtime_.clock;
  for (;;) {
    Status status = co_await try_store_key(key, std::min(deadline, get_attempt_deadline()));
    if (status.is_ok()) co_return status;
    const bool is_retryable = is_transient(status.get_error().code) || status.has_error(ErrorCode::kConflict);
    if (!is_retryable || clock.get_deadline(kRetryDelay) >= deadline) {
      co_return add_context(status.get_error(), fmt::format("cannot store access key {}", key.access_key()));
    }
    co_await clock.sleep_for(kRetryDelay);
  }
}

Task<Status> KeyStore::merge_keys(std::vector<pb::AccessKey> keys, Deadline deadline) {
  bool has_changed = false;
  for (pb::AccessKey& key : keys) {
    const auto known = records_.find(key.access_key());
    if (known != records_.end() && (known->second.key.is_revoked() || !key.is_revoked())) continue;
    CO_RETURN_IF_ERROR(co_await store_key(std::move(key), deadline));
    has_changed = true;
  }
  if (has_changed) {
    // The reload raises the revision in this server's heartbeats, which makes the manager distribute the change.
    (void)co_await wait_for_reload();
    on_change_();
  }
  co_return Status{};
}

Task<void> KeyStore::restore_revocations(std::vector<pb::AccessKey> keys) {
  while (true) {
    // After the reload, merge_keys() skips what the coordinator has.
    Status status = co_await wait_for_reload();
    if (status.is_ok()) status = co_await merge_keys(keys, get_attempt_deadline());
    if (status.is_ok()) co_return;
    co_await runtime_.clock.sleep_for(kAttemptTimeoutFactor * view_.get_failure_timeout());
  }
}

Task<Result<pb::CreateKey::Response>> KeyStore::create_key(pb::AccessKey key, Deadline deadline) {
  CO_RETURN_IF_ERROR(validate_key(key));
  key.set_access_key(generate_access_key(runtime_.random));
  key.set_is_revoked(false);
  key.set_secret_generation(key_ring_.get_secrets().current.generation);
  CO_RETURN_IF_ERROR(co_await merge_keys({key}, deadline));
  pb::CreateKey::Response response;
  response.set_secret_key(key_ring_.get_credentials(key.access_key()).secret_key);
  *response.mutable_key() = std::move(key);
  co_return response;
}

Task<Result<pb::AccessKey>> KeyStore::find_key(std::string access_key, Deadline deadline) {
  if (access_key == kAdminAccessKey || access_key == kServerAccessKey) {
    co_return make_error(ErrorCode::kInvalidArgument, "{} is built in and changes only with the cluster secret",
                         access_key);
  }
  if (!records_.contains(access_key)) CO_RETURN_IF_ERROR(co_await reload_keys(deadline));
  const auto found = records_.find(access_key);
  if (found == records_.end()) co_return make_error(ErrorCode::kNotFound, "no access key {}", access_key);
  co_return found->second.key;
}

// A server that the map has as down may be cut off from the others and still serve clients, so it must confirm too.
// Otherwise it learns of the revocation from its first heartbeat.
Task<Status> KeyStore::apply_revocation_at_servers(const pb::AccessKey& key, Deadline deadline) {
  pb::ApplyRevocation::Request request;
  *request.mutable_key() = key;
  std::vector<std::string> unconfirmed_names;
  const auto apply_at_server = [&](ServerId server_id, std::string name) -> Task<Status> {
    auto response = co_await run_until_server_down(
        view_, server_id, rpc_client_.call_method<pb::ApplyRevocation>(server_id, request, deadline));
    if (!response.is_ok()) {
      response = co_await rpc_client_.call_method<pb::ApplyRevocation>(server_id, request,
                                                                       std::min(deadline, get_attempt_deadline()));
    }
    if (!response.is_ok()) unconfirmed_names.push_back(std::move(name));
    co_return Status{};
  };
  std::vector<Task<Status>> calls;
  for (const pb::ServerInfo& server : view_.get_map().servers()) {
    calls.push_back(apply_at_server(ServerId{server.server_id()}, server.name()));
  }
  co_await wait_for_all(std::move(calls));
  if (unconfirmed_names.empty()) co_return Status{};
  std::ranges::sort(unconfirmed_names);
  co_return make_error(ErrorCode::kUnavailable, "servers that have not confirmed may still accept it: {}",
                       fmt::join(unconfirmed_names, ", "));
}

Task<Result<pb::RevokeKey::Response>> KeyStore::revoke_key(pb::RevokeKey::Request request, bool is_from_peer,
                                                           Deadline deadline) {
  pb::AccessKey key = request.peer_record();
  if (!is_from_peer) {
    CO_ASSIGN_OR_RETURN(key, co_await find_key(request.access_key(), deadline));
  }
  key.set_is_revoked(true);
  CO_RETURN_IF_ERROR(co_await merge_keys({key}, deadline));
  // An etcd member persists that an entry is committed only with the next entry. Without one, a recovery from that
  // member's directory would drop the revocation. A conflict means that another write has followed.
  (void)co_await overwrite_entry(coordinator_, kBarrierKey, key.access_key(),
                                 std::min(deadline, get_attempt_deadline()));
  // The caller must still be waiting when a server or the peer turns out to be silent.
  const TimePoint start_time = runtime_.clock.get_time();
  Status status = co_await apply_revocation_at_servers(key, start_time + (deadline - start_time) / 2);
  if (!is_from_peer && revoke_at_peer_) {
    const TimePoint now = runtime_.clock.get_time();
    const Status peer_status = co_await revoke_at_peer_(key, now + (deadline - now) * 3 / 4);
    if (!peer_status.is_ok()) {
      const Error error = add_context(peer_status.get_error(), "the other site may still accept it");
      status = status.is_ok() ? error : add_context(error, status.get_error().message);
    }
  }
  pb::RevokeKey::Response response;
  *response.mutable_peer_status() = to_proto(status);
  co_return response;
}

Task<Result<pb::ListKeys::Response>> KeyStore::list_keys(pb::ListKeys::Request request, Deadline deadline) {
  CO_RETURN_IF_ERROR(co_await reload_keys(deadline));
  pb::ListKeys::Response response;
  if (request.has_known_digest() && request.known_digest() == compute_digest()) co_return response;
  std::size_t size_bytes = 0;
  for (auto record = records_.upper_bound(request.start_after()); record != records_.end(); ++record) {
    response.set_has_more(request.is_paged() && size_bytes >= kMaxKeyPageBytes);
    if (response.has_more()) break;
    *response.add_keys() = record->second.key;
    size_bytes += record->second.key.ByteSizeLong();
  }
  co_return response;
}

Task<Result<pb::ListDifferingKeys::Response>> KeyStore::list_differing_keys(pb::ListDifferingKeys::Request request,
                                                                            Deadline deadline) {
  if (request.bucket_digests_size() != kBucketCount) {
    co_return make_error(ErrorCode::kInvalidArgument, "bucket_digests has {} values; expected {}",
                         request.bucket_digests_size(), kBucketCount);
  }
  // A restarted peer site serves nobody until it has the revocations, so they must not need the coordinator. Every
  // server has a confirmed revocation, and one that was down gets it from the manager.
  const TimePoint start_time = runtime_.clock.get_time();
  const bool has_all_revocations =
      request.is_revoked_only() &&
      last_catch_up_time_ >= start_time - kAttemptTimeoutFactor * view_.get_failure_timeout();
  const Status status = co_await reload_keys(has_all_revocations ? start_time + (deadline - start_time) / 2 : deadline);
  if (!has_all_revocations) CO_RETURN_IF_ERROR(status);
  const Records& records = status.is_ok() ? records_ : revocations_;
  const std::vector<std::uint64_t> digests = compute_bucket_digests(records, request.is_revoked_only());
  const std::size_t page_bytes = std::clamp<std::size_t>(request.page_bytes(), 1, kMaxKeyPageBytes);
  pb::ListDifferingKeys::Response response;
  std::size_t size_bytes = 0;
  for (auto record = records.upper_bound(request.start_after()); record != records.end(); ++record) {
    const pb::AccessKey& key = record->second.key;
    const std::size_t index = get_bucket_index(record->first);
    if (digests[index] == request.bucket_digests(static_cast<int>(index))) continue;
    if (request.is_revoked_only() && !key.is_revoked()) continue;
    response.set_has_more(size_bytes >= page_bytes);
    if (response.has_more()) break;
    *response.add_keys() = key;
    size_bytes += key.ByteSizeLong();
  }
  co_return response;
}

}  // namespace paldera
