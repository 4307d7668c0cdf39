#include <algorithm>
#include <boost/algorithm/string/case_conv.hpp>
#include <ranges>
#include <set>

#include "io/base64.h"
#include "s3/heartbeats.h"
#include "s3/implicit_directories.h"
#include "s3/key_encoding.h"
#include "s3/object_metadata.h"
#include "s3/object_transfer.h"
#include "s3/operations.h"
#include "s3/upload_drafts.h"
#include "topology/datasets.h"
#include "topology/entry_identity.h"

namespace paldera::s3 {
namespace {

constexpr std::uint64_t kMaxListedPartCount = 1000;
constexpr std::string_view kChecksumElementPrefix = "Checksum";

XmlWriter start_document(const Call& call, std::string_view root_name) {
  XmlWriter document(root_name);
  document.add_text("Bucket", encode_key(call.get_bucket_name(), KeyFormat::kXml))
      .add_text("Key", call.get_object_key());
  return document;
}

void extend_entity_tag(EntityTag& tag, const Buffer& data) {
  tag = {compute_checksum(data, tag.checksum), tag.size + data.size()};
}

std::string format_source_range(EntityTag source_tag, std::uint64_t offset) {
  return fmt::format("{} {}", format_entity_tag(source_tag), offset);
}

// Unset unless `part` is a range of the upload's own object.
std::optional<EntityTag> parse_source_tag(const Part& part) {
  return parse_entity_tag(part.self_copy_source.substr(0, part.self_copy_source.find(' ')));
}

bool has_mixed_source_versions(const std::vector<Part>& parts) {
  std::optional<EntityTag> first_tag;
  for (const Part& part : parts) {
    const std::optional<EntityTag> tag = parse_source_tag(part);
    if (!first_tag) first_tag = tag;
    if (tag && tag != first_tag) return true;
  }
  return false;
}

// If `parts` are all ranges of one version of the upload's own object, in order, returns that version's tag.
std::optional<EntityTag> find_self_copy_tag(const std::vector<Part>& parts) {
  if (parts.empty()) return std::nullopt;
  const std::optional<EntityTag> tag = parse_source_tag(parts.front());
  if (!tag) return std::nullopt;
  std::uint64_t offset = 0;
  for (const Part& part : parts) {
    if (part.self_copy_source != format_source_range(*tag, offset)) return std::nullopt;
    offset += part.tag.size;
  }
  return offset == tag->size ? tag : std::nullopt;
}

// Whether `entry`, the lookup of the upload's path, differs from what `part` was copied from.
bool is_source_replaced(const Result<pb::Entry>& entry, const Part& part, EntityTag source_tag) {
  if (!entry.is_ok()) return true;
  if (!entry->has_staged()) return false;
  if (entry->type() != pb::ENTRY_TYPE_FILE) return part.own_file_tag.has_value();
  return get_entity_tag(*entry) != source_tag;
}

Error make_changed_source_error(const Call& call) {
  return make_error(ErrorCode::kConflict, "{} has changed since its parts were copied from it", call.get_path());
}

// After a success, a client that moves the object would delete it. s3fs, which uses aiobotocore, changes metadata only
// with CopyObject, and can be configured to send metadata with every upload.
Task<Status> check_self_copy(Call& call, const Upload& upload) {
  const bool may_be_s3fs = call.get_fields().get_value("user-agent").find("aiobotocore") != std::string_view::npos;
  if (has_own_metadata(load_fields(upload.metadata)) && !may_be_s3fs) co_return Status{};
  // s3fs does not abort the upload. Drafts that remain after a failure here expire.
  static_cast<void>(co_await discard_upload(call, upload));
  co_return make_error(kInvalidRequest, "a copy of {} onto itself needs {}", call.get_path(),
                       may_be_s3fs ? "CopyObject and new metadata" : "new metadata");
}

Task<Status> copy_part(Call& call, Part& part, FileWriter& writer) {
  CO_ASSIGN_OR_RETURN(const auto source, co_await open_copy_source(call));
  const std::uint64_t size = source->get_entry().size();
  const std::optional<std::string_view> text = call.get_fields().find_value("x-amz-copy-source-range");
  const auto parsed = parse_range(text.value_or(""), size);
  const std::optional<ByteRange> range = parsed.is_ok() ? *parsed : std::nullopt;
  // Unlike a Range, it is not clamped: the part would be shorter than the client expects.
  if (text && (!range || *text != fmt::format("bytes={}-{}", range->offset, range->offset + range->size - 1))) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "x-amz-copy-source-range {} is not bytes=first-last within the source's {} bytes", *text,
                         size);
  }
  part.has_incomplete_source = source->get_entry().is_incomplete();
  if (source->get_entry().path() == call.get_path()) part.own_file_tag = get_entity_tag(source->get_entry());
  // For a link, the key differs from the path of the source's entry.
  CO_ASSIGN_OR_RETURN(const Resource source_key, parse_copy_source(call));
  if (source_key.path == call.get_path() || source->get_entry().path() == call.get_path()) {
    // An append, also one of no bytes, starts with a copy that has no range.
    part.self_copy_source = range ? format_source_range(get_entity_tag(source->get_entry()), range->offset) : "true";
  }
  co_return co_await stream_copy(call, *source, range.value_or(ByteRange{0, size}), writer,
                                 [&](const Buffer& data) { extend_entity_tag(part.tag, data); });
}

