#include "s3/text_formats.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <ctime>

#include "http/message.h"
#include "s3/errors.h"

namespace paldera::s3 {

UnixSeconds to_unix_seconds(std::int64_t unix_ns) {
  return std::chrono::floor<std::chrono::seconds>(WallTime(Duration(unix_ns)));
}

std::string format_time(UnixSeconds time, const char* format) {
  const std::time_t seconds = time.time_since_epoch().count();
  std::tm fields{};
  gmtime_r(&seconds, &fields);
  std::array<char, 64> text{};
  return {text.data(), std::strftime(text.data(), text.size(), format, &fields)};
}

std::optional<UnixSeconds> parse_time(std::string_view text, const char* format) {
  const std::string terminated(text);
  std::tm fields{};
  if (strptime(terminated.c_str(), format, &fields) != terminated.c_str() + terminated.size()) return std::nullopt;
  return UnixSeconds(std::chrono::seconds(timegm(&fields)));
}

std::vector<std::string> split_list(std::string_view text, char separator) {
  std::vector<std::string> parts;
  if (!text.empty()) boost::split(parts, text, [&](char byte) { return byte == separator; });
  for (std::string& part : parts) boost::trim(part);
  return parts;
}

std::string replace_invalid_utf8(std::string_view bytes) {
  namespace utf = boost::locale::utf;
  std::string text;
  for (const char* next = bytes.begin(); next != bytes.end();) {
    const char* const first = next;
    const utf::code_point code_point = utf::utf_traits<char>::decode(next, bytes.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) {
      text += "\uFFFD";
      next = first + 1;
    } else {
      text.append(first, next);
    }
  }
  return text;
}

std::string format_entity_tag(EntityTag tag) {
  const std::string suffix = tag.version == 0 ? "" : fmt::format("-{}", tag.version);
  return fmt::format("\"{}-{}{}\"", format_checksum(tag.checksum), tag.size, suffix);
}

std::optional<EntityTag> parse_entity_tag(std::string_view text) {
  if (text.size() >= 2 && text.starts_with('"') && text.ends_with('"')) text = text.substr(1, text.size() - 2);
  EntityTag tag;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), tag.checksum, 16);
  if (error != std::errc{} || end == text.end() || *end != '-') return std::nullopt;
  const std::string_view numbers(end + 1, text.end());
  const std::size_t hyphen = numbers.find('-');
  const std::optional<std::uint64_t> size = http::parse_unsigned(numbers.substr(0, hyphen));
  const auto version = http::parse_unsigned(hyphen == std::string_view::npos ? "0" : numbers.substr(hyphen + 1));
  if (!size || !version) return std::nullopt;
  tag.size = *size;
  tag.version = *version;
  return tag;
}

bool matches_entity_tag(std::string_view list, EntityTag tag) {
  return std::ranges::any_of(split_list(list, ','),
                             [&](const std::string& item) { return item == "*" || parse_entity_tag(item) == tag; });
}

Result<std::optional<ByteRange>> parse_range(std::string_view text, std::uint64_t file_size) {
  constexpr std::string_view kUnit = "bytes=";
  const std::size_t hyphen = text.find('-');
  if (!text.starts_with(kUnit) || hyphen == std::string_view::npos) return std::nullopt;
  const std::string_view first_text = text.substr(kUnit.size(), hyphen - kUnit.size());
  const std::string_view last_text = text.substr(hyphen + 1);
  const std::optional<std::uint64_t> first = http::parse_unsigned(first_text);
  const std::optional<std::uint64_t> last = http::parse_unsigned(last_text);
  ByteRange range;
  if (first_text.empty() && last) {
    range = {file_size - std::min(*last, file_size), std::min(*last, file_size)};
  } else if (!first || (!last_text.empty() && (!last || *last < *first))) {
    return std::nullopt;
  } else if (*first < file_size) {
    range = {*first, std::min(last.value_or(file_size), file_size - 1) - *first + 1};
  }
  if (range.size == 0) return make_error(kInvalidRange, "{} lies outside the object of {} bytes", text, file_size);
  return range;
}

}  // namespace paldera::s3
