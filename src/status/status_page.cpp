#include "status/status_page.h"

#include <algorithm>
#include <map>

#include "base/text_format.h"
#include "status/domain_summary.h"
#include "status/forecast.h"
#include "status/html.h"
#include "status/page_style.h"
#include "status/planned_changes.h"
#include "status/space_alerts.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kRefreshSeconds = 3;

std::string format_document(std::string_view title, const Html& body, bool reloads) {
  const Html refresh = reloads ? format_html(R"(<meta http-equiv="refresh" content="{}">)", kRefreshSeconds) : Html();
  return fmt::format(
      R"(<!doctype html><html lang="en"><head><meta charset="utf-8">)"
      R"(<meta name="viewport" content="width=device-width, initial-scale=1">{}<title>{}</title><style>{}</style></head>)"
      "<body><h1>{}</h1>{}</body></html>\n",
      refresh.get_markup(), escape_html(title), kPageStyle, escape_html(title), body.get_markup());
}

double compute_fraction(auto part, auto total) {
  return total > 0 ? std::min(1.0, static_cast<double>(part) / static_cast<double>(total)) : 0;
}

Html render_bar(double fraction) {
  return format_html(R"(<div class="bar"><div style="width:{:.1f}%"></div></div>)", 100 * fraction);
}

Html render_section(std::string_view id, std::string_view title, const Html& content) {
  return format_html("<section id=\"{}\"><h2>{}</h2>{}</section>\n", id, title, content);
}

Html render_line(std::string_view style, std::string_view text) {
  return format_html(R"(<p class="{}">{}</p>)", style, text);
}

Html render_forecast(std::optional<double> seconds) {
  return seconds ? render_line("", "Full in " + format_seconds(*seconds) + " at the present rates") : Html();
}

bool has_all_shards(const pb::SiteStatus& status) { return status.shards_available() == status.shards_total(); }

std::string format_shard_total(const pb::SiteStatus& status, std::uint64_t byte_count) {
  return byte_count > 0 || has_all_shards(status) ? format_size(byte_count) : "unknown";
}

Html render_health(const pb::SiteStatus& status) {
  Html lines;
  const auto add_count = [&](std::string_view style, std::string_view label, std::uint64_t count) {
    if (count > 0) lines += render_line(style, fmt::format("{}: {}", label, count));
  };
  if (status.role() == pb::SITE_ROLE_FENCED) lines += render_line("critical", "This site was declared lost");
  if (!status.admission_message().empty()) lines += render_line("critical", status.admission_message());
  add_count("critical", "Unreadable segments", status.repair().lost_segment_count());
  add_count("critical", "Unavailable shards", status.shards_total() - status.shards_available());
  add_count("critical", "Segments that cannot be rebuilt for lack of space", status.repair().blocked_segment_count());
  const SpaceAlerts alerts = collect_space_alerts(status);
  add_count("critical", "Full state directories", alerts.full_server_names.size());
  for (const DomainAlert& alert : list_domain_alerts(status.domains())) {
    lines += render_line(alert.is_critical ? "critical" : "warning", alert.text);
  }
  add_count("warning", "Quarantined chunks", alerts.quarantined_chunk_count);
  add_count("critical", "Datasets whose histories differ between the sites", status.diverged_dataset_count());
  add_count("warning", "Datasets whose replication is held back", status.held_back_datasets().size());
  add_count("warning", "Servers down", status.servers_total() - status.servers_up());
  add_count("warning", "Servers reconciling", status.servers_reconciling());
  add_count("warning", "Failed devices", status.failed_device_count());
  add_count("warning", "Slow devices", status.slow_device_count());
  add_count("warning", "Degraded segments", status.degraded_segment_count());
  if (lines.get_markup().empty()) lines = render_line("ok", "All servers and devices work, and no segment is degraded");
  lines += render_line("", "Survives: " + describe_survival(status.domains()));
  return render_section("health", "Health", lines);
}

Html render_changes(const pb::SiteStatus& status) {
  Html lines;
  for (const std::string& line : describe_planned_changes(status)) lines += render_line("", line);
  return lines.get_markup().empty() ? lines : render_section("changes", "Changes in progress", lines);
}

Html render_ingest(const pb::SiteStatus& status) {
  Html content = render_line("figure", format_rate(status.ingest_bytes_per_second()));
  if (status.admission() == pb::ADMISSION_STATE_OPEN) {
    content += render_line("ok", "Admission is open");
    if (status.has_seconds_until_throttling()) {
      content += render_line("", "Throttling in " + format_seconds(status.seconds_until_throttling()));
    }
  } else if (status.admission() == pb::ADMISSION_STATE_THROTTLED) {
    content +=
        render_line("warning", fmt::format("Throttled to {}; cause: {}",
                                           format_rate(status.permitted_bytes_per_second()), status.admission_cause()));
  } else {
    content += render_line("critical", "Refusing new files; cause: " + status.admission_cause());
  }
  return render_section("ingest", "Ingest", content);
}

Html render_level(double fraction) {
  return format_html(R"(<p class="figure">{:.1f}% used</p>{})", 100 * fraction, render_bar(fraction));
}

