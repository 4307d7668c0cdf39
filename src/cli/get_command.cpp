#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "base/path.h"
#include "cli/commands.h"
#include "cli/complete_walk.h"
#include "cli/descriptions.h"
#include "cli/download.h"
#include "http/message.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

namespace fs = std::filesystem;

struct GetOptions {
  std::string store_path;
  std::string local_path;
  bool is_recursive = false;
  bool refuses_redirect = false;
  bool accepts_prefix = false;
};

Task<Status> stream_to_descriptor(Session& session, TransferPool& pool, FileReader& reader, int descriptor) {
  BufferList batch;
  const Status status = co_await reader.stream_range(0, reader.get_entry().size(), [&](Buffer buffer) -> Task<Status> {
    pool.count_bytes(buffer.size());
    batch.push_back(std::move(buffer));
    if (get_total_size(batch) < kWriteBatchBytes) co_return Status{};
    co_return co_await session.write_stream(descriptor, std::exchange(batch, {}));
  });
  // The verified bytes before a failure are written too.
  if (!batch.empty()) CO_RETURN_IF_ERROR(co_await session.write_stream(descriptor, std::move(batch)));
  CO_RETURN_IF_ERROR(status);
  pool.count_file();
  co_return Status{};
}

// The descriptor that a path such as /dev/stdout or /dev/fd/3 names. Opening it again would lose its offset.
std::optional<int> find_named_descriptor(fs::path path) {
  constexpr int kMaxLinkCount = 40;
  std::error_code error;
  for (int link_count = 0; link_count < kMaxLinkCount && fs::is_symlink(path, error); ++link_count) {
    if (fs::equivalent(path.parent_path(), "/proc/self/fd", error))
      return http::parse_unsigned(path.filename().native());
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  return std::nullopt;
}

Task<Status> download_single_file(Session& session, TransferPool& pool, const GetOptions& options) {
  const RedirectPolicy policy = options.refuses_redirect ? RedirectPolicy::kRefuse : RedirectPolicy::kFollow;
  CO_ASSIGN_OR_RETURN(const auto reader, co_await session.get_reader().open_file(options.store_path, policy));
  print_incomplete_notice(reader->get_entry());
  if (options.local_path == "-") co_return co_await stream_to_descriptor(session, pool, *reader, STDOUT_FILENO);

  EventLoop& loop = session.get_loop();
  std::error_code error;
  fs::path target = options.local_path;
  const fs::file_status status = fs::status(target, error);
  if (fs::is_other(status)) {  // A device or a pipe, which must not be replaced.
    CO_ASSIGN_OR_RETURN(const FileDescriptor stream, co_await loop.run_blocking([target]() -> Result<FileDescriptor> {
      FileDescriptor descriptor(open(target.c_str(), O_WRONLY | O_CLOEXEC));
      if (!descriptor.is_open()) return make_system_error(errno, target.native());
      return descriptor;
    }));
    co_return co_await stream_to_descriptor(session, pool, *reader, stream.get());
  }
  if (const std::optional<int> descriptor = find_named_descriptor(target); descriptor && fs::is_regular_file(status)) {
    CO_RETURN_IF_ERROR(co_await stream_to_descriptor(session, pool, *reader, *descriptor));
    // A standard descriptor stays open until the end of main().
    co_return co_await loop.run_blocking([target, output = *descriptor] {
      return close_output(FileDescriptor(output > STDERR_FILENO ? output : dup(output)), target.native());
    });
  }
  const bool has_trailing_slash = options.local_path.ends_with('/');
  if (has_trailing_slash || fs::is_directory(status)) {
    target /= get_base_name(options.store_path);
  } else if (fs::exists(status)) {
    target = fs::canonical(target, error);  // A symbolic link that the user named is followed.
    if (error) co_return make_system_error(error.value(), options.local_path);
  }
  CO_ASSIGN_OR_RETURN(
      const OutputDirectory directory,
      OutputDirectory::open_root(target.has_parent_path() ? target.parent_path() : ".", has_trailing_slash));
  const DownloadItem item{
      .dataset_path = std::string(get_entry_dataset(session.get_reader().get_settings(), options.store_path)),
      .local_path = target.filename()};
  co_return co_await download_file(loop, pool, *reader, directory, item);
}

class TreeDownloader {
 public:
  TreeDownloader(Session& session, TransferPool& pool, CompleteWalk& walk, OutputDirectory directory,
                 std::string store_root)
      : session_(session),
        pool_(pool),
        walk_(walk),
        directory_(std::move(directory)),
        store_root_(std::move(store_root)) {}

  // The mode applies from the start, so that a private tree is never exposed and a repeated command recognizes its
  // root.
  Status adopt_root(const pb::Attributes& attributes) {
    directory_attributes_.emplace_back("", attributes);
    pb::Attributes writable;
    if (attributes.has_mode()) writable.set_mode(attributes.mode() | S_IRWXU);
    return directory_.set_attributes("", writable);
  }

  Task<Status> download_tree() {
    const Status status =
        co_await walk_.walk_tree(store_root_, [this](pb::Entry entry) { return visit_entry(std::move(entry)); });
    co_await pool_.join_transfers();
    // Last and deepest first, because writing into a directory changes its time, and its mode may forbid writing.
    for (; !directory_attributes_.empty(); directory_attributes_.pop_back()) {
      session_.report_status(
          co_await session_.get_loop().run_blocking([directory = directory_, change = directory_attributes_.back()] {
            return directory.set_attributes(change.first, change.second);
          }));
    }
    co_return status;
  }

 private:
  Task<Status> download_listed_file(DownloadItem item) {
    const Status status = co_await download_missing_file(session_, pool_, directory_, item);
    if (status.is_ok() || item.file_id != 0 || !has_no_closed_version(status.get_error())) co_return status;
    co_return co_await walk_.report_omission(item.store_path);
  }

  Task<Status> visit_entry(pb::Entry entry) {
    // Its entries could land in another local directory.
    if (failed_directory_ && is_path_within(entry.path(), *failed_directory_)) co_return Status{};
    CO_ASSIGN_OR_RETURN(const std::string local_path, get_relative_path(entry.path(), store_root_));
    if (has_download_state_name(local_path)) {
      session_.report_status(make_reserved_name_error(entry.path()));
      co_return Status{};
    }
    if (entry.type() == pb::ENTRY_TYPE_FILE) {
      const pb::SiteSettings& settings = session_.get_reader().get_settings();
      DownloadItem item{.dataset_path = std::string(get_entry_dataset(settings, entry.path())),
                        .file_id = entry.sequence(),
                        .content = {entry.size(), entry.checksum()},
                        .store_path = entry.path(),
                        .local_path = local_path,
                        .creation_unix_ns = entry.creation_unix_ns(),
                        .attributes = entry.attributes()};
      co_await pool_.start_transfer(entry.size(), download_listed_file(std::move(item)));
      co_return Status{};
    }
    const bool is_directory = entry.type() == pb::ENTRY_TYPE_DIRECTORY;
    const Status status = co_await session_.get_loop().run_blocking([=, directory = directory_] {
      return is_directory ? directory.make_directory(local_path, entry.attributes())
                          : directory.make_symlink(local_path, entry.symlink_target(), entry.attributes());
    });
    session_.report_status(status);
    if (is_directory && !status.is_ok()) failed_directory_ = entry.path();
    if (is_directory && status.is_ok()) directory_attributes_.emplace_back(local_path, entry.attributes());
    co_return Status{};
  }

  Session& session_;
  TransferPool& pool_;
  CompleteWalk& walk_;
  OutputDirectory directory_;
  std::string store_root_;
  std::optional<std::string> failed_directory_;
  std::vector<std::pair<std::string, pb::Attributes>> directory_attributes_;
};

// A directory that the user made keeps its attributes. One that has the stored mode may come from an earlier run.
bool may_change_root(const fs::path& path, const pb::Attributes& attributes) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) return true;
  return attributes.has_mode() && ((status.st_mode ^ attributes.mode()) & (S_IRWXG | S_IRWXO | S_ISVTX)) == 0;
}

