#pragma once

#include <map>
#include <string>

#include "client/client.h"
#include "simulation/simulator/history_model.h"

namespace paldera {

// The only writer of one dataset. It reuses a few names for links, directories and files whose checksums collide, and
// restores, renames, finishes and removes. After each change it compares North's answers with the primary's contents.
class NameWorkload {
 public:
  NameWorkload(Client& primary, Client& north, HistoryModel& model, std::uint64_t seed)
      : primary_(primary), north_(north), model_(model), random_(seed) {}

  Task<void> run_operation();

 private:
  // The type and the bytes or link target of each entry, by path.
  using Tree = std::map<std::string, std::string>;

  std::string choose_path();
  // An existing entry at or below `path`, if there is one.
  Task<std::string> choose_entry(std::string path);
  Buffer choose_bytes();
  // Return the path that was changed.
  Task<Result<std::string>> change_name(std::string path);
  Task<Result<std::string>> replace_entry(std::string path);
  Task<Status> remove_dataset();

  // A file of the primary is never other bytes at North, never lies below a file or link there, and is never absent.
  Task<void> check_answer_at_north(std::string path);
  // If the primary calls the path remote-safe, or a wait at North returns, North has the same tree there.
  Task<void> check_remote_safety(std::string path);

  Client& primary_;
  Client& north_;
  HistoryModel& model_;
  SeededRandom random_;
};

}  // namespace paldera
