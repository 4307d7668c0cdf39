#include "s3/signature.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/trim_all.hpp>
#include <map>
#include <set>

#include "s3/digest.h"
#include "s3/errors.h"
#include "s3/protocol_extensions.h"

namespace paldera::s3 {
namespace {

constexpr std::string_view kAlgorithm = "AWS4-HMAC-SHA256";
constexpr std::chrono::seconds kMaxClockSkew = 15min;
constexpr std::uint64_t kMaxUrlLifetimeSeconds = 7 * 24 * 3600;

std::string compute_hex_hash(std::string_view text) { return encode_hex(compute_digest(Algorithm::kSha256, text)); }

Hmac derive_signing_key(std::string_view secret_key, std::string_view scope) {
  std::string key = fmt::format("AWS4{}", secret_key);
  for (const std::string& part : split_list(scope, '/')) key = Hmac(key).sign_message(part);
  return Hmac(key);
}

std::string format_canonical_query(const http::Fields& parameters) {
  std::vector<std::pair<std::string, std::string>> pairs;
  for (const auto& [name, value] : parameters) {
    if (name != "X-Amz-Signature") pairs.emplace_back(http::encode_percent(name), http::encode_percent(value));
  }
  std::ranges::sort(pairs);
  std::string query;
  for (const auto& [name, value] : pairs) query += fmt::format("{}{}={}", query.empty() ? "" : "&", name, value);
  return query;
}

std::string format_canonical_fields(const http::Fields& fields, const http::Fields& parameters,
                                    const std::vector<std::string>& signed_names) {
  std::map<std::string_view, std::vector<std::string>> values;
  for (const auto& [name, value] : fields) values[name].push_back(boost::trim_all_copy(value));
  if (const auto host = parameters.find_value(kSignedHostParameter)) values["host"] = {std::string(*host)};
  std::string text;
  for (const std::string& name : signed_names) {
    text += fmt::format("{}:{}\n", name, fmt::join(std::exchange(values[name], {}), ","));
  }
  return text;
}

// Go repeats the Authorization field of its first request after a redirect to another port of the same host.
bool is_presigned_url(const http::Target& target) {
  return target.parameters.get_value("X-Amz-Algorithm") == kAlgorithm;
}

// Returns the values under the names that a presigned URL has for them.
Result<http::Fields> read_signature_fields(const http::Request& request, const http::Target& target) {
  const std::string_view header = request.fields.get_value("authorization");
  if (is_presigned_url(target)) return target.parameters;
  if (header.empty() && !target.parameters.has_field("X-Amz-Algorithm") && !target.parameters.has_field("Signature")) {
    return Error{ErrorCode::kPermissionDenied, "the request is not signed"};
  }
  if (!header.starts_with(kAlgorithm)) {
    return make_error(kInvalidRequest, "Please use {}. In boto3, pass Config(signature_version='s3v4')", kAlgorithm);
  }
  http::Fields fields{{"X-Amz-Date", std::string(request.fields.get_value("x-amz-date"))}};
  for (const std::string& item : split_list(header.substr(kAlgorithm.size()), ',')) {
    const std::size_t separator = item.find('=');
    fields.add_field("X-Amz-" + item.substr(0, separator), item.substr(separator + 1));
  }
  return fields;
}

Status check_time(Authorization& authorization, const http::Fields& fields, bool is_presigned, UnixSeconds now) {
  const std::optional<UnixSeconds> time = parse_time(authorization.timestamp, kSignatureTimeFormat);
  if (!time || !authorization.scope.starts_with(authorization.timestamp.substr(0, 8) + "/")) {
    return Error{kAuthorizationMalformed, "X-Amz-Date is invalid or differs from the date of the credential scope"};
  }
  if (*time > now + kMaxClockSkew || (!is_presigned && *time < now - kMaxClockSkew)) {
    return make_error(kRequestTimeTooSkewed, "X-Amz-Date={} is over 15 minutes from the server's time {}",
                      authorization.timestamp, format_time(now, kSignatureTimeFormat));
  }
  if (!is_presigned) return {};
  const std::optional<std::uint64_t> lifetime = http::parse_unsigned(fields.get_value("X-Amz-Expires"));
  if (!lifetime || *lifetime > kMaxUrlLifetimeSeconds) {
    return make_error(kAuthorizationMalformed, "X-Amz-Expires must be from 0 to {}", kMaxUrlLifetimeSeconds);
  }
  authorization.expiry_time = *time + std::chrono::seconds(*lifetime);
  if (now > *authorization.expiry_time) return Error{ErrorCode::kPermissionDenied, "Request has expired"};
  return {};
}

Authorization make_authorization(const Credentials& credentials, UnixSeconds now) {
  const std::string timestamp = format_time(now, kSignatureTimeFormat);
  return {.access_key = credentials.access_key,
          .scope = timestamp.substr(0, 8) + "/us-east-1/s3/aws4_request",
          .timestamp = timestamp,
          .payload_hash = std::string(kUnsignedPayload)};
}

}  // namespace

Result<Authorization> parse_authorization(const http::Request& request, const http::Target& target, UnixSeconds now) {
  ASSIGN_OR_RETURN(const http::Fields fields, read_signature_fields(request, target));
  const bool is_presigned = is_presigned_url(target);
  const std::string_view credential = fields.get_value("X-Amz-Credential");
  const std::size_t slash = credential.find('/');
  Authorization authorization{.access_key = std::string(credential.substr(0, slash)),
                              .scope = std::string(credential.substr(slash + 1)),
                              .timestamp = std::string(fields.get_value("X-Amz-Date")),
                              .signed_field_names = split_list(fields.get_value("X-Amz-SignedHeaders"), ';'),
                              .signature = std::string(fields.get_value("X-Amz-Signature"))};
  const auto is_signed = [&](std::string_view name) {
    return std::ranges::count(authorization.signed_field_names, name) > 0;
  };
  if (std::ranges::count(credential, '/') != 4 || !credential.ends_with("/s3/aws4_request") || !is_signed("host")) {
    return Error{kAuthorizationMalformed,
                 "expected Credential=KEY/DATE/REGION/s3/aws4_request and SignedHeaders that include host"};
  }
  RETURN_IF_ERROR(check_time(authorization, fields, is_presigned, now));
  for (const auto& [name, value] : request.fields) {
    // A client that follows a redirect to a presigned URL repeats the fields of its first request.
    const bool is_repeated = is_presigned && (request.method == "GET" || request.method == "HEAD");
    if (name.starts_with("x-amz-") && name != "x-amz-content-sha256" && !is_repeated && !is_signed(name)) {
      return make_error(ErrorCode::kPermissionDenied, "the header field {} is not signed", name);
    }
  }
  const std::optional<std::string_view> payload_hash = request.fields.find_value("x-amz-content-sha256");
  authorization.payload_hash = is_presigned   ? std::string(kUnsignedPayload)
                               : payload_hash ? std::string(*payload_hash)
                                              : compute_hex_hash("");
  return authorization;
}

Signer::Signer(std::string_view secret_key, const Authorization& authorization)
    : authorization_(authorization), signing_key_(derive_signing_key(secret_key, authorization.scope)) {}

std::string Signer::sign_lines(std::string_view algorithm, std::string_view lines) const {
  return encode_hex(signing_key_.sign_message(
      fmt::format("{}\n{}\n{}\n{}", algorithm, authorization_.timestamp, authorization_.scope, lines)));
}

std::string Signer::compute_request_signature(const http::Request& request, const http::Target& target) const {
  const std::vector<std::string>& names = authorization_.signed_field_names;
  return sign_lines(kAlgorithm, compute_hex_hash(fmt::format(
                                    "{}\n{}\n{}\n{}\n{}\n{}", request.method, http::encode_percent(target.path, "/"),
                                    format_canonical_query(target.parameters),
                                    format_canonical_fields(request.fields, target.parameters, names),
                                    fmt::join(names, ";"), authorization_.payload_hash)));
}

std::string Signer::compute_chunk_signature(std::string_view previous_signature, std::string_view data_hash) const {
  return sign_lines("AWS4-HMAC-SHA256-PAYLOAD",
                    fmt::format("{}\n{}\n{}", previous_signature, compute_hex_hash(""), encode_hex(data_hash)));
}

std::string Signer::compute_trailer_signature(std::string_view previous_signature,
                                              std::string_view trailer_hash) const {
  return sign_lines("AWS4-HMAC-SHA256-TRAILER", fmt::format("{}\n{}", previous_signature, encode_hex(trailer_hash)));
}

void sign_request(http::Request& request, const Credentials& credentials, UnixSeconds now) {
  Authorization authorization = make_authorization(credentials, now);
  request.fields.add_field("x-amz-date", authorization.timestamp);
  request.fields.add_field("x-amz-content-sha256", authorization.payload_hash);
  for (const auto& [name, value] : request.fields) authorization.signed_field_names.push_back(name);
  std::ranges::sort(authorization.signed_field_names);
  const std::string signature = Signer(credentials.secret_key, authorization)
                                    .compute_request_signature(request, *http::parse_target(request.target));
  request.fields.add_field("authorization", fmt::format("{} Credential={}/{}, SignedHeaders={}, Signature={}",
                                                        kAlgorithm, credentials.access_key, authorization.scope,
                                                        fmt::join(authorization.signed_field_names, ";"), signature));
}

std::string presign_url(const http::Url& endpoint, http::Request request, http::Target target,
                        const Credentials& credentials, UnixSeconds now, std::chrono::seconds lifetime) {
  Authorization authorization = make_authorization(credentials, now);
  request.fields.add_field("host", endpoint.authority);
  std::set<std::string> names;
  for (const auto& [name, value] : request.fields) names.insert(name);
  authorization.signed_field_names.assign(names.begin(), names.end());
  http::Fields& parameters = target.parameters;
  parameters.add_field("X-Amz-Algorithm", std::string(kAlgorithm));
  parameters.add_field("X-Amz-Credential", credentials.access_key + "/" + authorization.scope);
  parameters.add_field("X-Amz-Date", authorization.timestamp);
  parameters.add_field("X-Amz-Expires", std::to_string(lifetime.count()));
  parameters.add_field("X-Amz-SignedHeaders", fmt::format("{}", fmt::join(names, ";")));
  parameters.add_field("X-Amz-Signature",
                       Signer(credentials.secret_key, authorization).compute_request_signature(request, target));
  return fmt::format("{}://{}{}", endpoint.uses_tls ? "https" : "http", endpoint.authority, format_target(target));
}

}  // namespace paldera::s3
