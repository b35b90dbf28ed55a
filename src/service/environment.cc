#include "service/environment.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <cstdlib>

namespace sigedge::service {
namespace {

bool is_variable_name(std::string_view name) {
  return !name.empty() && std::ranges::all_of(name, [](char character) {
    return absl::ascii_isalnum(character) || character == '_';
  });
}

// `reference` is the text between the braces.
Result<std::string> expand_reference(std::string_view reference) {
  const std::size_t separator = reference.find(":-");
  const std::string name(reference.substr(0, separator));
  if (!is_variable_name(name) || reference.find("${") != std::string_view::npos) {
    return Error{"${NAME} or ${NAME:-DEFAULT}, or $${ for the text ${"};
  }
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  const char* const value = std::getenv(name.c_str());
  if (value != nullptr && *value != '\0') return std::string(value);
  if (separator != std::string_view::npos) return std::string(reference.substr(separator + 2));
  return make_error("a value in the environment variable {}, which is {}", name,
                    value == nullptr ? "not set" : "empty");
}

}  // namespace

Result<std::string> expand_environment_variables(std::string_view text) {
  std::string expanded;
  for (std::size_t start = 0; (start = text.find("${")) != std::string_view::npos;) {
    expanded += text.substr(0, start);
    if (start != 0 && text[start - 1] == '$') {
      expanded += '{';
      text.remove_prefix(start + 2);
      continue;
    }
    const std::size_t end = text.find('}', start);
    const Result<std::string> value = expand_reference(
        end == std::string_view::npos ? "" : text.substr(start + 2, end - start - 2));
    if (!value) return value.error();
    expanded += *value;
    text.remove_prefix(end + 1);
  }
  return expanded += text;
}

}  // namespace sigedge::service
