#pragma once

#include "base/semaphore.h"
#include "cli/output_directory.h"
#include "cli/session.h"

namespace paldera {

// Retries transient errors. Empty if no directory has `path`, or if the key has grants only below it.
Task<pb::Attributes> fetch_directory_attributes(Session& session, std::string path);

// Applies the mode of `store_path`, which is not among its events, to `directory` if this process has created that.
class RootModeFollower {
 public:
  RootModeFollower(Session& session, OutputDirectory directory, std::string store_path)
      : session_(session), directory_(std::move(directory)), store_path_(std::move(store_path)) {}

  // Precedes the first event. Later calls have no effect.
  Task<Status> start_following();
  // These two change no mode before start_following().
  Task<Status> adopt_mode();
  Task<Error> poll_mode();

 private:
  Session& session_;
  OutputDirectory directory_;
  std::string store_path_;
  bool is_following_ = false;
  std::optional<std::uint32_t> applied_mode_;  // The last stored mode that was applied.
  Semaphore mutex_{1};
};

}  // namespace paldera
