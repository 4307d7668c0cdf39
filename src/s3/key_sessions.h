#pragma once

#include <map>
#include <memory>

#include "base/semaphore.h"
#include "client/client.h"
#include "io/byte_pacer.h"
#include "s3/gateway_budgets.h"

namespace paldera::s3 {

// Looks an access key up in the server's key ring. With `refreshes_keys`, an unknown key is looked for in etcd.
using PrincipalResult = Result<std::shared_ptr<const Principal>>;
using KeyLookup = std::function<Task<PrincipalResult>(std::string access_key, bool refreshes_keys)>;

// What the requests of one access key share. The client authenticates with that key, so the shards enforce its grants.
// A request beyond one of the key's limits waits, and delays no other key.
struct KeySession {
  static constexpr std::uint64_t kMaxDownloadCount = 32;
  static constexpr std::uint64_t kMaxMd5ComputationCount = 16;
  static constexpr std::uint64_t kMaxRequestCount = 96;
  static constexpr std::uint64_t kMaxStreamCount = 1024;

  // A shard leader lists on the event loop that also commits closes and stores cells.
  static constexpr std::uint64_t kMaxListingCount = 2;
  static constexpr std::uint64_t kMaxLinkSearchCount = 4;
  static constexpr double kMaxItemsPerSecond = 20'000;
  static constexpr std::uint64_t kItemsPerRequest = 10;

  bool is_admin() const { return principal->has_permission(pb::PERMISSION_ADMIN, "/"); }
  // Delays a key other than an admin key that reads metadata too fast. An item is a listed entry or an event.
  Task<void> pace_items(std::uint64_t item_count) { return item_pacer.pace_bytes(is_admin() ? 0 : item_count); }

  Credentials credentials;
  BytePacer item_pacer;
  std::shared_ptr<const Principal> principal;
  KeyClassBudgets* budgets = nullptr;
  Semaphore::Permit session_permit;             // Empty for an admin key.
  std::unique_ptr<Client> client;               // A staged file appears as it was at its last close, or not at all.
  std::unique_ptr<Client> command_line_client;  // Also shows the open files. Null until it is needed.
  Semaphore downloads{kMaxDownloadCount};
  Semaphore md5_computations{kMaxMd5ComputationCount};
  Semaphore requests{kMaxRequestCount};
  Semaphore listings{kMaxListingCount};
  Semaphore link_searches{kMaxLinkSearchCount};  // Of waits for directories.
  Semaphore streams{kMaxStreamCount};            // Feeds and waits.
  TimePoint link_search_progress_time = TimePoint::min();
  // Only one download of the key at a time queues for the gateway's read rate, so the keys alternate.
  Semaphore pacing_mutex{1};

  Semaphore setup_mutex{1};
  std::optional<TimePoint> validation_time;
};

// Creates sessions on first use and ends them when they are idle.
class KeySessions {
 public:
  KeySessions(Runtime runtime, GatewayBudgets& budgets, std::vector<std::string> seed_addresses, KeyLookup look_up_key);

  // The caller has proved that it knows the secret key. SlowDown if too many other keys have requests in progress.
  Task<Result<std::shared_ptr<KeySession>>> open_session(Credentials credentials);
  // For a session of open_session().
  Task<Status> connect_command_line_client(KeySession& session);
  // kUnauthenticated once the key has expired or was revoked. The answer is at most a second old.
  Task<Status> validate_session(KeySession& session);
  // Whether the key exists, for the choice of an error message.
  Task<Status> check_key(std::string access_key);
  // A client of this site with the key of the servers.
  Task<Result<std::shared_ptr<KeySession>>> open_server_session(Credentials credentials);
  // A client of the primary site across the WAN, for its cluster map and the positions of its datasets.
  Task<Result<std::shared_ptr<KeySession>>> open_primary_session(Credentials credentials, pb::PeerSite primary);

 private:
  struct Slot {
    std::shared_ptr<KeySession> session;
    TimePoint use_time;
  };

  std::shared_ptr<KeySession> find_session(const std::string& slot_name, const Credentials& credentials);
  Status admit_session(KeySession& session);
  ClientOptions make_key_options(const KeySession& session) const;
  Task<Status> connect_client(KeySession& session, ClientOptions options,
                              std::unique_ptr<Client> KeySession::* client = &KeySession::client);
  Task<void> end_idle_sessions();

  Runtime runtime_;
  GatewayBudgets& budgets_;
  std::vector<std::string> seed_addresses_;
  KeyLookup look_up_key_;
  std::map<std::string, Slot> slots_;
  TaskGroup tasks_;
};

}  // namespace paldera::s3
