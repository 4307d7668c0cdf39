#include "devcluster/cluster_plan.h"

#include <sched.h>

#include <algorithm>
#include <bit>
#include <nlohmann/json.hpp>
#include <sstream>

#include "server/host_files.h"

namespace paldera {
namespace {

constexpr int kOptionsFormat = 1;
constexpr std::uint64_t kMinDeviceBytes = 32 * kMiB;
constexpr std::uint64_t kMaxDeviceBytes = 64 * kTiB;
constexpr std::uint32_t kMaxServerCount = 1000;
constexpr std::uint32_t kMaxDisksPerServer = 128;
constexpr std::uint64_t kMinRateBytesPerSecond = 10'000;

constexpr std::uint64_t kMinChunksPerDevice = 64;
// A disk drains one chunk at a time, so every disk is busy only if chunks are small for its rate.
constexpr std::uint64_t kMaxDrainSecondsPerChunk = 20;
constexpr std::uint64_t kBacklogSeconds = 8 * 3600;
constexpr std::uint64_t kCampusWanBytesPerSecond = 25'000'000'000;

// Calls `visitor` with the command-line name and the member pointer of every option.
void visit_options(const auto& visitor) {
  visitor("profile", &ClusterOptions::profile);
  visitor("sites", &ClusterOptions::site_count);
  visitor("servers", &ClusterOptions::server_count);
  visitor("racks", &ClusterOptions::rack_count);
  visitor("disks-per-server", &ClusterOptions::disks_per_server);
  visitor("code", &ClusterOptions::erasure_code);
  visitor("flash-size", &ClusterOptions::flash_size_bytes);
  visitor("disk-size", &ClusterOptions::disk_size_bytes);
  visitor("tls", &ClusterOptions::use_tls);
  visitor("drain-rate", &ClusterOptions::drain_rate_bytes_per_second);
  visitor("wan-rate", &ClusterOptions::wan_rate_bytes_per_second);
  visitor("backlog-limit", &ClusterOptions::backlog_limit_bytes);
  visitor("shards", &ClusterOptions::shard_count);
  visitor("failure-timeout", &ClusterOptions::failure_timeout);
  visitor("repair-grace", &ClusterOptions::repair_grace);
  visitor("scrub-period", &ClusterOptions::scrub_period);
  visitor("retention", &ClusterOptions::retention);
}

template <typename T>
nlohmann::json convert_to_json(const T& value) {
  if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:f}s", to_seconds(value));
  } else {
    return value;
  }
}

template <typename T>
void assign_from_json(const nlohmann::json& value, std::optional<T>& target) {
  if constexpr (std::is_same_v<T, Duration>) {
    target = from_seconds(std::stod(value.get<std::string>()));
    target = std::chrono::round<std::chrono::microseconds>(*target);
  } else {
    target = value.get<T>();
  }
}

ClusterOptions get_small_profile() {
  return {.profile = "small",
          .site_count = 2,
          .server_count = 16,
          .rack_count = 0,
          .disks_per_server = 4,
          .erasure_code = "10+4",
          .flash_size_bytes = 4 * kGiB,
          .disk_size_bytes = 16 * kGiB,
          .use_tls = false,
          .drain_rate_bytes_per_second = 0,
          .wan_rate_bytes_per_second = 0,
          .shard_count = 16,
          .repair_grace = 60s,
          .scrub_period = std::chrono::days(14),
          .retention = std::chrono::days(7)};
}

// The campus with rates and capacities divided by 1000.
ClusterOptions get_campus_profile() {
  ClusterOptions profile = get_small_profile();
  profile.profile = "campus";
  profile.server_count = 40;
  profile.disks_per_server = 24;
  profile.flash_size_bytes = 544 * kMiB;  // 24 GB of user data at 10+4 on 80 devices, and a quarter in reserve.
  profile.disk_size_bytes = 16'000'000'000;
  profile.drain_rate_bytes_per_second = 28'000'000;
  profile.wan_rate_bytes_per_second = kCampusWanBytesPerSecond / 1000;
  profile.shard_count = 256;
  profile.repair_grace = 5min;
  return profile;
}

Status check_range(std::string_view option, std::uint64_t value, std::uint64_t minimum, std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return {};
  return make_error(ErrorCode::kInvalidArgument, "--{} is {}: expected {} to {}", option, value, minimum, maximum);
}

Status check_device_size(std::string_view option, std::uint64_t size_bytes) {
  if (size_bytes >= kMinDeviceBytes && size_bytes <= kMaxDeviceBytes) return {};
  return make_error(ErrorCode::kInvalidArgument, "--{} is {} bytes: expected 32MiB to 64TiB", option, size_bytes);
}

Status check_rate(std::string_view option, std::uint64_t bytes_per_second) {
  if (bytes_per_second == 0 || bytes_per_second >= kMinRateBytesPerSecond) return {};
  return make_error(ErrorCode::kInvalidArgument, "--{} is {} B/s: expected at least 10kB/s, or 0B/s for no limit",
                    option, bytes_per_second);
}

std::uint64_t choose_chunk_size(const ClusterOptions& options, const DiskModel& disk_model) {
  std::uint64_t limit = std::min(*options.flash_size_bytes, *options.disk_size_bytes) / kMinChunksPerDevice;
  if (disk_model.drain_bytes_per_second != 0) {
    limit = std::min(limit, disk_model.drain_bytes_per_second * kMaxDrainSecondsPerChunk);
  }
  return std::clamp(std::bit_floor(limit), 256 * kKiB, 256 * kMiB);
}

}  // namespace

