#include "client/site_client.h"

#include "base/path.h"
#include "client/buffered_file_writer.h"
#include "client/dataset_copy.h"
#include "client/live_file_reader.h"
#include "client/repeated_write.h"
#include "client/row_reservation.h"
#include "client/staged_file_writer.h"
#include "proto/replication.pb.h"
#include "rpc/conversions.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kRoleChangeTimeoutFactor = 6;  // In failure timeouts.

// The paths of the operation. The first one determines its dataset.
std::vector<std::string*> list_operation_paths(pb::Mutation& mutation) {
  switch (mutation.operation_case()) {
    case pb::Mutation::kWriteFile:
      return {mutation.mutable_write_file()->mutable_path()};
    case pb::Mutation::kMakeDirectory:
      return {mutation.mutable_make_directory()->mutable_path()};
    case pb::Mutation::kMakeSymlink:
      return {mutation.mutable_make_symlink()->mutable_path()};
    case pb::Mutation::kRename:
      return {mutation.mutable_rename()->mutable_old_path(), mutation.mutable_rename()->mutable_new_path()};
    case pb::Mutation::kMakeHardLink:
      return {mutation.mutable_make_hard_link()->mutable_old_path(),
              mutation.mutable_make_hard_link()->mutable_new_path()};
    case pb::Mutation::kSetAttributes:
      return {mutation.mutable_set_attributes()->mutable_path()};
    case pb::Mutation::kRemoveDirectory:
      return {mutation.mutable_remove_directory()->mutable_path()};
    case pb::Mutation::kDeleteFile:
      return {mutation.mutable_delete_file()->mutable_path()};
    case pb::Mutation::kRestoreFile:
      return {mutation.mutable_restore_file()->mutable_path()};
    case pb::Mutation::kPurgeFiles:
      return {mutation.mutable_purge_files()->mutable_path()};
    default:
      return {};
  }
}

Status normalize_mutation(const pb::SiteSettings& settings, pb::Mutation& mutation) {
  const std::vector<std::string*> paths = list_operation_paths(mutation);
  for (std::string* path : paths) {
    ASSIGN_OR_RETURN(*path, normalize_path(*path));
  }
  if (mutation.dataset_path().empty() && !paths.empty()) {
    const bool names_contents = mutation.has_remove_directory() || mutation.has_purge_files();
    mutation.set_dataset_path(std::string(names_contents ? get_directory_dataset(settings, *paths.front())
                                                         : get_entry_dataset(settings, *paths.front())));
  }
  ASSIGN_OR_RETURN(*mutation.mutable_dataset_path(), normalize_path(mutation.dataset_path()));
  return {};
}

Status check_regular_file(const pb::Entry& entry) {
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) {
    return make_error(ErrorCode::kIsDirectory, "{} is a directory", entry.path());
  }
  if (entry.type() == pb::ENTRY_TYPE_SYMLINK) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a symbolic link to {}", entry.path(), entry.symlink_target());
  }
  return {};
}

// The existing entry that `mutation` changes or removes; empty for other mutations.
std::string get_changed_entry_path(const pb::Mutation& mutation) {
  if (mutation.has_delete_file()) return mutation.delete_file().path();
  if (mutation.has_remove_directory()) return mutation.remove_directory().path();
  if (mutation.has_set_attributes()) return mutation.set_attributes().path();
  return mutation.rename().old_path();
}

}  // namespace

SiteClient::SiteClient(std::unique_ptr<SiteConnection> site)
    : site_(std::move(site)), read_context_(*site_), write_context_(*site_) {}

Task<void> SiteClient::release_segments() {
  TaskGroup tasks;
  tasks.spawn_task(write_context_.activity_reporter.send_last_report());
  co_await write_context_.row_store.release_segments();
  co_await tasks.join_tasks();
}

Task<Status> SiteClient::check_new_file(std::string& path) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  if (path == "/") co_return Error{ErrorCode::kIsDirectory, "/ is a directory"};
  // A cached refusal may have been lifted.
  if (!site_->check_writable().is_ok() || !site_->check_admission(path).is_ok()) co_await site_->refresh_map();
  CO_RETURN_IF_ERROR(site_->check_writable());
  Status admission = site_->check_admission(path);
  if (admission.is_ok() || !site_->check_admission(path, true).is_ok()) co_return admission;
  // Only the backlog is full.
  pb::LookUp::Request request;
  request.set_checks_creation(true);
  const Result<pb::LookUp::Response> name = co_await look_up_path(path, std::move(request));
  const bool is_staged = name.is_ok() && (name->has_entry() ? name->entry().has_staged() : name->is_staging());
  co_return is_staged ? Status{} : admission;
}

