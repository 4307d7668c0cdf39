#include "s3/errors.h"

#include <map>

namespace paldera::s3 {

ErrorKind get_error_kind(ErrorCode code) {
  static const std::map<ErrorCode, ErrorKind> kKinds{{ErrorCode::kInvalidArgument, {400, "InvalidArgument"}},
                                                     {ErrorCode::kLimitExceeded, {400, "KeyTooLongError"}},
                                                     {ErrorCode::kExpired, {400, "InvalidArgument"}},
                                                     {ErrorCode::kUnauthenticated, {403, "InvalidAccessKeyId"}},
                                                     {ErrorCode::kPermissionDenied, {403, "AccessDenied"}},
                                                     {ErrorCode::kReadOnlySite, {403, "AccessDenied"}},
                                                     {ErrorCode::kNotFound, {404, "NoSuchKey"}},
                                                     {ErrorCode::kAlreadyExists, {409, "ObjectAlreadyExists"}},
                                                     {ErrorCode::kNotDirectory, {409, "ParentIsObject"}},
                                                     {ErrorCode::kIsDirectory, {409, "ObjectAlreadyExists"}},
                                                     {ErrorCode::kNotEmpty, {409, "DirectoryNotEmpty"}},
                                                     {ErrorCode::kDatasetFinished, {409, "DatasetFinished"}},
                                                     {ErrorCode::kNameNotReleased, {409, "OperationAborted"}},
                                                     {ErrorCode::kConflict, {409, "OperationAborted"}},
                                                     {ErrorCode::kFull, {503, "SlowDown"}},
                                                     {ErrorCode::kNotReplicated, {503, "ServiceUnavailable"}},
                                                     {ErrorCode::kPrimaryUnreachable, {503, "ServiceUnavailable"}},
                                                     {ErrorCode::kTimeout, {503, "ServiceUnavailable"}},
                                                     {ErrorCode::kUnavailable, {503, "ServiceUnavailable"}},
                                                     {ErrorCode::kNotLeader, {503, "ServiceUnavailable"}},
                                                     {kAuthorizationMalformed, {400, "AuthorizationHeaderMalformed"}},
                                                     {kSignatureDoesNotMatch, {403, "SignatureDoesNotMatch"}},
                                                     {kRequestTimeTooSkewed, {403, "RequestTimeTooSkewed"}},
                                                     {kInvalidRequest, {400, "InvalidRequest"}},
                                                     {kInvalidUri, {400, "InvalidURI"}},
                                                     {kHeaderTooLarge, {400, "RequestHeaderSectionTooLarge"}},
                                                     {kIncompleteBody, {400, "IncompleteBody"}},
                                                     {kRequestTimeout, {400, "RequestTimeout"}},
                                                     {kMissingContentLength, {411, "MissingContentLength"}},
                                                     {kEntityTooLarge, {400, "EntityTooLarge"}},
                                                     {kMessageTooLong, {400, "MaxMessageLengthExceeded"}},
                                                     {kInvalidDigest, {400, "InvalidDigest"}},
                                                     {kBadDigest, {400, "BadDigest"}},
                                                     {kContentSha256Mismatch, {400, "XAmzContentSHA256Mismatch"}},
                                                     {kMalformedXml, {400, "MalformedXML"}},
                                                     {kMetadataTooLarge, {400, "MetadataTooLarge"}},
                                                     {kNoSuchBucket, {404, "NoSuchBucket"}},
                                                     {kBucketNotEmpty, {409, "BucketNotEmpty"}},
                                                     {kNoSuchUpload, {404, "NoSuchUpload"}},
                                                     {kInvalidPart, {400, "InvalidPart"}},
                                                     {kInvalidPartOrder, {400, "InvalidPartOrder"}},
                                                     {kInvalidRange, {416, "InvalidRange"}},
                                                     {kPreconditionFailed, {412, "PreconditionFailed"}},
                                                     {kNotImplemented, {501, "NotImplemented"}},
                                                     {kUnresolvedLink, {409, "UnresolvedLink"}},
                                                     {kParentIsLink, {409, "ParentIsLink"}},
                                                     {kObjectHasAlias, {409, "ObjectHasAlias"}},
                                                     {kObjectMovedOntoItself, {409, "ObjectMovedOntoItself"}},
                                                     {kRequestOutdated, {503, "RequestOutdated"}},
                                                     {kSlowDown, {503, "SlowDown"}}};
  const auto found = kKinds.find(code);
  return found == kKinds.end() ? ErrorKind{500, "InternalError"} : found->second;
}

}  // namespace paldera::s3
