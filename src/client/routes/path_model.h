#pragma once

#include <memory>

#include "base/random_source.h"
#include "client/routes/adaptive_interval.h"
#include "client/routes/cell_selector.h"
#include "client/routes/path_carrier.h"
#include "client/routes/path_ranking.h"
#include "client/routes/path_search.h"

namespace sigedge::client {

// Keeps open the routes that the cluster has planned for one flow. A round sends each one
// keepalive, in turn: they ask for a reply and a plan until one has come, and the rest are quiet.
// The record_* methods only record evidence, and send_due_datagrams() decides
// (journal/1000-three-routes.md, journal/1260-repair-and-search.md).
class PathModel {
 public:
  // The reference arguments must outlive the PathModel.
  PathModel(const KeepalivePolicy& policy, IpVersion ip_version, const ClientOptions& options,
            RouteTable& routes, PacketBudget& budget)
      : options_(options),
        routes_(routes),
        budget_(budget),
        interval_(policy.interval),
        carrier_({.ip_version = ip_version}),
        required_count_(policy.has_standby ? 2 : 1) {}

  // Continues with what `previous` has learned about the phone's network.
  void inherit_state(const PathModel& previous);

  // Call it before the first datagram.
  void set_initial_carrier(Carrier carrier) { carrier_ = CarrierSelector(carrier); }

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
  void record_large_message_loss() { carrier_.record_large_message_loss(); }
  void record_network_change(MonotonicTime now, RandomSource& random);
  void record_other_cell(const OtherCellFrame& cell, double phase);
  // The other cell admits the phone first until `deadline`.
  void record_call(MonotonicTime deadline) { call_deadline_ = deadline; }
  // Returns the proxy of the other cell whose route the caller must add and pass to move_to_cell().
  std::optional<CellSelector::Answer> take_cell_move(MonotonicTime now) {
    return cells_ ? cells_->take_move(now, is_cell_down(now)) : std::nullopt;
  }
  void move_to_cell(MonotonicTime now, Route& route, Duration round_trip);

  void send_due_datagrams(MonotonicTime now, bool has_pending_messages, PathOutput& output);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }

  // Returns the request for a plan that a keepalive carries, unless the round has one.
  [[nodiscard]] std::optional<RouteReportFrame> make_report() const;
  // Null unless another cell has the flow's record.
  [[nodiscard]] CellSelector* find_cell_selector() const { return cells_.get(); }
  // Returns whether `route` is the first in another cell, and its plan is still to come.
  [[nodiscard]] bool is_cell_entry(const Route& route) const {
    return cell_entry_id_ != ProxyId{} && route.entry.proxy_id == cell_entry_id_ &&
           route.path.timeout_count == 0;
  }
  [[nodiscard]] MonotonicTime get_call_deadline() const { return call_deadline_; }
  PathSearch& get_search() { return search_; }
  [[nodiscard]] const PathSearch& get_search() const { return search_; }
  [[nodiscard]] PeerRoutes get_message_routes() const {
    return select_message_routes(routes_, required_count_ > 1, search_.is_silent(),
                                 get_carrier().transport);
  }
  [[nodiscard]] const AdaptiveInterval& get_interval() const { return interval_; }
  [[nodiscard]] KeepalivePolicy get_policy() const {
    return {interval_.get_max_interval(), required_count_ > 1};
  }
  [[nodiscard]] Carrier get_carrier() const { return carrier_.get_carrier(); }
  [[nodiscard]] std::size_t count_answering_paths() const {
    return std::ranges::count_if(routes_, &Path::is_answering, &Route::path);
  }
  [[nodiscard]] MonotonicTime get_silence_deadline() const {
    return std::max(overloaded_until_, search_.get_silence_deadline(options_.silence_timeout));
  }
  [[nodiscard]] bool has_connected() const { return has_connected_; }

 private:
  // Returns false if `route` is in the cell that the flow has left, unless its own is silent.
  bool accept_evidence(Route& route);
  bool record_reply(MonotonicTime now, Route& route, Carrier carrier);
  void record_challenge(MonotonicTime now, Route& route, const PathChallengeFrame& challenge);
  // Returns whether no datagram has had `epoch` before. Only then does it add to the budget.
  bool record_epoch(MonotonicTime now, const Epoch& epoch);
  void record_timeouts(MonotonicTime now);
  void revalidate_paths(Route* first_route = nullptr);
  [[nodiscard]] std::size_t count_working_routes() const;
  [[nodiscard]] std::size_t count_intact_routes() const;
  [[nodiscard]] bool lacks_core() const;
  [[nodiscard]] bool is_cell_down(MonotonicTime now) const;
  // Returns whether no keepalive awaits a reply or its turn in the round.
  [[nodiscard]] bool is_idle() const;

  void start_round(MonotonicTime now);
  void repair_routes(PathContext& context);
  void close_other_cell_route(PathContext& context, Route& route);
  void serve_route(PathContext& context, Route& route);
  [[nodiscard]] Duration get_round_period() const {
    return timing::compute_round_period(interval_.get_interval());
  }

  const ClientOptions& options_;
  RouteTable& routes_;
  PacketBudget& budget_;
  AdaptiveInterval interval_;
  CarrierSelector carrier_;
  PathSearch search_;
  std::unique_ptr<CellSelector> cells_;
  ProxyId cell_entry_id_{};
  std::vector<Epoch> known_epochs_;
  // The phone opens this many routes without waiting for a plan.
  std::uint8_t required_count_;
  std::uint8_t planned_count_ = required_count_;
  bool needs_plan_ = true;
  ProxyId planless_proxy_id_{};  // The latest that was asked for a plan, and sent none.
  // From the latest plan.
  bool has_capacity_ = true;
  bool has_reply_capacity_ = true;
  bool has_connected_ = false;

  MonotonicTime validated_at_;      // Of the latest reply to a keepalive or an MTU probe.
  MonotonicTime overloaded_until_;  // A proxy's load explains any silence until then.
  // When the latest datagram arrived, or kNoDeadline after a timeout or a network change.
  MonotonicTime idle_since_ = kNoDeadline;
  MonotonicTime call_deadline_;
  MonotonicTime cell_entry_deadline_;
  MonotonicTime round_deadline_ = kNoDeadline;
  MonotonicTime next_deadline_ = kNoDeadline;
};

}  // namespace sigedge::client
