#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <list>
#include <optional>
#include <utility>

#include "base/fair_pool.h"
#include "protocol/timing.h"

namespace sigedge {

// Holds the work for which a gateway worker has no time yet, and decides what expires
// (journal/0410-one-admission-queue.md). Identities take turns, so a heavy user's excess expires
// first. Its timeout is long at first, so that a burst loses nothing, and falls while a backlog
// lasts, so that an overload is refused promptly. Not thread-safe.
template <typename T>
class AdmissionQueue {
 public:
  explicit AdmissionQueue(ShareLimits byte_limits) : bytes_(byte_limits) {}
  // A copy would refer to the original's entries.
  AdmissionQueue(AdmissionQueue&&) noexcept = default;
  AdmissionQueue& operator=(AdmissionQueue&&) noexcept = default;

  // Requires size > 0, and that no entry has `key`. Moves from `value` only on success.
  [[nodiscard]] bool try_push(MonotonicTime now, IdentityHash identity, std::uint64_t key,
                              std::size_t size, T&& value) {
    if (!bytes_.try_acquire(identity, size)) return false;
    update_timeout(now);
    const auto entry = entries_.insert(entries_.end(), {std::move(value), key, size, now});
    values_by_key_.emplace(key, &entry->value);
    const auto [turn, is_new] = turns_by_identity_.try_emplace(identity);
    if (is_new) turn->second = turns_.insert(turns_.end(), {identity, entry, entry});
    std::exchange(turn->second->last_entry, entry)->next_of_identity = entry;
    entry->turn = turn->second;
    return true;
  }

  // Requires !is_empty().
  T pop_next() {
    const auto turn = turns_.begin();
    if (++turn->popped_count % kEntriesPerTurn == 0) turns_.splice(turns_.end(), turns_, turn);
    return remove_first_entry(turn);
  }

  // Call it at least every 50 ms while there are entries.
  std::optional<T> pop_expired(MonotonicTime now) {
    if (is_empty()) return std::nullopt;
    update_timeout(now);
    if (get_delay(now) <= timeout_) return std::nullopt;
    return remove_first_entry(entries_.front().turn);
  }

  // The result is valid until its entry is popped.
  [[nodiscard]] T* find_value(std::uint64_t key) {
    const auto entry = values_by_key_.find(key);
    return entry == values_by_key_.end() ? nullptr : entry->second;
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] bool has_backlog(MonotonicTime now) const {
    return get_delay(now) > kMinTimeout / 2;
  }

 private:
  // Less than a phone waits beyond its round trip, so that an overload causes no retransmissions.
  static constexpr Duration kMinTimeout = 50ms;
  // Shorter delays also occur below a worker's capacity.
  static constexpr Duration kToleratedDelay = 500ms;
  static constexpr Duration kMaxDelay = timing::kMaxTakeoverDelay - 250ms;
  // A sudden fall would stall the thread with the refusals of a whole backlog.
  static constexpr int kTimeoutFallRate = 2;
  static constexpr Duration kMaxTimeout =
      kMaxDelay + kTimeoutFallRate * (kMaxDelay - kToleratedDelay);
  // Keeps the fragments of a typical message together.
  static constexpr std::size_t kEntriesPerTurn = 4;

  struct Entry;
  struct Turn {
    IdentityHash identity;
    typename std::list<Entry>::iterator first_entry;
    typename std::list<Entry>::iterator last_entry;
    std::size_t popped_count = 0;
  };
  using TurnIterator = typename std::list<Turn>::iterator;
  struct Entry {
    T value;
    std::uint64_t key;
    std::size_t size;
    MonotonicTime pushed_at;
    TurnIterator turn;
    typename std::list<Entry>::iterator next_of_identity;  // Unused in its last entry.
  };

  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return is_empty() ? 0s : now - entries_.front().pushed_at;
  }

  // A short timeout hides the delay, so only an empty queue shows that the overload has ended.
  void update_timeout(MonotonicTime now) {
    const Duration elapsed = now - std::exchange(updated_at_, now);
    if (is_empty()) timeout_ = std::max(timeout_, 2 * kToleratedDelay);
    const bool is_overloaded = get_delay(now) > kToleratedDelay || timeout_ < 2 * kToleratedDelay;
    timeout_ = std::clamp(timeout_ + (is_overloaded ? -kTimeoutFallRate * elapsed : elapsed),
                          kMinTimeout, kMaxTimeout);
  }

  T remove_first_entry(TurnIterator turn) {
    const auto entry = std::exchange(turn->first_entry, turn->first_entry->next_of_identity);
    bytes_.release(turn->identity, entry->size);
    values_by_key_.erase(entry->key);
    if (entry == turn->last_entry) {
      turns_by_identity_.erase(turn->identity);
      turns_.erase(turn);
    }
    T value = std::move(entry->value);
    entries_.erase(entry);
    return value;
  }

  FairPool bytes_;
  std::list<Entry> entries_;  // Oldest first.
  std::list<Turn> turns_;     // One for each identity with entries, in the order of service.
  absl::flat_hash_map<IdentityHash, TurnIterator> turns_by_identity_;
  absl::flat_hash_map<std::uint64_t, T*> values_by_key_;
  Duration timeout_ = kMaxTimeout;
  MonotonicTime updated_at_;
};

}  // namespace sigedge
