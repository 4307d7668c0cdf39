#include "s3/upload_drafts.h"

#include <algorithm>

#include "base/first_error.h"
#include "s3/object_metadata.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

constexpr Duration kCallTimeout = 45s;
// Beyond it, the earlier uploads of each part number are ignored, and their drafts are left to expire.
constexpr std::size_t kMaxLoadedPartCount = 2 * kMaxPartNumber;
constexpr std::size_t kMaxConcurrentDiscardCount = 1000;
constexpr std::uint64_t kMaxDraftId = std::numeric_limits<std::uint64_t>::max();

std::string get_dataset_path(const Call& call) {
  return std::string(get_entry_dataset(call.get_client().get_view().get_settings(), call.get_path()));
}

using DraftVisitor = std::function<void(const pb::ListDrafts::Draft&)>;

Task<Status> visit_drafts(Call& call, pb::ListDrafts::Request request, DraftVisitor visitor) {
  while (request.first_draft_id() != 0) {
    CO_ASSIGN_OR_RETURN(const auto page, co_await call.get_client().get_router().call_leader<pb::ListDrafts>(
                                             request, call.gateway.clock.get_deadline(kCallTimeout)));
    std::ranges::for_each(page.drafts(), visitor);
    request.set_first_draft_id(page.next_draft_id());
  }
  co_return Status{};
}

pb::ListDrafts::Request make_draft_request(const Call& call, std::uint64_t first_id, std::uint64_t last_id) {
  pb::ListDrafts::Request request;
  request.set_shard_id(to_integer(get_dataset_shard(call.get_client().get_settings(), get_dataset_path(call))));
  request.set_path(call.get_path());
  request.set_first_draft_id(first_id);
  request.set_last_draft_id(last_id);
  return request;
}

bool is_part(const pb::ListDrafts::Draft& draft) { return load_fields(draft.attributes()).has_field("upload-id"); }

std::optional<Part> parse_part(const pb::ListDrafts::Draft& draft, std::uint64_t upload_id) {
  const http::Fields fields = load_fields(draft.attributes());
  const std::optional<std::uint64_t> number = http::parse_unsigned(fields.get_value("part-number"));
  const std::optional<EntityTag> tag = parse_entity_tag(fields.get_value("etag"));
  if (http::parse_unsigned(fields.get_value("upload-id")) != upload_id || !number || !tag) return std::nullopt;
  if (*number > kMaxPartNumber) return std::nullopt;
  Part part{*number, draft.draft_id(), *tag, draft.change_unix_ns()};
  part.list_id = draft.list_id();
  part.self_copy_source = fields.get_value("self-copy");
  part.own_file_tag = parse_entity_tag(fields.get_value("own-file-tag"));
  part.has_incomplete_source = fields.has_field("incomplete-source");
  for (const auto& [name, value] : fields) {
    if (get_checksum_algorithm_name(name)) part.checksums.add_field(name, value);
  }
  return part;
}

void sort_parts(std::vector<Part>& parts) {
  // The wall clock may have stepped between two uploads.
  const bool has_list_ids = std::ranges::count(parts, 0U, &Part::list_id) == 0;
  std::ranges::sort(parts, {}, [&](const Part& part) {
    return std::tuple(part.number, has_list_ids ? part.list_id : 0, part.upload_unix_ns);
  });
}

Task<Result<Upload>> load_upload_header(Call& call) {
  const std::string_view text = call.get_parameters().get_value("uploadId");
  const std::uint64_t upload_id = http::parse_unsigned(text).value_or(0);
  std::optional<Upload> upload;
  const auto accept_header = [&](const pb::ListDrafts::Draft& draft) {
    if (!is_part(draft)) upload = Upload{upload_id, draft.attributes()};
  };
  CO_RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_WRITE));
  CO_RETURN_IF_ERROR(co_await visit_drafts(call, make_draft_request(call, upload_id, upload_id), accept_header));
  if (upload) co_return *std::move(upload);
  co_return make_error(kNoSuchUpload, "upload {} of {} is unknown, or was completed or aborted", text, call.get_path());
}

bool has_upload_id(const pb::Attributes& attributes, std::string_view upload_id) {
  return load_fields(attributes).find_value("upload-id") == upload_id;
}

Task<Status> discard_draft(Call& call, std::uint64_t draft_id) {
  pb::Mutation mutation;
  mutation.set_dataset_path(get_dataset_path(call));
  mutation.mutable_discard_draft()->set_draft_id(draft_id);
  const Status status = to_status(co_await call.get_client().apply_mutation(std::move(mutation)));
  co_return status.has_error(ErrorCode::kExpired) ? Status{} : status;
}

Task<Status> load_parts(Call& call, Upload& upload) {
  const auto add_part = [&](const pb::ListDrafts::Draft& draft) {
    if (std::optional<Part> part = parse_part(draft, upload.upload_id)) upload.parts.push_back(*std::move(part));
    if (upload.parts.size() > kMaxLoadedPartCount) drop_superseded_parts(upload.parts);
  };
  CO_RETURN_IF_ERROR(co_await visit_drafts(call, make_draft_request(call, 1, kMaxDraftId), add_part));
  sort_parts(upload.parts);
  co_return Status{};
}

}  // namespace

