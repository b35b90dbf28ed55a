#include "proxy/gateways/gateway_trunks.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"

namespace sigedge::proxy {
namespace {

// The gateways of all cells find a core that has returned within this time.
constexpr Duration kCoreSettlingTime = 3s;
// How long after its first trunk a worker waits for the others. Serving earlier would send copies
// of a message to another gateway than the other proxies do.
constexpr Duration kTrunkSettlingTime = 1s;
// What a worker gets while a gateway is silent at 20,000 messages/s. Others do not wait.
constexpr std::size_t kMaxHeldFragmentCount = 8192;
// For a datagram without one: a single copy, which any gateway may deliver.
constexpr GatewayNameFrame kDefaultName{.diversion_quorum = 1, .is_retransmission = true};

}  // namespace

void GatewayTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status) {
  set_own_status(own_status);
  trunks_.push_back({trunk_id, TrunkWriter(output_, trunk_id), now, now + kTrunkHeartbeatInterval});
  trunks_.back().writer.send_message(own_status_);
}

std::optional<TrunkMessage> GatewayTrunks::receive_message(MonotonicTime now, TrunkId trunk_id,
                                                           ByteView bytes) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return std::nullopt;
  trunk->last_received_at = now;
  std::optional<TrunkMessage> message = decode_trunk_message(bytes);
  if (!message) {
    close_trunk(trunk_id);
    return std::nullopt;
  }
  bool is_for_caller = false;
  std::visit(
      Overloaded{
          [&](const GatewayStatus& status) {
            update_status(now, trunk_id, status);
            is_for_caller = true;
          },
          [&](const DetouredFrame& detoured) { forward_frame(detoured); },
          [&](const AdmissionLevel& level) { set_admission_level(now, trunk_id, level); },
          [&](const Ping& reply) { handle_ping_reply(now, trunk_id, reply); },
          [&](const DemotionReport& report) { handle_demotion_report(now, trunk_id, report); },
          [&](const ReturnedFrame& returned) { handle_returned_frame(now, trunk_id, returned); },
          [](const UnknownTrunkMessage& /*unknown*/) {},
          [&](const auto& /*other*/) { is_for_caller = true; }},
      *message);
  if (!is_for_caller) message.reset();
  return message;
}

void GatewayTrunks::update_status(MonotonicTime now, TrunkId trunk_id,
                                  const GatewayStatus& status) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return;
  trunk->last_heard_at = trunk->last_received_at = now;
  const GatewayId gateway_id = make_gateway_id(status.worker.process_id);
  monitor_.add_trunk(trunk_id, gateway_id);
  fences_.record_return(gateway_id);
  needs_detour_report_ |= selector_.update_status(trunk_id, status);
  selector_.update_avoidance(monitor_);
  update_serving(now);
}

void GatewayTrunks::set_admission_level(MonotonicTime now, TrunkId trunk_id,
                                        const AdmissionLevel& level) {
  if (Trunk* trunk = find_trunk(trunk_id)) trunk->admission.set_level(now, level);
}

void GatewayTrunks::handle_demotion_report(MonotonicTime now, TrunkId trunk_id,
                                           const DemotionReport& report) {
  monitor_.handle_report(now, trunk_id, report);
  selector_.update_avoidance(monitor_);
}

