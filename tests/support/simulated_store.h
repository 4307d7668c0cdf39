#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/units.h"
#include "io/key_value_store.h"
#include "io/random.h"
#include "support/virtual_time.h"

namespace paldera {

class SimulatedStore final : public KeyValueStore {
 public:
  using Contents = std::map<std::string, std::string, std::less<>>;

  SimulatedStore(HostClock& clock, Random& random) : clock_(clock), random_(random) {}

  std::optional<std::string> get_value(std::string_view key) const override;
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override;
  void apply_changes(KeyValueChanges changes) override;
  void erase_range(std::string_view begin, std::string_view end) override;
  Task<Status> flush_changes() override;
  std::unique_ptr<KeyValueReader> create_snapshot() override;
  Status get_status() const override { return status_; }
  Task<Status> check_medium() override { co_return status_; }
  void report_damage(const Error& cause) override;
  Task<std::uint64_t> scrub_next_file() override { co_return 0; }
  Task<Status> recover_store() override;
  std::vector<std::shared_ptr<SetAsideStore>> list_set_aside_stores() const override { return set_aside_stores_; }
  Task<Status> erase_set_aside_stores() override;
  // Small, so that simulations evict.
  std::uint64_t get_user_cache_bytes() const override { return 64 * kKiB; }

  // Keeps a random prefix of the unflushed changes.
  void lose_power();
  // Loses all contents.
  void fail_store();
  // Silent faults. Scans skip the keys in [begin, end) until the store is replaced; point reads still find them.
  void hide_range_from_scans(std::string begin, std::string end) { hidden_range_ = {std::move(begin), std::move(end)}; }
  void drop_range(std::string_view begin, std::string_view end);
  void flip_value_bit(std::string_view key, std::uint64_t bit_index);
  void set_flush_blocked(bool is_blocked) { is_flush_blocked_ = is_blocked; }
  const Contents& get_contents() const { return contents_; }
  std::uint64_t get_scanned_key_count() const { return scanned_key_count_; }
  // Empties or rolls back the store. Only while no process uses it.
  void replace_contents(Contents contents);

 private:
  KeyValueChanges exchange_values(const KeyValueChanges& changes);

  HostClock& clock_;
  Random& random_;
  Contents contents_;
  std::map<std::uint64_t, KeyValueChanges> undo_log_;  // Of the unflushed changes, by serial number.
  std::uint64_t next_change_serial_ = 0;
  mutable std::uint64_t scanned_key_count_ = 0;
  Status status_;
  bool is_damaged_ = false;
  std::pair<std::string, std::string> hidden_range_;
  std::vector<std::shared_ptr<SetAsideStore>> set_aside_stores_;
  bool is_flush_blocked_ = false;
};

}  // namespace paldera
