#pragma once

#include <sys/stat.h>

#include "proto/namespace.pb.h"

namespace paldera {

inline bool is_private_directory_mode(mode_t mode) { return (~mode & (S_IXGRP | S_IXOTH)) != 0; }

// For a file that is stored under another path than its writer chose, where the modes of its directories no longer
// protect it.
inline void restrict_to_owner(pb::Attributes& attributes) {
  attributes.set_mode(attributes.has_mode() ? attributes.mode() & ~(S_IRWXG | S_IRWXO) : S_IRUSR | S_IWUSR);
}

}  // namespace paldera
