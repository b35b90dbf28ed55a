#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/peer_ranking.h"
#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// Measures each gateway with pings, and ranks the gateways. Its workers get the pings in turn, so
// that their number adds no packets. A gateway is as slow as its slowest worker.
class GatewayMonitor {
 public:
  using SendPing = std::function<void(TrunkId, const Ping&)>;
  struct State {
    MonotonicTime unanswered_since = kNoDeadline;  // When the oldest unanswered ping was sent.
    MonotonicTime avoided_since = kNoDeadline;     // By most proxies.
  };

  // Has no effect on a known trunk.
  void add_trunk(TrunkId trunk_id, GatewayId gateway_id);
  void remove_trunk(TrunkId trunk_id);
  void handle_reply(MonotonicTime now, TrunkId trunk_id, const Ping& reply);
  // Of the messages that the gateway worker has read, and not yet sent to the core.
  void set_queue_delay(TrunkId trunk_id, Duration delay);
  // Call it every 50 ms.
  void handle_tick(MonotonicTime now, const SendPing& send_ping);

  // A gateway that most proxies have demoted is kSlow, so that they all divert the same messages.
  [[nodiscard]] PeerRank get_rank(GatewayId gateway_id) const;
  [[nodiscard]] State get_state(GatewayId gateway_id) const;

 private:
  struct Trunk {
    TrunkId id = 0;
    // A gateway of release 0.4.0 answers no ping, and is never demoted.
    bool has_answered = false;
    MonotonicTime last_ping_at;
    MonotonicTime unanswered_since = kNoDeadline;
    Duration round_trip_time{};
    Duration queue_delay{};
  };
  struct Gateway {
    std::vector<Trunk> trunks;  // Not empty.
    std::size_t ping_count = 0;
    MonotonicTime next_ping_at;
    Duration round_trip_time{};  // The latest of any trunk.
    bool is_reported_demoted = false;
    MonotonicTime avoided_since = kNoDeadline;
  };

  // Both are null for an unknown trunk.
  std::pair<Gateway*, Trunk*> find_trunk(TrunkId trunk_id);
  [[nodiscard]] PeerMeasurement measure_gateway(MonotonicTime now, GatewayId id,
                                                const Gateway& gateway) const;
  void send_pings(MonotonicTime now, GatewayId id, Gateway& gateway, const SendPing& send_ping);

  std::map<GatewayId, Gateway> gateways_;
  PeerRanking ranking_;
  MonotonicTime last_tick_at_;
  MonotonicTime resumed_at_;  // The time before it counts against no gateway.
};

}  // namespace sigedge::proxy
