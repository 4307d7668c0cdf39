#include "cli/moved_files.h"

#include "base/log.h"
#include "cli/exit_status.h"
#include "client/deleted_files.h"
#include "metadata/service/move_targets.h"

namespace paldera {
namespace {

constexpr std::size_t kFilesPerBatch = 256;
constexpr Duration kBatchTimeout = 60s;

class MoveSourceRestorer {
 public:
  explicit MoveSourceRestorer(Session& session) : session_(session), client_(session.get_client()) {}

  // The files of one path are consecutive, the most recently deleted first.
  Task<Status> add_deleted_file(pb::DeletedFile file) {
    const bool is_latest = std::exchange(last_path_, file.entry().path()) != file.entry().path();
    if (!file.has_move_target()) co_return Status{};
    files_.push_back(std::move(file));
    are_latest_.push_back(is_latest);
    co_return files_.size() < kFilesPerBatch ? Status{} : co_await restore_batch();
  }

  Task<Status> restore_batch() {
    const Deadline deadline = client_.get_runtime().clock.get_deadline(kBatchTimeout);
    CO_ASSIGN_OR_RETURN(const auto target_paths, co_await metadata::find_missing_move_targets(
                                                     client_.get_view(), client_.get_router(), files_, deadline));
    for (const auto& [index, target_path] : target_paths) {
      CO_RETURN_IF_ERROR(co_await restore_source(files_[index].entry().path(), target_path, are_latest_[index]));
    }
    files_.clear();
    are_latest_.clear();
    co_return Status{};
  }

 private:
  // A restore applies to the most recently deleted file of a path.
  Task<Status> restore_source(std::string path, std::string target_path, bool is_latest) {
    Status status = Error{ErrorCode::kAlreadyExists, "a later file of this path was deleted too"};
    if (target_path.empty()) {
      status = Error{ErrorCode::kNotFound, "the primary did not answer whether it has a copy"};
    } else if (is_latest) {
      pb::Mutation mutation;
      mutation.mutable_restore_file()->set_path(path);
      status = to_status(co_await client_.apply_mutation(std::move(mutation)));
    }
    if (status.is_ok()) {
      co_await session_.print_result(
          JsonObject().add_string("type", "restoration").add_string("path", path).add_string("target", target_path),
          escape_control_characters(fmt::format("Restored {}: its copy {} is not at this site", path, target_path)));
    } else if (is_transient(status.get_error().code)) {
      co_return status;
    } else {
      print_notice(escape_control_characters(fmt::format(
          "{} may be the only copy of a moved file, and is not restored: {}; only 'admin purge --force' purges it",
          path, status.get_error().message)));
    }
    co_return Status{};
  }

  Session& session_;
  Client& client_;
  std::string last_path_;
  std::vector<pb::DeletedFile> files_;
  std::vector<bool> are_latest_;
};

}  // namespace

Task<Status> restore_move_sources(Session& session) {
  MoveSourceRestorer restorer(session);
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(session.get_client(), "/",
                                                  std::bind_front(&MoveSourceRestorer::add_deleted_file, &restorer)));
  co_return co_await restorer.restore_batch();
}

}  // namespace paldera
