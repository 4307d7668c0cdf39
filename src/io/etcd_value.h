#pragma once

#include <string>
#include <string_view>

#include "io/coordinator.h"
#include "io/random.h"

// A value in etcd is one format byte, a token that identifies the call that wrote it, and the caller's bytes. The token
// is a marker, random bytes and a checksum. Earlier versions write only random bytes, and ignore the token of a read.
namespace paldera {

std::string encode_etcd_value(std::string_view key, std::string_view value, Random& random);
// True if the token has a checksum that does not match the key and the value.
bool is_etcd_value_damaged(const CoordinatorEntry& stored);
// Returns `stored` with only the caller's bytes as its value.
Result<CoordinatorEntry> decode_etcd_value(CoordinatorEntry stored);

}  // namespace paldera
