#pragma once

#include "topology/private_mode.h"

// An entry has the mode, owner and group of its directory unless it stores its own.
namespace paldera {

inline pb::Attributes make_default_access() { return make_root_access(ACCESSPERMS & ~(S_IWGRP | S_IWOTH)); }

// `former` and `current` are the effective access of two directories. Whether `file` has another owner, another group
// or more readers in `current`.
inline bool changes_inherited_access(const pb::Attributes& former, const pb::Attributes& current,
                                     const pb::Attributes& file) {
  return (!file.has_user_id() && former.user_id() != current.user_id()) ||
         (!file.has_group_id() && former.group_id() != current.group_id()) ||
         (!file.has_mode() && (current.mode() & ~former.mode() & (S_IRGRP | S_IROTH)) != 0);
}

// Keeps `file` from inheriting the owner and group of another directory than `directory`.
inline void store_inherited_owner(pb::Attributes& file, const pb::Attributes& directory) {
  if (!file.has_user_id() && directory.has_user_id()) file.set_user_id(directory.user_id());
  if (!file.has_group_id() && directory.has_group_id()) file.set_group_id(directory.group_id());
}

}  // namespace paldera