Task<Result<std::unique_ptr<FileWriter>>> SiteClient::create_file(std::string path, CreateOptions options) {
  CO_RETURN_IF_ERROR(co_await check_new_file(path));
  co_return std::make_unique<BufferedFileWriter>(write_context_, read_context_, std::move(path), std::move(options));
}

Task<Status> SiteClient::join_staged_parts(std::string path) {
  CO_ASSIGN_OR_RETURN(const auto reader, co_await open_local_file(path));
  reader->set_part_of_write();
  BufferedFileWriter writer(write_context_, read_context_, path,
                            {.accepts_identical = false,
                             .relocated_staged_id = reader->get_entry().staged().staged_id(),
                             .recovers_after_finish = false});
  CO_RETURN_IF_ERROR(co_await reader->stream_range(0, kMaxFileBytes,
                                                   [&](Buffer data) { return writer.append_data(std::move(data)); }));
  co_return to_status(co_await writer.close_file());
}

Task<Result<std::unique_ptr<StagedFileWriter>>> SiteClient::open_staged_file(std::string path,
                                                                             StagedOpenOptions options) {
  CO_RETURN_IF_ERROR(co_await check_new_file(path));
  auto writer = co_await open_staged_writer(write_context_, read_context_, path, options);
  if (!writer.has_error(ErrorCode::kSealed)) co_return writer;
  CO_RETURN_IF_ERROR(co_await join_staged_parts(path));
  co_return co_await open_staged_writer(write_context_, read_context_, std::move(path), std::move(options));
}

std::unique_ptr<LiveFileReader> SiteClient::open_live_file(pb::Entry entry) {
  return make_live_reader(read_context_, std::move(entry));
}

Task<Result<pb::Entry>> SiteClient::confirm_repeated_write(std::string path, std::uint64_t size,
                                                           std::optional<Checksum> checksum, BlockSource read_block) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  co_return co_await paldera::confirm_repeated_write(*site_, std::move(path), size, checksum, std::move(read_block));
}

std::unique_ptr<FileReader> SiteClient::open_draft(std::string path, std::uint64_t draft_id) {
  std::string dataset_path(get_entry_dataset(site_->get_settings(), path));
  return StoredFileReader::open_draft(read_context_, std::move(dataset_path), std::move(path), draft_id);
}

std::shared_ptr<void> SiteClient::lease_draft(std::string_view dataset_path, std::uint64_t draft_id) {
  std::set<std::uint64_t>& draft_ids = write_context_.leased_drafts[site_->get_shard_id(dataset_path)];
  draft_ids.insert(draft_id);
  return {&draft_ids, [draft_id](std::set<std::uint64_t>* ids) { ids->erase(draft_id); }};
}

Task<Result<ReservedRows>> SiteClient::reserve_rows(std::string dataset_path, std::vector<BufferList> rows) {
  return paldera::reserve_rows(write_context_, std::move(dataset_path), std::move(rows));
}

Task<Result<pb::MutationResult>> SiteClient::apply_checked_mutation(pb::Mutation mutation, CallerCheck check_caller) {
  CO_RETURN_IF_ERROR(normalize_mutation(site_->get_settings(), mutation));
  // A fenced site accepts the records of a lost file and of a move target, and the deletion of a staged file.
  const bool is_checked_by_shard = mutation.has_record_lost_file() || mutation.has_record_move_target() ||
                                   (mutation.has_delete_file() && get_role() == pb::SITE_ROLE_FENCED);
  if (!is_checked_by_shard && !site_->check_writable().is_ok()) {
    co_await site_->refresh_map();
    CO_RETURN_IF_ERROR(site_->check_writable());
  }
  const std::string changed_path = get_changed_entry_path(mutation);
  CO_ASSIGN_OR_RETURN(pb::MutationResult result,
                      co_await write_context_.mutations.submit_mutation(std::move(mutation), std::move(check_caller)));
  const Status status = from_proto(result.status());
  // The lost primary may have the entry, and a rejoin would bring it back unchanged.
  if (status.has_error(ErrorCode::kNotFound) && !changed_path.empty() &&
      site_->get_options().credentials.access_key != kServerAccessKey) {
    const Error error = co_await resolve_miss(changed_path, status.get_error());
    if (error.code == ErrorCode::kPrimaryUnreachable || is_transient(error.code)) co_return error;
  }
  CO_RETURN_IF_ERROR(status);
  co_return result;
}

