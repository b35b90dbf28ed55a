#include "cluster/plan/core_settings.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <sstream>

namespace sigedge::cluster {
namespace {

// A block comment cannot start in a string or in a line comment.
std::string remove_block_comments(std::string_view script) {
  constexpr auto kDelimiters = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"/*", "*/"}, {"#", "\n"}, {"//", "\n"}, {"\"", "\""}, {"'", "'"}});
  std::string result;
  while (!script.empty()) {
    std::size_t size = 1;
    for (const auto& [start, end] : kDelimiters) {
      if (script.starts_with(start))
        size = std::min(script.find(end, start.size()), script.size()) + end.size();
    }
    const std::string_view token = script.substr(0, size);
    if (!token.starts_with("/*")) result += token;
    script.remove_prefix(token.size());
  }
  return result;
}

// Returns an empty name if `line` is not a setting.
std::string parse_setting_name(const std::string& line) {
  const std::string name(absl::StripAsciiWhitespace(line.substr(0, line.find('='))));
  return name.starts_with("sigedge.") ? name : "";
}

}  // namespace

std::string copy_core_settings(std::string_view previous_script, std::string_view script) {
  std::map<std::string, std::string> lines_by_name;
  std::istringstream previous_lines{remove_block_comments(previous_script)};
  for (std::string line; std::getline(previous_lines, line);) {
    if (const std::string name = parse_setting_name(line); !name.empty())
      lines_by_name[name] = std::string(absl::StripAsciiWhitespace(line));
  }
  std::string result;
  std::istringstream lines{std::string(script)};
  for (std::string line; std::getline(lines, line);) {
    const auto entry = lines_by_name.find(parse_setting_name(line));
    result += (entry == lines_by_name.end() ? line : entry->second) + '\n';
  }
  return result;
}

}  // namespace sigedge::cluster