Html render_flash(const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  return render_section(
      "flash", "Flash",
      format_html("{}<p>Undrained: {}</p><p>Draining at {}</p>{}", render_level(status.flash_used_fraction()),
                  format_shard_total(status, status.undrained_bytes()), format_rate(status.drain_bytes_per_second()),
                  render_forecast(estimate_seconds_until_flash_full(status, settings))));
}

Html render_backlog(const pb::SiteStatus& status) {
  if (!has_replica_site(status.role())) return {};
  Html content = render_line("figure", format_shard_total(status, status.backlog_bytes()));
  if (status.backlog_limit_bytes() > 0) {
    content += render_bar(compute_fraction(status.backlog_bytes(), status.backlog_limit_bytes()));
    content += render_line("", "Limit: " + format_size(status.backlog_limit_bytes()));
  }
  content += render_line("", "Replicating at " + format_rate(status.replication_bytes_per_second()));
  content += render_forecast(estimate_seconds_until_backlog_full(status));
  if (status.seconds_until_backlog_cleared() > 0) {
    content += render_line("", "Cleared in " + format_seconds(status.seconds_until_backlog_cleared()));
  }
  return render_section("backlog", "Replication backlog", content);
}

Html render_beamline(const pb::BeamlineStatus& beamline, double max_rate) {
  const double rate = beamline.admitted_bytes_per_second();
  const Html rate_cells =
      format_html("<td>{}</td><td>{}</td>", format_rate(rate), render_bar(compute_fraction(rate, max_rate)));
  if (beamline.name().empty()) {
    return format_html(R"(<tr><td class="muted">hidden</td>{}<td colspan="3"></td></tr>)", rate_cells);
  }
  std::string state = beamline.is_throttled() ? "throttled to " + format_rate(beamline.share_bytes_per_second()) : "";
  if (beamline.is_over_quota()) state = "over quota";
  return format_html(R"(<tr><td>{}</td>{}<td>{}</td><td>{}</td><td class="warning">{}</td></tr>)", beamline.name(),
                     rate_cells, format_size(beamline.size_bytes()), beamline.file_count(), state);
}

Html render_beamlines(const pb::SiteStatus& status) {
  double max_rate = 0;
  for (const auto& beamline : status.beamlines()) max_rate = std::max(max_rate, beamline.admitted_bytes_per_second());
  Html rows;
  for (const auto& beamline : status.beamlines()) rows += render_beamline(beamline, max_rate);
  return render_section("beamlines", "Ingest by beamline",
                        status.beamlines().empty()
                            ? render_line("muted", "No beamline has data")
                            : format_html(R"(<table><tr><th>Beamline</th><th colspan="2">Ingest</th><th>Stored</th>)"
                                          "<th>Files</th><th></th></tr>{}</table>",
                                          rows));
}

Html render_rebuild(const pb::RepairProgress& repair) {
  if (repair.remaining_bytes() == 0) {
    return render_line("muted", repair.unexamined_shard_count() > 0 ? "Counting lost chunks" : "Nothing to rebuild");
  }
  const std::uint64_t total_bytes = repair.repaired_bytes() + repair.remaining_bytes();
  const std::string progress = repair.remaining_seconds() > 0
                                   ? fmt::format("at {}, {} remaining", format_rate(repair.bytes_per_second()),
                                                 format_seconds(repair.remaining_seconds()))
                                   : "so far; no estimate of the remaining time yet";
  return format_html("<p>Rebuilt {} of {} {}</p>{}", format_size(repair.repaired_bytes()), format_size(total_bytes),
                     progress, render_bar(compute_fraction(repair.repaired_bytes(), total_bytes)));
}

Html render_segments(const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  const int full_margin = static_cast<int>(settings.parity_chunk_count());
  std::map<int, std::uint64_t, std::greater<>> counts(status.segments_by_margin().begin(),
                                                      status.segments_by_margin().end());
  for (int margin = 0; margin <= full_margin; ++margin) counts.try_emplace(margin);
  Html rows;
  for (const auto& [margin, count] : counts) {
    const char* degraded_style = margin <= 1 ? "critical" : "warning";
    const char* used_style = margin == full_margin ? "ok" : degraded_style;
    rows +=
        format_html(R"(<tr class="{}"><td>{}</td><td>{}</td></tr>)", count == 0 ? "muted" : used_style, margin, count);
  }
  return render_section("segments", "Segments by margin",
                        format_html("<table><tr><th>Further losses survived</th><th>Segments</th></tr>{}</table>{}",
                                    rows, render_rebuild(status.repair())));
}

Html render_device(const pb::DeviceStatus& device) {
  const pb::DeviceInfo& info = device.info();
  const std::string tier = format_enum_name(pb::Tier_Name(info.tier()), "TIER_");
  const std::string name = info.path().empty() ? tier + " device" : info.path();
  if (info.is_failed()) {
    return format_html(R"(<span class="device {} failed" title="{}: failed">&times;</span>)", tier, name);
  }
  const double used_percent = 100 * compute_fraction(device.counters().used_bytes(), info.size_bytes());
  const char* const working_style = device.is_evacuating() ? "evacuating" : "";
  return format_html(
      R"(<span class="device {} {}" style="--used:{:.0f}%" title="{}: {:.0f}% of {} used, {:.0f}% busy">{}</span>)",
      tier, info.is_slow() ? "slow" : working_style, used_percent, name, used_percent, format_size(info.size_bytes()),
      100 * device.counters().busy_fraction(), info.is_slow() ? "!" : "");
}

