#pragma once

#include <array>
#include <string>
#include <vector>

#include "base/checksum.h"
#include "client/client.h"
#include "simulation/simulator/history_model.h"

namespace paldera {

// Two hosts take turns to change the files of a staging dataset, in place and by replacement, while both sites read.
// Each file's contents form one sequence of states, and every read must return one of them that is recent enough.
class StagingWorkload {
 public:
  static constexpr std::size_t kFileCount = 2;

  // `north` may be null.
  StagingWorkload(Client& first, Client& second, Client* north, HistoryModel& model, std::uint64_t seed);

  Task<void> create_files();
  // One task at a time for each file.
  Task<void> change_file(std::size_t file_index);
  Task<void> read_file();
  // After the last change: both sites must have each file's last state, as an immutable file.
  Task<void> finish_dataset();
  // Also after the loss of the primary.
  Task<void> check_names_at_north();

 private:
  struct State {
    std::uint64_t size = 0;
    Checksum checksum = 0;
    bool may_be_closed = false;
  };
  struct File {
    std::string path;
    std::string bytes;  // Of the last state.
    std::vector<State> states;
    // No later read may return an earlier state than these.
    std::size_t closed_index = 0;
    std::size_t published_index = 0;
  };

  Client& choose_client() { return *clients_.at(random_.generate_below(clients_.size())); }
  static void add_state(File& file, bool may_be_closed);
  static void record_close(File& file);
  // Repeats the attempt while the site is full or an abandoned writer still has the lease.
  Task<void> replace_file(File& file);
  Task<Status> write_in_place(File& file);
  Task<Status> apply_change(File& file, StagedFileWriter& writer);
  Task<void> check_second_writer(const File& file, Client& client, StagedFileWriter& first_writer);
  Task<void> read_closed_version(File& file, Client& client);
  Task<void> read_newest_version(File& file);
  // Returns the first state from `first_index` on that has these bytes.
  std::size_t match_state(const File& file, const BufferList& buffers, std::size_t first_index, bool must_be_closed);

  std::array<Client*, 2> clients_;
  Client* north_;
  HistoryModel& model_;
  SeededRandom random_;
  std::array<File, kFileCount> files_;
};

}  // namespace paldera
