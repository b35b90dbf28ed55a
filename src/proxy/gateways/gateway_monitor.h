#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "protocol/routing/peer_ranking.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::proxy {

// Measures each gateway with pings, ranks the gateways, and exchanges the result with the other
// proxies. A proxy acts only on the majority's ranking: its own cannot tell a slow gateway from a
// bad link of its own, and a diversion needs both of a phone's proxies. A gateway's workers get the
// pings in turn, so that their number adds no packets, and it is as slow as the slowest.
class GatewayMonitor {
 public:
  using SendMessage = std::function<bool(TrunkId, const TrunkMessage&)>;
  struct State {
    // Since when a ping has been unanswered, and no answer has come. A queue alone is no silence.
    MonotonicTime silent_since = kNoDeadline;
    MonotonicTime avoided_at = MonotonicTime::min();  // When most proxies last demoted it.
    bool is_avoided = false;
    bool is_silent_for_most = false;
  };

  // Has no effect on a known trunk.
  void add_trunk(TrunkId trunk_id, GatewayId gateway_id);
  // Returns 0 for an unknown trunk.
  [[nodiscard]] GatewayId find_gateway(TrunkId trunk_id) const;
  // Returns its gateway, if that has no other trunk.
  std::optional<GatewayId> remove_trunk(TrunkId trunk_id);
  void handle_reply(MonotonicTime now, TrunkId trunk_id, const Ping& reply);
  void handle_report(MonotonicTime now, TrunkId trunk_id, const DemotionReport& report);
  // Of the messages that the gateway worker has read, and not yet sent to the core.
  void set_queue_delay(TrunkId trunk_id, Duration delay);
  // Call it every 50 ms.
  void handle_tick(MonotonicTime now, const SendMessage& send_message);

  [[nodiscard]] bool is_avoided(GatewayId gateway_id) const {
    return get_state(gateway_id).is_avoided;
  }
  [[nodiscard]] State get_state(GatewayId gateway_id) const;
  // Of the fastest gateway at the latest tick, or 0 if there is none.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }

 private:
  struct Trunk {
    TrunkId id = 0;
    // A gateway of release 0.4.0 answers no ping, and is never demoted.
    bool has_answered = false;
    MonotonicTime last_ping_at;
    MonotonicTime unanswered_since = kNoDeadline;
    MonotonicTime answered_at;
    Duration round_trip_time{};
    Duration queue_delay{};
    std::vector<Demotion> reported_demotions;
    std::vector<Demotion> majority_demotions;
  };
  struct Gateway {
    std::vector<Trunk> trunks;  // Not empty.
    std::size_t ping_count = 0;
    MonotonicTime next_ping_at;
    Duration round_trip_time{};  // The latest of any trunk.
    MonotonicTime avoided_at = MonotonicTime::min();
    bool is_avoided = false;
    bool is_silent_for_most = false;
  };

  // Both are null for an unknown trunk.
  std::pair<Gateway*, Trunk*> find_trunk(TrunkId trunk_id);
  [[nodiscard]] Duration measure_round_trip(MonotonicTime now, const Gateway& gateway) const;
  [[nodiscard]] PeerMeasurement measure_gateway(MonotonicTime now, GatewayId id,
                                                const Gateway& gateway) const;
  static void send_ping(MonotonicTime now, Gateway& gateway, const SendMessage& send_message);
  void report_demotions(MonotonicTime now, const SendMessage& send_message);
  void merge_majority_reports(MonotonicTime now);

  std::map<GatewayId, Gateway> gateways_;
  PeerRanking ranking_;
  Duration min_round_trip_{};
  MonotonicTime last_tick_at_;
  MonotonicTime resumed_at_;  // The time before it counts against no gateway.
};

}  // namespace sigedge::proxy
