#include "status/status_page.h"

#include <algorithm>
#include <map>

#include "base/text_format.h"
#include "status/health.h"
#include "status/history_plots.h"
#include "status/html.h"
#include "status/page_style.h"
#include "status/planned_changes.h"
#include "status/status_text.h"
#include "topology/map_entries.h"

namespace paldera {
namespace {

constexpr int kRefreshSeconds = 3;

// Without scripts the page reloads itself, unless that would erase the form.
std::string format_document(std::string_view title, const Html& form, const Html& main) {
  Html refresh;
  if (!main.get_markup().empty()) refresh = format_html(R"(<script defer src="/status.js"></script>)");
  if (form.get_markup().empty()) {
    refresh += format_html(R"(<noscript><meta http-equiv="refresh" content="{}"></noscript>)", kRefreshSeconds);
  }
  return fmt::format(
      R"(<!doctype html><html lang="en"><head><meta charset="utf-8">)"
      R"(<meta name="viewport" content="width=device-width, initial-scale=1">{}<title>{}</title><style>{}</style></head>)"
      R"(<body><p id="stale" role="alert">These figures are <span id="stale-age"></span> s old: )"
      R"(<span id="no-answer">this server does not answer. Open the page of another server.</span>)"
      R"(<span id="selection">updates pause while text is selected.</span>)"
      "</p><h1>{}</h1>{}<main>{}</main></body></html>\n",
      refresh.get_markup(), escape_html(title), kPageStyle, escape_html(title), form.get_markup(), main.get_markup());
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

Html render_forecast(bool is_filling, double seconds) {
  return is_filling ? render_line("", "Full in " + format_seconds(seconds) + " at the rate of the last minute")
                    : Html();
}

Html render_token_form(std::string_view message) {
  if (message.empty()) return {};
  const Html form = format_html(
      R"(<p><label for="token">Paste the output of <code>paldera status-token</code>:</label></p><form action="/">)"
      R"(<input id="token" name="token" autocomplete="off" autofocus> <button>Show the status</button></form>)");
  return render_section("token-form", message, form);
}

Html render_health_section(Severity severity, const Html& lines) {
  return format_html(R"(<section id="health" data-severity="{0}"><h2>Health: {0}</h2>{1}</section>)",
                     get_severity_name(severity), lines);
}

Html render_health(const pb::SiteStatus& status) {
  const Health health = assess_health(status);
  Html lines;
  for (const auto& [condition, text] : health.findings)
    lines += render_line(get_severity_name(condition->severity), text);
  if (health.findings.empty()) lines = render_line("ok", "All servers and devices work, and no segment is degraded");
  lines += render_line("", "Survives: " + describe_survival(status.domains()));
  return render_health_section(health.severity, lines);
}

Html render_changes(const pb::SiteStatus& status) {
  Html lines;
  for (const std::string& line : describe_planned_changes(status)) lines += render_line("", line);
  return lines.get_markup().empty() ? lines : render_section("changes", "Changes in progress", lines);
}

Html render_ingest(const pb::SiteStatus& status) {
  Html content = render_line("figure", format_rate(status.ingest_bytes_per_second()));
  if (status.admission() == pb::ADMISSION_STATE_REFUSING) {
    content += render_line("critical", "Refusing new files; cause: " + status.admission_cause());
  } else if (status.admission() == pb::ADMISSION_STATE_THROTTLED) {
    content += render_line("warning", "Throttled; cause: " + status.admission_cause());
  } else if (status.role() == pb::SITE_ROLE_REPLICA) {
    content += render_line("", "From the primary site only");
  } else {
    content += render_line("ok", "Admission is open");
  }
  if (status.has_close_p99_seconds()) {
    content += render_line("", "Close p99: " + format_latency(status.close_p99_seconds()));
  }
  return render_section("ingest", "Ingest", content);
}

Html render_level(double fraction) {
  return format_html(R"(<p class="figure">{:.1f}% used</p>{})", 100 * fraction, render_bar(fraction));
}

Html render_flash(const pb::SiteStatus& status) {
  return render_section(
      "flash", "Flash",
      format_html("{}<p>Undrained: {}</p><p>Draining at {}</p>{}", render_level(status.flash_used_fraction()),
                  format_shard_total(status, status.undrained_bytes()), format_rate(status.drain_bytes_per_second()),
                  render_forecast(status.has_seconds_until_flash_full(), status.seconds_until_flash_full())));
}

Html render_capacity(const pb::SiteStatus& status) {
  return render_section(
      "capacity", "Capacity tier",
      format_html("{}<p>With undrained data: {:.1f}%</p>{}", render_level(status.capacity_used_fraction()),
                  100 * status.capacity_committed_fraction(),
                  render_forecast(status.has_seconds_until_capacity_full(), status.seconds_until_capacity_full())));
}

Html render_backlog(const pb::SiteStatus& status) {
  if (status.role() == pb::SITE_ROLE_REPLICA) {
    return render_section("backlog", "Replication backlog",
                          render_line(status.peer().is_unreachable() ? "warning" : "", describe_peer_backlog(status)));
  }
  if (!has_replica_site(status.role())) return {};
  Html content = render_line("figure", format_shard_total(status, status.backlog_bytes()));
  if (status.backlog_limit_bytes() > 0) {
    content += render_bar(compute_fraction(status.backlog_bytes(), status.backlog_limit_bytes()));
    content += render_line("", "Limit: " + format_size(status.backlog_limit_bytes()));
  }
  content += render_line("", "Replicating at " + format_rate(status.replication_bytes_per_second()));
  content += render_forecast(status.has_seconds_until_backlog_full(), status.seconds_until_backlog_full());
  if (status.seconds_until_backlog_cleared() > 0) {
    content += render_line("", "Cleared in " + format_seconds(status.seconds_until_backlog_cleared()));
  }
  return render_section("backlog", "Replication backlog", content);
}

Html render_staged_files(const pb::SiteStatus& status) {
  if (status.staged_file_count() == 0) return {};
  return render_section("staged", "Staged, at this site only", render_line("", describe_staged_files(status)));
}

Html render_beamline(const pb::BeamlineStatus& beamline, double max_rate) {
  const double rate = beamline.admitted_bytes_per_second();
  const Html name = beamline.name().empty() ? format_html(R"(<span class="muted">hidden</span>)")
                                            : format_html("<b>{}</b>", beamline.name());
  Html details;
  if (!beamline.name().empty()) {
    details =
        render_line("muted", fmt::format("{} in {} files", format_size(beamline.size_bytes()), beamline.file_count()));
  }
  if (beamline.is_throttled()) {
    details += render_line("warning", "Throttled to " + format_rate(beamline.share_bytes_per_second()));
  }
  if (beamline.is_over_quota()) details += render_line("warning", "Over quota");
  if (beamline.stalls().ongoing_seconds() > 0) {
    details += render_line("critical", "Stalled for " + format_latency(beamline.stalls().ongoing_seconds()));
  } else if (beamline.has_stalls()) {
    details += render_line("warning", "Stalls: " + describe_stalls(beamline.stalls()));
  }
  return format_html(R"(<div class="beamline"><div class="axis">{}<span class="rate">{}</span></div>{}{}</div>)", name,
                     format_rate(rate), render_bar(compute_fraction(rate, max_rate)), details);
}

Html render_beamlines(const pb::SiteStatus& status) {
  double max_rate = 0;
  for (const auto& beamline : status.beamlines()) max_rate = std::max(max_rate, beamline.admitted_bytes_per_second());
  Html rows;
  for (const auto& beamline : status.beamlines()) rows += render_beamline(beamline, max_rate);
  return render_section("beamlines", "Ingest by beamline",
                        status.beamlines().empty() ? render_line("muted", "No beamline has data")
                                                   : format_html(R"(<div class="beamlines">{}</div>)", rows));
}

Html render_rebuild(const pb::SiteStatus& status, const pb::SiteSettings& settings) {
  const pb::RepairProgress& repair = status.repair();
  Html content;
  for (const std::string& line : describe_rebuild(status, settings)) content += render_line("", line);
  if (repair.remaining_bytes() > 0) {
    content +=
        render_bar(compute_fraction(repair.repaired_bytes(), repair.repaired_bytes() + repair.remaining_bytes()));
  }
  return render_section("rebuild", "Rebuild", content);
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
  return render_section(
      "segments", "Segments by margin",
      format_html("<table><tr><th>Further losses survived</th><th>Segments</th></tr>{}</table>", rows));
}

Html render_device(const pb::ServerStatus& server, const pb::DeviceStatus& device) {
  const pb::DeviceInfo& info = device.info();
  const std::string tier = format_enum_name(pb::Tier_Name(info.tier()), "TIER_");
  const std::string name = get_device_label(server, device);
  if (info.is_failed()) {
    return format_html(R"(<span class="device {} failed" title="{}: failed">&times;</span>)", tier, name);
  }
  if (server.state() == pb::SERVER_STATE_DOWN) {
    return format_html(R"(<span class="device {} unknown" title="{}: its server is down">?</span>)", tier, name);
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
  for (const pb::DeviceStatus& device : server.devices()) devices += render_device(server, device);
  return format_html(R"(<div class="server {}"><b>{}</b> <span>{}</span><div>{}</div></div>)",
                     is_down ? "critical" : running_style, server.name(), state, devices);
}

Html render_servers(const pb::SiteStatus& status) {
  Html cells;
  for (const pb::ServerStatus& server : status.servers()) cells += render_server(server);
  return render_section(
      "servers", fmt::format("Servers: {} of {} up", status.servers_up(), status.servers_total()),
      format_html(R"(<div class="servers">{}</div><p class="muted">Rounded: flash. Square: disk. )"
                  "The fill is the used space. &times; failed, ? unknown, ! slow, dashed: evacuating.</p>",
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
  if (content.get_markup().empty()) content = render_line("muted", "No dataset that this key can read has a backlog");
  content +=
      render_line("muted", "Staged files are in no backlog, and not remote-safe until their dataset is finished");
  return content;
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
                               const std::optional<Result<LagReport>>& lags, std::string_view token_error) {
  const Html main = format_html(
      R"(<p class="muted">Measured at <time>{}</time> &middot; role: {} &middot; code {}+{} &middot; manager {} )"
      R"(&middot; <a href="/token">{}</a></p>{}{}<div class="columns">{}{}{}{}{}</div>{}{}{})"
      R"(<div class="columns">{}{}</div>{})",
      format_unix_time(status.measured_unix_ns()), format_enum_name(pb::SiteRole_Name(status.role()), "SITE_ROLE_"),
      settings.data_chunk_count(), settings.parity_chunk_count(), status.manager_name(),
      lags ? "Change the token" : "Enter a token to see names", render_health(status), render_changes(status),
      render_ingest(status), render_flash(status), render_capacity(status), render_backlog(status),
      render_staged_files(status),
      render_section("history", "Last hour",
                     format_html(R"(<div class="columns">{}</div>)", render_history_plots(status))),
      render_beamlines(status), render_servers(status), render_segments(status, settings),
      render_rebuild(status, settings), render_lags(status, lags));
  return format_document("Paldera store: " + status.site_name(), render_token_form(token_error), main);
}

std::string format_unavailable_page(const Error& error, std::string_view token_error) {
  const Html line = render_line("critical", "The status is unavailable: " + error.message);
  return format_document("Paldera store", render_token_form(token_error),
                         render_health_section(Severity::kCritical, line));
}

std::string format_token_page() { return format_document("Paldera store", render_token_form("Token"), {}); }

}  // namespace paldera
