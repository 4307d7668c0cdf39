#include "cli/uploader.h"

#include <dirent.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <list>

#include "base/path.h"
#include "cli/file_attributes.h"
#include "topology/datasets.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

// Entries that one call on a worker thread examines.
constexpr std::size_t kStatusBatchSize = 512;
constexpr std::size_t kReadAheadBlockCount = 4;

// For a directory or a symbolic link.
Result<pb::Attributes> read_item_attributes(const UploadItem& item) {
  FileDescriptor directory;
  if (S_ISDIR(item.status.st_mode)) {
    directory = FileDescriptor(open(item.local_path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!directory.is_open()) return make_system_error(errno, item.local_path);
  }
  return read_source_attributes(item.local_path, directory.get(), item.status);
}

Result<std::vector<std::string>> read_sorted_names(const std::string& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return make_system_error(error.value(), directory);
  std::sort(names.begin(), names.end());
  return names;
}

Result<UploadItem> examine_child(const UploadItem& parent, const std::string& name) {
  UploadItem child{.local_path = std::filesystem::path(parent.local_path) / name,
                   .may_exist = parent.may_exist,
                   .creates_parents = parent.creates_parents,
                   .dataset_root_id = parent.dataset_root_id};
  ASSIGN_OR_RETURN(child.store_path, normalize_path(join_path(parent.store_path, name)));
  if (lstat(child.local_path.c_str(), &child.status) != 0) return make_system_error(errno, child.local_path);
  const mode_t mode = child.status.st_mode;
  if (S_ISREG(mode) || S_ISDIR(mode) || S_ISLNK(mode)) return child;
  return make_error(ErrorCode::kIoError, "{}: not a regular file, directory or symbolic link", child.local_path);
}

// False if the source may deliver another number of bytes than st_size: a pipe, standard input that was partly read,
// or a generated file of /proc or /sys, which has no blocks.
bool has_known_size(const UploadItem& item, std::uint64_t stored_size) {
  if (!S_ISREG(item.status.st_mode) || (item.local_path == "-" && lseek(STDIN_FILENO, 0, SEEK_CUR) != 0)) return false;
  return item.status.st_blocks > 0 || std::cmp_equal(item.status.st_size, stored_size);
}

// Only a rename replaces a staged entry in one step.
Task<Status> replace_with_symlink(Client& client, const UploadItem& item, std::string target,
                                  pb::Attributes attributes) {
  const std::string temporary_path =
      join_path(get_parent_path(item.store_path),
                fmt::format(".paldera-{:016x}.link", client.get_runtime().random.generate_uint64()));
  CO_RETURN_IF_ERROR(co_await client.make_symlink(temporary_path, std::move(target), std::move(attributes)));
  const Status status = to_status(co_await client.rename_entry(temporary_path, item.store_path));
  if (!status.is_ok()) static_cast<void>(co_await client.delete_file(temporary_path));
  co_return status;
}

struct OpenedSource {
  std::shared_ptr<LocalSourceFile> file;
  Buffer first_block;
  pb::Attributes attributes;  // Empty unless the file is regular.
};

// One call, so that a small file takes one trip to a worker thread and holds no descriptor afterwards.
Result<bool> have_equal_content(const UploadItem& left, const UploadItem& right) {
  if (S_ISLNK(left.status.st_mode) && S_ISLNK(right.status.st_mode)) {
    std::error_code error;
    const std::string target = std::filesystem::read_symlink(left.local_path, error);
    return !error && target == std::filesystem::read_symlink(right.local_path, error).string();
  }
  // The upload of `left` may be reading a pipe or standard input.
  const auto can_reread = [](const UploadItem& item) { return S_ISREG(item.status.st_mode) && item.local_path != "-"; };
  if (!can_reread(left) || !can_reread(right) || left.status.st_size != right.status.st_size) return false;
  ASSIGN_OR_RETURN(const auto left_file, LocalSourceFile::open_path(left.local_path));
  ASSIGN_OR_RETURN(const auto right_file, LocalSourceFile::open_path(right.local_path));
  while (!left_file->is_at_end() && !right_file->is_at_end()) {
    ASSIGN_OR_RETURN(const Buffer left_block, left_file->read_block());
    ASSIGN_OR_RETURN(const Buffer right_block, right_file->read_block());
    if (left_block.as_string_view() != right_block.as_string_view()) return false;
  }
  return left_file->is_at_end() && right_file->is_at_end();
}

Result<OpenedSource> open_source(const std::string& path) {
  OpenedSource source;
  ASSIGN_OR_RETURN(source.file, LocalSourceFile::open_path(path));
  source.file->detect_mapped_writes();
  if (S_ISREG(source.file->get_status().st_mode)) {
    ASSIGN_OR_RETURN(source.attributes,
                     read_source_attributes(path, source.file->get_descriptor(), source.file->get_status()));
    ASSIGN_OR_RETURN(source.first_block, source.file->read_block());
  }
  return source;
}

// Returns the blocks of a source in order, and then empty buffers. Several workers read a regular file ahead.
class BlockReader {
 public:
  BlockReader(EventLoop& loop, OpenedSource source) : loop_(loop), source_(std::move(source)) {}

  const struct stat& get_status() const { return source_.file->get_status(); }

  Task<Result<Buffer>> read_block() {
    while (blocks_.size() < kReadAheadBlockCount) {
      const std::optional<std::uint64_t> offset = source_.file->reserve_block();
      if (!offset) break;
      tasks_.spawn_task(read_reserved_block(*offset, blocks_.emplace_back()));
    }
    if (!source_.first_block.empty() || source_.file->is_at_end()) co_return std::exchange(source_.first_block, {});
    if (blocks_.empty()) co_return co_await loop_.run_blocking([file = source_.file] { return file->read_block(); });
    Result<Buffer> block = co_await blocks_.front().take_value();
    blocks_.pop_front();
    co_return block;
  }

 private:
  Task<void> read_reserved_block(std::uint64_t offset, Promise<Result<Buffer>> block) {
    block.set_value(
        co_await loop_.run_blocking([file = source_.file, offset] { return file->read_reserved_block(offset); }));
  }

  EventLoop& loop_;
  OpenedSource source_;
  std::list<Promise<Result<Buffer>>> blocks_;
  TaskGroup tasks_;
};

}  // namespace

