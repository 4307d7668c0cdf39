#include <CLI/CLI.hpp>
#include <map>
#include <nlohmann/json.hpp>

#include "rebuild_model/rebuild_model.h"

namespace paldera {
namespace {

void print_rebuild(const SegmentLayout& layout, const RebuildOptions& options) {
  RebuildOptions undisturbed = options;
  undisturbed.failures = {};
  undisturbed.time_limit = from_seconds(100 / options.workload.rate_scale);
  const RebuildResult baseline = run_rebuild_model(layout, undisturbed, 0);
  const RebuildResult result = run_rebuild_model(layout, options, baseline.drain_bytes_per_second);
  const nlohmann::ordered_json report{{"critical_segment_count", result.critical_segment_count},
                                      {"seconds", to_seconds(result.elapsed_time)},
                                      {"is_complete", result.is_complete},
                                      {"first_repair_fraction", result.first_repair_fraction},
                                      {"peak_read_ratio", result.peak_read_ratio},
                                      {"reading_disk_count", result.reading_disk_count},
                                      {"writing_disk_count", result.writing_disk_count},
                                      {"client_p99_ms", result.client_p99 / 1ms},
                                      {"undisturbed_client_p99_ms", baseline.client_p99 / 1ms},
                                      {"drain_bytes_per_second", result.drain_bytes_per_second},
                                      {"undisturbed_drain_bytes_per_second", baseline.drain_bytes_per_second},
                                      {"deferred_drain_bytes", result.deferred_drain_bytes},
                                      {"watermark_seconds", to_seconds(result.watermark_time)},
                                      {"repair_time_fraction", result.repair_time_fraction},
                                      {"seek_time_fraction", result.seek_time_fraction},
                                      {"idle_time_fraction", result.idle_time_fraction}};
  fmt::print("{}\n", report.dump());
}

int run_benchmark(int argument_count, char** arguments) {
  RebuildOptions options{.failures = {.disk_count = 1}};
  LayoutKind layout_kind = LayoutKind::kPerSegment;
  std::uint64_t slice_mib = options.slice_bytes / kMiB;
  double limit_seconds = to_seconds(options.time_limit);
  std::uint64_t chunks_per_disk = kChunksPerDisk;
  std::uint32_t rack_count = 0;
  bool measures_sort = false;

  const std::map<std::string, LayoutKind> layouts{{"segments", LayoutKind::kPerSegment},
                                                  {"placement-groups", LayoutKind::kPlacementGroups},
                                                  {"raid", LayoutKind::kRaidGroups}};
  const std::map<std::string, RepairPolicy> policies{{"margin", RepairPolicy::kMarginFirst},
                                                     {"conventional", RepairPolicy::kConventional}};
  CLI::App app("Models a rebuild on 960 disks of 16 TB, until no segment misses a chunk from every failure.");
  app.add_option("--failed-disks", options.failures.disk_count)->check(CLI::Range(1, 4));
  app.add_option("--failed-servers", options.failures.server_count)->check(CLI::Range(0, 1));
  app.add_option("--racks", rack_count, "Server i is in rack i mod N")->check(CLI::Range(7U, kModelServerCount));
  app.add_option("--layout", layout_kind)->transform(CLI::CheckedTransformer(layouts));
  app.add_option("--policy", options.repair.policy)->transform(CLI::CheckedTransformer(policies));
  app.add_option("--client-load", options.workload.client_time_fraction, "Fraction of each disk's time")
      ->check(CLI::Range(0.0, 0.9));
  app.add_flag("!--no-drain", options.workload.has_drain_backlog, "No ingest");
  app.add_flag("--pessimistic", options.workload.is_write_cap_busy_time, "41 MB/s of writes take all of a disk's time");
  app.add_option("--tasks-per-disk", options.repair.tasks_per_disk)->check(CLI::PositiveNumber);
  app.add_option("--tasks-per-destination", options.repair.tasks_per_destination)->check(CLI::PositiveNumber);
  app.add_option("--slice-mib", slice_mib)->check(CLI::IsMember({1, 2, 4, 8, 16, 32}));
  app.add_flag("--piggyback", options.uses_piggyback_code, "Read what a piggyback code needs for a single loss");
  app.add_option("--chunks-per-disk", chunks_per_disk)->check(CLI::Range(1, 100'000));
  app.add_option("--chunk-bytes", options.workload.chunk_bytes)->check(CLI::Range(kKiB, kModelChunkBytes));
  app.add_option("--rate-scale", options.workload.rate_scale, "Of the disks; 0.001 in the campus profile")
      ->check(CLI::Range(1e-4, 1.0));
  app.add_option("--limit-seconds", limit_seconds, "Virtual time");
  app.add_option("--seed", options.seed);
  app.add_flag("--sort", measures_sort, "Instead, time the re-sort of every segment of the site");
  CLI11_PARSE(app, argument_count, arguments);
  if (options.failures.disk_count + options.failures.server_count > static_cast<int>(kModelParityCount)) {
    return app.exit(CLI::ValidationError("--failed-disks and --failed-servers add up to more than 4"));
  }
  options.slice_bytes = slice_mib * kMiB;
  options.time_limit = from_seconds(limit_seconds);

  const SegmentLayout layout = create_layout(layout_kind, chunks_per_disk, options.seed, rack_count);
  if (measures_sort) {
    fmt::print("segments={} sort_seconds={:.3f}\n", layout.segments.size(), to_seconds(measure_sort_time(layout)));
  } else {
    print_rebuild(layout, options);
  }
  return 0;
}

}  // namespace
}  // namespace paldera

int main(int argument_count, char** arguments) { return paldera::run_benchmark(argument_count, arguments); }
