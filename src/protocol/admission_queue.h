#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "base/fair_pool.h"
#include "protocol/message_priority.h"

namespace sigedge {

// Holds the work for which a gateway worker has no time yet, in the worker or in a proxy. It serves
// by priority and then by age, and a heavy user's excess last
// (journal/0410-one-admission-queue.md). Not thread-safe.
template <typename T>
class AdmissionQueue {
 public:
  struct Label {
    std::uint64_t key = 0;
    IdentityHash identity{};
    std::optional<MessagePriority> priority;  // Empty for a phone that states none.
    std::size_t size = 0;
  };

  // `byte_limits` applies to each priority.
  explicit AdmissionQueue(ShareLimits byte_limits)
      : levels_(kLevelCount, {FairPool(byte_limits)}) {}
  // A copy would refer to the original's entries.
  AdmissionQueue(AdmissionQueue&&) noexcept = default;
  AdmissionQueue& operator=(AdmissionQueue&&) noexcept = default;

  // Requires that no entry has label.key.
  [[nodiscard]] bool try_push(MonotonicTime now, const Label& label, T value) {
    Level& level = levels_[select_level(now, label)];
    if (!level.bytes.try_acquire(label.identity, label.size)) return false;
    level.entries.push_back({std::move(value), label, now});
    values_by_key_.emplace(label.key, &level.entries.back().value);
    return true;
  }

  // Without `admits_new_work`, it skips new requests and heavy users' excess.
  std::optional<T> pop_next(bool admits_new_work = true) {
    for (Level& level : std::span(levels_).first(admits_new_work ? kLevelCount : kNewRequests)) {
      if (!level.entries.empty()) return pop_oldest(level);
    }
    return std::nullopt;
  }

  std::optional<T> pop_expired(MonotonicTime now, Duration timeout) {
    for (Level& level : levels_) {
      if (level.get_delay(now) > timeout) return pop_oldest(level);
    }
    return std::nullopt;
  }

  // The result is valid until its entry is popped.
  [[nodiscard]] T* find_value(std::uint64_t key) {
    const auto entry = values_by_key_.find(key);
    return entry == values_by_key_.end() ? nullptr : entry->second;
  }

  [[nodiscard]] bool is_empty() const { return values_by_key_.empty(); }
  // Returns the age of the oldest entry, or 0.
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    Duration delay{};
    for (const Level& level : levels_) delay = std::max(delay, level.get_delay(now));
    return delay;
  }

 private:
  // In the order of service.
  enum LevelIndex : std::uint8_t {
    kNormal,
    kUnmarked,
    kNewRequests,
    kNewCalls,
    kExcess,
    kLevelCount
  };

  // They admit a PBX. Both apply to one bucket, so that new requests leave tokens for calls.
  static constexpr RateLimit kMessageLimit{.rate_per_s = 500, .burst = 2000};
  static constexpr RateLimit kNewRequestLimit{.rate_per_s = kMessageLimit.rate_per_s, .burst = 500};
  static constexpr std::size_t kLimiterCount = 4096;

  struct Entry {
    T value;
    Label label;
    MonotonicTime pushed_at;
  };
  struct Level {
    [[nodiscard]] Duration get_delay(MonotonicTime now) const {
      return entries.empty() ? 0s : now - entries.front().pushed_at;
    }

    FairPool bytes;
    std::deque<Entry> entries;
  };

  LevelIndex select_level(MonotonicTime now, const Label& label) {
    limiters_.resize(kLimiterCount);
    RateLimiter& limiter = limiters_[static_cast<std::uint64_t>(label.identity) % kLimiterCount];
    const bool is_new_request = label.priority > MessagePriority::kNormal;
    if (!limiter.try_acquire(now, is_new_request ? kNewRequestLimit : kMessageLimit))
      return kExcess;
    if (!is_new_request) return label.priority ? kNormal : kUnmarked;
    return label.priority == MessagePriority::kNewCall ? kNewCalls : kNewRequests;
  }

  T pop_oldest(Level& level) {
    Entry entry = std::move(level.entries.front());
    level.entries.pop_front();
    level.bytes.release(entry.label.identity, entry.label.size);
    values_by_key_.erase(entry.label.key);
    return std::move(entry.value);
  }

  std::vector<Level> levels_;
  absl::flat_hash_map<std::uint64_t, T*> values_by_key_;
  std::vector<RateLimiter> limiters_;  // Identities that collide share one. Empty until first used.
};

}  // namespace sigedge
