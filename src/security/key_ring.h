#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <string_view>

#include "io/clock.h"
#include "security/cluster_secrets.h"

namespace paldera {

namespace pb {
class SecretStatus;
}

// Identifies an access key in the shards' records.
std::uint64_t compute_key_id(std::string_view access_key);

// A server's cluster secrets and its copy of the access key records.
class KeyRing {
 public:
  // Capabilities are valid only at the site `site_name`.
  KeyRing(Clock& clock, ClusterSecrets secrets, std::string_view site_name);
  KeyRing(Clock& clock, std::string cluster_secret, std::string_view site_name)
      : KeyRing(clock, ClusterSecrets{{0, std::move(cluster_secret)}}, site_name) {}
  ~KeyRing();

  const ClusterSecrets& get_secrets() const;
  pb::SecretStatus describe_secrets() const;
  // Under the current secret.
  Credentials get_credentials(std::string_view access_key) const;
  // Returns the credentials that pass `check`, if their key is valid. A built-in key is accepted under each secret, and
  // any other only under the secret of its creation.
  Task<Result<Credentials>> authenticate_key(std::string access_key, CredentialCheck check);

  // Adds or replaces a record. A revocation is never undone.
  void update_key(const pb::AccessKey& key);
  // `observer` is called with each record that update_key() stores from now on. It may be empty.
  void set_update_observer(std::function<void(const pb::AccessKey&)> observer);
  // kUnauthenticated if the key is unknown, revoked or expired.
  Result<std::shared_ptr<const Principal>> find_principal(std::string_view access_key) const;
  // True if the key with this id is revoked or expired; false if it is unknown.
  bool is_key_inactive(std::uint64_t key_id) const;
  // Sets a function that fetches the current records, so that a key works as soon as it has been created.
  void set_refresh_function(std::function<Task<Status>()> refresh_keys);
  // As find_principal(), but calls the refresh function first if the key is unknown. kUnavailable if that fails.
  Task<Result<std::shared_ptr<const Principal>>> resolve_principal(std::string access_key);

  // Sets the expiry and the signature, which binds the other fields to `holder`.
  void sign_capability(pb::Capability& capability, const Principal& holder) const;
  // Succeeds for a server, or if the capability permits this I/O. Otherwise kPermissionDenied or kExpired.
  Status check_capability(const pb::Capability& capability, const Principal& holder, std::uint64_t segment_id,
                          std::uint64_t offset, std::uint64_t length, bool is_write) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace paldera