// In a staging dataset a second file would replace the first, so it must be equal to it.
Task<Status> Uploader::skip_duplicate(UploadItem item, UploadItem first) {
  CO_ASSIGN_OR_RETURN(const bool is_equal,
                      co_await session_.get_loop().run_blocking([=] { return have_equal_content(first, item); }));
  if (!is_equal) {
    co_return make_error(ErrorCode::kAlreadyExists, "{} and {} would both be stored as {}", first.local_path,
                         item.local_path, item.store_path);
  }
  pool_.count_skipped_file();
  co_return Status{};
}

Task<void> Uploader::start_upload(UploadItem item, bool is_ordered) {
  if (has_several_sources_ && !S_ISDIR(item.status.st_mode)) {
    if (const auto [first, is_new] = sources_by_store_path_.emplace(item.store_path, item); !is_new) {
      co_return session_.report_status(co_await skip_duplicate(std::move(item), first->second));
    }
  }
  if (S_ISDIR(item.status.st_mode)) {
    Semaphore::Permit permit = directory_slots_.try_acquire_permit();
    if (permit) {
      directory_tasks_.spawn_task(upload_directory(std::move(item), std::move(permit)));
    } else {
      co_await upload_directory(std::move(item), {});
    }
  } else if (S_ISLNK(item.status.st_mode)) {
    co_await pool_.start_transfer(0, upload_symlink(std::move(item)));
  } else {
    std::optional<CloseOrder> order;
    if (is_ordered) {
      order = CloseOrder{.previous_done = last_ordered_file_done_.value_or(Promise<bool>())};
      if (!last_ordered_file_done_) order->previous_done.set_value(true);
      last_ordered_file_done_ = order->done;
    }
    const std::uint64_t size = S_ISREG(item.status.st_mode) ? item.status.st_size : UINT64_MAX;
    co_await pool_.start_transfer(size, upload_file(std::move(item), std::move(order)));
  }
}

