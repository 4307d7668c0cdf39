#include "s3/object_transfer.h"

#include "base/path.h"
#include "erasure/row_layout.h"
#include "s3/key_encoding.h"
#include "s3/object_metadata.h"
#include "s3/opaque_objects.h"
#include "s3/protocol_extensions.h"
#include "topology/entry_identity.h"

namespace paldera::s3 {
namespace {

constexpr std::size_t kQuantumBytes = 256 * kKiB;

Task<Result<std::unique_ptr<FileReader>>> open_file(Call& call, std::string path) {
  const Principal& principal = *call.session->principal;
  CO_RETURN_IF_ERROR(principal.check_permission(pb::PERMISSION_READ, path));
  const RedirectPolicy policy = principal.get_key().proxies_reads() ? RedirectPolicy::kFollow : RedirectPolicy::kRefuse;
  auto reader = co_await call.get_client().open_file(path, policy);
  if (!reader.has_error(ErrorCode::kNotDirectory)) co_return reader;
  co_return make_error(ErrorCode::kNotFound, "{} is not a file", path);
}

// Whether a symbolic link can explain that opening `path` failed with `code`.
Task<bool> needs_resolution(Call& call, std::string path, ErrorCode code) {
  // The command line handles links itself.
  if (call.get_fields().has_field(kEntryField)) co_return false;
  if (code == ErrorCode::kNotFound || code == ErrorCode::kPrimaryUnreachable) {
    co_return co_await may_have_linked_parent(call.get_client(), std::move(path));
  }
  co_return code == ErrorCode::kInvalidArgument;
}

}  // namespace

Task<bool> may_have_linked_parent(Client& client, std::string path) {
  if (get_path_depth(path) <= 2) co_return false;
  const Result<pb::Entry> parent = co_await client.look_up_local_entry(std::string(get_parent_path(path)));
  co_return !parent.is_ok() || parent->type() == pb::ENTRY_TYPE_SYMLINK;
}

Task<Result<OpenObject>> open_object(Call& call, std::string path) {
  auto reader = co_await open_file(call, path);
  LinkTrail trail;
  bool is_directory = reader.has_error(ErrorCode::kIsDirectory);
  // A key that cannot follow a redirect gets none for a name that is a link or a directory at the primary.
  const bool is_unproxied =
      reader.has_error(ErrorCode::kNotReplicated) && call.session->principal->get_key().proxies_reads();
  if (!reader.is_ok() && (is_unproxied || co_await needs_resolution(call, path, reader.get_error().code))) {
    LinkResolver resolver(call.get_client());
    CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await resolver.resolve_path(path, trail));
    CO_RETURN_IF_ERROR(check_linked_target(*call.session->principal, trail, entry));
    is_directory = entry.type() == pb::ENTRY_TYPE_DIRECTORY;
    if (!is_directory && trail.has_links()) reader = co_await open_file(call, entry.path());
  }
  if (is_directory) co_return make_error(ErrorCode::kNotFound, "{} is not a file", path);
  CO_RETURN_IF_ERROR(reader);
  co_return OpenObject{*std::move(reader), std::move(trail)};
}

Task<Status> stream_object(GatewayContext& gateway, KeySession& session, FileReader& reader, ByteRange range,
                           FileReader::Consumer consumer) {
  if (range.size == 0) co_return Status{};
  co_return co_await reader.stream_range(range.offset, range.size, [&](Buffer data) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await gateway.sessions.validate_session(session));
    for (std::size_t offset = 0; offset < data.size(); offset += kQuantumBytes) {
      const Buffer piece = data.get_slice(offset, std::min(kQuantumBytes, data.size() - offset));
      if (gateway.read_pacer != nullptr) {
        const Semaphore::Permit permit = co_await session.pacing_mutex.acquire_permit();
        co_await gateway.read_pacer->pace_bytes(piece.size(), !session.is_admin());
      }
      CO_RETURN_IF_ERROR(co_await consumer(piece));
    }
    co_return Status{};
  });
}

Task<Status> stream_copy(Call& call, FileReader& reader, ByteRange range, FileWriter& writer,
                         std::function<void(const Buffer&)> observer) {
  const pb::SiteSettings& settings = call.get_client().get_settings();
  const std::uint64_t row_bytes = get_row_memory_bytes(settings.data_chunk_count() * kMaxCellBytes,
                                                       settings.data_chunk_count(), settings.parity_chunk_count());
  const FairBudget::Permit permit =
      co_await call.gateway.budgets.transfers.copies.acquire_permit(call.session->credentials.access_key, row_bytes);
  std::vector<DataRange> data_ranges;
  if (range.size > 0) {
    CO_ASSIGN_OR_RETURN(data_ranges, co_await reader.list_data_ranges(range.offset, range.size));
  }
  auto next_range = data_ranges.begin();
  std::uint64_t end_offset = range.offset;
  const auto write_piece = [&](Buffer piece) -> Task<Status> {
    observer(piece);
    const std::uint64_t piece_offset = std::exchange(end_offset, end_offset + piece.size());
    // Nothing else suspends while a hole is streamed.
    if (next_range == data_ranges.end() || next_range->offset >= end_offset) co_await yield_execution();
    for (; next_range != data_ranges.end() && next_range->offset < end_offset; ++next_range) {
      const std::uint64_t data_offset = std::max(next_range->offset, piece_offset);
      const std::uint64_t range_end_offset = next_range->offset + next_range->size;
      Buffer data = piece.get_slice(data_offset - piece_offset, std::min(range_end_offset, end_offset) - data_offset);
      CO_RETURN_IF_ERROR(co_await writer.write_data(data_offset - range.offset, std::move(data)));
      if (range_end_offset > end_offset) break;
    }
    co_return Status{};
  };
  CO_RETURN_IF_ERROR(co_await stream_object(call.gateway, *call.session, reader, range, write_piece));
  if (writer.get_size() == range.size) co_return Status{};
  co_return co_await writer.truncate_file(range.size);
}

