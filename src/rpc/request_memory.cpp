#include "rpc/request_memory.h"

#include "proto/namespace.pb.h"
#include "security/key_ring.h"

namespace paldera {
namespace {

constexpr std::uint64_t kRequestOverheadBytes = 4 * kKiB;

}  // namespace

RequestMemory::RequestMemory(std::uint64_t rpc_memory_bytes)
    : client_messages_(rpc_memory_bytes / 8),
      reader_messages_(rpc_memory_bytes / 64 * 7),
      client_polls_(rpc_memory_bytes / 32 * 3, rpc_memory_bytes / 1024),
      client_payloads_(rpc_memory_bytes / 16),
      server_payloads_(rpc_memory_bytes / 16),
      incomplete_server_messages_(rpc_memory_bytes / 16),
      server_messages_(rpc_memory_bytes / 4, rpc_memory_bytes / 64) {}

std::uint64_t RequestMemory::get_request_bytes(FrameSizes sizes) {
  return sizes.header_size + sizes.payload_size + kRequestOverheadBytes;
}

Semaphore* RequestMemory::choose_reader_memory(FrameSizes sizes) {
  return sizes.payload_size < kLargeFrameBytes ? &reader_messages_ : nullptr;
}

// Pings and commits do not wait behind large appends.
Semaphore* RequestMemory::choose_frame_memory(FrameSizes sizes, bool is_server) {
  if (sizes.payload_size >= kLargeFrameBytes) return is_server ? &server_payloads_ : &client_payloads_;
  if (!is_server) return &client_messages_;
  return sizes.header_size >= kLargeFrameBytes ? &incomplete_server_messages_ : nullptr;
}

Status RequestMemory::admit_request(Reservation& reservation, FrameSizes sizes, std::string_view access_key,
                                    MethodId method_id) {
  const bool is_server = access_key == kServerAccessKey;
  if (!is_server && method_id == get_method_id<pb::ReadEvents>()) {
    reservation.method_permit = client_polls_.try_acquire_permit(access_key, get_request_bytes(sizes));
    if (reservation.method_permit) return {};
    return make_error(ErrorCode::kUnavailable, "the ReadEvents calls of access key {} exceed their share of rpc_memory",
                      access_key);
  }
  if (!is_server || sizes.payload_size >= kLargeFrameBytes) return {};
  const std::string_view owner(reinterpret_cast<const char*>(&method_id), sizeof method_id);
  reservation = {.method_permit = server_messages_.try_acquire_permit(owner, get_request_bytes(sizes))};
  if (reservation.method_permit) return {};
  return make_error(ErrorCode::kUnavailable,
                    "the server is overloaded: the calls of method {:016x} exceed their share of rpc_memory",
                    method_id);
}

}  // namespace paldera
