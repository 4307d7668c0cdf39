#include "s3/key_encoding.h"

#include <boost/locale/utf.hpp>
#include <iterator>

namespace paldera::s3 {
namespace {

namespace utf = boost::locale::utf;

// Letters of Linear A. `s5cmd sync` cannot request a key with characters that are not printable.
constexpr utf::code_point kFirstEscape = 0x10600;

struct Character {
  utf::code_point code_point = utf::illegal;
  std::string_view bytes;
};

// Removes the first character from `text`, or the first byte of an invalid sequence.
Character take_character(std::string_view& text) {
  const char* end = text.begin();
  const utf::code_point code_point = utf::utf_traits<char>::decode(end, text.end());
  const bool is_valid = code_point != utf::illegal && code_point != utf::incomplete;
  const Character character{is_valid ? code_point : utf::illegal, {text.begin(), is_valid ? end : text.begin() + 1}};
  text.remove_prefix(character.bytes.size());
  return character;
}

bool is_escape(utf::code_point code_point) { return code_point >= kFirstEscape && code_point <= kFirstEscape + 0xFF; }

// No name contains NUL.
bool is_forbidden_in_xml(utf::code_point code_point) {
  if (code_point == 0 || code_point == '\t' || code_point == '\n' || code_point == '\r') return false;
  return code_point < ' ' || code_point == 0xFFFE || code_point == 0xFFFF;
}

}  // namespace

std::string encode_key(std::string_view name, KeyFormat format) {
  std::string key;
  while (!name.empty()) {
    const auto [code_point, bytes] = take_character(name);
    if (code_point == utf::illegal || is_escape(code_point) ||
        (format == KeyFormat::kXml && is_forbidden_in_xml(code_point))) {
      for (const char byte : bytes) {
        utf::utf_traits<char>::encode(kFirstEscape + static_cast<unsigned char>(byte), std::back_inserter(key));
      }
    } else {
      key += bytes;
    }
  }
  return key;
}

Result<std::string> decode_key(std::string_view key) {
  std::string name;
  for (std::string_view rest = key; !rest.empty();) {
    const auto [code_point, bytes] = take_character(rest);
    if (is_escape(code_point)) {
      name += static_cast<char>(code_point - kFirstEscape);
    } else {
      name += bytes;
    }
  }
  if (name == key || encode_key(name, KeyFormat::kUrl) == key || encode_key(name, KeyFormat::kXml) == key) return name;
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' has a character from U+10600 to U+106FF that is not the escape of a listed key", key);
}

Status check_key_is_writable(std::string_view key) {
  for (std::string_view rest = key; !rest.empty();) {
    if (!is_escape(take_character(rest).code_point)) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "the key '{}' has an escape from U+10600 to U+106FF, so it is read-only; use `paldera put`, "
                      "`paldera rm` or a mount",
                      key);
  }
  return {};
}

}  // namespace paldera::s3
