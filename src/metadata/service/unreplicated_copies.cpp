#include "metadata/service/unreplicated_copies.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <span>

#include "base/first_error.h"
#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/sliced_scanner.h"
#include "metadata/state/dataset_origin.h"
#include "metadata/state/missing_files.h"
#include "metadata/state/staged_content_index.h"
#include "metadata/state/staged_reader.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

using Request = pb::GetPendingEvents::Request;
using Response = pb::GetPendingEvents::Response;

constexpr std::size_t kKeysPerLookup = 8;  // The cost of a random read of the store, in keys of a scan.

// A copy passes from a staging dataset to the backlog, and may leave that as a lost file, so the lookups have this
// order. No time releases a replicated source, because a copy and its source get theirs from different leaders.
class CopySearch {
 public:
  CopySearch(ShardSession& session, const CallContext& call, const Request& request, Response& response)
      : session_(session),
        call_(call),
        index_(session.move_index),
        principal_(*call.principal),
        request_(request),
        response_(response),
        scanner_(session, call),
        skips_files_from_peer_(is_promoted_before_rejoin(session.get_view().get_map())) {
    for (int index = 0; const pb::MoveSource& source : request.move_sources()) {
      source_indexes_.emplace(MoveKey(source.size(), source.checksum()), index++);
    }
  }

  Task<Status> search_staged_files() {
    const auto visit_node = [&](std::string_view, std::string_view value) {
      match_staged_node(parse_record<pb::StagedNode>(value));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await scanner_.scan_range(
        make_key(Table::kStagedNode), make_key(Table::kStagedNode, read_first_indexed_staged_id(session_.get_state())),
        visit_node));
    if (!has_key_with_prefix(session_.get_state(), make_key(Table::kStagedContent))) co_return Status{};
    for (const MoveKey& move_key : list_source_keys()) {
      CO_RETURN_IF_ERROR(co_await scanner_.count_keys(kKeysPerLookup));
      const std::string prefix = make_staged_content_prefix(move_key);
      const auto visit_index_key = [&](std::string_view key, std::string_view) {
        key.remove_prefix(prefix.size());
        match_staged_node(read_staged_node(session_.get_state(), take_key_integer(key)));
        return source_indexes_.contains(move_key);
      };
      CO_RETURN_IF_ERROR(co_await scanner_.scan_range(prefix, get_prefix_end(prefix), visit_index_key));
    }
    co_return Status{};
  }

  // `kind` is kName for the backlog. The replica site acknowledges a kLostFile without having its bytes.
  Task<Status> search_index(MoveItemKind kind) {
    CO_RETURN_IF_ERROR(co_await index_.wait_until_current(call_.deadline));
    CO_RETURN_IF_ERROR(co_await session_.wait_for_read_turn(call_, ReadClass::kScan));
    for (const MoveKey& key : list_source_keys()) {
      const std::uint64_t key_hash = compute_move_hash(key, kind);
      for (auto item = index_.find_item({key_hash}); item && source_indexes_.contains(key);
           item = index_.find_item({key_hash, item->dataset_id + 1})) {
        CO_RETURN_IF_ERROR(co_await scanner_.count_keys(kKeysPerLookup));
        const std::optional<std::string> path = index_.find_dataset_path(item->dataset_id);
        const std::optional<pb::DatasetRecord> record = path ? session_.read_dataset(*path) : std::nullopt;
        if (!record || record->dataset_id() != item->dataset_id) continue;
        CO_RETURN_IF_ERROR(
            co_await (kind == MoveItemKind::kName ? search_backlog(*record, key) : search_lost_files(*record, key)));
      }
    }
    co_return Status{};
  }

 private:
  // Returns false to end the visit.
  using EventVisitor = std::function<bool(const MoveItem&, const pb::EventRecord&)>;

  // Of the sources that still lack their answer.
  std::set<MoveKey> list_source_keys() const {
    const auto keys = source_indexes_ | std::views::keys;
    return {keys.begin(), keys.end()};
  }

