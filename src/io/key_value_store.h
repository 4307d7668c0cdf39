#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/task.h"

namespace paldera {

// Returns false to end the scan. It may read from the store but must not change it.
using KeyValueVisitor = std::function<bool(std::string_view key, std::string_view value)>;

// Reads report no errors: after an I/O error they find nothing, and KeyValueStore::get_status() fails from then on.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  virtual std::optional<std::string> get_value(std::string_view key) const = 0;
  // Visits the keys in [begin, end) in bytewise order.
  virtual void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const = 0;
};

// The files of a store that was damaged. A read that fails does not affect later ones.
class SetAsideStore : public KeyValueReader {
 public:
  // Fails if a read has failed since the previous call.
  virtual Status take_read_status() = 0;
};

// New values by key; nullopt deletes the key.
using KeyValueChanges = std::map<std::string, std::optional<std::string>, std::less<>>;

// The local ordered store of one server (RocksDB, without a write-ahead log). After a crash it holds a prefix of the
// changes that were applied, including all that preceded a successful flush_changes().
class KeyValueStore : public KeyValueReader {
 public:
  // Atomic.
  virtual void apply_changes(KeyValueChanges changes) = 0;
  virtual void erase_range(std::string_view begin, std::string_view end) = 0;
  virtual Task<Status> flush_changes() = 0;
  // An unchanging view of the current contents. It finds nothing after recover_store().
  virtual std::unique_ptr<KeyValueReader> create_snapshot() = 0;

  // The first I/O error or corruption, which is permanent until recover_store().
  virtual Status get_status() const = 0;
  // Like get_status(), and also fails the store if its files were removed or replaced while it was open.
  virtual Task<Status> check_medium() = 0;
  // Fails the store as damaged, because a read returned wrong contents. Ignored if the store has already failed.
  virtual void report_damage(const Error& cause) = 0;
  // Verifies the checksums of the next file on the medium, and returns its size. 0 ends a pass over all files.
  virtual Task<std::uint64_t> scrub_next_file() = 0;
  // Clears the failure. The store then has the contents of its last flush or later ones. A damaged store is set aside
  // and replaced by an empty one. Fails, and keeps the files, while a cause such as a wrong owner lasts.
  virtual Task<Status> recover_store() = 0;
  // Oldest first. They outlast restarts.
  virtual std::vector<std::shared_ptr<SetAsideStore>> list_set_aside_stores() const = 0;
  virtual Task<Status> erase_set_aside_stores() = 0;

  // The part of the store's memory limit that it leaves to the caches of its user.
  virtual std::uint64_t get_user_cache_bytes() const = 0;
};

}  // namespace paldera
