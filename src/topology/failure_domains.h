#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "proto/topology.pb.h"

// The one rule by which chunks, log copies, shard replicas and etcd members are spread over hosts and racks.
namespace paldera {

// The disks that promise 1 lets fail together with a host.
inline constexpr int kPromisedDiskFailureCount = 2;

// A host without a configured rack is a rack of its own.
struct DomainLocation {
  std::uint32_t host_index = 0;
  std::uint32_t rack_index = 0;

  bool operator==(const DomainLocation&) const = default;
};

// How many members of one set a domain may hold, in the order of importance. The defaults permit everything.
struct SpreadLimits {
  int max_per_host = INT16_MAX;
  int max_per_rack = INT16_MAX;
  int preferred_per_host = INT16_MAX;

  bool operator==(const SpreadLimits&) const = default;
};

// In lower case: `configured_host`, or else the host of `address`. Empty for a loopback address, because a local
// cluster counts each server as a host.
std::string get_host_name(const std::string& configured_host, std::string_view address);

// Has no effect if `name` is empty.
void add_to_server_group(google::protobuf::RepeatedPtrField<pb::ServerGroup>& groups, const std::string& name,
                         ServerId server_id);

// The hosts and racks of a cluster map, and the limits that its servers can meet. Evacuating servers do not count
// towards that; servers that are down do, so a failure changes no limit.
class FailureDomains {
 public:
  FailureDomains() = default;
  explicit FailureDomains(const pb::ClusterMap& map);

  bool operator==(const FailureDomains& other) const { return digest_ == other.digest_; }
  // Changes with any location or limit.
  std::uint64_t get_digest() const { return digest_; }
  // False if every server is a rack of its own, so that distinct servers meet every limit.
  bool has_shared_domains() const { return has_shared_domains_; }
  // A server that is not in the map is a rack of its own.
  DomainLocation get_location(ServerId server_id) const;
  std::size_t get_host_count() const { return host_count_; }
  // The servers that are not evacuating, with those of each rack and host as far apart as possible. Without shared
  // domains, this is the order of the map.
  const std::vector<ServerId>& get_interleaved_servers() const { return interleaved_servers_; }

  // For the k+m chunks of a segment: m-2 in a domain, or as few more as the hardware permits. Racks have no limit if
  // one of them would hold more than m.
  const SpreadLimits& get_chunk_limits() const { return chunk_limits_; }
  // The most chunks that a rack can hold of a segment within these limits.
  int get_max_rack_chunk_count() const;
  // For the m+1 copies of a log segment, or replicas of a shard.
  const SpreadLimits& get_copy_limits() const { return copy_limits_; }
  // As few in a domain as the hardware permits, because a takeover or a quorum needs most members.
  SpreadLimits compute_even_limits(int member_count) const { return compute_limits(member_count, 1, member_count); }
  // False if a host must hold more than m-2 chunks of a segment.
  bool has_enough_hosts() const { return has_enough_hosts_; }
  // The chunks of one segment that these distinct servers can take within max_per_host.
  std::size_t count_chunk_slots(std::span<const ServerId> server_ids) const;

 private:
  int count_slots(int max_per_host, int max_per_rack) const;
  SpreadLimits compute_limits(int member_count, int target_limit, int max_useful_rack_limit) const;

  boost::unordered_flat_map<ServerId, DomainLocation> locations_;
  std::vector<std::vector<std::vector<ServerId>>> racks_;  // The servers that are not evacuating, by rack and host.
  std::vector<ServerId> interleaved_servers_;
  SpreadLimits chunk_limits_;
  SpreadLimits copy_limits_;
  std::size_t host_count_ = 0;
  bool has_shared_domains_ = false;
  bool has_enough_hosts_ = true;
  std::uint64_t digest_ = 0;
};

// The largest number of `locations` that have the same value of `domain_index`.
int count_largest_domain(std::span<const DomainLocation> locations, std::uint32_t DomainLocation::* domain_index);

// The members of one set, each on its own server. The crowding of a server says how far a member there exceeds the
// limits: 0 is within them, and lower is better. Moves to a lower crowding end at the best possible spread.
class Spread {
 public:
  // `domains` must outlive this object.
  Spread(const FailureDomains& domains, const SpreadLimits& limits) : domains_(domains), limits_(limits) {}
  template <typename ServerIds>
  Spread(const FailureDomains& domains, const SpreadLimits& limits, const ServerIds& server_ids)
      : Spread(domains, limits) {
    for (const ServerId server_id : server_ids) add_member(server_id);
  }

  void add_member(ServerId server_id);
  // Counts the members other than `server_id` and `replaced_id`.
  int get_crowding(ServerId server_id, ServerId replaced_id = {}) const;
  bool is_crowded() const;
  std::span<const DomainLocation> get_locations() const { return {locations_.data(), locations_.size()}; }

  // Adds the first of the least crowded `candidates`, `count` times, and returns the added servers. They are fewer if
  // the candidates are, or if `enforces_host_limit` and the others would exceed max_per_host.
  std::vector<ServerId> add_best_candidates(std::vector<ServerId> candidates, std::size_t count,
                                            bool enforces_host_limit = false);

 private:
  const FailureDomains& domains_;
  SpreadLimits limits_;
  boost::container::small_vector<ServerId, 16> server_ids_;
  boost::container::small_vector<DomainLocation, 16> locations_;
};

// Of the servers that `members` name by their server_id().
template <typename Members>
Spread make_member_spread(const FailureDomains& domains, const SpreadLimits& limits, const Members& members) {
  Spread spread(domains, limits);
  for (const auto& member : members) spread.add_member(ServerId{member.server_id()});
  return spread;
}

}  // namespace paldera
