#include "metadata/service/list_deleted_files.h"

#include "base/path.h"
#include "metadata/service/discarded_history.h"
#include "metadata/service/file_writers.h"
#include "metadata/service/read_methods.h"
#include "metadata/state/dataset_origin.h"
#include "metadata/state/dataset_reader.h"
#include "topology/datasets.h"

namespace paldera::metadata {
namespace {

constexpr std::size_t kMaxScanKeyCount = 256;

// Builds one page.
class DeletedFileScan {
 public:
  DeletedFileScan(const ShardSession& session, const Principal& principal, const pb::ListDeletedFiles::Request& request)
      : session_(session),
        principal_(principal),
        request_(request),
        subtree_prefix_(request.path() == "/" ? "/" : request.path() + "/") {}

  // Scans only keys within the path, so that no cursor contains a name that the caller may not see.
  pb::ListDeletedFiles::Response read_page() {
    const std::string& path = request_.path();
    const std::string& first_dataset = request_.cursor().dataset_path();
    const std::string_view entry_dataset = get_entry_dataset(session_.get_settings(), path);
    if (path != "/") {
      if (first_dataset <= entry_dataset && !scan_dataset(entry_dataset)) return response_;
      if (first_dataset <= path && !scan_dataset(path)) return response_;
    }
    scan_prefix(
        session_.get_state(), make_key(Table::kDataset, subtree_prefix_), make_key(Table::kDataset, first_dataset),
        [&](std::string_view suffix, std::string_view) { return scan_dataset(subtree_prefix_ + std::string(suffix)); });
    return response_;
  }

 private:
  // These return false if the page is full.
  bool count_key(std::string_view dataset_path, std::string_view key_suffix) {
    if (++key_count_ <= kMaxScanKeyCount && size_bytes_ <= kMaxPageBytes) return true;
    response_.mutable_cursor()->set_dataset_path(std::string(dataset_path));
    response_.mutable_cursor()->set_key_suffix(std::string(key_suffix));
    return false;
  }

  bool scan_dataset(std::string_view dataset_path) {
    const bool is_resumed = dataset_path == request_.cursor().dataset_path();
    if (!is_resumed && !count_key(dataset_path, {})) return false;
    const std::optional<pb::DatasetRecord> record = read_visible_history(session_, principal_, dataset_path, true);
    if (!record) return true;
    const std::string begin =
        make_key(Table::kDeletedFile, record->dataset_id(), is_resumed ? request_.cursor().key_suffix() : "");
    for (const std::string& path_prefix : {get_key_successor(request_.path()), subtree_prefix_}) {
      scan_prefix(session_.get_state(), make_key(Table::kDeletedFile, record->dataset_id(), path_prefix), begin,
                  [&](std::string_view suffix, std::string_view value) {
                    if (!count_key(dataset_path, path_prefix + std::string(suffix))) return false;
                    add_file(*record, parse_record<pb::FileReference>(value).file_id());
                    return true;
                  });
      if (response_.has_cursor()) return false;
    }
    return true;
  }

  void add_file(const pb::DatasetRecord& record, std::uint64_t file_id) {
    const Result<LocatedFile> file = DatasetReader(session_.get_state(), record).find_file(file_id);
    if (!file.is_ok()) return;
    size_bytes_ += (*response_.add_files() = describe_deleted_file(record, *file)).ByteSizeLong();
  }

  const ShardSession& session_;
  const Principal& principal_;
  const pb::ListDeletedFiles::Request& request_;
  std::string subtree_prefix_;
  pb::ListDeletedFiles::Response response_;
  std::size_t key_count_ = 0;
  std::size_t size_bytes_ = 0;
};

}  // namespace

pb::DeletedFile describe_deleted_file(const pb::DatasetRecord& record, const LocatedFile& file) {
  pb::DeletedFile deleted_file;
  deleted_file.set_is_unreplicated(file.record.entry().sequence() > record.dataset().remote_safe_sequence());
  *deleted_file.mutable_entry() = file.record.entry();
  deleted_file.mutable_entry()->set_path(file.path);
  deleted_file.mutable_entry()->set_is_replicated_from_peer(is_entry_from_peer(record, file.record.entry()));
  deleted_file.set_deletion_sequence(file.creation.inode().deletion().sequence());
  deleted_file.set_deletion_unix_ns(file.creation.inode().deletion().time_unix_ns());
  if (const pb::Inode::Deletion& deletion = file.creation.inode().deletion(); deletion.has_move_target()) {
    *deleted_file.mutable_move_target() = deletion.move_target();
  }
  return deleted_file;
}

Task<Result<pb::ListDeletedFiles::Response>> serve_list_deleted_files(ShardSession& session, const CallContext& call,
                                                                      pb::ListDeletedFiles::Request request) {
  CO_RETURN_IF_ERROR(validate_path(request.path()));
  if (!call.principal->has_permission(pb::PERMISSION_DELETE, request.path())) {
    CO_RETURN_IF_ERROR(call.principal->check_permission(pb::PERMISSION_READ, request.path()));
  }
  CO_RETURN_IF_ERROR(co_await session.get_leader().confirm_leadership(call.deadline));
  CO_RETURN_IF_ERROR(co_await session.wait_for_read_turn(call, ReadClass::kScan));
  pb::ListDeletedFiles::Response response = DeletedFileScan(session, *call.principal, request).read_page();
  for (pb::DeletedFile& file : *response.mutable_files()) {
    conceal_digests(session, *call.principal, file.entry().path(), *file.mutable_entry());
    // A target lies in another dataset, which the key may not see.
    if (file.has_move_target() && !call.principal->has_permission(pb::PERMISSION_READ, "/")) {
      file.mutable_move_target()->Clear();
    }
  }
  co_return response;
}

}  // namespace paldera::metadata