  bool has_source(const MoveKey& key, const std::function<bool(const pb::MoveSource&)>& predicate) const {
    const auto [begin, end] = source_indexes_.equal_range(key);
    return std::any_of(begin, end, [&](const auto& item) { return predicate(request_.move_sources(item.second)); });
  }

  bool has_source_elsewhere(const pb::DatasetRecord& record, const MoveKey& key) const {
    return has_source(key,
                      [&](const pb::MoveSource& source) { return source.dataset_path() != record.dataset().path(); });
  }

  // Visits, in order, the indexed events of `record` after `start_sequence` that have `key` and `kind`.
  Task<Status> visit_events(const pb::DatasetRecord& record, MoveKey key, MoveItemKind kind,
                            std::uint64_t start_sequence, EventVisitor visitor) {
    const std::uint64_t key_hash = compute_move_hash(key, kind);
    for (auto item = index_.find_item({key_hash, record.dataset_id(), start_sequence + 1});
         item && item->dataset_id == record.dataset_id();
         item = index_.find_item({key_hash, item->dataset_id, item->sequence + 1})) {
      CO_RETURN_IF_ERROR(co_await scanner_.count_keys(kKeysPerLookup));
      const auto stored = DatasetReader(session_.get_state(), record).read_event(item->sequence);
      if (stored && make_move_key(stored->event()) == key && !visitor(*item, *stored)) break;
    }
    co_return Status{};
  }

  Task<Status> search_backlog(const pb::DatasetRecord& record, MoveKey key) {
    const pb::Dataset& dataset = record.dataset();
    if (skips_files_from_peer_ && dataset.is_replicated_from_peer() &&
        !is_shallow_dataset(session_.get_settings(), dataset.path())) {
      co_return Status{};
    }
    const auto is_unreplicated_here = [&](const pb::MoveSource& source) {
      return source.dataset_path() == dataset.path() && source.is_unreplicated();
    };
    std::optional<std::uint64_t>
        purge_sequence;  // Of the first file with `key` that the replica site has and destroys.
    const auto visit_purge = [&](const MoveItem& item, const pb::EventRecord& purge) {
      if (purge.event().file_id() <= dataset.remote_safe_sequence()) purge_sequence = item.sequence;
      return !purge_sequence;
    };
    if (has_source(key, is_unreplicated_here)) {
      CO_RETURN_IF_ERROR(
          co_await visit_events(record, key, MoveItemKind::kPurge, dataset.remote_safe_sequence(), visit_purge));
    }
    const auto visit_name = [&](const MoveItem& item, const pb::EventRecord& stored) {
      const pb::Event& event = stored.event();
      const std::optional<pb::EventRecord> creation =
          event.type() == pb::EVENT_TYPE_RENAME  // rsync closes a temporary name.
              ? DatasetReader(session_.get_state(), record).read_event(event.file_id())
              : stored;
      if (!creation || !is_unpurged_file(*creation)) {
        index_.erase_item(item);
      } else if (!is_deleted_below_purged_path(*creation)) {
        match_sources(record, *creation, event, purge_sequence && *purge_sequence < item.sequence);
      }
      return has_source_elsewhere(record, key) || (purge_sequence && has_source(key, is_unreplicated_here));
    };
    const std::optional<std::uint64_t> start_sequence =
        has_source_elsewhere(record, key) ? dataset.remote_safe_sequence() : purge_sequence;
    if (!start_sequence) co_return Status{};
    co_return co_await visit_events(record, key, MoveItemKind::kName, *start_sequence, visit_name);
  }

