#include "s3/signature.h"

#include <gtest/gtest.h>

#include "s3/errors.h"

namespace paldera::s3 {
namespace {

const Credentials kCredentials{"KEY", "secret"};
constexpr UnixSeconds kSigningTime{1'800'000'000s};

Status verify_request(const http::Request& request, UnixSeconds now) {
  const http::Target target = *http::parse_target(request.target);
  ASSIGN_OR_RETURN(const Authorization authorization, parse_authorization(request, target, now));
  if (Signer("secret", authorization).compute_request_signature(request, target) == authorization.signature) return {};
  return Error{kSignatureDoesNotMatch, ""};
}

TEST(Signature, HoldsWithinTheClockSkew) {
  http::Request request{"GET", "/bucket/a%20b?z=1&a", {{"host", "store.example"}}};
  sign_request(request, kCredentials, kSigningTime);
  EXPECT_TRUE(verify_request(request, kSigningTime + 15min).is_ok());
  EXPECT_TRUE(verify_request(request, kSigningTime + 16min).has_error(kRequestTimeTooSkewed));
  EXPECT_TRUE(verify_request(request, kSigningTime - 16min).has_error(kRequestTimeTooSkewed));
  request.fields.add_field("host", "other.example");
  EXPECT_TRUE(verify_request(request, kSigningTime).has_error(kSignatureDoesNotMatch));
}

TEST(Signature, PresignedUrlHoldsForItsLifetimeAndPermitsNoCopy) {
  const std::string url = presign_url(*http::parse_url("https://store.example"), {.method = "PUT"}, {"/bucket/key"},
                                      kCredentials, kSigningTime, 1h);
  http::Request request{"PUT", http::parse_url(url)->target, {{"host", "store.example"}}};
  EXPECT_TRUE(verify_request(request, kSigningTime + 1h).is_ok());
  EXPECT_TRUE(verify_request(request, kSigningTime + 1h + 1s).has_error(ErrorCode::kPermissionDenied));
  request.fields.add_field("x-amz-copy-source", "/bucket/other");
  EXPECT_TRUE(verify_request(request, kSigningTime).has_error(ErrorCode::kPermissionDenied));
}

}  // namespace
}  // namespace paldera::s3
