#include "sip/transaction/transaction_timers.h"

#include <algorithm>

namespace sigedge::sip {
namespace {

constexpr std::size_t kMaxTimedByteCount = std::size_t{32} << 20;

}  // namespace

bool TransactionTimers::start_timers(MonotonicTime now, const TransactionKey& key,
                                     std::string_view message, const Schedule& schedule) {
  if (entries_.contains(key)) return true;
  if (stored_byte_count_ + message.size() > kMaxTimedByteCount) return false;
  stored_byte_count_ += message.size();
  Entry& entry = entries_[key] = {copy_bytes(to_byte_view(message)), schedule, now};
  update_deadline(now, key, entry);
  return true;
}

void TransactionTimers::extend_timers(const TransactionKey& key, Duration timeout) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  entry->second.interval = kTimerT2;
  entry->second.schedule.timeout = timeout;
}

void TransactionTimers::restart_timeout(MonotonicTime now, const TransactionKey& key,
                                        Duration timeout) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  entry->second.started_at = now;
  entry->second.schedule.retransmits = false;
  entry->second.retransmits_once = false;
  entry->second.schedule.timeout = timeout;
  update_deadline(now, key, entry->second);
}

void TransactionTimers::request_retransmission(MonotonicTime now, const TransactionKey& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end() || entry->second.retransmits_once) return;
  entry->second.retransmits_once = true;
  entry->second.interval = kTimerT1;
  update_deadline(now, key, entry->second);
}

void TransactionTimers::stop_timers(const TransactionKey& key) {
  const auto entry = entries_.find(key);
  if (entry == entries_.end()) return;
  stored_byte_count_ -= entry->second.message.size();
  deadlines_.erase({entry->second.deadline, key});
  entries_.erase(entry);
}

std::optional<TransactionTimers::Expiration> TransactionTimers::take_expiration(MonotonicTime now) {
  while (get_next_deadline() <= now) {
    const TransactionKey key = deadlines_.begin()->second;
    Entry& entry = entries_.at(key);
    Expiration expiration{key, entry.schedule.destination,
                          now >= entry.started_at + entry.schedule.timeout, entry.message};
    if (expiration.is_timeout) {
      stop_timers(key);
      return expiration;
    }
    const bool was_requested = std::exchange(entry.retransmits_once, false);
    update_deadline(now, key, entry);
    if (entry.schedule.retransmits || was_requested) return expiration;
  }
  return std::nullopt;
}

void TransactionTimers::update_deadline(MonotonicTime now, const TransactionKey& key,
                                        Entry& entry) {
  deadlines_.erase({entry.deadline, key});
  entry.deadline = entry.started_at + entry.schedule.timeout;
  if (entry.schedule.retransmits || entry.retransmits_once) {
    entry.deadline = std::min(entry.deadline, now + entry.interval);
  }
  entry.interval = std::min(2 * entry.interval, entry.schedule.max_interval);
  deadlines_.emplace(entry.deadline, key);
}

}  // namespace sigedge::sip
