// Which work an overloaded worker admits. OverloadController decides the fractions.
#pragma once

#include <array>
#include <cmath>
#include <cstdint>
#include <vector>

#include "base/fair_pool.h"
#include "protocol/message_id.h"
#include "protocol/message_priority.h"
#include "protocol/timing.h"

namespace sigedge {

// The later a class, the sooner it is refused. The first three are those of MessagePriority.
enum class WorkClass : std::uint8_t {
  kEstablished,
  kNewRequest,
  kNewCall,
  kExcess,  // Beyond what a PBX sends, whatever its priority.
};

// An OverloadController's decision. Any node can apply it, so work is refused where that is
// cheapest. On a trunk, it goes in both directions.
struct AdmissionLevel {
  static constexpr std::uint8_t kType = 0x1c;
  static constexpr std::uint16_t kAll = UINT16_MAX;

  // Nodes that compute the same `hash` for a message agree on it, and refuse it only once.
  [[nodiscard]] bool admits(WorkClass work_class, std::uint16_t hash) const {
    return hash % kAll < get_fraction(work_class);
  }
  [[nodiscard]] std::uint16_t get_fraction(WorkClass work_class) const {
    return fractions[static_cast<std::size_t>(work_class)];
  }
  void set_fraction(WorkClass work_class, std::uint16_t fraction) {
    fractions[static_cast<std::size_t>(work_class)] = fraction;
  }
  [[nodiscard]] bool admits_all() const { return fractions == AdmissionLevel{}.fractions; }

  friend bool operator==(const AdmissionLevel&, const AdmissionLevel&) = default;

  // The admitted part of each WorkClass, in units of 1 / kAll.
  std::array<std::uint16_t, 4> fractions{kAll, kAll, kAll, kAll};
  Duration queue_delay{};  // That a new request must expect. 0 without a backlog.
};

// The AdmissionLevel of a trunk's peer, which expires.
class ReceivedAdmission {
 public:
  void set_level(MonotonicTime now, const AdmissionLevel& level) {
    level_ = level;
    expires_at_ = now + timing::kAdmissionLifetime + level.queue_delay;
  }
  [[nodiscard]] AdmissionLevel get_level(MonotonicTime now) const {
    return now < expires_at_ ? level_ : AdmissionLevel{};
  }

 private:
  AdmissionLevel level_;
  MonotonicTime expires_at_;
};

// The same for all fragments and copies of a message, in its sender and in every node.
inline std::uint16_t compute_admission_hash(const MessageId& id) {
  constexpr std::uint64_t kOddMultiplier = 0x9e37'79b9'7f4a'7c15;
  return ((id.sender_instance + id.number) * kOddMultiplier >> 48) % AdmissionLevel::kAll;
}

// One byte holds the square root of a fraction, rounded up, so small ones keep their precision.
inline std::uint8_t compress_fraction(std::uint16_t fraction) {
  return static_cast<std::uint8_t>(
      std::ceil(UINT8_MAX * std::sqrt(1.0 * fraction / AdmissionLevel::kAll)));
}
constexpr std::uint16_t expand_fraction(std::uint8_t root) {
  return std::uint32_t{AdmissionLevel::kAll} * root * root / (UINT8_MAX * UINT8_MAX);
}

// Separates heavy users' excess from other work. Not thread-safe.
class WorkClassifier {
 public:
  // Counts the message against `identity`. Call it only while there is a backlog.
  WorkClass classify_message(MonotonicTime now, IdentityHash identity, MessagePriority priority) {
    limiters_.resize(2 * kRowSize);
    const RateLimit limit = priority == MessagePriority::kNormal ? kMessageLimit : kNewRequestLimit;
    const auto hash = static_cast<std::uint64_t>(identity);
    const bool has_first = limiters_[hash % kRowSize].try_acquire(now, limit);
    const bool has_second = limiters_[kRowSize + (hash >> 32) % kRowSize].try_acquire(now, limit);
    return has_first || has_second ? static_cast<WorkClass>(priority) : WorkClass::kExcess;
  }

 private:
  // They admit a PBX. Both apply to one bucket, so that new requests leave tokens for calls.
  static constexpr RateLimit kMessageLimit{.rate_per_s = 500, .burst = 2000};
  static constexpr RateLimit kNewRequestLimit{.rate_per_s = kMessageLimit.rate_per_s, .burst = 500};
  static constexpr std::size_t kRowSize = 4096;

  // A count-min sketch with two rows, so only one identity in 16 million shares both limiters of a
  // heavy user. Empty until first used.
  std::vector<RateLimiter> limiters_;
};

}  // namespace sigedge
