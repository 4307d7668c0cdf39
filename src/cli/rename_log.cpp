#include "cli/rename_log.h"

#include "base/path.h"

namespace paldera {

void RenameLog::add_rename(std::uint64_t sequence, std::string old_path, std::string new_path) {
  renames_[{std::move(old_path), sequence}] = std::move(new_path);
}

std::string RenameLog::get_final_path(std::string path, std::uint64_t sequence) const {
  while (!renames_.empty()) {
    // The earliest later rename of the entry or of one of its ancestors.
    auto next = renames_.end();
    for (std::string_view prefix = path; prefix.size() > 1; prefix = get_parent_path(prefix)) {
      const auto candidate = renames_.upper_bound({std::string(prefix), sequence});
      if (candidate == renames_.end() || candidate->first.first != prefix) continue;
      if (next == renames_.end() || candidate->first.second < next->first.second) next = candidate;
    }
    if (next == renames_.end()) break;
    if (next->second.empty()) return {};
    path = next->second + path.substr(next->first.first.size());
    sequence = next->first.second;
  }
  return path;
}

}  // namespace paldera
