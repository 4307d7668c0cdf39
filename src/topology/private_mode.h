#pragma once

#include <sys/stat.h>

#include "proto/namespace.pb.h"

namespace paldera {

inline bool is_private_directory_mode(mode_t mode) { return (~mode & (S_IXGRP | S_IXOTH)) != 0; }

inline bool has_private_mode(const pb::Attributes& directory) {
  return directory.has_mode() && is_private_directory_mode(directory.mode());
}

// Whether `directory` keeps some users from its entries, whom `replacement` may admit.
inline bool loses_restrictions(const pb::Attributes& directory, const pb::Attributes& replacement) {
  return has_private_mode(directory) &&
         (!replacement.has_mode() || (replacement.mode() & ~directory.mode() & (S_IXGRP | S_IXOTH)) != 0 ||
          directory.user_id() != replacement.user_id() || directory.group_id() != replacement.group_id());
}

// The access of an entry is its mode and owner.
inline pb::Attributes get_access_attributes(const pb::Attributes& attributes) {
  pb::Attributes access = attributes;
  access.clear_modification_unix_ns();
  access.clear_access_unix_ns();
  access.clear_extended();
  return access;
}

// For results of get_access_attributes().
inline bool is_same_access(const pb::Attributes& left, const pb::Attributes& right) {
  return left.SerializeAsString() == right.SerializeAsString();
}

inline pb::Attributes make_root_access(mode_t mode) {
  pb::Attributes access;
  access.set_mode(mode);
  access.set_user_id(0);
  access.set_group_id(0);
  return access;
}

// A directory whose access is not recorded may have admitted nobody.
inline pb::Attributes make_unknown_access() { return make_root_access(S_IRWXU); }

// For a file that is stored under another path than its writer chose, where the modes of its directories no longer
// protect it.
inline void restrict_to_owner(pb::Attributes& attributes) {
  attributes.set_mode(attributes.has_mode() ? attributes.mode() & ~(S_IRWXG | S_IRWXO) : S_IRUSR | S_IWUSR);
}

}  // namespace paldera
