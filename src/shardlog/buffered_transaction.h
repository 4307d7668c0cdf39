#pragma once

#include "io/key_value_overlay.h"
#include "shardlog/state_machine.h"

namespace paldera::shardlog {

// Collects the changes of commands, and overlays them on the stored state.
class BufferedTransaction final : public ShardTransaction {
 public:
  explicit BufferedTransaction(const KeyValueReader& state) : state_(state) {}

  std::optional<std::string> get_value(std::string_view key) const override {
    return KeyValueOverlay(state_, changes_).get_value(key);
  }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    KeyValueOverlay(state_, changes_).scan_range(begin, end, visitor);
  }

  void put_value(std::string_view key, std::string value) override {
    ++write_count_;
    changes_.insert_or_assign(std::string(key), std::move(value));
  }
  void erase_value(std::string_view key) override {
    ++write_count_;
    changes_.insert_or_assign(std::string(key), std::nullopt);
  }
  std::size_t get_write_count() const { return write_count_; }
  std::size_t get_changed_key_count() const { return changes_.size(); }
  KeyValueChanges take_changes() { return std::exchange(changes_, {}); }

 private:
  const KeyValueReader& state_;
  KeyValueChanges changes_;
  std::size_t write_count_ = 0;
};

}  // namespace paldera::shardlog
