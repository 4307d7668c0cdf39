#include "server/state_identity.h"

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <optional>

#include "base/buffer.h"
#include "base/checksum.h"
#include "base/log.h"
#include "server/host_files.h"

namespace paldera {
namespace {

constexpr const char* kMarkName = "site-identity";
constexpr std::size_t kNumberLineBytes = 17;

struct Mark {
  std::string owner;
  std::uint64_t site_id = 0;
};

std::string encode_mark(const Mark& mark) {
  const std::string body = fmt::format("{}\n{:016x}\n", mark.owner, mark.site_id);
  return fmt::format("{}{:016x}\n", body, compute_checksum(as_byte_span(body)));
}

// A damaged mark proves nothing, and counts as absent.
std::optional<Mark> decode_mark(const std::string& text) {
  if (text.size() <= 2 * kNumberLineBytes) return std::nullopt;
  const std::size_t site_id_offset = text.size() - 2 * kNumberLineBytes;
  Mark mark{.owner = text.substr(0, site_id_offset - 1)};
  std::from_chars(text.data() + site_id_offset, text.data() + text.size(), mark.site_id, 16);
  return encode_mark(mark) == text ? std::optional(mark) : std::nullopt;
}

}  // namespace

StateIdentity::StateIdentity(std::filesystem::path state_directory, const pb::SiteSettings& settings)
    : state_directory_(std::move(state_directory)),
      owner_(fmt::format("site {} of cluster {}", settings.site_name(), settings.cluster_id())) {}

void StateIdentity::confirm_site_id(std::uint64_t site_id) {
  site_id_ = site_id;
  is_confirmed_ = true;
}

Status StateIdentity::claim_directory(const std::filesystem::path& directory) {
  const Result<std::string> text = read_host_file(directory / kMarkName);
  const std::optional<Mark> stored = text.is_ok() ? decode_mark(*text) : std::nullopt;
  if (stored && stored->owner != owner_) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} belongs to {}, not to {}; correct the configuration, or give the server its own state_directory",
        directory.string(), stored->owner, owner_);
  }
  std::uint64_t site_id = 0;
  site_id_.compare_exchange_strong(site_id, stored ? stored->site_id : 0);
  site_id = site_id_;
  if (stored && stored->site_id == site_id) return {};
  if (stored && stored->site_id != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} belongs to another installation of {}: it has site_id={:016x}, expected {:016x}; give the "
                      "server its own or an empty state_directory",
                      directory.string(), owner_, stored->site_id, site_id);
  }
  if (!is_confirmed_ || (!is_store_verified_ && directory.filename() == "metadata")) return {};
  // The users of the directory report that it is full or has failed.
  const Status status =
      replace_host_file(directory / kMarkName, encode_mark({owner_, site_id}), FileAccess::kOwnerOnly);
  if (!status.is_ok()) log_debug("{}", status.get_error().message);
  return {};
}

Status StateIdentity::claim_all_directories() {
  RETURN_IF_ERROR(claim_directory(state_directory_ / "metadata"));
  return claim_directory(state_directory_ / "etcd");
}

bool StateIdentity::is_store_marked() const { return is_existing_path(state_directory_ / "metadata" / kMarkName); }

Status StateIdentity::set_unmarked_store_aside() const {
  const std::filesystem::path directory = state_directory_ / "metadata";
  const std::filesystem::path target = state_directory_ / "metadata.set-aside";
  if (!is_existing_path(directory / "CURRENT") || is_store_marked() || is_existing_path(target)) return {};
  if (std::rename(directory.c_str(), target.c_str()) != 0) return make_errno_error("rename", directory);
  log_warning("the metadata store was renamed to {}, because neither it nor a device names its site", target.string());
  return {};
}

bool names_only_foreign_devices(std::span<const pb::ShardLogRecord> records, ServerId server_id,
                                std::span<const pb::DeviceInfo> devices) {
  if (std::ranges::any_of(devices, &pb::DeviceInfo::is_failed)) return false;
  bool has_foreign_device = false;
  for (const pb::ShardLogRecord& record : records) {
    for (const pb::LogSegment& segment : record.chain()) {
      for (const pb::LogChunk& chunk : segment.chunks()) {
        if (ServerId{chunk.server_id()} != server_id) continue;
        if (std::ranges::count(devices, chunk.device_id(), &pb::DeviceInfo::device_id) > 0) return false;
        has_foreign_device = true;
      }
    }
  }
  return has_foreign_device;
}

bool names_no_device_of_map(std::span<const pb::ShardLogRecord> records, const pb::ClusterMap& map) {
  bool has_foreign_device = false;
  for (const pb::ShardLogRecord& record : records) {
    for (const pb::LogSegment& segment : record.chain()) {
      for (const pb::LogChunk& chunk : segment.chunks()) {
        const auto server = std::ranges::find(map.servers(), chunk.server_id(), &pb::ServerInfo::server_id);
        // A shard of a new site can start before the manager has stored the devices.
        if (server != map.servers().end() &&
            (server->devices().empty() ||
             std::ranges::count(server->devices(), chunk.device_id(), &pb::DeviceInfo::device_id) > 0)) {
          return false;
        }
        has_foreign_device = true;
      }
    }
  }
  return has_foreign_device;
}

}  // namespace paldera