Status check_object_write(const Call& call) {
  RETURN_IF_ERROR(call.check_permission(pb::PERMISSION_WRITE));
  if (!call.resource.names_directory) return {};
  return Error{ErrorCode::kInvalidArgument, "a key that ends in / names a directory, which cannot hold bytes"};
}

Result<Resource> parse_copy_source(const Call& call) {
  std::string text(call.get_fields().get_value("x-amz-copy-source"));
  // Unlike a request's path, this field is form-encoded: "+" is a space, and "%2B" a plus.
  std::ranges::replace(text, '+', ' ');
  ASSIGN_OR_RETURN(http::Target target, http::parse_target(fmt::format("/{}", text)));
  if (target.parameters.find_value("versionId").value_or("null") != "null") {
    return Error{kNotImplemented, "the parameter versionId is not supported"};
  }
  if (target.path.starts_with("//")) target.path.erase(0, 1);
  ASSIGN_OR_RETURN(const std::string path, decode_key(target.path));
  return parse_resource(path);
}

Status check_copy_conditions(const Call& call, const pb::Entry& source, UnixSeconds last_modified) {
  if (evaluate_preconditions(call.get_fields(), "x-amz-copy-source-", get_entity_tag(source), last_modified) ==
      Precondition::kHolds) {
    return {};
  }
  return make_error(kPreconditionFailed, "a condition on the copy source {} does not hold",
                    call.get_fields().get_value("x-amz-copy-source"));
}

Task<Result<std::shared_ptr<FileReader>>> open_copy_source(Call& call) {
  CO_ASSIGN_OR_RETURN(const Resource source, parse_copy_source(call));
  // The aws cli names its command in the user agent, and deletes the source next, also after a copy in parts.
  if (source.path == call.get_path() &&
      call.get_fields().get_value("user-agent").find("s3.mv") != std::string_view::npos) {
    co_return make_error(kInvalidRequest, "a move of {} onto itself would delete it", source.path);
  }
  CO_ASSIGN_OR_RETURN(OpenObject object, co_await open_object(call, source.path));
  CO_RETURN_IF_ERROR(check_copy_conditions(call, object.reader->get_entry(), object.get_last_modified()));
  co_return std::move(object.reader);
}

Task<Result<pb::Entry>> set_version_attributes(const Call& call, const pb::Entry& file, pb::Attributes change) {
  pb::Mutation mutation;
  mutation.mutable_set_attributes()->set_path(file.path());
  *mutation.mutable_set_attributes()->mutable_attributes() = std::move(change);
  if (file.has_staged()) {
    pb::ExpectedEntry expected = make_expected_entry(file.path(), file);
    expected.mutable_identity()->set_staged_version(file.staged().version());
    *mutation.add_expected_entries() = std::move(expected);
  }
  const auto result = co_await call.apply_mutation(std::move(mutation));
  if (file.has_staged() && result.has_error(ErrorCode::kExpired)) {
    co_return make_error(ErrorCode::kConflict, "{} is open for writing, or has changed during the copy", file.path());
  }
  CO_RETURN_IF_ERROR(result);
  co_return result->entry();
}

Result<pb::Entry> require_incomplete_mark(Call& call, Result<pb::Entry> copy) {
  // Before format 3, a close cannot set the mark.
  if (!copy.is_ok() || copy->is_incomplete() || call.get_client().get_view().get_format_version() < 3) return copy;
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists with the same bytes, and a closed file cannot gain the source's mark "
                    "`incomplete`",
                    call.get_path());
}

Task<Result<pb::Entry>> conclude_close(Call& call, Result<pb::Entry> entry, pb::Attributes metadata,
                                       bool replaces_metadata) {
  if (entry.has_error(ErrorCode::kAlreadyExists) && call.get_fields().has_field("if-none-match")) {
    co_return Error{kPreconditionFailed, entry.get_error().message};
  }
  CO_RETURN_IF_ERROR(entry);
  // A repeated upload that has no user metadata must not add an event just because clients guess other content types.
  const bool has_user_metadata = std::ranges::any_of(
      load_fields(metadata), [](const http::Fields::Field& field) { return field.first.starts_with("x-amz-meta-"); });
  std::optional<pb::Attributes> change = plan_metadata_change(entry->attributes(), metadata);
  if (!change || !(has_user_metadata || replaces_metadata)) co_return entry;
  CO_RETURN_IF_ERROR(call.check_metadata_change(*entry));
  if (replaces_metadata && entry->has_staged()) {
    co_return co_await set_version_attributes(call, *entry, *std::move(change));
  }
  co_return co_await call.get_client().set_attributes(call.get_path(), *std::move(change));
}

}  // namespace paldera::s3
