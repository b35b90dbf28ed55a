#pragma once

#include <absl/container/flat_hash_set.h>

#include <string_view>

#include "base/time.h"

namespace sigedge::gateway {

// The phones' INVITEs that have a provisional response but no final one. The core sends that only
// to this gateway, so a drain waits for it. Routing never depends on this state.
class RingingCalls {
 public:
  void record_response(std::string_view branch, std::uint32_t status_code) {
    const std::size_t key = std::hash<std::string_view>()(branch);
    older_calls_.erase(key);
    if (status_code >= 200) {
      newer_calls_.erase(key);
    } else if (newer_calls_.size() < kMaxCallCount) {
      newer_calls_.insert(key);
    }
  }

  // Forgets a call one to two times kMinRetentionTime after its latest response.
  void remove_expired(MonotonicTime now) {
    if (now < next_rotation_at_) return;
    next_rotation_at_ = now + kMinRetentionTime;
    older_calls_ = std::exchange(newer_calls_, {});
  }

  [[nodiscard]] bool is_empty() const { return older_calls_.empty() && newer_calls_.empty(); }

 private:
  static constexpr std::size_t kMaxCallCount = 1'000'000;
  static constexpr Duration kMinRetentionTime = 3min;  // SIP's timer C.

  absl::flat_hash_set<std::size_t> older_calls_;
  absl::flat_hash_set<std::size_t> newer_calls_;
  MonotonicTime next_rotation_at_;
};

}  // namespace sigedge::gateway
