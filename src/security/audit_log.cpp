#include "security/audit_log.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "base/file_descriptor.h"
#include "base/log.h"
#include "base/text_format.h"
#include "io/event_loop.h"
#include "security/audit_retention.h"

namespace paldera {
namespace {

constexpr int kAuditFormat = 1;

// The file is opened for each batch, so that it can be rotated by a rename. It may therefore be new in its directory.
bool append_durably(const std::filesystem::path& path, std::string_view text) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  const FileDescriptor directory(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  const off_t old_size = ::lseek(file.get(), 0, SEEK_END);
  if (::write(file.get(), text.data(), text.size()) != std::ssize(text)) {
    // A full file system accepts a part of a line, which would corrupt the next record.
    std::ignore = ::ftruncate(file.get(), old_size);
    return false;
  }
  return ::fdatasync(file.get()) == 0 && ::fsync(directory.get()) == 0;
}

void delete_oldest_file(const std::filesystem::path& path, const std::filesystem::path& next_path) {
  log_warning("the oldest audit records of the most active access keys, in {}, are deleted", path.string());
  std::ostringstream lines;
  lines << std::ifstream(path).rdbuf();
  const std::string retained = select_retained_records(lines.view());
  // The file is removed at once, so that a failed rename does not append its records again.
  std::error_code ignored;
  if (!retained.empty() && append_durably(next_path, retained)) std::filesystem::remove(path, ignored);
}

// After a failed rename the records are appended to the full file, and the next batch tries again. Only the files below
// the first unused number move, so that the attempts delete nothing more.
void rotate_full_file(const std::filesystem::path& path, AuditLogLimits limits) {
  std::error_code error;
  if (std::filesystem::file_size(path, error) < limits.max_file_bytes || error) return;
  const auto make_path = [&](int number) {
    return number == 0 ? path.string() : fmt::format("{}.{}", path.string(), number);
  };
  int number = 1;
  while (number < limits.rotated_file_count && std::filesystem::exists(make_path(number), error)) ++number;
  if (std::filesystem::is_regular_file(make_path(number), error))
    delete_oldest_file(make_path(number), make_path(number - 1));
  error.clear();
  for (; number > 0 && !error; --number) std::filesystem::rename(make_path(number - 1), make_path(number), error);
  if (error) log_warning("cannot rotate {}: {}", path.string(), error.message());
}

void log_records(std::string_view lines) {
  for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos; lines.remove_prefix(end + 1)) {
    log_info("audit: {}", lines.substr(0, end));
  }
}

class TextAuditLog final : public AuditLog {
 public:
  Task<void> append_lines(std::string lines) override { co_return log_records(lines); }
};

}  // namespace

AuditLog& get_text_audit_log() {
  static TextAuditLog audit_log;
  return audit_log;
}

Task<void> FileAuditLog::append_lines(std::string lines) {
  pending_lines_ += lines;
  const Semaphore::Permit lock = co_await write_mutex_.acquire_permit();
  const std::string batch = std::exchange(pending_lines_, {});
  if (batch.empty()) co_return;
  const bool is_durable = co_await loop_.run_blocking([path = path_, limits = limits_, batch] {
    rotate_full_file(path, limits);
    return append_durably(path, batch);
  });
  if (!is_durable) log_records(batch);
}

std::string format_audit_record(const Principal& actor, std::string_view action, std::string_view subject,
                                const Status& outcome) {
  nlohmann::ordered_json record{{"format", kAuditFormat},
                                {"time", format_unix_time(to_unix_nanoseconds(std::chrono::system_clock::now()))},
                                {"access_key", actor.get_access_key()},
                                {"action", action},
                                {"subject", subject},
                                {"succeeded", outcome.is_ok()}};
  if (!outcome.is_ok()) record["error"] = outcome.get_error().message;
  return record.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace) + "\n";
}

}  // namespace paldera