Result<ClusterOptions> resolve_cluster_options(ClusterOptions options, std::uint32_t core_count) {
  const std::string profile_name = options.profile.value_or("small");
  if (profile_name != "small" && profile_name != "campus") {
    return make_error(ErrorCode::kInvalidArgument, "unknown profile '{}': expected small or campus", profile_name);
  }
  const ClusterOptions profile = profile_name == "small" ? get_small_profile() : get_campus_profile();
  visit_options([&](const char*, auto field) {
    if (!(options.*field)) options.*field = profile.*field;
  });
  RETURN_IF_ERROR(check_range("sites", *options.site_count, 1, 2));
  RETURN_IF_ERROR(check_range("servers", *options.server_count, 1, kMaxServerCount));
  RETURN_IF_ERROR(check_range("racks", *options.rack_count, 0, *options.server_count));
  RETURN_IF_ERROR(check_range("disks-per-server", *options.disks_per_server, 1, kMaxDisksPerServer));
  RETURN_IF_ERROR(check_device_size("flash-size", *options.flash_size_bytes));
  RETURN_IF_ERROR(check_device_size("disk-size", *options.disk_size_bytes));
  RETURN_IF_ERROR(check_rate("drain-rate", *options.drain_rate_bytes_per_second));
  RETURN_IF_ERROR(check_rate("wan-rate", *options.wan_rate_bytes_per_second));

  if (!options.backlog_limit_bytes) {
    const std::uint64_t wan_rate = *options.wan_rate_bytes_per_second;
    options.backlog_limit_bytes =
        kBacklogSeconds * (wan_rate != 0 ? std::min(wan_rate, kCampusWanBytesPerSecond) : kCampusWanBytesPerSecond);
  }
  if (!options.failure_timeout) {
    // A server waits for a core in proportion to the number of servers that share it.
    const std::uint32_t servers_per_core = divide_rounding_up(*options.site_count * *options.server_count, core_count);
    options.failure_timeout = std::clamp<Duration>(125ms * servers_per_core, 500ms, 4s);
    if (core_count <= 2) options.failure_timeout = std::max<Duration>(*options.failure_timeout, 2s);
  }
  return options;
}

Result<SiteConfig> make_site_template(const ClusterOptions& resolved) {
  SiteConfig site;
  pb::SiteSettings& settings = site.settings;
  RETURN_IF_ERROR(parse_erasure_code(*resolved.erasure_code, settings));
  const double raw_drain_rate = static_cast<double>(*resolved.drain_rate_bytes_per_second) *
                                (settings.data_chunk_count() + settings.parity_chunk_count()) /
                                settings.data_chunk_count();
  site.disk_model.drain_bytes_per_second =
      static_cast<std::uint64_t>(std::ceil(raw_drain_rate / *resolved.server_count / *resolved.disks_per_server));
  if (resolved.profile == "campus") {
    site.disk_model.seek_time = 8ms;
    // A disk transfers 200 MB/s for 41 MB/s of sustained writes, whatever the scale.
    site.disk_model.transfer_bytes_per_second = site.disk_model.drain_bytes_per_second * 200 / 41;
  }
  settings.set_shard_count(*resolved.shard_count);
  settings.set_chunk_size_bytes(choose_chunk_size(resolved, site.disk_model));
  settings.set_backlog_limit_bytes(*resolved.backlog_limit_bytes);
  settings.set_failure_timeout_ns(resolved.failure_timeout->count());
  settings.set_repair_grace_ns(resolved.repair_grace->count());
  settings.set_retention_ns(resolved.retention->count());
  if (*resolved.wan_rate_bytes_per_second != 0)
    site.redirect_bytes_per_second = *resolved.wan_rate_bytes_per_second / 4;
  site.scrub_period = *resolved.scrub_period;
  site.etcd_replacement_delay = std::clamp<Duration>(*resolved.repair_grace, 10 * *resolved.failure_timeout, 10min);
  return site;
}

std::string serialize_cluster_options(const ClusterOptions& resolved) {
  nlohmann::json document{{"format", kOptionsFormat}};
  visit_options([&](const char* name, auto field) { document[name] = convert_to_json(*(resolved.*field)); });
  return document.dump(2) + "\n";
}

Result<ClusterOptions> parse_cluster_options(const std::string& text) {
  try {
    nlohmann::json document = nlohmann::json::parse(text);
    if (document.at("format") != kOptionsFormat) {
      return make_error(ErrorCode::kUnsupportedVersion, "format is {}: expected {}", document["format"].dump(),
                        kOptionsFormat);
    }
    document.emplace("racks", 0);  // Release 0.1.0 did not write it.
    ClusterOptions options;
    visit_options([&](const char* name, auto field) { assign_from_json(document.at(name), options.*field); });
    return options;
  } catch (const std::exception& exception) {
    return Error{ErrorCode::kInvalidArgument, exception.what()};
  }
}

Status check_options_match(const ClusterOptions& requested, const ClusterOptions& stored) {
  Status status;
  visit_options([&](const char* name, auto field) {
    if (!status.is_ok() || !(requested.*field)) return;
    const std::string requested_text = convert_to_json(*(requested.*field)).dump();
    const std::string stored_text = convert_to_json(*(stored.*field)).dump();
    if (requested_text == stored_text) return;
    status = make_error(ErrorCode::kInvalidArgument, "--{} is {}, but the cluster was created with {}", name,
                        requested_text, stored_text);
  });
  return status;
}

}  // namespace paldera
