#pragma once

#include "io/clock.h"
#include "security/principal.h"

namespace paldera {

inline bool has_key_expired(const pb::AccessKey& key, WallTime now) {
  return key.expiry_unix_ns() != 0 && key.expiry_unix_ns() <= to_unix_nanoseconds(now);
}

}  // namespace paldera
