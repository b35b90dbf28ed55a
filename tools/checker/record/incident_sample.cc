#include "checker/record/incident_sample.h"

#include <fmt/format.h>

#include <bit>

namespace sigedge::checker {

void IncidentSample::add_incident(std::string_view category, const Incident& incident) {
  Category& sample = categories_[std::string(category)];
  sample.incidents_by_number[++sample.count] = incident;
  const Interval& longest = sample.incidents_by_number.at(sample.longest_number).interval;
  if (incident.interval.end - incident.interval.start > longest.end - longest.start) {
    sample.longest_number = sample.count;
  }
  std::erase_if(sample.incidents_by_number, [&](const auto& entry) {
    const std::uint64_t number = entry.first;
    return !std::has_single_bit(number) && number != sample.count &&
           number != sample.longest_number;
  });
}

std::vector<Incident> IncidentSample::list_incidents() const {
  std::vector<Incident> incidents;
  for (const auto& [category, sample] : categories_) {
    for (const auto& [number, incident] : sample.incidents_by_number) {
      incidents.push_back({incident.phone_index, incident.interval,
                           fmt::format("{}: {} ({} of its thread's {})", category,
                                       incident.description, number, sample.count)});
    }
  }
  return incidents;
}

}  // namespace sigedge::checker
