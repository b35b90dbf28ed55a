#pragma once

#include <list>
#include <mutex>
#include <unordered_map>

#include "control/diagnostics/phone_reports.h"

namespace sigedge::control {

// The latest events of the phones that had one most recently. One phone's events never displace
// another's. It performs no I/O and reads no clock. Thread-safe.
class PhoneEventLog {
 public:
  static constexpr std::size_t kMaxEventsPerPhone = 6;
  static constexpr std::size_t kMaxTextSize = 120;

  explicit PhoneEventLog(std::size_t max_phone_count = 50'000)
      : max_phone_count_(max_phone_count) {}

  // The event belongs to `identity`, or if that is empty to `endpoint`.
  void add_event(MonotonicTime now, std::string_view identity,
                 const std::optional<EndpointId>& endpoint, std::string_view text);
  [[nodiscard]] std::vector<EventReport> find_events(MonotonicTime now,
                                                     const PhoneQuery& query) const;

 private:
  struct Event {
    EventReport report;
    MonotonicTime time;
  };
  struct Phone {
    std::string key;
    std::vector<Event> events;
  };

  const std::size_t max_phone_count_;
  mutable std::mutex mutex_;
  std::list<Phone> phones_;  // The one with the latest event is last.
  std::unordered_map<std::string_view, std::list<Phone>::iterator> phones_by_key_;
};

}  // namespace sigedge::control
