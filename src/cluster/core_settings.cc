#include "cluster/core_settings.h"

#include <absl/strings/ascii.h>

#include <map>
#include <sstream>

namespace sigedge::cluster {
namespace {

// Returns an empty name if `line` is not a setting.
std::string parse_setting_name(const std::string& line) {
  const std::string name(absl::StripAsciiWhitespace(line.substr(0, line.find('='))));
  return name.starts_with("sigedge.") ? name : "";
}

}  // namespace

std::string copy_core_settings(std::string_view previous_script, std::string_view script) {
  std::map<std::string, std::string> lines_by_name;
  std::istringstream previous_lines{std::string(previous_script)};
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
