#pragma once

#include "s3/call.h"
#include "s3/key_walker.h"
#include "s3/link_resolver.h"

// A key that symbolic links lead from is an alias of their target: an object with equal size, time and MD5. rclone
// moves a file onto such an object by only deleting the file, which ends both. No index leads from a file to its
// links, so the gateway records the alias when it is listed or compared. Likewise s5cmd moves an object onto its own
// key with a copy and a deletion, so the gateway records the copy. These functions do nothing before format 4, and
// nothing for self-copies or for links within a chain before format 5.
//
// Opaque objects do not replace this guard: a move can compare its destination with another key than deletes its
// source.
namespace paldera::s3 {

// Call it before an MD5 is returned for the call's path, from which `trail` led to `target`.
Task<Status> record_alias(const Call& call, const LinkTrail& trail, const Result<pb::Entry>& target);
// Call it before `page` is returned. With options such as --size-only, rclone compares only the listings.
Task<Status> record_listed_aliases(const Call& call, const ListingQuery& query, const ListingPage& page);
// For a client that has asked to delete `alias_path`, and so does not rely on it as a copy. Another client may, so in
// format 5 the alias still refuses the first deletion after each comparison.
Task<Status> remove_alias(const Call& call, std::string alias_path, const LinkTrail& trail,
                          const Result<pb::Entry>& target);
// Call it before a copy of the call's path onto itself succeeds.
Task<Status> record_self_copy(const Call& call);
// kObjectHasAlias or kObjectMovedOntoItself if the deletion of `path` may be a step of a move whose destination depends
// on it, or of a sync whose opaque source does. `is_single_deletion`: the request deletes no other key.
Task<Status> check_deletion(const Call& call, std::string path, bool is_single_deletion);

}  // namespace paldera::s3
