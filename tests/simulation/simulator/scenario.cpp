#include "simulation/simulator/scenario.h"

#include <deque>

#include "base/log.h"
#include "proto/replication.pb.h"
#include "simulation/fault_injector.h"
#include "simulation/rack_faults.h"
#include "simulation/simulator/late_request_workload.h"
#include "simulation/simulator/name_workload.h"
#include "simulation/simulator/new_beamline_workload.h"
#include "simulation/simulator/operator_workload.h"
#include "simulation/simulator/quarantine_audit.h"
#include "simulation/simulator/reader_workload.h"
#include "simulation/simulator/rollback_phase.h"
#include "simulation/simulator/staging_workload.h"
#include "simulation/simulator/storage_audit.h"
#include "simulation/simulator/writer_workload.h"
#include "support/test_racks.h"

namespace paldera {
namespace {

constexpr std::size_t kMinCloseCount = 1000;
constexpr std::size_t kMinFaultCount = 5;
constexpr std::size_t kClientsPerSite = 2;
constexpr std::size_t kWritersPerClient = 3;
constexpr Duration kScrubPeriod = 20s;
// Longer than any combination of faults, so that no write has a reason to fail.
constexpr Duration kOperationTimeout = 5min;
constexpr Duration kConvergenceTimeout = 20min;

struct Topology {
  std::uint32_t data_chunk_count;
  std::uint32_t parity_chunk_count;
  std::uint32_t server_count;
  std::uint64_t cumulative_percent;
  std::uint32_t rack_size = 0;
};

constexpr auto kTopologies =
    std::to_array<Topology>({{3, 3, 8, 72}, {4, 4, 10, 88}, {6, 3, 12, 94}, {10, 4, 16, 97}, {10, 4, 20, 100}});

constexpr auto kRackTopologies = std::to_array<Topology>({{4, 4, 12, 60, 2}, {3, 3, 14, 90, 2}, {10, 4, 24, 100, 3}});

bool has_racks(std::uint64_t seed) { return seed % 7 == 3; }

SimulatedClusterOptions choose_cluster_options(Random& random, std::span<const Topology> topologies) {
  const std::uint64_t percentile = random.generate_below(100);
  const Topology& topology = *std::ranges::find_if(
      topologies, [&](const Topology& candidate) { return percentile < candidate.cumulative_percent; });
  SimulatedClusterOptions options{.seed = random.generate_uint64(),
                                  .has_north = random.generate_below(2) == 0,
                                  .server_count = topology.server_count,
                                  .data_chunk_count = topology.data_chunk_count,
                                  .parity_chunk_count = topology.parity_chunk_count,
                                  .scrub_period = kScrubPeriod};
  // The writers offer about 400 kB/s, so these limits make admission control throttle and refuse.
  const bool is_overloaded = random.generate_below(4) == 0;
  if (is_overloaded) {
    options.wan_bytes_per_second = 150'000;
    options.disk_model = {.seek_time = 2ms, .transfer_bytes_per_second = 20'000'000, .drain_bytes_per_second = 30'000};
  }
  options.adjust_settings = [is_overloaded, topology, shard_count = 1 + random.generate_below(4),
                             chunk_size = 64 * kKiB << random.generate_below(2),
                             grace_seconds = 1 + random.generate_below(15)](pb::SiteSettings& settings) {
    settings.set_shard_count(shard_count);
    settings.set_chunk_size_bytes(chunk_size);
    settings.set_repair_grace_ns(Duration(std::chrono::seconds(grace_seconds)).count());
    settings.set_retention_ns(Duration(5s).count());
    if (topology.rack_size > 0)
      assign_server_groups(*settings.mutable_racks(), topology.server_count, topology.rack_size);
    if (is_overloaded) settings.set_backlog_limit_bytes(2 * kMiB);
  };
  return options;
}

class Scenario {
 public:
  explicit Scenario(std::uint64_t seed)
      : seed_(seed),
        random_(seed),
        options_(choose_cluster_options(random_,
                                        has_racks(seed) ? std::span<const Topology>(kRackTopologies) : kTopologies)),
        cluster_(options_) {}

  ScenarioReport run_phases() {
    const TimePoint start_time = clock_.get_time();
    create_workloads();
    FaultInjector injector(cluster_, client_host_names_, random_.generate_uint64());
    run_under_faults(injector);
    if (has_no_violation() && loses_primary_) {
      wait_for_convergence();
      lose_primary();
    } else {
      if (has_no_violation()) finish_datasets();
      if (has_no_violation()) wait_for_convergence();
      if (has_no_violation()) verify_files();
      if (has_no_violation()) {
        model_.require_success(audit_quarantine(cluster_, cluster_.get_primary()), "the quarantine of", "primary");
      }
      if (has_no_violation() && has_racks(seed_)) {
        lose_rack();
      } else if (has_no_violation() && options_.has_north && seed_ % 2 == 0) {
        run_rollback_phase(cluster_, model_, random_);
      }
    }
    return {fmt::format("{}+{} on {} x {}{}{}", options_.data_chunk_count, options_.parity_chunk_count,
                        cluster_.get_sites().size(), options_.server_count, has_racks(seed_) ? " in racks" : "",
                        loses_primary_ ? ", primary lost" : ""),
            count_closes(),
            injector.get_fault_counts(),
            clock_.get_time() - start_time,
            world_.get_time().get_event_count(),
            model_.get_violations()};
  }

 private:
  bool has_no_violation() const { return model_.get_violations().empty(); }

  void create_workloads() {
    for (std::uint64_t count = 1 + random_.generate_below(4); count > 0; --count) {
      model_.get_datasets().push_back({fmt::format("/bl{}/p{}/run{}", count % 2, random_.generate_below(2), count)});
    }
    for (const auto& site : cluster_.get_sites()) {
      const bool is_north = site.get() != &cluster_.get_primary();
      for (std::size_t index = 0; index < kClientsPerSite; ++index) {
        Client& client = connect_client(*site, fmt::format("{}-client-{}", site->get_name(), index));
        ReaderWorkload& reader = readers_.emplace_back(client, is_north, model_, random_.generate_uint64());
        for (DatasetModel& dataset : model_.get_datasets()) {
          if (index == 0) followers_.spawn_task(reader.follow_dataset(dataset));
        }
        for (std::size_t count = 0; count < kWritersPerClient && !is_north; ++count) {
          writers_.emplace_back(client, model_, random_.generate_uint64());
        }
      }
    }
    if (seed_ % 5 == 1) {
      SimulatedHost& host = world_.get_host("gateway");
      ClientOptions options = cluster_.get_primary().make_client_options();
      options.operation_timeout = kOperationTimeout;
      gateway_ = *world_.run_task(Client::connect(host.get_runtime(), options));
      late_requests_.emplace(world_.get_network(), *clients_.front(), *gateway_, host.get_name(), model_, seed_);
    }
    if (seed_ % 2 == 0) return;
    staging_.emplace(*clients_[0], *clients_[1], options_.has_north ? clients_.back().get() : nullptr, model_, seed_);
    world_.run_task(staging_->create_files());
  }

  Client& connect_client(SimulatedSite& site, const std::string& host_name) {
    ClientOptions options = site.make_client_options();
    options.operation_timeout = kOperationTimeout;
    // Client hosts have no I/O loop, one or two, from the middle of their first transfers on.
    world_.get_host(host_name).add_io_loops_on_demand(clients_.size() % 3, 256 * kKiB);
    client_host_names_.push_back(host_name);
    return *clients_.emplace_back(*world_.run_task(Client::connect(world_.get_host(host_name).get_runtime(), options)));
  }

  std::size_t count_closes() const {
    std::size_t close_count = 0;
    for (const WriterWorkload& writer : writers_) close_count += writer.get_close_count();
    return close_count;
  }

  // Runs operations until the faults are over and enough files are closed.
  template <typename Workload>
  Task<void> run_workload(Workload& workload, Duration mean_delay, const TaskGroup& faults) {
    while (faults.get_task_count() > 0 || count_closes() < kMinCloseCount) {
      co_await workload.run_operation();
      // Bursts without pauses keep requests in flight when a fault begins.
      if (random_.generate_below(4) == 0)
        co_await clock_.sleep_for(Duration(random_.generate_below(8 * mean_delay.count())));
    }
  }

  void spawn_staging_tasks(TaskGroup& workloads, const TaskGroup& faults) {
    for (std::size_t index = 0; index < StagingWorkload::kFileCount; ++index) {
      workloads.spawn_task([this, index, &faults]() -> Task<void> {
        while (faults.get_task_count() > 0) co_await staging_->change_file(index);
      });
      workloads.spawn_task([this, &faults]() -> Task<void> {
        for (; faults.get_task_count() > 0; co_await clock_.sleep_for(20ms)) co_await staging_->read_file();
      });
    }
  }

  void run_under_faults(FaultInjector& injector) {
    TaskGroup faults;
    faults.spawn_task(injector.inject_faults(kMinFaultCount + random_.generate_below(10), 1500ms));
    TaskGroup workloads;
    for (WriterWorkload& writer : writers_) workloads.spawn_task(run_workload(writer, 80ms, faults));
    for (ReaderWorkload& reader : readers_) workloads.spawn_task(run_workload(reader, 50ms, faults));
    NameWorkload names(*clients_.front(), *clients_.back(), model_, seed_);
    if (options_.has_north) workloads.spawn_task(run_workload(names, 20ms, faults));
    if (staging_) spawn_staging_tasks(workloads, faults);
    if (late_requests_) workloads.spawn_task(run_workload(*late_requests_, 200ms, faults));
    NewBeamlineWorkload beamlines(cluster_, *clients_.front(), model_, seed_);
    if (seed_ % 5 == 2) workloads.spawn_task(beamlines.run_operation());
    // Every third seed also has an operator at each site, who uses the connection of its last client.
    std::deque<OperatorWorkload> operators;
    TaskGroup operations;
    for (std::size_t index = kClientsPerSite - 1; index < clients_.size() && seed_ % 3 == 0; index += kClientsPerSite) {
      operations.spawn_task(
          [&faults, &workload = operators.emplace_back(*clients_[index], seed_ + index)]() -> Task<void> {
            while (faults.get_task_count() > 0) co_await workload.run_operation();
          });
    }
    wait_for_tasks(operations, "the operators");
    wait_for_tasks(workloads, "the workloads");
  }

  void wait_for_tasks(const TaskGroup& group, std::string_view description) {
    const bool has_ended =
        world_.run_until([&] { return group.get_task_count() == 0 || !has_no_violation(); }, kConvergenceTimeout);
    model_.check_property(has_ended, "{} did not end after all faults were healed", description);
  }

  void finish_datasets() {
    for (const DatasetModel& dataset : model_.get_datasets()) {
      model_.require_success(world_.run_task(clients_.front()->finish_dataset(dataset.path, false)), "finish",
                             dataset.path);
    }
    if (staging_) followers_.spawn_task(staging_->finish_dataset());
    if (late_requests_) followers_.spawn_task(late_requests_->finish_dataset());
    wait_for_tasks(followers_, "the followers");
  }

  // Scrub needs up to two periods to reach every block.
  void wait_for_convergence() {
    world_.run_for(2 * kScrubPeriod);
    const Deadline deadline = clock_.get_deadline(kConvergenceTimeout);
    for (const auto& site : cluster_.get_sites()) {
      Status status = audit_storage(cluster_, *site);
      for (Duration delay = 2s; !status.is_ok() && clock_.get_time() < deadline; delay += delay / 2) {
        log_info("{} has not converged: {}", site->get_name(), status.get_error().message);
        world_.run_for(delay);
        status = audit_storage(cluster_, *site);
      }
      model_.require_success(status, "convergence of", site->get_name());
    }
  }

  void verify_files() {
    TaskGroup verifications;
    for (std::size_t index = 0; index < readers_.size(); index += kClientsPerSite) {
      for (DatasetModel& dataset : model_.get_datasets())
        verifications.spawn_task(readers_[index].verify_dataset(dataset));
    }
    wait_for_tasks(verifications, "the final reads");
    model_.check_against_events();
  }

  // Destroys a rack and two disks of the primary, which must rebuild every cell of every file.
  void lose_rack() {
    SimulatedSite& site = cluster_.get_primary();
    const auto choose_server = [&]() -> SimulatedServer& {
      return site.get_server(random_.generate_below(options_.server_count));
    };
    destroy_rack(world_, site, choose_server().get_id());
    choose_server().get_disk(0).is_dead = true;
    choose_server().get_disk(1).is_dead = true;
    world_.run_for(2 * kScrubPeriod);
    const auto is_rebuilt = [](const pb::SiteStatus& status) { return status.degraded_segment_count() == 0; };
    model_.check_property(cluster_.wait_for_status(site, is_rebuilt, kConvergenceTimeout), "{} did not rebuild a rack",
                          site.get_name());
    if (has_no_violation()) verify_files();
  }

  // Destroys the primary under load, then two devices and a server at North, which must still have every file that was
  // ever reported remote-safe.
  void lose_primary() {
    TaskGroup workloads;
    for (WriterWorkload& writer : writers_) workloads.spawn_task(run_workload(writer, 20ms, workloads));
    for (ReaderWorkload& reader : readers_) workloads.spawn_task(run_workload(reader, 2ms, workloads));
    world_.run_for(Duration(random_.generate_below(Duration(2s).count())));
    cluster_.get_primary().cut_power();
    workloads.cancel_tasks();
    followers_.cancel_tasks();

    const auto choose_server = [&]() -> SimulatedServer& {
      return cluster_.get_north().get_server(random_.generate_below(options_.server_count));
    };
    choose_server().get_flash(0).is_dead = true;
    (random_.generate_below(2) == 0 ? choose_server().get_flash(1) : choose_server().get_disk(0)).is_dead = true;
    choose_server().cut_power();
    Client& north_client = *clients_.back();
    model_.require_success(world_.run_task(north_client.call_site<pb::DeclarePrimaryLost>({})), "promote", "north");
    for (DatasetModel& dataset : model_.get_datasets()) workloads.spawn_task(readers_.back().verify_survivors(dataset));
    if (staging_) workloads.spawn_task(staging_->check_names_at_north());
    wait_for_tasks(workloads, "the reads at North");
  }

  std::uint64_t seed_;
  SeededRandom random_;
  SimulatedClusterOptions options_;
  bool loses_primary_ = options_.has_north && random_.generate_below(4) == 0;
  SimulatedCluster cluster_;
  SimulatedWorld& world_ = cluster_.get_world();
  Clock& clock_ = world_.get_clock();
  HistoryModel model_;
  std::vector<std::string> client_host_names_;
  std::vector<std::unique_ptr<Client>> clients_;
  std::deque<WriterWorkload> writers_;
  std::deque<ReaderWorkload> readers_;
  std::optional<StagingWorkload> staging_;  // In seeds with an odd number.
  std::unique_ptr<Client> gateway_;
  std::optional<LateRequestWorkload> late_requests_;
  TaskGroup followers_;
};

}  // namespace

ScenarioReport run_scenario(std::uint64_t seed) { return Scenario(seed).run_phases(); }

}  // namespace paldera