Task<JsonObject> Uploader::join_uploads() {
  co_await directory_tasks_.join_tasks();
  co_await pool_.join_transfers();
  co_return pool_.get_summary();
}

// A failed lookup is not an error: the key may lack the read grant, and the mutation that follows decides.
Task<std::optional<pb::Entry>> Uploader::find_existing_entry(const UploadItem& item) {
  const pb::SiteRole role = client_.get_view().get_map().role();
  if (!item.may_exist || is_read_only_site(role)) co_return std::nullopt;
  Result<pb::Entry> entry = co_await client_.look_up_local_entry(item.store_path);
  if (!entry.is_ok()) co_return std::nullopt;
  co_return *std::move(entry);
}

Task<void> Uploader::upload_directory(UploadItem item, Semaphore::Permit /*permit*/) {
  const std::optional<pb::Entry> entry = co_await find_existing_entry(item);
  item.may_exist = entry && entry->type() == pb::ENTRY_TYPE_DIRECTORY;
  const Result<pb::Entry> directory = item.may_exist ? Result<pb::Entry>(*entry) : co_await make_directory(item);
  if (!directory.is_ok()) co_return session_.report_status(directory.get_error());
  item.creates_parents &= item.may_exist && entry->is_implicit() && !entry->has_attributes();
  if (!item.creates_parents && get_directory_dataset(client_.get_settings(), item.store_path) == item.store_path) {
    item.dataset_root_id = directory->sequence();
  }
  session_.report_status(co_await upload_children(item));
}

Task<Result<pb::Entry>> Uploader::make_directory(const UploadItem& item) {
  pb::Mutation mutation;
  pb::Mutation::MakeDirectory& creation = *mutation.mutable_make_directory();
  CO_ASSIGN_OR_RETURN(*creation.mutable_attributes(),
                      co_await session_.get_loop().run_blocking([item] { return read_item_attributes(item); }));
  creation.set_path(item.store_path);
  creation.set_creates_parents(item.creates_parents);
  if (item.dataset_root_id != 0) {
    pb::ExpectedEntry& root = *mutation.add_expected_entries();
    root.set_path(std::string(get_entry_dataset(client_.get_settings(), item.store_path)));
    root.mutable_identity()->set_sequence(item.dataset_root_id);
  }
  Result<pb::MutationResult> result = co_await client_.apply_mutation(mutation);
  if (!item.creates_parents && result.has_error(ErrorCode::kAlreadyExists)) {
    creation.set_creates_parents(true);  // It then accepts a directory.
    result = co_await client_.apply_mutation(std::move(mutation));
  }
  CO_RETURN_IF_ERROR(add_path_context(to_status(result), item.store_path));
  co_return result->entry();
}

Task<Status> Uploader::upload_children(const UploadItem& item) {
  EventLoop& loop = session_.get_loop();
  CO_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                      co_await loop.run_blocking([path = item.local_path] { return read_sorted_names(path); }));
  for (std::size_t begin = 0; begin < names.size(); begin += kStatusBatchSize) {
    const std::size_t end = std::min(begin + kStatusBatchSize, names.size());
    std::vector<Result<UploadItem>> children =
        co_await loop.run_blocking([item, batch = std::vector(names.begin() + begin, names.begin() + end)] {
          std::vector<Result<UploadItem>> results;
          for (const std::string& name : batch) results.push_back(examine_child(item, name));
          return results;
        });
    for (Result<UploadItem>& child : children) {
      session_.report_status(to_status(child));
      if (child.is_ok()) co_await start_upload(*std::move(child), false);
    }
  }
  co_return Status{};
}

