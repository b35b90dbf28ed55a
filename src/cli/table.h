#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/time.h"

namespace sigedge::cli {

// Rows of equal size. The first is the heading.
using Table = std::vector<std::vector<std::string>>;

void print_table(const Table& table);
void print_json(const nlohmann::json& document);

// In UTC, as in "2027-01-08T12:00:00Z".
std::string format_time(ClusterTime time);

}  // namespace sigedge::cli
