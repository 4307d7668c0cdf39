#include "metadata/state/keys.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <bit>

namespace paldera::metadata {

void append_key_part(std::string& key, std::uint64_t value) {
  const int byte_count = static_cast<int>(std::bit_width(value) + 7) / 8;
  key.push_back(static_cast<char>(byte_count));
  for (int index = byte_count - 1; index >= 0; --index) key.push_back(static_cast<char>(value >> (8 * index)));
}

std::uint64_t take_key_integer(std::string_view& key) {
  CHECK(!key.empty());
  const std::size_t byte_count = static_cast<std::uint8_t>(key.front());
  CHECK(byte_count < key.size());
  std::uint64_t value = 0;
  for (const char byte : key.substr(1, byte_count)) value = value << 8 | static_cast<std::uint8_t>(byte);
  key.remove_prefix(1 + byte_count);
  return value;
}

std::string get_prefix_end(std::string_view prefix) {
  std::string end(prefix);
  while (end.back() == '\xff') end.pop_back();  // The table byte ends the loop.
  end.back() = static_cast<char>(static_cast<std::uint8_t>(end.back()) + 1);
  return end;
}

void scan_prefix(const KeyValueReader& store, std::string_view prefix, std::string_view begin,
                 const KeyValueVisitor& visitor) {
  const std::string end = get_prefix_end(prefix);
  if (begin >= end) return;
  store.scan_range(std::max(prefix, begin), end, [&](std::string_view key, std::string_view value) {
    return visitor(key.substr(prefix.size()), value);
  });
}

bool has_key_with_prefix(const KeyValueReader& store, std::string_view prefix) {
  bool is_found = false;
  scan_prefix(store, prefix, {}, [&](std::string_view, std::string_view) {
    is_found = true;
    return false;
  });
  return is_found;
}

bool merge_stored_message(std::string_view bytes, google::protobuf::MessageLite& message) {
  google::protobuf::io::CodedInputStream stream(reinterpret_cast<const std::uint8_t*>(bytes.data()),
                                                static_cast<int>(bytes.size()));
  stream.SetRecursionLimit(2 * google::protobuf::io::CodedInputStream::GetDefaultRecursionLimit());
  return message.MergeFromCodedStream(&stream) && stream.ConsumedEntireMessage();
}

}  // namespace paldera::metadata
