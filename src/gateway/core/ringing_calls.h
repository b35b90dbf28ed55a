#pragma once

#include <string_view>
#include <variant>

#include "messaging/expiring_map.h"

namespace sigedge::gateway {

// The phones' INVITEs that have a provisional response but no final one. The core sends that only
// to this gateway, so a drain waits for it. Routing never depends on this state.
class RingingCalls {
 public:
  void record_response(std::string_view branch, std::uint32_t status_code) {
    const std::size_t key = std::hash<std::string_view>()(branch);
    if (status_code >= 200) {
      calls_.erase_entry(key);
      if (finished_calls_.get_size() < kMaxCallCount) finished_calls_.set_value(key, {});
    } else if (calls_.get_size() < kMaxCallCount && finished_calls_.find_value(key) == nullptr) {
      calls_.set_value(key, {});
    }
  }

  void remove_expired(MonotonicTime now) {
    calls_.remove_expired(now);
    finished_calls_.remove_expired(now);
  }
  [[nodiscard]] bool is_empty() const { return calls_.get_size() == 0; }

 private:
  static constexpr std::size_t kMaxCallCount = 1'000'000;
  static constexpr Duration kMinRetentionTime = 3min;  // SIP's timer C.
  // A core's processes can send a provisional response after the final one.
  static constexpr Duration kMaxReorderingDelay = 2s;

  ExpiringMap<std::size_t, std::monostate> calls_{kMinRetentionTime};
  ExpiringMap<std::size_t, std::monostate> finished_calls_{kMaxReorderingDelay};
};

}  // namespace sigedge::gateway
