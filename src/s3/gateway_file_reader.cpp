#include "s3/gateway_file_reader.h"

#include "io/base64.h"
#include "s3/digest.h"
#include "s3/object_metadata.h"
#include "s3/protocol_extensions.h"

namespace paldera::s3 {
namespace {

class GatewayFileReader final : public FileReader {
 public:
  GatewayFileReader(GatewayConnection& connection, GatewayRequest request, pb::Entry entry, GatewayResponse response)
      : connection_(connection),
        request_(std::move(request)),
        entry_(std::move(entry)),
        entity_tag_(response.header.fields.get_value("etag")),
        is_redirected_(response.is_redirected),
        first_response_(std::move(response)) {}

  const pb::Entry& get_entry() const override { return entry_; }
  bool is_redirected() const override { return is_redirected_; }
  std::optional<Duration> get_last_disk_wait() const override { return std::nullopt; }

  Task<Result<BufferList>> read_range(std::uint64_t offset, std::uint64_t size) override {
    BufferList buffers;
    CO_RETURN_IF_ERROR(co_await stream_range(offset, size, [&](Buffer data) -> Task<Status> {
      buffers.push_back(std::move(data));
      co_return Status{};
    }));
    co_return buffers;
  }

  Task<Status> stream_range(std::uint64_t offset, std::uint64_t size, Consumer consumer) override {
    std::optional<GatewayResponse> response = std::exchange(first_response_, std::nullopt);
    if (offset != 0) response.reset();
    size = std::min(size, entry_.size() - std::min(offset, entry_.size()));
    Checksum checksum = 0;
    std::optional<Deadline> deadline;
    for (std::uint64_t received_size = 0; received_size < size;) {
      if (!response) {
        CO_ASSIGN_OR_RETURN(response, co_await request_range({offset + received_size, size - received_size},
                                                             deadline.value_or(connection_.get_operation_deadline())));
      }
      Result<Buffer> piece = co_await response->connection->read_body();
      if (piece.is_ok() && piece->empty())
        piece = Error{ErrorCode::kUnavailable, "the response is shorter than the file"};
      if (!piece.is_ok()) {
        response.reset();
        if (!co_await connection_.prepare_resumption(piece.get_error(), deadline)) co_return piece.get_error();
        continue;
      }
      const Buffer data = piece->get_slice(0, std::min(piece->size(), size - received_size));
      received_size += data.size();
      checksum = compute_checksum(data, checksum);
      if (received_size == entry_.size() && checksum != entry_.checksum()) {
        co_return make_error(ErrorCode::kChecksumMismatch, "{} arrived with checksum {} instead of {}", entry_.path(),
                             format_checksum(checksum), format_checksum(entry_.checksum()));
      }
      CO_RETURN_IF_ERROR(co_await consumer(data));
      deadline.reset();
    }
    if (response) connection_.release_response(*std::move(response));
    co_return Status{};
  }

  Task<Result<VerifyReport>> verify_file() override { co_return make_native_only_error(); }
  Task<Result<FileHealth>> get_health() override { co_return make_native_only_error(); }

 private:
  static Error make_native_only_error() {
    return {ErrorCode::kInvalidArgument, "a gateway does not expose the chunks of a file"};
  }

  Task<Result<GatewayResponse>> request_range(ByteRange range, Deadline deadline) {
    GatewayRequest request = request_;
    request.fields.add_field("range", fmt::format("bytes={}-{}", range.offset, range.offset + range.size - 1));
    request.fields.add_field("if-match", entity_tag_);
    CO_ASSIGN_OR_RETURN(GatewayResponse response, co_await connection_.send_request(std::move(request), deadline));
    if (response.header.status == 206) co_return response;
    co_return Error{ErrorCode::kInvalidArgument, "the endpoint ignores the Range field"};
  }

  GatewayConnection& connection_;
  GatewayRequest request_;
  pb::Entry entry_;
  std::string entity_tag_;
  bool is_redirected_;
  std::optional<GatewayResponse> first_response_;  // Its body is the whole file.
};

}  // namespace

Task<Result<std::unique_ptr<FileReader>>> open_gateway_file(GatewayConnection& connection, GatewayRequest request) {
  request.fields.add_field(kEntryField, "1");
  CO_ASSIGN_OR_RETURN(GatewayResponse response,
                      co_await connection.send_request(request, connection.get_operation_deadline()));
  const std::string bytes = decode_base64(response.header.fields.get_value(kEntryField)).value_or("");
  pb::Entry entry;
  if (bytes.empty() || !entry.ParseFromString(bytes)) {
    co_return make_error(ErrorCode::kNotFound, "{} is not a file", request.target.path);
  }
  co_return std::make_unique<GatewayFileReader>(connection, std::move(request), std::move(entry), std::move(response));
}

}  // namespace paldera::s3
