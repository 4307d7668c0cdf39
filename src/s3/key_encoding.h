#pragma once

#include <string>
#include <string_view>

#include "base/result.h"

// A name in the store is any sequence of bytes, and an S3 key is UTF-8. A key has the escape U+10600 + b for each byte
// b of an invalid sequence, or of a character in that range, so that every listed key leads back to its entry.
namespace paldera::s3 {

enum class KeyFormat {
  kUrl,  // Percent-encoding follows, which preserves all characters.
  kXml,  // The characters that XML 1.0 forbids are escaped too.
};

std::string encode_key(std::string_view name, KeyFormat format);
// Text without escapes stands for itself. kInvalidArgument for escapes that encode_key() does not produce.
Result<std::string> decode_key(std::string_view key);
// kInvalidArgument if `key` has an escape. A sync does not match such a key with the name in its source, and would
// delete the entry.
Status check_key_is_writable(std::string_view key);

}  // namespace paldera::s3
