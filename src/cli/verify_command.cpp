#include "base/path.h"
#include "cli/commands.h"
#include "cli/complete_walk.h"
#include "cli/descriptions.h"
#include "cli/transfer_pool.h"

namespace paldera {
namespace {

struct VerifyOptions {
  std::string path;
  bool accepts_prefix = false;
};

class TreeVerifier {
 public:
  TreeVerifier(Session& session, bool accepts_prefix)
      : session_(session), client_(session.get_client()), walk_(session, accepts_prefix), pool_(session) {}

  Task<Status> verify_path(std::string path) {
    CO_ASSIGN_OR_RETURN(pb::Entry root, co_await client_.look_up_entry(path));
    if (root.type() == pb::ENTRY_TYPE_SYMLINK) {
      co_return make_error(ErrorCode::kInvalidArgument, "{} is a symbolic link: verify its target {}", path,
                           root.symlink_target());
    }
    const auto visitor = [this](pb::Entry entry) -> Task<Status> {
      const std::uint64_t size = entry.size();
      if (entry.type() == pb::ENTRY_TYPE_FILE) co_await pool_.start_transfer(size, verify_file(std::move(entry)));
      co_return Status{};
    };
    print_incomplete_notice(root);
    Task<Status> walk = root.type() == pb::ENTRY_TYPE_DIRECTORY ? walk_.walk_tree(path, visitor) : visitor(root);
    const Status status = co_await walk;
    co_await pool_.join_transfers();
    CO_RETURN_IF_ERROR(status);
    co_await session_.print_result(
        walk_.extend_summary(JsonObject()
                                 .add_string("path", path)
                                 .add_number("file_count", pool_.get_file_count())
                                 .add_number("byte_count", pool_.get_byte_count())
                                 .add_number("degraded_file_count", degraded_file_count_)
                                 .add_number("damaged_cell_count", damaged_cell_count_)
                                 .add_number("error_count", pool_.get_error_count())),
        fmt::format("{} files ({}) verified, {} of them with damaged cells; {} failed{}", pool_.get_file_count(),
                    format_size(pool_.get_byte_count()), degraded_file_count_, pool_.get_error_count(),
                    walk_.is_complete() ? "" : "; the tree is incomplete"));
    co_return Status{};
  }

 private:
  Task<Status> verify_file(pb::Entry entry) {
    const auto reader = co_await client_.open_listed_file(entry.path(), entry.sequence(), entry.creation_unix_ns());
    const bool was_staged_and_closed = entry.has_staged() && !entry.staged().is_open();
    if (!reader.is_ok() && was_staged_and_closed && has_no_closed_version(reader.get_error())) {
      co_return co_await walk_.report_omission(entry.path());
    }
    if (!reader.is_ok()) co_return add_path_context(reader.get_error(), entry.path());
    const Result<VerifyReport> report = co_await (*reader)->verify_file();
    if (!report.is_ok()) co_return add_path_context(report.get_error(), entry.path());
    pool_.count_file();
    pool_.count_bytes(entry.size());
    damaged_cell_count_ += report->damaged_cell_count;
    if (report->damaged_cell_count > 0) ++degraded_file_count_;
    co_return Status{};
  }

  Session& session_;
  Client& client_;
  CompleteWalk walk_;
  std::uint64_t degraded_file_count_ = 0;
  std::uint64_t damaged_cell_count_ = 0;
  TransferPool pool_;
};

}  // namespace

void add_verify_command(Command parent) {
  Command command = parent.add_command("verify", "Read and check all data and parity of a file or directory");
  auto& options = command.create_options<VerifyOptions>();
  command.add_argument("PATH", "Store path", store_parsed(options.path, normalize_path));
  add_prefix_flag(command, options.accepts_prefix);
  command.set_footer("Exit status 0 means that every file can be read, even if some of its cells are damaged.");
  command.set_client_action([&options](Session& session) -> Task<Status> {
    TreeVerifier verifier(session, options.accepts_prefix);
    co_return co_await verifier.verify_path(options.path);
  });
}

}  // namespace paldera
