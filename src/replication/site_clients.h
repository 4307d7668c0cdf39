#pragma once

#include <memory>

#include "base/semaphore.h"
#include "client/client.h"
#include "io/runtime.h"
#include "proto/replication.pb.h"
#include "replication/primary_contact.h"
#include "security/key_ring.h"
#include "topology/cluster_view.h"

namespace paldera {

// A server's clients of its own site and of the peer site, with the server key. Each connects on first use.
class SiteClients {
 public:
  explicit SiteClients(Runtime runtime, ServerId server_id, ClusterView& view, KeyRing& key_ring,
                       ClientOptions local_options = {})
      : runtime_(runtime),
        server_id_(server_id),
        view_(view),
        key_ring_(key_ring),
        local_options_(std::move(local_options)) {}

  // The returned clients live as long as this object.
  Task<Result<Client*>> get_local_client();
  Task<Result<Client*>> get_peer_client();
  PrimaryContact& get_primary_contact() { return primary_contact_; }
  // At a replica site: the round-trip time of the links with replication's queue, or zero without a backlog.
  Task<Duration> get_link_latency();
  // While `has_transfers` returns true, replies show the peer client which links work, so it keeps its short timeouts.
  void set_transfer_check(std::function<bool()> has_transfers) { has_transfers_ = std::move(has_transfers); }

 private:
  struct LazyClient {
    std::unique_ptr<Client> client;
    pb::SiteSettings initial_settings;
    Semaphore connect_mutex{1};
    Error last_error;
    TimePoint retry_time{};
  };

  Task<Result<Client*>> connect_once(LazyClient& lazy_client, ClientOptions options);
  Task<Result<pb::GetLinkLatency::Response>> fetch_link_latency();
  Task<void> update_link_latency();
  Task<void> poll_link_latency();

  Runtime runtime_;
  ServerId server_id_;
  ClusterView& view_;
  KeyRing& key_ring_;
  ClientOptions local_options_;
  LazyClient local_;
  LazyClient peer_;
  std::vector<std::unique_ptr<Client>> replaced_peer_clients_;
  Duration link_latency_{};
  bool has_link_latency_ = false;
  std::function<bool()> has_transfers_;
  TaskGroup latency_task_;
  PrimaryContact primary_contact_{runtime_.clock, view_, *this};
};

}  // namespace paldera
