#include "replication/move_target_recording.h"

#include "base/first_error.h"
#include "client/deleted_files.h"
#include "metadata/service/read_methods.h"
#include "metadata/service/unreplicated_copies.h"
#include "metadata/state/move_key.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

// A search reads the whole backlog, and the rejoin cannot continue without its result.
constexpr Duration kSearchTimeout = 10min;

Task<Status> submit_move_target(Client& client, const pb::Entry& source, pb::MoveTarget target) {
  pb::Mutation mutation;
  mutation.set_dataset_path(std::string(get_entry_dataset(client.get_settings(), source.path())));
  mutation.mutable_record_move_target()->set_file_id(source.sequence());
  *mutation.mutable_record_move_target()->mutable_move_target() = std::move(target);
  co_return to_status(co_await client.apply_mutation(std::move(mutation)));
}

Task<Status> record_batch(Client& client, std::vector<pb::DeletedFile> files) {
  const Deadline deadline = client.get_runtime().clock.get_deadline(kSearchTimeout);
  CO_ASSIGN_OR_RETURN(const auto targets, co_await metadata::search_site_for_copies(
                                              client.get_view(), client.get_router(), files, "", deadline));
  std::vector<Task<Status>> submissions;
  submissions.reserve(targets.size());
  for (const auto& [index, target] : targets) {
    submissions.push_back(submit_move_target(client, files[index].entry(), target));
  }
  co_return co_await collect_first_error(std::move(submissions));
}

}  // namespace

Task<Status> record_move_targets(Client& client) {
  if (client.get_view().get_format_version() < metadata::kRecordMoveTargetFormatVersion) co_return Status{};
  std::vector<pb::DeletedFile> files;
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(client, "/", [&](pb::DeletedFile file) -> Task<Status> {
    if (!file.has_move_target()) files.push_back(std::move(file));
    if (files.size() < metadata::kMaxPageItemCount) co_return Status{};
    co_return co_await record_batch(client, std::exchange(files, {}));
  }));
  co_return co_await record_batch(client, std::move(files));
}

}  // namespace paldera
