#include "base/log.h"
#include "base/path.h"
#include "cli/commands.h"
#include "cli/complete_walk.h"
#include "cli/descriptions.h"
#include "cli/exit_status.h"
#include "cli/formatting.h"
#include "cli/session.h"
#include "client/dataset_copy.h"
#include "client/deleted_files.h"
#include "client/remote_safety.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxConcurrentReadCount = 16;

struct ListingOptions {
  std::string path;
  bool is_recursive = false;
  bool lists_deleted_files = false;
};

// The states of the datasets that a listing has met, as this site has them.
class DatasetStates {
 public:
  explicit DatasetStates(Session& session) : session_(session), reader_(session.get_reader()) {}

  // The dataset that `entry` is, or else the one that holds it.
  std::string get_dataset_path(const pb::Entry& entry) const {
    const pb::SiteSettings& settings = reader_.get_settings();
    return std::string(entry.type() == pb::ENTRY_TYPE_DIRECTORY ? get_directory_dataset(settings, entry.path())
                                                                : get_entry_dataset(settings, entry.path()));
  }

  // Nothing if the key may not read the state, or if the dataset has just been removed.
  Task<Result<std::optional<pb::DatasetState>>> read_state(pb::Entry entry) {
    const std::string dataset_path = get_dataset_path(entry);
    if (const auto known = states_.find(dataset_path); known != states_.end()) co_return known->second;
    if (session_.has_client()) {
      CO_ASSIGN_OR_RETURN(const auto state, co_await read_discarded_state(session_.get_client(), dataset_path));
      if (state) co_return record_state(dataset_path, *state);
    }
    pb::ReadEvents::Request request;
    request.set_dataset_path(dataset_path);
    const Result<pb::ReadEvents::Response> response = co_await reader_.read_events(request);
    if (response.has_error(ErrorCode::kPermissionDenied) || response.has_error(ErrorCode::kNotFound)) {
      co_return states_[dataset_path] = std::nullopt;
    }
    CO_RETURN_IF_ERROR(response);
    co_return record_state(dataset_path, get_reported_state(response->dataset()));
  }

  // Reads the states of the datasets among `page` concurrently. read_state() reports any error.
  Task<void> prefetch_states(const pb::ListDirectory::Response& page) {
    // At a fenced site a dataset may have the state of a discarded history instead.
    if (session_.has_client() && session_.get_client().get_view().get_map().role() != pb::SITE_ROLE_FENCED) {
      co_await prefetch_by_shard(page);
    }
    std::vector<Task<Result<std::optional<pb::DatasetState>>>> reads;
    for (const pb::Entry& entry : page.entries()) {
      if (get_dataset_path(entry) == entry.path()) reads.push_back(read_state(entry));
      if (reads.size() == kMaxConcurrentReadCount) co_await wait_for_all(std::exchange(reads, {}));
    }
    co_await wait_for_all(std::move(reads));
  }

 private:
  static constexpr Duration kPrefetchTimeout = 10s;

  // A dataset that was created again keeps its tombstone until its first event.
  std::optional<pb::DatasetState> record_state(const std::string& dataset_path, pb::DatasetState state) {
    return states_[dataset_path] = state == pb::DATASET_STATE_REMOVED ? pb::DATASET_STATE_OPEN : state;
  }

  Task<void> prefetch_by_shard(const pb::ListDirectory::Response& page) {
    std::map<ShardId, pb::ReadEvents::Request> requests;
    for (const pb::Entry& entry : page.entries()) {
      if (get_dataset_path(entry) != entry.path()) continue;
      const ShardId shard_id = get_dataset_shard(reader_.get_settings(), entry.path());
      pb::ReadEvents::Request& request = requests[shard_id];
      request.set_shard_id(to_integer(shard_id));
      request.set_dataset_path(std::string(get_parent_path(entry.path())));
      request.add_child_names(std::string(get_base_name(entry.path())));
    }
    std::vector<Task<Status>> calls;
    calls.reserve(requests.size());
    for (auto& [shard_id, request] : requests) calls.push_back(read_shard_states(std::move(request)));
    co_await wait_for_all(std::move(calls));
  }

