#include <boost/algorithm/string/case_conv.hpp>

#include "base/condition.h"
#include "base/path.h"
#include "io/base64.h"
#include "s3/heartbeats.h"
#include "s3/implicit_directories.h"
#include "s3/key_encoding.h"
#include "s3/key_walker.h"
#include "s3/md5_cache.h"
#include "s3/object_aliases.h"
#include "s3/object_metadata.h"
#include "s3/object_transfer.h"
#include "s3/operations.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kMaxDeleteCount = 1000;
constexpr int kMaxParentCreationCount = 8;

Task<Result<std::unique_ptr<FileWriter>>> create_object(Call& call, const pb::Attributes& metadata) {
  return call.get_client().create_file(call.get_path(),
                                       {.attributes = metadata,
                                        .accepts_identical = !call.get_fields().has_field("if-none-match"),
                                        .recovers_after_finish = false,
                                        .check_caller = call.get_caller_check()});
}

// `entry` is the outcome of the close, and `checksums` are the verified fields of the request.
struct StoredPayload {
  Result<pb::Entry> entry;
  http::Fields checksums;
};

// A PUT of the bytes that its name already has needs no space. Returns `refusal` for any other.
Task<Result<StoredPayload>> confirm_repeated_payload(Call& call, Error refusal) {
  const http::Fields& fields = call.get_fields();
  const std::optional<std::uint64_t> size = http::parse_unsigned(
      fields.find_value("x-amz-decoded-content-length").value_or(fields.get_value("content-length")));
  if (!size || fields.has_field("if-none-match")) co_return refusal;
  std::optional<Result<pb::Entry>> entry;
  AsyncQueue<Buffer> blocks;
  bool needs_block = false;
  Condition changed;
  const auto read_block = [&]() -> Task<Result<Buffer>> {
    needs_block = true;
    changed.notify_all();
    co_return co_await blocks.pop();
  };
  const auto wait_for_comparison = [&]() -> Task<Status> {
    while (!entry && !needs_block) co_await changed.wait();
    const bool is_refused = entry && (!entry->is_ok() || (*entry)->is_lost() || (*entry)->has_staged());
    co_return is_refused ? Status(refusal) : Status{};
  };
  const auto compare_block = [&](Buffer block) -> Task<Status> {
    needs_block = false;
    blocks.push(std::move(block));
    return wait_for_comparison();
  };
  TaskGroup tasks;
  tasks.spawn_task([&]() -> Task<void> {
    entry = co_await call.get_client().confirm_repeated_write(call.get_path(), *size, std::nullopt, read_block);
    changed.notify_all();
  });
  // The body is not requested unless the name has a file of its size.
  CO_RETURN_IF_ERROR(co_await wait_for_comparison());
  CO_ASSIGN_OR_RETURN(http::Fields checksums, co_await call.receive_payload(*size, compare_block));
  // The empty block ends a comparison that expects more bytes.
  CO_RETURN_IF_ERROR(co_await compare_block(Buffer()));
  co_return StoredPayload{entry.value_or(refusal), std::move(checksums)};
}

Task<Result<StoredPayload>> store_payload(Call& call, pb::Attributes attributes) {
  Result<std::unique_ptr<FileWriter>> created = co_await create_object(call, attributes);
  if (created.has_error(ErrorCode::kFull)) co_return co_await confirm_repeated_payload(call, created.get_error());
  CO_ASSIGN_OR_RETURN(const auto writer, std::move(created));
  CO_ASSIGN_OR_RETURN(http::Fields checksums, co_await call.receive_payload(kMaxFileBytes, [&](Buffer data) {
    return writer->append_data(std::move(data));
  }));
  store_fields(checksums, attributes);
  writer->set_attributes(attributes);
  Result<pb::Entry> entry = co_await run_upload_step(call, writer->close_file());
  co_return StoredPayload{std::move(entry), std::move(checksums)};
}

// kAlreadyExists for any entry at `path`. MakeDirectory with creates_parents would accept a directory.
Task<Result<pb::Entry>> make_directory_exclusively(Client& client, std::string path, pb::Attributes metadata) {
  pb::Mutation parent_creation;
  parent_creation.mutable_make_directory()->set_path(std::string(get_parent_path(path)));
  parent_creation.mutable_make_directory()->set_creates_parents(true);
  parent_creation.mutable_make_directory()->set_is_implicit(true);
  // A concurrent deletion can remove the implicit parent again.
  for (int attempt_count = 0; attempt_count < kMaxParentCreationCount; ++attempt_count) {
    Result<pb::Entry> entry = co_await client.make_directory(path, false, metadata);
    if (!entry.has_error(ErrorCode::kNotFound)) co_return entry;
    CO_RETURN_IF_ERROR(co_await client.apply_mutation(parent_creation));
  }
  co_return make_error(ErrorCode::kConflict, "concurrent requests keep removing the parent of {}", path);
}