Task<Status> download_path(Session& session, TransferPool& pool, CompleteWalk& walk, const GetOptions& options) {
  if (!options.is_recursive) co_return co_await download_single_file(session, pool, options);
  const Result<pb::Entry> entry = co_await session.get_reader().look_up_entry(options.store_path);
  if (!entry.is_ok() && !entry.has_error(ErrorCode::kNotReplicated)) co_return entry.get_error();
  if (!entry.is_ok() || entry->type() != pb::ENTRY_TYPE_DIRECTORY) {
    const Status status = co_await download_single_file(session, pool, options);
    // The primary has a directory there, and directories are not redirected.
    co_return status.has_error(ErrorCode::kIsDirectory) && !entry.is_ok() ? to_status(entry) : status;
  }
  // Where the tree goes does not depend on what exists locally, so that repeating the command resumes it.
  const bool appends_name = options.local_path == "." || options.local_path.ends_with('/');
  const std::string name(appends_name ? get_base_name(options.store_path) : "");
  const bool changes_root = !name.empty() || may_change_root(options.local_path, entry->attributes());
  CO_ASSIGN_OR_RETURN(OutputDirectory directory, OutputDirectory::open_root(options.local_path, true));
  if (!name.empty()) {
    // The name comes from the store, so a symbolic link that has it is not followed.
    CO_RETURN_IF_ERROR(directory.make_directory(name));
    CO_ASSIGN_OR_RETURN(directory, directory.open_subdirectory(name));
  }
  TreeDownloader downloader(session, pool, walk, std::move(directory), options.store_path);
  if (changes_root) CO_RETURN_IF_ERROR(downloader.adopt_root(entry->attributes()));
  co_return co_await downloader.download_tree();
}

