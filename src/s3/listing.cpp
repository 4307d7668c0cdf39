#include "base/path.h"
#include "client/dataset_copy.h"
#include "s3/key_encoding.h"
#include "s3/key_walker.h"
#include "s3/md5_cache.h"
#include "s3/object_aliases.h"
#include "s3/object_transfer.h"
#include "s3/operations.h"
#include "s3/upload_drafts.h"
#include "s3/user_agents.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr std::uint64_t kMaxKeyCount = 1000;

Result<ListingQuery> parse_query(const Call& call, std::string_view limit_name) {
  const http::Fields& parameters = call.get_parameters();
  ASSIGN_OR_RETURN(const std::uint64_t max_key_count, call.parse_number(limit_name, kMaxKeyCount));
  if (parameters.find_value("encoding-type").value_or("url") != "url") {
    return Error{ErrorCode::kInvalidArgument, "encoding-type must be url"};
  }
  ListingQuery query{.bucket_path = call.get_path(), .max_item_count = std::min(max_key_count, kMaxKeyCount)};
  ASSIGN_OR_RETURN(query.prefix, decode_key(parameters.get_value("prefix")));
  ASSIGN_OR_RETURN(query.delimiter, decode_key(parameters.get_value("delimiter")));
  return query;
}

Result<ListingCursor> parse_start(const http::Fields& parameters, bool is_version_2) {
  const std::string_view token = parameters.get_value("continuation-token");
  if (!is_version_2 || token.empty()) {
    ASSIGN_OR_RETURN(const std::string marker,
                     decode_key(parameters.get_value(is_version_2 ? "start-after" : "marker")));
    return parse_cursor(marker);
  }
  ListingCursor cursor = parse_cursor(decode_hex(token).value_or(""));
  if (cursor.sequences_by_dataset.empty()) return Error{ErrorCode::kInvalidArgument, "invalid continuation-token"};
  return cursor;
}

// rclone 1.60 lists "name/" after any error of HEAD, such as that of an unreadable file, and then copies nothing.
Task<Status> check_prefix_is_no_file(Call& call, const ListingQuery& query) {
  if (!names_rclone(call.get_fields()) || !query.prefix.ends_with('/')) co_return Status{};
  const std::string path = fmt::format("{}/{}", query.bucket_path, query.prefix.substr(0, query.prefix.size() - 1));
  if (!validate_path(path).is_ok()) co_return Status{};
  LinkResolver resolver(call.get_client());
  LinkTrail trail;
  const Result<pb::Entry> entry = co_await resolver.resolve_path(path, trail);
  if (!entry.is_ok() || entry->type() != pb::ENTRY_TYPE_FILE) co_return Status{};
  if (trail.has_unreplicated_entry && call.get_site_role() == pb::SITE_ROLE_REPLICA) {
    co_return make_error(ErrorCode::kNotReplicated, "{} is a file that is not yet replicated", path);
  }
  co_return make_error(ErrorCode::kNotDirectory, "{} is a file, not a directory; it may be unreadable", path);
}

// Clients take an empty listing for "not found", which a site may say only when it knows (I14).
Task<Result<ListingPage>> list_known_keys(Call& call, const ListingQuery& query) {
  CO_ASSIGN_OR_RETURN(ListingPage page, co_await list_keys(call.get_client(), call.session->principal, query));
  if (!page.files.empty() || !page.common_prefixes.empty()) co_return page;
  if (!page.has_directory) CO_RETURN_IF_ERROR(co_await check_bucket(call));
  if (!page.has_directory) CO_RETURN_IF_ERROR(co_await check_prefix_is_no_file(call, query));
  std::string path = fmt::format("{}/{}", query.bucket_path, query.prefix);
  if (page.has_directory && path.ends_with('/')) co_return page;
  // The walk has checked the empty datasets that it listed whole, but not one that holds the prefix.
  if (const std::string directory = path.substr(0, path.rfind('/'));
      query.max_item_count > 0 && validate_path(directory).is_ok()) {
    CO_RETURN_IF_ERROR(co_await check_not_staged_at_primary(
        call.get_client(), std::string(get_directory_dataset(call.get_client().get_settings(), directory))));
  }
  if (!page.has_directory) path.erase(path.rfind('/'));
  if (!validate_path(path).is_ok()) co_return page;
  const Status status = to_status(co_await call.get_client().look_up_entry(path));
  // The name may have arrived meanwhile.
  if (status.is_ok()) co_return co_await list_keys(call.get_client(), call.session->principal, query);
  if (get_error_kind(status.get_error().code).status >= 500) co_return status.get_error();
  co_return page;
}

std::string format_key(const Call& call, std::string_view name) {
  if (!call.get_parameters().has_field("encoding-type")) return encode_key(name, KeyFormat::kXml);
  return http::encode_percent(encode_key(name, KeyFormat::kUrl), "/");
}

