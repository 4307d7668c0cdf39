#pragma once

#include <memory>

#include "rpc/rpc_client.h"
#include "server/site_config.h"

namespace paldera {

// Asks a site's servers whether the site has started completely.
class SiteReadinessProbe {
 public:
  SiteReadinessProbe(Runtime runtime, const SiteConfig& site, const std::string& cluster_secret);

  // Succeeds if every server replies, etcd has all of its voters, and the manager reports every server up and every
  // shard available, with m+1 complete replicas. Otherwise the error names what is missing. Failed devices and
  // state directories do not matter, nor, after a timeout, the voters beyond 2m-1.
  Task<Status> check_readiness();
  // As of the last successful check_readiness().
  pb::SiteRole get_role() const { return role_; }
  // Whether every server knows that all shards have been compared with the peer site's.
  Task<bool> has_compared_shards();

 private:
  Task<Status> check_servers_and_etcd();
  Deadline get_call_deadline() const;

  Runtime runtime_;
  const SiteConfig& site_;
  std::unique_ptr<RpcClient> rpc_client_;
  pb::SiteRole role_ = pb::SITE_ROLE_STANDALONE;
  std::optional<Deadline> voter_deadline_;  // Set once 2m-1 voters have been healthy.
};

}  // namespace paldera
