#pragma once

#include <sys/stat.h>

#include <map>
#include <optional>
#include <string>

#include "cli/local_file.h"
#include "cli/transfer_pool.h"

namespace paldera {

struct UploadItem {
  std::string local_path;  // "-" is standard input.
  std::string store_path;
  struct stat status{};
  // Look the store path up first, so that an item that is already stored is not sent again.
  bool may_exist = false;
  // False below an explicit directory of the upload, which would return without its mode and owner.
  bool creates_parents = true;
  // The id of the root directory of the item's dataset, if that is such a directory, or 0. Storing the rows of a file
  // makes a removed dataset again, whatever `creates_parents` is.
  std::uint64_t dataset_root_id = 0;
};

// Copies local files and trees into the store. Errors are reported to the session and do not stop other items.
class Uploader {
 public:
  Uploader(Session& session, bool has_several_sources)
      : session_(session), client_(session.get_client()), has_several_sources_(has_several_sources), pool_(session) {}

  // With `is_ordered`, a file is closed after the ordered files that were started before it.
  Task<void> start_upload(UploadItem item, bool is_ordered);
  // Waits for all uploads and returns their summary.
  Task<JsonObject> join_uploads();

 private:
  // Position of a file in the close order.
  struct CloseOrder {
    Promise<bool> previous_done;
    Promise<bool> done;
  };

  Task<Status> skip_duplicate(UploadItem item, UploadItem first);
  Task<std::optional<pb::Entry>> find_existing_entry(const UploadItem& item);
  Task<void> upload_directory(UploadItem item, Semaphore::Permit permit);
  Task<Result<pb::Entry>> make_directory(const UploadItem& item);
  Task<Status> upload_children(const UploadItem& item);
  Task<Status> upload_symlink(UploadItem item);
  Task<Status> upload_file(UploadItem item, std::optional<CloseOrder> order);
  Task<Status> compare_with_stored_file(const UploadItem& item);
  Task<Status> write_file(const UploadItem& item, const std::optional<CloseOrder>& order);

  Session& session_;
  Client& client_;
  const bool has_several_sources_;
  std::map<std::string, UploadItem> sources_by_store_path_;  // Without directories, which are merged.
  std::optional<Promise<bool>> last_ordered_file_done_;
  Semaphore directory_slots_{32};
  TransferPool pool_;
  TaskGroup directory_tasks_;
};

}  // namespace paldera