Task<Status> run_get(Session& session, const GetOptions& options) {
  if (options.local_path.empty()) co_return Error{ErrorCode::kInvalidArgument, "LOCAL is empty"};
  if (options.is_recursive && options.local_path == "-") {
    co_return Error{ErrorCode::kInvalidArgument, "-r cannot write to standard output"};
  }
  TransferPool pool(session);
  CompleteWalk walk(session, options.accepts_prefix);
  const Status status = co_await download_path(session, pool, walk, options);
  if (status.has_error(ErrorCode::kIsDirectory)) {
    co_return make_error(ErrorCode::kIsDirectory, "{} is a directory: pass -r to download it", options.store_path);
  }
  CO_RETURN_IF_ERROR(add_path_context(status, options.store_path));
  const JsonObject summary = options.is_recursive ? walk.extend_summary(pool.get_summary()) : pool.get_summary();
  if (options.local_path != "-" && find_named_descriptor(options.local_path) != STDOUT_FILENO)
    co_await session.print_result(summary, "");
  co_return Status{};
}

}  // namespace

void add_get_command(Command parent) {
  Command command = parent.add_command("get", "Download and verify files");
  auto& options = command.create_options<GetOptions>();
  command.add_argument("PATH", "Store path", store_parsed(options.store_path, normalize_path));
  command.add_argument("LOCAL", "Local path ('-' is standard output)", store_text(options.local_path));
  command.add_flag("-r,--recursive", "Download a directory with everything below it", options.is_recursive);
  command.add_flag("--no-redirect", "At the replica site, exit with 4 instead of reading from the primary",
                   options.refuses_redirect);
  add_prefix_flag(command, options.accepts_prefix);
  command.set_footer(
      "A local path that ends in '/' is a directory to download into. A local file appears whole or not at all.\n"
      "Repeating 'get -r' skips the files that it has downloaded and that are unchanged.\n"
      "An interrupted download of 16 MiB or more resumes when the command is repeated.");
  command.set_reader_action([&options](Session& session) { return run_get(session, options); });
}

}  // namespace paldera
