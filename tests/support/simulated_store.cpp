#include "support/simulated_store.h"

namespace paldera {
namespace {

class SimulatedSetAsideStore final : public SetAsideStore {
 public:
  explicit SimulatedSetAsideStore(std::unique_ptr<KeyValueReader> contents) : contents_(std::move(contents)) {}

  std::optional<std::string> get_value(std::string_view key) const override { return contents_->get_value(key); }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    contents_->scan_range(begin, end, visitor);
  }
  Status take_read_status() override { return {}; }

 private:
  std::unique_ptr<KeyValueReader> contents_;
};

}  // namespace

std::optional<std::string> SimulatedStore::get_value(std::string_view key) const {
  const auto found = contents_.find(key);
  if (found == contents_.end()) return std::nullopt;
  return found->second;
}

void SimulatedStore::scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const {
  for (auto entry = contents_.lower_bound(begin); entry != contents_.end() && entry->first < end; ++entry) {
    if (hidden_range_.first <= entry->first && entry->first < hidden_range_.second) continue;
    ++scanned_key_count_;
    if (!visitor(entry->first, entry->second)) return;
  }
}

void SimulatedStore::apply_changes(KeyValueChanges changes) {
  if (status_.is_ok()) undo_log_[next_change_serial_++] = exchange_values(changes);
}

void SimulatedStore::erase_range(std::string_view begin, std::string_view end) {
  KeyValueChanges changes;
  for (auto entry = contents_.lower_bound(begin); entry != contents_.end() && entry->first < end; ++entry) {
    changes.emplace(entry->first, std::nullopt);
  }
  apply_changes(std::move(changes));
}

Task<Status> SimulatedStore::flush_changes() {
  const std::uint64_t end_serial = next_change_serial_;
  co_await clock_.sleep_for(1ms + Duration(random_.generate_below(Duration(20ms).count())));
  while (is_flush_blocked_) co_await clock_.sleep_for(100ms);
  undo_log_.erase(undo_log_.begin(), undo_log_.lower_bound(end_serial));
  co_return status_;
}

std::unique_ptr<KeyValueReader> SimulatedStore::create_snapshot() {
  auto snapshot = std::make_unique<SimulatedStore>(clock_, random_);
  snapshot->replace_contents(contents_);
  snapshot->hidden_range_ = hidden_range_;
  return snapshot;
}

void SimulatedStore::report_damage(const Error& cause) {
  if (!status_.is_ok()) return;
  status_ = Error{ErrorCode::kIoError, cause.message};
  is_damaged_ = true;
}

Task<Status> SimulatedStore::recover_store() {
  co_await clock_.sleep_for(1ms);
  if (status_.is_ok()) co_return Status{};
  std::vector<std::shared_ptr<SetAsideStore>> set_aside_stores = set_aside_stores_;
  if (is_damaged_) set_aside_stores.push_back(std::make_shared<SimulatedSetAsideStore>(create_snapshot()));
  replace_contents({});
  set_aside_stores_ = std::move(set_aside_stores);
  co_return Status{};
}

Task<Status> SimulatedStore::erase_set_aside_stores() {
  set_aside_stores_.clear();
  co_return Status{};
}

void SimulatedStore::drop_range(std::string_view begin, std::string_view end) {
  contents_.erase(contents_.lower_bound(begin), contents_.lower_bound(end));
}

void SimulatedStore::flip_value_bit(std::string_view key, std::uint64_t bit_index) {
  std::string& value = contents_.find(key)->second;
  if (value.empty()) value.push_back('\0');
  char& byte = value[bit_index / 8 % value.size()];
  byte = static_cast<char>(byte ^ (1 << bit_index % 8));
}

void SimulatedStore::lose_power() {
  for (std::uint64_t count = random_.generate_below(undo_log_.size() + 1); count > 0; --count) {
    exchange_values(undo_log_.extract(std::prev(undo_log_.end())).mapped());
  }
  undo_log_.clear();
}

void SimulatedStore::fail_store() {
  replace_contents({});
  status_ = Error{ErrorCode::kIoError, "the simulated store has failed"};
}

void SimulatedStore::replace_contents(Contents contents) {
  contents_ = std::move(contents);
  undo_log_.clear();
  status_ = {};
  is_damaged_ = false;
  hidden_range_ = {};
  set_aside_stores_.clear();
}

KeyValueChanges SimulatedStore::exchange_values(const KeyValueChanges& changes) {
  KeyValueChanges previous_values;
  for (const auto& [key, value] : changes) {
    previous_values.emplace_hint(previous_values.end(), key, get_value(key));
    if (value) {
      contents_[key] = *value;
    } else {
      contents_.erase(key);
    }
  }
  return previous_values;
}

}  // namespace paldera
