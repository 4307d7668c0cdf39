#pragma once

#include "s3/call.h"
#include "s3/link_resolver.h"

// The steps that several object operations share.
namespace paldera::s3 {

struct OpenObject {
  std::shared_ptr<FileReader> reader;
  LinkTrail trail;

  UnixSeconds get_last_modified() const { return trail.get_last_modified(reader->get_entry()); }
};

// Follows symbolic links. A directory is not an object, so it is kNotFound. Fails for an opaque object.
Task<Result<OpenObject>> open_object(Call& call, std::string path);
// For a `path` that does not name a file or a directory: false if no link can be among its ancestors.
Task<bool> may_have_linked_parent(Client& client, std::string path);
// Reads at the key's share of the gateway's read rate. Ends when the key expires or is revoked.
Task<Status> stream_object(GatewayContext& gateway, KeySession& session, FileReader& reader, ByteRange range,
                           FileReader::Consumer consumer);
// As stream_object(), into a file.
// Holes stay holes in the empty `writer`. `observer` gets all bytes of the range in order, those of holes too.
Task<Status> stream_copy(Call& call, FileReader& reader, ByteRange range, FileWriter& writer,
                         std::function<void(const Buffer&)> observer);

// Refuses a request that cannot write the call's object, before its body is read.
Status check_object_write(const Call& call);
Result<Resource> parse_copy_source(const Call& call);
Status check_copy_conditions(const Call& call, const pb::Entry& source, UnixSeconds last_modified);
// The object named by x-amz-copy-source, if its conditions hold.
Task<Result<std::shared_ptr<FileReader>>> open_copy_source(Call& call);
// For the outcome of a copy whose source is marked `incomplete`. kAlreadyExists if the destination is an immutable file
// with the same bytes and no mark: after a success, a client that moves the object would delete the only marked file.
Result<pb::Entry> require_incomplete_mark(Call& call, Result<pb::Entry> copy);
// Applies If-None-Match to the outcome of a close. If the name already had these bytes, it gets `metadata` if that
// has user metadata, or if `replaces_metadata`.
Task<Result<pb::Entry>> conclude_close(Call& call, Result<pb::Entry> entry, pb::Attributes metadata,
                                       bool replaces_metadata = false);

// Metadata such as rclone's modification time describes the bytes of `file`, so a later staged version must not get it.
Task<Result<pb::Entry>> set_version_attributes(const Call& call, const pb::Entry& file, pb::Attributes change);

}  // namespace paldera::s3
