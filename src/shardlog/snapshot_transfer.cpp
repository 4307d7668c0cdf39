#include "shardlog/snapshot_transfer.h"

namespace paldera::shardlog {

namespace {

using Page = pb::ReadShardSnapshot::Response;

constexpr std::uint32_t kMaxPageBytes = 256 * kKiB;
constexpr std::uint32_t kMinPageBytes = 512;
constexpr std::size_t kMaxSnapshotCount = 64;
// In failure timeouts.
constexpr int kPageTimeout = 4;
constexpr int kSnapshotLifetime = 20;

Checksum compute_page_checksum(const Page& page) {
  Checksum checksum = 0;
  for (int index = 0; index < page.keys_size(); ++index) {
    checksum = compute_checksum(as_byte_span(page.keys(index)), checksum);
    checksum = compute_checksum(as_byte_span(page.values(index)), checksum);
  }
  return checksum;
}

// Reads the pages of one snapshot, which it creates with the first one.
class SnapshotClient {
 public:
  SnapshotClient(HostContext& host, ShardState& state, SnapshotSource source)
      : host_(host), state_(state), server_id_(source.server_id) {
    request_.set_shard_id(to_integer(state.get_shard_id()));
    request_.set_requester_id(to_integer(host.server_id));
    if (source.set_aside_index) request_.set_set_aside_index(*source.set_aside_index);
  }

  Task<Result<Page>> fetch_page(std::string first_key, std::uint32_t page_bytes) {
    request_.set_first_key(std::move(first_key));
    request_.set_page_bytes(page_bytes);
    const CallOptions options{host_.clock.get_deadline(kPageTimeout * host_.get_failure_timeout()), Lane::kBulk};
    CO_ASSIGN_OR_RETURN(
        auto reply, co_await host_.rpc_client.call_with_payload<pb::ReadShardSnapshot>(server_id_, request_, options));
    const Page& page = reply.message;
    if (page.keys_size() != page.values_size() || compute_page_checksum(page) != page.checksum() ||
        (page.keys().empty() && !page.is_last_page() && !page.is_damaged())) {
      co_return make_error(ErrorCode::kChecksumMismatch, "server {} sent a damaged snapshot page", server_id_);
    }
    request_.set_snapshot_id(page.snapshot_id());
    if (page.has_record()) state_.observe_record(page.record());
    co_return std::move(reply.message);
  }

