#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "security/principal.h"

namespace paldera {

struct ClusterSecret {
  std::uint32_t generation = 0;  // Each rotation adds 1.
  std::string value;
};

// The contents of a secret file. Both sites have the same.
struct ClusterSecrets {
  ClusterSecret current;  // Signs, and derives the secret keys of new access keys.
  // During a rotation, the next or the previous secret. Proofs of it are accepted too.
  std::optional<ClusterSecret> accepted;

  // The current secret is first.
  std::vector<const ClusterSecret*> list_secrets() const;
};

// Whether servers with these secrets accept each other.
bool are_secrets_compatible(const ClusterSecrets& first, const ClusterSecrets& second);

// Reads the line "current GENERATION SECRET" and an optional line "accepted GENERATION SECRET". A text that starts
// with neither word is the secret of generation 0. An error does not quote the text.
Result<ClusterSecrets> parse_cluster_secrets(std::string_view text);
// kInvalidArgument if a secret has more than one line.
Result<std::string> format_cluster_secrets(const ClusterSecrets& secrets);

// The secret key of any access key is derived from a cluster secret.
Credentials derive_credentials(std::string_view cluster_secret, std::string_view access_key);

// Tells whether a caller has proved that it knows the secret key.
using CredentialCheck = std::function<bool(const Credentials&)>;
struct MatchedCredentials {
  Credentials credentials;
  std::uint32_t generation = 0;
};
// The credentials of `access_key`, under any of `secrets`, that pass `check`.
std::optional<MatchedCredentials> match_credentials(const ClusterSecrets& secrets, std::string_view access_key,
                                                    const CredentialCheck& check);

}  // namespace paldera
