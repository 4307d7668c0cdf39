#pragma once

#include "s3/call.h"

// A multipart upload is a set of drafts at the shard, so any gateway can continue it. One empty draft holds the
// object's metadata, and its id is the upload id. Each part is a draft whose attributes name the upload.
namespace paldera::s3 {

inline constexpr std::uint64_t kMaxPartNumber = 10000;

struct Part {
  std::uint64_t number = 0;
  std::uint64_t draft_id = 0;
  EntityTag tag;
  std::int64_t upload_unix_ns = 0;
  http::Fields checksums;
  std::uint64_t list_id = 0;           // Orders the uploads. 0 from a shard of an older version.
  std::string self_copy_source;        // Empty unless the part was copied from the object that the upload writes.
  bool has_incomplete_source = false;  // The part was copied from a file with the mark `incomplete`.
  // Of the source, if that was the file at the upload's path and no link.
  std::optional<EntityTag> own_file_tag;
};

struct Upload {
  std::uint64_t upload_id = 0;
  pb::Attributes metadata;
  // By number, then oldest first. A part that was uploaded again occurs more than once.
  std::vector<Part> parts;
};

struct UploadSummary {
  std::string path;
  std::uint64_t upload_id = 0;
  std::int64_t creation_unix_ns = 0;
};

// Visits, in no order, the uploads of the call's key whose path starts with the bytes of `path_prefix`.
Task<Status> visit_uploads(Call& call, std::string path_prefix, std::function<void(UploadSummary)> visitor);

// Keeps the newest upload of each part number, in the order of the numbers.
void drop_superseded_parts(std::vector<Part>& parts);

pb::Attributes make_part_attributes(std::uint64_t upload_id, const Part& part);
// These take the upload id from the call's parameter. kNoSuchUpload unless the upload is that of its key and object.
Task<Result<std::uint64_t>> check_upload(Call& call);
Task<Result<Upload>> load_upload(Call& call);
// Discards the part `draft_id` if the upload has ended while the part was being received.
Task<Status> confirm_saved_part(Call& call, std::uint64_t draft_id);
Task<Status> discard_upload(Call& call, const Upload& upload);
// As discard_upload(). kNoSuchUpload if a concurrent completion has published the parts.
Task<Status> abort_upload(Call& call, const Upload& upload);

// A completion consumes the drafts, and a checksum is no identity, so its repetition needs a record of the outcome. A
// new file has the upload id among its attributes. For a file that already had the bytes, an empty draft names both.
pb::Attributes make_object_attributes(const Upload& upload);
Task<Status> record_completion(Call& call, std::uint64_t upload_id, const pb::Entry& file);
Task<Result<bool>> has_completed_as(Call& call, const pb::Entry& file);

}  // namespace paldera::s3