void GatewayTrunks::remove_trunk(TrunkId trunk_id) {
  std::erase_if(trunks_, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
  if (const std::optional<GatewayId> lost_id = monitor_.remove_trunk(trunk_id)) {
    fences_.record_loss(*lost_id, compute_new_deadline());
  }
  selector_.remove_trunk(trunk_id);
  selector_.update_avoidance(monitor_);
  needs_detour_report_ = true;
  if (count_live_trunks() != 0) return;
  fences_.discard_losses();
  is_serving_ = false;
  serving_deadline_ = kNoDeadline;
}

void GatewayTrunks::close_trunk(TrunkId trunk_id) {
  remove_trunk(trunk_id);
  output_.close_trunk(trunk_id);
}

void GatewayTrunks::close_all_trunks() {
  held_fragments_.clear();
  for (const Trunk& trunk : std::exchange(trunks_, {})) close_trunk(trunk.id);
  fences_ = {};
}

void GatewayTrunks::handle_tick(MonotonicTime now, const ProxyStatus& own_status) {
  const bool has_changed = own_status.is_busy != own_status_.is_busy;
  set_own_status(own_status);
  std::vector<TrunkId> silent_trunk_ids;
  for (Trunk& trunk : trunks_) {
    monitor_.set_queue_delay(trunk.id, trunk.admission.get_queue_delay(now));
    const Duration silence = now - trunk.last_heard_at;
    // A gateway that has failed together with a core node must not become the detour to it.
    if (silence > timing::kMaxHeartbeatGap) {
      needs_detour_report_ |= selector_.mark_unresponsive(trunk.id);
    }
    if (trunk.writer.has_timed_out(now - trunk.last_received_at)) {
      silent_trunk_ids.push_back(trunk.id);
    } else if ((has_changed || trunk.next_heartbeat_at <= now) &&
               trunk.writer.send_message(own_status_)) {
      trunk.next_heartbeat_at = now + kTrunkHeartbeatInterval;
    }
  }
  for (const TrunkId trunk_id : silent_trunk_ids) close_trunk(trunk_id);
  if (std::exchange(needs_detour_report_, false)) report_detours();
  update_serving(now);
  if (count_live_trunks() != 0 && !reaches_core()) core_settles_at_ = now + kCoreSettlingTime;
  monitor_.handle_tick(now, std::bind_front(&GatewayTrunks::send_message, this));
  selector_.update_avoidance(monitor_);
  release_held_fragments(now);
}

void GatewayTrunks::set_route_planner(const std::shared_ptr<const RoutePlanner>& planner) {
  if (planner == planner_) return;
  planner_ = planner;
  selector_.set_placement(planner->get_placement());
}

bool GatewayTrunks::send_message(TrunkId trunk_id, const TrunkMessage& message) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return false;
  const RelayedFrame* relayed = find_relayed_frame(message);
  return relayed != nullptr ? trunk->writer.send_message(message, hash_identity(relayed->identity))
                            : trunk->writer.send_message(message);
}

bool GatewayTrunks::relay_fragment(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                                   const FragmentFrame& fragment,
                                   const GatewayNameFrame* stated_name) {
  const GatewayNameFrame& name = stated_name != nullptr ? *stated_name : kDefaultName;
  const GatewayChoices choices = selector_.list_choices(relayed.endpoint, fragment.deadline);
  // No quorum shows that a single copy has not been overtaken by its own retransmission.
  GatewayNameFrame routing_name = name;
  routing_name.is_retransmission |=
      name.diversion_quorum == 1 && monitor_.is_avoided(name.gateway_id);
  relayed.is_first_transmission = !routing_name.is_retransmission;
  if (std::ranges::count(choices, name.gateway_id, &GatewayChoice::gateway_id) !=
      std::ssize(choices)) {
    relayed.return_request = {now, name.gateway_id, name.diversion_quorum, name.priority,
                              name.succession};
  }
  const FragmentRoute route = select_route(now, routing_name, GatewayId{}, choices);
  if (routing_name.is_retransmission && name.diversion_quorum != 0 && route.is_returnable &&
      held_fragments_.size() < kMaxHeldFragmentCount &&
      should_hold_retransmission(now, now, monitor_.get_state(route.gateway->gateway_id))) {
    TrunkMessageBuffer buffer;
    held_fragments_.push_back({flow_id, now, route.gateway->gateway_id,
                               copy_bytes(encode_trunk_message(relayed, buffer))});
  } else {
    send_fragment(now, flow_id, relayed, fragment, name, route);
  }
  return stated_name != nullptr && fragment.index + 1 == fragment.count &&
         (choices.empty() || find_first_offer(choices)->gateway_id != name.gateway_id);
}

// No gateway has this copy, so I13 holds as for one that has just arrived from the phone.
void GatewayTrunks::handle_returned_frame(MonotonicTime now, TrunkId trunk_id,
                                          const ReturnedFrame& returned) {
  if (!returned.relayed.return_request) return;
  relay_again(now, FlowId{}, returned.relayed, monitor_.find_gateway(trunk_id));
}

void GatewayTrunks::release_held_fragments(MonotonicTime now) {
  std::erase_if(held_fragments_, [&](const HeldFragment& held) {
    if (should_hold_retransmission(now, held.arrived_at, monitor_.get_state(held.gateway_id)))
      return false;
    relay_again(now, held.flow_id,
                std::get<RelayedFrame>(decode_trunk_message(held.encoding).value()), GatewayId{});
    return true;
  });
}

void GatewayTrunks::relay_again(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                                GatewayId returned_by) {
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (!reader.is_valid() || fragment == nullptr) return;
  if (fragment->deadline < own_status_.cluster_time) return;  // No gateway would deliver it.
  ReturnRequest& request = *relayed.return_request;
  request.sent_at = now;
  const GatewayNameFrame name{request.named_gateway, request.diversion_quorum,
                              !relayed.is_first_transmission, request.priority, request.succession};
  const GatewayChoices choices = selector_.list_choices(relayed.endpoint, fragment->deadline);
  send_fragment(now, flow_id, relayed, *fragment, name,
                select_route(now, name, returned_by, choices));
}

