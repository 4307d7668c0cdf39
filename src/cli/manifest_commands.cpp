#include <fcntl.h>

#include <filesystem>
#include <fstream>

#include "base/path.h"
#include "cli/commands.h"
#include "cli/complete_walk.h"
#include "cli/descriptions.h"
#include "cli/manifest.h"
#include "cli/transfer_pool.h"

namespace paldera {
namespace {

struct ManifestOptions {
  std::string store_path;
  std::string manifest_path;
  std::string local_directory;
  bool accepts_prefix = false;
};

Task<Status> export_manifest(Session& session, const ManifestOptions& options) {
  const std::string& directory = options.store_path;
  if (session.get_options().prints_json) {
    co_return Error{ErrorCode::kInvalidArgument, "a manifest has no JSON form: use ls -r --json"};
  }
  CO_ASSIGN_OR_RETURN(const pb::Entry root, co_await session.get_reader().look_up_entry(directory));
  if (root.type() != pb::ENTRY_TYPE_DIRECTORY) {
    co_return make_error(ErrorCode::kNotDirectory, "{} is not a directory", directory);
  }
  const std::size_t prefix_size = directory == "/" ? 1 : directory.size() + 1;
  ManifestFormatter formatter;
  co_await session.print_line(formatter.format_header(directory));
  const auto print_file = [&](pb::Entry entry) -> Task<Status> {
    if (entry.type() != pb::ENTRY_TYPE_FILE) co_return Status{};
    co_await session.print_line(
        formatter.format_file(entry.path().substr(prefix_size), {entry.size(), entry.checksum()}));
    co_return Status{};
  };
  const auto print_dataset = [&](DatasetCopy dataset) -> Task<Status> {
    co_await session.print_line(formatter.format_dataset(dataset));
    co_return Status{};
  };
  CompleteWalk walk(session, options.accepts_prefix);
  CO_RETURN_IF_ERROR(co_await walk.walk_tree(directory, print_file, print_dataset));
  co_await session.print_line(formatter.format_trailer());
  co_return Status{};
}

Result<Manifest> load_manifest(const std::string& path) {
  std::ifstream input(path, std::ios::binary);
  if (!input) return make_system_error(errno, path);
  Result<Manifest> manifest = parse_manifest(input);
  return manifest.is_ok() ? std::move(manifest) : add_context(manifest.get_error(), path);
}

// The two parts of the path may exceed PATH_MAX together.
Status compare_local_file(const std::string& directory_path, const std::string& relative_path,
                          ContentSummary expected) {
  const std::string path = directory_path + "/" + relative_path;
  const FileDescriptor directory(open(directory_path.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_open()) return make_system_error(errno, directory_path);
  struct stat status{};
  if (fstatat(directory.get(), relative_path.c_str(), &status, 0) != 0 && errno != ENOENT && errno != ENOTDIR) {
    return make_system_error(errno, path);
  }
  // Opening a named pipe would block.
  if (!S_ISREG(status.st_mode)) return make_error(ErrorCode::kIoError, "{} is missing or is not a regular file", path);
  FileDescriptor descriptor(openat(directory.get(), relative_path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!descriptor.is_open()) return make_system_error(errno, path);
  ASSIGN_OR_RETURN(const auto file, LocalSourceFile::create(std::move(descriptor), path));
  ASSIGN_OR_RETURN(const ContentSummary actual, file->summarize_content());
  if (actual == expected) return {};
  return make_error(ErrorCode::kChecksumMismatch, "{} has {} bytes and checksum {}, expected {} bytes and checksum {}",
                    path, actual.size, format_checksum(actual.checksum), expected.size,
                    format_checksum(expected.checksum));
}

Task<Status> verify_local_file(Session& session, TransferPool& pool, std::string directory_path,
                               std::string relative_path, ContentSummary expected) {
  CO_RETURN_IF_ERROR(co_await session.get_loop().run_blocking(
      [=] { return compare_local_file(directory_path, relative_path, expected); }));
  pool.count_file();
  pool.count_bytes(expected.size);
  co_return Status{};
}

// Returns a JSON object for each dataset.
std::vector<JsonObject> report_datasets(Session& session, const Manifest& manifest, bool accepts_prefix) {
  std::vector<JsonObject> descriptions;
  for (const DatasetCopy& dataset : manifest.datasets) {
    descriptions.push_back(JsonObject()
                               .add_string("path", dataset.path)
                               .add_string("dataset_state", get_dataset_state_name(dataset.state))
                               .add_boolean("complete", dataset.is_complete));
    if (dataset.state == pb::DATASET_STATE_ABORTED) print_aborted_notice(dataset.path);
    if (dataset.is_complete) continue;
    report_incompleteness(session,
                          make_error(ErrorCode::kNotReplicated,
                                     "the manifest lists only the replicated prefix of dataset {}", dataset.path),
                          accepts_prefix);
  }
  return descriptions;
}

Task<Status> verify_manifest(Session& session, const ManifestOptions& options) {
  CO_ASSIGN_OR_RETURN(const Manifest manifest, load_manifest(options.manifest_path));
  if (std::error_code ignored; !std::filesystem::is_directory(options.local_directory, ignored)) {
    co_return make_error(ErrorCode::kIoError, "{} is not a directory", options.local_directory);
  }
  TransferPool pool(session);
  for (const auto& [relative_path, expected] : manifest.files) {
    co_await pool.start_transfer(expected.size,
                                 verify_local_file(session, pool, options.local_directory, relative_path, expected));
  }
  co_await pool.join_transfers();
  co_await session.print_result(JsonObject()
                                    .add_number("file_count", pool.get_file_count())
                                    .add_number("byte_count", pool.get_byte_count())
                                    .add_number("error_count", pool.get_error_count())
                                    .add_array("datasets", report_datasets(session, manifest, options.accepts_prefix)),
                                fmt::format("{} files ({}) match the manifest; {} failed", pool.get_file_count(),
                                            format_size(pool.get_byte_count()), pool.get_error_count()));
  co_return Status{};
}

}  // namespace

void add_manifest_commands(Command parent) {
  Command manifest = parent.add_command("manifest", "Export a checksum manifest, or verify a local copy against one");
  auto& options = manifest.create_options<ManifestOptions>();

  Command export_files = manifest.add_command("export", "Print the size and checksum of every file below PATH");
  export_files.add_argument("PATH", "A dataset or another directory", store_parsed(options.store_path, normalize_path));
  add_prefix_flag(export_files, options.accepts_prefix);
  export_files.set_reader_action([&options](Session& session) { return export_manifest(session, options); });

  Command verify = manifest.add_command("verify", "Check the files in DIR against a manifest, without a site or a key");
  verify.add_argument("MANIFEST", "The output of 'manifest export'", store_text(options.manifest_path));
  verify.add_argument("DIR", "The local copy of the exported directory", store_text(options.local_directory));
  add_prefix_flag(verify, options.accepts_prefix);
  verify.set_session_action([&options](Session& session) { return verify_manifest(session, options); });
}

}  // namespace paldera
