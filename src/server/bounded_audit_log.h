#pragma once

#include <set>

#include "io/clock.h"
#include "security/audit_log.h"

namespace paldera {

// Keeps a hung file system from blocking audited requests. Records that `log` has not stored within `timeout` go to
// `fallback_log` as well, and so do later ones, without a wait, until it has caught up.
class BoundedAuditLog final : public AuditLog {
 public:
  BoundedAuditLog(Clock& clock, AuditLog& log, AuditLog& fallback_log, Duration timeout)
      : clock_(clock), log_(log), fallback_log_(fallback_log), timeout_(timeout) {}

  Task<void> append_lines(std::string lines) override;

 private:
  Clock& clock_;
  AuditLog& log_;
  AuditLog& fallback_log_;
  Duration timeout_;
  std::multiset<Deadline> pending_deadlines_;
  std::size_t pending_bytes_ = 0;
  TaskGroup appends_;
};

}  // namespace paldera
