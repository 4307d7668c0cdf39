#pragma once

#include <filesystem>
#include <string_view>

#include "base/semaphore.h"
#include "base/units.h"
#include "security/principal.h"

namespace paldera {

class EventLoop;

// A file that has reached `max_file_bytes` becomes PATH.1, PATH.1 becomes PATH.2, and so on. The oldest is deleted.
struct AuditLogLimits {
  std::uint64_t max_file_bytes = 64 * kMiB;
  int rotated_file_count = 15;
};

// Belongs to one loop.
class AuditLog {
 public:
  virtual ~AuditLog() = default;

  // Await it before the response to the audited request is sent.
  virtual Task<void> append_lines(std::string lines) = 0;
};

// Writes the records to the ordinary log. It has no state, so any loop may use it.
AuditLog& get_text_audit_log();

// Appends to `path`, which only its owner can read. If the file cannot be written, the records go to the ordinary log.
class FileAuditLog final : public AuditLog {
 public:
  FileAuditLog(EventLoop& loop, std::filesystem::path path, AuditLogLimits limits = {})
      : loop_(loop), path_(std::move(path)), limits_(limits) {}

  // Returns once `lines` are durable. Concurrent calls share a sync.
  Task<void> append_lines(std::string lines) override;

 private:
  EventLoop& loop_;
  std::filesystem::path path_;
  AuditLogLimits limits_;
  std::string pending_lines_;
  Semaphore write_mutex_{1};
};

// One line of JSON: who did or attempted what, and the outcome. `subject` must not contain a secret.
std::string format_audit_record(const Principal& actor, std::string_view action, std::string_view subject,
                                const Status& outcome);

}  // namespace paldera
