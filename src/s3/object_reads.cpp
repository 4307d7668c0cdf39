#include "client/dataset_copy.h"
#include "io/base64.h"
#include "s3/md5_cache.h"
#include "s3/object_aliases.h"
#include "s3/object_metadata.h"
#include "s3/object_transfer.h"
#include "s3/opaque_objects.h"
#include "s3/operations.h"
#include "s3/protocol_extensions.h"
#include "s3/user_agents.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr std::chrono::seconds kRedirectLifetime = 5min;
constexpr std::string_view kOverridePrefix = "response-";
constexpr const char* kIncompleteField = "x-paldera-incomplete";

Task<Result<http::Url>> choose_primary_endpoint(Call& call) {
  CO_ASSIGN_OR_RETURN(const auto primary, co_await call.open_primary_session());
  std::vector<std::string> endpoints;
  for (const pb::ServerInfo& server : primary->client->get_view().get_map().servers()) {
    if (server.state() != pb::SERVER_STATE_DOWN && !server.s3_endpoint().empty()) {
      endpoints.push_back(server.s3_endpoint());
    }
  }
  if (endpoints.empty()) co_return Error{ErrorCode::kUnavailable, "the primary site has no running gateway"};
  co_return http::parse_url(endpoints[call.get_client().get_runtime().random.generate_below(endpoints.size())]);
}

// Clients drop the Authorization field when they change hosts, so the target is presigned.
Task<Status> redirect_to_primary(Call& call, Error cause) {
  if (call.session->principal->get_key().proxies_reads()) co_return cause;
  const Result<http::Url> endpoint = co_await choose_primary_endpoint(call);
  if (!endpoint.is_ok()) co_return Error{cause.code, cause.message + "; " + endpoint.get_error().message};
  http::Target target{call.target.path, {{kSignedHostParameter, endpoint->authority}}};
  for (const auto& [name, value] : call.get_parameters()) {
    if (name.starts_with(kOverridePrefix)) target.parameters.add_field(name, value);
  }
  const UnixSeconds now = to_unix_seconds(to_unix_nanoseconds(call.gateway.clock.get_wall_time()));
  const UnixSeconds expiry_time =
      std::clamp(call.authorization.expiry_time.value_or(UnixSeconds::max()), now, now + kRedirectLifetime);
  // The holder of a presigned URL must not gain more than its signed fields permit, such as the bytes outside a Range.
  http::Fields signed_fields;
  for (const auto& [name, value] : call.get_fields()) {
    if (call.authorization.expiry_time && name != "host" &&
        std::ranges::count(call.authorization.signed_field_names, name) > 0) {
      signed_fields.add_field(name, value);
    }
  }
  const std::string url =
      presign_url(*endpoint, {.method = call.exchange.get_request().method, .fields = std::move(signed_fields)},
                  std::move(target), call.session->credentials, now, expiry_time - now);
  XmlWriter document("Error");
  document.add_text("Code", "TemporaryRedirect").add_text("Message", cause.message);
  http::Response response{307, {{"Location", url}, {"Content-Type", "application/xml"}}};
  co_return co_await call.exchange.send_response(std::move(response), document.take_document());
}

http::Fields make_object_fields(const Call& call, pb::Entry entry, const LinkTrail& trail, bool is_proxied,
                                bool is_whole_file) {
  if (!trail.is_remote_safe || (trail.has_links() && trail.has_unreplicated_entry)) entry.set_is_remote_safe(false);
  if (trail.has_unreplicated_entry) entry.set_is_replicated_from_peer(false);
  const bool depends_on_primary =
      is_proxied || (trail.has_unreplicated_entry && call.get_site_role() == pb::SITE_ROLE_REPLICA);
  http::Fields fields = describe_object(entry, depends_on_primary ? pb::SITE_ROLE_PRIMARY : call.get_site_role());
  if (entry.is_incomplete()) fields.add_field(kIncompleteField, "true");
  fields.add_field("Last-Modified", format_time(trail.get_last_modified(entry), kHttpTimeFormat));
  fields.add_field("Accept-Ranges", "bytes");
  if (is_proxied) fields.add_field(kSourceField, "primary");
  for (const auto& [name, value] : call.get_parameters()) {
    if (!name.starts_with(kOverridePrefix)) continue;
    const std::string field_name = name.substr(kOverridePrefix.size());
    if (is_metadata_field(field_name) && !field_name.starts_with("x-")) fields.add_field(field_name, value);
  }
  const bool includes_checksums = is_whole_file && call.get_fields().get_value("x-amz-checksum-mode") == "ENABLED";
  for (const auto& [name, value] : load_fields(entry.attributes())) {
    const bool is_included = is_metadata_field(name) || (includes_checksums && get_checksum_algorithm_name(name));
    if (is_included && name != kMd5Field && !fields.has_field(name)) fields.add_field(name, value);
  }
  if (!fields.has_field("content-type")) fields.add_field("content-type", "application/octet-stream");
  if (call.get_fields().has_field(kEntryField)) {
    entry.mutable_attributes()->clear_extended();
    // The command lines of versions 0.2.0 and 0.3.0 derive the entity tag from this entry.
    entry.set_has_versioned_tag(entry.type() == pb::ENTRY_TYPE_FILE);
    fields.add_field(kEntryField, encode_base64(entry.SerializeAsString()));
  }
  return fields;
}