Task<Status> Uploader::upload_symlink(UploadItem item) {
  std::error_code error;
  const std::string target = std::filesystem::read_symlink(item.local_path, error);
  if (error) co_return make_system_error(error.value(), item.local_path);
  const std::optional<pb::Entry> entry = co_await find_existing_entry(item);
  if (entry && entry->type() == pb::ENTRY_TYPE_SYMLINK && entry->symlink_target() == target) co_return Status{};
  if (entry && entry->staged().is_open())
    co_return make_error(ErrorCode::kConflict, "{} is open for writing", item.store_path);
  CO_ASSIGN_OR_RETURN(const pb::Attributes attributes, read_item_attributes(item));
  if (entry && entry->has_staged() && entry->type() != pb::ENTRY_TYPE_DIRECTORY) {
    co_return add_path_context(co_await replace_with_symlink(client_, item, target, attributes), item.store_path);
  }
  const Result<pb::Entry> created = co_await client_.make_symlink(item.store_path, target, attributes);
  co_return add_path_context(to_status(created), item.store_path);
}

Task<Status> Uploader::upload_file(UploadItem item, std::optional<CloseOrder> order) {
  const std::optional<pb::Entry> entry = co_await find_existing_entry(item);
  const bool is_stored = entry && entry->type() == pb::ENTRY_TYPE_FILE && !entry->is_lost() && !entry->has_staged() &&
                         has_known_size(item, entry->size());
  const Status status = co_await (is_stored ? compare_with_stored_file(item) : write_file(item, order));
  if (order) {
    co_await order->previous_done.take_value();
    order->done.set_value(true);
  }
  co_return add_path_context(status, item.store_path);
}

Task<Status> Uploader::compare_with_stored_file(const UploadItem& item) {
  EventLoop& loop = session_.get_loop();
  CO_ASSIGN_OR_RETURN(OpenedSource source,
                      co_await loop.run_blocking([path = item.local_path] { return open_source(path); }));
  BlockReader reader(loop, std::move(source));
  const auto read_block = [&] { return reader.read_block(); };
  const auto size = static_cast<std::uint64_t>(reader.get_status().st_size);
  CO_ASSIGN_OR_RETURN(const pb::Entry entry,
                      co_await client_.confirm_repeated_write(item.store_path, size, std::nullopt, read_block));
  if (entry.is_lost()) co_return Error{ErrorCode::kConflict, "the file was recorded as lost during the comparison"};
  // This read also fails if the source has changed.
  CO_ASSIGN_OR_RETURN(const Buffer excess, co_await read_block());
  if (!excess.empty()) co_return make_error(ErrorCode::kIoError, "{} grew while it was read", item.local_path);
  pool_.count_skipped_file();
  co_return Status{};
}

Task<Status> Uploader::write_file(const UploadItem& item, const std::optional<CloseOrder>& order) {
  EventLoop& loop = session_.get_loop();
  CO_ASSIGN_OR_RETURN(OpenedSource source,
                      co_await loop.run_blocking([path = item.local_path] { return open_source(path); }));
  CreateOptions options{.attributes = source.attributes,
                        .creates_parents = item.creates_parents,
                        .recovers_after_finish = !S_ISREG(source.file->get_status().st_mode)};
  BlockReader reader(loop, std::move(source));
  CO_ASSIGN_OR_RETURN(const std::unique_ptr<FileWriter> writer,
                      co_await client_.create_file(item.store_path, std::move(options)));
  if (item.dataset_root_id != 0 &&
      get_parent_path(item.store_path) == get_entry_dataset(client_.get_settings(), item.store_path)) {
    writer->set_ancestor_ids({item.dataset_root_id}, nullptr);
  }
  while (true) {
    CO_ASSIGN_OR_RETURN(Buffer block, co_await reader.read_block());
    if (block.empty()) break;
    pool_.count_bytes(block.size());
    CO_RETURN_IF_ERROR(co_await writer->append_data(std::move(block)));
  }
  if (order && !order->previous_done.is_set()) {
    // The draft frees this file's memory and leaves only the commit to be done in order.
    CO_RETURN_IF_ERROR(co_await writer->save_draft(pb::DRAFT_KIND_UPLOAD));
    co_await order->previous_done.take_value();
  }
  CO_RETURN_IF_ERROR(co_await writer->close_file());
  pool_.count_file();
  co_return Status{};
}

}  // namespace paldera
