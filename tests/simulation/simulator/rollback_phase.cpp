#include "simulation/simulator/rollback_phase.h"

#include <set>

#include "simulation/site_rollback.h"

namespace paldera {
namespace {

constexpr int kBeamlineCount = 2;
constexpr int kDatasetCount = 3;  // In each beamline.
constexpr Duration kDetectionTime = 20s;
constexpr Duration kReplicationTimeout = 10min;

using Files = std::map<std::string, std::string>;  // Contents by path. No two writes have the same content.

class RollbackPhase {
 public:
  RollbackPhase(SimulatedCluster& cluster, HistoryModel& model, Random& random)
      : cluster_(cluster), model_(model), random_(random) {}

  void run_phase() {
    const bool is_primary = random_.generate_below(2) == 0;
    SimulatedSite& site = is_primary ? cluster_.get_primary() : cluster_.get_north();
    connect_clients();
    change_files();
    const std::function<void()> roll_back_site = snapshot_site(world_, site);
    const Files snapshot_files = files_;
    connect_clients();
    change_files();
    wait_until_remote_safe();

    const Files north_files = files_;
    if (is_primary) files_ = snapshot_files;
    cluster_.set_wan_cut(is_primary);
    roll_back_site();
    connect_clients();
    if (is_primary) change_files();
    cluster_.set_wan_cut(false);
    if (is_primary) world_.run_for(kDetectionTime);
    for (const auto& [path, content] : files_) {
      const Result<std::string> actual = world_.run_task(read_file(*north_, path));
      model_.check_property(!actual.is_ok() || *actual == content, "north has wrong bytes for {} after a rollback",
                            path);
    }
    if (is_primary) model_.require_success(world_.run_task(reconcile_site(*north_)), "reconcile", "/");
    // The primary cannot know what North has lost before their first contact. A shard at North answers a listing only
    // after that, so the primary has withdrawn the acknowledgements of every dataset when these calls return.
    for (int index = 0; index < kBeamlineCount * kDatasetCount && !is_primary; ++index) {
      const std::string beamline_path = fmt::format("/r{}", index / kDatasetCount);
      for (const std::string& path : {std::string("/"), beamline_path, beamline_path + "/p",
                                      fmt::format("{}/p/d{}", beamline_path, index % kDatasetCount)}) {
        (void)world_.run_task(north_->list_directory({.path = path}));
      }
    }
    wait_until_remote_safe();
    check_final_files(north_files);
  }

 private:
  void connect_clients() {
    for (const auto& site : cluster_.get_sites()) {
      model_.check_property(cluster_.wait_until_ready(*site), "{} is not ready", site->get_name());
    }
    cluster_.establish_history(cluster_.get_primary());
    primary_ = cluster_.connect_client(cluster_.get_primary());
    north_ = cluster_.connect_client(cluster_.get_north());
  }

  // Few names, so that they are reused and the two histories collide.
  void change_files() {
    for (std::uint64_t count = random_.generate_below(20); count > 0; --count) {
      const std::string path = fmt::format("/r{}/p/d{}/f{}", random_.generate_below(kBeamlineCount),
                                           random_.generate_below(kDatasetCount), random_.generate_below(2));
      if (const auto file = files_.extract(path)) {
        deleted_contents_.insert(file.mapped());
        model_.require_success(world_.run_task(primary_->delete_file(path)), "delete", path);
        continue;
      }
      const std::string content = random_.generate_bytes(16 + random_.generate_below(20'000));
      const Result<pb::Entry> entry = world_.run_task(primary_->put_file(path, Buffer::copy_from(content)));
      if (entry.has_error(ErrorCode::kNameNotReleased)) continue;
      if (model_.require_success(entry, "put", path)) files_[path] = content;
    }
  }

  void wait_until_remote_safe() {
    const Deadline deadline = world_.get_clock().get_deadline(kReplicationTimeout);
    model_.require_success(world_.run_task(primary_->wait_until_remote_safe("/", deadline)), "wait for", "/");
  }

  static Task<Result<std::string>> read_file(Client& client, std::string path) {
    CO_ASSIGN_OR_RETURN(const auto reader, co_await client.open_file(std::move(path), RedirectPolicy::kRefuse));
    CO_ASSIGN_OR_RETURN(const BufferList buffers, co_await reader->read_range(0, reader->get_entry().size()));
    co_return std::string(concatenate_buffers(buffers).as_string_view());
  }

  Files read_site_files(Client& client) {
    Files files;
    const auto add_file = [&](pb::Entry entry) -> Task<Status> {
      if (entry.type() != pb::ENTRY_TYPE_FILE || !entry.path().starts_with("/r")) co_return Status{};
      CO_ASSIGN_OR_RETURN(files[entry.path()], co_await read_file(client, entry.path()));
      co_return Status{};
    };
    model_.require_success(world_.run_task(client.walk_tree("/", add_file)), "read", "/");
    return files;
  }

  // A file of both histories that the primary's has deleted stays deleted.
  void check_final_files(const Files& north_files) {
    const Files final_files = read_site_files(*primary_);
    model_.check_property(final_files == read_site_files(*north_), "the sites differ after a rollback");
    for (const auto& [path, content] : files_) {
      model_.check_property(final_files.contains(path) && final_files.at(path) == content, "{} was changed", path);
    }
    std::set<std::string> contents = deleted_contents_;
    for (const auto& [path, content] : final_files) contents.insert(content);
    for (const auto& [path, content] : north_files) {
      model_.check_property(contents.contains(content), "the remote-safe file {} was lost in a rollback", path);
    }
  }

  SimulatedCluster& cluster_;
  SimulatedWorld& world_ = cluster_.get_world();
  HistoryModel& model_;
  Random& random_;
  std::unique_ptr<Client> primary_;
  std::unique_ptr<Client> north_;
  Files files_;  // In the primary's history.
  std::set<std::string> deleted_contents_;
};

}  // namespace

void run_rollback_phase(SimulatedCluster& cluster, HistoryModel& model, Random& random) {
  RollbackPhase(cluster, model, random).run_phase();
}

}  // namespace paldera