// The value that a client stored in this field is unverified, so it gets the file's own digest or none.
Task<Status> add_md5_field(Call& call, const OpenObject& object, http::Fields& fields) {
  const pb::Entry& entry = object.reader->get_entry();
  const bool is_required = requires_md5(call.get_fields());
  std::optional<std::string> md5;
  if (is_required && call.exchange.get_request().method == "HEAD") {
    if (object.trail.has_links()) CO_RETURN_IF_ERROR(co_await record_alias(call, object.trail, entry));
    CO_ASSIGN_OR_RETURN(md5, co_await call.gateway.md5_cache.obtain_md5(call, object.reader));
  } else if (is_required || load_fields(entry.attributes()).has_field(kMd5Field)) {
    md5 = call.gateway.md5_cache.find_md5(call, entry);
  }
  if (md5) fields.add_field(kMd5Field, encode_base64(*md5));
  co_return Status{};
}

Result<std::optional<ByteRange>> find_requested_range(const http::Fields& fields, const OpenObject& object) {
  const pb::Entry& entry = object.reader->get_entry();
  const std::optional<std::string_view> validator = fields.find_value("if-range");
  if (validator && parse_entity_tag(*validator) != get_entity_tag(entry) &&
      parse_time(*validator, kHttpTimeFormat) != object.get_last_modified()) {
    return std::nullopt;
  }
  return parse_range(fields.get_value("range"), entry.size());
}

Task<Status> send_object(Call& call, OpenObject object) {
  FileReader& reader = *object.reader;
  const pb::Entry& entry = reader.get_entry();
  http::Exchange& exchange = call.exchange;
  const Precondition precondition =
      evaluate_preconditions(call.get_fields(), "", get_entity_tag(entry), object.get_last_modified());
  if (precondition == Precondition::kFailed) {
    co_return make_error(kPreconditionFailed, "a condition on {} does not hold", entry.path());
  }
  if (precondition == Precondition::kNotModified) {
    co_return co_await exchange.send_response(
        {304, make_object_fields(call, entry, object.trail, reader.is_redirected(), false)});
  }
  CO_ASSIGN_OR_RETURN(const std::optional<ByteRange> requested_range, find_requested_range(call.get_fields(), object));
  const ByteRange range = requested_range.value_or(ByteRange{0, entry.size()});
  http::Response response{200, make_object_fields(call, entry, object.trail, reader.is_redirected(), !requested_range)};
  CO_RETURN_IF_ERROR(co_await add_md5_field(call, object, response.fields));
  if (requested_range) {
    response.status = 206;
    response.fields.add_field("Content-Range",
                              fmt::format("bytes {}-{}/{}", range.offset, range.offset + range.size - 1, entry.size()));
  }
  exchange.start_response(std::move(response), range.size);
  if (exchange.get_request().method == "GET") {
    CO_RETURN_IF_ERROR(co_await stream_object(call.gateway, *call.session, reader, range,
                                              [&](Buffer data) { return exchange.write_body({std::move(data)}); }));
  }
  co_return co_await exchange.finish_response();
}

// Answers HEAD for an opaque object as the listing does. After an error, rclone would take the present time for the
// object's, and `rclone move --update` would delete every source as outdated. Returns `cause` for other paths.
Task<Status> send_opaque_header(Call& call, Error cause) {
  const Principal& principal = *call.session->principal;
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_READ));
  LinkResolver resolver(call.get_client());
  LinkTrail trail;
  const Result<pb::Entry> target = co_await resolver.resolve_path(call.get_path(), trail);
  const Status status = target.is_ok() ? check_linked_target(principal, trail, *target) : to_status(target);
  // No key is listed below a link that is unresolvable or that leaves the grants.
  const bool is_listed = trail.ends_with_link || (target.is_ok() && status.has_error(kUnresolvedLink));
  if (!is_opaque_error(status) || !is_listed) co_return status.is_ok() ? cause : status.get_error();
  const EntityTag tag = compute_opaque_tag(principal, call.get_path(), target);
  const Precondition precondition = evaluate_preconditions(call.get_fields(), "", tag, kOpaqueTime);
  if (precondition == Precondition::kFailed) {
    co_return make_error(kPreconditionFailed, "a condition on {} does not hold", call.get_path());
  }
  http::Fields fields{{"ETag", format_entity_tag(tag)},
                      {"Last-Modified", format_time(kOpaqueTime, kHttpTimeFormat)},
                      {"Content-Type", "application/octet-stream"}};
  if (precondition == Precondition::kNotModified)
    co_return co_await call.exchange.send_response({304, std::move(fields)});
  if (requires_md5(call.get_fields())) {
    CO_RETURN_IF_ERROR(co_await record_alias(call, trail, target));
    // With --checksum, rclone takes objects of equal size for equal if one has no digest.
    fields.add_field(kMd5Field, encode_base64(compute_digest(Algorithm::kMd5, call.get_path())));
  }
  call.exchange.start_response({200, std::move(fields)}, tag.size);
  co_return co_await call.exchange.finish_response();
}