  Task<Status> read_shard_states(pb::ReadEvents::Request request) {
    Client& client = session_.get_client();
    CO_ASSIGN_OR_RETURN(const auto response, co_await client.get_router().call_leader<pb::ReadEvents>(
                                                 request, client.get_runtime().clock.get_deadline(kPrefetchTimeout)));
    for (int index = 0; index < std::min(response.child_names_size(), response.child_states_size()); ++index) {
      record_state(join_path(request.dataset_path(), response.child_names(index)), response.child_states(index));
    }
    co_return Status{};
  }

  Session& session_;
  StoreReader& reader_;
  std::map<std::string, std::optional<pb::DatasetState>> states_;
};

std::int64_t get_modification_time(const pb::Entry& entry) {
  const pb::Attributes& attributes = entry.attributes();
  return attributes.has_modification_unix_ns() ? attributes.modification_unix_ns() : entry.creation_unix_ns();
}

JsonObject describe_entry(const Session& session, const pb::Entry& entry,
                          std::optional<pb::DatasetState> dataset_state) {
  JsonObject json;
  json.add_string("path", entry.path()).add_string("type", get_entry_type_name(entry)).add_number("size", entry.size());
  if (entry.type() == pb::ENTRY_TYPE_FILE) {
    json.add_string("checksum", format_checksum(entry.checksum()));
  } else {
    json.add_null("checksum");
  }
  json.add_number("sequence", entry.has_staged() ? std::nullopt : std::optional(entry.sequence()));
  json.add_boolean("remote_safe", entry.is_remote_safe());
  // A gateway reports only whether the entry is remote-safe.
  if (session.has_client() || entry.is_remote_safe()) {
    json.add_boolean("acknowledged", is_entry_acknowledged(entry));
  } else {
    json.add_null("acknowledged");
  }
  if (entry.has_staged()) {
    json.add_boolean("staged", true).add_boolean("open", entry.staged().is_open());
    json.add_number("link_count", entry.staged().link_count());
  }
  json.add_number("modification_unix_ns", get_modification_time(entry));
  if (entry.attributes().has_mode()) json.add_string("mode", fmt::format("{:04o}", entry.attributes().mode()));
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) json.add_string("target", entry.symlink_target());
  if (entry.is_incomplete()) json.add_boolean("incomplete", true);
  if (entry.is_lost()) json.add_boolean("lost", true);
  if (dataset_state) json.add_string("dataset_state", get_dataset_state_name(*dataset_state));
  return json;
}

std::string format_annotated_path(const pb::Entry& entry) {
  std::string text = entry.path();
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY && text != "/") text += "/";
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) text += " -> " + entry.symlink_target();
  if (entry.staged().is_open()) text += " (open)";
  if (entry.is_incomplete()) text += " (incomplete)";
  if (entry.is_lost()) text += " (lost)";
  return text;
}

std::string_view get_protection_name(const pb::Entry& entry) {
  if (entry.has_staged()) return "staged";
  if (entry.is_acknowledged_without_lease()) return "unconfirmed";
  return entry.is_remote_safe() ? "remote-safe" : "local";
}

Task<Status> print_entry(Session& session, DatasetStates& states, pb::Entry entry) {
  CO_ASSIGN_OR_RETURN(const std::optional<pb::DatasetState> state, co_await states.read_state(entry));
  if (session.get_options().prints_json) {
    co_await session.print_line(describe_entry(session, entry, state).get_text());
  } else {
    std::string text = format_annotated_path(entry);
    // Beamline and proposal directories normally stay open.
    const bool is_scan =
        get_path_depth(entry.path()) == get_dataset_depth(session.get_reader().get_settings(), entry.path());
    if (state && states.get_dataset_path(entry) == entry.path() && (is_scan || state != pb::DATASET_STATE_OPEN)) {
      text += fmt::format(" ({})", get_dataset_state_name(*state));
    }
    co_await session.print_line(fmt::format(
        "{:>9}  {}  {:<11}  {}", entry.type() == pb::ENTRY_TYPE_FILE ? format_size(entry.size()) : "-",
        format_unix_time(get_modification_time(entry)), get_protection_name(entry), escape_control_characters(text)));
  }
  co_return Status{};
}

