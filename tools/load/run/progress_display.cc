#include "load/run/progress_display.h"

#include <fmt/core.h>
#include <unistd.h>

#include "net/clock.h"

namespace sigedge::load {

ProgressDisplay::ProgressDisplay() : is_terminal_(isatty(STDERR_FILENO) != 0) {}

void ProgressDisplay::show_status(std::string_view text) {
  const MonotonicTime now = net::read_monotonic_time();
  if (now < next_status_time_) return;
  next_status_time_ = now + (is_terminal_ ? 200ms : 5000ms);
  erase_status();
  fmt::print(stderr, "{}{}", text, is_terminal_ ? "" : "\n");
}

void ProgressDisplay::print_line(std::string_view text) const {
  erase_status();
  fmt::print(stderr, "{}\n", text);
}

void ProgressDisplay::erase_status() const {
  if (is_terminal_) fmt::print(stderr, "\r\x1b[K");
}

}  // namespace sigedge::load
