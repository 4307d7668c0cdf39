#include "fuse/request.h"

#include <cerrno>
#include <cstring>

#include "base/log.h"
#include "fuse/pending_reads.h"

namespace paldera::mount {

int get_error_number(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return EINVAL;
    case ErrorCode::kNotFound:
      return ENOENT;
    case ErrorCode::kAlreadyExists:
    case ErrorCode::kDatasetFinished:
      return EPERM;
    case ErrorCode::kNotDirectory:
      return ENOTDIR;
    case ErrorCode::kIsDirectory:
      return EISDIR;
    case ErrorCode::kNotEmpty:
      return ENOTEMPTY;
    case ErrorCode::kCrossDataset:
      return EXDEV;
    case ErrorCode::kUnauthenticated:
    case ErrorCode::kPermissionDenied:
      return EACCES;
    case ErrorCode::kReadOnlySite:
      return EROFS;
    case ErrorCode::kFull:
      return ENOSPC;
    case ErrorCode::kNotReplicated:
      return EREMOTE;
    case ErrorCode::kPrimaryUnreachable:
      return EHOSTUNREACH;
    case ErrorCode::kNameNotReleased:
    case ErrorCode::kConflict:
      return EBUSY;
    case ErrorCode::kExpired:
      return ESTALE;
    case ErrorCode::kLimitExceeded:
      return ENAMETOOLONG;
    default:
      return EIO;
  }
}

void Request::set_pending_read(PendingReads& reads, std::uint64_t read_id) {
  pending_reads_ = &reads;
  read_id_ = read_id;
}

bool Request::claim_reply() const { return pending_reads_ == nullptr || pending_reads_->end_read(read_id_); }

void Request::reply_error_number(int error_number) const {
  if (claim_reply()) fuse_reply_err(handle_, error_number);
}

void Request::reply_data(std::span<const iovec> pieces) const {
  if (claim_reply()) fuse_reply_iov(handle_, pieces.data(), static_cast<int>(pieces.size()));
}

void Request::refuse_operation(int error_number, std::string_view path, std::string_view reason) const {
  log_warning("{} {}: {}: {}", operation_, path, strerrorname_np(error_number), reason);
  reply_error_number(error_number);
}

void Request::reply_status(const Status& status, std::string_view path) const {
  if (status.is_ok()) return reply_error_number(0);
  const int error_number = get_error_number(status.get_error().code);
  if (error_number == ENOENT || error_number == EREMOTE) return reply_error_number(error_number);
  refuse_operation(error_number, path, status.get_error().message);
}

}  // namespace paldera::mount
