#include "base/path.h"
#include "s3/key_encoding.h"
#include "s3/operations.h"

namespace paldera::s3 {
namespace {

constexpr std::uint64_t kMaxConfigurationBytes = 16 * kKiB;
constexpr std::uint64_t kMaxListedBucketCount = 10000;
constexpr std::size_t kMaxRemovedDirectoryCount = 10000;

Task<Status> send_empty_configuration(Call& call, std::string root_name) {
  CO_RETURN_IF_ERROR(co_await check_bucket(call));
  XmlWriter document(root_name);
  co_return co_await call.send_document(document);
}

// Directories are not objects, so they do not keep a bucket from being deleted.
Task<Status> remove_empty_tree(const Call& call, std::string path) {
  std::vector<std::string> directories{path};
  CO_RETURN_IF_ERROR(co_await call.get_client().walk_tree(path, [&](pb::Entry entry) -> Task<Status> {
    if (entry.type() != pb::ENTRY_TYPE_DIRECTORY || directories.size() > kMaxRemovedDirectoryCount) {
      co_return make_error(ErrorCode::kNotEmpty, "{} contains {}", path, entry.path());
    }
    directories.push_back(entry.path());
    co_return Status{};
  }));
  for (; !directories.empty(); directories.pop_back())
    CO_RETURN_IF_ERROR(co_await call.remove_entry(directories.back(), true));
  co_return Status{};
}

}  // namespace

Task<Status> check_bucket(Call& call) {
  const Result<pb::Entry> entry = co_await call.get_client().look_up_entry("/" + call.get_bucket_name());
  if (entry.has_error(ErrorCode::kNotFound)) {
    co_return make_error(kNoSuchBucket, "beamline {} does not exist", call.get_bucket_name());
  }
  co_return entry.has_error(ErrorCode::kNotReplicated) ? Status{} : to_status(entry);
}

Task<Status> list_buckets(Call& call) {
  XmlWriter document("ListAllMyBucketsResult");
  document.open_element("Owner").add_text("ID", call.authorization.access_key).close_element().open_element("Buckets");
  CO_ASSIGN_OR_RETURN(std::uint64_t remaining_count, call.parse_number("max-buckets", kMaxListedBucketCount));
  if (remaining_count == 0) co_return Error{ErrorCode::kInvalidArgument, "max-buckets must be at least 1"};
  const std::optional<std::string> start_after = decode_hex(call.get_parameters().get_value("continuation-token"));
  if (!start_after) co_return Error{ErrorCode::kInvalidArgument, "invalid continuation-token"};
  ListRequest request{.path = "/", .start_after = *start_after};
  CO_ASSIGN_OR_RETURN(request.name_prefix, decode_key(call.get_parameters().get_value("prefix")));
  bool has_more = true;
  while (has_more && remaining_count > 0) {
    request.limit = static_cast<std::uint32_t>(std::min(remaining_count, kMaxListedBucketCount));
    const auto page = co_await call.get_client().list_directory(request);
    has_more = page.is_ok() && page->has_more();
    if (page.has_error(ErrorCode::kNotFound)) break;
    CO_RETURN_IF_ERROR(page);
    for (const pb::Entry& entry : page->entries()) {
      document.open_element("Bucket").add_text("Name", encode_key(get_base_name(entry.path()), KeyFormat::kXml));
      document.add_text("CreationDate", format_time(to_unix_seconds(entry.creation_unix_ns()), kXmlTimeFormat));
      document.close_element();
      request.start_after = get_sort_key(entry);
      --remaining_count;
    }
  }
  document.close_element();
  if (has_more) document.add_text("ContinuationToken", encode_hex(request.start_after));
  co_return co_await call.send_document(document);
}

// Succeeds for an existing bucket, as in us-east-1. rclone creates the bucket before every upload, with any key.
Task<Status> create_bucket(Call& call) {
  // The body names only a region.
  const auto body =
      co_await call.receive_payload(kMaxConfigurationBytes, [](Buffer) -> Task<Status> { co_return Status{}; });
  if (!body.has_error(kMissingContentLength)) CO_RETURN_IF_ERROR(body);
  const Status status = to_status(co_await call.get_client().make_directory(call.get_path(), true));
  if (!status.has_error(ErrorCode::kPermissionDenied) || !(co_await check_bucket(call)).is_ok()) {
    CO_RETURN_IF_ERROR(status);
  }
  co_return co_await call.exchange.send_response({200, {{"Location", http::encode_percent(call.get_path(), "/")}}});
}

Task<Status> delete_bucket(Call& call) {
  Status status = co_await call.remove_entry(call.get_path(), true);
  if (status.has_error(ErrorCode::kNotEmpty)) status = co_await remove_empty_tree(call, call.get_path());
  if (status.has_error(ErrorCode::kNotFound)) co_return Error{kNoSuchBucket, status.get_error().message};
  if (status.has_error(ErrorCode::kNotEmpty)) co_return Error{kBucketNotEmpty, status.get_error().message};
  CO_RETURN_IF_ERROR(status);
  co_return co_await call.exchange.send_response({204});
}

Task<Status> head_bucket(Call& call) {
  CO_RETURN_IF_ERROR(co_await check_bucket(call));
  co_return co_await call.exchange.send_response({200, {{"x-amz-bucket-region", "us-east-1"}}});
}

Task<Status> get_bucket_location(Call& call) { return send_empty_configuration(call, "LocationConstraint"); }

Task<Status> get_bucket_versioning(Call& call) { return send_empty_configuration(call, "VersioningConfiguration"); }

}  // namespace paldera::s3