Task<Result<pb::Entry>> store_directory_marker(Call& call, pb::Attributes metadata) {
  CO_RETURN_IF_ERROR(call.exchange.check_client_connected());
  Client& client = call.get_client();
  Result<pb::Entry> entry = co_await (call.get_fields().has_field("if-none-match")
                                          ? make_directory_exclusively(client, call.get_path(), metadata)
                                          : client.make_directory(call.get_path(), true, metadata));
  co_return co_await conclude_close(call, std::move(entry), std::move(metadata));
}

Task<Status> put_directory_marker(Call& call) {
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_WRITE));
  CO_ASSIGN_OR_RETURN(pb::Attributes metadata, parse_metadata(call.get_fields()));
  const auto body = co_await call.receive_payload(0, nullptr);
  CO_RETURN_IF_ERROR(body.has_error(kEntityTooLarge) ? check_object_write(call) : to_status(body));
  CO_RETURN_IF_ERROR(co_await store_directory_marker(call, std::move(metadata)));
  co_return co_await call.exchange.send_response({200, {{"ETag", format_entity_tag({})}}});
}

// The checksum algorithm that the request names, or else those of the source.
std::vector<std::string> list_copy_algorithms(const Call& call, const pb::Entry& source) {
  if (const auto name = call.get_fields().find_value("x-amz-checksum-algorithm"))
    return {boost::to_lower_copy(std::string(*name))};
  std::vector<std::string> names;
  for (const auto& [field_name, value] : load_fields(source.attributes())) {
    const std::optional<std::string_view> name = get_checksum_algorithm_name(field_name);
    if (name && find_algorithm(*name)) names.emplace_back(*name);
  }
  return names;
}

Task<Result<pb::Entry>> copy_file(Call& call, FileReader& source, pb::Attributes metadata) {
  const pb::Entry& entry = source.get_entry();
  if (entry.path() == call.get_path() && !call.get_fields().has_field("if-none-match")) {
    for (const std::string& name : list_copy_algorithms(call, entry)) {
      if (load_fields(entry.attributes()).has_field(std::string(kChecksumFieldPrefix) + name)) continue;
      co_return make_error(kNotImplemented, "a copy of {} onto itself cannot add a {} checksum", entry.path(), name);
    }
    std::optional<pb::Attributes> change = plan_metadata_change(entry.attributes(), metadata);
    if (!change) co_return entry;
    CO_RETURN_IF_ERROR(call.check_metadata_change(entry));
    co_return co_await set_version_attributes(call, entry, *std::move(change));
  }
  std::vector<std::pair<std::string, Digest>> digests;
  for (const std::string& name : list_copy_algorithms(call, entry)) {
    const std::optional<Algorithm> algorithm = find_algorithm(name);
    if (!algorithm) co_return make_error(kNotImplemented, "the checksum algorithm {} is not supported", name);
    digests.emplace_back(std::string(kChecksumFieldPrefix) + name, *algorithm);
  }
  CO_ASSIGN_OR_RETURN(const auto writer, co_await create_object(call, metadata));
  if (entry.is_incomplete()) writer->mark_incomplete();
  CO_RETURN_IF_ERROR(co_await stream_copy(call, source, {0, entry.size()}, *writer, [&](const Buffer& data) {
    for (auto& [name, digest] : digests) digest.add_bytes(data);
  }));
  for (auto& [name, digest] : digests) store_fields({{name, encode_base64(digest.take_value())}}, metadata);
  writer->set_attributes(metadata);
  Result<pb::Entry> copy = co_await writer->close_file();
  if (entry.is_incomplete()) copy = require_incomplete_mark(call, std::move(copy));
  co_return co_await conclude_close(call, std::move(copy), std::move(metadata));
}

// s3fs-fuse changes the mode and the times of a directory by copying its marker onto itself.
Task<Result<pb::Entry>> copy_directory_marker(Call& call, bool replaces_metadata) {
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_WRITE));
  CO_ASSIGN_OR_RETURN(const Resource resource, parse_copy_source(call));
  if (!resource.names_directory) CO_RETURN_IF_ERROR(check_object_write(call));
  CO_RETURN_IF_ERROR(call.session->principal->check_permission(pb::PERMISSION_READ, resource.path));
  CO_ASSIGN_OR_RETURN(const pb::Entry source, co_await call.get_client().look_up_entry(resource.path));
  if (source.type() != pb::ENTRY_TYPE_DIRECTORY) {
    co_return make_error(ErrorCode::kNotFound, "{} is not a directory", resource.path);
  }
  CO_RETURN_IF_ERROR(check_copy_conditions(call, source, get_last_modified(source)));
  CO_ASSIGN_OR_RETURN(pb::Attributes metadata,
                      parse_metadata(replaces_metadata ? call.get_fields() : load_fields(source.attributes())));
  co_return co_await store_directory_marker(call, std::move(metadata));
}

