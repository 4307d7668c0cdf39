#pragma once

#include <string_view>

namespace paldera {

inline constexpr std::string_view kPageStyle = R"css(
:root { color-scheme: light dark; --page: #f3f4f6; --card: #fff; --text: #1b2330; --muted: #596475; --line: #dde1e7;
  --accent: #2563b8; --ok: #187741; --warning: #9a5b00; --critical: #c42323; }
@media (prefers-color-scheme: dark) { :root { --page: #12161c; --card: #1c222b; --text: #e4e8ee; --muted: #9aa5b5;
  --line: #333c49; --accent: #6aa5f5; --ok: #56c88a; --warning: #eeb04a; --critical: #ff7b72; } }
body { margin: 0 auto; padding: 16px; max-width: 1280px; background: var(--page); color: var(--text);
  font: 14px/1.45 system-ui, sans-serif; font-variant-numeric: tabular-nums; overflow-wrap: anywhere; }
h1 { margin: 0; font-size: 22px; }
h2 { margin: 0 0 6px; font-size: 14px; color: var(--muted); }
p { margin: 4px 0; }
a { color: var(--accent); }
section { margin-top: 12px; padding: 12px 14px; background: var(--card); border: 1px solid var(--line);
  border-radius: 6px; }
.columns { display: grid; column-gap: 12px; grid-template-columns: repeat(auto-fit, minmax(250px, 1fr)); }
.figure { font-size: 22px; font-weight: 600; }
.muted { color: var(--muted); } .ok { color: var(--ok); } .warning { color: var(--warning); }
.critical { color: var(--critical); }
#health p { font-weight: 600; }
#health { border-left: 8px solid var(--ok); }
#health[data-severity=warning] { border-left-color: var(--warning); }
#health[data-severity=critical] { border-left-color: var(--critical); }
#stale { display: none; position: sticky; top: 0; z-index: 1; padding: 10px 14px; border-radius: 6px; font-weight: 600;
  background: var(--critical); color: var(--card); }
.stale #stale { display: block; }
.stale main { filter: grayscale(1); opacity: 0.5; }
figure { margin: 0 0 8px; }
svg { display: block; width: 100%; height: 90px; overflow: visible; border: solid var(--line); border-width: 1px 0; }
path { fill: none; stroke: currentColor; stroke-width: 2px; stroke-linecap: round; stroke-linejoin: round;
  vector-effect: non-scaling-stroke; }
.series0 { color: var(--accent); } .series1 { color: #b0489c; } .series2 { color: #12908e; }
#plot-rates path.series0 { stroke-width: 6px; } #plot-rates path.series2 { stroke-dasharray: 2 6; }
.selected #no-answer, body:not(.selected) #selection { display: none; }
.axis { display: flex; justify-content: space-between; gap: 8px; }
.rate { white-space: nowrap; }
.beamlines { display: grid; gap: 8px 20px; grid-template-columns: repeat(auto-fill, minmax(220px, 1fr)); }
.bar { height: 8px; min-width: 60px; margin: 4px 0; background: var(--line); border-radius: 4px; overflow: hidden; }
.bar div { height: 100%; background: var(--accent); }
table { width: 100%; border-collapse: collapse; }
th, td { padding: 3px 8px 3px 0; text-align: left; border-bottom: 1px solid var(--line); }
th { color: var(--muted); font-weight: 500; }
td + td, th { overflow-wrap: normal; }
.servers { display: grid; gap: 8px; grid-template-columns: repeat(auto-fill, minmax(145px, 1fr)); }
.server { padding: 6px 8px; border: 1px solid var(--line); border-radius: 4px; }
.server.critical, .server.warning { border-color: currentColor; }
.device { display: inline-block; width: 16px; height: 22px; margin-right: 3px; vertical-align: middle;
  text-align: center; line-height: 22px; font-weight: 700; border: 1px solid var(--muted); border-radius: 2px;
  background: linear-gradient(to top, var(--accent) var(--used), transparent var(--used)); }
.device.flash { border-radius: 8px; }
.device.failed { background: var(--critical); color: var(--card); }
.device.unknown { border-style: dotted; color: var(--muted); }
.device.slow { background: var(--warning); color: var(--card); }
.device.evacuating { border: 1px dashed var(--warning); outline: 1px dashed var(--warning); }
input { box-sizing: border-box; width: min(100%, 600px); }
)css";

}  // namespace paldera
