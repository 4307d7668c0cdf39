#include "security/cluster_secrets.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <sstream>

#include "security/hmac.h"

namespace paldera {
namespace {

constexpr std::size_t kSecretKeyBytes = 20;
constexpr std::size_t kMinSecretBytes = 32;

Result<ClusterSecrets> parse_secret_lines(const std::string& text) {
  std::optional<ClusterSecret> current;
  std::optional<ClusterSecret> accepted;
  std::istringstream lines(text);
  int line_number = 0;
  for (std::string line; std::getline(lines, line);) {
    ++line_number;
    std::istringstream fields(line);
    std::string role;
    if (!(fields >> role)) continue;
    std::optional<ClusterSecret>& slot = role == "current" ? current : accepted;
    ClusterSecret secret;
    if ((role != "current" && role != "accepted") || slot || !(fields >> secret.generation) ||
        !std::getline(fields, secret.value)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "line {} is invalid: expected one line 'current GENERATION SECRET' and at most one line "
                        "'accepted GENERATION SECRET'",
                        line_number);
    }
    boost::trim(secret.value);
    slot = std::move(secret);
  }
  if (!current) return Error{ErrorCode::kInvalidArgument, "the line 'current GENERATION SECRET' is missing"};
  if (accepted && accepted->generation == current->generation) {
    return make_error(ErrorCode::kInvalidArgument, "both secrets have generation {}", current->generation);
  }
  return ClusterSecrets{*std::move(current), std::move(accepted)};
}

}  // namespace

std::vector<const ClusterSecret*> ClusterSecrets::list_secrets() const {
  if (!accepted) return {&current};
  return {&current, &*accepted};
}

bool are_secrets_compatible(const ClusterSecrets& first, const ClusterSecrets& second) {
  return std::ranges::count(first.list_secrets(), second.current.value, &ClusterSecret::value) > 0 &&
         std::ranges::count(second.list_secrets(), first.current.value, &ClusterSecret::value) > 0;
}

Result<ClusterSecrets> parse_cluster_secrets(std::string_view text) {
  const std::string trimmed = boost::trim_copy(std::string(text));
  ClusterSecrets secrets{.current = {0, trimmed}};
  if (trimmed.starts_with("current ") || trimmed.starts_with("accepted ")) {
    ASSIGN_OR_RETURN(secrets, parse_secret_lines(trimmed));
  }
  for (const ClusterSecret* secret : secrets.list_secrets()) {
    if (secret->value.size() >= kMinSecretBytes) continue;
    return make_error(ErrorCode::kInvalidArgument, "the secret has {} bytes: expected at least {}",
                      secret->value.size(), kMinSecretBytes);
  }
  return secrets;
}

Result<std::string> format_cluster_secrets(const ClusterSecrets& secrets) {
  std::string text;
  for (const ClusterSecret* secret : secrets.list_secrets()) {
    if (secret->value.find('\n') != std::string::npos) {
      return make_error(ErrorCode::kInvalidArgument, "the secret of generation {} has more than one line",
                        secret->generation);
    }
    text += fmt::format("{} {} {}\n", text.empty() ? "current" : "accepted", secret->generation, secret->value);
  }
  return text;
}

Credentials derive_credentials(std::string_view cluster_secret, std::string_view access_key) {
  const std::string digest = Hmac(cluster_secret).sign_message(fmt::format("secret key:{}", access_key));
  return {std::string(access_key), boost::algorithm::hex_lower(digest.substr(0, kSecretKeyBytes))};
}

std::optional<MatchedCredentials> match_credentials(const ClusterSecrets& secrets, std::string_view access_key,
                                                    const CredentialCheck& check) {
  for (const ClusterSecret* secret : secrets.list_secrets()) {
    Credentials credentials = derive_credentials(secret->value, access_key);
    if (check(credentials)) return MatchedCredentials{std::move(credentials), secret->generation};
  }
  return std::nullopt;
}

}  // namespace paldera
