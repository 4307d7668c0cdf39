#include "status/history_plots.h"

#include <algorithm>
#include <optional>
#include <vector>

#include "base/text_format.h"
#include "manager/site_history.h"
#include "status/status_text.h"

namespace paldera {
namespace {

// SVG units. The style sheet stretches a plot to its column; its labels are HTML, so that they keep their size.
constexpr double kPlotWidth = 360;
constexpr double kPlotHeight = 100;

using Sample = pb::HistorySample;

struct Series {
  std::string_view name;
  std::optional<double> (*get_value)(const Sample& sample);
};

struct Plot {
  std::string_view id;
  std::string_view title;
  double min_top_value;
  std::string (*format_value)(double value);
  std::vector<Series> series;
};

// A missing value or sample interrupts the line. Each part starts with a line of length 0, so that a point is visible.
std::string make_path(const pb::SiteStatus& status, const Series& series, double top_value) {
  std::string path;
  std::int64_t previous_ns = 0;
  for (const Sample& sample : status.history()) {
    const std::optional<double> value = series.get_value(sample);
    if (!value) {
      previous_ns = 0;
      continue;
    }
    const Duration age(status.measured_unix_ns() - sample.end_unix_ns());
    const bool continues = Duration(sample.end_unix_ns() - previous_ns) < 2 * kHistoryInterval;
    path += fmt::format("{}{:.1f} {:.1f}{}", continues ? "L" : "M",
                        kPlotWidth * (1 - to_seconds(age) / to_seconds(kHistoryDuration)),
                        kPlotHeight * (1 - *value / top_value), continues ? "" : "h0");
    previous_ns = sample.end_unix_ns();
  }
  return path;
}

Html render_plot(const pb::SiteStatus& status, const Plot& plot) {
  double top_value = plot.min_top_value;
  for (const Sample& sample : status.history()) {
    for (const Series& series : plot.series) top_value = std::max(top_value, series.get_value(sample).value_or(0));
  }
  Html paths;
  Html legend;
  for (std::size_t index = 0; index < plot.series.size(); ++index) {
    const Series& series = plot.series[index];
    paths += format_html(R"(<path class="series{}" data-series="{}" d="{}"/>)", index, series.name,
                         make_path(status, series, top_value));
    if (plot.series.size() > 1) legend += format_html(R"( <span class="series{}">{}</span>)", index, series.name);
  }
  return format_html(
      R"(<figure id="{}"><figcaption><b>{}</b>{}</figcaption><div class="muted">{}</div>)"
      R"(<svg viewBox="0 0 {} {}" preserveAspectRatio="none" role="img" aria-label="{}">{}</svg>)"
      R"(<div class="axis muted"><span>60 min ago</span><span>30 min</span><span>now</span></div></figure>)",
      plot.id, plot.title, legend, plot.format_value(top_value), kPlotWidth, kPlotHeight, plot.title, paths);
}

template <float (Sample::*kGetter)() const>
std::optional<double> get_field(const Sample& sample) {
  return (sample.*kGetter)();
}

std::optional<double> get_close_p99(const Sample& sample) {
  return sample.has_close_p99_seconds() ? std::optional<double>(sample.close_p99_seconds()) : std::nullopt;
}

std::optional<double> get_longest_stall(const Sample& sample) {
  double seconds = 0;
  for (const pb::BeamlineStall& stall : sample.stalls()) seconds = std::max(seconds, stall.seconds());
  return seconds;
}

}  // namespace

Html render_history_plots(const pb::SiteStatus& status) {
  Plot rates{
      "plot-rates",
      "Rates",
      1e6,
      format_rate,
      {{"ingest", get_field<&Sample::ingest_bytes_per_second>}, {"drain", get_field<&Sample::drain_bytes_per_second>}}};
  if (status.role() == pb::SITE_ROLE_PRIMARY) {
    rates.series.push_back({"replication", get_field<&Sample::replication_bytes_per_second>});
  }
  Html plots = render_plot(status, rates);
  plots += render_plot(status, {"plot-flash",
                                "Flash used",
                                1,
                                [](double fraction) { return fmt::format("{:.0f}%", 100 * fraction); },
                                {{"flash", get_field<&Sample::flash_used_fraction>}}});
  if (status.role() == pb::SITE_ROLE_REPLICA) return plots;
  plots += render_plot(status, {"plot-close", "Close p99", 0.01, format_latency, {{"close", get_close_p99}}});
  plots += render_plot(status, {"plot-stalls", "Longest stall", 2, format_latency, {{"stall", get_longest_stall}}});
  return plots;
}

}  // namespace paldera
