#pragma once

#include "client/routes/path_output.h"

namespace sigedge::client {

// Chooses a flow's carrier, and checks whether UDP carries full-size datagrams
// (journal/0164-small-path-mtu.md). An outage can end between any two packets, so a flow leaves its
// carrier only if a probe there is lost after another carrier has answered.
class CarrierSelector {
 public:
  explicit CarrierSelector(Carrier carrier) : carrier_(carrier) {}

  void record_network_change();
  void record_round();
  void record_large_message_loss();
  // These four return whether the carrier has changed.
  bool record_mtu_reply();
  bool record_reply(ProxyId proxy_id, Carrier carrier, bool is_silent, bool is_new_network);
  // Call it while the flow is silent, for evidence that congestion had only delayed UDP.
  bool revert_to_udp();
  bool record_timeout(MonotonicTime now);
  // Only the last probe before a change is sent unless `is_idle`.
  void send_due_probe(PathContext& context, bool is_idle);

  [[nodiscard]] Carrier get_carrier() const { return carrier_; }
  [[nodiscard]] bool is_on_udp() const { return carrier_.transport == Transport::kUdp; }
  [[nodiscard]] bool has_fallback() const { return fallback_.has_value(); }
  // Returns the proxy whose reply led to the latest change.
  [[nodiscard]] ProxyId get_fallback_proxy() const { return fallback_proxy_; }

 private:
  bool change_carrier(Carrier carrier);
  void schedule_probe(Priority priority);
  [[nodiscard]] bool suspects_size() const;

  Carrier carrier_;
  std::optional<Carrier> fallback_;
  Priority due_ = Priority::kNone;  // Of the next probe.
  std::uint8_t lost_probe_count_ = 0;
  ProxyId fallback_proxy_{};
  MonotonicTime reply_deadline_ = kNoDeadline;
};

}  // namespace sigedge::client
