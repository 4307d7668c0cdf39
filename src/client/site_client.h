#pragma once

#include "client/remote_safety.h"
#include "client/stored_file_reader.h"
#include "client/write_context.h"

namespace paldera {

// The implementation of Client. site_client_events.cpp has the methods that read a dataset's events.
class SiteClient final : public Client {
 public:
  explicit SiteClient(std::unique_ptr<SiteConnection> site);

  Task<void> release_segments() override;
  std::shared_ptr<void> lease_draft(std::string_view dataset_path, std::uint64_t draft_id) override;
  Task<Result<ReservedRows>> reserve_rows(std::string dataset_path, std::vector<BufferList> rows) override;
  Task<Result<std::unique_ptr<FileWriter>>> create_file(std::string path, CreateOptions options) override;
  Task<Result<std::unique_ptr<StagedFileWriter>>> open_staged_file(std::string path,
                                                                   StagedOpenOptions options) override;
  std::unique_ptr<LiveFileReader> open_live_file(pb::Entry entry) override;
  Task<Result<std::unique_ptr<FileReader>>> open_file(std::string path, RedirectPolicy policy) override;
  Task<Result<std::unique_ptr<FileReader>>> open_file_by_id(std::string dataset_path, std::uint64_t file_id) override;
  Task<Result<pb::Entry>> confirm_repeated_write(std::string path, std::uint64_t size, std::optional<Checksum> checksum,
                                                 BlockSource read_block) override;
  std::unique_ptr<FileReader> open_draft(std::string path, std::uint64_t draft_id) override;
  std::unique_ptr<FileReader> open_file_with_layout(std::string dataset_path, pb::Entry entry,
                                                    pb::Layout layout) override;

  Task<Result<pb::Entry>> look_up_entry(std::string path) override;
  Task<Result<pb::Entry>> look_up_local_entry(std::string path) override;
  Task<Result<NameState>> look_up_name_in(std::string path, std::optional<pb::ExpectedEntry> directory) override;
  Task<Result<pb::ListDirectory::Response>> list_directory(ListRequest request) override;
  Task<Result<pb::MutationResult>> apply_checked_mutation(pb::Mutation mutation, CallerCheck check_caller) override;

  Task<Result<pb::ReadEvents::Response>> read_events(pb::ReadEvents::Request request) override;
  Task<Result<pb::ReadEvents::Response>> read_local_events(pb::ReadEvents::Request request) override;
  Task<Result<pb::DatasetState>> resume_dataset(std::string dataset_path, pb::EventIdentity expected_event,
                                                std::uint64_t from_sequence, EventVisitor visitor) override;
  Task<Status> wait_until_remote_safe(std::string path, Deadline deadline) override;

  Task<Result<Reply<Buffer>>> call_site_serialized(MethodId method_id, std::string request) override {
    return site_->call_any_server(method_id, std::move(request));
  }
  Runtime get_runtime() const override { return site_->get_runtime(); }
  const ClusterView& get_view() const override { return site_->get_view(); }
  ShardRouter& get_router() override { return site_->get_router(); }

 private:
  pb::SiteRole get_role() const { return get_view().get_map().role(); }
  // Normalizes `path` in place, and refuses what would fail later: a read-only or full site.
  Task<Status> check_new_file(std::string& path);
  // Stores a staged file that consists of several parts again, as one.
  Task<Status> join_staged_parts(std::string path);
  // Normalizes `path` in place.
  Task<Result<pb::LookUp::Response>> look_up_path(std::string& path, pb::LookUp::Request request = {});
  // Selects another server for the map, and delays the next attempt. Sets `deadline` if unset; returns false at it.
  Task<bool> wait_after_role_mismatch(std::uint32_t failure_count, std::optional<Deadline>& deadline);
  // Repeats a call that has failed because this site no longer has the role of the client's map.
  template <typename Method>
  Task<Result<typename Method::Response>> call_with_expected_role(std::string dataset_path,
                                                                  typename Method::Request request);
  // Returns the error for a name that this site does not have (I14); any other error is returned unchanged.
  // kExpired if the name has appeared since `local_error`: the result of a second local read is then final.
  Task<Error> resolve_miss(std::string path, Error local_error);
  // Succeeds if `path` is a directory at this site.
  Task<Result<pb::Entry>> look_up_local_directory(std::string path);
  Task<Result<std::unique_ptr<StoredFileReader>>> open_local_file(std::string& path);
  Task<Result<std::unique_ptr<FileReader>>> open_local_file_by_id(std::string dataset_path, std::uint64_t file_id);
  Task<Result<std::unique_ptr<StoredFileReader>>> open_at_primary(std::string path);

  Task<Result<pb::ListDirectory::Response>> list_entries(ListRequest request, bool resolves_miss = true);

  std::unique_ptr<SiteConnection> site_;
  ReadContext read_context_;
  WriteContext write_context_;
  RemoteSafety remote_safety_{*this};
  // The duration of the last answer of the primary about a missing name. A full WAN queues it for seconds.
  Duration primary_round_trip_time_{};
  Semaphore primary_client_mutex_{1};
  std::unique_ptr<SiteClient> primary_client_;  // Connected by the first redirect.
};

}  // namespace paldera
