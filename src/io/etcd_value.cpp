#include "io/etcd_value.h"

#include "base/buffer.h"
#include "base/checksum.h"

namespace paldera {
namespace {

constexpr char kValueFormat = 1;
constexpr std::string_view kChecksumMarker = "PCRC";
constexpr std::size_t kRandomBytes = 4;
constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kChecksumOffset = 1 + kChecksumMarker.size() + kRandomBytes;
constexpr std::size_t kHeaderBytes = kChecksumOffset + kChecksumBytes;

std::string make_checksum_bytes(std::string_view key, std::string_view value) {
  const Checksum checksum = compute_checksum(as_byte_span(value), compute_checksum(as_byte_span(key)));
  std::string bytes;
  for (std::size_t index = 0; index < kChecksumBytes; ++index) bytes += static_cast<char>(checksum >> (8 * index));
  return bytes;
}

}  // namespace

std::string encode_etcd_value(std::string_view key, std::string_view value, Random& random) {
  std::string stored(1, kValueFormat);
  stored.append(kChecksumMarker).append(random.generate_bytes(kRandomBytes)).append(make_checksum_bytes(key, value));
  return stored.append(value);
}

bool is_etcd_value_damaged(const CoordinatorEntry& stored) {
  const std::string_view bytes = stored.value;
  return bytes.size() >= kHeaderBytes && bytes.front() == kValueFormat &&
         bytes.substr(1).starts_with(kChecksumMarker) &&
         bytes.substr(kChecksumOffset, kChecksumBytes) != make_checksum_bytes(stored.key, bytes.substr(kHeaderBytes));
}

Result<CoordinatorEntry> decode_etcd_value(CoordinatorEntry stored) {
  if (stored.value.size() < kHeaderBytes || stored.value.front() != kValueFormat) {
    return make_error(ErrorCode::kUnsupportedVersion, "the value of etcd key '{}' does not have format {}", stored.key,
                      static_cast<int>(kValueFormat));
  }
  stored.value.erase(0, kHeaderBytes);
  return stored;
}

}  // namespace paldera
