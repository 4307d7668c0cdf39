#pragma once

#include <deque>

#include "shardlog/replica.h"

// The paced background checks of a server's store. Each task runs until it is cancelled.
namespace paldera::shardlog {

// Computes the digests of replicas of format 1, and then repeatedly verifies every key against them.
Task<void> migrate_and_scrub_keys(HostContext& host, std::deque<Replica>& replicas);
// Verifies the engine's own checksums, which also cover its indexes and the overwritten values that compactions read.
Task<void> scrub_files(HostContext& host);
// Compares the digests of each replica with those of its peers.
Task<void> compare_replicas(HostContext& host, std::deque<Replica>& replicas);

}  // namespace paldera::shardlog
