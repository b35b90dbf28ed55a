#include "client/library/failure_guard.h"

#include <fmt/core.h>

#include <cstdio>
#include <stdexcept>
#include <tuple>
#include <utility>

#include "base/check.h"

namespace sigedge {

// Replaces the definition in base/check.cc, so that a failed check aborts one client instead of the
// application.
void abort_on_failed_check(const char* condition, const char* file, int line) {
  throw std::logic_error(fmt::format("{}:{}: check failed: {}", file, line, condition));
}

namespace client {

void FailureGuard::claim_ownership() {
  if (!ownership_.try_claim()) throw_ownership_error();
}

void FailureGuard::check_after_callback() {
  if (has_failed()) throw std::exception();
  claim_ownership();
}

const char* FailureGuard::take_error() {
  return has_failed() && !std::exchange(is_error_taken_, true) ? error_.data() : nullptr;
}

void FailureGuard::throw_ownership_error() {
  throw std::logic_error("it was copied by fork(), and another process uses it");
}

void FailureGuard::set_error(const char* cause) {
  if (has_failed()) return;
  std::ignore = std::snprintf(error_.data(), error_.size(), "the client has failed: %s", cause);
}

}  // namespace client
}  // namespace sigedge
