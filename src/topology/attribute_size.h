#pragma once

#include "base/format_version.h"
#include "proto/namespace.pb.h"

namespace paldera {

// The size that the limit of an entry's attributes applies to. A finish, a recovery and a merge add a time, a mode or
// an owner to attributes that were accepted, so those do not count.
inline std::size_t count_attribute_bytes(const pb::Attributes& attributes,
                                         std::uint32_t format_version = kProgramFormatVersion) {
  if (!limits_only_extended_attributes(format_version)) return attributes.ByteSizeLong();
  if (attributes.extended().empty()) return 0;
  pb::Attributes extended;
  *extended.mutable_extended() = attributes.extended();
  return extended.ByteSizeLong();
}

}  // namespace paldera