// The parts as the client names them, without draft ids.
Result<std::vector<Part>> parse_requested_parts(std::vector<XmlRecord> records) {
  std::vector<Part> parts;
  for (XmlRecord& record : records) {
    const std::optional<std::uint64_t> number = http::parse_unsigned(record["PartNumber"]);
    if (!number) return Error{kMalformedXml, "<PartNumber> is not a number"};
    if (!parts.empty() && *number <= parts.back().number) {
      return make_error(kInvalidPartOrder, "part {} follows part {}", *number, parts.back().number);
    }
    const std::optional<EntityTag> tag = parse_entity_tag(record["ETag"]);
    if (!tag || tag->size > kMaxFileBytes) return make_error(kInvalidPart, "the ETag of part {} is invalid", *number);
    Part& part = parts.emplace_back(Part{.number = *number, .tag = *tag});
    for (const auto& [name, value] : record) {
      if (!name.starts_with(kChecksumElementPrefix) || value.empty()) continue;
      part.checksums.add_field(
          std::string(kChecksumFieldPrefix) + boost::to_lower_copy(name.substr(kChecksumElementPrefix.size())), value);
    }
  }
  return parts;
}

EntityTag combine_entity_tags(const std::vector<Part>& parts) {
  EntityTag tag;
  for (const Part& part : parts) {
    tag = {combine_checksums(tag.checksum, part.tag.checksum, part.tag.size), tag.size + part.tag.size};
  }
  return tag;
}

Result<std::vector<Part>> find_stored_parts(const Upload& upload, const std::vector<Part>& requested_parts) {
  std::vector<Part> parts;
  for (const Part& requested : requested_parts) {
    // Uploads of a part with other bytes can have one entity tag, and then the newest counts.
    const auto candidates =
        std::ranges::equal_range(upload.parts, requested.number, {}, &Part::number) | std::views::reverse;
    const auto stored = std::ranges::find_if(candidates, [&](const Part& part) {
      return part.tag == requested.tag && std::ranges::all_of(requested.checksums, [&](const auto& field) {
               return part.checksums.get_value(field.first) == field.second;
             });
    });
    if (stored == candidates.end()) {
      return make_error(kInvalidPart, "no part {} with that ETag and checksum was uploaded", requested.number);
    }
    parts.push_back(*stored);
  }
  return parts;
}

// The value is a CRC of the whole object, or a digest of the parts' digests with an optional "-<part count>".
Status verify_object_checksum(std::string_view field_name, std::string_view value, const std::vector<Part>& parts) {
  const std::optional<Algorithm> algorithm = find_algorithm(*get_checksum_algorithm_name(field_name));
  if (!algorithm) return make_error(kNotImplemented, "the checksum {} is not supported", field_name);
  std::string part_digests;
  std::string object_crc;
  for (const Part& part : parts) {
    const std::string digest = decode_base64(part.checksums.get_value(field_name)).value_or("");
    if (digest.empty()) return make_error(kInvalidRequest, "part {} was uploaded without {}", part.number, field_name);
    part_digests += digest;
    if (is_crc(*algorithm)) object_crc = combine_crcs(*algorithm, object_crc, digest, part.tag.size);
  }
  const std::string composite = encode_base64(compute_digest(*algorithm, part_digests));
  if (value == composite || value == fmt::format("{}-{}", composite, parts.size()) ||
      (is_crc(*algorithm) && value == encode_base64(object_crc))) {
    return {};
  }
  return make_error(kBadDigest, "{} does not match the parts", field_name);
}

