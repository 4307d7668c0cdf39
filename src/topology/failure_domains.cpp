#include "topology/failure_domains.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/case_conv.hpp>
#include <map>

#include "base/buffer.h"
#include "base/checksum.h"
#include "io/host_and_port.h"

namespace paldera {
namespace {

// Exceeds any count of members, so a limit outweighs all less important ones.
constexpr int kCrowdingBase = 64;
constexpr std::uint32_t kUnknownServerIndexBase = 1U << 31;

std::map<ServerId, std::string> index_group_names(const google::protobuf::RepeatedPtrField<pb::ServerGroup>& groups) {
  std::map<ServerId, std::string> names;
  for (const pb::ServerGroup& group : groups) {
    for (const std::uint32_t server_id : group.server_ids()) names[ServerId{server_id}] = group.name();
  }
  return names;
}

// Numbers domains in the order of their first use. An empty name always gets a new index.
class DomainNumbering {
 public:
  std::uint32_t assign_index(const std::string& name) {
    if (name.empty()) return count_++;
    const auto [entry, is_new] = indexes_.try_emplace(name, count_);
    return is_new ? count_++ : entry->second;
  }

 private:
  std::map<std::string, std::uint32_t> indexes_;
  std::uint32_t count_ = 0;
};

// Spaces the servers of each group evenly over the result.
std::vector<ServerId> interleave_groups(const std::vector<std::vector<ServerId>>& groups) {
  std::multimap<double, ServerId> positions;
  for (const std::vector<ServerId>& group : groups) {
    for (std::size_t index = 0; index < group.size(); ++index) {
      positions.emplace((static_cast<double>(index) + 0.5) / static_cast<double>(group.size()), group[index]);
    }
  }
  std::vector<ServerId> server_ids;
  for (const auto& [position, server_id] : positions) server_ids.push_back(server_id);
  return server_ids;
}

int count_rack_slots(const std::vector<std::vector<ServerId>>& hosts, int max_per_host, int max_per_rack) {
  int slot_count = 0;
  for (const auto& servers : hosts) slot_count += std::min(max_per_host, static_cast<int>(servers.size()));
  return std::min(max_per_rack, slot_count);
}

}  // namespace

std::string get_host_name(const std::string& configured_host, std::string_view address) {
  if (!configured_host.empty()) return boost::algorithm::to_lower_copy(configured_host);
  const Result<HostAndPort> parsed = parse_host_and_port(address);
  const std::string host = parsed.is_ok() ? boost::algorithm::to_lower_copy(parsed->host) : "";
  return is_loopback_host(host) ? "" : host;
}

void add_to_server_group(google::protobuf::RepeatedPtrField<pb::ServerGroup>& groups, const std::string& name,
                         ServerId server_id) {
  if (name.empty()) return;
  const auto found = std::ranges::find(groups, name, &pb::ServerGroup::name);
  pb::ServerGroup& group = found == groups.end() ? *groups.Add() : *found;
  group.set_name(name);
  group.add_server_ids(to_integer(server_id));
}

FailureDomains::FailureDomains(const pb::ClusterMap& map) {
  std::map<ServerId, std::string> host_names = index_group_names(map.settings().hosts());
  std::map<ServerId, std::string> rack_names = index_group_names(map.settings().racks());
  DomainNumbering host_numbering;
  DomainNumbering rack_numbering;
  std::vector<std::pair<std::uint32_t, std::size_t>> host_positions;  // In racks_, by host index.
  std::vector<std::uint32_t> signature;
  for (const pb::ServerInfo& server : map.servers()) {
    const ServerId server_id{server.server_id()};
    const std::uint32_t host_index =
        host_numbering.assign_index(get_host_name(host_names[server_id], server.address()));
    if (host_index == host_positions.size()) {
      const std::uint32_t rack_index = rack_numbering.assign_index(rack_names[server_id]);
      if (rack_index == racks_.size()) racks_.emplace_back();
      host_positions.emplace_back(rack_index, racks_[rack_index].size());
      racks_[rack_index].emplace_back();
    }
    const auto [rack_index, position] = host_positions[host_index];
    locations_[server_id] = {host_index, rack_index};
    if (server.mode() != pb::SERVER_MODE_EVACUATING) racks_[rack_index][position].push_back(server_id);
    signature.insert(signature.end(), {server.server_id(), host_index, rack_index});
  }
  host_count_ = host_positions.size();
  has_shared_domains_ = racks_.size() < locations_.size();

  std::vector<std::vector<ServerId>> rack_servers;
  for (const auto& hosts : racks_) rack_servers.push_back(interleave_groups(hosts));
  interleaved_servers_ = interleave_groups(rack_servers);

  const auto parity_count = static_cast<int>(map.settings().parity_chunk_count());
  const int safe_count = std::max(1, parity_count - kPromisedDiskFailureCount);
  chunk_limits_ =
      compute_limits(static_cast<int>(map.settings().data_chunk_count()) + parity_count, safe_count, parity_count);
  copy_limits_ = compute_even_limits(parity_count + 1);
  has_enough_hosts_ = chunk_limits_.max_per_host <= safe_count;
  if (!has_shared_domains_) return;
  for (const int limit : {chunk_limits_.max_per_host, chunk_limits_.max_per_rack, chunk_limits_.preferred_per_host,
                          copy_limits_.max_per_host, copy_limits_.max_per_rack}) {
    signature.push_back(limit);
  }
  digest_ = compute_checksum(as_byte_span(fmt::format("{}", fmt::join(signature, " "))));
}

DomainLocation FailureDomains::get_location(ServerId server_id) const {
  const auto found = locations_.find(server_id);
  if (found != locations_.end()) return found->second;
  const std::uint32_t index = kUnknownServerIndexBase | to_integer(server_id);
  return {index, index};
}

int FailureDomains::count_slots(int max_per_host, int max_per_rack) const {
  int slot_count = 0;
  for (const auto& hosts : racks_) slot_count += count_rack_slots(hosts, max_per_host, max_per_rack);
  return slot_count;
}

int FailureDomains::get_max_rack_chunk_count() const {
  int max_count = 0;
  for (const auto& hosts : racks_) {
    max_count =
        std::max(max_count, count_rack_slots(hosts, chunk_limits_.preferred_per_host, chunk_limits_.max_per_rack));
  }
  return max_count;
}

SpreadLimits FailureDomains::compute_limits(int member_count, int target_limit, int max_useful_rack_limit) const {
  member_count = std::min(member_count, static_cast<int>(interleaved_servers_.size()));
  SpreadLimits limits{.max_per_host = target_limit};
  while (count_slots(limits.max_per_host, limits.max_per_rack) < member_count) ++limits.max_per_host;
  int rack_limit = target_limit;
  while (count_slots(limits.max_per_host, rack_limit) < member_count) ++rack_limit;
  if (rack_limit <= max_useful_rack_limit) limits.max_per_rack = rack_limit;
  limits.preferred_per_host = 1;
  while (count_slots(limits.preferred_per_host, limits.max_per_rack) < member_count) ++limits.preferred_per_host;
  return limits;
}

std::size_t FailureDomains::count_chunk_slots(std::span<const ServerId> server_ids) const {
  std::map<std::uint32_t, int> counts;
  return std::ranges::count_if(server_ids, [&](ServerId server_id) {
    return ++counts[get_location(server_id).host_index] <= chunk_limits_.max_per_host;
  });
}

int count_largest_domain(std::span<const DomainLocation> locations, std::uint32_t DomainLocation::* domain_index) {
  // A hash table on the stack, because the manager calls this for a million segments when a server fails.
  constexpr std::size_t kSlotCount = 64;
  CHECK(locations.size() <= kSlotCount);
  std::array<std::uint32_t, kSlotCount> indexes{};
  std::array<std::uint8_t, kSlotCount> counts{};
  int largest_count = 0;
  for (const DomainLocation& location : locations) {
    std::size_t slot = location.*domain_index % kSlotCount;
    // One test, which the processor predicts: the slot is free or has this index.
    while ((indexes[slot] ^ location.*domain_index) * std::uint64_t{counts[slot]} != 0) slot = (slot + 1) % kSlotCount;
    indexes[slot] = location.*domain_index;
    largest_count = std::max<int>(largest_count, ++counts[slot]);
  }
  return largest_count;
}

void Spread::add_member(ServerId server_id) {
  if (!domains_.has_shared_domains()) return;
  server_ids_.push_back(server_id);
  locations_.push_back(domains_.get_location(server_id));
}

int Spread::get_crowding(ServerId server_id, ServerId replaced_id) const {
  if (server_ids_.empty()) return 0;
  const DomainLocation location = domains_.get_location(server_id);
  int host_count = 1;
  int rack_count = 1;
  for (std::size_t index = 0; index < server_ids_.size(); ++index) {
    if (server_ids_[index] == server_id || server_ids_[index] == replaced_id) continue;
    host_count += locations_[index].host_index == location.host_index ? 1 : 0;
    rack_count += locations_[index].rack_index == location.rack_index ? 1 : 0;
  }
  int crowding = 0;
  for (const int excess : {host_count - limits_.max_per_host, rack_count - limits_.max_per_rack,
                           host_count - limits_.preferred_per_host}) {
    crowding = crowding * kCrowdingBase + std::max(0, excess);
  }
  return crowding;
}

bool Spread::is_crowded() const {
  return std::ranges::any_of(server_ids_, [&](ServerId server_id) { return get_crowding(server_id) > 0; });
}

std::vector<ServerId> Spread::add_best_candidates(std::vector<ServerId> candidates, std::size_t count,
                                                  bool enforces_host_limit) {
  std::vector<ServerId> server_ids;
  while (server_ids.size() < count && !candidates.empty()) {
    auto best = candidates.begin();
    int best_crowding = get_crowding(*best);
    for (auto candidate = best + 1; candidate != candidates.end() && best_crowding > 0; ++candidate) {
      const int crowding = get_crowding(*candidate);
      if (crowding < best_crowding) std::tie(best, best_crowding) = std::tuple(candidate, crowding);
    }
    if (enforces_host_limit && best_crowding >= kCrowdingBase * kCrowdingBase) break;
    add_member(*best);
    server_ids.push_back(*best);
    candidates.erase(best);
  }
  return server_ids;
}

}  // namespace paldera
