#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "backlog_model/backlog_model.h"

namespace paldera {
namespace {

constexpr double kEightHourBacklogBytes = 720e12;

int run_benchmark(int argument_count, char** arguments) {
  BacklogOptions options;
  double seconds = to_seconds(options.duration);
  CLI::App app("Models the replication of a backlog from 960 disks over two links of 12.5 GB/s.");
  app.add_option("--datasets", options.dataset_count)->check(CLI::PositiveNumber);
  app.add_option("--file-bytes", options.file_bytes)->check(CLI::Range(1, 2'000'000'000));
  app.add_option("--writers", options.writer_count, "Interleaved segments in each dataset")->check(CLI::PositiveNumber);
  app.add_flag("!--no-read-ahead", options.uses_read_ahead, "Read file by file");
  app.add_flag("!--no-permits", options.uses_disk_permits, "All datasets read at once");
  app.add_flag("!--no-drain", options.has_drain, "No ingest");
  app.add_option("--client-load", options.client_time_fraction, "Fraction of each disk's time")
      ->check(CLI::Range(0.0, 0.9));
  app.add_option("--seconds", seconds, "Virtual time")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  CLI11_PARSE(app, argument_count, arguments);
  options.duration = from_seconds(seconds);

  const BacklogResult result = run_backlog_model(options);
  fmt::print(
      "gb_per_s={:.2f} hours_for_720_tb={:.1f} mean_read_mb={:.2f} read_amplification={:.2f} disk_busy={:.2f} "
      "drain_mb_per_s={:.1f} peak_cache_mib={}\n",
      result.bytes_per_second / 1e9, kEightHourBacklogBytes / result.bytes_per_second / 3600,
      result.mean_disk_read_bytes / 1e6, result.read_amplification, result.disk_busy_fraction,
      result.drain_bytes_per_second / 1e6, result.peak_cache_bytes / kMiB);
  return 0;
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) { return paldera::run_benchmark(argument_count, arguments); }
