#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "io/etcd_connection.h"

namespace paldera {

inline constexpr const char* kEtcdRangeTarget = "/v3/kv/range";
// A linearizable read of the key "\0", which does not exist.
inline nlohmann::json make_etcd_probe_request() { return {{"key", "AA=="}}; }

struct EtcdClientOptions {
  // The client address of every server that can host a member.
  std::vector<std::string> addresses;
  TlsMaterial tls;
  // Time without a reply after which the client searches for a member that works.
  Duration suspicion_delay = 100ms;
};

struct EtcdReply {
  nlohmann::json body;
  std::string address;          // Of the member that replied.
  bool was_sent_twice = false;  // Another copy of the request may have taken effect.
};

struct EtcdMemberReply {
  Result<nlohmann::json> body;
  std::string address;  // Empty if no member replied.
};

// Calls the JSON gateway of an etcd 3.4 cluster, through one member at a time.
//
// A late or failed reply starts a search, in which each member has at most one linearizable read outstanding. Requests
// are held until a member answers it. A request that has been sent outlives its caller's deadline, because cancelling
// it would cost a new TLS handshake. Load therefore never grows while etcd is slow.
class EtcdClient {
 public:
  static Result<std::unique_ptr<EtcdClient>> create(EventLoop& loop, EtcdClientOptions options);
  EtcdClient(Runtime runtime, EtcdClientOptions options, std::unique_ptr<EtcdConnectionPool> pool);

  // Returns the first successful reply of any member. The request must be safe to send several times.
  Task<Result<EtcdReply>> call_cluster(std::string target, nlohmann::json request, Deadline deadline);
  // Sends the request once. A request that etcd rejects is kInvalidArgument, a compacted revision kExpired.
  Task<Result<nlohmann::json>> call_member(std::string address, std::string target, nlohmann::json request,
                                           Deadline deadline);
  // Returns the first reply of a voter that is not at one of `excluded_addresses`. The request must only read.
  // It goes to `initial_count` voters at once, and to one more after each suspicion delay.
  Task<EtcdMemberReply> call_other_member(std::string target, nlohmann::json request,
                                          std::set<std::string> excluded_addresses, std::size_t initial_count,
                                          Deadline deadline);
  // Completes when call_cluster() would send a request at once instead of holding it.
  Task<void> wait_for_search_end();
  // If call_cluster() uses the member at `address`, it continues with the one at `replacement_address`.
  void replace_member(const std::string& address, const std::string& replacement_address);

  // From now on, a reply of another etcd cluster is kUnavailable. 0: any cluster.
  void set_cluster_id(std::uint64_t cluster_id) { cluster_id_ = cluster_id; }
  std::uint64_t get_cluster_id() const { return cluster_id_; }
  bool has_single_voter() const {
    return (member_addresses_.empty() ? options_.addresses : member_addresses_).size() == 1;
  }
  // Adds `address` to those that a search tries, unless it is one of them.
  void add_address(const std::string& address);
  // The addresses of the voting members. They are tried before all others.
  void set_member_addresses(std::vector<std::string> addresses);

 private:
  struct ClusterCall;

  std::vector<std::string> order_addresses();
  TimePoint get_reply_time(const std::string& address) const;
  Task<void> search_members();
  Duration get_suspicion_delay() const;
  Task<void> probe_member(std::string address, bool is_repeated);
  void start_search();
  Task<void> send_attempts(std::shared_ptr<ClusterCall> call);
  void start_attempt(const std::shared_ptr<ClusterCall>& call, const std::string& address);
  Task<void> run_attempt(ClusterCall& call, std::string address);
  Task<Result<nlohmann::json>> send_request(std::string address, std::string target, std::string body, bool& was_sent);

  Runtime runtime_;
  EtcdClientOptions options_;
  std::unique_ptr<EtcdConnectionPool> pool_;
  std::vector<std::string> member_addresses_;
  std::string current_address_;
  std::map<std::string, TimePoint>
      reply_times_;  // By address. Absent if the member has since failed or been suspected.
  std::uint64_t cluster_id_ = 0;
  bool is_searching_ = false;
  std::uint64_t search_serial_ = 0;
  TimePoint search_start_time_{};
  Duration last_latency_{};
  Condition search_changed_;                // A search has started or ended, or a probe has failed.
  std::set<std::string> probed_addresses_;  // Those with a probe_member() task.
  std::string last_error_ = "no member replied";
  std::int64_t raft_term_ = 0;
  std::map<std::string, std::size_t> attempt_counts_;  // By address.
  Condition may_send_;                                 // A search or an attempt has ended.
  TaskGroup attempts_;
  TaskGroup tasks_;
};

// From the header of a reply; 0 if it has none.
std::uint64_t get_etcd_cluster_id(const nlohmann::json& reply);

// The gateway omits fields that have their default value, writes 64-bit integers as strings and bytes as Base64.
// These functions return the default value for a field that is absent or has another type.
std::string get_json_string(const nlohmann::json& object, const char* field);
std::int64_t get_json_integer(const nlohmann::json& object, const char* field);
bool get_json_flag(const nlohmann::json& object, const char* field);
const nlohmann::json& get_json_field(const nlohmann::json& object, const char* field);

}  // namespace paldera
