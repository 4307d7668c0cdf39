#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/checksum.h"
#include "base/units.h"

// The formats of single values in S3 headers and documents.
namespace paldera::s3 {

// Formats for strftime(), in UTC.
inline constexpr const char* kSignatureTimeFormat = "%Y%m%dT%H%M%SZ";
inline constexpr const char* kHttpTimeFormat = "%a, %d %b %Y %H:%M:%S GMT";
inline constexpr const char* kXmlTimeFormat = "%Y-%m-%dT%H:%M:%S.000Z";

using UnixSeconds = std::chrono::sys_seconds;

UnixSeconds to_unix_seconds(std::int64_t unix_ns);
std::string format_time(UnixSeconds time, const char* format);
std::optional<UnixSeconds> parse_time(std::string_view text, const char* format);

// The parts between the separators, without the spaces around them. None for empty text.
std::vector<std::string> split_list(std::string_view text, char separator);
// Replaces each byte that is not part of a valid UTF-8 sequence by U+FFFD.
std::string replace_invalid_utf8(std::string_view bytes);

// An entity tag is "<CRC-64>-<size>[-<version>]" in quotes. The hyphen tells clients that it is not an MD5 hash.
struct EntityTag {
  Checksum checksum = 0;
  std::uint64_t size = 0;
  std::uint64_t version = 0;  // Tells files of equal size and checksum apart. 0: none.

  bool operator==(const EntityTag&) const = default;
};

std::string format_entity_tag(EntityTag tag);
// The quotes are optional.
std::optional<EntityTag> parse_entity_tag(std::string_view text);
// `list` is the value of If-Match or If-None-Match.
bool matches_entity_tag(std::string_view list, EntityTag tag);

struct ByteRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;

  bool operator==(const ByteRange&) const = default;
};

// Parses a Range field and clamps it to the file. No value if HTTP says to ignore the field; kInvalidRange if the
// range contains no byte of the file.
Result<std::optional<ByteRange>> parse_range(std::string_view text, std::uint64_t file_size);

}  // namespace paldera::s3
