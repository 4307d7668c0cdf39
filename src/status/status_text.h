#pragma once

#include <optional>
#include <string>
#include <vector>

#include "proto/admin.pb.h"

// The wording that the command line, the status page and the health findings share.
namespace paldera {

// Rounds to a unit that suits the magnitude: "90 s", "5 min", "2.5 h" or "12 days".
std::string format_seconds(double seconds);
// "12 ms" or "1.5 s".
std::string format_latency(double seconds);

// A sum over the shards. While some of them do not answer, 0 would wrongly say that nothing is left.
std::optional<std::uint64_t> get_shard_total(const pb::SiteStatus& status, std::uint64_t total);
std::string format_shard_total(const pb::SiteStatus& status, std::uint64_t byte_count);

// The device's path, or its tier and its position in the configuration if the path is hidden.
std::string get_device_label(const pb::ServerStatus& server, const pb::DeviceStatus& device);
std::string format_held_back_dataset(const pb::HeldBackDataset& dataset);

// For example "any host and 3 disks; any rack and 2 disks".
std::string describe_survival(const pb::DomainStatus& domains);
std::string describe_stalls(const pb::StallSummary& stalls);
std::string describe_staged_files(const pb::SiteStatus& status);
std::string describe_peer_outage(const pb::SiteStatus& status);
// For a replica site, which knows the backlog only from the primary's last answer.
std::string describe_peer_backlog(const pb::SiteStatus& status);
// The progress of the rebuild, what it waits for, and its end.
std::vector<std::string> describe_rebuild(const pb::SiteStatus& status, const pb::SiteSettings& settings);

}  // namespace paldera
