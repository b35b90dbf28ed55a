#pragma once

#include <string>
#include <vector>

namespace sigedge::cli {

// Rows of equal size. The first is the heading.
using Table = std::vector<std::vector<std::string>>;

void print_table(const Table& table);

}  // namespace sigedge::cli
