#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string_view>

namespace sigedge::simulator {

// Ends a simulation. The message starts with the name of the violated property.
struct Violation : std::runtime_error {
  template <typename... Arguments>
  Violation(std::string_view property, fmt::format_string<Arguments...> format,
            Arguments&&... arguments)
      : std::runtime_error(std::string(property) + ": " +
                           fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

}  // namespace sigedge::simulator