Task<Result<pb::Entry>> copy_source_file(Call& call, bool replaces_metadata) {
  CO_RETURN_IF_ERROR(check_object_write(call));
  CO_ASSIGN_OR_RETURN(const auto source, co_await open_copy_source(call));
  // For a link, the key differs from the path of the source's entry.
  CO_ASSIGN_OR_RETURN(const Resource source_key, parse_copy_source(call));
  const bool has_same_key = source_key.path == call.get_path();
  // After a success, a client that moves the object would delete it.
  if ((has_same_key || source->get_entry().path() == call.get_path()) &&
      !(replaces_metadata && has_own_metadata(call.get_fields()))) {
    co_return make_error(kInvalidRequest,
                         "a copy of {} onto itself needs x-amz-metadata-directive: REPLACE and new metadata",
                         call.get_path());
  }
  CO_ASSIGN_OR_RETURN(
      pb::Attributes metadata,
      parse_metadata(replaces_metadata ? call.get_fields() : load_fields(source->get_entry().attributes())));
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await copy_file(call, *source, std::move(metadata)));
  if (has_same_key) CO_RETURN_IF_ERROR(co_await record_self_copy(call));
  co_return entry;
}

Task<Status> copy_object(Call& call) {
  const std::string_view directive = call.get_fields().find_value("x-amz-metadata-directive").value_or("COPY");
  if (directive != "COPY" && directive != "REPLACE") {
    co_return Error{ErrorCode::kInvalidArgument, "x-amz-metadata-directive must be COPY or REPLACE"};
  }
  const auto copy_source = call.resource.names_directory ? copy_directory_marker : copy_source_file;
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await copy_source(call, directive == "REPLACE"));
  XmlWriter document("CopyObjectResult");
  document.add_text("ETag", format_entity_tag(get_entity_tag(entry)));
  document.add_text("LastModified", format_time(get_last_modified(entry), kXmlTimeFormat));
  co_return co_await call.send_document(document);
}

// The key is listed, so success would be false. Deleting its file would also delete another key, the link's target.
Task<Status> refuse_linked_object(const Call& call, Resource resource) {
  const std::string& path = resource.path;
  Client& client = call.get_client();
  if (!resource.names_directory && !co_await may_have_linked_parent(client, path)) co_return Status{};
  LinkResolver resolver(client);
  LinkTrail trail;
  const Result<pb::Entry> entry = co_await resolver.resolve_path(path, trail);
  const bool has_other_type = entry.is_ok() && (entry->type() == pb::ENTRY_TYPE_DIRECTORY) != resource.names_directory;
  if (!trail.has_links() || has_other_type) co_return Status{};
  // A recursive deletion must be able to delete the file, although it has listed the alias.
  if (!resource.names_directory) {
    const Status removal = co_await remove_alias(call, path, trail, entry);
    if (!removal.is_ok() && is_transient(removal.get_error().code)) co_return removal;
  }
  if (entry.is_ok() && !resource.names_directory) {
    co_return make_error(kParentIsLink, "{} lies below a symbolic link; delete the link, or the file {}", path,
                         entry->path());
  }
  // rclone's purge may just have deleted the target. After an error it lists again, and finds a link that now dangles.
  if (!requires_md5(call.get_fields())) co_return Status{};
  // "name/" is the only key of a link to an empty directory, so its deletion is that of the link.
  if (entry.is_ok() && trail.link_paths.front() == path &&
      call.session->principal->has_permission(pb::PERMISSION_READ, entry->path()) &&
      has_directory_marker(client.get_settings(), entry->path(), *entry)) {
    const ListRequest request{.path = entry->path(), .limit = 1};
    const auto page = co_await client.list_directory(request);
    if (page.is_ok() && page->entries().empty() && !page->has_more()) {
      CO_RETURN_IF_ERROR(co_await check_deletion(call, path, /*is_single_deletion=*/true));
      const Status removal = co_await call.remove_entry(path, /*is_directory=*/false);
      co_return removal.has_error(ErrorCode::kNotFound) ? Status{} : removal;
    }
  }
  co_return make_error(kParentIsLink, "{} lies below the symbolic link {}; delete the link", path,
                       trail.link_paths.front());
}

