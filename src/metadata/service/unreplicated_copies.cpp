#include "metadata/service/unreplicated_copies.h"

#include <algorithm>

#include "base/first_error.h"
#include "base/path.h"
#include "metadata/service/authorization.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/sliced_scanner.h"
#include "metadata/state/dataset_reader.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

using Request = pb::GetPendingEvents::Request;
using Response = pb::GetPendingEvents::Response;

// The copy and the deletion get their times from different leaders.
constexpr Duration kMaxClockSkew = 10min;

class CopySearch {
 public:
  CopySearch(const ShardSession& session, const CallContext& call, const Request& request, Response& response)
      : session_(session),
        principal_(*call.principal),
        request_(request),
        response_(response),
        scanner_(session, call.deadline) {
    for (int index = 0; const pb::MoveSource& source : request.move_sources()) {
      if (source.size() > 0) source_indexes_.emplace(std::pair(source.size(), source.checksum()), index);
      last_deletion_unix_ns_ = std::max(last_deletion_unix_ns_, source.deletion_unix_ns());
      ++index;
    }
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
      const auto visit_event = [&](std::string_view, std::string_view value) {
        const auto creation = parse_record<pb::EventRecord>(value);
        if (may_be_copy(creation)) match_sources(record, creation);
        return creation.event().time_unix_ns() - kMaxClockSkew.count() <= last_deletion_unix_ns_;
      };
      CO_RETURN_IF_ERROR(co_await scanner_.scan_range(
          make_key(Table::kEvent, record.dataset_id(), record.dataset().remote_safe_sequence() + 1),
          make_key(Table::kEvent, record.dataset_id(), record.dataset().last_sequence() + 1), visit_event));
    }
    co_return Status{};
  }

 private:
  // A deleted copy may have been moved on, and holds its source back until it is purged itself.
  bool may_be_copy(const pb::EventRecord& creation) const {
    if (!creation.inode().has_deletion()) return creation.has_inode();
    const pb::Inode::Deletion& deletion = creation.inode().deletion();
    return !deletion.is_purged() &&
           (request_.purged_path().empty() || !is_path_within(deletion.path(), request_.purged_path()));
  }

  // A copy is newer than its source, so two deleted files never hold each other back.
  void match_sources(const pb::DatasetRecord& record, const pb::EventRecord& creation) {
    const pb::Event& event = creation.event();
    for (auto [position, end] = source_indexes_.equal_range({event.size(), event.checksum()}); position != end;) {
      const pb::MoveSource& source = request_.move_sources(position->second);
      if (source.dataset_path() == record.dataset().path() || event.time_unix_ns() <= source.creation_unix_ns() ||
          event.time_unix_ns() - kMaxClockSkew.count() > source.deletion_unix_ns()) {
        ++position;
        continue;
      }
      const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).locate_file(creation);
      pb::UnreplicatedCopy& copy = *response_.add_copies();
      copy.set_source_index(position->second);
      copy.set_path(file.is_ok() && has_any_permission(principal_, file->path) ? file->path : "/");
      position = source_indexes_.erase(position);
    }
  }

  const ShardSession& session_;
  const Principal& principal_;
  const Request& request_;
  Response& response_;
  SlicedScanner scanner_;
  std::multimap<std::pair<std::uint64_t, Checksum>, int> source_indexes_;  // By size and checksum.
  std::int64_t last_deletion_unix_ns_ = 0;
};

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
  co_return co_await search.search_backlog();
}

Task<Result<std::map<std::size_t, std::string>>> find_unreplicated_copies(const ClusterView& view, ShardRouter& router,
                                                                          const std::vector<pb::DeletedFile>& files,
                                                                          std::string purged_path, Deadline deadline) {
  std::map<std::size_t, std::string> copy_paths;
  // In format 1 a leader may lack the method.
  if (files.empty() || view.get_map().role() != pb::SITE_ROLE_PRIMARY || view.get_format_version() < 2) {
    co_return copy_paths;
  }
  Request request;
  request.set_purged_path(std::move(purged_path));
  for (const pb::DeletedFile& file : files) {
    pb::MoveSource& source = *request.add_move_sources();
    source.set_dataset_path(std::string(get_entry_dataset(view.get_settings(), file.entry().path())));
    source.set_size(file.entry().size());
    source.set_checksum(file.entry().checksum());
    source.set_creation_unix_ns(file.entry().creation_unix_ns());
    source.set_deletion_unix_ns(file.deletion_unix_ns());
  }
  const auto ask_shard = [&](Request shard_request) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const Response response,
                        co_await router.call_leader<pb::GetPendingEvents>(shard_request, deadline));
    for (const pb::UnreplicatedCopy& copy : response.copies()) {
      if (copy.source_index() < files.size()) copy_paths.emplace(copy.source_index(), copy.path());
    }
    co_return Status{};
  };
  std::vector<Task<Status>> calls;
  for (std::uint32_t shard_id = 0; shard_id < view.get_settings().shard_count(); ++shard_id) {
    request.set_shard_id(shard_id);
    calls.push_back(ask_shard(request));
  }
  CO_RETURN_IF_ERROR(co_await collect_first_error(std::move(calls)));
  co_return copy_paths;
}

}  // namespace paldera::metadata
