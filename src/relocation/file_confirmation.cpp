#include "relocation/file_confirmation.h"

#include <algorithm>

#include "base/path.h"
#include "client/repeated_write.h"
#include "erasure/row_layout.h"
#include "metadata/service/authorization.h"
#include "metadata/state/limits.h"
#include "proto/relocation.pb.h"
#include "relocation/row_relocation.h"
#include "repair/row_inspection.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

class RangeConfirmation {
 public:
  RangeConfirmation(Clock& clock, ClusterView& view, RpcClient& rpc_client, Client& client, const CallContext& call,
                    pb::ConfirmFileRange::Request request)
      : clock_(clock),
        view_(view),
        rpc_client_(rpc_client),
        client_(client),
        call_(call),
        request_(std::move(request)),
        dataset_path_(get_entry_dataset(client.get_settings(), request_.path())),
        code_(client.get_settings().data_chunk_count(), client.get_settings().parity_chunk_count()) {}

  // Returns the offset up to which the bytes are confirmed.
  Task<Result<std::uint64_t>> confirm_range() {
    CO_ASSIGN_OR_RETURN(const pb::Layout layout, co_await read_layout());
    std::uint64_t offset = request_.offset();
    std::uint64_t end_offset = std::min(layout.end_offset(), offset + call_.request_payload.size());
    std::vector<Task<Result<bool>>> comparisons;
    for (const pb::Extent& extent : layout.extents()) {
      if (extent.file_offset() < offset) co_return make_offset_error();
      if (extent.file_offset() + extent.length() > end_offset || comparisons.size() == metadata::kMaxStepItemCount) {
        end_offset = std::min(end_offset, extent.file_offset());
        break;
      }
      CO_RETURN_IF_ERROR(check_hole(offset, extent.file_offset()));
      comparisons.push_back(compare_row(layout, extent));
      offset = extent.file_offset() + extent.length();
    }
    if (end_offset <= request_.offset()) co_return make_offset_error();
    CO_RETURN_IF_ERROR(check_hole(offset, end_offset));

    std::vector<RelocatedRow> rows;
    for (int index = 0; const Result<bool>& is_intact : co_await wait_for_all(std::move(comparisons))) {
      CO_RETURN_IF_ERROR(is_intact);
      const pb::Extent& extent = layout.extents(index++);
      if (*is_intact) continue;
      CO_ASSIGN_OR_RETURN(pb::ExtentReference source, co_await find_reference(extent));
      rows.push_back({std::move(source), get_bytes(extent.file_offset(), extent.length())});
    }
    if (!rows.empty()) CO_RETURN_IF_ERROR(co_await relocate_rows(client_, dataset_path_, std::move(rows)));
    co_return end_offset;
  }

 private:
  Buffer get_bytes(std::uint64_t file_offset, std::uint64_t size) const {
    return call_.request_payload.get_slice(file_offset - request_.offset(), size);
  }

  Error make_offset_error() const {
    return make_error(ErrorCode::kInvalidArgument, "offset={} and size={} do not cover a row of '{}' from its start",
                      request_.offset(), call_.request_payload.size(), request_.path());
  }

  Error make_difference_error() const { return make_other_bytes_error(request_.path()); }

  Status check_hole(std::uint64_t begin_offset, std::uint64_t end_offset) const {
    const Buffer bytes = get_bytes(begin_offset, end_offset - begin_offset);
    return bytes.as_string_view().find_first_not_of('\0') == std::string_view::npos ? Status{}
                                                                                    : make_difference_error();
  }

  template <typename Method>
  Task<Result<typename Method::Response>> call_shard(typename Method::Request request) const {
    request.set_shard_id(to_integer(get_dataset_shard(client_.get_settings(), dataset_path_)));
    return client_.get_router().call_leader<Method>(request, call_.deadline);
  }

  Task<Result<pb::Layout>> read_layout() {
    pb::GetLayout::Request request;
    request.set_dataset_path(dataset_path_);
    request.set_file_id(request_.file_id());
    request.set_offset(request_.offset());
    Result<pb::GetLayout::Response> response = co_await call_shard<pb::GetLayout>(request);
    if (!response.is_ok() && is_transient(response.get_error().code)) co_return response.get_error();
    // One answer for all cases, because the id may be that of a file outside the caller's grants.
    if (!response.is_ok() || response->entry().path() != request_.path() ||
        (response->entry().is_lost() && !request_.compares_lost_file())) {
      co_return make_error(ErrorCode::kConflict, "'{}' is no longer the readable file with id {}", request_.path(),
                           request_.file_id());
    }
    // The answer confirms a guess of the bytes. A leader of an older version does not name the writer.
    if (!call_.principal->has_permission(pb::PERMISSION_READ, request_.path()) && response->has_writer_key_id() &&
        response->writer_key_id() != metadata::get_key_id(*call_.principal)) {
      co_return make_error(ErrorCode::kAlreadyExists,
                           "'{}' already exists, and access key {} needs a read grant to compare another key's file",
                           request_.path(), call_.principal->get_access_key());
    }
    is_lost_ = response->entry().is_lost();
    co_return std::move(*response->mutable_layout());
  }

