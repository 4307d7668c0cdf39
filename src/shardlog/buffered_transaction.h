#pragma once

#include "shardlog/state_machine.h"

namespace paldera::shardlog {

// Collects the changes of commands, and overlays them on the stored state.
class BufferedTransaction final : public ShardTransaction {
 public:
  explicit BufferedTransaction(const KeyValueReader& state) : state_(state) {}

  std::optional<std::string> get_value(std::string_view key) const override {
    const auto found = changes_.find(key);
    return found == changes_.end() ? state_.get_value(key) : found->second;
  }

  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    auto change = changes_.lower_bound(begin);
    bool continues = true;
    const auto visit_changes_before = [&](std::string_view limit) {
      for (; continues && change != changes_.end() && change->first < limit; ++change) {
        if (change->second) continues = visitor(change->first, *change->second);
      }
    };
    state_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      visit_changes_before(key);
      const bool is_overwritten = change != changes_.end() && change->first == key;
      if (continues && !is_overwritten) continues = visitor(key, value);
      return continues;
    });
    visit_changes_before(end);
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
