#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "client/client.h"
#include "proto/replication.pb.h"

namespace paldera {

inline constexpr std::string_view kSetAsideRoot = "/reconciled";

// Writes the entries of one merged dataset to the primary site. It replaces nothing, and a repetition writes nothing
// twice. The primary's users can replace a staged entry, so a path in a staging dataset counts as taken.
class MergeTarget {
 public:
  using NoteConsumer = std::function<void(pb::ReconciliationNote)>;
  // Precedes the publication of a file's copy, which an error prevents.
  using PublicationBarrier = std::function<Task<Status>(std::uint64_t file_id)>;

  // With `are_users_refused`, the dataset itself may be a staging dataset. Its staged files then give way to the
  // copies, which `on_displacement` reports, and finish_staging() must follow.
  MergeTarget(Client& primary_client, std::string dataset_path, bool are_users_refused, NoteConsumer on_displacement,
              PublicationBarrier before_publication = nullptr)
      : primary_(primary_client),
        dataset_path_(std::move(dataset_path)),
        are_users_refused_(are_users_refused),
        on_displacement_(std::move(on_displacement)),
        before_publication_(std::move(before_publication)) {}

  // Returns the path that the entry has at the primary: its own, or one below /reconciled. `reader` is for a file.
  // A file that is set aside gets the owner and group of `directory_access` unless it has its own.
  Task<Result<std::string>> store_entry(pb::Entry entry, FileReader* reader, bool tries_own_path,
                                        pb::Attributes directory_access = {});
  // Makes the entries immutable that were stored as staged ones. `on_displacement` also reports the other staged
  // entries.
  Task<Status> finish_staging(bool is_aborted);

 private:
  bool accepts_staging(std::string_view path) const;
  Task<Result<bool>> is_staging_path(std::string path);
  Task<Status> store_at_path(pb::Entry entry, FileReader* reader, std::string path);
  // These return the entry that has `path` afterwards.
  Task<Result<pb::Entry>> make_symlink(pb::Entry entry, std::string path);
  Task<Result<pb::Entry>> copy_file(FileReader& reader, std::string path, pb::Attributes attributes);
  Task<Result<pb::Entry>> confirm_copy(FileReader& reader, pb::Entry existing);
  Task<Status> move_staged_file_aside(pb::Entry existing);
  // Frees `path` for the directory or symbolic link `entry` if a staged file or a different staged link has it.
  Task<Status> vacate_staged_path(pb::Entry entry, std::string path);
  Task<Status> replace_staged_attributes(std::string path, pb::Attributes outdated, pb::Attributes expected);
  Task<Status> report_unmerged_staged_entries(std::string directory_path);

  Client& primary_;
  std::string dataset_path_;
  bool are_users_refused_;
  NoteConsumer on_displacement_;
  PublicationBarrier before_publication_;
  std::map<std::string, bool> is_staging_by_dataset_;
  std::set<std::string> merged_paths_;  // Empty unless the dataset is a staging dataset.
  bool has_used_own_path_ = false;
};

}  // namespace paldera
