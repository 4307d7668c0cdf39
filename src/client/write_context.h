#pragma once

#include <list>
#include <map>
#include <set>

#include "client/activity_reporter.h"
#include "client/closed_file_cache.h"
#include "client/mutation_batcher.h"
#include "client/open_draft_reporter.h"
#include "client/row_store.h"

namespace paldera {

class BufferedFileWriter;
class RowCommitter;

// What the open files of one client share.
//
// Half of the memory budget holds dirty rows and a quarter holds encoded rows until their commit. Dirty rows leave by
// eviction and encoded rows by background commits, so neither waits for the caller of any file. A client with I/O
// loops streams fast enough to need a longer pipeline, so its encoded rows borrow memory that dirty rows do not use.
struct WriteContext {
  struct DirtyRowKey {
    BufferedFileWriter* writer;
    std::uint64_t row_index;
  };

  // The site can throttle the files of one class and not those of another.
  struct AdmissionClass {
    std::string beamline_name;
    bool is_staged = false;

    auto operator<=>(const AdmissionClass&) const = default;
  };

  explicit WriteContext(SiteConnection& connection);

  // Waits for memory for encoded rows.
  Task<Semaphore::Permit> acquire_pending_memory(std::uint64_t size_bytes, AdmissionClass admission_class);
  // With what they can borrow.
  std::uint64_t get_max_pending_bytes() const;
  bool needs_eviction() const { return dirty_bytes > max_dirty_bytes / 2 + borrowable_memory.get_available_count(); }

  // Renews the leases of `leased_drafts` until it is cancelled.
  Task<void> run_lease_renewal();
  // Makes open files known to their shards whenever new ones are refused, so that they can finish (I12).
  Task<void> run_draft_registration();

  SiteConnection& site;
  const std::uint64_t row_bytes;
  const std::uint64_t max_dirty_bytes;
  const std::uint64_t max_pending_bytes;
  std::uint64_t dirty_bytes = 0;
  std::list<DirtyRowKey> dirty_rows;  // Least recently written first.
  Semaphore pending_memory;
  Semaphore borrowable_memory{max_dirty_bytes / 2};
  // Throttled rows can hold all of pending_memory, so while classes share it, each may use a few rows beyond it.
  std::set<AdmissionClass> pending_classes;  // Since pending_memory was last unused.
  std::map<AdmissionClass, Semaphore> class_reserves;
  std::map<std::uint32_t, std::set<std::uint64_t>> leased_drafts;  // By shard.
  std::list<RowCommitter*> open_files;
  ClosedFileCache closed_files{max_dirty_bytes / 16};
  ActivityReporter activity_reporter{site};
  OpenDraftReporter open_draft_reporter{site};
  MutationBatcher mutations;
  RowStore row_store;
  TaskGroup tasks;
};

}  // namespace paldera