Task<Result<pb::Entry>> confirm_repeated_parts(Call& call, const std::vector<Part>& parts, EntityTag tag) {
  constexpr std::uint64_t kBlockBytes = 4 * kMiB;
  auto part = parts.begin();
  std::uint64_t offset = 0;
  const auto read_block = [&]() -> Task<Result<Buffer>> {
    for (; part != parts.end() && offset == part->tag.size; ++part) offset = 0;
    if (part == parts.end()) co_return Buffer();
    const std::uint64_t size = std::min(kBlockBytes, part->tag.size - offset);
    const auto reader = call.get_client().open_draft(call.get_path(), part->draft_id);
    CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await reader->read_range(offset, size));
    offset += size;
    co_return concatenate_buffers(buffers);
  };
  co_return co_await call.get_client().confirm_repeated_write(call.get_path(), tag.size, tag.checksum, read_block);
}

// Removes the parts that it consumes from `upload`. If `source` is a staged file, only that version may be replaced.
Task<Result<pb::Entry>> write_parts(Call& call, Upload& upload, const std::vector<Part>& parts, EntityTag tag,
                                    pb::Entry source) {
  pb::Mutation mutation;
  if (source.has_staged()) {
    pb::ExpectedEntry& expected = *mutation.add_expected_entries();
    expected = make_expected_entry(call.get_path(), source);
    expected.mutable_identity()->set_staged_version(source.staged().version());
  }
  pb::WriteFile& write = *mutation.mutable_write_file();
  write.set_path(call.get_path());
  write.set_size(tag.size);
  write.set_checksum(tag.checksum);
  write.set_publishes(true);
  write.set_creates_parents(true);
  // An upload that adds other bytes is a new write, as an append on the mount is.
  write.set_is_incomplete(!parts.empty() && std::ranges::all_of(parts, &Part::has_incomplete_source));
  const bool accepts_identical = !call.get_fields().has_field("if-none-match");
  // Over an empty file, the shard would discard the parts before record_completion() has run.
  write.set_accepts_identical(accepts_identical && tag.size > 0);
  *write.mutable_attributes() = make_object_attributes(upload);
  for (const Part& part : parts) write.add_part_draft_ids(part.draft_id);
  auto result = co_await call.apply_mutation(mutation);
  if (result.has_error(ErrorCode::kAlreadyExists) && accepts_identical && tag.size == 0) {
    write.clear_part_draft_ids();
    write.set_accepts_identical(true);
    result = co_await call.apply_mutation(mutation);
  }
  if (result.has_error(ErrorCode::kDataLoss)) co_return Error{kInvalidPart, result.get_error().message};
  if (source.has_staged() && result.has_error(ErrorCode::kExpired)) co_return make_changed_source_error(call);
  const std::set<std::uint64_t> consumed_ids(write.part_draft_ids().begin(), write.part_draft_ids().end());
  Result<pb::Entry> entry = result.is_ok() ? Result<pb::Entry>(result->entry()) : result.get_error();
  if (result.has_error(ErrorCode::kAlreadyExists) && accepts_identical) {
    entry = co_await confirm_repeated_parts(call, parts, tag);
    if (entry.is_ok() && entry->is_lost()) {
      write.set_identical_file_id(entry->sequence());
      result = co_await call.apply_mutation(mutation);
      entry = result.is_ok() ? Result<pb::Entry>(result->entry()) : result.get_error();
    }
  }
  if (result.is_ok()) {
    std::erase_if(upload.parts, [&](const Part& part) { return consumed_ids.contains(part.draft_id); });
  }
  if (write.is_incomplete()) co_return require_incomplete_mark(call, std::move(entry));
  co_return entry;
}

