#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace paldera {

// The renames and deletions of one dataset, by normalized store paths.
class RenameLog {
 public:
  // `new_path` is empty for a deletion.
  void add_rename(std::uint64_t sequence, std::string old_path, std::string new_path);
  // Returns where the renames after `sequence` moved the entry that then had `path`; empty if it was deleted.
  std::string get_final_path(std::string path, std::uint64_t sequence) const;

 private:
  // The new path, by old path and sequence number.
  std::map<std::pair<std::string, std::uint64_t>, std::string> renames_;
};

}  // namespace paldera
