#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/task.h"
#include "base/units.h"

namespace paldera {

constexpr std::size_t get_majority(std::size_t voter_count) { return voter_count / 2 + 1; }

struct CoordinatorEntry {
  std::string key;
  std::string value;
  std::int64_t revision = 0;  // Of the last change to the key; 0 if the key does not exist.
};

// The linearizable key-value store of one site (etcd). After kTimeout or kUnavailable the outcome of a change is
// unknown, and the change may still take effect later.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  virtual Task<Result<CoordinatorEntry>> get_entry(std::string key, Deadline deadline) = 0;
  // Sorted by key.
  virtual Task<Result<std::vector<CoordinatorEntry>>> list_entries(std::string prefix, Deadline deadline) = 0;
  // As list_entries(), without the entries whose revision is at most `known_revision`.
  virtual Task<Result<std::vector<CoordinatorEntry>>> list_changed_entries(std::string prefix,
                                                                           std::int64_t known_revision,
                                                                           Deadline deadline);
  // Stores `value` if the key's revision is `expected_revision`, and returns the new revision. kConflict means that
  // this call did not change the key and never will.
  virtual Task<Result<std::int64_t>> compare_and_swap(std::string key, std::int64_t expected_revision,
                                                      std::string value, Deadline deadline) = 0;
};

// Stores `value` whatever the key holds. kConflict if another write changes the key during the call.
Task<Status> overwrite_entry(Coordinator& coordinator, std::string key, std::string value, Deadline deadline);

}  // namespace paldera
