#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>

#include "base/path.h"
#include "s3/operations.h"
#include "s3/protocol_extensions.h"

namespace paldera::s3 {
namespace {

enum Level { kService = 1, kBucket = 2, kObject = 4, kAnyLevel = 7 };

// A request reserves the most that it needs besides rows and spans: buffers, and a layout or a page of items.
constexpr std::uint64_t kObjectBytes = 512 * kKiB;
constexpr std::uint64_t kPageBytes = 16 * kMiB;

struct Route {
  std::string_view method;
  int levels;
  std::string_view subresource;
  Task<Status> (*run_operation)(Call&);
  Semaphore KeySession::* limit = &KeySession::requests;
  std::uint64_t memory_bytes = kObjectBytes;
};

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", kService, "", list_buckets, &KeySession::requests, kPageBytes},
    {"GET", kBucket, "", list_objects, &KeySession::listings, kPageBytes},
    {"GET", kBucket, "uploads", list_multipart_uploads, &KeySession::listings, kPageBytes},
    {"GET", kBucket, "location", get_bucket_location},
    {"GET", kBucket, "versioning", get_bucket_versioning},
    {"HEAD", kBucket, "", head_bucket},
    {"PUT", kBucket, "", create_bucket},
    {"DELETE", kBucket, "", delete_bucket, &KeySession::requests, kPageBytes},
    {"POST", kBucket, "delete", delete_objects, &KeySession::requests, kPageBytes},
    {"GET", kObject, "", get_object, &KeySession::downloads},
    {"HEAD", kObject, "", get_object},
    {"GET", kObject, "tagging", get_object_tagging},
    {"PUT", kObject, "", put_object},
    {"DELETE", kObject, "", delete_object},
    {"POST", kObject, "uploads", create_multipart_upload},
    {"PUT", kObject, "uploadId", upload_part},
    {"GET", kObject, "uploadId", list_parts, &KeySession::requests, kPageBytes},
    {"POST", kObject, "uploadId", complete_multipart_upload, &KeySession::requests, kPageBytes},
    {"DELETE", kObject, "uploadId", abort_multipart_upload, &KeySession::requests, kPageBytes},
    {"GET", kAnyLevel, kFileIdParameter, get_object, &KeySession::downloads},
    {"HEAD", kAnyLevel, kFileIdParameter, get_object},
    {"GET", kAnyLevel, kFeedParameter, stream_feed, &KeySession::streams, 0},
    {"GET", kAnyLevel, kRemoteSafeParameter, wait_until_remote_safe, &KeySession::streams, 0},
    {"GET", kService, kSettingsParameter, query_settings},
    {"GET", kAnyLevel, kCopyCheckParameter, query_copy_check},
    {"GET", kAnyLevel, kEntryParameter, query_entry},
    {"GET", kAnyLevel, kDirectoryParameter, query_directory, &KeySession::listings, kPageBytes},
    {"GET", kAnyLevel, kEventsParameter, query_events, &KeySession::listings, kPageBytes},
});

// Parameters that select another S3 operation. Any other unknown parameter, such as x-id, is ignored.
constexpr std::string_view kUnsupportedSubresources =
    " abac accelerate acl analytics annotation attributes cors encryption intelligent-tiering inventory legal-hold"
    " lifecycle logging metadataAnnotationTable metadataConfiguration metadataInventoryTable metadataJournalTable"
    " metadataTable metrics notification object-lock ownershipControls policy policyStatus publicAccessBlock"
    " renameObject replication requestPayment restore retention select session torrent versions website ";

// Prefixes of header fields that request something which the store does not do.
constexpr auto kUnsupportedFields = std::to_array<std::string_view>(
    {"x-amz-server-side-encryption", "x-amz-copy-source-server-side-encryption", "x-amz-object-lock-", "x-amz-grant-",
     "x-amz-website-redirect-location", "x-amz-write-offset-bytes", "x-amz-if-match-", "x-amz-expected-bucket-owner",
     "x-amz-source-expected-bucket-owner", "x-amz-mfa"});

bool is_subresource(const std::string& name) {
  return !name.empty() &&
         (std::ranges::count(kRoutes, name, &Route::subresource) > 0 || name.starts_with(kExtensionPrefix) ||
          kUnsupportedSubresources.find(" " + name + " ") != std::string_view::npos);
}

