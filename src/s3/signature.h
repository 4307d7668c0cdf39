#pragma once

#include <string>
#include <vector>

#include "http/message.h"
#include "s3/text_formats.h"
#include "security/hmac.h"
#include "security/principal.h"

// AWS Signature Version 4, in a header or in a presigned URL, for any region.
namespace paldera::s3 {

inline constexpr std::string_view kUnsignedPayload = "UNSIGNED-PAYLOAD";

// What a request claims about its signature.
struct Authorization {
  std::string access_key;
  std::string scope;  // "date/region/s3/aws4_request".
  std::string timestamp;
  std::vector<std::string> signed_field_names;
  std::string payload_hash;
  std::string signature;
  std::optional<UnixSeconds> expiry_time;  // Set for a presigned URL.
};

// Checks everything except the signature's value.
Result<Authorization> parse_authorization(const http::Request& request, const http::Target& target, UnixSeconds now);

class Signer {
 public:
  Signer(std::string_view secret_key, const Authorization& authorization);

  std::string compute_request_signature(const http::Request& request, const http::Target& target) const;
  // The signatures of an aws-chunked body form a chain that starts at the request's. Hashes are raw SHA-256 values.
  std::string compute_chunk_signature(std::string_view previous_signature, std::string_view data_hash) const;
  std::string compute_trailer_signature(std::string_view previous_signature, std::string_view trailer_hash) const;

 private:
  std::string sign_lines(std::string_view algorithm, std::string_view lines) const;

  Authorization authorization_;
  Hmac signing_key_;
};

// Adds the fields that authenticate `request`, whose other fields must have lower-case names and include "host".
void sign_request(http::Request& request, const Credentials& credentials, UnixSeconds now);
// Returns a URL at `endpoint` that permits the method of `request`, with its fields, on `target` for `lifetime`.
std::string presign_url(const http::Url& endpoint, http::Request request, http::Target target,
                        const Credentials& credentials, UnixSeconds now, std::chrono::seconds lifetime);

}  // namespace paldera::s3
