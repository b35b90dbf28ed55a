#include "control/member_tracker.h"

#include <algorithm>

#include "service/log.h"

namespace sigedge::control {

bool MemberTracker::update_members(
    MonotonicTime now, const std::map<std::string_view, std::string_view>& registrations) {
  if (is_majority_expired()) restart_grace_periods(now);
  // While no node is registered, nothing shows that registering works, so no grace period runs.
  const bool were_all_expired = expired_count_ == entry_count_;

  bool has_changed = false;
  for (const auto& [name, encoded] : registrations)
    has_changed |= apply_registration(name, encoded);
  for (auto& [name, entry] : entries_) {
    if (registrations.contains(name)) {
      entry.expired_at.reset();
    } else if (!entry.expired_at || were_all_expired) {
      entry.expired_at = now;
    }
  }
  count_expired_entries();
  has_changed |= std::erase_if(entries_, [&](const auto& named_entry) {
                   return get_removal_time(named_entry.second) <= now;
                 }) > 0;
  count_expired_entries();
  return has_changed;
}

void MemberTracker::restart_grace_periods(MonotonicTime time) {
  grace_start_time_ = std::max(grace_start_time_, time);
}

MonotonicTime MemberTracker::get_next_deadline() const {
  MonotonicTime deadline = kNoDeadline;
  for (const auto& [name, entry] : entries_) deadline = std::min(deadline, get_removal_time(entry));
  return deadline;
}

bool MemberTracker::apply_registration(std::string_view name, std::string_view encoded) {
  if (encoded.empty()) return entries_.erase(std::string(name)) > 0;
  const auto entry = entries_.find(name);
  if (entry != entries_.end() && entry->second.encoded == encoded) return false;
  Result<NodeRecord> record = decode_node_record(encoded);
  if (!record) {
    service::log_warning("registration ignored", {{"name", name}, {"error", record.error()}});
    return false;
  }
  entries_[std::string(name)] = {std::string(encoded), std::move(record->member)};
  return true;
}

void MemberTracker::count_expired_entries() {
  entry_count_ = entries_.size();
  expired_count_ = std::count_if(entries_.begin(), entries_.end(), [](const auto& named_entry) {
    return named_entry.second.expired_at.has_value();
  });
}

MonotonicTime MemberTracker::get_removal_time(const Entry& entry) const {
  if (!entry.expired_at || expired_count_ == entry_count_) return kNoDeadline;
  const MonotonicTime latest = *entry.expired_at + 6 * lease_ttl_;
  if (is_majority_expired()) return latest;
  // A live node notices that its lease is lost at its next renewal, within a third of the TTL.
  return std::min(latest, std::max(*entry.expired_at, grace_start_time_) + lease_ttl_ / 2);
}

}  // namespace sigedge::control
