#pragma once

#include "checker/checks/run_result.h"

namespace sigedge::checker {

struct ChartSeries {
  std::string name;
  std::vector<std::optional<double>> values;  // One for each time bin.
};

struct Chart {
  std::string title;
  std::vector<ChartSeries> series;
  bool is_logarithmic = false;
};

std::string escape_html(std::string_view text);

// Plots `chart` over the time bins of `record`, and marks `events` with their numbers from 1.
std::string render_svg_chart(const Chart& chart, const RunRecord& record,
                             const std::vector<EventSummary>& events);

}  // namespace sigedge::checker