Task<bool> SiteClient::wait_after_role_mismatch(std::uint32_t failure_count, std::optional<Deadline>& deadline) {
  site_->select_next_server();
  Clock& clock = site_->get_clock();
  if (!deadline) {
    deadline = std::min(site_->get_operation_deadline(),
                        clock.get_deadline(kRoleChangeTimeoutFactor * get_view().get_failure_timeout()));
  }
  const TimePoint retry_time = clock.get_deadline(get_retry_delay(failure_count));
  if (retry_time >= *deadline) co_return false;
  co_await clock.sleep_until(retry_time);
  co_return true;
}

template <typename Method>
Task<Result<typename Method::Response>> SiteClient::call_with_expected_role(std::string dataset_path,
                                                                            typename Method::Request request) {
  std::optional<Deadline> deadline;
  for (std::uint32_t failure_count = 1;; ++failure_count) {
    request.set_expects_primary(has_replica_site(get_role()));
    auto response = co_await site_->call_dataset<Method>(dataset_path, request);
    if (!request.expects_primary() || !response.has_error(ErrorCode::kNotReplicated)) co_return response;
    if (has_replica_site(get_role())) co_await site_->refresh_map();
    const bool has_new_role = !has_replica_site(get_role());
    request.clear_expects_primary();
    response = co_await site_->call_dataset<Method>(dataset_path, request);
    if (has_new_role || response.has_error(ErrorCode::kNotReplicated)) co_return response;
    // The error came only from expects_primary: the map of this client or that of the shard's leader is outdated.
    if (!co_await wait_after_role_mismatch(failure_count, deadline)) {
      co_return make_error(ErrorCode::kUnavailable,
                           "cannot look up a name in dataset {} while the role of site {} changes", dataset_path,
                           get_settings().site_name());
    }
  }
}

Task<Result<pb::LookUp::Response>> SiteClient::look_up_path(std::string& path, pb::LookUp::Request request) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  request.set_path(path);
  request.set_hides_open_files(site_->get_options().hides_open_files);
  co_return co_await call_with_expected_role<pb::LookUp>(std::string(get_entry_dataset(get_settings(), path)),
                                                         std::move(request));
}

Task<Error> SiteClient::resolve_miss(std::string path, Error local_error) {
  const bool has_primary = get_role() == pb::SITE_ROLE_REPLICA || site_->get_view().get_map().has_lost_primary();
  // The file that is in the way here may have been replaced by a directory at the primary.
  const bool is_miss = local_error.code == ErrorCode::kNotFound || local_error.code == ErrorCode::kNotDirectory;
  if (!is_miss || !has_primary) co_return local_error;
  pb::ResolveAtPrimary::Request request;
  request.set_path(path);
  request.set_is_from_peer(site_->get_options().remote_site.has_value());
  const auto response = co_await call_site<pb::ResolveAtPrimary>(request);
  if (!response.is_ok()) co_return response.get_error();
  if (response->entry().has_staged()) {
    co_return add_context(make_staging_error(get_entry_dataset(get_settings(), path)), path);
  }
  co_return make_error(ErrorCode::kNotReplicated, "{} exists at the primary site and is not yet replicated to {}", path,
                       site_->get_settings().site_name());
}

Task<Result<pb::Entry>> SiteClient::look_up_local_entry(std::string path) {
  CO_ASSIGN_OR_RETURN(pb::LookUp::Response response, co_await look_up_path(path));
  co_return std::move(*response.mutable_entry());
}

Task<Result<pb::Entry>> SiteClient::look_up_entry(std::string path) {
  CO_ASSIGN_OR_RETURN(path, normalize_path(path));
  pb::LookUp::Request request;
  request.set_requires_final_miss(true);
  Result<pb::LookUp::Response> response = co_await look_up_path(path, std::move(request));
  if (response.is_ok()) co_return std::move(*response->mutable_entry());
  const Error error = co_await resolve_miss(path, response.get_error());
  if (error.code != ErrorCode::kExpired) co_return error;
  co_return co_await look_up_local_entry(path);
}

