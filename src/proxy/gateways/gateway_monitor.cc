#include "proxy/gateways/gateway_monitor.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

// A ping is due at the tick that is nearest to its time.
constexpr Duration kTickTolerance = timing::kPingInterval / 4;
// More than one TCP retransmission takes.
constexpr Duration kMinReportedSilence = 4 * timing::kPingInterval;

std::uint64_t to_peer_id(GatewayId gateway_id) { return static_cast<std::uint32_t>(gateway_id); }

}  // namespace

void GatewayMonitor::add_trunk(TrunkId trunk_id, GatewayId gateway_id) {
  if (find_trunk(trunk_id).second != nullptr) return;
  gateways_[gateway_id].trunks.push_back({.id = trunk_id});
}

GatewayId GatewayMonitor::find_gateway(TrunkId trunk_id) const {
  for (const auto& [id, gateway] : gateways_) {
    if (std::ranges::count(gateway.trunks, trunk_id, &Trunk::id) != 0) return id;
  }
  return {};
}

std::optional<GatewayId> GatewayMonitor::remove_trunk(TrunkId trunk_id) {
  for (auto& [id, gateway] : gateways_) {
    std::erase_if(gateway.trunks, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
    if (gateway.trunks.empty()) return gateways_.extract(id).key();
  }
  return std::nullopt;
}

void GatewayMonitor::handle_reply(MonotonicTime now, TrunkId trunk_id, const Ping& reply) {
  const auto [gateway, trunk] = find_trunk(trunk_id);
  if (trunk == nullptr) return;
  trunk->has_answered = true;
  trunk->answered_at = now;
  trunk->unanswered_since = reply.sent_at >= trunk->last_ping_at
                                ? kNoDeadline
                                : std::min(reply.sent_at + reply.interval, trunk->last_ping_at);
  // This worker's own stall may have delayed the reply.
  if (reply.sent_at < resumed_at_ || now - last_tick_at_ > timing::kPingInterval) return;
  gateway->round_trip_time = trunk->round_trip_time = now - reply.sent_at;
}

void GatewayMonitor::handle_report(MonotonicTime now, TrunkId trunk_id,
                                   const DemotionReport& report) {
  if (Trunk* trunk = find_trunk(trunk_id).second) trunk->majority_demotions = report.demotions;
  merge_majority_reports(now);
}

void GatewayMonitor::set_queue_delay(TrunkId trunk_id, Duration delay) {
  if (Trunk* trunk = find_trunk(trunk_id).second) trunk->queue_delay = delay;
}

void GatewayMonitor::handle_tick(MonotonicTime now, const SendMessage& send_message) {
  if (now - std::exchange(last_tick_at_, now) > timing::kPingInterval + kTickTolerance) {
    resumed_at_ = now;
  } else {
    std::vector<PeerMeasurement> measurements;
    min_round_trip_ = gateways_.empty() ? 0s : Duration::max();
    for (const auto& [id, gateway] : gateways_) {
      measurements.push_back(measure_gateway(now, id, gateway));
      min_round_trip_ = std::min(min_round_trip_, measure_round_trip(now, gateway));
    }
    ranking_.update_ranks(now, measurements);
  }
  for (auto& [id, gateway] : gateways_) send_ping(now, gateway, send_message);
  report_demotions(now, send_message);
  merge_majority_reports(now);
}

GatewayMonitor::State GatewayMonitor::get_state(GatewayId gateway_id) const {
  const auto gateway = gateways_.find(gateway_id);
  if (gateway == gateways_.end()) return {};
  MonotonicTime silent_since = kNoDeadline;
  for (const Trunk& trunk : gateway->second.trunks) {
    if (!trunk.has_answered) continue;
    silent_since = std::min(silent_since, std::max(trunk.unanswered_since, trunk.answered_at));
  }
  return {std::max(silent_since, resumed_at_), gateway->second.avoided_at,
          gateway->second.is_avoided, gateway->second.is_silent_for_most};
}

std::pair<GatewayMonitor::Gateway*, GatewayMonitor::Trunk*> GatewayMonitor::find_trunk(
    TrunkId trunk_id) {
  for (auto& [id, gateway] : gateways_) {
    const auto trunk = std::ranges::find(gateway.trunks, trunk_id, &Trunk::id);
    if (trunk != gateway.trunks.end()) return {&gateway, &*trunk};
  }
  return {};
}

Duration GatewayMonitor::measure_round_trip(MonotonicTime now, const Gateway& gateway) const {
  Duration delay = gateway.round_trip_time;
  for (const Trunk& trunk : gateway.trunks) {
    const MonotonicTime unanswered_since = std::max(trunk.unanswered_since, resumed_at_);
    if (trunk.has_answered && unanswered_since < now)
      delay = std::max(delay, now - unanswered_since);
  }
  return delay;
}

PeerMeasurement GatewayMonitor::measure_gateway(MonotonicTime now, GatewayId id,
                                                const Gateway& gateway) const {
  const Duration queue_delay =
      std::ranges::max(gateway.trunks, {}, &Trunk::queue_delay).queue_delay;
  // Behind a queue, each worker's answers keep their interval, plus the growth of that queue.
  const Duration max_gap =
      (std::ssize(gateway.trunks) + 2) * timing::kPingInterval + 2 * gateway.round_trip_time;
  return {to_peer_id(id), measure_round_trip(now, gateway) + queue_delay,
          get_state(id).silent_since < now - max_gap};
}

void GatewayMonitor::send_ping(MonotonicTime now, Gateway& gateway,
                               const SendMessage& send_message) {
  if (now + kTickTolerance < gateway.next_ping_at) return;
  gateway.next_ping_at = now + timing::kPingInterval;
  Trunk& trunk = gateway.trunks[gateway.ping_count++ % gateway.trunks.size()];
  trunk.last_ping_at = now;
  trunk.unanswered_since = std::min(trunk.unanswered_since, now);
  send_message(trunk.id, Ping{now, std::ssize(gateway.trunks) * timing::kPingInterval,
                              std::max(trunk.round_trip_time, now - trunk.unanswered_since)});
}

void GatewayMonitor::report_demotions(MonotonicTime now, const SendMessage& send_message) {
  DemotionReport report;
  // A gateway stays listed after its trunks have timed out, which they do later at other proxies.
  for (const std::uint64_t peer_id : ranking_.list_demoted_peers()) {
    if (report.demotions.size() == DemotionReport::kMaxGatewayCount) break;
    const auto id = static_cast<GatewayId>(peer_id);
    report.demotions.push_back(
        {id, !gateways_.contains(id) || get_state(id).silent_since <= now - kMinReportedSilence});
  }
  for (auto& [id, gateway] : gateways_) {
    for (Trunk& trunk : gateway.trunks) {
      if (trunk.reported_demotions != report.demotions && send_message(trunk.id, report)) {
        trunk.reported_demotions = report.demotions;
      }
    }
  }
}

// Any gateway's report suffices, unless that gateway is silent and the report may be outdated.
void GatewayMonitor::merge_majority_reports(MonotonicTime now) {
  std::map<GatewayId, bool> silences;  // Of the demoted gateways.
  for (const auto& [id, gateway] : gateways_) {
    if (get_state(id).silent_since <= now - kMinReportedSilence) continue;
    for (const Trunk& trunk : gateway.trunks) {
      for (const auto& [demoted_id, is_silent] : trunk.majority_demotions)
        silences[demoted_id] |= is_silent;
    }
  }
  for (auto& [id, gateway] : gateways_) {
    const auto entry = silences.find(id);
    const bool is_demoted = entry != silences.end();
    gateway.is_avoided = is_demoted;
    if (is_demoted) gateway.avoided_at = now;
    gateway.is_silent_for_most = is_demoted && entry->second;
  }
}

}  // namespace sigedge::proxy
