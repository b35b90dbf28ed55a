#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "protocol/routing/route_planner.h"
#include "protocol/wire/drop_reason.h"
#include "protocol/wire/trunk_writer.h"
#include "proxy/gateways/diversion_policy.h"
#include "proxy/gateways/gateway_fences.h"
#include "proxy/gateways/gateway_selector.h"
#include "proxy/overload/uplink_admission.h"

namespace sigedge::proxy {

// What became of a fragment, and what its phone must be told.
struct FragmentOutcome {
  FlowId flow_id;
  std::optional<DropReason> drop_reason;
  std::optional<RefusalFrame> refusal;
};
using FragmentCallback = std::function<void(const FragmentOutcome&)>;

// A worker's trunks: their heartbeats, and what is sent on which of them.
class GatewayTrunks {
 public:
  // `on_fragment_outcome` is called once for each fragment, and must not call this object.
  GatewayTrunks(TrunkOutput& output, FragmentCallback on_fragment_outcome)
      : output_(output), on_fragment_outcome_(std::move(on_fragment_outcome)) {}

  // own_status.zone, here and in handle_tick(), must outlive this object.
  void add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status);
  // Handles the messages that concern only the trunks. Returns any other, and also each status, for
  // the caller to handle. The result refers to `bytes`.
  std::optional<TrunkMessage> receive_message(MonotonicTime now, TrunkId trunk_id, ByteView bytes);
  void update_status(MonotonicTime now, TrunkId trunk_id, const GatewayStatus& status);
  void set_admission_level(MonotonicTime now, TrunkId trunk_id, const AdmissionLevel& level);
  void handle_ping_reply(MonotonicTime now, TrunkId trunk_id, const Ping& reply) {
    monitor_.handle_reply(now, trunk_id, reply);
  }
  void handle_demotion_report(MonotonicTime now, TrunkId trunk_id, const DemotionReport& report);
  void remove_trunk(TrunkId trunk_id);
  void close_trunk(TrunkId trunk_id);
  // The worker must have left its epoch.
  void close_all_trunks();

  // Sends the heartbeats that are due, and closes silent trunks.
  void handle_tick(MonotonicTime now, const ProxyStatus& own_status);
  // While all trunks miss heartbeats, lacking some is no sign of a partition.
  void set_link_unreliable(bool is_unreliable) { is_link_unreliable_ = is_unreliable; }
  void set_expected_count(std::size_t expected_count) { expected_count_ = expected_count; }
  void set_route_planner(const std::shared_ptr<const RoutePlanner>& planner);

  // Returns false if the message was dropped. A phone's frame counts against its identity's share
  // of the trunk's queue.
  bool send_message(TrunkId trunk_id, const TrunkMessage& message);
  void broadcast_message(const TrunkMessage& message) {
    for (Trunk& trunk : trunks_) trunk.writer.send_message(message);
  }
  // relayed.frame is the encoded `fragment`. `name` is null if the datagram has none. Returns
  // whether the phone needs an offer, because it has named another gateway than the first.
  bool relay_fragment(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                      const FragmentFrame& fragment, const GatewayNameFrame* name);
  // Relays the fragment once more, to the gateway that is now selected for it.
  void handle_returned_frame(MonotonicTime now, TrunkId trunk_id, const ReturnedFrame& returned);
  // Passes on a fragment for a core node that its gateway cannot reach.
  void forward_frame(const DetouredFrame& detoured);

  [[nodiscard]] GatewayOfferFrame make_offer(const EndpointId& endpoint) const;
  // Returns an empty name if the gateway is unknown, or if all gateways are in one zone.
  [[nodiscard]] std::string_view find_zone(GatewayId gateway_id) const {
    return selector_.find_zone(gateway_id);
  }
  [[nodiscard]] std::optional<TrunkId> find_sender_trunk(std::uint64_t sender_instance) const {
    return selector_.find_sender_trunk(sender_instance);
  }
  [[nodiscard]] std::optional<TrunkId> find_gateway_trunk(const EndpointId& endpoint,
                                                          GatewayId gateway_id) const {
    return selector_.find_gateway_trunk(endpoint, gateway_id);
  }

  // Returns whether make_offer() is that of a minority, and is faster.
  [[nodiscard]] bool is_minority(const EndpointId& endpoint) const {
    return count_live_trunks() < expected_count_ && make_offer(endpoint).is_minority;
  }
  [[nodiscard]] Duration get_min_round_trip() const { return monitor_.get_min_round_trip(); }
  [[nodiscard]] bool has_trunk(TrunkId trunk_id) const;
  // A trunk is live once it has a status.
  [[nodiscard]] std::size_t count_live_trunks() const { return selector_.get_trunk_count(); }
  // Returns whether there are enough live trunks to relay fragments.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] bool reaches_core() const { return selector_.reaches_core(); }
  // Returns whether another cell may share the core, and not have noticed its return yet.
  [[nodiscard]] bool is_core_settling(MonotonicTime now) const { return now < core_settles_at_; }
  [[nodiscard]] bool is_serving_endpoint(const EndpointId& endpoint) const {
    return is_serving_ && selector_.has_gateway(endpoint);
  }

 private:
  struct Trunk {
    TrunkId id = 0;
    TrunkWriter writer;
    MonotonicTime last_heard_at;
    MonotonicTime next_heartbeat_at;
    MonotonicTime last_received_at = last_heard_at;  // Of any message, not only of a status.
    UplinkAdmission admission;
    std::vector<Detour> reported_detours;
  };

  // A retransmission for which should_hold_retransmission() is true.
  struct HeldFragment {
    FlowId flow_id;
    MonotonicTime arrived_at;
    GatewayId gateway_id{};
    Bytes encoding;  // Of a RelayedFrame with a ReturnRequest.
  };

  Trunk* find_trunk(TrunkId trunk_id);
  // Returns the deadline of a message that is submitted now.
  [[nodiscard]] ClusterTime compute_new_deadline() const;
  // `returned_by` is 0 unless a gateway has returned the fragment.
  [[nodiscard]] FragmentRoute select_route(MonotonicTime now, const GatewayNameFrame& name,
                                           GatewayId returned_by,
                                           std::span<const GatewayChoice> choices) const;
  // Relays a fragment that has been returned or held. Requires relayed.return_request.
  void relay_again(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                   GatewayId returned_by);
  void release_held_fragments(MonotonicTime now);
  // `flow_id` is that of the FragmentOutcome.
  void send_fragment(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                     const FragmentFrame& fragment, const GatewayNameFrame& name,
                     const FragmentRoute& route);
  void set_own_status(const ProxyStatus& own_status);
  void update_serving(MonotonicTime now);
  void report_detours();

  TrunkOutput& output_;
  FragmentCallback on_fragment_outcome_;
  std::vector<Trunk> trunks_;
  GatewayMonitor monitor_;
  GatewaySelector selector_;
  GatewayFences fences_;
  std::vector<HeldFragment> held_fragments_;
  std::shared_ptr<const RoutePlanner> planner_;
  ProxyStatus own_status_;  // As of the latest tick.
  std::size_t expected_count_ = 0;
  MonotonicTime serving_deadline_ = kNoDeadline;
  MonotonicTime core_settles_at_;
  bool is_serving_ = false;
  bool is_link_unreliable_ = false;
  bool needs_detour_report_ = false;
};

}  // namespace sigedge::proxy