Task<Status> list_deleted_files(Session& session, const ListingOptions& options) {
  if (!session.has_client()) co_return Error{ErrorCode::kInvalidArgument, "--deleted needs --config, not an endpoint"};
  co_return co_await visit_deleted_files(session.get_client(), options.path, [&](pb::DeletedFile file) -> Task<Status> {
    const pb::Entry& entry = file.entry();
    if (options.is_recursive || entry.path() == options.path || get_parent_path(entry.path()) == options.path) {
      co_await session.print_result(describe_deleted_file(file).add_string("type", get_entry_type_name(entry)),
                                    format_deleted_file(file));
    }
    co_return Status{};
  });
}

// A replica site has no events of a staging dataset, which would otherwise seem empty for days.
Task<Status> check_not_staged_elsewhere(Session& session, std::string dataset_path) {
  pb::ReadEvents::Request events;
  events.set_dataset_path(dataset_path);
  const auto response = co_await session.get_reader().read_events(events);
  if (!response.is_ok() || response->dataset().file_count() > 0) co_return Status{};
  pb::CheckDatasetCopy::Request request;
  request.set_dataset_path(dataset_path);
  const auto copy = co_await session.check_dataset_copy(std::move(request));
  const Status status = copy.is_ok() ? check_not_staged(dataset_path, *copy) : Status{};
  if (!status.has_error(ErrorCode::kPrimaryUnreachable)) co_return status;
  // This site has no directory or link of a staging dataset either.
  CO_ASSIGN_OR_RETURN(const auto page,
                      co_await session.get_reader().list_directory({.path = dataset_path, .limit = 1}));
  co_return page.entries().empty() ? status : Status{};
}

Task<Status> run_ls(Session& session, const ListingOptions& options) {
  if (options.lists_deleted_files) co_return co_await list_deleted_files(session, options);
  StoreReader& client = session.get_reader();
  CO_ASSIGN_OR_RETURN(pb::Entry root, co_await client.look_up_entry(options.path));
  DatasetStates states(session);
  CO_ASSIGN_OR_RETURN(const std::optional<pb::DatasetState> state, co_await states.read_state(root));
  if (state == pb::DATASET_STATE_ABORTED) print_aborted_notice(states.get_dataset_path(root));
  if (root.type() != pb::ENTRY_TYPE_DIRECTORY) co_return co_await print_entry(session, states, std::move(root));
  const auto is_dataset_root = [&](const pb::Entry& entry) {
    return entry.type() == pb::ENTRY_TYPE_DIRECTORY &&
           get_path_depth(entry.path()) == get_dataset_depth(client.get_settings(), entry.path());
  };
  const auto check_not_staged_root = [&](pb::Entry entry) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const std::optional<pb::DatasetState> dataset_state, co_await states.read_state(entry));
    if (dataset_state != pb::DATASET_STATE_OPEN) co_return Status{};
    co_return co_await check_not_staged_elsewhere(session, entry.path());
  };
  if (is_dataset_root(root)) CO_RETURN_IF_ERROR(co_await check_not_staged_root(root));
  if (options.is_recursive) {
    const auto report_omission = [&](std::string path) -> Task<Status> {
      session.report_status(make_omission_error(path));
      co_return Status{};
    };
    bool is_primary_unreachable = false;
    std::vector<Task<Status>> checks;  // Concurrent, because each can take a WAN round trip.
    const auto run_checks = [&]() -> Task<void> {
      for (const Status& status : co_await wait_for_all(std::exchange(checks, {}))) {
        is_primary_unreachable |= status.has_error(ErrorCode::kPrimaryUnreachable);
        if (status.has_error(ErrorCode::kNotReplicated)) print_notice(status.get_error().message);
      }
    };
    const auto visit_entry = [&](pb::Entry entry) -> Task<Status> {
      CO_RETURN_IF_ERROR(co_await print_entry(session, states, entry));
      // Without the primary, every open dataset is listed as far as this site has it.
      if (!is_primary_unreachable && is_dataset_root(entry)) checks.push_back(check_not_staged_root(std::move(entry)));
      if (checks.size() == kMaxConcurrentReadCount) co_await run_checks();
      co_return Status{};
    };
    const Status status = co_await client.walk_tree(options.path, visit_entry, true, report_omission);
    co_await run_checks();
    co_return status;
  }
  for (ListRequest request{.path = options.path, .computes_directory_safety = true};;) {
    CO_ASSIGN_OR_RETURN(const pb::ListDirectory::Response page, co_await client.list_directory(request));
    co_await states.prefetch_states(page);
    for (const pb::Entry& entry : page.entries()) CO_RETURN_IF_ERROR(co_await print_entry(session, states, entry));
    if (!page.has_more() || page.entries().empty()) co_return Status{};
    request.start_after = get_sort_key(*page.entries().rbegin());
    request.select_snapshot(page);
  }
}

