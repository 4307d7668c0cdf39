#include "client/client.h"

#include "base/path.h"
#include "client/dataset_copy.h"
#include "client/site_client.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kFinishStallTimeout = 60s;
constexpr Duration kFinishRetryDelay = 200ms;

Task<Result<pb::Entry>> apply_for_entry(Client& client, pb::Mutation mutation) {
  CO_ASSIGN_OR_RETURN(pb::MutationResult result, co_await client.apply_mutation(std::move(mutation)));
  co_return std::move(*result.mutable_entry());
}

Task<Status> apply_for_status(Client& client, pb::Mutation mutation) {
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

}  // namespace

Task<Result<std::unique_ptr<Client>>> Client::connect(Runtime runtime, ClientOptions options) {
  CO_ASSIGN_OR_RETURN(auto site, co_await SiteConnection::connect(runtime, std::move(options)));
  co_return std::make_unique<SiteClient>(std::move(site));
}

Task<Result<pb::Entry>> Client::put_file(std::string path, Buffer data, CreateOptions options) {
  options.recovers_after_finish = false;
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<FileWriter> writer,
                      co_await create_file(std::move(path), std::move(options)));
  CO_RETURN_IF_ERROR(co_await writer->append_data(std::move(data)));
  co_return co_await writer->close_file();
}

Task<Result<pb::Entry>> Client::make_directory(std::string path, bool creates_parents, pb::Attributes attributes) {
  pb::Mutation mutation;
  mutation.mutable_make_directory()->set_path(std::move(path));
  mutation.mutable_make_directory()->set_creates_parents(creates_parents);
  *mutation.mutable_make_directory()->mutable_attributes() = std::move(attributes);
  return apply_for_entry(*this, std::move(mutation));
}

Task<Result<pb::Entry>> Client::declare_new_directory(std::string path) {
  pb::Mutation mutation;
  mutation.mutable_make_directory()->set_path(std::move(path));
  mutation.mutable_make_directory()->set_declares_new_dataset(true);
  return apply_for_entry(*this, std::move(mutation));
}

Task<Result<pb::Entry>> Client::make_symlink(std::string path, std::string target, pb::Attributes attributes) {
  pb::Mutation mutation;
  mutation.mutable_make_symlink()->set_path(std::move(path));
  mutation.mutable_make_symlink()->set_target(std::move(target));
  *mutation.mutable_make_symlink()->mutable_attributes() = std::move(attributes);
  return apply_for_entry(*this, std::move(mutation));
}

Task<Result<pb::Entry>> Client::rename_entry(std::string old_path, std::string new_path, bool keeps_target) {
  pb::Mutation mutation;
  mutation.mutable_rename()->set_keeps_target(keeps_target);
  mutation.mutable_rename()->set_old_path(std::move(old_path));
  mutation.mutable_rename()->set_new_path(std::move(new_path));
  return apply_for_entry(*this, std::move(mutation));
}

Task<Result<pb::Entry>> Client::make_hard_link(std::string old_path, std::string new_path) {
  pb::Mutation mutation;
  mutation.mutable_make_hard_link()->set_old_path(std::move(old_path));
  mutation.mutable_make_hard_link()->set_new_path(std::move(new_path));
  return apply_for_entry(*this, std::move(mutation));
}

Task<Result<pb::Entry>> Client::set_attributes(std::string path, pb::Attributes attributes) {
  pb::Mutation mutation;
  mutation.mutable_set_attributes()->set_path(std::move(path));
  *mutation.mutable_set_attributes()->mutable_attributes() = std::move(attributes);
  return apply_for_entry(*this, std::move(mutation));
}

Task<Status> Client::remove_directory(std::string path) {
  pb::Mutation mutation;
  mutation.mutable_remove_directory()->set_path(std::move(path));
  return apply_for_status(*this, std::move(mutation));
}

Task<Status> Client::delete_file(std::string path) {
  pb::Mutation mutation;
  mutation.mutable_delete_file()->set_path(std::move(path));
  return apply_for_status(*this, std::move(mutation));
}

Task<Status> Client::stage_dataset(std::string dataset_path) {
  CO_ASSIGN_OR_RETURN(dataset_path, normalize_path(dataset_path));
  if (const std::size_t depth = get_dataset_depth(get_settings(), dataset_path);
      get_path_depth(dataset_path) != depth) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "{} cannot be a staging dataset: the datasets of its beamline have paths of depth {}",
                         dataset_path, depth);
  }
  CO_RETURN_IF_ERROR(co_await make_directory(dataset_path, true));
  pb::Mutation mutation;
  mutation.set_dataset_path(std::move(dataset_path));
  mutation.mutable_stage_dataset();
  co_return co_await apply_for_status(*this, std::move(mutation));
}

Task<Status> Client::finish_dataset(std::string dataset_path, bool is_aborted) {
  pb::Mutation mutation;
  mutation.set_dataset_path(dataset_path);
  mutation.mutable_finish_dataset()->set_is_aborted(is_aborted);
  Clock& clock = get_runtime().clock;
  // A staging dataset can take longer than one operation, and waits while its backlog is large.
  std::pair<std::uint64_t, std::uint64_t> progress;
  Deadline deadline = clock.get_deadline(kFinishStallTimeout);
  while (true) {
    const Status status = co_await apply_for_status(*this, mutation);
    if (!status.has_error(ErrorCode::kFull) && !status.has_error(ErrorCode::kTimeout)) co_return status;
    const Result<pb::Dataset> dataset = co_await read_local_dataset(*this, dataset_path);
    if (!dataset.is_ok()) co_return status;
    const std::pair sequences(dataset->last_sequence(), dataset->acknowledged_sequence());
    if (std::exchange(progress, sequences) != sequences) deadline = clock.get_deadline(kFinishStallTimeout);
    const bool has_begun = dataset->staging().final_state() != pb::DATASET_STATE_OPEN;
    if ((!has_begun && dataset->state() == pb::DATASET_STATE_OPEN) || clock.get_time() >= deadline) co_return status;
    co_await clock.sleep_for(kFinishRetryDelay);
  }
}

}  // namespace paldera