// As in S3, deleting a key that names no object succeeds.
Task<Status> delete_resource(const Call& call, Result<Resource> resource, bool is_single_deletion) {
  CO_RETURN_IF_ERROR(resource);
  if (!resource->names_directory) CO_RETURN_IF_ERROR(co_await check_deletion(call, resource->path, is_single_deletion));
  const Status status = co_await call.remove_entry(resource->path, resource->names_directory);
  if (status.has_error(ErrorCode::kNotFound) ||
      (resource->names_directory && status.has_error(ErrorCode::kNotDirectory))) {
    co_return co_await refuse_linked_object(call, *resource);
  }
  const bool is_absent = status.has_error(ErrorCode::kIsDirectory) || status.has_error(ErrorCode::kNotDirectory);
  co_return is_absent ? Status{} : status;
}

Result<Resource> parse_deleted_object(const Call& call, XmlRecord& object) {
  if (object["Key"].empty()) return Error{ErrorCode::kInvalidArgument, "<Key> is empty"};
  for (const auto& [name, value] : object) {
    if (name != "Key" && !(name == "VersionId" && value == "null")) {
      return make_error(kNotImplemented, "<{}> is not supported", name);
    }
  }
  RETURN_IF_ERROR(check_key_is_writable(object["Key"]));
  return parse_resource(call.get_path() + "/" + object["Key"]);
}

}  // namespace

Task<Status> put_object(Call& call) {
  if (call.get_fields().has_field("x-amz-copy-source")) co_return co_await copy_object(call);
  if (call.resource.names_directory) co_return co_await put_directory_marker(call);
  CO_RETURN_IF_ERROR(check_object_write(call));
  CO_ASSIGN_OR_RETURN(pb::Attributes attributes, parse_metadata(call.get_fields()));
  CO_ASSIGN_OR_RETURN(const StoredPayload payload, co_await store_payload(call, attributes));
  store_fields(payload.checksums, attributes);
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await conclude_close(call, payload.entry, attributes));
  // rclone asks for the digest next, and receive_payload() has verified this one.
  if (const auto md5 = call.get_fields().find_value("content-md5"); md5 && requires_md5(call.get_fields())) {
    if (std::optional<std::string> digest = decode_base64(*md5)) {
      call.gateway.md5_cache.insert_md5(call, entry, *std::move(digest));
    }
  }
  http::Fields fields = describe_object(entry, call.get_site_role());
  for (const auto& [name, value] : payload.checksums) fields.add_field(name, value);
  co_return co_await call.exchange.send_response({200, std::move(fields)});
}

Task<Status> delete_object(Call& call) {
  CO_RETURN_IF_ERROR(co_await delete_resource(call, call.resource, /*is_single_deletion=*/true));
  CO_RETURN_IF_ERROR(co_await remove_implicit_directories(call.get_client(), {call.get_path()}));
  co_return co_await call.exchange.send_response({204});
}

Task<Status> delete_objects(Call& call) {
  CO_RETURN_IF_ERROR(co_await check_bucket(call));
  CO_ASSIGN_OR_RETURN(XmlRequest request, co_await call.receive_document("Delete", "Object", kMaxDeleteCount, true));
  std::vector<Task<Status>> deletions;
  std::vector<Result<Resource>> resources;
  for (XmlRecord& object : request.records) {
    resources.push_back(parse_deleted_object(call, object));
    deletions.push_back(delete_resource(call, resources.back(), request.records.size() == 1));
  }
  const std::vector<Status> outcomes = co_await wait_for_all(std::move(deletions));
  std::vector<std::string> deleted_paths;
  XmlWriter document("DeleteResult");
  for (std::size_t index = 0; index < outcomes.size(); ++index) {
    const Status& status = outcomes[index];
    // Clients repeat a request that fails as a whole, but not its single keys.
    if (status.has_error(ErrorCode::kReadOnlySite) || status.has_error(kRequestOutdated)) co_return status;
    if (status.is_ok()) deleted_paths.push_back(resources[index]->path);
    if (status.is_ok() && request.values["Quiet"] == "true") continue;
    document.open_element(status.is_ok() ? "Deleted" : "Error").add_text("Key", request.records[index]["Key"]);
    if (!status.is_ok()) {
      document.add_text("Code", get_error_kind(status.get_error().code).name);
      document.add_text("Message", status.get_error().message);
    }
    document.close_element();
  }
  CO_RETURN_IF_ERROR(co_await remove_implicit_directories(call.get_client(), std::move(deleted_paths)));
  co_return co_await call.send_document(document);
}

}  // namespace paldera::s3
