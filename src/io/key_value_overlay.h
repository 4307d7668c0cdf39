#pragma once

#include "io/key_value_store.h"

namespace paldera {

// Reads `base` as if `changes` had been applied to it.
class KeyValueOverlay final : public KeyValueReader {
 public:
  KeyValueOverlay(const KeyValueReader& base, const KeyValueChanges& changes) : base_(base), changes_(changes) {}

  std::optional<std::string> get_value(std::string_view key) const override {
    const auto found = changes_.find(key);
    return found == changes_.end() ? base_.get_value(key) : found->second;
  }

  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    auto change = changes_.lower_bound(begin);
    bool continues = true;
    const auto visit_changes_before = [&](std::string_view limit) {
      for (; continues && change != changes_.end() && change->first < limit; ++change) {
        if (change->second) continues = visitor(change->first, *change->second);
      }
    };
    base_.scan_range(begin, end, [&](std::string_view key, std::string_view value) {
      visit_changes_before(key);
      const bool is_overwritten = change != changes_.end() && change->first == key;
      if (continues && !is_overwritten) continues = visitor(key, value);
      return continues;
    });
    visit_changes_before(end);
  }

 private:
  const KeyValueReader& base_;
  const KeyValueChanges& changes_;
};

}  // namespace paldera
