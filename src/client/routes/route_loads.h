#pragma once

#include <algorithm>
#include <vector>

#include "protocol/timing.h"
#include "protocol/wire/frames.h"

namespace sigedge::client {

// The latest OverloadFrame of each route. A phone hears mostly from one route, so the others'
// frames apply while any route renews its own (journal/1220-overload-of-a-proxy.md).
class RouteLoads {
 public:
  // `frame` is null if the proxy's datagram had none.
  void record_datagram(MonotonicTime now, ProxyId proxy_id, const OverloadFrame* frame) {
    std::erase_if(entries_, [&](const Entry& entry) {
      return entry.proxy_id == proxy_id || entry.expires_at <= now;
    });
    if (frame == nullptr) return;
    entries_.push_back({proxy_id, *frame, now + kEntryLifetime});
    levels_expire_at_ = now + timing::kPhoneAdmissionLifetime;
  }

  // A timeout confirms an old level, because the proxy's kernel drops what exceeds it.
  [[nodiscard]] AdmissionLevel get_level(MonotonicTime now, ProxyId proxy_id,
                                         bool has_timed_out) const {
    const OverloadFrame* frame = find_frame(now, proxy_id);
    if (frame == nullptr) return {};
    if (now < levels_expire_at_) return frame->level;
    AdmissionLevel level = has_timed_out ? frame->level : AdmissionLevel{};
    level.queue_delay = std::min(frame->level.queue_delay, kMaxStandingDelay);
    return level;
  }
  [[nodiscard]] bool is_busy(MonotonicTime now, ProxyId proxy_id) const {
    const OverloadFrame* frame = find_frame(now, proxy_id);
    return frame != nullptr && frame->is_busy;
  }

 private:
  static constexpr Duration kEntryLifetime = 10s;
  // A longer queue is that of a burst, which has passed by the time that its level expires.
  static constexpr Duration kMaxStandingDelay = 250ms;

  struct Entry {
    ProxyId proxy_id{};
    OverloadFrame frame;
    MonotonicTime expires_at;
  };

  [[nodiscard]] const OverloadFrame* find_frame(MonotonicTime now, ProxyId proxy_id) const {
    const auto entry = std::ranges::find(entries_, proxy_id, &Entry::proxy_id);
    return entry != entries_.end() && now < entry->expires_at ? &entry->frame : nullptr;
  }

  std::vector<Entry> entries_;
  MonotonicTime levels_expire_at_;
};

}  // namespace sigedge::client