Task<Result<pb::Entry>> publish_parts(Call& call, const std::vector<Part>& requested_parts) {
  CO_ASSIGN_OR_RETURN(Upload upload, co_await load_upload(call));
  CO_ASSIGN_OR_RETURN(const std::vector<Part> parts, find_stored_parts(upload, requested_parts));
  const EntityTag tag = combine_entity_tags(parts);
  for (const auto& [name, value] : call.get_fields()) {
    if (get_checksum_algorithm_name(name)) CO_RETURN_IF_ERROR(verify_object_checksum(name, value, parts));
    if (name == "x-amz-mp-object-size" && http::parse_unsigned(value) != tag.size) {
      co_return make_error(kInvalidRequest, "{}={}, but the parts have {} bytes", name, value, tag.size);
    }
  }
  const std::optional<EntityTag> source_tag = find_self_copy_tag(parts);
  Result<pb::Entry> entry = pb::Entry();
  bool is_outdated = false;
  // A single part without a range also has no new bytes.
  const std::optional<EntityTag> copied_tag = source_tag || parts.size() != 1 ? source_tag : parts.front().own_file_tag;
  if (copied_tag && !call.get_fields().has_field("if-none-match")) {
    if (source_tag) CO_RETURN_IF_ERROR(co_await check_self_copy(call, upload));
    entry = co_await call.get_client().look_up_local_entry(call.get_path());
    if (!entry.has_error(ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(entry);
    is_outdated = is_source_replaced(entry, parts.front(), *copied_tag);
  }
  // A replacement would drop the staged file's attributes, hard links and `incomplete` mark.
  const bool keeps_file = entry.is_ok() && entry->has_staged() && get_entity_tag(*entry) == source_tag;
  if (is_outdated || has_mixed_source_versions(parts)) co_return make_changed_source_error(call);
  if (!keeps_file) entry = co_await write_parts(call, upload, parts, tag, *entry);
  if (entry.has_error(ErrorCode::kExpired)) co_return Error{kNoSuchUpload, entry.get_error().message};
  // Clients change the metadata of a large object by copying it onto itself in parts.
  const bool replaces_metadata = std::ranges::count(parts, std::string(), &Part::self_copy_source) == 0;
  CO_ASSIGN_OR_RETURN(pb::Entry file,
                      co_await conclude_close(call, std::move(entry), upload.metadata, replaces_metadata));
  CO_RETURN_IF_ERROR(co_await record_completion(call, upload.upload_id, file));
  // The file is saved. Drafts that remain after a failure here expire.
  static_cast<void>(co_await discard_upload(call, upload));
  co_return file;
}

}  // namespace

Task<Status> create_multipart_upload(Call& call) {
  CO_RETURN_IF_ERROR(check_object_write(call));
  CO_ASSIGN_OR_RETURN(pb::Attributes metadata, parse_metadata(call.get_fields()));
  CO_ASSIGN_OR_RETURN(const auto writer,
                      co_await call.get_client().create_file(call.get_path(), {.attributes = std::move(metadata)}));
  CO_ASSIGN_OR_RETURN(const SavedDraft draft, co_await writer->save_draft(pb::DRAFT_KIND_MULTIPART));
  XmlWriter document = start_document(call, "InitiateMultipartUploadResult");
  co_return co_await call.send_document(document.add_number("UploadId", draft.draft_id));
}

Task<Status> upload_part(Call& call) {
  CO_RETURN_IF_ERROR(check_object_write(call));
  Part part;
  CO_ASSIGN_OR_RETURN(part.number, call.parse_number("partNumber", 0));
  if (part.number == 0 || part.number > kMaxPartNumber) {
    co_return make_error(ErrorCode::kInvalidArgument, "partNumber must be from 1 to {}", kMaxPartNumber);
  }
  CO_ASSIGN_OR_RETURN(const auto writer, co_await call.get_client().create_file(call.get_path(), {}));
  CO_ASSIGN_OR_RETURN(const std::uint64_t upload_id, co_await check_upload(call));
  const auto append_data = [&](Buffer data) {
    extend_entity_tag(part.tag, data);
    return writer->append_data(std::move(data));
  };
  const bool is_copy = call.get_fields().has_field("x-amz-copy-source");
  if (is_copy) {
    CO_RETURN_IF_ERROR(co_await copy_part(call, part, *writer));
  } else {
    CO_ASSIGN_OR_RETURN(part.checksums, co_await call.receive_payload(kMaxFileBytes, append_data));
  }
  writer->set_attributes(make_part_attributes(upload_id, part));
  CO_ASSIGN_OR_RETURN(const SavedDraft draft,
                      co_await run_upload_step(call, writer->save_draft(pb::DRAFT_KIND_MULTIPART)));
  CO_RETURN_IF_ERROR(co_await confirm_saved_part(call, draft.draft_id));
  if (is_copy) {
    XmlWriter document("CopyPartResult");
    co_return co_await call.send_document(document.add_text("ETag", format_entity_tag(part.tag)));
  }
  part.checksums.add_field("ETag", format_entity_tag(part.tag));
  co_return co_await call.exchange.send_response({200, std::move(part.checksums)});
}

Task<Status> list_parts(Call& call) {
  CO_ASSIGN_OR_RETURN(const std::uint64_t marker, call.parse_number("part-number-marker", 0));
  CO_ASSIGN_OR_RETURN(const std::uint64_t requested_count, call.parse_number("max-parts", kMaxListedPartCount));
  const std::uint64_t max_count = std::min(requested_count, kMaxListedPartCount);
  CO_ASSIGN_OR_RETURN(const Upload upload, co_await load_upload(call));
  std::map<std::uint64_t, const Part*> newest_parts;
  for (const Part& part : upload.parts) newest_parts[part.number] = &part;
  XmlWriter document = start_document(call, "ListPartsResult");
  document.add_number("UploadId", upload.upload_id).add_number("PartNumberMarker", marker);
  std::uint64_t last_number = marker;
  auto next = newest_parts.upper_bound(marker);
  for (std::uint64_t count = 0; next != newest_parts.end() && count < max_count; ++next, ++count) {
    const Part& part = *next->second;
    last_number = part.number;
    document.open_element("Part").add_number("PartNumber", part.number).add_number("Size", part.tag.size);
    document.add_text("LastModified", format_time(to_unix_seconds(part.upload_unix_ns), kXmlTimeFormat));
    for (const auto& [name, value] : part.checksums) {
      const std::optional<std::string_view> algorithm_name = get_checksum_algorithm_name(name);
      if (!algorithm_name) continue;
      document.add_text(std::string(kChecksumElementPrefix) + boost::to_upper_copy(std::string(*algorithm_name)),
                        value);
    }
    document.add_text("ETag", format_entity_tag(part.tag)).close_element();
  }
  document.add_number("MaxParts", max_count).add_number("NextPartNumberMarker", last_number);
  co_return co_await call.send_document(
      document.add_text("IsTruncated", next == newest_parts.end() ? "false" : "true"));
}

Task<Status> complete_multipart_upload(Call& call) {
  CO_RETURN_IF_ERROR(check_object_write(call));
  CO_ASSIGN_OR_RETURN(XmlRequest request,
                      co_await call.receive_document("CompleteMultipartUpload", "Part", kMaxPartNumber, false));
  CO_ASSIGN_OR_RETURN(const std::vector<Part> parts, parse_requested_parts(std::move(request.records)));
  Result<pb::Entry> entry = co_await publish_parts(call, parts);
  // An earlier attempt of this request may have consumed the drafts.
  if (entry.has_error(kNoSuchUpload) || entry.has_error(kInvalidPart)) {
    Result<pb::Entry> existing = co_await call.get_client().look_up_local_entry(call.get_path());
    // The shard conceals the checksum of a staged file from this key, so only the size and the upload id are compared.
    if (existing.is_ok() && existing->has_staged() && !call.check_permission(pb::PERMISSION_READ).is_ok()) {
      existing->set_checksum(combine_entity_tags(parts).checksum);
    }
    if (existing.is_ok() && existing->type() == pb::ENTRY_TYPE_FILE && !existing->is_lost() &&
        EntityTag{existing->checksum(), existing->size()} == combine_entity_tags(parts)) {
      CO_ASSIGN_OR_RETURN(const bool is_completed, co_await has_completed_as(call, *existing));
      if (is_completed) entry = std::move(existing);
    }
  }
  CO_RETURN_IF_ERROR(entry);
  XmlWriter document = start_document(call, "CompleteMultipartUploadResult");
  document.add_text("Location", http::encode_percent(call.target.path, "/"));
  document.add_text("ETag", format_entity_tag(get_entity_tag(*entry)));
  co_return co_await call.send_document(document, describe_object(*entry, call.get_site_role()));
}

Task<Status> abort_multipart_upload(Call& call) {
  CO_ASSIGN_OR_RETURN(const Upload upload, co_await load_upload(call));
  CO_RETURN_IF_ERROR(co_await abort_upload(call, upload));
  // The abort has taken effect, and a repetition would get kNoSuchUpload.
  static_cast<void>(co_await remove_unused_dataset(call));
  co_return co_await call.exchange.send_response({204});
}

}  // namespace paldera::s3
