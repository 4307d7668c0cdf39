#pragma once

#include <functional>
#include <optional>
#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

// An operator's calls for a switch of roles or a rejoin, at the site that becomes the replica.
class HandoverClient {
 public:
  // Receives the outcome for each dataset whose unreplicated entries a rejoin has copied to the peer.
  using MergeObserver = std::function<Task<void>(std::string dataset_path, pb::ReconcileDataset::Response outcome)>;

  // Without `is_not_restored`, a rejoining site counts as an older copy. See check_rejoin_preconditions().
  HandoverClient(Client& client, bool is_rejoin, bool is_not_restored = false, MergeObserver observe_merge = {})
      : client_(client),
        is_rejoin_(is_rejoin),
        is_not_restored_(is_not_restored),
        observe_merge_(std::move(observe_merge)) {}

  // Returns an empty text once the peer is the primary, and otherwise what the handover waits for. Call it again then,
  // and after a transient error.
  Task<Result<std::string>> advance_handover();

 private:
  Client& client_;
  bool is_rejoin_;
  bool is_not_restored_;
  MergeObserver observe_merge_;
  std::optional<std::uint64_t> handover_id_;
  bool has_recorded_move_targets_ = false;
};

}  // namespace paldera
