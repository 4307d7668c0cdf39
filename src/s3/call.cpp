#include "s3/call.h"

#include "base/path.h"
#include "client/row_size.h"
#include "io/io_loops.h"
#include "s3/heartbeats.h"
#include "s3/late_requests.h"
#include "topology/datasets.h"

namespace paldera::s3 {
namespace {

// Holds 10,000 parts with their checksums, or 1,000 keys of 2 KiB.
constexpr std::uint64_t kMaxDocumentBytes = 3 * kMiB;

Error translate_read_error(const Error& error) {
  if (error.code == ErrorCode::kTimeout) return {kRequestTimeout, "the body stalled: " + error.message};
  return {error.code == ErrorCode::kUnavailable ? kIncompleteBody : kInvalidRequest, error.message};
}

// The size of the cell at `offset`, because the encoder copies no piece that is exactly one cell. 0 for a small cell.
std::size_t choose_piece_size(const pb::SiteSettings& settings, std::uint64_t body_size, std::uint64_t offset) {
  const std::uint64_t full_row_size = get_full_row_size(settings);
  const std::uint64_t row_size = std::min(full_row_size, body_size - round_down(offset, full_row_size));
  const std::uint64_t cell_size = divide_rounding_up(row_size, settings.data_chunk_count());
  return cell_size >= kLargeFrameBytes ? cell_size : 0;
}

}  // namespace

Result<Resource> parse_resource(std::string_view decoded_path) {
  Resource resource{.names_directory = decoded_path.size() > 1 && decoded_path.ends_with('/')};
  resource.path = decoded_path.substr(0, decoded_path.size() - (resource.names_directory ? 1 : 0));
  RETURN_IF_ERROR(validate_path(resource.path));
  if (resource.names_directory && resource.path == "/") return Error{kInvalidUri, "the bucket name is empty"};
  return resource;
}

std::string Call::get_bucket_name() const { return std::string(get_beamline_name(get_path())); }

std::string Call::get_object_key() const { return target.path.substr(target.path.find('/', 1) + 1); }

CallerCheck Call::get_caller_check() const {
  return [this](const std::vector<pb::Entry>& destroyed_entries) -> Status {
    RETURN_IF_ERROR(exchange.check_client_connected());
    const std::int64_t now_unix_ns = to_unix_nanoseconds(gateway.clock.get_wall_time());
    for (const pb::Entry& entry : destroyed_entries) {
      RETURN_IF_ERROR(check_entry_precedes_request(entry, send_unix_ns, now_unix_ns));
    }
    return {};
  };
}

Status Call::check_metadata_change(const pb::Entry& entry) const { return get_caller_check()({entry}); }

Status Call::check_permission(pb::Permission permission) const {
  return session->principal->check_permission(permission, get_path());
}

Result<std::uint64_t> Call::parse_number(std::string_view parameter_name, std::uint64_t default_value) const {
  const std::optional<std::string_view> text = get_parameters().find_value(parameter_name);
  if (!text) return default_value;
  if (const std::optional<std::uint64_t> number = http::parse_unsigned(*text)) return *number;
  return make_error(ErrorCode::kInvalidArgument, "{}={} is not a non-negative integer", parameter_name, *text);
}

Task<Result<http::Fields>> Call::receive_payload(std::uint64_t max_bytes, PayloadConsumer consumer,
                                                 bool verifies_checksum_fields) {
  CO_ASSIGN_OR_RETURN(BodyDecoder created,
                      BodyDecoder::create(get_fields(), authorization, signer, verifies_checksum_fields));
  // An I/O loop may still use it after this task was cancelled.
  const auto decoder = std::make_shared<BodyDecoder>(std::move(created));
  TimePoint piece_time = gateway.clock.get_time();
  for (std::uint64_t size = 0; std::max(size, decoder->get_declared_size().value_or(0)) <= max_bytes;) {
    const std::optional<std::uint64_t> body_size = decoder->get_unframed_size();
    const std::size_t piece_size = body_size ? choose_piece_size(get_client().get_settings(), *body_size, size) : 0;
    Result<Buffer> input = co_await exchange.read_body_piece(piece_size);
    if (!input.is_ok()) co_return translate_read_error(input.get_error());
    const TimePoint now = gateway.clock.get_time();
    send_unix_ns = advance_send_time(send_unix_ns, now - std::exchange(piece_time, now));
    if (input->empty()) co_return decoder->finish_body();
    const IoWork work = decoder->reads_payload() ? describe_io_work(*input) : IoWork{};
    const auto decode = [decoder, bytes = *std::move(input)]() -> Result<Buffer> {
      ASSIGN_OR_RETURN(const BufferList pieces, decoder->decode_bytes(bytes));
      // Small chunks would each keep the whole input buffer alive.
      return concatenate_buffers(pieces);
    };
    CO_ASSIGN_OR_RETURN(Buffer payload, co_await gateway.io_loops.run_function(work, decode));
    size += payload.size();
    if (size > max_bytes) break;
    if (!payload.empty()) CO_RETURN_IF_ERROR(co_await run_upload_step(*this, consumer(std::move(payload))));
  }
  co_return make_error(kEntityTooLarge, "the body exceeds the limit of {} bytes for this request", max_bytes);
}

Task<Result<XmlRequest>> Call::receive_document(std::string root_name, std::string record_name,
                                                std::size_t max_record_count, bool verifies_checksum_fields) {
  std::string document;
  const auto append_text = [&](Buffer data) -> Task<Status> {
    document += data.as_string_view();
    co_return Status{};
  };
  const auto checksums = co_await receive_payload(kMaxDocumentBytes, append_text, verifies_checksum_fields);
  if (checksums.has_error(kEntityTooLarge)) co_return Error{kMessageTooLong, checksums.get_error().message};
  CO_RETURN_IF_ERROR(checksums);
  co_return parse_xml_request(document, root_name, record_name, max_record_count);
}

Task<Status> Call::send_document(XmlWriter& document, http::Fields fields) {
  if (has_started_document) {
    const Buffer rest = Buffer::copy_from(document.take_document().substr(kXmlDeclaration.size()));
    CO_RETURN_IF_ERROR(co_await exchange.write_body(BufferList(1, rest)));
    co_return co_await exchange.finish_response();
  }
  fields.add_field("Content-Type", "application/xml");
  co_return co_await exchange.send_response({200, std::move(fields)}, document.take_document());
}

Task<Result<std::shared_ptr<KeySession>>> Call::open_primary_session() const {
  return gateway.sessions.open_primary_session(gateway.server_credentials, get_client().get_view().get_map().peer());
}

}  // namespace paldera::s3