Task<Status> run_stat(Session& session, const ListingOptions& options) {
  StoreReader& client = session.get_reader();
  CO_ASSIGN_OR_RETURN(pb::Entry entry, co_await client.look_up_entry(options.path));
  entry.set_is_remote_safe(co_await client.compute_remote_safety(entry));
  if (session.has_client() && !entry.is_remote_safe() &&
      has_replica_site(session.get_client().get_view().get_map().role())) {
    pb::ListDirectory::Response page;
    *page.add_entries() = std::move(entry);
    RemoteSafety remote_safety(session.get_client());
    co_await remote_safety.mark_directories(page);
    entry = page.entries(0);
  }
  DatasetStates states(session);
  CO_ASSIGN_OR_RETURN(const std::optional<pb::DatasetState> state, co_await states.read_state(entry));
  JsonObject json = describe_entry(session, entry, state);
  std::string text;
  append_report_line(text, "Path", format_annotated_path(entry));
  append_report_line(text, "Type", get_entry_type_name(entry));
  if (state) {
    append_report_line(text, "Dataset",
                       fmt::format("{} ({})", states.get_dataset_path(entry), get_dataset_state_name(*state)));
  }
  append_report_line(text, "Sequence number",
                     entry.has_staged() ? "none: it is staged, and can change" : std::to_string(entry.sequence()));
  append_report_line(text, "Modified", format_unix_time(get_modification_time(entry)));
  append_report_line(text, "Remote-safe", entry.is_remote_safe() ? "yes" : "no");
  if (entry.is_acknowledged_without_lease())
    append_report_line(text, "Acknowledged", "yes, but the replica site is not in contact");
  if (entry.type() == pb::ENTRY_TYPE_FILE) {
    append_report_line(text, "Size", fmt::format("{} bytes ({})", entry.size(), format_size(entry.size())));
    append_report_line(text, "Checksum", format_checksum(entry.checksum()));
  }
  // A gateway does not expose the chunks of a file.
  if (entry.type() == pb::ENTRY_TYPE_FILE && !entry.is_lost() && !entry.staged().is_open() && session.has_client()) {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file(options.path, RedirectPolicy::kRefuse));
    CO_ASSIGN_OR_RETURN(const FileHealth health, co_await reader->get_health());
    const std::string tier_name = format_enum_name(pb::Tier_Name(health.tier), "TIER_");
    json.add_string("tier", tier_name).add_number("margin", health.margin);
    append_report_line(text, "Tier", tier_name);
    append_report_line(text, "Margin", std::to_string(health.margin));
  } else {
    json.add_null("tier").add_null("margin");
  }
  co_await session.print_result(json, text);
  co_return Status{};
}

}  // namespace

void add_listing_commands(Command parent) {
  auto& options = parent.create_options<ListingOptions>();

  Command ls = parent.add_command("ls", "List a directory");
  ls.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  ls.add_flag("-r,--recursive", "List everything below the directory, across datasets", options.is_recursive);
  ls.add_flag("--deleted", "List the deleted files that can be restored, instead", options.lists_deleted_files);
  ls.set_reader_action([&options](Session& session) { return run_ls(session, options); });

  Command stat = parent.add_command("stat", "Show one entry, with the tier and margin of a file");
  stat.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  stat.set_reader_action([&options](Session& session) { return run_stat(session, options); });
}

}  // namespace paldera
