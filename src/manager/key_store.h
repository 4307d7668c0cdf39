#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/coordinator.h"
#include "io/runtime.h"
#include "manager/coalesced_operation.h"
#include "proto/key_copy.pb.h"
#include "proto/manager.pb.h"
#include "rpc/rpc_client.h"
#include "rpc/rpc_server.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// Succeeds once the peer site refuses the revoked key.
using PeerRevocation = std::function<Task<Status>(pb::AccessKey key, Deadline deadline)>;

using RevocationSaver = std::function<Task<void>(pb::AccessKey key)>;

// The access key records in the coordinator, one entry each, and their way into this server's KeyRing.
class KeyStore {
 public:
  // Registers the key methods of admin.proto. `on_change` is called when this server has stored a record.
  KeyStore(Runtime runtime, ClusterView& view, KeyRing& key_ring, RpcServer& rpc_server, RpcClient& rpc_client,
           Coordinator& coordinator, std::function<void()> on_change);

  // Serves request_reload() and wait_for_reload().
  Task<void> run_reload_loop();
  void request_reload() { reload_.request_execution(); }
  Task<Status> wait_for_reload();

  Task<Status> merge_keys(std::vector<pb::AccessKey> keys, Deadline deadline);
  // See ManagerService.
  void set_revocation_saver(RevocationSaver save_revocation) { save_revocation_ = std::move(save_revocation); }
  Task<void> restore_revocations(std::vector<pb::AccessKey> keys);
  void set_peer_revocation(PeerRevocation revoke_at_peer) { revoke_at_peer_ = std::move(revoke_at_peer); }

  // The KeyRing has every change up to this coordinator revision.
  std::int64_t get_revision() const { return revision_; }
  std::size_t get_key_count() const { return records_.size(); }
  // Of the records as of the last reload. Sites with equal digests have the same keys and revocations.
  std::uint64_t compute_digest() const;
  void export_changes(std::int64_t known_revision, pb::SendHeartbeat::Response& response) const;
  void import_changes(const pb::SendHeartbeat::Response& response);

 private:
  struct Record {
    pb::AccessKey key;
    std::int64_t revision = 0;
  };

  using Records = std::map<std::string, Record>;

  void update_key_ring(const pb::AccessKey& key);
  Task<Result<pb::CreateKey::Response>> create_key(pb::AccessKey key, Deadline deadline);
  Task<Result<pb::RevokeKey::Response>> revoke_key(pb::RevokeKey::Request request, bool is_from_peer,
                                                   Deadline deadline);
  Task<Result<pb::AccessKey>> find_key(std::string access_key, Deadline deadline);
  Task<Status> apply_revocation_at_servers(const pb::AccessKey& key, Deadline deadline);
  Task<Result<pb::ListKeys::Response>> list_keys(pb::ListKeys::Request request, Deadline deadline);
  Task<Result<pb::ListDifferingKeys::Response>> list_differing_keys(pb::ListDifferingKeys::Request request,
                                                                    Deadline deadline);
  static std::vector<std::uint64_t> compute_bucket_digests(const Records& records, bool is_revoked_only);
  Task<Status> reload_keys(Deadline deadline);
  // Stores `key` unless its record exists and `key` does not revoke it.
  Task<Status> store_key(pb::AccessKey key, Deadline deadline);
  Task<Status> try_store_key(const pb::AccessKey& key, Deadline deadline);
  Deadline get_attempt_deadline() const;

  Runtime runtime_;
  ClusterView& view_;
  KeyRing& key_ring_;
  RpcClient& rpc_client_;
  Coordinator& coordinator_;
  std::function<void()> on_change_;
  PeerRevocation revoke_at_peer_;
  RevocationSaver save_revocation_;
  Records records_;                                  // As of this server's last reload.
  Records revocations_;                              // From any source, without their revisions.
  TimePoint last_catch_up_time_ = TimePoint::min();  // Of the last heartbeat for which the manager had no further keys.
  std::int64_t records_revision_ = 0;
  std::int64_t revision_ = 0;
  CoalescedOperation reload_;
  Status last_reload_status_;
};

}  // namespace paldera
