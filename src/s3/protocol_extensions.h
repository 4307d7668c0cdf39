#pragma once

// The query parameters and header fields that the gateway adds to S3. docs/s3.md describes them.
namespace paldera::s3 {

// The path of a request with such a parameter, or with kEntryField, is a store path, not an encoded key.
inline constexpr char kExtensionPrefix[] = "paldera-";
inline constexpr char kFeedParameter[] = "paldera-feed";
inline constexpr char kRemoteSafeParameter[] = "paldera-remote-safe";
inline constexpr char kFileIdParameter[] = "paldera-file-id";
// With kFeedParameter or kEventsParameter: an event that the caller has seen. See ReadEvents.Request.expected_event.
// With kRemoteSafeParameter: the only event to wait for.
inline constexpr char kExpectedSequenceParameter[] = "expected-sequence";
inline constexpr char kExpectedTimeParameter[] = "expected-time-ns";
// With kFeedParameter: accept a sequence number without the time of the event before it.
inline constexpr char kAnyHistoryParameter[] = "any-history";
// With kRemoteSafeParameter: send an "awaited" message for the events that the wait depends on.
inline constexpr char kAwaitedEventsParameter[] = "awaited-events";
// In the target of a redirect: the value of Host that was signed. s3fs repeats that of its first request.
inline constexpr char kSignedHostParameter[] = "signed-host";
// The responses to these five are serialized Protocol Buffers messages.
inline constexpr char kSettingsParameter[] = "paldera-settings";
inline constexpr char kEntryParameter[] = "paldera-entry";
inline constexpr char kDirectoryParameter[] = "paldera-directory";
inline constexpr char kEventsParameter[] = "paldera-events";
inline constexpr char kCopyCheckParameter[] = "paldera-copy-check";
inline constexpr char kMessageContentType[] = "application/x-protobuf";

// In a request: respond with the same field, which holds the file's Entry message in base64, and follow no link.
inline constexpr char kEntryField[] = "x-paldera-entry";
// In a HEAD request: respond with the file's MD5, even if the file must be read for it.
inline constexpr char kMd5RequestField[] = "x-paldera-md5";
inline constexpr char kSequenceField[] = "x-paldera-sequence";
// "true" for an object in a staging dataset, which has no sequence number and no replication status.
inline constexpr char kStagedField[] = "x-paldera-staged";
inline constexpr char kChecksumField[] = "x-paldera-checksum";
// "primary" if a replica site answers with the primary's file.
inline constexpr char kSourceField[] = "x-paldera-source";

}  // namespace paldera::s3
