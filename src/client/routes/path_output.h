#pragma once

#include "client/routes/route_table.h"

namespace sigedge::client {

// The control datagrams that a PathModel can decide on. No method may add or remove a route.
class PathOutput {
 public:
  struct Keepalive {
    Carrier carrier;
    TrafficClass traffic_class = TrafficClass::kPathCheck;
    bool is_quiet = false;
  };

  virtual ~PathOutput() = default;

  virtual void send_keepalive(MonotonicTime now, const Route& route,
                              const Keepalive& keepalive) = 0;
  // Asks which proxy has `address`, or else the next configured one.
  virtual void send_discovery(MonotonicTime now, Carrier carrier,
                              std::optional<SocketAddress> address) = 0;
  // A discovery in the other cell. Returns its sequence number.
  virtual std::uint64_t send_cell_probe(MonotonicTime now, const SocketAddress& address,
                                        const Keepalive& keepalive) = 0;
  virtual void send_mtu_probe(const Route& route) = 0;
  virtual void send_close(const Route& route) = 0;
  virtual bool has_both_ip_versions(const Route& route) = 0;
};

// What the parts of a PathModel share during one call of send_due_datagrams().
struct PathContext {
  // Returns whether `time` has come. Otherwise the call is repeated then.
  bool is_due(MonotonicTime time) {
    if (time > now) deadline = std::min(deadline, time);
    return time <= now;
  }
  bool try_spend(Priority priority, int token_count = 1) {
    return is_due(budget.get_spending_time(now, priority, token_count)) &&
           budget.try_spend(now, priority);
  }

  MonotonicTime now;
  RouteTable& routes;
  PacketBudget& budget;
  PathOutput& output;
  Duration round_period;
  MonotonicTime round_deadline;
  bool has_pending_messages;
  bool may_try_tcp;
  MonotonicTime deadline = round_deadline;
};

// The tokens that an attempt to find a path needs: for a SYN, a datagram, and the last probe of the
// current carrier.
inline constexpr int kTokensForAttempt = 3;

}  // namespace sigedge::client
