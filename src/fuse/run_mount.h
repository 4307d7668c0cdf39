#pragma once

#include <filesystem>

#include "client/client.h"

namespace paldera {

struct MountOptions {
  std::filesystem::path mount_point;
  std::string source_name = "paldera";        // The first column of /proc/mounts.
  std::optional<std::uint64_t> memory_bytes;  // Default: the client's memory budget.
  std::optional<std::size_t> thread_count;    // Default: from the memory and the number of cores.
  // Off by default: it reads up to 1.7 times as fast in calls of 1 MiB, and a tenth as fast in calls of 4 KiB. For
  // hosts whose programs make large calls. See journal/mount-speed.md.
  std::uint64_t min_direct_file_bytes = UINT64_MAX;
  // The owner of the root and of entries that were stored without one. Default: see docs/mount.md.
  std::optional<std::uint32_t> user_id;
  std::optional<std::uint32_t> group_id;
  std::uint32_t umask = 0006;  // Of entries that were stored without owner or mode.
  bool is_private = false;     // Root's mount is otherwise open to every user, within the entries' permissions.
  std::vector<std::string> kernel_options;
};

// Adds a comma-separated list as in fstab.
Status parse_mount_options(std::string_view list, MountOptions& options);

// Mounts the site, calls `on_ready`, and serves until the unmount, SIGINT, SIGTERM or SIGHUP.
Status run_mount(const ClientOptions& client_options, const MountOptions& options,
                 const std::function<void()>& on_ready);

}  // namespace paldera
