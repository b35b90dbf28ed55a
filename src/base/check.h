#pragma once

namespace sigedge {

[[noreturn]] void abort_on_failed_check(const char* condition, const char* file, int line);

}  // namespace sigedge

// Aborts on a programming error, in release builds too. Never use it to validate input.
#define SIGEDGE_CHECK(condition) \
  ((condition) ? void() : ::sigedge::abort_on_failed_check(#condition, __FILE__, __LINE__))
