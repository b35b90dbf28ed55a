#include "control/diagnostics/phone_event_log.h"

#include "protocol/records/revocations.h"

namespace sigedge::control {
namespace {

// No identity has a control character.
std::string make_endpoint_key(const EndpointId& endpoint) { return "\n" + to_string(endpoint); }

}  // namespace

void PhoneEventLog::add_event(MonotonicTime now, std::string_view identity,
                              const std::optional<EndpointId>& endpoint, std::string_view text) {
  std::string key =
      identity.empty() && endpoint ? make_endpoint_key(*endpoint) : canonicalize_identity(identity);
  text = text.substr(0, kMaxTextSize);

  const std::lock_guard lock(mutex_);
  if (const auto entry = phones_by_key_.find(key); entry != phones_by_key_.end()) {
    phones_.splice(phones_.end(), phones_, entry->second);
  } else {
    if (phones_.size() == max_phone_count_) {
      phones_by_key_.erase(phones_.front().key);
      phones_.pop_front();
    }
    phones_.push_back({std::move(key)});
    phones_by_key_[phones_.back().key] = std::prev(phones_.end());
  }
  std::vector<Event>& events = phones_.back().events;
  if (events.empty() || events.back().report.endpoint != endpoint ||
      events.back().report.text != text) {
    if (events.size() == kMaxEventsPerPhone) events.erase(events.begin());
    events.push_back({{endpoint, std::string(text)}});
  }
  ++events.back().report.count;
  events.back().time = now;
}

std::vector<EventReport> PhoneEventLog::find_events(MonotonicTime now,
                                                    const PhoneQuery& query) const {
  std::vector<EventReport> reports;
  const auto append_events = [&](const std::string& key) {
    const std::lock_guard lock(mutex_);
    const auto entry = phones_by_key_.find(key);
    if (entry == phones_by_key_.end()) return;
    for (const Event& event : entry->second->events)
      reports.emplace_back(event.report).age = now - event.time;
  };
  append_events(canonicalize_identity(query.identity));
  for (const EndpointId& endpoint : query.endpoints) append_events(make_endpoint_key(endpoint));
  return reports;
}

}  // namespace sigedge::control
