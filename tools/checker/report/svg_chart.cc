#include "checker/report/svg_chart.h"

#include <absl/strings/str_replace.h>

#include <cmath>

namespace sigedge::checker {
namespace {

constexpr double kPlotLeft = 64;
constexpr double kPlotRight = 944;
constexpr double kPlotTop = 44;
constexpr double kPlotBottom = 204;
constexpr double kLegendEntryWidth = 100;
constexpr double kEventLabelWidth = 18;
constexpr double kLogarithmicMinimum = 0.1;
constexpr std::array kSeriesColors = {"#0072b2", "#e69f00", "#cc79a7", "#009e73", "#555555"};

struct Axis {
  std::vector<double> ticks;  // The first and the last are the bounds.
  bool is_logarithmic = false;

  [[nodiscard]] double get_y(double value) const {
    const double fraction = is_logarithmic ? std::log(std::max(value / ticks.front(), 1.0)) /
                                                 std::log(ticks.back() / ticks.front())
                                           : value / ticks.back();
    return std::lerp(kPlotBottom, kPlotTop, fraction);
  }
};

// Returns the smallest of 1, 2 and 5 times a power of 10 that is at least `minimum_step`.
double round_tick_step(double minimum_step) {
  const double power = std::pow(10, std::floor(std::log10(minimum_step)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power >= minimum_step) return factor * power;
  }
  return 10 * power;
}

Axis make_value_axis(const Chart& chart) {
  double maximum = 0;
  for (const ChartSeries& series : chart.series) {
    for (const auto& value : series.values) maximum = std::max(maximum, value.value_or(0));
  }
  if (maximum == 0) maximum = 1;
  Axis axis{{chart.is_logarithmic ? kLogarithmicMinimum : 0}, chart.is_logarithmic};
  const double step = round_tick_step(maximum / 5);
  do {
    axis.ticks.push_back(chart.is_logarithmic ? 10 * axis.ticks.back() : axis.ticks.back() + step);
  } while (axis.ticks.back() < maximum);
  return axis;
}

double get_x(double time_s, Duration duration) {
  return std::lerp(kPlotLeft, kPlotRight, std::min(1.0, time_s / to_seconds(duration)));
}

std::string render_axes(const Axis& axis, Duration duration) {
  std::string svg;
  for (const double tick : axis.ticks) {
    svg +=
        fmt::format(R"(<path class="grid" d="M{0} {2:.1f}H{1}"/>)"
                    R"(<text x="{0}" y="{2:.1f}" dx="-6" dy="4" text-anchor="end">{3:.8g}</text>)",
                    kPlotLeft, kPlotRight, axis.get_y(tick), tick);
  }
  const double step_s = round_tick_step(to_seconds(duration) / 12);
  for (int index = 0; index * step_s <= to_seconds(duration); ++index) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" dy="17" text-anchor="middle">{:g} s</text>)",
                       get_x(index * step_s, duration), kPlotBottom, index * step_s);
  }
  return svg;
}

std::string render_events(const std::vector<EventSummary>& events, Duration duration) {
  std::string svg;
  double last_label_x = 0;
  for (std::size_t index = 0; index < events.size(); ++index) {
    const EventSummary& event = events[index];
    const double left = get_x(to_seconds(event.interval.start), duration);
    const double right = get_x(to_seconds(event.interval.end), duration);
    svg += fmt::format(R"(<g class="event"><title>{4}</title>)"
                       R"(<rect x="{0:.1f}" y="{2}" width="{1:.1f}" height="{3}"/>)"
                       R"(<path d="M{0:.1f} {2}v{3}"/>)",
                       left, right - left, kPlotTop, kPlotBottom - kPlotTop,
                       escape_html(event.description));
    if (left - last_label_x >= kEventLabelWidth) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" dy="-4" text-anchor="middle">{}</text>)", left,
                         kPlotTop, index + 1);
      last_label_x = left;
    }
    svg += "</g>";
  }
  return svg;
}

// A missing value interrupts the line.
std::string make_path_data(const ChartSeries& series, const Axis& axis, const RunRecord& record) {
  std::string path;
  for (std::size_t index = 0; index < series.values.size(); ++index) {
    if (!series.values[index]) continue;
    const bool is_continued = index > 0 && series.values[index - 1];
    path += fmt::format("{}{:.1f} {:.1f}", is_continued ? 'L' : 'M',
                        get_x((index + 0.5) * to_seconds(record.bin_width), record.duration),
                        axis.get_y(*series.values[index]));
    if (!is_continued) path += "h0";
  }
  return path;
}

}  // namespace

std::string escape_html(std::string_view text) {
  return absl::StrReplaceAll({text.data(), text.size()},
                             {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}});
}

std::string render_svg_chart(const Chart& chart, const RunRecord& record,
                             const std::vector<EventSummary>& events) {
  const Axis axis = make_value_axis(chart);
  std::string svg = fmt::format(
      R"(<svg viewBox="0 0 970 236" role="img" aria-label="{0}"><text class="title" y="18">{0}</text>)",
      escape_html(chart.title));
  svg += render_axes(axis, record.duration) + render_events(events, record.duration);
  for (std::size_t index = 0; index < chart.series.size(); ++index) {
    const double legend_x = kPlotRight - kLegendEntryWidth * (chart.series.size() - index);
    svg += fmt::format(R"(<path class="series" stroke="{0}" d="{1}M{2} 14h16"/>)"
                       R"(<text x="{2}" y="18" dx="22">{3}</text>)",
                       kSeriesColors[index % kSeriesColors.size()],
                       make_path_data(chart.series[index], axis, record), legend_x,
                       escape_html(chart.series[index].name));
  }
  return svg + "</svg>\n";
}

}  // namespace sigedge::checker