 private:
  HostContext& host_;
  ShardState& state_;
  ServerId server_id_;
  pb::ReadShardSnapshot::Request request_;
};

// Without a digest, only a state at the same position is known to be equal.
Task<Result<Page>> fetch_substitute_page(std::span<SnapshotClient> substitutes, const Page& damaged_page,
                                         std::string first_key, std::uint32_t page_bytes) {
  for (; page_bytes >= kMinPageBytes; page_bytes /= 2) {
    for (SnapshotClient& substitute : substitutes) {
      Result<Page> page = co_await substitute.fetch_page(first_key, page_bytes);
      if (page.is_ok() && !page->is_damaged() &&
          (damaged_page.has_digest() || page->applied_position() == damaged_page.applied_position())) {
        co_return page;
      }
    }
  }
  co_return Error{ErrorCode::kDataLoss, "a range of keys is damaged in every reachable copy of the state"};
}

// A substitute may be at another position, so it provides as few keys as possible: the pages shrink towards the damage,
// and those of the substitutes grow only while it continues.
Task<Status> import_pages(ReplicaStore& store, SnapshotClient& source, std::span<SnapshotClient> substitutes,
                          Page page) {
  std::string first_key;
  std::uint32_t page_bytes = kMaxPageBytes;
  std::uint32_t substitute_page_bytes = kMinPageBytes;
  while (true) {
    if (!page.is_damaged()) {
      page_bytes = std::min(2 * page_bytes, kMaxPageBytes);
      substitute_page_bytes = kMinPageBytes;
    } else if (page_bytes > kMinPageBytes) {
      page_bytes /= 2;
    } else {
      CO_ASSIGN_OR_RETURN(Page substitute_page,
                          co_await fetch_substitute_page(substitutes, page, first_key, substitute_page_bytes));
      page = std::move(substitute_page);
      substitute_page_bytes = std::min(substitute_page_bytes + substitute_page_bytes / 4, kMaxPageBytes);
    }
    store.import_page(page);
    if (page.is_last_page()) co_return Status{};
    if (!page.keys().empty()) first_key = *page.keys().rbegin() + '\0';
    CO_ASSIGN_OR_RETURN(page, co_await source.fetch_page(first_key, page_bytes));
  }
}

}  // namespace

Result<SnapshotServer::Snapshot> SnapshotServer::create_snapshot(ShardState& state,
                                                                 const pb::ReadShardSnapshot::Request& request) {
  Snapshot snapshot{.shard_id = state.get_shard_id(), .requester_id = request.requester_id()};
  const auto set_aside_stores = host_.store.list_set_aside_stores();
  if (!request.has_set_aside_index()) {
    state.get_store().write_buffered_changes();
    snapshot.position = state.get_store().get_written_position();
    snapshot.reader = host_.store.create_snapshot();
  } else if (request.set_aside_index() < set_aside_stores.size()) {
    snapshot.reader = set_aside_stores[request.set_aside_index()];
    snapshot.set_aside_store = set_aside_stores[request.set_aside_index()].get();
    snapshot.position = load_set_aside_position(*snapshot.set_aside_store, snapshot.shard_id);
  }
  std::erase_if(snapshots_, [&](const auto& entry) {
    const Snapshot& other = entry.second;
    return snapshot.requester_id != 0 && other.requester_id == snapshot.requester_id &&
           other.shard_id == snapshot.shard_id && other.set_aside_store == snapshot.set_aside_store;
  });
  if (snapshot.position.applied_position() == 0 || snapshots_.size() >= kMaxSnapshotCount ||
      (snapshot.set_aside_store == nullptr && !host_.has_working_store())) {
    return make_error(ErrorCode::kUnavailable, "server {} cannot provide a snapshot of shard {} now", host_.server_id,
                      snapshot.shard_id);
  }
  return snapshot;
}

Result<Page> SnapshotServer::read_page(ShardState& state, const pb::ReadShardSnapshot::Request& request) {
  Page page;
  page.set_snapshot_id(request.snapshot_id());
  if (request.snapshot_id() == 0) {
    ASSIGN_OR_RETURN(Snapshot created, create_snapshot(state, request));
    page.set_snapshot_id(host_.runtime.random.generate_uint64() | 1);
    *page.mutable_record() = state.get_record();
    snapshots_[page.snapshot_id()] = std::move(created);
  }
  const auto found = snapshots_.find(page.snapshot_id());
  if (found == snapshots_.end() || found->second.shard_id != state.get_shard_id()) {
    return make_error(ErrorCode::kExpired, "snapshot {} of shard {} is gone", page.snapshot_id(), state.get_shard_id());
  }
  Snapshot& snapshot = found->second;
  snapshot.expiry = host_.clock.get_deadline(kSnapshotLifetime * host_.get_failure_timeout());
  BucketCache cache(kMaxPageBytes);
  DigestTree tree(*snapshot.reader, snapshot.shard_id, cache, [&](const Error& cause) {
    page.set_is_damaged(true);
    if (snapshot.set_aside_store == nullptr) host_.store.report_damage(cause);
  });
  tree.load_root(snapshot.position);
  const std::size_t page_bytes =
      request.page_bytes() == 0 ? kMaxPageBytes : std::min(request.page_bytes(), kMaxPageBytes);
  std::size_t size_bytes = 0;
  tree.scan_from(request.first_key(), [&](std::string_view key, std::string_view value) {
    page.add_keys(key.data(), key.size());
    page.add_values(value.data(), value.size());
    return (size_bytes += key.size() + value.size()) < page_bytes;
  });
  if (snapshot.set_aside_store == nullptr) {
    RETURN_IF_ERROR(host_.store.get_status());
  } else if (!snapshot.set_aside_store->take_read_status().is_ok() || page.is_damaged()) {
    page.set_is_damaged(true);
    page.clear_keys();
    page.clear_values();
  }
  page.set_applied_position(snapshot.position.applied_position());
  if (const std::optional<Digest> digest = tree.get_digest()) *page.mutable_digest() = make_digest_message(*digest);
  page.set_checksum(compute_page_checksum(page));
  page.set_is_last_page(size_bytes < page_bytes && !page.is_damaged());
  if (page.is_last_page()) snapshots_.erase(found);
  return page;
}

void SnapshotServer::release_expired_snapshots() {
  std::erase_if(snapshots_, [&](const auto& entry) { return entry.second.expiry < host_.clock.get_time(); });
}

Task<Status> import_snapshot(HostContext& host, ShardState& state, SnapshotSource source,
                             std::vector<SnapshotSource> substitutes) {
  ReplicaStore& store = state.get_store();
  SnapshotClient client(host, state, source);
  CO_ASSIGN_OR_RETURN(Page page, co_await client.fetch_page("", kMaxPageBytes));
  const LogPosition position = page.applied_position();
  if (position <= store.get_applied_position()) {
    co_return make_error(ErrorCode::kUnavailable, "the state on server {} is not newer", source.server_id);
  }
  const auto digest = page.has_digest() ? std::optional(parse_digest(page.digest())) : std::nullopt;
  std::vector<SnapshotClient> substitute_clients;
  substitute_clients.reserve(substitutes.size());
  for (const SnapshotSource& substitute : substitutes) substitute_clients.emplace_back(host, state, substitute);
  store.begin_import();
  Status status = co_await import_pages(store, client, substitute_clients, std::move(page));
  if (status.is_ok()) status = store.complete_import(position, digest);
  if (!status.is_ok()) store.discard_state();
  co_return status;
}

}  // namespace paldera::shardlog
