#pragma once

#include <map>
#include <string>
#include <vector>

#include "checker/run_time.h"

namespace sigedge::checker {

// Something that happened to one phone, and that its history can explain.
struct Incident {
  std::uint32_t phone_index = 0;  // Within its thread.
  Interval interval;
  std::string description;
};

// A small sample of one thread's incidents. Not thread-safe.
class IncidentSample {
 public:
  // Keeps the 1st, 2nd, 4th, 8th and so on of each `category`, the latest, and the longest.
  void add_incident(std::string_view category, const Incident& incident);
  // Each description starts with the category.
  [[nodiscard]] std::vector<Incident> list_incidents() const;

 private:
  struct Category {
    std::uint64_t count = 0;
    std::uint64_t longest_number = 1;
    std::map<std::uint64_t, Incident> incidents_by_number;
  };

  std::map<std::string, Category> categories_;
};

}  // namespace sigedge::checker