Task<Result<NameState>> SiteClient::look_up_name_in(std::string path, std::optional<pb::ExpectedEntry> directory) {
  pb::LookUp::Request request;
  if (directory) *request.mutable_expected_directory() = *std::move(directory);
  request.set_checks_creation(true);
  CO_ASSIGN_OR_RETURN(pb::LookUp::Response response, co_await look_up_path(path, request));
  if (!response.has_entry()) {
    const Error error = co_await resolve_miss(path, {ErrorCode::kNotFound, ""});
    if (error.code == ErrorCode::kExpired) {
      CO_ASSIGN_OR_RETURN(response, co_await look_up_path(path, std::move(request)));
    } else if (error.code != ErrorCode::kNotFound) {
      co_return error;
    }
  }
  if (response.has_entry()) co_return NameState{.entry = std::move(*response.mutable_entry())};
  co_return NameState{.creation_status = from_proto(response.creation_status()), .is_staging = response.is_staging()};
}

Task<Result<pb::Entry>> SiteClient::look_up_local_directory(std::string path) {
  CO_ASSIGN_OR_RETURN(const pb::Entry entry, co_await look_up_local_entry(path));
  if (entry.type() == pb::ENTRY_TYPE_DIRECTORY) co_return entry;
  co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", path);
}

Task<Result<std::unique_ptr<StoredFileReader>>> SiteClient::open_local_file(std::string& path) {
  pb::LookUp::Request request;
  request.set_includes_layout(true);
  CO_ASSIGN_OR_RETURN(pb::LookUp::Response response, co_await look_up_path(path, std::move(request)));
  CO_RETURN_IF_ERROR(check_regular_file(response.entry()));
  co_return StoredFileReader::open_file(read_context_, std::string(get_entry_dataset(site_->get_settings(), path)),
                                        std::move(*response.mutable_entry()), std::move(*response.mutable_layout()));
}

Task<Result<std::unique_ptr<StoredFileReader>>> SiteClient::open_at_primary(std::string path) {
  if (const Semaphore::Permit lock = co_await primary_client_mutex_.acquire_permit(); !primary_client_) {
    ClientOptions options = site_->get_options();
    options.remote_site = get_view().get_map().peer();
    options.get_current_remote_site = [this]() -> const pb::PeerSite& { return get_view().get_map().peer(); };
    options.get_round_trip_time = [this] { return primary_round_trip_time_; };
    CO_ASSIGN_OR_RETURN(auto primary, co_await SiteConnection::connect(get_runtime(), std::move(options)));
    primary_client_ = std::make_unique<SiteClient>(std::move(primary));
  }
  CO_ASSIGN_OR_RETURN(auto reader, co_await primary_client_->open_local_file(path));
  reader->mark_redirected();
  co_return reader;
}

Task<Result<std::unique_ptr<FileReader>>> SiteClient::open_file(std::string path, RedirectPolicy policy) {
  auto reader = co_await open_local_file(path);
  if (reader.is_ok()) co_return *std::move(reader);
  const Error local_error = reader.get_error();
  Clock& clock = site_->get_clock();
  // The WAN can fill between the primary's answer and the connection, so a second attempt measures it again.
  for (bool is_last_attempt = false;; is_last_attempt = true) {
    const TimePoint start_time = clock.get_time();
    Error error = co_await resolve_miss(path, local_error);
    if (error.code == ErrorCode::kExpired) {
      reader = co_await open_local_file(path);
      if (reader.is_ok()) co_return *std::move(reader);
      co_return reader.get_error();
    }
    if (error.code != ErrorCode::kNotReplicated || policy == RedirectPolicy::kRefuse) co_return error;
    primary_round_trip_time_ = clock.get_time() - start_time;
    reader = co_await open_at_primary(path);
    if (reader.is_ok()) co_return *std::move(reader);
    // The local refusal may be of outdated names, or precede a handover. Only resolve_miss() knows if this miss is
    // final.
    if (reader.has_error(ErrorCode::kNotFound)) {
      if (get_role() != pb::SITE_ROLE_REPLICA) co_await site_->refresh_map();
      if (get_role() != pb::SITE_ROLE_REPLICA) co_return error;
      const Error miss = co_await resolve_miss(path, reader.get_error());
      if (miss.code == ErrorCode::kNotFound) co_return miss;
    }
    error.message += "; opening it there failed: " + reader.get_error().message;
    if (is_last_attempt || primary_client_ || !is_transient(reader.get_error().code)) co_return error;
  }
}

