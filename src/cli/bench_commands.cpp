#include <fmt/chrono.h>

#include <random>

#include "base/log.h"
#include "bench/beamtime.h"
#include "bench/history_file.h"
#include "cli/bench_report.h"
#include "cli/commands.h"
#include "cli/file_bench_command.h"
#include "cli/session.h"
#include "server/process.h"

namespace paldera {
namespace {

// The options of the commands that record or check a history.
struct HistoryOptions {
  BeamtimeOptions beamtime;
  std::size_t thread_count = get_default_thread_count();
  std::vector<std::string> input_paths;
  std::string history_path;
  std::string time_series_path;
  std::string north_config_path;
  bool uses_only_primary = false;
  bool uses_only_north = false;
  bool uses_s3 = false;
  std::vector<std::string> mount_points;
  std::vector<std::string> north_mount_points;
};

struct IngestCommandOptions : IngestOptions {
  std::string history_path;
  std::string time_series_path;
};

std::string generate_run_name(std::string_view prefix) {
  return fmt::format("{}-{:%Y%m%dT%H%M%S}-{:08x}", prefix, fmt::gmtime(std::time(nullptr)), std::random_device()());
}

Status check_read_back(const IngestResult& result) {
  if (!result.first_mismatch) return {};
  return make_error(ErrorCode::kDataLoss, "{} files did not read back; the first: {}", result.mismatch_count,
                    result.first_mismatch->message);
}

Status run_read_command(const GlobalOptions& global, const IngestCommandOptions& options) {
  set_log_level(LogLevel::kError);
  ASSIGN_OR_RETURN(const ClientOptions client_options, load_client_options(global.config_path));
  ASSIGN_OR_RETURN(History history, load_history(options.history_path));
  ASSIGN_OR_RETURN(const IngestResult result, run_ingest_read_back(client_options, options, std::move(history)));
  Report report;
  add_read_back_report(report, result);
  print_report(report, global.prints_json);
  return check_read_back(result);
}

Status run_ingest_command(const GlobalOptions& global, IngestCommandOptions options) {
  set_log_level(LogLevel::kWarning);
  ASSIGN_OR_RETURN(const ClientOptions client_options, load_client_options(global.config_path));
  options.run_name = generate_run_name("ingest");
  options.skips_read_back = !options.history_path.empty();
  if (options.skips_read_back)
    RETURN_IF_ERROR(save_history({}, options.history_path));  // A wrong path fails before the run.
  if (!options.time_series_path.empty()) RETURN_IF_ERROR(save_time_series({}, options.time_series_path));
  ASSIGN_OR_RETURN(const IngestResult result, run_ingest(client_options, options));
  if (!options.time_series_path.empty()) RETURN_IF_ERROR(save_time_series(result.history, options.time_series_path));
  Report report = make_ingest_report(result);
  if (!options.skips_read_back) add_read_back_report(report, result);
  print_report(report, global.prints_json);
  if (options.skips_read_back) RETURN_IF_ERROR(save_history(result.history, options.history_path));
  RETURN_IF_ERROR(check_read_back(result));
  const WriteStatistics& writes = result.statistics.total;
  if (writes.first_error)
    return add_context(*writes.first_error, fmt::format("{} writes failed; the first", writes.error_count));
  return {};
}

Result<FrontEndFactory> select_front_end(const GlobalOptions& global, const HistoryOptions& options) {
  if (!options.mount_points.empty() || !options.north_mount_points.empty()) {
    if (options.uses_s3) return Error{ErrorCode::kInvalidArgument, "--s3 and --mount exclude each other"};
    return make_mount_front_end_factory(options.mount_points, options.north_mount_points);
  }
  if (!options.uses_s3) return FrontEndFactory{};
  ASSIGN_OR_RETURN(std::string ca_certificate, load_ca_certificate(global));
  return make_s3_front_end_factory(std::move(ca_certificate));
}

Result<SiteOptions> load_site_options(const GlobalOptions& global, const HistoryOptions& options) {
  if (options.uses_only_primary && options.uses_only_north) {
    return Error{ErrorCode::kInvalidArgument, "--primary-only and --north-only exclude each other"};
  }
  std::string north_path = options.north_config_path;
  if (north_path.empty() && !global.config_path.empty()) {
    // The layout of a local cluster or a generated deployment.
    std::error_code error;
    const auto site_directory = std::filesystem::weakly_canonical(global.config_path, error).parent_path();
    const auto candidate =
        site_directory.parent_path() / "north" / std::filesystem::path(global.config_path).filename();
    if (site_directory.filename() == "primary" && std::filesystem::exists(candidate, error)) north_path = candidate;
  }
  SiteOptions sites;
  ASSIGN_OR_RETURN(sites.create_front_end, select_front_end(global, options));
  if (options.uses_only_north) {
    ASSIGN_OR_RETURN(sites.north, load_client_options(north_path.empty() ? global.config_path : north_path));
    return sites;
  }
  ASSIGN_OR_RETURN(sites.primary, load_client_options(global.config_path));
  if (!options.uses_only_primary && !north_path.empty()) {
    ASSIGN_OR_RETURN(sites.north, load_client_options(north_path));
  }
  return sites;
}

Status save_outputs(const History& history, const HistoryOptions& options) {
  if (!options.history_path.empty()) RETURN_IF_ERROR(save_history(history, options.history_path));
  if (!options.time_series_path.empty()) RETURN_IF_ERROR(save_time_series(history, options.time_series_path));
  return {};
}

Result<History> load_histories(const HistoryOptions& options) {
  History history;
  for (const std::string& path : options.input_paths) {
    ASSIGN_OR_RETURN(History loaded, load_history(path));
    append_history(history, std::move(loaded));
  }
  return history;
}

// Checks the history, reports it, and returns the error that decides the exit status.
Status report_history(const History& history, const GlobalOptions& global, const HistoryOptions& options,
                      bool expects_all_at_north) {
  const CheckResult check = check_history(history);
  const HistoryStatistics statistics = compute_statistics(history);
  print_report(make_history_report(statistics, check), global.prints_json);
  RETURN_IF_ERROR(save_outputs(history, options));
  if (!check.violations.empty()) {
    return make_error(ErrorCode::kInternal, "{} violations; the first: {}", check.violations.size(),
                      format_violation(check.violations.front()));
  }
  if (check.acknowledged_count == 0 && statistics.total.first_error) {
    return add_context(*statistics.total.first_error, "no write was acknowledged");
  }
  if (expects_all_at_north && check.verified_north_count < check.acknowledged_count) {
    return make_error(ErrorCode::kNotReplicated, "{} files were not remote-safe within --remote-safe-timeout",
                      check.acknowledged_count - check.verified_north_count);
  }
  return {};
}

Status read_back_and_report(History history, const SiteOptions& sites, Deadline remote_safe_deadline,
                            const GlobalOptions& global, const HistoryOptions& options) {
  Result<History> final_operations = record_read_back(sites, history, remote_safe_deadline, options.thread_count);
  RETURN_IF_ERROR(final_operations);
  append_history(history, *std::move(final_operations));
  return report_history(history, global, options, sites.primary && sites.north);
}

Status run_beamtime_command(const GlobalOptions& global, HistoryOptions options) {
  set_log_level(LogLevel::kWarning);
  ASSIGN_OR_RETURN(const SiteOptions sites, load_site_options(global, options));
  RETURN_IF_ERROR(save_outputs({}, options));  // A wrong path fails before the run.
  BeamtimeOptions& beamtime = options.beamtime;
  beamtime.schedule.run_name = generate_run_name("beamtime");
  const Deadline remote_safe_deadline = make_beamline_options(beamtime, get_monotonic_time()).remote_safe_deadline;
  ASSIGN_OR_RETURN(History history, record_beamtime(sites, beamtime, options.thread_count));
  RETURN_IF_ERROR(save_outputs(history, options));  // For verify-history, should the read-back not complete.
  return read_back_and_report(std::move(history), sites, remote_safe_deadline, global, options);
}

Status run_verify_history(const GlobalOptions& global, const HistoryOptions& options) {
  set_log_level(LogLevel::kError);
  ASSIGN_OR_RETURN(const SiteOptions sites, load_site_options(global, options));
  ASSIGN_OR_RETURN(History history, load_histories(options));
  // Earlier final reads stay as evidence, but only the new ones count as verification.
  for (Operation& operation : history) operation.is_final = operation.is_final && operation.error.has_value();
  const Deadline remote_safe_deadline = get_monotonic_time() + options.beamtime.remote_safe_timeout;
  return read_back_and_report(std::move(history), sites, remote_safe_deadline, global, options);
}

Result<std::set<std::uint32_t>> parse_number_set(std::string_view text) {
  std::set<std::uint32_t> numbers;
  for (std::size_t begin = 0; begin <= text.size();) {
    const std::size_t end = std::min(text.find(',', begin), text.size());
    ASSIGN_OR_RETURN(const std::uint32_t number, parse_positive_count(text.substr(begin, end - begin)));
    numbers.insert(number);
    begin = end + 1;
  }
  return numbers;
}

Status run_followers_command(const GlobalOptions& global, HistoryOptions site_options, FollowerOptions options) {
  set_log_level(LogLevel::kError);
  prepare_daemon_process();  // Each follower has a socket.
  ASSIGN_OR_RETURN(options.ca_certificate, load_ca_certificate(global));
  ASSIGN_OR_RETURN(const SiteOptions sites, load_site_options(global, site_options));
  options.run_name = generate_run_name("followers");
  options.thread_count = site_options.thread_count;
  ASSIGN_OR_RETURN(const FollowerResult result, run_followers(sites, options));
  print_report(make_follower_report(result), global.prints_json);
  for (const WriteStatistics& writes : {result.writes_without_followers, result.writes_with_followers}) {
    if (writes.first_error) return add_context(*writes.first_error, "a write failed");
  }
  return {};
}

void add_thread_option(Command command, std::size_t& thread_count) {
  command.add_option("--threads", "N", "Most client threads (default: half of the cores)",
                     store_parsed(thread_count, parse_positive_count));
}

void add_mount_option(Command command, std::vector<std::string>& mount_points) {
  command.add_option("--mount", "DIRECTORY", "Use the primary site through this mount; may be repeated",
                     append_text(mount_points));
}

void add_ingest_command(Command bench) {
  Command command = bench.add_command("ingest", "Write new files in a closed loop, then read them back");
  auto& options = command.create_options<IngestCommandOptions>();
  options.thread_count = get_default_thread_count();
  command.add_option("--file-size", "SIZE", "Size of each file (default: 2MiB)",
                     store_parsed(options.file_size, parse_size));
  command.add_option("--writers", "N", "Files in flight (default: 56)",
                     store_parsed(options.writer_count, parse_positive_count));
  command.add_option("--duration", "DURATION", "Time limit (default: 20s)",
                     store_parsed(options.duration, parse_seconds_or_duration));
  command.add_option("--max-bytes", "SIZE", "Limit of the bytes written", store_parsed(options.max_bytes, parse_size));
  command.add_option("--datasets", "N", "Datasets, spread over 14 beamlines (default: 14)",
                     store_parsed(options.dataset_count, parse_positive_count));
  command.add_option("--hot-share", "FRACTION", "Share of all files that goes to the first dataset besides its own",
                     store_parsed(options.hot_share, parse_fraction));
  command.add_option("--rate", "RATE", "Pace all writers together (default: no pacing)",
                     store_parsed(options.rate_bytes_per_second, parse_rate));
  command.add_option("--defer-read", "FILE", "Do not read back, but record the writes for 'bench read'",
                     store_text(options.history_path));
  command.add_option("--time-series", "FILE", "Write offered and acknowledged bytes and stalls per second as CSV",
                     store_text(options.time_series_path));
  add_thread_option(command, options.thread_count);
  auto& front_end = command.create_options<HistoryOptions>();
  add_mount_option(command, front_end.mount_points);
  command.add_flag("--s3", "Write through the S3 gateways", front_end.uses_s3);
  command.add_ca_file_option();
  command.set_action([&options, &front_end](const GlobalOptions& global) -> Status {
    ASSIGN_OR_RETURN(options.create_front_end, select_front_end(global, front_end));
    return run_ingest_command(global, options);
  });
}

void add_read_command(Command bench) {
  Command command = bench.add_command("read", "Read and compare the files of 'bench ingest --defer-read'");
  auto& options = command.create_options<IngestCommandOptions>();
  options.thread_count = get_default_thread_count();
  command.add_argument("FILE", "The recorded writes", store_text(options.history_path));
  command.add_option("--readers", "N", "Files in flight (default: 56)",
                     store_parsed(options.writer_count, parse_positive_count));
  command.add_option("--range-size", "SIZE", "Size of each read (default: the whole file)",
                     store_parsed(options.range_size, parse_size));
  add_thread_option(command, options.thread_count);
  command.set_action([&options](const GlobalOptions& global) { return run_read_command(global, options); });
}

void add_output_options(Command command, HistoryOptions& options) {
  command.add_option("--history", "FILE", "Write the history as JSON lines", store_text(options.history_path));
  command.add_option("--time-series", "FILE", "Write offered and acknowledged bytes and site status per second as CSV",
                     store_text(options.time_series_path));
}

void add_connection_options(Command command, HistoryOptions& options) {
  command.add_option("--north-config", "FILE",
                     "Client configuration of North (default: that of the same local cluster)",
                     store_text(options.north_config_path));
  command.add_ca_file_option();
  add_mount_option(command, options.mount_points);
  command.add_flag("--primary-only", "Do not use North", options.uses_only_primary);
  add_thread_option(command, options.thread_count);
}

void add_site_options(Command command, HistoryOptions& options) {
  add_connection_options(command, options);
  command.add_option("--north-mount", "DIRECTORY", "Read at North through this mount; may be repeated",
                     append_text(options.north_mount_points));
  command.add_flag("--s3", "Write, read, list and follow through the S3 gateways", options.uses_s3);
  command.add_option("--remote-safe-timeout", "DURATION", "Longest wait for replication (default: 10m)",
                     store_parsed(options.beamtime.remote_safe_timeout, parse_seconds_or_duration));
  add_output_options(command, options);
}

void add_followers_command(Command bench, HistoryOptions& site_options) {
  Command command = bench.add_command("followers", "Write small files without and with followers of the live feed");
  auto& options = command.create_options<FollowerOptions>();
  command.add_option("--followers", "N", "Followers at both sites together (default: 1000)",
                     store_parsed(options.follower_count, parse_positive_count));
  command.add_option("--files-per-second", "N", "Offered rate (default: 5000)",
                     store_parsed(options.files_per_second, parse_positive_count));
  command.add_option("--datasets", "N", "Datasets, of which each follower follows one (default: 14)",
                     store_parsed(options.dataset_count, parse_positive_count));
  command.add_option("--duration", "DURATION", "Length of each of the two rounds (default: 10s)",
                     store_parsed(options.duration, parse_seconds_or_duration));
  add_connection_options(command, site_options);
  command.set_action([&](const GlobalOptions& global) { return run_followers_command(global, site_options, options); });
}

void add_beamtime_command(Command bench, HistoryOptions& options) {
  Command command = bench.add_command("beamtime", "Run 14 beamlines with live readers, and check the promises");
  ScheduleOptions& schedule = options.beamtime.schedule;
  command.add_option("--rate", "RATE", "Offered by all beamlines together (default: 45MB/s)",
                     store_parsed(schedule.rate_bytes_per_second, parse_rate));
  command.add_option("--duration", "DURATION", "Length of the schedule (default: 20s)",
                     store_parsed(schedule.duration, parse_seconds_or_duration));
  command.add_option("--size-scale", "FACTOR", "Multiplies the file sizes of 2 to 64 MB, at the same byte rate",
                     store_parsed(schedule.size_scale, parse_non_negative_number));
  command.add_option("--seed", "N", "Selects the schedule (default: 1)",
                     store_parsed(schedule.seed, parse_unsigned_integer));
  command.add_option("--beamlines", "N,N,...", "Run only these beamlines of the schedule, from 1 to 14 (default: all)",
                     store_parsed(schedule.selected_beamline_numbers, parse_number_set));
  command.add_option("--followers", "N", "Followers of each beamline at each site (default: 1)",
                     store_parsed(options.beamtime.follower_count, parse_positive_count));
  add_site_options(command, options);
  command.set_action([&options](const GlobalOptions& global) { return run_beamtime_command(global, options); });
}

}  // namespace

void add_bench_commands(Command parent) {
  Command bench = parent.add_command("bench", "Measure a cluster and check its answers");
  auto& options = bench.create_options<HistoryOptions>();
  add_ingest_command(bench);
  add_read_command(bench);
  add_beamtime_command(bench, options);
  add_followers_command(bench, options);
  add_namespace_bench_commands(bench);
  add_file_bench_command(bench);

  Command check = bench.add_command("check-history", "Merge recorded histories and check them, without a cluster");
  check.add_repeated_argument("FILE", "Histories", 1, append_text(options.input_paths));
  add_output_options(check, options);
  check.set_action([&options](const GlobalOptions& global) -> Status {
    ASSIGN_OR_RETURN(const History history, load_histories(options));
    return report_history(history, global, options, false);
  });

  Command verify = bench.add_command("verify-history", "Read the acknowledged files of recorded histories back again");
  verify.add_repeated_argument("FILE", "Histories", 1, append_text(options.input_paths));
  verify.add_flag("--north-only", "Read only the files that were remote-safe, at North", options.uses_only_north);
  add_site_options(verify, options);
  verify.set_action([&options](const GlobalOptions& global) { return run_verify_history(global, options); });
}

}  // namespace paldera
