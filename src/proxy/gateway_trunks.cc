#include "proxy/gateway_trunks.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>
#include <utility>

#include "protocol/frames.h"
#include "protocol/placement.h"

namespace sigedge::proxy {
namespace {

// How long after its first trunk a worker waits for the others. Serving earlier would send copies
// of a message to another gateway than the other proxies do.
constexpr Duration kTrunkSettlingTime = 1s;

}  // namespace

void GatewayTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status) {
  set_own_status(own_status);
  trunks_.push_back({trunk_id, TrunkWriter(output_, trunk_id), now, now + kTrunkHeartbeatInterval});
  trunks_.back().writer.send_message(own_status_);
}

void GatewayTrunks::update_status(MonotonicTime now, TrunkId trunk_id,
                                  const GatewayStatus& status) {
  for (Trunk& trunk : trunks_) {
    if (trunk.id != trunk_id) continue;
    trunk.last_heard_at = now;
    const std::optional<GatewayStatus> previous = std::exchange(trunk.status, status);
    if (!previous || previous->worker != status.worker) update_complete_gateway();
    if (!previous) report_live_trunk_count();
  }
  update_serving(now);
}

void GatewayTrunks::remove_trunk(TrunkId trunk_id) {
  std::erase_if(trunks_, [&](const Trunk& trunk) { return trunk.id == trunk_id; });
  update_complete_gateway();
  report_live_trunk_count();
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
    if (now - trunk.last_heard_at > kTrunkSilenceTimeout) {
      silent_trunk_ids.push_back(trunk.id);
    } else if ((has_changed || trunk.next_heartbeat_at <= now) &&
               trunk.writer.send_message(own_status_)) {
      trunk.next_heartbeat_at = now + kTrunkHeartbeatInterval;
    }
  }
  for (const TrunkId trunk_id : silent_trunk_ids) close_trunk(trunk_id);
  update_serving(now);
}

bool GatewayTrunks::send_message(TrunkId trunk_id, const TrunkMessage& message) {
  const auto* relayed = std::get_if<RelayedFrame>(&message);
  if (const auto* redirected = std::get_if<RedirectedFrame>(&message)) {
    relayed = &redirected->relayed;
  }
  for (Trunk& trunk : trunks_) {
    if (trunk.id != trunk_id) continue;
    return relayed != nullptr ? trunk.writer.send_message(message, hash_identity(relayed->identity))
                              : trunk.writer.send_message(message);
  }
  return false;
}

bool GatewayTrunks::has_backlog(TrunkId trunk_id) {
  return std::any_of(trunks_.begin(), trunks_.end(), [&](Trunk& trunk) {
    return trunk.id == trunk_id && trunk.writer.has_backlog();
  });
}

void GatewayTrunks::forward_frame(const RedirectedFrame& redirected) {
  ByteReader reader(redirected.relayed.frame);
  const FrameList frames = read_frames(reader);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  if (!reader.is_valid() || fragment == nullptr) return;
  if (const auto trunk_id = select_trunk(redirected.relayed.endpoint, fragment->deadline)) {
    send_message(*trunk_id, redirected);
  }
}

std::optional<TrunkId> GatewayTrunks::select_trunk(const EndpointId& endpoint,
                                                   ClusterTime deadline) const {
  if (!is_serving_) return std::nullopt;
  std::optional<std::tuple<bool, Duration, std::uint64_t, TrunkId>> best;
  for (const Trunk& trunk : trunks_) {
    if (!trunk.status) continue;
    const GatewayStatus& status = *trunk.status;
    const std::uint64_t weight = compute_rendezvous_weight(endpoint, status.worker.process_id);
    // Workers suppress duplicates separately, so none may stand in for another of its process (I8).
    if (weight % status.worker.worker_count != status.worker.worker_index) continue;
    // Among gateways that all joined too late for this message, the earliest is the best.
    const std::tuple rank(deadline <= status.max_deadline,
                          std::min(deadline - status.min_deadline, 0us), weight, trunk.id);
    if (!best || rank > *best) best = rank;
  }
  return best ? std::optional(std::get<3>(*best)) : std::nullopt;
}

std::optional<TrunkId> GatewayTrunks::find_sender_trunk(std::uint64_t sender_instance) const {
  for (const Trunk& trunk : trunks_) {
    if (trunk.status && trunk.status->sender_instance == sender_instance) return trunk.id;
  }
  return std::nullopt;
}

bool GatewayTrunks::has_trunk(TrunkId trunk_id) const {
  return std::any_of(trunks_.begin(), trunks_.end(),
                     [&](const Trunk& trunk) { return trunk.id == trunk_id; });
}

std::size_t GatewayTrunks::count_live_trunks() const {
  return std::count_if(trunks_.begin(), trunks_.end(),
                       [](const Trunk& trunk) { return trunk.status.has_value(); });
}

void GatewayTrunks::update_serving(MonotonicTime now) {
  const std::size_t live_count = count_live_trunks();
  if (is_serving_ || live_count == 0) return;
  serving_deadline_ = std::min(serving_deadline_, now + kTrunkSettlingTime);
  is_serving_ = live_count >= expected_count_ || now >= serving_deadline_;
}

void GatewayTrunks::update_complete_gateway() {
  std::map<std::uint64_t, std::set<std::uint16_t>> worker_indexes_by_process;
  has_complete_gateway_ = false;
  for (const Trunk& trunk : trunks_) {
    if (!trunk.status) continue;
    const auto& [process_id, worker_index, worker_count] = trunk.status->worker;
    std::set<std::uint16_t>& worker_indexes = worker_indexes_by_process[process_id];
    worker_indexes.insert(worker_index);
    has_complete_gateway_ |= worker_indexes.size() == worker_count;
  }
}

void GatewayTrunks::set_own_status(const ProxyStatus& own_status) {
  own_status_ = own_status;
  own_status_.live_trunk_count = count_live_trunks();
}

void GatewayTrunks::report_live_trunk_count() {
  if (own_status_.live_trunk_count == count_live_trunks()) return;
  own_status_.live_trunk_count = count_live_trunks();
  for (Trunk& trunk : trunks_) trunk.writer.send_message(own_status_);
}

}  // namespace sigedge::proxy