// The id may come from the primary's feed, so a site knows only about the ids that it has reached (I14). Servers get
// the answer of the site that they ask.
Task<Result<std::unique_ptr<FileReader>>> SiteClient::open_file_by_id(std::string dataset_path, std::uint64_t file_id) {
  CO_ASSIGN_OR_RETURN(dataset_path, normalize_path(dataset_path));
  auto reader = co_await open_local_file_by_id(dataset_path, file_id);
  if (!reader.has_error(ErrorCode::kNotFound) || site_->get_options().credentials.access_key == kServerAccessKey) {
    co_return reader;
  }
  const Result<pb::Dataset> dataset = co_await read_local_dataset(*this, dataset_path);
  if (!dataset.is_ok()) {
    const Error error = co_await resolve_miss(dataset_path, dataset.get_error());
    if (error.code != ErrorCode::kExpired) co_return error;
    co_return co_await open_local_file_by_id(dataset_path, file_id);
  }
  const bool is_incomplete = get_role() == pb::SITE_ROLE_REPLICA || !check_no_events_lost(*dataset).is_ok();
  if (is_incomplete && dataset->last_sequence() < file_id) {
    co_return make_error(ErrorCode::kNotReplicated, "this site has dataset {} only up to sequence number {}",
                         dataset_path, dataset->last_sequence());
  }
  // The file may have arrived meanwhile.
  co_return co_await open_local_file_by_id(dataset_path, file_id);
}

Task<Result<std::unique_ptr<FileReader>>> SiteClient::open_local_file_by_id(std::string dataset_path,
                                                                            std::uint64_t file_id) {
  pb::GetLayout::Request request;
  request.set_dataset_path(dataset_path);
  request.set_file_id(file_id);
  CO_ASSIGN_OR_RETURN(auto response, co_await site_->call_dataset<pb::GetLayout>(dataset_path, request));
  CO_RETURN_IF_ERROR(check_regular_file(response.entry()));
  co_return open_file_with_layout(std::move(dataset_path), std::move(*response.mutable_entry()),
                                  std::move(*response.mutable_layout()));
}

std::unique_ptr<FileReader> SiteClient::open_file_with_layout(std::string dataset_path, pb::Entry entry,
                                                              pb::Layout layout) {
  return StoredFileReader::open_file(read_context_, std::move(dataset_path), std::move(entry), std::move(layout));
}

Task<Result<pb::ListDirectory::Response>> SiteClient::list_directory(ListRequest request) {
  const bool computes_directory_safety = request.computes_directory_safety;
  CO_ASSIGN_OR_RETURN(pb::ListDirectory::Response page, co_await list_entries(std::move(request)));
  if (computes_directory_safety) co_await remote_safety_.mark_directories(page);
  co_return page;
}

Task<Result<pb::ListDirectory::Response>> SiteClient::list_entries(ListRequest request, bool resolves_miss) {
  CO_ASSIGN_OR_RETURN(const std::string path, normalize_path(request.path));
  pb::ListDirectory::Request message;
  message.set_path(path);
  message.set_start_after(request.start_after);
  message.set_name_prefix(request.name_prefix);
  message.set_limit(request.limit);
  message.set_hides_open_files(site_->get_options().hides_open_files);
  if (request.at_sequence) message.set_at_sequence(*request.at_sequence);
  message.set_at_unix_ns(request.at_unix_ns);
  const std::string_view dataset_path = get_directory_dataset(site_->get_settings(), path);
  auto response = co_await call_with_expected_role<pb::ListDirectory>(std::string(dataset_path), std::move(message));
  if (response.has_error(ErrorCode::kNotDirectory)) {
    const Result<pb::Entry> entry = co_await look_up_entry(path);
    co_return entry.is_ok() ? response.get_error() : entry.get_error();
  }
  if (!response.has_error(ErrorCode::kNotFound)) co_return response;
  // A dataset gets its record with its first event. Until then its entry in the parent says that it exists.
  const Status status = dataset_path == path ? to_status(co_await look_up_local_directory(path)) : to_status(response);
  if (status.is_ok()) co_return pb::ListDirectory::Response{};
  if (status.has_error(ErrorCode::kNotDirectory) || !resolves_miss) co_return status.get_error();
  const Error error = co_await resolve_miss(path, status.get_error());
  if (error.code != ErrorCode::kExpired) co_return error;
  co_return co_await list_entries(std::move(request), false);
}

}  // namespace paldera
