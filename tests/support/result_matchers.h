#pragma once

#include <gmock/gmock.h>

#include "base/result.h"

namespace sigedge {

template <typename T>
void PrintTo(const Result<T>& result, std::ostream* output) {
  *output << (result ? "success" : "error: " + result.error().message);
}

MATCHER(Succeeds, "") { return static_cast<bool>(arg); }

MATCHER_P(FailsWith, substring, "") {
  return !arg && arg.error().message.find(substring) != std::string::npos;
}

}  // namespace sigedge