Html render_server(const pb::ServerStatus& server) {
  const bool is_down = server.state() == pb::SERVER_STATE_DOWN;
  std::string state = format_enum_name(pb::ServerState_Name(server.state()), "SERVER_STATE_");
  if (is_down) state += " for " + format_seconds(server.down_seconds());
  const bool is_active = server.mode() == pb::SERVER_MODE_ACTIVE;
  if (!is_active) state += ", " + format_enum_name(pb::ServerMode_Name(server.mode()), "SERVER_MODE_");
  if (server.is_slow()) state += ", slow";
  const char* running_style = server.state() == pb::SERVER_STATE_UP && is_active && !server.is_slow() ? "" : "warning";
  Html devices;
  for (const pb::DeviceStatus& device : server.devices()) devices += render_device(device);
  return format_html(R"(<div class="server {}"><b>{}</b> <span>{}</span><div>{}</div></div>)",
                     is_down ? "critical" : running_style, server.name(), state, devices);
}

Html render_servers(const pb::SiteStatus& status) {
  Html cells;
  for (const pb::ServerStatus& server : status.servers()) cells += render_server(server);
  return render_section("servers", fmt::format("Servers: {} of {} up", status.servers_up(), status.servers_total()),
                        format_html(R"(<div class="servers">{}</div><p class="muted">Rounded: flash. Square: disk. )"
                                    "The fill is the used space. &times; failed, ! slow, dashed: evacuating.</p>",
                                    cells));
}

Html render_lag_report(const LagReport& report) {
  Html rows;
  for (const auto& [dataset, age_seconds] : report.datasets) {
    rows += format_html("<tr><td>{}</td><td>{}</td><td>{}</td><td>{}</td></tr>", dataset.path(),
                        format_size(dataset.backlog_bytes()), dataset.last_sequence() - dataset.remote_safe_sequence(),
                        age_seconds ? format_seconds(*age_seconds) : "unknown");
  }
  Html content;
  if (!report.datasets.empty()) {
    content =
        format_html("<table><tr><th>Dataset</th><th>Backlog</th><th>Events</th><th>Lag</th></tr>{}</table>", rows);
  }
  if (report.is_truncated) content += render_line("muted", "More datasets have a backlog");
  if (report.unavailable_shard_count > 0) {
    content += render_line("warning", fmt::format("Unknown for {} shards of the primary site, which do not answer",
                                                  report.unavailable_shard_count));
  }
  return content.get_markup().empty() ? render_line("ok", "Every dataset that this key can read is remote-safe")
                                      : content;
}

Html render_lags(const pb::SiteStatus& status, const std::optional<Result<LagReport>>& lags) {
  if (status.role() == pb::SITE_ROLE_STANDALONE || status.role() == pb::SITE_ROLE_PROMOTED) return {};
  Html content = render_line("muted", "The names of datasets need a token");
  if (lags) {
    content = lags->is_ok() ? render_lag_report(**lags) : render_line("warning", lags->get_error().message);
  }
  return render_section("lag", "Replication lag by dataset", content);
}

}  // namespace

std::string format_status_page(const pb::SiteStatus& status, const pb::SiteSettings& settings,
                               const std::optional<Result<LagReport>>& lags) {
  const Html body = format_html(
      R"(<p class="muted">Role: {} &middot; code {}+{} &middot; manager {} &middot; <a href="/token">{}</a></p>)"
      R"({}{}<div class="columns">{}{}{}{}</div>{}<div class="columns">{}{}</div>{})",
      format_enum_name(pb::SiteRole_Name(status.role()), "SITE_ROLE_"), settings.data_chunk_count(),
      settings.parity_chunk_count(), status.manager_name(), lags ? "Change the token" : "Enter a token to see names",
      render_health(status), render_changes(status), render_ingest(status), render_flash(status, settings),
      render_section("capacity", "Capacity tier", render_level(status.capacity_used_fraction())),
      render_backlog(status), render_servers(status), render_beamlines(status), render_segments(status, settings),
      render_lags(status, lags));
  return format_document("Paldera store: " + status.site_name(), body, true);
}

std::string format_unavailable_page(const Error& error) {
  return format_document("Paldera store",
                         render_section("health", "The status is unavailable", render_line("critical", error.message)),
                         true);
}

std::string format_token_page(std::string_view message) {
  const Html form = format_html(
      R"(<p><label for="token">Paste the output of <code>paldera status-token</code>:</label></p><form action="/">)"
      R"(<input id="token" name="token" autocomplete="off" autofocus> <button>Show the status</button></form>)");
  return format_document("Paldera store", render_section("token-form", message, form), false);
}

}  // namespace paldera