Task<Status> visit_uploads(Call& call, std::string path_prefix, std::function<void(UploadSummary)> visitor) {
  pb::ListDrafts::Request request;
  request.set_path(std::move(path_prefix));
  request.set_is_path_prefix(true);
  request.set_first_draft_id(1);
  request.set_last_draft_id(kMaxDraftId);
  const auto visit_header = [&](const pb::ListDrafts::Draft& draft) {
    if (!is_part(draft)) visitor({draft.path(), draft.draft_id(), draft.change_unix_ns()});
  };
  // One shard at a time, because every scan occupies a leader's event loop.
  for (std::uint32_t shard_id = 0; shard_id < call.get_client().get_settings().shard_count(); ++shard_id) {
    request.set_shard_id(shard_id);
    CO_RETURN_IF_ERROR(co_await visit_drafts(call, request, visit_header));
  }
  co_return Status{};
}

void drop_superseded_parts(std::vector<Part>& parts) {
  sort_parts(parts);
  const auto superseded = std::ranges::unique(parts.rbegin(), parts.rend(), {}, &Part::number);
  parts.erase(parts.begin(), superseded.begin().base());
}

pb::Attributes make_part_attributes(std::uint64_t upload_id, const Part& part) {
  pb::Attributes attributes;
  store_fields({{"upload-id", std::to_string(upload_id)},
                {"part-number", std::to_string(part.number)},
                {"etag", format_entity_tag(part.tag)}},
               attributes);
  store_fields(part.checksums, attributes);
  if (!part.self_copy_source.empty()) store_fields({{"self-copy", part.self_copy_source}}, attributes);
  if (part.own_file_tag) store_fields({{"own-file-tag", format_entity_tag(*part.own_file_tag)}}, attributes);
  if (part.has_incomplete_source) store_fields({{"incomplete-source", "true"}}, attributes);
  return attributes;
}

Task<Result<std::uint64_t>> check_upload(Call& call) {
  CO_ASSIGN_OR_RETURN(const Upload upload, co_await load_upload_header(call));
  co_return upload.upload_id;
}

Task<Status> confirm_saved_part(Call& call, std::uint64_t draft_id) {
  const Status status = to_status(co_await check_upload(call));
  if (status.has_error(kNoSuchUpload)) CO_RETURN_IF_ERROR(co_await discard_draft(call, draft_id));
  co_return status;
}

Task<Result<Upload>> load_upload(Call& call) {
  CO_ASSIGN_OR_RETURN(Upload upload, co_await load_upload_header(call));
  CO_RETURN_IF_ERROR(co_await load_parts(call, upload));
  co_return upload;
}

pb::Attributes make_object_attributes(const Upload& upload) {
  pb::Attributes attributes = upload.metadata;
  store_fields({{"upload-id", std::to_string(upload.upload_id)}}, attributes);
  return attributes;
}

Task<Status> record_completion(Call& call, std::uint64_t upload_id, const pb::Entry& file) {
  if (has_upload_id(file.attributes(), std::to_string(upload_id))) co_return Status{};
  CreateOptions options;
  store_fields({{"upload-id", std::to_string(upload_id)}, {"file-id", std::to_string(file.sequence())}},
               options.attributes);
  const auto writer = co_await call.get_client().create_file(call.get_path(), std::move(options));
  Status status = to_status(writer);
  if (writer.is_ok()) status = to_status(co_await (*writer)->save_draft(pb::DRAFT_KIND_MULTIPART));
  // The completion has taken effect, so it must not be reported as refused. A repetition then gets kNoSuchUpload.
  co_return status.has_error(ErrorCode::kFull) ? Status{} : status;
}

Task<Result<bool>> has_completed_as(Call& call, const pb::Entry& file) {
  const std::string_view upload_id = call.get_parameters().get_value("uploadId");
  if (has_upload_id(file.attributes(), upload_id)) co_return true;
  bool is_recorded = false;
  const auto check_record = [&](const pb::ListDrafts::Draft& draft) {
    is_recorded |= has_upload_id(draft.attributes(), upload_id) &&
                   load_fields(draft.attributes()).get_value("file-id") == std::to_string(file.sequence());
  };
  CO_RETURN_IF_ERROR(co_await visit_drafts(call, make_draft_request(call, 1, kMaxDraftId), check_record));
  co_return is_recorded;
}

// The upload's own draft goes last, so that a failed attempt can be repeated.
Task<Status> discard_upload(Call& call, const Upload& upload) {
  std::vector<Task<Status>> discards;
  for (const Part& part : upload.parts) {
    discards.push_back(discard_draft(call, part.draft_id));
    if (discards.size() < kMaxConcurrentDiscardCount && &part != &upload.parts.back()) continue;
    CO_RETURN_IF_ERROR(co_await collect_first_error(std::exchange(discards, {})));
  }
  co_return co_await discard_draft(call, upload.upload_id);
}

Task<Status> abort_upload(Call& call, const Upload& upload) {
  CO_RETURN_IF_ERROR(co_await discard_upload(call, upload));
  // These were saved during the abort. confirm_saved_part() discards any later one.
  Upload remainder{.upload_id = upload.upload_id};
  CO_RETURN_IF_ERROR(co_await load_parts(call, remainder));
  if (!remainder.parts.empty()) CO_RETURN_IF_ERROR(co_await discard_upload(call, remainder));
  // No completion can publish the discarded parts, so this lookup is final.
  const Result<pb::Entry> file = co_await call.get_client().look_up_local_entry(call.get_path());
  if (!file.is_ok()) co_return get_error_kind(file.get_error().code).status >= 500 ? to_status(file) : Status{};
  if (!has_upload_id(file->attributes(), std::to_string(upload.upload_id))) co_return Status{};
  co_return make_error(kNoSuchUpload, "upload {} of {} was completed", upload.upload_id, call.get_path());
}

}  // namespace paldera::s3