  Task<Status> search_lost_files(const pb::DatasetRecord& record, MoveKey key) {
    if (!may_have_unreplicated_loss(record.dataset()) || !has_source_elsewhere(record, key)) co_return Status{};
    const auto visit_creation = [&](const MoveItem&, const pb::EventRecord& creation) {
      const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).locate_file(creation);
      if (file.is_ok() && !creation.inode().has_deletion() && may_lack_remote_copy(file->record)) {
        match_sources(record, creation, creation.event());
      }
      return has_source_elsewhere(record, key);
    };
    co_return co_await visit_events(record, key, MoveItemKind::kLostFile, 0, visit_creation);
  }

  void match_staged_node(const pb::StagedNode& node) {
    for (const MoveKey& key : list_move_keys(node)) {
      if (!source_indexes_.contains(key) || !session_.is_staging_dataset(node.dataset_path())) continue;
      const pb::DatasetRecord record = session_.read_dataset(node.dataset_path()).value_or(pb::DatasetRecord{});
      // A finish in progress may have given the file its event already.
      const std::uint64_t min_sequence = node.has_event() ? 1 : record.dataset().last_sequence() + 1;
      add_copies(key, list_staged_paths(session_.get_state(), node).front(), min_sequence,
                 [](const pb::MoveSource&) { return true; });
    }
  }

  // A deleted copy may have been moved on, and holds its source back until it is purged itself.
  static bool is_unpurged_file(const pb::EventRecord& creation) {
    return creation.event().type() != pb::EVENT_TYPE_MAKE_DIRECTORY && creation.has_inode() &&
           !creation.inode().deletion().is_purged();
  }

  bool is_deleted_below_purged_path(const pb::EventRecord& creation) const {
    return creation.inode().has_deletion() && !request_.purged_path().empty() &&
           is_path_within(creation.inode().deletion().path(), request_.purged_path());
  }

  // `event` is the creation, or a rename of that file.
  // Of two deleted files that are both unreplicated, only the newer holds the other back, so there is no cycle.
  // A copy in the source's dataset replicates before the source's purge. It still holds back an unreplicated source
  // if it `follows_purge`, because the replica site may skip a purged file, and then has no such bytes until the
  // copy.
  void match_sources(const pb::DatasetRecord& record, const pb::EventRecord& creation, const pb::Event& event,
                     bool follows_purge = false) {
    const MoveKey key = make_move_key(event);
    if (!source_indexes_.contains(key)) return;
    const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).locate_file(creation);
    if (skips_files_from_peer_ && file.is_ok() && is_entry_from_peer(record, file->record.entry())) return;
    add_copies(key, file.is_ok() ? file->path : "/", event.sequence(), [&](const pb::MoveSource& source) {
      return (source.dataset_path() != record.dataset().path() || (source.is_unreplicated() && follows_purge)) &&
             !(creation.inode().has_deletion() && source.is_unreplicated() &&
               creation.event().time_unix_ns() <= source.creation_unix_ns());
    });
  }

  void add_copies(const MoveKey& key, const std::string& path, std::uint64_t min_sequence,
                  const std::function<bool(const pb::MoveSource&)>& is_source) {
    for (auto [position, end] = source_indexes_.equal_range(key); position != end;) {
      if (!is_source(request_.move_sources(position->second))) {
        ++position;
        continue;
      }
      pb::UnreplicatedCopy& copy = *response_.add_copies();
      copy.set_source_index(position->second);
      copy.set_path(has_any_permission(principal_, path) ? path : "/");
      copy.set_min_sequence(min_sequence);
      // An equal name does not make the first match the target, so the search continues until it has a second.
      const bool seeks_second_match = key.first == 0 && matched_indexes_.insert(position->second).second;
      position = seeks_second_match ? std::next(position) : source_indexes_.erase(position);
    }
  }

  const ShardSession& session_;
  const CallContext& call_;
  MoveIndex& index_;
  const Principal& principal_;
  const Request& request_;
  Response& response_;
  SlicedScanner scanner_;
  bool skips_files_from_peer_;  // They are unacknowledged, although the peer has them.
  std::multimap<MoveKey, int> source_indexes_;
  std::set<int> matched_indexes_;  // Of the sources of size 0 that have a copy.
};

pb::MoveSource make_move_source(const pb::SiteSettings& settings, const pb::DeletedFile& file) {
  pb::MoveSource source;
  source.set_dataset_path(std::string(get_entry_dataset(settings, file.entry().path())));
  const auto [size, checksum] = make_move_key(file.entry());
  source.set_size(size);
  source.set_checksum(checksum);
  source.set_creation_unix_ns(file.entry().creation_unix_ns());
  source.set_deletion_unix_ns(file.deletion_unix_ns());
  source.set_is_unreplicated(file.is_unreplicated());
  return source;
}

}  // namespace

