#include "cli/table.h"

#include <fmt/chrono.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace sigedge::cli {

void print_table(const Table& table) {
  // The last column is not padded.
  std::vector<std::size_t> widths(table.front().size() - 1);
  for (const std::vector<std::string>& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  for (const std::vector<std::string>& row : table) {
    for (std::size_t column = 0; column < widths.size(); ++column) {
      fmt::print("{:{}}  ", row[column], widths[column]);
    }
    fmt::print("{}\n", row.back());
  }
}

void print_json(const nlohmann::json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

std::string format_time(ClusterTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch() / 1s));
}

}  // namespace sigedge::cli
