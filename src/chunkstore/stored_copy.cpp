#include "chunkstore/stored_copy.h"

#include "base/scope_exit.h"
#include "chunkstore/device_format.h"

namespace paldera {

StoredCopy::StoredCopy(VolumePointer volume, CopyMetadata metadata)
    : volume_(std::move(volume)),
      metadata_(std::move(metadata)),
      identity_checksum_(compute_checksum(get_struct_bytes(metadata_.chunk_id), metadata_.nonce)) {}

std::uint64_t StoredCopy::get_growth_bytes(std::uint64_t size) const {
  return std::max(round_up(get_stored_size_after(size), volume_->get_unit_size()), get_allocated_bytes()) -
         get_allocated_bytes();
}

Result<PreparedWrite> StoredCopy::prepare_append(const Buffer& payload, Checksum checksum,
                                                 std::vector<Checksum> piece_checksums) {
  if (piece_checksums.empty()) piece_checksums = compute_piece_checksums(payload);
  Checksum actual = 0;
  for (std::uint64_t offset = 0; const Checksum piece_checksum : piece_checksums) {
    actual = combine_checksums(actual, piece_checksum, std::min(kChecksumPieceBytes, payload.size() - offset));
    offset += kChecksumPieceBytes;
  }
  if (actual == checksum) return encode_append(payload, piece_checksums);
  return make_error(ErrorCode::kChecksumMismatch, "the payload for chunk {} has checksum {}, expected {}",
                    metadata_.chunk_id, format_checksum(actual), format_checksum(checksum));
}

Task<Status> StoredCopy::complete_append(PreparedWrite write, IoPriority priority) {
  Status status = Error{ErrorCode::kSealed, "cancelled"};
  const ScopeExit publish_outcome([&] {
    if (append_status_.is_ok()) append_status_ = status;
    append_completed_.notify_all();
  });
  const std::uint64_t begin_offset = write.begin_offset;
  const std::uint64_t end_offset = write.end_offset;
  const Status write_status = co_await write_append(std::move(write), priority);
  if (!write_status.is_ok()) co_return status = write_status;

  while (completed_length_ < begin_offset && append_status_.is_ok()) co_await append_completed_.wait();
  CO_RETURN_IF_ERROR(append_status_);
  completed_length_ = end_offset;
  if (volume_->is_flash()) metadata_.length = completed_length_;
  co_return status = Status{};
}

Task<Status> StoredCopy::wait_for_appends() {
  while (completed_length_ < appended_length_ && append_status_.is_ok()) co_await append_completed_.wait();
  CO_RETURN_IF_ERROR(volume_->get_status());
  // On flash the appends before one that found no space are durable, and the length no longer changes.
  co_return volume_->is_flash() && append_status_.has_error(ErrorCode::kFull) ? Status{} : append_status_;
}

void StoredCopy::mark_sealed(std::uint64_t length) {
  // A smaller length comes from metadata that was rolled back, and newer metadata may still return.
  if (metadata_.is_sealed && metadata_.length >= length) return;
  metadata_.is_sealed = true;
  metadata_.is_damaged |= metadata_.length < length;
  metadata_.length = std::min(metadata_.length, length);
  volume_->record_state(metadata_);
}

void StoredCopy::mark_damaged() {
  metadata_.is_damaged = true;
  volume_->record_state(metadata_);
}

// Concurrent reads of consecutive files arrive slightly out of order, so a step may skip or go back by a few reads.
bool StoredCopy::record_client_read(std::uint64_t offset, std::uint64_t length) {
  constexpr std::uint64_t kMaxStepReadCount = 4;
  constexpr std::uint32_t kMinSequentialReadCount = 2;
  const std::uint64_t previous_end = std::exchange(last_read_end_, offset + length);
  const bool is_near = previous_end != 0 && previous_end != last_read_end_ &&
                       std::max(offset, previous_end) - std::min(offset, previous_end) <= kMaxStepReadCount * length;
  sequential_read_count_ = is_near ? std::min(sequential_read_count_ + 1, kMinSequentialReadCount) : 0;
  return sequential_read_count_ == kMinSequentialReadCount;
}

Error StoredCopy::make_damage_error(std::uint64_t offset) const {
  return make_error(ErrorCode::kChecksumMismatch, "chunk {} is damaged at offset={} on device {}", metadata_.chunk_id,
                    offset, volume_->get_device_id());
}

}  // namespace paldera
