#include "proxy/gateway_trunks.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// How long after its first trunk a worker waits for the others. Serving earlier would send copies
// of a message to another gateway than the other proxies do.
constexpr Duration kTrunkSettlingTime = 1s;
// For a datagram without one: a single copy, which any gateway may deliver.
constexpr GatewayNameFrame kDefaultName{.diversion_quorum = 1, .is_retransmission = true};

}  // namespace

void GatewayTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status) {
  set_own_status(own_status);
  trunks_.push_back({trunk_id, TrunkWriter(output_, trunk_id), now, now + kTrunkHeartbeatInterval});
  trunks_.back().writer.send_message(own_status_);
}

void GatewayTrunks::update_status(MonotonicTime now, TrunkId trunk_id,
                                  const GatewayStatus& status) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return;
  trunk->last_heard_at = now;
  monitor_.add_trunk(trunk_id, make_gateway_id(status.worker.process_id));
  needs_detour_report_ |= selector_.update_status(trunk_id, status);
  selector_.update_ranks(monitor_);
  update_serving(now);
}

void GatewayTrunks::set_admission_level(MonotonicTime now, TrunkId trunk_id,
                                        const AdmissionLevel& level) {
  if (Trunk* trunk = find_trunk(trunk_id)) trunk->admission.set_level(now, level);
}

void GatewayTrunks::remove_trunk(TrunkId trunk_id) {
  std::erase_if(trunks_, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
  monitor_.remove_trunk(trunk_id);
  selector_.remove_trunk(trunk_id);
  selector_.update_ranks(monitor_);
  needs_detour_report_ = true;
  if (count_live_trunks() != 0) return;
  is_serving_ = false;
  serving_deadline_ = kNoDeadline;
}

void GatewayTrunks::close_trunk(TrunkId trunk_id) {
  remove_trunk(trunk_id);
  output_.close_trunk(trunk_id);
}

void GatewayTrunks::close_all_trunks() {
  for (const Trunk& trunk : std::exchange(trunks_, {})) close_trunk(trunk.id);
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
    if (silence > kTrunkSilenceTimeout) {
      silent_trunk_ids.push_back(trunk.id);
    } else if ((has_changed || trunk.next_heartbeat_at <= now) &&
               trunk.writer.send_message(own_status_)) {
      trunk.next_heartbeat_at = now + kTrunkHeartbeatInterval;
    }
  }
  for (const TrunkId trunk_id : silent_trunk_ids) close_trunk(trunk_id);
  if (std::exchange(needs_detour_report_, false)) report_detours();
  update_serving(now);
  monitor_.handle_tick(now, [this](TrunkId id, const Ping& ping) { send_message(id, ping); });
  selector_.update_ranks(monitor_);
}

void GatewayTrunks::set_route_planner(const std::shared_ptr<const RoutePlanner>& planner) {
  if (planner == planner_) return;
  planner_ = planner;
  std::vector<Placement::Node> nodes;
  for (const auto& [proxy_id, member] : planner->get_members()) {
    nodes.push_back({proxy_id, member.zone});
  }
  selector_.set_placement(Placement(nodes));
}

bool GatewayTrunks::send_message(TrunkId trunk_id, const TrunkMessage& message) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return false;
  const RelayedFrame* relayed = find_relayed_frame(message);
  return relayed != nullptr ? trunk->writer.send_message(message, hash_identity(relayed->identity))
                            : trunk->writer.send_message(message);
}

FragmentRelay GatewayTrunks::relay_fragment(MonotonicTime now, const FlowId& flow_id,
                                            RelayedFrame relayed, const FragmentFrame& fragment,
                                            const GatewayNameFrame* stated_name) {
  const GatewayNameFrame& name = stated_name != nullptr ? *stated_name : kDefaultName;
  relayed.is_first_transmission = !name.is_retransmission;
  const auto choice = selector_.select_by_name(relayed.endpoint, fragment.deadline, name);
  if (choice && choice->has_alternative) {
    relayed.return_request = {now, name.gateway_id, name.diversion_quorum, name.priority};
  }
  send_fragment(now, flow_id, relayed, fragment, name, choice);

  const bool names_first_offer =
      choice && choice->gateway_id == name.gateway_id && choice->is_first_offer;
  Trunk* trunk = choice ? find_trunk(choice->trunk_id) : nullptr;
  return {.needs_offer =
              stated_name != nullptr && !names_first_offer && fragment.index + 1 == fragment.count,
          .has_backlog = trunk != nullptr && (trunk->admission.get_queue_delay(now) > 0s ||
                                              trunk->writer.has_backlog())};
}

// No gateway has this copy, so I13 holds as for one that has just arrived from the phone.
void GatewayTrunks::handle_returned_frame(MonotonicTime now, const ReturnedFrame& returned) {
  RelayedFrame relayed = returned.relayed;
  const std::optional<ReturnRequest> request = std::exchange(relayed.return_request, {});
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (!request || !reader.is_valid() || fragment == nullptr) return;
  const GatewayNameFrame name{request->named_gateway, request->diversion_quorum,
                              !relayed.is_first_transmission, request->priority};
  send_fragment(now, FlowId{}, relayed, *fragment, name,
                selector_.select_by_name(relayed.endpoint, fragment->deadline, name));
}

void GatewayTrunks::send_fragment(MonotonicTime now, const FlowId& flow_id,
                                  const RelayedFrame& relayed, const FragmentFrame& fragment,
                                  const GatewayNameFrame& name,
                                  const std::optional<GatewayChoice>& choice) {
  const bool lacks_named_gateway = !choice || choice->gateway_id != name.gateway_id;
  if (!is_serving_ || !choice || (lacks_named_gateway && name.diversion_quorum == 0)) {
    return on_fragment_outcome_({flow_id, DropReason::kNoGateway});
  }

  const bool needs_other_copy = lacks_named_gateway && name.diversion_quorum > 1;
  Trunk& trunk = *find_trunk(choice->trunk_id);
  FragmentOutcome outcome{flow_id};
  if (!trunk.admission.try_admit_fragment(now, relayed.identity, fragment, name,
                                          compute_new_deadline() - fragment.deadline)) {
    outcome.drop_reason = DropReason::kGatewayOverload;
  } else if (!trunk.writer.send_message(
                 needs_other_copy ? TrunkMessage(DivertedFrame{relayed}) : relayed,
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
