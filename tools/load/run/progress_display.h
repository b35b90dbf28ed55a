#pragma once

#include <string_view>

#include "base/time.h"

namespace sigedge::load {

// Writes progress to stderr. On a terminal the status line is rewritten in place; otherwise it is
// printed every few seconds.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  ~ProgressDisplay() { erase_status(); }

  void show_status(std::string_view text);
  void print_line(std::string_view text) const;

 private:
  void erase_status() const;

  bool is_terminal_;
  MonotonicTime next_status_time_;
};

}  // namespace sigedge::load