// "directory/" is an empty object.
Task<Status> send_directory_marker(Call& call) {
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_READ));
  Result<pb::Entry> entry = co_await call.get_client().look_up_entry(call.get_path());
  LinkTrail trail;
  if (entry.is_ok() ? entry->type() == pb::ENTRY_TYPE_SYMLINK
                    : entry.has_error(ErrorCode::kNotFound) &&
                          co_await may_have_linked_parent(call.get_client(), call.get_path())) {
    LinkResolver resolver(call.get_client());
    CO_ASSIGN_OR_RETURN(const pb::Entry target, co_await resolver.resolve_path(call.get_path(), trail));
    CO_RETURN_IF_ERROR(call.session->principal->check_permission(pb::PERMISSION_READ, target.path()));
    entry = co_await call.get_client().look_up_entry(target.path());
  }
  if (entry.has_error(ErrorCode::kNotReplicated)) co_return co_await redirect_to_primary(call, entry.get_error());
  if (entry.has_error(ErrorCode::kNotDirectory) || (entry.is_ok() && entry->type() != pb::ENTRY_TYPE_DIRECTORY)) {
    co_return make_error(ErrorCode::kNotFound, "{} is not a directory", call.get_path());
  }
  CO_RETURN_IF_ERROR(entry);
  co_return co_await call.exchange.send_response({200, make_object_fields(call, *entry, trail, false, false)});
}

// Uploading clients send a HEAD first. Opening the file would wait while a restarted primary is not compared with its
// replica site, so the name is looked up without that.
Task<Status> check_name_exists(Call& call) {
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_READ));
  const Status status = to_status(co_await call.get_client().look_up_entry(call.get_path()));
  if (!status.has_error(ErrorCode::kNotFound)) co_return Status{};
  LinkResolver resolver(call.get_client());
  LinkTrail trail;
  co_return (co_await resolver.resolve_path(call.get_path(), trail)).has_error(ErrorCode::kNotFound) ? status
                                                                                                     : Status{};
}

// After a successful HEAD, `rclone cat` and others look for the file in its directory's listing, and succeed without
// output if that omits it. The listing of a staging dataset fails instead.
Task<Status> check_rclone_can_list(Call& call, const Result<OpenObject>& object) {
  const bool is_unreplicated = object.is_ok() ? object->reader->is_redirected() || object->trail.has_unreplicated_entry
                                              : object.has_error(ErrorCode::kNotReplicated);
  if (!is_unreplicated || call.get_site_role() != pb::SITE_ROLE_REPLICA ||
      call.exchange.get_request().method != "HEAD" || !names_rclone(call.get_fields())) {
    co_return Status{};
  }
  Client& client = call.get_client();
  const Status staging = co_await check_not_staged_at_primary(
      client, std::string(get_entry_dataset(client.get_settings(), call.get_path())));
  if (staging.has_error(ErrorCode::kNotReplicated)) co_return Status{};
  co_return make_error(ErrorCode::kNotReplicated,
                       "{} is not yet replicated, and rclone needs it in this site's listing", call.get_path());
}

}  // namespace

Task<Status> get_object(Call& call) {
  if (call.get_parameters().has_field(kFileIdParameter)) {
    CO_ASSIGN_OR_RETURN(const std::uint64_t file_id, call.parse_number(kFileIdParameter, 0));
    CO_ASSIGN_OR_RETURN(auto reader, co_await call.get_client().open_file_by_id(call.get_path(), file_id));
    co_return co_await send_object(call, {std::move(reader)});
  }
  if (call.resource.names_directory) co_return co_await send_directory_marker(call);
  if (call.exchange.get_request().method == "HEAD" && call.get_site_role() == pb::SITE_ROLE_PRIMARY) {
    CO_RETURN_IF_ERROR(co_await check_name_exists(call));
  }
  Result<OpenObject> object = co_await open_object(call, call.get_path());
  CO_RETURN_IF_ERROR(co_await check_rclone_can_list(call, object));
  if (object.has_error(ErrorCode::kNotReplicated)) co_return co_await redirect_to_primary(call, object.get_error());
  if (is_opaque_error(to_status(object)) && call.exchange.get_request().method == "HEAD" &&
      !call.get_fields().has_field(kEntryField)) {
    co_return co_await send_opaque_header(call, object.get_error());
  }
  CO_RETURN_IF_ERROR(object);
  co_return co_await send_object(call, *std::move(object));
}

// No object has tags. The aws cli asks for them before a multipart copy.
Task<Status> get_object_tagging(Call& call) {
  CO_RETURN_IF_ERROR(co_await open_object(call, call.get_path()));
  XmlWriter document("Tagging");
  co_return co_await call.send_document(document.open_element("TagSet"));
}

}  // namespace paldera::s3
