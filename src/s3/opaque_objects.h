#pragma once

#include "s3/link_resolver.h"

// S3 clients take an object that a symbolic link leads to for an independent copy, and then delete or replace what it
// depends on. So such an object is opaque to a key that can do that, and a link that cannot be followed is opaque to
// every key. An opaque object is listed and answers HEAD, as an old object that equals no other, and cannot be read.
namespace paldera::s3 {

// Older than every file, so that no client skips an upload in its favour.
inline constexpr UnixSeconds kOpaqueTime{};

// Succeeds unless the key that `trail` led to `target` is opaque to `principal`. That is the case if it may delete the
// target or an entry below it, replace a staged target, or write or delete a link of the trail after the first.
Status check_linked_target(const Principal& principal, const LinkTrail& trail, const pb::Entry& target);
// For the outcome of that check, or of the resolution of a link.
bool is_opaque_error(const Status& status);
// Derives from the object's own `path`. The size is 1 to 4,096 bytes above that of a readable `target`, or above 0.
EntityTag compute_opaque_tag(const Principal& principal, std::string_view path, const Result<pb::Entry>& target);

}  // namespace paldera::s3
