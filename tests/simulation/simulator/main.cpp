// Runs simulator seeds, each in a process of its own, so that a crash is reported like any other failure.
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstdio>
#include <map>
#include <thread>

#include "base/log.h"
#include "simulation/simulator/scenario.h"

namespace paldera {
namespace {

constexpr unsigned kSeedTimeoutSeconds = 900;

struct SimulatorOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  unsigned job_count = std::thread::hardware_concurrency();
  bool is_verbose = false;
  bool stops_at_failure = false;
};

bool run_seed(std::uint64_t seed) {
  const ScenarioReport report = run_scenario(seed);
  std::size_t fault_count = 0;
  for (const auto& [name, count] : report.fault_counts) fault_count += count;
  fmt::print("seed {}: {}, {} closes, {} faults, {:.0f} s, {} events: {}\n", seed, report.topology, report.close_count,
             fault_count, to_seconds(report.virtual_duration), report.event_count,
             report.violations.empty() ? "ok" : "FAILED: " + report.violations.front());
  std::fflush(stdout);
  return report.violations.empty();
}

pid_t start_seed_process(std::uint64_t seed) {
  const pid_t pid = fork();
  CHECK(pid >= 0);
  if (pid != 0) return pid;
  alarm(kSeedTimeoutSeconds);
  std::exit(run_seed(seed) ? 0 : 1);
}

int run_seeds(const SimulatorOptions& options) {
  std::map<pid_t, std::uint64_t> running_seeds;
  std::uint64_t started_count = 0;
  std::uint64_t failed_count = 0;
  while (true) {
    const bool has_more = started_count < options.seed_count && !(options.stops_at_failure && failed_count > 0);
    if (has_more && running_seeds.size() < options.job_count) {
      const std::uint64_t seed = options.first_seed + started_count++;
      running_seeds[start_seed_process(seed)] = seed;
      continue;
    }
    int wait_status = 0;
    const pid_t pid = wait(&wait_status);
    if (pid < 0) break;
    const std::uint64_t seed = running_seeds.extract(pid).mapped();
    if (WIFSIGNALED(wait_status)) fmt::print("seed {}: FAILED: signal {}\n", seed, WTERMSIG(wait_status));
    std::fflush(stdout);
    if (wait_status != 0) ++failed_count;
  }
  fmt::print("{} passed, {} failed\n", started_count - failed_count, failed_count);
  return failed_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) {
  using namespace paldera;
  SimulatorOptions options;
  CLI::App app("Runs the services of both sites under random faults, in virtual time.");
  app.add_option("--seed", options.first_seed, "First seed");
  app.add_option("--count", options.seed_count, "Number of consecutive seeds");
  app.add_option("--jobs", options.job_count, "Seeds that run at once")->check(CLI::PositiveNumber);
  app.add_flag("--verbose", options.is_verbose, "Prints the faults and the servers' logs");
  app.add_flag("--stop-at-failure", options.stops_at_failure, "Starts no seed after one has failed");
  CLI11_PARSE(app, argument_count, arguments);
  set_log_level(options.is_verbose ? LogLevel::kDebug : LogLevel::kOff);
  if (options.seed_count == 1) return run_seed(options.first_seed) ? 0 : 1;
  return run_seeds(options);
}
