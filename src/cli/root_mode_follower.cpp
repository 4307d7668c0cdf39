#include "cli/root_mode_follower.h"

#include "client/dataset_end.h"
#include "topology/datasets.h"

namespace paldera {
namespace {

constexpr Duration kRetryDelay = 1s;
constexpr Duration kPollInterval = 5s;

}  // namespace

Task<pb::Attributes> fetch_directory_attributes(Session& session, std::string path) {
  while (true) {
    const Result<pb::Entry> entry = co_await session.get_reader().look_up_entry(path);
    if (entry.is_ok() && entry->type() == pb::ENTRY_TYPE_DIRECTORY) co_return entry->attributes();
    Status status = to_status(entry);
    // A replica site gives that code also for a name that it lacks, and a restarted primary for every read.
    if (status.has_error(ErrorCode::kPrimaryUnreachable)) {
      pb::ReadEvents::Request request;
      request.set_dataset_path(std::string(get_entry_dataset(session.get_reader().get_settings(), path)));
      status = to_status(co_await session.get_reader().read_events(std::move(request)));
    }
    if (status.is_ok() || !is_outage(status.get_error(), /*may_be_at_primary=*/true)) co_return pb::Attributes{};
    co_await session.get_clock().sleep_for(kRetryDelay);
  }
}

Task<Status> RootModeFollower::start_following() {
  if (!directory_.is_new() || std::exchange(is_following_, true)) co_return Status{};
  co_return co_await adopt_mode();
}

Task<Status> RootModeFollower::adopt_mode() {
  if (!is_following_) co_return Status{};
  const Semaphore::Permit lock = co_await mutex_.acquire_permit();
  const pb::Attributes attributes = co_await fetch_directory_attributes(session_, store_path_);
  if (!attributes.has_mode() || std::exchange(applied_mode_, attributes.mode()) == attributes.mode()) {
    co_return Status{};
  }
  co_return co_await session_.get_loop().run_blocking(
      [attributes, directory = directory_] { return directory.set_writable_mode("", attributes); });
}

Task<Error> RootModeFollower::poll_mode() {
  while (true) {
    co_await session_.get_clock().sleep_for(kPollInterval);
    CO_RETURN_IF_ERROR(co_await adopt_mode());
  }
}

}  // namespace paldera