// For a key that the request has in a parameter.
std::string format_requested_key(const Call& call, std::string_view key) {
  const Result<std::string> name = decode_key(key);
  return format_key(call, name.is_ok() ? *name : key);
}

// The last byte of a prefix can be an escape there, and the start of a valid character in a name.
void drop_keys_without_prefix(const ListingQuery& query, ListingPage& page) {
  const std::string prefix = encode_key(query.prefix, KeyFormat::kUrl);
  if (prefix == query.prefix) return;
  const auto lacks_prefix = [&](std::string_view name) {
    return !encode_key(name, KeyFormat::kUrl).starts_with(prefix);
  };
  std::erase_if(page.files, [&](const ListedObject& file) { return lacks_prefix(file.key); });
  std::erase_if(page.common_prefixes, lacks_prefix);
}

// Escapes can sort otherwise than their bytes, and `aws s3 sync --delete` deletes the files that it expects earlier.
// It lists with encoding-type and without a delimiter. rclone and s5cmd sort the keys themselves.
Status check_key_order(const Call& call, const ListingQuery& query, const ListingPage& page) {
  if (!call.get_parameters().has_field("encoding-type") || !query.delimiter.empty()) return {};
  std::vector<std::string> keys;
  for (const ListedObject& file : page.files) keys.push_back(encode_key(file.key, KeyFormat::kUrl));
  if (page.next) keys.push_back(encode_key(page.next_key, KeyFormat::kUrl));
  const auto unsorted = std::ranges::is_sorted_until(keys);
  if (unsorted == keys.end()) return {};
  return make_error(ErrorCode::kConflict,
                    "the keys {} and {} are out of order, because a name is not UTF-8; list with a delimiter, or use "
                    "rclone or `paldera get -r`",
                    *std::prev(unsorted), *unsorted);
}

// `aws s3 sync --delete` deletes while it lists, so an inversion must fail the first page that it concerns. A later key
// can sort before one of this page only if both have the same text up to an escape or another 4-byte character. The
// page that first ends in such a group of keys checks the rest of the group.
Task<Status> check_order_of_later_keys(Call& call, ListingQuery query, const ListingPage& page) {
  if (!is_aws_sync(call.get_fields()) || !query.delimiter.empty() || !page.next || page.files.empty()) {
    co_return Status{};
  }
  const auto find_group = [](std::string_view name) -> std::optional<std::string> {
    const std::string key = encode_key(name, KeyFormat::kUrl);
    const auto lead = std::ranges::find_if(key, [](char byte) { return static_cast<unsigned char>(byte) >= 0xF0; });
    return lead == key.end() ? std::nullopt : std::optional(std::string(key.begin(), lead));
  };
  const std::optional<std::string> group = find_group(page.files.back().key);
  const std::optional<std::string> checked_group = find_group(query.start.key);
  if (!group || group == checked_group) co_return Status{};
  query.max_item_count = kMaxKeyCount;
  for (ListingPage later{.next_key = page.next_key, .next = page.next};
       later.next && later.next_key.starts_with(*group);) {
    query.start = *later.next;
    CO_ASSIGN_OR_RETURN(later, co_await list_keys(call.get_client(), call.session->principal, query));
    CO_RETURN_IF_ERROR(check_key_order(call, query, later));
    co_await call.session->pace_items(later.files.size());
  }
  co_return Status{};
}

void add_query_elements(const Call& call, const ListingQuery& query, bool is_truncated, XmlWriter& document) {
  document.add_text("IsTruncated", is_truncated ? "true" : "false").add_text("Prefix", format_key(call, query.prefix));
  if (!query.delimiter.empty()) document.add_text("Delimiter", format_key(call, query.delimiter));
  if (call.get_parameters().has_field("encoding-type")) document.add_text("EncodingType", "url");
}

void add_common_prefix(const Call& call, std::string_view prefix, XmlWriter& document) {
  document.open_element("CommonPrefixes").add_text("Prefix", format_key(call, prefix)).close_element();
}

// Creation times by key and upload id. A common prefix has an empty upload id.
using UploadItems = std::map<std::pair<std::string, std::string>, std::int64_t>;

// The items of one page, and one more if the listing continues.
Task<Result<UploadItems>> collect_uploads(Call& call, const ListingQuery& query, std::string_view key_marker,
                                          std::string_view id_marker) {
  UploadItems items;
  const auto add_upload = [&](const UploadSummary& upload) {
    const std::string key = upload.path.substr(query.bucket_path.size() + 1);
    const std::optional<std::string> common_prefix = query.find_common_prefix(key);
    const std::pair item(common_prefix.value_or(key), common_prefix ? "" : std::to_string(upload.upload_id));
    if (item.first < key_marker || (item.first == key_marker && (id_marker.empty() || item.second <= id_marker)))
      return;
    items.emplace(item, upload.creation_unix_ns);
    if (items.size() > query.max_item_count + 1) items.erase(std::prev(items.end()));
  };
  CO_RETURN_IF_ERROR(co_await visit_uploads(call, fmt::format("{}/{}", query.bucket_path, query.prefix), add_upload));
  co_return items;
}

}  // namespace

