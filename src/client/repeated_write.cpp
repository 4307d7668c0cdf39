#include "client/repeated_write.h"

#include "erasure/row_layout.h"
#include "proto/relocation.pb.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::uint64_t kWindowBytes = 8 * kMiB;

Task<Result<pb::Entry>> find_similar_file(SiteConnection& site, const std::string& path, std::uint64_t size,
                                          std::optional<Checksum> checksum) {
  pb::LookUp::Request request;
  request.set_path(path);
  const auto response = co_await site.call_dataset<pb::LookUp>(get_entry_dataset(site.get_settings(), path), request);
  if (response.has_error(ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kAlreadyExists, "'{}' existed, and was deleted or renamed meanwhile", path);
  }
  CO_RETURN_IF_ERROR(response);
  const pb::Entry& entry = response->entry();
  if (entry.type() != pb::ENTRY_TYPE_FILE) co_return make_error(ErrorCode::kAlreadyExists, "'{}' already exists", path);
  // A concealed checksum is 0, and the server then explains why it refuses the comparison.
  const bool may_match =
      entry.checksum() == checksum.value_or(entry.checksum()) || (entry.checksum() == 0 && !entry.has_staged());
  if (entry.size() == size && may_match) co_return entry;
  co_return make_other_bytes_error(path);
}

Task<Result<pb::Entry>> compare_file(SiteConnection& site, std::string path, pb::Entry entry,
                                     Client::BlockSource read_block) {
  const std::uint64_t size = entry.size();
  // The server confirms whole rows only, so a window has at least one.
  const std::uint64_t window_bytes = std::max(kWindowBytes, site.get_code().get_data_count() * kMaxCellBytes);
  FairBudget::Permit permit;
  if (const ClientOptions& options = site.get_options(); options.shared_budgets != nullptr) {
    // The last block of a window may extend beyond it.
    permit = co_await options.shared_budgets->copies.acquire_permit(options.credentials.access_key,
                                                                    std::min(size, 2 * window_bytes));
  }
  pb::ConfirmFileRange::Request request;
  request.set_path(path);
  request.set_file_id(entry.sequence());
  request.set_compares_lost_file(entry.is_lost());
  BufferList buffers;  // The bytes from request.offset() on.
  while (request.offset() < size) {
    const std::uint64_t length = std::min(window_bytes, size - request.offset());
    while (get_total_size(buffers) < length) {
      CO_ASSIGN_OR_RETURN(Buffer block, co_await read_block());
      if (block.empty())
        co_return make_error(ErrorCode::kIoError, "the source of '{}' ends before size={}", path, size);
      buffers.push_back(std::move(block));
    }
    const BufferList payload = slice_buffers(buffers, 0, length);
    request.set_payload_checksum(compute_checksum(payload));
    CO_ASSIGN_OR_RETURN(const auto response,
                        co_await RpcClient::parse_response<pb::ConfirmFileRange::Response>(site.call_any_server(
                            get_method_id<pb::ConfirmFileRange>(), request.SerializeAsString(), payload)));
    const std::uint64_t confirmed_bytes = response.end_offset() - request.offset();
    if (confirmed_bytes == 0 || confirmed_bytes > length) {
      co_return make_error(ErrorCode::kInternal, "end_offset={} is outside the request", response.end_offset());
    }
    buffers = slice_buffers(buffers, confirmed_bytes, get_total_size(buffers) - confirmed_bytes);
    request.set_offset(response.end_offset());
  }
  co_return entry;
}

}  // namespace

Error make_other_bytes_error(std::string_view path) {
  return make_error(ErrorCode::kAlreadyExists,
                    "'{}' already exists with other bytes, and a closed file cannot change; only the files of a "
                    "dataset made by `paldera stage` can",
                    path);
}

Task<Result<pb::Entry>> confirm_repeated_write(SiteConnection& site, std::string path, std::uint64_t size,
                                               std::optional<Checksum> checksum, Client::BlockSource read_block) {
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await find_similar_file(site, path, size, checksum));
  co_return co_await compare_file(site, std::move(path), std::move(entry), std::move(read_block));
}

Task<std::uint64_t> find_identical_deleted_file(SiteConnection& site, std::string path, std::uint64_t size,
                                                Checksum checksum, Client::BlockSource read_block) {
  pb::LookUp::Request request;
  request.set_path(path);
  request.set_checks_creation(true);
  const auto response = co_await site.call_dataset<pb::LookUp>(get_entry_dataset(site.get_settings(), path), request);
  if (!response.is_ok() || !response->has_deleted_entry() || response->deleted_entry().is_lost()) co_return 0;
  const pb::Entry& entry = response->deleted_entry();
  if (entry.size() != size || entry.checksum() != checksum) co_return 0;
  co_return (co_await compare_file(site, std::move(path), entry, std::move(read_block))).is_ok() ? entry.sequence() : 0;
}

}  // namespace paldera