Task<Status> search_shard_for_copies(ShardSession& session, const CallContext& call, const Request& request,
                                     Response& response) {
  if (request.move_sources().empty()) co_return Status{};
  if (std::cmp_greater(request.move_sources_size(), kMaxPageItemCount)) {
    co_return make_error(ErrorCode::kLimitExceeded, "the request has {} move_sources; the limit is {}",
                         request.move_sources_size(), kMaxPageItemCount);
  }
  if (!request.purged_path().empty()) CO_RETURN_IF_ERROR(validate_path(request.purged_path()));
  for (const pb::MoveSource& source : request.move_sources()) {
    CO_RETURN_IF_ERROR(validate_path(source.dataset_path()));
    CO_RETURN_IF_ERROR(
        check_dataset_grant(*call.principal, session.get_settings(), source.dataset_path(), pb::PERMISSION_ADMIN));
  }
  CopySearch search(session, call, request, response);
  CO_RETURN_IF_ERROR(co_await search.search_staged_files());
  CO_RETURN_IF_ERROR(co_await search.search_index(MoveItemKind::kName));
  co_return co_await search.search_index(MoveItemKind::kLostFile);
}

Task<Result<std::map<std::size_t, pb::MoveTarget>>> search_site_for_copies(const ClusterView& view, ShardRouter& router,
                                                                           const std::vector<pb::DeletedFile>& files,
                                                                           std::string purged_path, Deadline deadline) {
  std::map<std::size_t, pb::MoveTarget> targets;
  for (std::size_t first_index = 0; first_index < files.size(); first_index += kMaxPageItemCount) {
    const auto page =
        std::span(files).subspan(first_index, std::min<std::size_t>(files.size() - first_index, kMaxPageItemCount));
    Request request;
    request.set_purged_path(purged_path);
    for (const pb::DeletedFile& file : page) *request.add_move_sources() = make_move_source(view.get_settings(), file);
    const auto ask_shard = [&](Request shard_request) -> Task<Status> {
      CO_ASSIGN_OR_RETURN(const Response response,
                          co_await router.call_leader<pb::GetPendingEvents>(shard_request, deadline));
      for (const pb::UnreplicatedCopy& copy : response.copies()) {
        pb::MoveTarget target;
        target.set_path(copy.path());
        target.set_min_sequence(copy.min_sequence());
        if (copy.source_index() >= page.size()) continue;
        const auto [position, is_first] = targets.emplace(first_index + copy.source_index(), std::move(target));
        if (!is_first && page[copy.source_index()].entry().size() == 0) {
          position->second.set_min_sequence(kAmbiguousTargetSequence);
        }
      }
      co_return Status{};
    };
    std::vector<Task<Status>> calls;
    for (std::uint32_t shard_id = 0; shard_id < view.get_settings().shard_count(); ++shard_id) {
      request.set_shard_id(shard_id);
      calls.push_back(ask_shard(request));
    }
    CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(calls)));
  }
  co_return targets;
}

Task<Result<std::map<std::size_t, std::string>>> find_unreplicated_copies(const ClusterView& view, ShardRouter& router,
                                                                          const std::vector<pb::DeletedFile>& files,
                                                                          std::string purged_path, Deadline deadline) {
  std::map<std::size_t, std::string> copy_paths;
  const pb::ClusterMap& map = view.get_map();
  if (map.role() != pb::SITE_ROLE_PRIMARY && map.role() != pb::SITE_ROLE_PROMOTED) co_return copy_paths;
  std::vector<pb::DeletedFile> sources;
  std::vector<std::size_t> file_indexes;
  for (std::size_t index = 0; index < files.size(); ++index) {
    if (is_promoted_before_rejoin(map) && !files[index].entry().is_replicated_from_peer()) continue;
    sources.push_back(files[index]);
    file_indexes.push_back(index);
  }
  CO_ASSIGN_OR_RETURN(const auto targets,
                      co_await search_site_for_copies(view, router, sources, std::move(purged_path), deadline));
  for (const auto& [index, target] : targets) copy_paths.emplace(file_indexes[index], target.path());
  co_return copy_paths;
}

}  // namespace paldera::metadata
