#include "cli/moved_files.h"

#include "base/log.h"
#include "cli/exit_status.h"
#include "cli/transfer_pool.h"
#include "client/deleted_files.h"
#include "metadata/service/move_targets.h"
#include "replication/merge_target.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr std::size_t kFilesPerBatch = 256;
constexpr Duration kBatchTimeout = 60s;

// A source does not return to its own path: this site has acknowledged the deletion, so the lost primary may have bound
// that path to other bytes (I10).
class MoveSourceRestorer {
 public:
  explicit MoveSourceRestorer(Session& session)
      : session_(session), client_(session.get_client()), transfers_(session) {}

  Task<Status> add_deleted_file(pb::DeletedFile file) {
    if (!file.has_move_target()) co_return Status{};
    files_.push_back(std::move(file));
    co_return files_.size() < kFilesPerBatch ? Status{} : co_await restore_batch();
  }

  Task<Status> restore_batch() {
    const Deadline deadline = client_.get_runtime().clock.get_deadline(kBatchTimeout);
    CO_ASSIGN_OR_RETURN(const auto target_paths, co_await metadata::find_missing_move_targets(
                                                     client_.get_view(), client_.get_router(), files_, deadline));
    for (const auto& [index, target_path] : target_paths) {
      const pb::Entry& source = files_[index].entry();
      co_await transfers_.start_transfer(source.size(), restore_source(source, target_path));
    }
    co_await transfers_.join_transfers();
    files_.clear();
    co_return Status{};
  }

 private:
  // Returns the path of the copy.
  Task<Result<std::string>> set_source_aside(pb::Entry source) {
    const std::string dataset_path(get_entry_dataset(client_.get_settings(), source.path()));
    std::unique_ptr<FileReader> reader;
    if (source.type() == pb::ENTRY_TYPE_FILE) {
      CO_ASSIGN_OR_RETURN(reader, co_await client_.open_file_by_id(dataset_path, source.sequence()));
    }
    MergeTarget merge_target(client_, dataset_path, false, nullptr);
    co_return co_await merge_target.store_entry(std::move(source), reader.get(), false);
  }

  Task<Status> restore_source(pb::Entry source, std::string target_path) {
    Result<std::string> stored_path = Error{ErrorCode::kNotFound, "the primary did not answer whether it has a copy"};
    if (!target_path.empty()) stored_path = co_await set_source_aside(source);
    if (stored_path.is_ok()) {
      transfers_.count_file();
      transfers_.count_bytes(source.size());
      co_await session_.print_result(
          JsonObject()
              .add_string("type", "restoration")
              .add_string("path", source.path())
              .add_string("stored_path", *stored_path)
              .add_string("target", target_path),
          escape_control_characters(fmt::format("Restored {} as {}: its copy {} is not at this site", source.path(),
                                                *stored_path, target_path)));
    } else if (is_transient(stored_path.get_error().code)) {
      co_return add_path_context(stored_path.get_error(), source.path());
    } else {
      print_notice(escape_control_characters(fmt::format(
          "{} may be the only copy of a moved file, and is not restored: {}; only 'admin purge --force' purges it",
          source.path(), stored_path.get_error().message)));
    }
    co_return Status{};
  }

  Session& session_;
  Client& client_;
  std::vector<pb::DeletedFile> files_;
  TransferPool transfers_;
};

}  // namespace

Task<Status> restore_move_sources(Session& session) {
  MoveSourceRestorer restorer(session);
  CO_RETURN_IF_ERROR(co_await visit_deleted_files(session.get_client(), "/",
                                                  std::bind_front(&MoveSourceRestorer::add_deleted_file, &restorer)));
  co_return co_await restorer.restore_batch();
}

}  // namespace paldera