bool is_field_supported(const Call& call, std::string_view name, std::string_view value) {
  const http::Request& request = call.exchange.get_request();
  if (name == "x-amz-acl") return value.empty() || value == "private" || value == "bucket-owner-full-control";
  if (name == "x-amz-storage-class") return value.empty() || value == "STANDARD";
  if (name == "x-amz-tagging") return value.empty();
  if (name == "x-amz-bucket-object-lock-enabled") return value != "true";
  if (request.method != "GET" && request.method != "HEAD") {
    if (name == "if-match" || name == "if-unmodified-since" || name == "content-range") return false;
    if (name == "if-none-match")
      return value == "*" && request.method != "DELETE" && get_path_depth(call.get_path()) > 1;
  }
  return std::ranges::none_of(kUnsupportedFields, [&](std::string_view prefix) { return name.starts_with(prefix); });
}

// The operations read these fields from the header, so they would ignore them in the query.
bool is_header_only_field(std::string_view name) {
  return name.starts_with("x-amz-meta-") || name.starts_with("x-amz-copy-source") || name.starts_with("if-") ||
         name == "x-amz-metadata-directive";
}

Result<const Route*> find_route(const Call& call) {
  const http::Request& request = call.exchange.get_request();
  for (const auto& [name, value] : request.fields) {
    if (!is_field_supported(call, name, value)) {
      return make_error(kNotImplemented, "the header field {} is not supported with this value", name);
    }
  }
  std::string subresource;
  for (const auto& [name, value] : call.get_parameters()) {
    // A presigner may move header fields into the query.
    const std::string field_name = boost::to_lower_copy(name);
    const bool is_unsupported_field = is_header_only_field(field_name) || !is_field_supported(call, field_name, value);
    if (is_unsupported_field || (name == "versionId" && value != "null") ||
        (name == "partNumber" && !call.get_parameters().has_field("uploadId"))) {
      return make_error(kNotImplemented, "the parameter {} is not supported", name);
    }
    if (is_subresource(name)) subresource += (subresource.empty() ? "" : "&") + name;
  }
  const int level = 1 << std::min<std::size_t>(get_path_depth(call.get_path()), 2);
  const auto* route = std::ranges::find_if(kRoutes, [&](const Route& candidate) {
    return candidate.method == request.method && (candidate.levels & level) != 0 &&
           candidate.subresource == subresource;
  });
  if (route != kRoutes.end()) return route;
  return make_error(kNotImplemented, "{} {}?{} is not supported", request.method, call.get_path(), subresource);
}

// A slow peer may keep memory only as long as nobody else waits for it.
void limit_slow_peer(Call& call, const Route& route) {
  const SharedBudgets& transfers = call.gateway.budgets.transfers;
  call.exchange.require_minimum_rate([&route, &transfers, &request_memory = call.session->budgets->request_memory] {
    return (route.memory_bytes > 0 && request_memory.is_contended()) ||
           (route.method == "GET" && transfers.reads.is_contended()) ||
           (route.method == "PUT" && transfers.writes.is_contended());
  });
}

}  // namespace

Task<Status> dispatch_call(Call& call) {
  CO_ASSIGN_OR_RETURN(const Route* const route, find_route(call));
  KeySession& session = *call.session;
  const std::string& access_key = session.credentials.access_key;
  const FairBudget::Permit connection =
      session.is_admin() ? FairBudget::Permit() : session.budgets->connections.try_acquire_permit(access_key);
  // A stream can last for days, so a further one is refused instead of queued.
  if ((!connection && !session.is_admin()) ||
      (route->limit == &KeySession::streams && session.streams.get_available_count() == 0)) {
    co_return make_error(kSlowDown, "access key {} has too many requests in progress at this gateway", access_key);
  }
  call.exchange.prevent_eviction();
  Semaphore::Permit permit = (session.*route->limit).try_acquire_permit();
  if (!permit) {
    permit = co_await (session.*route->limit).acquire_permit();
    // A client that has timed out queues again, so serving its earlier request would only lengthen the queue.
    CO_RETURN_IF_ERROR(call.exchange.check_client_connected());
  }
  if (route->method == "GET" || route->method == "HEAD") co_await session.pace_items(KeySession::kItemsPerRequest);
  FairBudget::Permit memory;
  if (route->memory_bytes > 0) {
    memory = co_await session.budgets->request_memory.acquire_permit(access_key, route->memory_bytes);
  }
  limit_slow_peer(call, *route);
  const Status status = co_await route->run_operation(call);
  if (status.has_error(ErrorCode::kNotFound) && route->levels == kObject) {
    if (const Status bucket = co_await check_bucket(call); bucket.has_error(kNoSuchBucket)) co_return bucket;
  }
  co_return status;
}

}  // namespace paldera::s3
