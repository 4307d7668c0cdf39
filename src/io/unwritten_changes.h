#pragma once

#include <memory>

#include "io/key_value_store.h"

namespace paldera {

// The changes of a store that could be opened only for reading. Like a memtable, they are lost in a crash.
class UnwrittenChanges {
 public:
  const KeyValueChanges& get_changes() const { return changes_; }
  // Counts a key once for each time that it was added.
  std::uint64_t get_size_bytes() const { return size_bytes_; }

  void add_changes(KeyValueChanges changes);
  // A view of the current changes over `base`, which must not change.
  std::unique_ptr<KeyValueReader> create_snapshot(std::unique_ptr<KeyValueReader> base) const;

 private:
  KeyValueChanges changes_;
  std::uint64_t size_bytes_ = 0;
};

}  // namespace paldera