Task<Status> list_objects(Call& call) {
  const http::Fields& parameters = call.get_parameters();
  const bool is_version_2 = parameters.get_value("list-type") == "2";
  CO_ASSIGN_OR_RETURN(ListingQuery query, parse_query(call, "max-keys"));
  CO_ASSIGN_OR_RETURN(query.start, parse_start(parameters, is_version_2));
  // rclone's purge deletes empty directories, and only an error makes it list the links again that then dangle.
  query.lists_linked_markers = requires_md5(call.get_fields());
  CO_ASSIGN_OR_RETURN(ListingPage page, co_await list_known_keys(call, query));
  drop_keys_without_prefix(query, page);
  CO_RETURN_IF_ERROR(check_key_order(call, query, page));
  CO_RETURN_IF_ERROR(co_await check_order_of_later_keys(call, query, page));
  co_await call.session->pace_items(page.files.size() + page.common_prefixes.size());
  CO_RETURN_IF_ERROR(co_await record_listed_aliases(call, query, page));

  XmlWriter document("ListBucketResult");
  const auto add_key = [&](std::string_view name, std::string_view key) {
    document.add_text(name, format_key(call, key));
  };
  document.add_text("Name", encode_key(call.get_bucket_name(), KeyFormat::kXml))
      .add_number("MaxKeys", query.max_item_count);
  add_query_elements(call, query, page.next.has_value(), document);
  if (is_version_2) {
    document.add_number("KeyCount", page.files.size() + page.common_prefixes.size());
    if (const auto key = parameters.find_value("start-after"))
      document.add_text("StartAfter", format_requested_key(call, *key));
    if (const auto token = parameters.find_value("continuation-token")) document.add_text("ContinuationToken", *token);
    if (page.next) document.add_text("NextContinuationToken", encode_hex(format_cursor(*page.next)));
  } else {
    document.add_text("Marker", format_requested_key(call, parameters.get_value("marker")));
    if (page.next) add_key("NextMarker", format_cursor(*page.next));
  }
  for (const ListedObject& file : page.files) {
    document.open_element("Contents");
    add_key("Key", file.key);
    document.add_text("LastModified", format_time(file.last_modified, kXmlTimeFormat));
    document.add_text("ETag", format_entity_tag(file.tag)).add_number("Size", file.tag.size);
    document.add_text("StorageClass", "STANDARD").close_element();
  }
  for (const std::string& prefix : page.common_prefixes) add_common_prefix(call, prefix, document);
  co_return co_await call.send_document(document);
}

Task<Status> list_multipart_uploads(Call& call) {
  CO_ASSIGN_OR_RETURN(const ListingQuery query, parse_query(call, "max-uploads"));
  if (query.max_item_count == 0) co_return Error{ErrorCode::kInvalidArgument, "max-uploads must be at least 1"};
  CO_RETURN_IF_ERROR(co_await check_bucket(call));
  CO_ASSIGN_OR_RETURN(const std::string key_marker, decode_key(call.get_parameters().get_value("key-marker")));
  const std::string_view id_marker = call.get_parameters().get_value("upload-id-marker");
  CO_ASSIGN_OR_RETURN(UploadItems items, co_await collect_uploads(call, query, key_marker, id_marker));

  XmlWriter document("ListMultipartUploadsResult");
  document.add_text("Bucket", encode_key(call.get_bucket_name(), KeyFormat::kXml))
      .add_number("MaxUploads", query.max_item_count);
  document.add_text("KeyMarker", format_key(call, key_marker)).add_text("UploadIdMarker", id_marker);
  const bool is_truncated = items.size() > query.max_item_count;
  add_query_elements(call, query, is_truncated, document);
  if (is_truncated) {
    items.erase(std::prev(items.end()));
    const auto& [key, upload_id] = items.rbegin()->first;
    document.add_text("NextKeyMarker", format_key(call, key)).add_text("NextUploadIdMarker", upload_id);
  }
  for (const auto& [item, creation_unix_ns] : items) {
    if (item.second.empty()) continue;
    document.open_element("Upload").add_text("Key", format_key(call, item.first)).add_text("UploadId", item.second);
    document.add_text("Initiated", format_time(to_unix_seconds(creation_unix_ns), kXmlTimeFormat));
    document.add_text("StorageClass", "STANDARD").close_element();
  }
  for (const auto& [item, creation_unix_ns] : items) {
    if (item.second.empty()) add_common_prefix(call, item.first, document);
  }
  co_return co_await call.send_document(document);
}

}  // namespace paldera::s3
