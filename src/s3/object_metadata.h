#pragma once

#include "http/message.h"
#include "proto/namespace.pb.h"
#include "proto/topology.pb.h"
#include "s3/text_formats.h"

// An object's header fields are stored as the extended attributes "user.s3.<field name>" of its file.
namespace paldera::s3 {

// User metadata, Content-Type and the like.
bool is_metadata_field(std::string_view name);
// True for any metadata field but the default content type, which s5cmd sends with every copy.
bool has_own_metadata(const http::Fields& fields);
// The metadata fields of a request. kMetadataTooLarge above 8 KiB.
Result<pb::Attributes> parse_metadata(const http::Fields& request_fields);
void store_fields(const http::Fields& fields, pb::Attributes& attributes);
// Omits attributes that are not valid as header fields, since a mount can set any.
http::Fields load_fields(const pb::Attributes& attributes);
// The change that gives `current` the metadata of `expected`, if they differ.
std::optional<pb::Attributes> plan_metadata_change(const pb::Attributes& current, const pb::Attributes& expected);

EntityTag get_entity_tag(const pb::Entry& entry);
// The time of the close.
// Since when `entry` has been at its path.
inline UnixSeconds get_last_modified(const pb::Entry& entry) {
  return to_unix_seconds(std::max(entry.creation_unix_ns(), entry.binding_unix_ns()));
}
// ETag, sequence number, checksum and replication status. `role` is that of the site which returned the entry.
http::Fields describe_object(const pb::Entry& entry, pb::SiteRole role);

enum class Precondition { kHolds, kFailed, kNotModified };

// Evaluates the fields `prefix` + "if-match", "if-none-match", "if-modified-since" and "if-unmodified-since".
Precondition evaluate_preconditions(const http::Fields& fields, const std::string& prefix, EntityTag tag,
                                    UnixSeconds last_modified);

}  // namespace paldera::s3
