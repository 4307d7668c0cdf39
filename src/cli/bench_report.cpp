#include "cli/bench_report.h"

#include <cstdio>
#include <fstream>

#include "base/log.h"
#include "cli/formatting.h"
#include "cli/local_file.h"

namespace paldera {
namespace {

constexpr std::size_t kMaxReportedViolationCount = 100;
constexpr double kBytesPerGigabyte = 1e9;

double to_milliseconds(Duration duration) { return 1000 * to_seconds(duration); }
double divide_or_zero(double dividend, double divisor) { return divisor == 0 ? 0 : dividend / divisor; }
double get_rate(std::uint64_t count, Duration duration) {
  return divide_or_zero(static_cast<double>(count), to_seconds(duration));
}
std::string format_rate(std::uint64_t byte_count, Duration duration) {
  return format_size(static_cast<std::uint64_t>(get_rate(byte_count, duration))) + "/s";
}
double get_seconds_per_gigabyte(Duration time, std::uint64_t byte_count) {
  return divide_or_zero(to_seconds(time), static_cast<double>(byte_count) / kBytesPerGigabyte);
}
double get_schedule_fraction(const WriteStatistics& writes) {
  return divide_or_zero(static_cast<double>(writes.acknowledged_bytes), static_cast<double>(writes.offered_bytes));
}

JsonObject describe_writes(const WriteStatistics& writes, Duration duration) {
  return JsonObject()
      .add_number("gb_per_s", get_rate(writes.acknowledged_bytes, duration) / kBytesPerGigabyte)
      .add_number("files_per_s", get_rate(writes.acknowledged_count, duration))
      .add_number("file_count", writes.acknowledged_count)
      .add_number("byte_count", writes.acknowledged_bytes)
      .add_number("p50_ms", to_milliseconds(writes.median_latency))
      .add_number("p99_ms", to_milliseconds(writes.p99_latency))
      .add_number("max_ms", to_milliseconds(writes.max_latency))
      .add_number("max_stall_ms", to_milliseconds(writes.max_stall))
      .add_number("max_close_wait_ms", to_milliseconds(writes.max_close_wait))
      .add_number("error_count", writes.error_count);
}

Report make_write_report(const HistoryStatistics& statistics) {
  const WriteStatistics& writes = statistics.total;
  const Duration duration = statistics.write_duration;
  Report report{.json = describe_writes(writes, duration).add_number("duration_s", to_seconds(duration))};
  append_report_line(report.text, "Acknowledged",
                     fmt::format("{} in {} files, in {:.1f} s", format_size(writes.acknowledged_bytes),
                                 writes.acknowledged_count, to_seconds(duration)));
  append_report_line(report.text, "Rate",
                     fmt::format("{}, {:.0f} files/s", format_rate(writes.acknowledged_bytes, duration),
                                 get_rate(writes.acknowledged_count, duration)));
  append_report_line(report.text, "Latency",
                     fmt::format("p50 {:.1f} ms, p99 {:.1f} ms", to_milliseconds(writes.median_latency),
                                 to_milliseconds(writes.p99_latency)));
  append_report_line(report.text, "Longest stall", fmt::format("{:.1f} ms", to_milliseconds(writes.max_stall)));
  append_report_line(report.text, "Longest close", fmt::format("{:.1f} ms", to_milliseconds(writes.max_close_wait)));
  append_report_line(report.text, "Write errors", std::to_string(writes.error_count));
  if (writes.first_error) {
    report.json.add_string("first_error", writes.first_error->message);
    append_report_line(report.text, "First error", writes.first_error->message);
  }
  return report;
}

void add_beamline_table(Report& report, const HistoryStatistics& statistics) {
  std::vector<JsonObject> rows;
  report.text += fmt::format("\n\n{:<10}{:>12}{:>10}{:>10}{:>10}{:>10}{:>10}{:>10}", "Beamline", "Rate", "Files",
                             "Schedule", "p50 ms", "p99 ms", "Stall ms", "Close ms");
  for (const auto& [name, writes] : statistics.beamlines) {
    rows.push_back(describe_writes(writes, statistics.write_duration)
                       .add_string("name", name)
                       .add_number("schedule_fraction", get_schedule_fraction(writes)));
    report.text += fmt::format(
        "\n{:<10}{:>12}{:>10}{:>9.1f}%{:>10.1f}{:>10.1f}{:>10.1f}{:>10.1f}", escape_control_characters(name),
        format_rate(writes.acknowledged_bytes, statistics.write_duration), writes.acknowledged_count,
        100 * get_schedule_fraction(writes), to_milliseconds(writes.median_latency),
        to_milliseconds(writes.p99_latency), to_milliseconds(writes.max_stall), to_milliseconds(writes.max_close_wait));
  }
  report.json.add_array("beamlines", rows);
}

void add_violations(Report& report, const std::vector<Violation>& violations) {
  std::vector<JsonObject> rows;
  append_report_line(report.text, "Violations", std::to_string(violations.size()));
  for (const Violation& violation :
       std::span(violations).first(std::min(violations.size(), kMaxReportedViolationCount))) {
    rows.push_back(JsonObject()
                       .add_string("kind", get_violation_name(violation.kind))
                       .add_string("path", violation.path)
                       .add_string("description", violation.description));
    report.text += "\n  " + escape_control_characters(format_violation(violation));
  }
  report.json.add_number("violation_count", violations.size()).add_array("violations", rows);
}

}  // namespace

void print_report(const Report& report, bool prints_json) {
  std::puts((prints_json ? report.json.get_text() : report.text).c_str());
  std::fflush(stdout);
}

Report make_ingest_report(const IngestResult& result) {
  Report report = make_write_report(result.statistics);
  const double cpu = get_seconds_per_gigabyte(result.write_cpu_time, result.statistics.total.acknowledged_bytes);
  report.json.add_number("client_cpu_s_per_gb", cpu);
  append_report_line(report.text, "Client CPU", fmt::format("{:.2f} s/GB", cpu));
  return report;
}

void add_read_back_report(Report& report, const IngestResult& result) {
  const double cpu = get_seconds_per_gigabyte(result.read_cpu_time, result.read_bytes);
  report.json.add_number("mismatch_count", result.mismatch_count)
      .add_number("read_gb_per_s", get_rate(result.read_bytes, result.read_duration) / kBytesPerGigabyte)
      .add_number("read_client_cpu_s_per_gb", cpu);
  append_report_line(report.text, "Read back",
                     fmt::format("{}, {} mismatches, client CPU {:.2f} s/GB",
                                 format_rate(result.read_bytes, result.read_duration), result.mismatch_count, cpu));
}

Report make_follower_report(const FollowerResult& result) {
  Report report;
  const auto add_latencies = [&](const std::string& name, std::uint64_t count, Duration median, Duration p99) {
    report.json.add_object(name, JsonObject()
                                     .add_number("count", count)
                                     .add_number("p50_ms", to_milliseconds(median))
                                     .add_number("p99_ms", to_milliseconds(p99)));
    append_report_line(
        report.text, name,
        fmt::format("{}, p50 {:.1f} ms, p99 {:.1f} ms", count, to_milliseconds(median), to_milliseconds(p99)));
  };
  for (const auto& [name, writes] : {std::pair("writes_alone", result.writes_without_followers),
                                     std::pair("writes_followed", result.writes_with_followers)}) {
    add_latencies(name, writes.acknowledged_count, writes.median_latency, writes.p99_latency);
  }
  for (const auto& [name, events] :
       {std::pair("events_primary", result.notifications[0]), std::pair("events_north", result.notifications[1])}) {
    add_latencies(name, events.event_count, events.median_delay, events.p99_delay);
  }
  return report;
}

Report make_history_report(const HistoryStatistics& statistics, const CheckResult& check) {
  Report report = make_write_report(statistics);
  report.json.add_number("schedule_fraction", get_schedule_fraction(statistics.total));
  append_report_line(report.text, "Schedule achieved",
                     fmt::format("{:.1f}%", 100 * get_schedule_fraction(statistics.total)));
  const double throttled_p99_ms = to_milliseconds(statistics.throttled.p99_latency);
  const double unthrottled_p99_ms = to_milliseconds(statistics.unthrottled.p99_latency);
  report.json.add_number("throttled_file_count", statistics.throttled.acknowledged_count)
      .add_number("throttled_p99_ms", throttled_p99_ms)
      .add_number("unthrottled_p99_ms", unthrottled_p99_ms);
  append_report_line(report.text, "While throttled",
                     fmt::format("{} files, p99 {:.1f} ms; the others p99 {:.1f} ms",
                                 statistics.throttled.acknowledged_count, throttled_p99_ms, unthrottled_p99_ms));
  for (const Site site : {Site::kPrimary, Site::kNorth}) {
    const std::string_view name = get_site_name(site);
    const std::uint64_t verified_count =
        site == Site::kPrimary ? check.verified_primary_count : check.verified_north_count;
    const std::uint64_t read_bytes = statistics.read_bytes[static_cast<std::size_t>(site)];
    const double delay_ms = to_milliseconds(statistics.p99_notification_delay[static_cast<std::size_t>(site)]);
    report.json.add_number(fmt::format("verified_{}_count", name), verified_count)
        .add_number(fmt::format("live_read_{}_bytes", name), read_bytes)
        .add_number(fmt::format("notification_{}_p99_ms", name), delay_ms);
    append_report_line(report.text, fmt::format("At {}", name),
                       fmt::format("{} of {} files verified, {} read live, notification p99 {:.1f} ms", verified_count,
                                   check.acknowledged_count, format_size(read_bytes), delay_ms));
  }
  add_violations(report, check.violations);
  add_beamline_table(report, statistics);
  return report;
}

Status save_time_series(const History& history, const std::filesystem::path& path) {
  std::ofstream file(path);
  file << "second,unix_time,offered_bytes,acknowledged_bytes,max_stall_ms";
  for (const Site site : {Site::kPrimary, Site::kNorth}) {
    file << fmt::format(
        ",{0}_admission,{0}_servers_up,{0}_flash_used_fraction,{0}_undrained_bytes,{0}_drained_bytes,{0}_backlog_bytes,"
        "{0}_degraded_segment_count",
        get_site_name(site));
  }
  for (const auto& [second, point] : compute_time_series(history)) {
    file << fmt::format("\n{},{:.3f},{},{},{:.0f}", second, to_seconds(point.begin_time.time_since_epoch()),
                        point.offered_bytes, point.acknowledged_bytes, to_milliseconds(point.max_stall));
    for (const std::optional<StatusSample>& status : point.status) {
      file << (status ? fmt::format(",{},{},{:.4f},{},{},{},{}", status->admission, status->servers_up,
                                    status->flash_used_fraction, status->undrained_bytes, status->drained_bytes,
                                    status->backlog_bytes, status->degraded_segment_count)
                      : ",,,,,,,");
    }
  }
  file << '\n';
  file.close();
  if (!file) return make_system_error(errno, path.native());
  return {};
}

}  // namespace paldera
