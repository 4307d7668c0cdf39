#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "proto/common.pb.h"

namespace paldera {

// Two keys need no record. Both have the admin grant on "/"; only the first may call the methods for servers.
inline constexpr std::string_view kServerAccessKey = "PALDERASERVER";
inline constexpr std::string_view kAdminAccessKey = "PALDERAADMIN";

inline bool is_built_in_key(std::string_view access_key) {
  return access_key == kServerAccessKey || access_key == kAdminAccessKey;
}

struct Credentials {
  std::string access_key;
  std::string secret_key;
};

// An authenticated caller.
class Principal {
 public:
  Principal() = default;
  explicit Principal(pb::AccessKey key) : key_(std::move(key)) {}

  const pb::AccessKey& get_key() const { return key_; }
  const std::string& get_access_key() const { return key_.access_key(); }
  bool is_server() const { return key_.access_key() == kServerAccessKey; }

  bool has_permission(pb::Permission permission, std::string_view path) const;
  // kPermissionDenied, naming the key, the permission and the path.
  Status check_permission(pb::Permission permission, std::string_view path) const;
  // True if any grant lies at or below `directory`. The key may then see that directory, to reach its grant.
  bool has_grant_within(std::string_view directory) const;
  // True if any grant lies at, above or below `directory`.
  bool has_overlapping_grant(std::string_view directory) const;

 private:
  pb::AccessKey key_;
};

}  // namespace paldera
