#include "checker/report/report.h"
#include "checker/report/svg_chart.h"

namespace sigedge::checker {
namespace {

constexpr std::string_view kStyleSheet = R"(
body { font: 14px/1.5 system-ui, sans-serif; color: #1c2430; max-width: 970px; margin: 2em auto;
       padding: 0 1em }
h1 { font-size: 22px } h2 { font-size: 16px; margin-top: 1.6em }
h1 span { color: white; border-radius: 4px; padding: 2px 10px; margin-left: 8px; font-size: 16px }
.PASSED { background: #1a7f37 } .FAILED { background: #cf222e } .INVALID { background: #9a6700 }
ul { color: #cf222e }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; padding: 3px 16px 3px 0; border-bottom: 1px solid #e4e7eb }
th { font-weight: 600; white-space: nowrap; width: 11em }
svg text { font-size: 12px; fill: #57606a }
svg .title { font-size: 14px; font-weight: 600; fill: #1c2430 }
.grid { stroke: #e4e7eb }
.series { fill: none; stroke-width: 2; stroke-linecap: round; stroke-linejoin: round }
.event rect { fill: #cf222e; opacity: 0.07 } .event text { fill: #cf222e }
.event path { stroke: #cf222e; stroke-dasharray: 3 3 }
)";

template <typename Bin, typename Function>
ChartSeries make_series(std::string name, const std::vector<Bin>& bins, Function get_value) {
  ChartSeries series{std::move(name)};
  for (const Bin& bin : bins) series.values.push_back(get_value(bin));
  return series;
}

Chart make_cell_chart(std::string title, const RunRecord& record,
                      std::vector<std::uint64_t> CellCensus::*member) {
  Chart chart{std::move(title)};
  for (std::size_t index = 0; index < (record.final_routes.cells.*member).size(); ++index) {
    chart.series.push_back(
        make_series(fmt::format("cell {}", index), record.bins, [&](const TimeBin& bin) {
          const std::vector<std::uint64_t>& counts = bin.routes.cells.*member;
          return index < counts.size() ? counts[index] : 0;
        }));
  }
  return chart;
}

std::vector<Chart> make_charts(const RunRecord& record) {
  const double bin_width_s = to_seconds(record.bin_width);
  const auto make_delay_series = [&](const char* name, double quantile,
                                     Histogram TimeBin::*delays = &TimeBin::added_delay) {
    return make_series(name, record.bins, [&](const TimeBin& bin) -> std::optional<double> {
      if ((bin.*delays).get_count() == 0) return std::nullopt;
      return to_milliseconds((bin.*delays).get_quantile(quantile));
    });
  };
  const auto make_rate_series = [&](const char* name, std::uint64_t TimeBin::*count) {
    return make_series(name, record.bins,
                       [&](const TimeBin& bin) { return bin.*count / bin_width_s; });
  };

  Chart missing_routes{"Phones that lack a route, by cause"};
  for (std::size_t index = 0; index < kMissingRouteCauseNames.size(); ++index) {
    const auto count_phones = [&](const TimeBin& bin) { return bin.routes.phones_by_cause[index]; };
    if (std::ranges::none_of(record.bins, count_phones)) continue;
    missing_routes.series.push_back(
        make_series(std::string(kMissingRouteCauseNames[index]), record.bins, count_phones));
  }
  const auto get_uplink_rate = [&](const TimeBin& bin) {
    return bin.datagram_counts[Direction::kUplink] / bin_width_s;
  };

  Chart cpu{"CPU (cores)"};
  Chart memory{"Resident memory (MB)"};
  for (const auto& [role, bins] : record.resources_by_role) {
    cpu.series.push_back(
        make_series(role, bins, [&](const ResourceBin& bin) { return bin.cpu_s / bin_width_s; }));
    memory.series.push_back(
        make_series(role, bins, [](const ResourceBin& bin) { return bin.rss_bytes / 1e6; }));
  }
  std::vector<Chart> charts = {
      {"Delay beyond the access network's, by send time (ms)",
       {make_delay_series("p50", 0.5), make_delay_series("p99", 0.99), make_delay_series("max", 1)},
       true},
      {"Messages per second",
       {make_rate_series("sent", &TimeBin::sent_count),
        make_rate_series("undelivered", &TimeBin::undelivered_count)}},
      {"Datagrams from phones per second", {make_series("sent", record.bins, get_uplink_rate)}},
      missing_routes,
      {"Handshakes per second",
       {make_rate_series("established", &TimeBin::established_count),
        make_rate_series("refused", &TimeBin::refused_count)}},
      {"Generator lag (ms)",
       {make_delay_series("p50", 0.5, &TimeBin::generator_lag),
        make_delay_series("max", 1, &TimeBin::generator_lag)},
       true},
      cpu,
      memory};
  if (!record.final_routes.cells.resident_counts.empty()) {
    charts.push_back(
        make_cell_chart("Residents of each cell", record, &CellCensus::resident_counts));
    charts.push_back(make_cell_chart("Guests of each cell", record, &CellCensus::guest_counts));
  }
  return charts;
}

std::string render_table(std::string_view heading, const std::vector<SummaryRow>& rows) {
  if (rows.empty()) return {};
  std::string html = fmt::format("<h2>{}</h2>\n<table>\n", heading);
  for (const SummaryRow& row : rows) {
    html += fmt::format("<tr><th>{}</th><td>{}</td></tr>\n", escape_html(row.label),
                        escape_html(row.value));
  }
  return html + "</table>\n";
}

}  // namespace

std::string format_html_report(const RunDescription& description, const RunResult& result) {
  std::string html =
      fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>{0}: {1}</title>
<style>{2}</style>
<h1>{0} <span class="{1}">{1}</span></h1>
<ul>)",
                  escape_html(description.name), get_outcome_name(result), kStyleSheet);
  for (const auto& lines : {result.record.invalid_reasons, describe_violations(result.record),
                            describe_exemptions(result.record)}) {
    for (const std::string& line : lines) html += fmt::format("<li>{}</li>\n", escape_html(line));
  }
  html += "</ul>\n" + render_table("Summary", summarize_result(description, result));

  html += render_table("Where the time goes, in CPUs of the mean machine",
                       summarize_machines(description, result.record));
  html += "<h2>Over time</h2>\n";
  for (const Chart& chart : make_charts(result.record)) {
    html += render_svg_chart(chart, result.record, description.events);
  }

  std::vector<SummaryRow> event_rows;
  event_rows.reserve(description.events.size());
  for (const EventSummary& event : description.events) {
    event_rows.push_back(
        {fmt::format("{}: at {:g} s", event_rows.size() + 1, to_seconds(event.interval.start)),
         event.description});
  }
  return html + render_table("Events", event_rows) + "</html>\n";
}

}  // namespace sigedge::checker
