#include "replication/file_copier.h"

#include "client/row_size.h"

namespace paldera {
namespace {

// Datasets that start together do not know each other's weights yet, and neither does a new ReplicationStatusService.
// Each would queue the whole site's allowance.
constexpr double kInitialAllowanceBytes = 2 * kMiB;

pb::Entry make_file_entry(const pb::Event& event) {
  pb::Entry entry;
  entry.set_path(event.path());
  entry.set_sequence(event.sequence());
  entry.set_creation_unix_ns(event.time_unix_ns());
  entry.set_size(event.size());
  entry.set_checksum(event.checksum());
  return entry;
}

TransferScheduler::Options make_scheduler_options(const ReplicationResources& resources,
                                                  const std::string& dataset_path) {
  const pb::SiteSettings& settings = resources.peer_client.get_view().get_settings();
  LinkShares& shares = resources.link_shares;
  return {.row_bytes = get_full_row_size(settings),
          .segment_bytes = settings.data_chunk_count() * settings.chunk_size_bytes(),
          .peer_server_count = static_cast<std::size_t>(resources.peer_client.get_view().get_map().servers_size()),
          .claim_allowance_bytes = [&shares, dataset_path] { return shares.claim_allowance_bytes(dataset_path); },
          .has_priority = [&shares, dataset_path] { return shares.has_priority(dataset_path); },
          .initial_allowance_bytes = kInitialAllowanceBytes,
          .record_latency = std::bind_front(&LinkShares::record_transfer_latency, &shares),
          .get_allowance_factor = std::bind_front(&LinkShares::get_allowance_factor, &shares)};
}

}  // namespace

FileCopier::FileCopier(ReplicationResources resources, std::string dataset_path)
    : resources_(resources),
      dataset_path_(std::move(dataset_path)),
      scheduler_(resources.local_client.get_runtime().clock, resources.local_client.get_runtime().random,
                 resources.limits, make_scheduler_options(resources, dataset_path_)),
      delegator_(resources.clock, resources.server_id, resources.view, resources.rpc_client, dataset_path_, loads_) {}

void FileCopier::add_copy(const pb::Event& event, pb::Layout layout, std::shared_ptr<const SegmentLocations> segments,
                          Completion on_completion) {
  const auto copy = std::make_shared<Copy>(SourceFile{make_file_entry(event), std::move(layout), std::move(segments)},
                                           std::move(on_completion));
  copy->is_mostly_holes = count_known_hole_bytes(copy->source) > event.size() / 2;
  if (copy->is_mostly_holes) return tasks_.spawn_task(schedule_sparse_copy(copy));
  schedule_copy(copy, event.size());
}

void FileCopier::schedule_copy(const std::shared_ptr<Copy>& copy, std::uint64_t size) {
  const pb::Layout& layout = copy->source.layout;
  const std::uint64_t segment_id = layout.extents().empty() ? 0 : layout.extents(0).segment_id();
  scheduler_.add_file(segment_id, size, std::bind_front(&FileCopier::start_local_transfer, this, copy),
                      std::bind_front(&FileCopier::delegate_transfer, this, copy));
}

Task<void> FileCopier::schedule_sparse_copy(std::shared_ptr<Copy> copy) {
  const Semaphore::Permit lock = co_await layout_mutex_.acquire_permit();
  open_reader(*copy);
  const Result<std::vector<DataRange>> ranges = co_await copy->reader->list_data_ranges(0, copy->source.entry.size());
  if (!ranges.is_ok()) co_return fail_copy(*copy, ranges.get_error());
  std::uint64_t data_bytes = 0;
  for (const DataRange& range : *ranges) {
    copy->file_offsets.emplace(data_bytes, range.offset);
    data_bytes += range.size;
  }
  data_bytes = std::max<std::uint64_t>(data_bytes, 1);
  copy->file_offsets.emplace(data_bytes, copy->source.entry.size());
  schedule_copy(copy, data_bytes);
}

void FileCopier::open_reader(Copy& copy) {
  pb::Layout layout = copy.source.layout;
  attach_segment_locations(*copy.source.segments, layout);
  copy.reader = resources_.peer_client.open_file_with_layout(dataset_path_, copy.source.entry, std::move(layout));
}

DataRange FileCopier::get_file_range(const Copy& copy, const Transfer& transfer) {
  if (!copy.is_mostly_holes) return {transfer.file_offset, transfer.size};
  const auto find_file_offset = [&](std::uint64_t data_offset) {
    const auto& [range_data_offset, range_file_offset] = *std::prev(copy.file_offsets.upper_bound(data_offset));
    return range_file_offset + (data_offset - range_data_offset);
  };
  const std::uint64_t offset = transfer.file_offset == 0 ? 0 : find_file_offset(transfer.file_offset);
  return {offset, find_file_offset(transfer.file_offset + transfer.size) - offset};
}

bool FileCopier::can_end_part(const Copy& copy, const Transfer& transfer) const {
  const std::uint64_t file_size = copy.source.entry.size();
  if (const DataRange range = get_file_range(copy, transfer); range.offset + range.size == file_size) return true;
  return !copy.is_mostly_holes && delegator_.has_format_2() &&
         transfer.size >= std::max(kMinDelegatedPartBytes, get_min_part_bytes(file_size));
}

bool FileCopier::delegate_transfer(const std::shared_ptr<Copy>& copy, const Transfer& transfer,
                                   Semaphore::Permit& memory) {
  return !copy->has_failed && !copy->is_mostly_holes && !copy->open_part && can_end_part(*copy, transfer) &&
         delegator_.add_range(copy->source, transfer.file_offset, transfer.size, memory,
                              std::bind_front(&FileCopier::complete_delegation, this, copy, transfer));
}

void FileCopier::complete_delegation(const std::shared_ptr<Copy>& copy, const Transfer& transfer,
                                     pb::CopyFiles::Outcome* outcome, Duration write_time) {
  if (outcome == nullptr) {
    tasks_.spawn_task(repeat_transfer(copy, transfer));
    return;
  }
  resources_.link_shares.record_transferred_bytes(transfer.size);
  scheduler_.end_transfer(transfer,
                          outcome->has_disk_wait_ns() ? std::optional(Duration(outcome->disk_wait_ns())) : std::nullopt,
                          write_time);
  const pb::Entry& entry = copy->source.entry;
  // The worker has verified a whole file.
  const Checksum checksum = transfer.size == entry.size() ? entry.checksum() : outcome->part_checksum();
  copy->copied.publication.mutable_extents()->Swap(outcome->mutable_extents());
  complete_part(*copy, transfer.file_offset, {outcome->draft_id(), transfer.size, checksum});
}

bool FileCopier::start_local_transfer(const std::shared_ptr<Copy>& copy, const Transfer& transfer,
                                      Semaphore::Permit memory) {
  if (copy->has_failed) return false;
  if (!copy->open_part) {
    copy->open_part = std::make_shared<PieceQueue>();
    tasks_.spawn_task(write_part(copy, transfer.file_offset, copy->open_part));
  }
  FilePiece piece = start_piece(copy, transfer, std::move(memory));
  const bool is_last = can_end_part(*copy, transfer);
  piece.is_last = is_last;
  copy->open_part->push(std::move(piece));
  if (is_last) copy->open_part.reset();
  return true;
}

Task<void> FileCopier::repeat_transfer(std::shared_ptr<Copy> copy, Transfer transfer) {
  Semaphore::Permit memory = co_await resources_.limits.memory.acquire_permit(transfer.size);
  if (copy->has_failed) co_return scheduler_.end_transfer(transfer, std::nullopt);
  const auto pieces = std::make_shared<PieceQueue>();
  pieces->push(start_piece(copy, transfer, std::move(memory)));
  co_await write_part(copy, transfer.file_offset, pieces);
}

FilePiece FileCopier::start_piece(const std::shared_ptr<Copy>& copy, const Transfer& transfer,
                                  Semaphore::Permit memory) {
  if (!copy->reader) open_reader(*copy);
  FilePiece piece{.memory = std::move(memory), .load = loads_.add_load(std::nullopt, transfer.size)};
  tasks_.spawn_task(read_piece(copy, transfer, piece.data));
  return piece;
}

Task<void> FileCopier::read_piece(std::shared_ptr<Copy> copy, Transfer transfer, Promise<Result<PieceData>> data) {
  const DataRange range = get_file_range(*copy, transfer);
  Result<PieceData> piece = co_await read_piece_data(*copy->reader, range.offset, range.size);
  const std::optional<Duration> disk_wait = piece.is_ok() ? piece->disk_wait : std::nullopt;
  if (piece.is_ok()) resources_.link_shares.record_transferred_bytes(transfer.size);
  data.set_value(std::move(piece));
  scheduler_.end_transfer(transfer, disk_wait);
}

Task<void> FileCopier::write_part(std::shared_ptr<Copy> copy, std::uint64_t offset,
                                  std::shared_ptr<PieceQueue> pieces) {
  const Result<SavedDraft> written = co_await write_draft(resources_.local_client, copy->source.entry.path(), *pieces);
  if (!written.is_ok()) co_return fail_copy(*copy, written.get_error());
  complete_part(*copy, offset, *written);
}

void FileCopier::complete_part(Copy& copy, std::uint64_t offset, const SavedDraft& draft) {
  if (copy.has_failed) return;
  copy.parts.emplace(offset, draft);
  if (draft.draft_id != 0)
    copy.copied.leases.push_back(resources_.local_client.lease_draft(dataset_path_, draft.draft_id));
  copy.copied_bytes += draft.size;
  if (copy.copied_bytes < copy.source.entry.size()) return;
  Checksum checksum = 0;
  for (const auto& [part_offset, part] : copy.parts) {
    checksum = part_offset == 0 ? part.checksum : combine_checksums(checksum, part.checksum, part.size);
    if (copy.parts.size() > 1) copy.copied.publication.add_part_draft_ids(part.draft_id);
  }
  if (const Status status = check_copy_checksum(checksum, copy.source.entry); !status.is_ok()) {
    return fail_copy(copy, status.get_error());
  }
  if (copy.parts.size() == 1) copy.copied.publication.set_draft_id(draft.draft_id);
  copy.on_completion(std::move(copy.copied));
}

void FileCopier::fail_copy(Copy& copy, const Error& error) {
  if (std::exchange(copy.has_failed, true)) return;
  // No further piece starts, so the writer of the open part has to be ended.
  if (copy.open_part) {
    FilePiece piece;
    piece.data.set_value(error);
    std::exchange(copy.open_part, nullptr)->push(std::move(piece));
  }
  copy.copied = {};
  copy.on_completion(error);
}

}  // namespace paldera
