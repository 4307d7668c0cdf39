#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"
#include "topology/write_refusals.h"

namespace paldera {

enum class GrantKind {
  kWholeRow,  // The grant covers at least minimum_bytes.
  kNewRow,    // It may cover a part of minimum_bytes, so that a beamline with a small share still progresses steadily.
  kRestOfRow  // The same, for a writer that holds such a part. It goes before other writers.
};

struct GrantRequest {
  std::string beamline_name;
  std::uint64_t minimum_bytes = 0;  // Completes the writer's next row.
  std::uint64_t requested_bytes = 0;
  bool starts_file = false;  // False for a writer that may be in the middle of a file.
  GrantKind kind = GrantKind::kWholeRow;
  bool is_staged = false;  // The backlog does not limit it.
};

// Paces the write capabilities that the shard leaders of one server issue. Sizes are bytes of user data.
class AdmissionGate {
 public:
  virtual ~AdmissionGate() = default;

  // Waits until the beamline may write, and returns a size of at most requested_bytes. kTimeout if the deadline passes
  // first; kFull, naming the cause, if the site refuses.
  virtual Task<Result<std::uint64_t>> acquire_bytes(GrantRequest request, Deadline deadline) = 0;
  // The refusals of new files that have been in force for at least `minimum_age`.
  virtual Task<std::vector<pb::WriteRefusal>> list_refusals(Duration minimum_age, Deadline deadline) = 0;
  // Gives back bytes that were acquired and not written.
  virtual void return_bytes(const std::string& beamline_name, std::uint64_t size_bytes, bool is_staged) = 0;
};

}  // namespace paldera
