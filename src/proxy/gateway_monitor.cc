#include "proxy/gateway_monitor.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// A ping is due at the tick that is nearest to its time.
constexpr Duration kTickTolerance = timing::kPingInterval / 4;

std::uint64_t to_peer_id(GatewayId gateway_id) { return static_cast<std::uint32_t>(gateway_id); }

}  // namespace

void GatewayMonitor::add_trunk(TrunkId trunk_id, GatewayId gateway_id) {
  if (find_trunk(trunk_id).second != nullptr) return;
  gateways_[gateway_id].trunks.push_back({.id = trunk_id});
}

void GatewayMonitor::remove_trunk(TrunkId trunk_id) {
  Gateway* gateway = find_trunk(trunk_id).first;
  if (gateway == nullptr) return;
  std::erase_if(gateway->trunks, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
  std::erase_if(gateways_, [](const auto& entry) { return entry.second.trunks.empty(); });
}

void GatewayMonitor::handle_reply(MonotonicTime now, TrunkId trunk_id, const Ping& reply) {
  const auto [gateway, trunk] = find_trunk(trunk_id);
  if (trunk == nullptr) return;
  trunk->has_answered = true;
  trunk->unanswered_since = reply.sent_at >= trunk->last_ping_at
                                ? kNoDeadline
                                : std::min(reply.sent_at + reply.interval, trunk->last_ping_at);
  gateway->avoided_since = reply.is_demoted ? std::min(gateway->avoided_since, now) : kNoDeadline;
  // This worker's own stall may have delayed the reply.
  if (reply.sent_at < resumed_at_ || now - last_tick_at_ > timing::kPingInterval) return;
  gateway->round_trip_time = trunk->round_trip_time = now - reply.sent_at;
}

void GatewayMonitor::set_queue_delay(TrunkId trunk_id, Duration delay) {
  if (Trunk* trunk = find_trunk(trunk_id).second) trunk->queue_delay = delay;
}

void GatewayMonitor::handle_tick(MonotonicTime now, const SendPing& send_ping) {
  if (now - std::exchange(last_tick_at_, now) > timing::kPingInterval + kTickTolerance) {
    resumed_at_ = now;
  } else {
    std::vector<PeerMeasurement> measurements;
    for (const auto& [id, gateway] : gateways_) {
      measurements.push_back(measure_gateway(now, id, gateway));
    }
    ranking_.update_ranks(now, measurements);
  }
  for (auto& [id, gateway] : gateways_) send_pings(now, id, gateway, send_ping);
}

PeerRank GatewayMonitor::get_rank(GatewayId gateway_id) const {
  const bool is_avoided = get_state(gateway_id).avoided_since != kNoDeadline;
  return is_avoided ? PeerRank::kSlow : ranking_.get_rank(to_peer_id(gateway_id));
}

GatewayMonitor::State GatewayMonitor::get_state(GatewayId gateway_id) const {
  const auto gateway = gateways_.find(gateway_id);
  if (gateway == gateways_.end()) return {};
  MonotonicTime unanswered_since = kNoDeadline;
  for (const Trunk& trunk : gateway->second.trunks) {
    if (trunk.has_answered) unanswered_since = std::min(unanswered_since, trunk.unanswered_since);
  }
  return {std::max(unanswered_since, resumed_at_), gateway->second.avoided_since};
}

std::pair<GatewayMonitor::Gateway*, GatewayMonitor::Trunk*> GatewayMonitor::find_trunk(
    TrunkId trunk_id) {
  for (auto& [id, gateway] : gateways_) {
    const auto trunk = std::ranges::find(gateway.trunks, trunk_id, &Trunk::id);
    if (trunk != gateway.trunks.end()) return {&gateway, &*trunk};
  }
  return {};
}

PeerMeasurement GatewayMonitor::measure_gateway(MonotonicTime now, GatewayId id,
                                                const Gateway& gateway) const {
  const Duration silence = now - std::min(get_state(id).unanswered_since, now);
  const Duration queue_delay =
      std::ranges::max(gateway.trunks, {}, &Trunk::queue_delay).queue_delay;
  return {to_peer_id(id), std::max(gateway.round_trip_time, silence) + queue_delay,
          silence > timing::kPingInterval};
}

// Every worker learns of a change of the rank at once.
void GatewayMonitor::send_pings(MonotonicTime now, GatewayId id, Gateway& gateway,
                                const SendPing& send_ping) {
  const bool is_demoted = ranking_.get_rank(to_peer_id(id)) != PeerRank::kPreferred;
  const bool has_changed = std::exchange(gateway.is_reported_demoted, is_demoted) != is_demoted;
  const Trunk* due_trunk = nullptr;
  if (now + kTickTolerance >= gateway.next_ping_at) {
    gateway.next_ping_at = now + timing::kPingInterval;
    due_trunk = &gateway.trunks[gateway.ping_count++ % gateway.trunks.size()];
  }
  for (Trunk& trunk : gateway.trunks) {
    if (!has_changed && &trunk != due_trunk) continue;
    trunk.last_ping_at = now;
    trunk.unanswered_since = std::min(trunk.unanswered_since, now);
    const Duration delay = std::max(trunk.round_trip_time, now - trunk.unanswered_since);
    send_ping(trunk.id,
              {now, std::ssize(gateway.trunks) * timing::kPingInterval, delay, is_demoted});
  }
}

}  // namespace sigedge::proxy