  // Returns whether all k+m stored cells are intact. If fewer than k exist, those that do are the only evidence.
  Task<Result<bool>> compare_row(const pb::Layout& layout, const pb::Extent& extent) const {
    const EncodedRow expected = encode_row(code_, {get_bytes(extent.file_offset(), extent.length())});
    const auto equal_count =
        std::ranges::mismatch(expected.cell_checksums, extent.cell_checksums()).in2 - extent.cell_checksums().begin();
    // The writer may have stored a wrong checksum of a parity cell. The data cells then decide alone.
    const bool has_wrong_parity = std::cmp_not_equal(equal_count, code_.get_total_count());
    if (std::cmp_less(equal_count, code_.get_data_count()) ||
        (has_wrong_parity && (is_lost_ || view_.get_format_version() < 3))) {
      co_return make_difference_error();
    }
    const auto location = std::ranges::find(layout.segments(), extent.segment_id(),
                                            [](const auto& candidate) { return candidate.segment().segment_id(); });
    if (location == layout.segments().end() && is_lost_) co_return true;
    if (location == layout.segments().end()) co_return Error{ErrorCode::kInternal, "the layout lacks a segment"};
    // Half of the time remains for storing the row again.
    const TimePoint now = clock_.get_time();
    const InspectedRow row =
        co_await inspect_row(view_, rpc_client_, location->segment(), extent, {}, now + (call_.deadline - now) / 2);
    const std::size_t compared_count = has_wrong_parity ? code_.get_data_count() : row.cells.size();
    for (std::size_t index = 0; index < compared_count; ++index) {
      if (has_wrong_parity && row.cells[index].empty()) co_return make_difference_error();
      if (!row.cells[index].empty() && row.cells[index].as_string_view() != expected.cells[index].as_string_view()) {
        co_return make_difference_error();
      }
    }
    if (is_lost_) co_return true;
    if (row.valid_count < code_.get_data_count() && row.valid_count + row.unavailable_count >= code_.get_data_count()) {
      co_return make_error(ErrorCode::kUnavailable,
                           "'{}' exists, but cannot be compared: {} chunks of segment {} are unavailable",
                           request_.path(), row.unavailable_count, SegmentId{extent.segment_id()});
    }
    co_return !has_wrong_parity && row.valid_count == code_.get_total_count() &&
        std::ranges::none_of(location->segment().chunks(), &pb::ChunkLocation::is_damaged);
  }

  // A layout does not say which list holds an extent, but the segment's index does.
  Task<Result<pb::ExtentReference>> find_reference(const pb::Extent& extent) {
    const auto [segment, is_new] = references_.try_emplace(extent.segment_id());
    pb::ListSegmentExtents::Request request;
    request.set_segment_id(extent.segment_id());
    for (bool has_more = is_new; has_more; has_more = !request.cursor().empty()) {
      const auto page = co_await call_shard<pb::ListSegmentExtents>(request);
      if (page.has_error(ErrorCode::kNotFound)) break;
      CO_RETURN_IF_ERROR(page);
      for (const auto& item : page->extents()) segment->second[item.reference().chunk_offset()] = item.reference();
      request.set_cursor(page->cursor());
    }
    if (const auto found = segment->second.find(extent.chunk_offset()); found != segment->second.end()) {
      co_return found->second;
    }
    co_return make_error(ErrorCode::kUnavailable, "a row of '{}' was relocated during its comparison", request_.path());
  }

  Clock& clock_;
  ClusterView& view_;
  RpcClient& rpc_client_;
  Client& client_;
  const CallContext& call_;
  pb::ConfirmFileRange::Request request_;
  std::string dataset_path_;
  ErasureCode code_;
  bool is_lost_ = false;
  std::map<std::uint64_t, std::map<std::uint64_t, pb::ExtentReference>> references_;  // By segment id and offset.
};

Task<Result<pb::ConfirmFileRange::Response>> confirm_file_range(Clock& clock, ClusterView& view, RpcClient& rpc_client,
                                                                SiteClients& clients, const CallContext& call,
                                                                pb::ConfirmFileRange::Request request) {
  CO_RETURN_IF_ERROR(validate_path(request.path()));
  CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_WRITE, request.path()));
  const pb::SiteRole role = view.get_map().role();
  if (is_read_only_site(role)) {
    co_return make_error(ErrorCode::kReadOnlySite, "site {} is read-only", view.get_settings().site_name());
  }
  if (compute_checksum(call.request_payload) != request.payload_checksum()) {
    co_return make_error(ErrorCode::kUnavailable, "the bytes for '{}' were corrupted in transit", request.path());
  }
  CO_ASSIGN_OR_RETURN(Client* const client, co_await clients.get_local_client());
  RangeConfirmation confirmation(clock, view, rpc_client, *client, call, std::move(request));
  CO_ASSIGN_OR_RETURN(const std::uint64_t end_offset,
                      co_await run_with_deadline(clock, call.deadline, confirmation.confirm_range()));
  pb::ConfirmFileRange::Response response;
  response.set_end_offset(end_offset);
  co_return response;
}

}  // namespace

void register_file_confirmation_method(Clock& clock, ClusterView& view, RpcServer& rpc_server, RpcClient& rpc_client,
                                       SiteClients& clients) {
  rpc_server.register_method<pb::ConfirmFileRange>(
      Access::kAnyKey,
      [&clock, &view, &rpc_client, &clients](CallContext& call, pb::ConfirmFileRange::Request request) {
        return confirm_file_range(clock, view, rpc_client, clients, call, std::move(request));
      });
}

}  // namespace paldera
