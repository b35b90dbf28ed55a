#include "control/membership/member_tracker.h"

#include <algorithm>

#include "service/log.h"

namespace sigedge::control {
namespace {

// A reloaded authority or the end of a grace period can make an ignored registration acceptable.
constexpr Duration kRegistrationRetryInterval = 1s;

}  // namespace

bool MemberTracker::update_members(
    MonotonicTime now, const std::map<std::string_view, std::string_view>& registrations) {
  if (is_majority_expired()) restart_grace_periods(now);
  // While no node is registered, nothing shows that registering works, so no grace period runs.
  const bool were_all_expired = expired_count_ == entry_count_;

  bool has_changed = false;
  retry_time_ = kNoDeadline;
  for (const auto& [name, encoded] : registrations) {
    has_changed |= apply_registration(now, name, encoded);
  }
  for (auto& [name, entry] : entries_) {
    const auto registration = registrations.find(name);
    if (registration != registrations.end() && registration->second == entry.encoded) {
      entry.expired_at.reset();
      entry.absent_since.reset();
    } else if (!entry.expired_at || were_all_expired) {
      entry.expired_at = now;
      entry.absent_since = entry.absent_since.value_or(now);
    }
  }
  count_expired_entries();
  has_changed |= std::erase_if(entries_, [&](const auto& named_entry) {
                   return get_removal_time(named_entry.second) <= now;
                 }) > 0;
  count_expired_entries();
  return has_changed;
}

bool MemberTracker::remove_members(const std::set<std::string>& names) {
  const std::size_t previous_count = entries_.size();
  std::erase_if(entries_,
                [&](const auto& entry) { return net::matches_any_node_name(names, entry.first); });
  count_expired_entries();
  return entries_.size() != previous_count;
}

NamedValues MemberTracker::encode_members() const {
  NamedValues encoded_members;
  for (const auto& [name, entry] : entries_)
    encoded_members[name] = encode_node_record({entry.member});
  return encoded_members;
}

void MemberTracker::restore_members(const NamedValues& encoded_members) {
  for (const auto& [name, encoded] : encoded_members) {
    if (Result<NodeRecord> record = decode_node_record(encoded)) {
      entries_[name] = {encoded, std::move(record->member)};
    }
  }
  count_expired_entries();
}

void MemberTracker::restart_grace_periods(MonotonicTime time) {
  grace_start_time_ = std::max(grace_start_time_, time);
}

MonotonicTime MemberTracker::get_next_deadline() const {
  MonotonicTime deadline = retry_time_;
  for (const auto& [name, entry] : entries_) deadline = std::min(deadline, get_removal_time(entry));
  return deadline;
}

bool MemberTracker::apply_registration(MonotonicTime now, std::string_view name,
                                       std::string_view encoded) {
  if (encoded.empty()) return entries_.erase(std::string(name)) > 0;
  const auto entry = entries_.find(name);
  if (entry != entries_.end() && entry->second.encoded == encoded) return false;
  Result<NodeRecord> record = decode_record_(name, encoded);
  // An older record is a replay, which a running node overwrites, or else its clock was set back.
  if (record && entry != entries_.end() && record->sequence < entry->second.sequence &&
      now < entry->second.absent_since.value_or(now) + lease_ttl_ / 2) {
    record = make_error("sequence is {}, expected at least {}", record->sequence,
                        entry->second.sequence);
  }
  if (!record) {
    service::log_warning("registration ignored", {{"name", name}, {"error", record.error()}});
    retry_time_ = now + kRegistrationRetryInterval;
    return false;
  }
  if (record->has_exited) return entries_.erase(std::string(name)) > 0;
  const bool has_changed = entry == entries_.end() || entry->second.member != record->member;
  entries_[std::string(name)] = {std::string(encoded), std::move(record->member), record->sequence};
  return has_changed;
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
