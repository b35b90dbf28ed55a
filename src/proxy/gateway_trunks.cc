#include "proxy/gateway_trunks.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// How long after its first trunk a worker waits for the others. Serving earlier would send copies
// of a message to another gateway than the other proxies do.
constexpr Duration kTrunkSettlingTime = 1s;
// After a partition, every proxy has the gateways of both sides within this time, and they all
// select the same core nodes (journal/0430-end-of-a-partition.md).
constexpr Duration kGatewayProbationTime = timing::kJoinPropagationTime + timing::kCoreRecoveryTime;
// For a datagram without one: a single copy, which any gateway may deliver.
constexpr GatewayNameFrame kDefaultName{.diversion_quorum = 1, .is_retransmission = true};

}  // namespace

void GatewayTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status) {
  own_status_ = own_status;
  trunks_.push_back({trunk_id, TrunkWriter(output_, trunk_id), now, now + kTrunkHeartbeatInterval,
                     UplinkScheduler(on_fragment_outcome_)});
  trunks_.back().writer.send_message(own_status_);
}

void GatewayTrunks::update_status(MonotonicTime now, TrunkId trunk_id,
                                  const GatewayStatus& status) {
  Trunk* trunk = find_trunk(trunk_id);
  if (trunk == nullptr) return;
  trunk->last_heard_at = now;
  if (!selector_.has_status(trunk_id) && is_returning_gateway(status)) {
    selector_.start_probation(trunk_id, now + kGatewayProbationTime);
  }
  needs_detour_report_ |= selector_.update_status(trunk_id, status);
  update_serving(now);
}

void GatewayTrunks::handle_probe_reply(MonotonicTime now, TrunkId trunk_id,
                                       const DelayProbe& reply) {
  if (Trunk* trunk = find_trunk(trunk_id)) {
    trunk->scheduler.handle_probe_reply(now, trunk->writer, reply);
  }
}

void GatewayTrunks::remove_trunk(TrunkId trunk_id) {
  std::erase_if(trunks_, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
  selector_.remove_trunk(trunk_id);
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
  own_status_ = own_status;
  std::vector<TrunkId> silent_trunk_ids;
  for (Trunk& trunk : trunks_) {
    trunk.scheduler.handle_tick(now, trunk.writer);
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
  detect_partition(now);
  selector_.remove_expired_probations(now);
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
  const std::optional<GatewayChoice> choice =
      selector_.select_by_name(relayed.endpoint, fragment.deadline, name.gateway_id);
  const bool lacks_named_gateway = !choice || choice->gateway_id != name.gateway_id;
  const bool is_last_fragment = fragment.index + 1 == fragment.count;
  FragmentRelay result{.needs_offer = is_last_fragment && stated_name != nullptr &&
                                      (lacks_named_gateway || !choice->is_first_offer)};
  if (!is_serving_ || !choice || (lacks_named_gateway && name.diversion_quorum == 0)) {
    on_fragment_outcome_({flow_id, DropReason::kNoGateway});
    return result;
  }

  const bool needs_other_copy = lacks_named_gateway && name.diversion_quorum > 1;
  Trunk& trunk = *find_trunk(choice->trunk_id);
  trunk.scheduler.submit_fragment(now, trunk.writer, flow_id,
                                  needs_other_copy ? TrunkMessage(DivertedFrame{relayed}) : relayed,
                                  fragment, name.priority);
  result.has_backlog = trunk.scheduler.has_backlog(now) || trunk.writer.has_backlog();
  return result;
}

void GatewayTrunks::forward_frame(const DetouredFrame& detoured) {
  if (const auto trunk_id =
          selector_.find_gateway_trunk(detoured.relayed.endpoint, detoured.detour.gateway_id)) {
    send_message(*trunk_id, detoured);
  }
}

GatewayOfferFrame GatewayTrunks::make_offer(const EndpointId& endpoint) const {
  GatewayOfferFrame offer;
  if (is_serving_) offer = selector_.make_offer(endpoint, compute_new_deadline());
  // Without this flag, a phone lets the proxy divert a retransmission whose gateway it still lacks.
  offer.is_minority = is_minority(count_live_trunks()) ||
                      (rejoin_deadline_ && count_live_trunks() < expected_count_);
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

// Another side needs a gateway of its own.
bool GatewayTrunks::is_minority(std::size_t trunk_count) const {
  return is_serving_ && !is_link_unreliable_ && trunk_count < expected_count_ &&
         !selector_.has_majority_gateway(compute_new_deadline());
}

// A gateway that joins announces one deadline from which all proxies use it. After this worker's
// own start or isolation, the other proxies are already using the gateway.
bool GatewayTrunks::is_returning_gateway(const GatewayStatus& status) const {
  const bool is_joining =
      compute_new_deadline() < status.min_deadline && status.min_deadline <= status.max_deadline;
  return !is_joining && is_serving_ && count_live_trunks() < expected_count_ && !rejoin_deadline_ &&
         !is_link_unreliable_;
}

// A silent trunk counts as missing, because the other side may close its trunks before this one.
void GatewayTrunks::detect_partition(MonotonicTime now) {
  const std::size_t responsive_count = std::ranges::count_if(trunks_, [&](const Trunk& trunk) {
    return now - trunk.last_heard_at <= timing::kMaxHeartbeatGap;
  });
  if (rejoin_deadline_ <= now) rejoin_deadline_.reset();
  if (!is_minority(responsive_count)) return;
  rejoin_deadline_ = now + timing::kJoinPropagationTime;
  if (!is_minority(count_live_trunks())) return;
  for (const Trunk& trunk : trunks_) {
    if (selector_.has_status(trunk.id)) {
      selector_.start_probation(trunk.id, now + kGatewayProbationTime);
    }
  }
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
