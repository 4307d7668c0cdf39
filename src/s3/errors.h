#pragma once

#include <string_view>

#include "base/result.h"

namespace paldera::s3 {

// Errors that only S3 has. They extend ErrorCode, so that one Result type carries both kinds.
inline constexpr ErrorCode kAuthorizationMalformed{1000};
inline constexpr ErrorCode kSignatureDoesNotMatch{1001};
inline constexpr ErrorCode kRequestTimeTooSkewed{1002};
inline constexpr ErrorCode kInvalidRequest{1003};
inline constexpr ErrorCode kInvalidUri{1004};
inline constexpr ErrorCode kHeaderTooLarge{1005};
inline constexpr ErrorCode kIncompleteBody{1006};
inline constexpr ErrorCode kRequestTimeout{1007};
inline constexpr ErrorCode kMissingContentLength{1008};
inline constexpr ErrorCode kEntityTooLarge{1009};
inline constexpr ErrorCode kMessageTooLong{1010};
inline constexpr ErrorCode kInvalidDigest{1011};
inline constexpr ErrorCode kBadDigest{1012};
inline constexpr ErrorCode kContentSha256Mismatch{1013};
inline constexpr ErrorCode kMalformedXml{1014};
inline constexpr ErrorCode kMetadataTooLarge{1015};
inline constexpr ErrorCode kNoSuchBucket{1016};
inline constexpr ErrorCode kBucketNotEmpty{1017};
inline constexpr ErrorCode kNoSuchUpload{1018};
inline constexpr ErrorCode kInvalidPart{1019};
inline constexpr ErrorCode kInvalidPartOrder{1020};
inline constexpr ErrorCode kInvalidRange{1021};
inline constexpr ErrorCode kPreconditionFailed{1022};
inline constexpr ErrorCode kNotImplemented{1023};
inline constexpr ErrorCode kSlowDown{1024};
inline constexpr ErrorCode kUnresolvedLink{1025};
inline constexpr ErrorCode kParentIsLink{1026};
inline constexpr ErrorCode kObjectHasAlias{1027};
inline constexpr ErrorCode kObjectMovedOntoItself{1028};
inline constexpr ErrorCode kRequestOutdated{1029};

// Carry the ErrorCode and the percent-encoded message of an error response, which has no body after HEAD.
inline constexpr std::string_view kErrorCodeField = "x-paldera-error-code";
inline constexpr std::string_view kErrorMessageField = "x-paldera-error-message";

struct ErrorKind {
  unsigned status;
  std::string_view name;
};

ErrorKind get_error_kind(ErrorCode code);

}  // namespace paldera::s3
