#include "io/unwritten_changes.h"

#include "io/key_value_overlay.h"

namespace paldera {
namespace {

class OverlaySnapshot final : public KeyValueReader {
 public:
  OverlaySnapshot(std::unique_ptr<KeyValueReader> base, KeyValueChanges changes)
      : base_(std::move(base)), changes_(std::move(changes)) {}

  std::optional<std::string> get_value(std::string_view key) const override { return overlay_.get_value(key); }
  void scan_range(std::string_view begin, std::string_view end, const KeyValueVisitor& visitor) const override {
    overlay_.scan_range(begin, end, visitor);
  }

 private:
  std::unique_ptr<KeyValueReader> base_;
  KeyValueChanges changes_;
  KeyValueOverlay overlay_{*base_, changes_};
};

}  // namespace

void UnwrittenChanges::add_changes(KeyValueChanges changes) {
  for (auto& [key, value] : changes) {
    size_bytes_ += sizeof(KeyValueChanges::value_type) + key.size() + (value ? value->size() : 0);
    changes_.insert_or_assign(key, std::move(value));
  }
}

std::unique_ptr<KeyValueReader> UnwrittenChanges::create_snapshot(std::unique_ptr<KeyValueReader> base) const {
  return std::make_unique<OverlaySnapshot>(std::move(base), changes_);
}

}  // namespace paldera
