#include "fuse/kernel_reply.h"

#include <linux/fuse.h>
#include <unistd.h>

#include <cerrno>
#include <climits>
#include <cstring>
#include <string>

#include "base/log.h"

namespace paldera::mount {
namespace {

ssize_t write_pieces(int descriptor, std::span<const iovec> pieces) {
  if (pieces.size() <= IOV_MAX) return writev(descriptor, pieces.data(), static_cast<int>(pieces.size()));
  std::string message;
  for (const iovec& piece : pieces) message.append(static_cast<const char*>(piece.iov_base), piece.iov_len);
  return write(descriptor, message.data(), message.size());
}

}  // namespace

ssize_t write_kernel_message(int descriptor, std::span<const iovec> pieces) {
  const ssize_t result = write_pieces(descriptor, pieces);
  const int error_number = errno;
  const std::uint64_t request_id = static_cast<const fuse_out_header*>(pieces.front().iov_base)->unique;
  // A notification has no request. After these two errors the request, or the connection, no longer exists.
  if (result >= 0 || request_id == 0 || error_number == ENOENT || error_number == ENODEV) return result;
  log_error("the kernel refused the reply to request {}, which fails with EIO: {}", request_id,
            std::strerror(error_number));
  const fuse_out_header failure{.len = sizeof failure, .error = -EIO, .unique = request_id};
  static_cast<void>(write(descriptor, &failure, sizeof failure));
  errno = error_number;
  return result;
}

}  // namespace paldera::mount
