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

// The lost peer may return with what it had replicated, and then applies this site's purges.
bool is_promoted_before_rejoin(const pb::ClusterMap& map) {
  return map.role() == pb::SITE_ROLE_PROMOTED && map.role_state().takeover_token() == 0;
}

// A copy passes from a staging dataset to the backlog, and may leave that as a lost file, so the scans have this order.
// No time releases a replicated source, because a copy and its source get theirs from different leaders.
class CopySearch {
 public:
  CopySearch(const ShardSession& session, const CallContext& call, const Request& request, Response& response)
      : session_(session),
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
    const auto source_keys = source_indexes_ | std::views::keys;
    for (const MoveKey& move_key : std::set<MoveKey>(source_keys.begin(), source_keys.end())) {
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

  Task<Status> search_backlog() {
    const std::string prefix = make_key(Table::kBacklog);
    std::vector<std::string> dataset_paths;
    const auto add_dataset = [&](std::string_view key, std::string_view) {
      dataset_paths.emplace_back(key.substr(prefix.size()));
      return true;
    };
    CO_RETURN_IF_ERROR(co_await scanner_.scan_range(prefix, get_prefix_end(prefix), add_dataset));
    for (const std::string& path : dataset_paths) {
      const pb::DatasetRecord record = session_.read_dataset(path).value_or(pb::DatasetRecord{});
      if (skips_files_from_peer_ && record.dataset().is_replicated_from_peer() &&
          !is_shallow_dataset(session_.get_settings(), path)) {
        continue;
      }
      std::set<MoveKey> purged_keys;  // Of files that the replica site has, and destroys before the visited event.
      const auto visit_event = [&](std::string_view, std::string_view value) {
        const auto creation = parse_record<pb::EventRecord>(value);
        const pb::Event& event = creation.event();
        if (event.type() == pb::EVENT_TYPE_PURGE && event.size() != 0 &&
            event.file_id() <= record.dataset().remote_safe_sequence() &&
            source_indexes_.contains(make_move_key(event))) {
          purged_keys.insert(make_move_key(event));
        }
        if (event.type() == pb::EVENT_TYPE_RENAME && event.size() == 0) {  // rsync closes a temporary name.
          match_renamed_file(record, event);
        } else if (may_be_copy(creation)) {
          match_sources(record, creation, event, purged_keys);
        }
        return !source_indexes_.empty();
      };
      CO_RETURN_IF_ERROR(co_await scanner_.scan_range(
          make_key(Table::kEvent, record.dataset_id(), record.dataset().remote_safe_sequence() + 1),
          make_key(Table::kEvent, record.dataset_id(), record.dataset().last_sequence() + 1), visit_event));
    }
    co_return Status{};
  }

  // The replica site acknowledges a file that is recorded as lost without having its bytes.
  Task<Status> search_lost_files() {
    std::vector<pb::DatasetRecord> records;
    const std::string prefix = make_key(Table::kDataset);
    CO_RETURN_IF_ERROR(
        co_await scanner_.scan_range(prefix, get_prefix_end(prefix), [&](std::string_view, std::string_view value) {
          auto record = parse_record<pb::DatasetRecord>(value);
          if (may_have_unreplicated_loss(record.dataset())) records.push_back(std::move(record));
          return true;
        }));
    for (const pb::DatasetRecord& record : records) {
      const auto visit_entry = [&](std::string_view, std::string_view value) {
        const auto entry = parse_record<pb::EntryRecord>(value);
        if (!may_lack_remote_copy(entry)) return true;
        const auto creation = DatasetReader(session_.get_state(), record).read_event(entry.entry().sequence());
        if (creation) match_sources(record, *creation, creation->event());
        return true;
      };
      const std::string entry_prefix = make_key(Table::kEntry, record.dataset_id());
      CO_RETURN_IF_ERROR(co_await scanner_.scan_range(entry_prefix, get_prefix_end(entry_prefix), visit_entry));
    }
    co_return Status{};
  }

 private:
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
  bool may_be_copy(const pb::EventRecord& creation) const {
    if (creation.event().type() == pb::EVENT_TYPE_MAKE_DIRECTORY) return false;
    if (!creation.inode().has_deletion()) return creation.has_inode();
    const pb::Inode::Deletion& deletion = creation.inode().deletion();
    return !deletion.is_purged() &&
           (request_.purged_path().empty() || !is_path_within(deletion.path(), request_.purged_path()));
  }

  void match_renamed_file(const pb::DatasetRecord& record, const pb::Event& rename) {
    if (!source_indexes_.contains(make_move_key(rename))) return;
    const auto creation = DatasetReader(session_.get_state(), record).read_event(rename.file_id());
    if (creation && may_be_copy(*creation)) match_sources(record, *creation, rename);
  }

  // `event` is the creation, or a rename of that file.
  // Of two deleted files that are both unreplicated, only the newer holds the other back, so there is no cycle.
  // A copy in the source's dataset replicates before the source's purge. It still holds back an unreplicated source
  // with one of `purged_keys`, because the replica site may skip a purged file, and then has no such bytes until the
  // copy.
  void match_sources(const pb::DatasetRecord& record, const pb::EventRecord& creation, const pb::Event& event,
                     const std::set<MoveKey>& purged_keys = {}) {
    const MoveKey key = make_move_key(event);
    if (!source_indexes_.contains(key)) return;
    const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).locate_file(creation);
    if (skips_files_from_peer_ && file.is_ok() && is_entry_from_peer(record, file->record.entry())) return;
    add_copies(key, file.is_ok() ? file->path : "/", event.sequence(), [&](const pb::MoveSource& source) {
      return (source.dataset_path() != record.dataset().path() ||
              (source.is_unreplicated() && purged_keys.contains(key))) &&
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

Task<Status> search_shard_for_copies(const ShardSession& session, const CallContext& call, const Request& request,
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
  CO_RETURN_IF_ERROR(co_await search.search_backlog());
  co_return co_await search.search_lost_files();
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
