#pragma once

#include <string>

#include "proto/namespace.pb.h"

// Tells an entry from every other one that has had its path. See pb::ExpectedEntry.
namespace paldera {

inline pb::ExpectedEntry make_expected_entry(std::string path, const pb::Entry& entry) {
  pb::ExpectedEntry expected;
  expected.set_path(std::move(path));
  pb::EntryIdentity& identity = *expected.mutable_identity();
  if (entry.has_staged()) {
    identity.set_staged_id(entry.staged().staged_id());
    identity.set_inode_number(entry.inode_number());
  } else {
    identity.set_sequence(entry.sequence());
    identity.set_creation_unix_ns(entry.creation_unix_ns());
  }
  return expected;
}

inline bool has_identity(const pb::Entry& entry, const pb::EntryIdentity& identity) {
  if (identity.staged_id() == 0) {
    return !entry.has_staged() && entry.sequence() == identity.sequence() &&
           entry.creation_unix_ns() == identity.creation_unix_ns();
  }
  if (!entry.has_staged()) return identity.staged_version() == 0 && entry.inode_number() == identity.inode_number();
  return entry.staged().staged_id() == identity.staged_id() &&
         (identity.staged_version() == 0 || entry.staged().version() == identity.staged_version());
}

}  // namespace paldera
