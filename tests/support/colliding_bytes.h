#pragma once

#include <boost/endian/conversion.hpp>
#include <string>

#include "base/buffer.h"
#include "base/checksum.h"

namespace paldera {

// All results of one size have the same checksum.
inline Buffer append_own_checksum(std::string bytes) {
  const Checksum checksum = boost::endian::native_to_little(compute_checksum(as_byte_span(bytes)));
  return Buffer::copy_from(bytes.append(reinterpret_cast<const char*>(&checksum), sizeof(checksum)));
}

}  // namespace paldera