FragmentRoute GatewayTrunks::select_route(MonotonicTime now, const GatewayNameFrame& name,
                                          GatewayId returned_by,
                                          std::span<const GatewayChoice> choices) const {
  if (name.is_retransmission && name.diversion_quorum != 0) {
    return select_retransmission_route(now, monitor_, name.gateway_id, returned_by, choices);
  }
  FragmentRoute route = select_first_route(name, choices);
  route.is_returnable = returned_by == GatewayId{};
  return route;
}

void GatewayTrunks::send_fragment(MonotonicTime now, const FlowId& flow_id, RelayedFrame relayed,
                                  const FragmentFrame& fragment, const GatewayNameFrame& name,
                                  const FragmentRoute& route) {
  if (!is_serving_ || route.gateway == nullptr) {
    on_fragment_outcome_({flow_id, DropReason::kNoGateway});
    return;
  }
  if (!route.is_returnable) relayed.return_request.reset();
  const ClusterTime new_deadline = compute_new_deadline();
  const bool is_diverted =
      route.is_diverted || (name.succession.is_set() &&
                            fences_.is_fenced(name.gateway_id, fragment.deadline, new_deadline));

  Trunk* trunk = find_trunk(route.gateway->trunk_id);
  FragmentOutcome outcome{flow_id};
  // The gateway only acknowledges or returns it.
  const bool is_query = !relayed.is_first_transmission && route.is_diverted;
  const Duration age = std::max(new_deadline - fragment.deadline, 0us);
  if (trunk->admission.is_premature(now, name, age) ||
      (!is_query && !trunk->admission.try_admit_fragment(now, relayed.identity, fragment, name))) {
    outcome.drop_reason = DropReason::kGatewayOverload;
  } else if (!trunk->writer.send_message(
                 is_diverted ? TrunkMessage(DivertedFrame{relayed}) : relayed,
                 hash_identity(relayed.identity))) {
    outcome.drop_reason = DropReason::kOverload;
  }
  if (outcome.drop_reason && fragment.index + 1 == fragment.count &&
      name.priority > MessagePriority::kNormal) {
    outcome.refusal = {fragment.message_id.number};
  }
  on_fragment_outcome_(outcome);
}

void GatewayTrunks::forward_frame(const DetouredFrame& detoured) {
  if (const auto trunk_id =
          selector_.find_gateway_trunk(detoured.relayed.endpoint, detoured.detour.gateway_id)) {
    send_message(*trunk_id, detoured);
  }
}

GatewayOfferFrame GatewayTrunks::make_offer(const EndpointId& endpoint) const {
  if (!is_serving_) return {};
  GatewayOfferFrame offer = selector_.make_offer(endpoint, compute_new_deadline());
  // Another side of a partition needs a gateway of its own.
  offer.is_minority &= count_live_trunks() < expected_count_ && !is_link_unreliable_;
  offer.lacks_core = !reaches_core();
  return offer;
}

bool GatewayTrunks::has_trunk(TrunkId trunk_id) const {
  return std::ranges::find(trunks_, trunk_id, &Trunk::id) != trunks_.end();
}

GatewayTrunks::Trunk* GatewayTrunks::find_trunk(TrunkId trunk_id) {
  const auto trunk = std::ranges::find(trunks_, trunk_id, &Trunk::id);
  return trunk == trunks_.end() ? nullptr : &*trunk;
}

ClusterTime GatewayTrunks::compute_new_deadline() const {
  return own_status_.cluster_time + timing::kSendTimeout;
}

void GatewayTrunks::set_own_status(const ProxyStatus& own_status) {
  own_status_ = own_status;
  own_status_.cluster.zone_count = selector_.get_zone_count();
  fences_.update_fences(compute_new_deadline(), own_status.cluster.keepalive_interval);
  own_status_.fences = fences_.get_fences();
}

void GatewayTrunks::update_serving(MonotonicTime now) {
  const std::size_t live_count = count_live_trunks();
  if (is_serving_ || live_count == 0) return;
  serving_deadline_ = std::min(serving_deadline_, now + kTrunkSettlingTime);
  is_serving_ = live_count >= expected_count_ || now >= serving_deadline_;
}

void GatewayTrunks::report_detours() {
  const DetourReport report{selector_.plan_detours()};
  for (Trunk& trunk : trunks_) {
    if (trunk.reported_detours == report.detours) continue;
    if (trunk.writer.send_message(report)) {
      trunk.reported_detours = report.detours;
    } else {
      needs_detour_report_ = true;
    }
  }
}

}  // namespace sigedge::proxy
