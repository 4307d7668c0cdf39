#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <span>

namespace paldera::mount {

// Writes one message, which starts with a fuse_out_header, in any number of pieces. If the kernel does not accept a
// reply, its request is answered with EIO, because the caller would otherwise wait for ever. Returns as writev().
ssize_t write_kernel_message(int descriptor, std::span<const iovec> pieces);

}  // namespace paldera::mount
