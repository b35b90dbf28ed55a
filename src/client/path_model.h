#pragma once

#include "base/random_source.h"
#include "client/adaptive_interval.h"
#include "client/path_ranking.h"
#include "client/path_search.h"

namespace sigedge::client {

// Keeps open the routes that the cluster has planned for one flow. A round sends each one
// keepalive, in turn: they ask for a reply and a plan until one has come, and the rest are quiet.
// The record_* methods only record evidence, and send_due_datagrams() decides
// (journal/1000-three-routes.md).
class PathModel {
 public:
  // The reference arguments must outlive the PathModel.
  PathModel(const KeepalivePolicy& policy, IpVersion ip_version, const ClientOptions& options,
            RouteTable& routes, PacketBudget& budget)
      : options_(options),
        routes_(routes),
        budget_(budget),
        interval_(policy.interval),
        carrier_{.ip_version = ip_version},
        required_count_(policy.has_standby ? 2 : 1) {}

  // Continues with what `previous` has learned about the phone's network.
  void inherit_state(const PathModel& previous);

  // Call it before the first datagram.
  void set_initial_carrier(Carrier carrier) { carrier_ = carrier; }

  // `frames` are those of an accepted datagram from `route`. Returns whether to follow its plan.
  bool record_datagram(MonotonicTime now, Route& route, Carrier carrier, const FrameList& frames);
  // Call it after the route list beside `plan`. Without a plan, the count stays the same. `offer`
  // is that of the sender.
  void record_plan(const RoutePlanFrame* plan, const std::optional<GatewayOfferFrame>& offer);
  void record_resync(MonotonicTime now, Route& route, Carrier carrier, bool is_new_epoch);
  // A proxy has a new address, so others may have too.
  void record_move(Route& moved);
  // An authentic datagram that may be a replay needs a fresh one to echo (I6). `sender` is null if
  // it is unknown.
  void record_prompt(MonotonicTime now, Route* sender, const Epoch& epoch);
  void record_fragment_sent(MonotonicTime now, Route& route);
  // A message was lost, possibly because of its size.
  void record_large_message_loss();
  void record_network_change(MonotonicTime now, RandomSource& random);

  void send_due_datagrams(MonotonicTime now, bool has_pending_messages, PathOutput& output);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }

  PathSearch& get_search() { return search_; }
  [[nodiscard]] const PathSearch& get_search() const { return search_; }
  [[nodiscard]] PeerRoutes get_message_routes() const {
    return select_message_routes(routes_, required_count_ > 1, search_.is_silent(),
                                 carrier_.transport);
  }
  [[nodiscard]] const AdaptiveInterval& get_interval() const { return interval_; }
  [[nodiscard]] KeepalivePolicy get_policy() const {
    return {interval_.get_max_interval(), required_count_ > 1};
  }
  [[nodiscard]] Carrier get_carrier() const { return carrier_; }
  [[nodiscard]] std::size_t count_answering_paths() const;
  [[nodiscard]] bool has_connected() const { return has_connected_; }

 private:
  bool record_reply(MonotonicTime now, Route& route, Carrier carrier, bool may_change_carrier);
  void record_challenge(MonotonicTime now, Route& route, const PathChallengeFrame& challenge);
  // Returns whether no datagram has had `epoch` before. Only then does it add to the budget.
  bool record_epoch(MonotonicTime now, const Epoch& epoch);
  void record_timeouts(MonotonicTime now);
  void change_carrier(Carrier carrier);
  void revalidate_paths();
  [[nodiscard]] bool is_trusted(const Route& route) const;
  [[nodiscard]] std::size_t count_working_routes() const;

  void start_round(MonotonicTime now);
  void open_required_routes(MonotonicTime now);
  void serve_route(MonotonicTime now, Route& route, PathOutput& output);
  void check_size(MonotonicTime now, PathOutput& output);
  void send_probe(MonotonicTime now, Route& route, Carrier carrier, TrafficClass traffic_class,
                  PathOutput& output);
  [[nodiscard]] RouteReportFrame make_report() const;
  // If the budget cannot pay yet, arms the timer for when it can.
  bool try_spend(MonotonicTime now, Priority priority);
  [[nodiscard]] Duration get_round_period() const {
    return timing::compute_round_period(interval_.get_interval());
  }

  const ClientOptions& options_;
  RouteTable& routes_;
  PacketBudget& budget_;
  AdaptiveInterval interval_;
  PathSearch search_;
  std::vector<Epoch> known_epochs_;
  Carrier carrier_;
  // The phone opens this many routes without waiting for a plan.
  std::uint8_t required_count_;
  std::uint8_t planned_count_ = required_count_;
  bool needs_plan_ = true;
  bool has_connected_ = false;

  // Of the check whether UDP carries full-size datagrams (journal/0164-small-path-mtu.md).
  Priority size_check_ = Priority::kNone;
  std::uint8_t lost_probe_count_ = 0;
  MonotonicTime size_deadline_ = kNoDeadline;

  MonotonicTime validated_at_;  // Of the latest keepalive reply on a validated path.
  // When the latest datagram arrived, or kNoDeadline after a timeout or a network change.
  MonotonicTime idle_since_ = kNoDeadline;
  MonotonicTime round_deadline_ = kNoDeadline;
  MonotonicTime next_deadline_ = kNoDeadline;
};

}  // namespace sigedge::client
