#pragma once

#include "protocol/link_controller.h"

namespace sigedge::proxy {

// Derives the admitted fraction of new requests from the queue of a proxy's own link. That queue
// has no burst allowance: once it exceeds the phones' timeouts, their retransmissions alone can
// fill the link, and no refusal reaches them in time. A link that keepalives fill is left to the
// CapacityController (journal/1720-a-proxys-own-link.md). It performs no I/O and reads no clock.
class LinkAdmission {
 public:
  void count_keepalive() { ++keepalive_count_; }
  // Of either direction. Retransmissions from phones do not count.
  void count_fragment() { ++fragment_count_; }

  // `round_trip` is that of the fastest gateway, and `keepalive_delay` that of a
  // KeepaliveDelayMeter. Only the link delays both, and the first up to twice.
  void update_fraction(MonotonicTime now, Duration round_trip, Duration keepalive_delay);

  [[nodiscard]] double get_fraction() const { return controller_.get_fraction(); }
  // Returns what the link adds to a request and its reply, or 0 while it admits all.
  [[nodiscard]] Duration get_delay() const { return get_fraction() < 1 ? delay_ : 0s; }

 private:
  LinkController controller_{/*max_allowance=*/0s, /*halving_delay=*/100ms};
  MonotonicTime updated_at_;
  Duration delay_{};
  // Both decay exponentially.
  double keepalive_count_ = 0;
  double fragment_count_ = 0;
};

}  // namespace sigedge::proxy
