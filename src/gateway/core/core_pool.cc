#include "gateway/core/core_pool.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/byte_io.h"
#include "crypto/hash.h"
#include "protocol/routing/placement.h"
#include "protocol/timing.h"
#include "sip/transaction/transaction_messages.h"

namespace sigedge::gateway {
namespace {

constexpr Duration kRemovedNodeRetentionTime = 1h;
// The shipped core discards all requests for 6 s. A shorter silence is usually a backlog.
constexpr Duration kMinLongSilence = 5s;
// A copy of a request can arrive late, and the core then repeats its failure response.
constexpr Duration kFailureRetentionTime = timing::kSendTimeout + sip::kTransactionTimeout;
// A gateway ceases to be a detour to a dead node before any other finds that node unreachable.
constexpr Duration kMaxDetourSilence = 750ms;
static_assert(kCoreProbeInterval + kMaxDetourSilence < timing::kCoreStallTimeout);

std::uint64_t make_core_node_id(const SocketAddress& address) {
  const Digest digest = compute_sha256({to_byte_view(to_string(address))});
  return ByteReader(digest).read_u64();
}

CoreNodeId shorten_node_id(std::uint64_t id) {
  return CoreNodeId{std::max(static_cast<std::uint32_t>(id), 1U)};
}

bool is_answering(CoreNodeState state) {
  return state == CoreNodeState::kAvailable || state == CoreNodeState::kRefusing;
}

// A restarted gateway does not know which nodes answered before, and must choose like the others.
CoreNodeState get_state_rank(CoreNodeState state) {
  return state == CoreNodeState::kUnverified ? CoreNodeState::kSilent : state;
}

}  // namespace

void CorePool::set_members(MonotonicTime now, std::span<const CoreMember> members) {
  for (Node& node : nodes_) node.removed_at = std::min(node.removed_at, now);
  for (const CoreMember& member : members) {
    if (Node* node = find_node(member.address)) {
      node->member = member;
      node->removed_at = kNoDeadline;
    } else {
      nodes_.push_back({member, make_core_node_id(member.address)});
      output_.open_connections(member.address);
    }
  }
}

void CorePool::handle_tick(MonotonicTime now) {
  if (was_paused(now) || std::ranges::any_of(nodes_, &Node::has_failed)) last_failure_at_ = now;
  // A paused worker could not have seen a response, so the pause counts against no node.
  if (const Duration gap = now - std::exchange(last_tick_at_, now); gap > kCoreProbeInterval) {
    for (Node& node : nodes_) {
      if (node.unanswered_since != kNoDeadline) node.unanswered_since += gap;
      if (node.unacknowledged_since != kNoDeadline) node.unacknowledged_since += gap;
    }
  }
  update_states(now);
  update_ranks(now);
  std::erase_if(nodes_, [&](const Node& node) {
    const bool is_kept = node.is_member() || (is_answering(node.state) &&
                                              now - node.removed_at < kRemovedNodeRetentionTime);
    if (!is_kept) output_.close_connections(node.member.address);
    return !is_kept;
  });
  if (now >= next_probe_at_) send_probes(now);
}

void CorePool::record_tcp_acknowledgement(const SocketAddress& address) {
  if (Node* node = find_node(address)) {
    node->has_refused_connection = false;
    node->unacknowledged_since = kNoDeadline;
  }
}

void CorePool::record_connect_failure(const SocketAddress& address) {
  if (Node* node = find_node(address)) node->has_refused_connection = true;
}

void CorePool::record_probe_response(const SocketAddress& address, std::uint32_t status_code,
                                     bool is_stopping) {
  if (Node* node = find_node(address)) {
    node->probe_status_code = status_code;
    node->is_stopping = is_stopping;
    if (node->unanswered_since <= last_tick_at_ - kMinLongSilence) ++node->long_silence_count;
    node->unanswered_since = kNoDeadline;
  }
}

void CorePool::record_response_time(const SocketAddress& address, Duration response_time) {
  if (Node* node = find_node(address)) node->response_time = response_time;
}

SocketAddress CorePool::select_node(const EndpointId& endpoint) const {
  return find_best_node(endpoint).member.address;
}

SocketAddress CorePool::select_dialog_node(const EndpointId& endpoint,
                                           const sip::HostPort& next_hop) const {
  const Node& best = find_best_node(endpoint);
  if (nodes_.size() == 1) return best.member.address;
  const std::optional<SocketAddress> address = find_named_node(next_hop);
  for (const Node& node : nodes_) {
    if (node.member.address == address && !node.is_stopping &&
        (is_answering(node.state) || get_state_rank(node.state) <= get_state_rank(best.state))) {
      return node.member.address;
    }
  }
  return best.member.address;
}

std::optional<SocketAddress> CorePool::find_named_node(const sip::HostPort& next_hop) const {
  const Result<IpAddress> ip = parse_ip_address(next_hop.host);
  const auto is_named = [&](const Node& node) {
    return ip ? node.member.address == SocketAddress{*ip, next_hop.port}
              : sip::parse_host_port(node.member.name) == next_hop;
  };
  if (std::ranges::count_if(nodes_, is_named) != 1) return std::nullopt;
  return std::ranges::find_if(nodes_, is_named)->member.address;
}

std::vector<SocketAddress> CorePool::list_reachable_nodes() const {
  std::vector<SocketAddress> addresses;
  for (const Node& node : nodes_) {
    if (node.state != CoreNodeState::kUnreachable) addresses.push_back(node.member.address);
  }
  return addresses;
}

std::vector<SocketAddress> CorePool::list_failed_nodes() const {
  std::vector<SocketAddress> addresses;
  for (const Node& node : nodes_) {
    if (!is_node_answering(node.member.address)) addresses.push_back(node.member.address);
  }
  return addresses;
}

CoreNodeId CorePool::get_node_id(const SocketAddress& address) const {
  const Node* node = find_node(address);
  return shorten_node_id(node != nullptr ? node->id : make_core_node_id(address));
}

std::vector<CoreNodeId> CorePool::list_answering_nodes() const {
  std::vector<CoreNodeId> ids;
  for (const Node& node : nodes_) {
    if (is_answering(node.state) && node.unanswered_since > last_tick_at_ - kMaxDetourSilence) {
      ids.push_back(shorten_node_id(node.id));
    }
  }
  return ids;
}

std::optional<CoreNodeId> CorePool::find_unreachable_node(const SocketAddress& address) const {
  for (const Node& node : nodes_) {
    if (node.state == CoreNodeState::kUnreachable && node.member.address == address) {
      return shorten_node_id(node.id);
    }
  }
  return std::nullopt;
}

std::optional<SocketAddress> CorePool::find_node_address(CoreNodeId id) const {
  for (const Node& node : nodes_) {
    if (shorten_node_id(node.id) == id) return node.member.address;
  }
  return std::nullopt;
}

bool CorePool::has_recent_failure(MonotonicTime now) const {
  return was_paused(now) || !list_failed_nodes().empty() ||
         (last_failure_at_ && now - *last_failure_at_ < kFailureRetentionTime);
}

bool CorePool::was_paused(MonotonicTime now) const {
  return last_tick_at_ != MonotonicTime() && now - last_tick_at_ >= timing::kCoreStallTimeout;
}

bool CorePool::has_node(const SocketAddress& address) const {
  return find_node(address) != nullptr;
}

bool CorePool::is_node_answering(const SocketAddress& address) const {
  const Node* node = find_node(address);
  return node != nullptr && is_answering(node->state);
}

bool CorePool::is_node_refusing(const SocketAddress& address) const {
  const Node* node = find_node(address);
  return node != nullptr && node->state == CoreNodeState::kRefusing;
}

bool CorePool::may_node_be_running(const SocketAddress& address) const {
  const Node* node = find_node(address);
  return node != nullptr && !node->has_refused_connection;
}

std::uint32_t CorePool::count_long_silences(const SocketAddress& address) const {
  const Node* node = find_node(address);
  return node != nullptr ? node->long_silence_count : 0;
}

bool CorePool::has_node_ip(const IpAddress& ip) const {
  return std::ranges::any_of(nodes_,
                             [&](const Node& node) { return node.member.address.ip == ip; });
}

std::size_t CorePool::count_members(CoreNodeState state) const {
  return std::ranges::count_if(
      nodes_, [&](const Node& node) { return node.is_member() && node.state == state; });
}

std::size_t CorePool::count_demoted_nodes() const {
  return std::ranges::count_if(nodes_, [&](const Node& node) {
    return ranking_.get_rank(node.get_peer_id()) != PeerRank::kPreferred;
  });
}

CorePool::Node* CorePool::find_node(const SocketAddress& address) {
  return const_cast<Node*>(std::as_const(*this).find_node(address));
}

const CorePool::Node* CorePool::find_node(const SocketAddress& address) const {
  const auto node = std::ranges::find_if(
      nodes_, [&](const Node& candidate) { return candidate.member.address == address; });
  return node == nodes_.end() ? nullptr : &*node;
}

const CorePool::Node& CorePool::find_best_node(const EndpointId& endpoint) const {
  return *std::ranges::min_element(nodes_, {}, [&](const Node& node) {
    const PeerRank min_rank =
        last_tick_at_ < node.recovered_at ? PeerRank::kRecovering : PeerRank::kPreferred;
    return std::tuple(get_state_rank(node.state), !node.is_member(),
                      std::max(ranking_.get_rank(node.get_peer_id()), min_rank),
                      compute_rendezvous_weight(endpoint, node.id));
  });
}

CoreNodeState CorePool::evaluate_node(MonotonicTime now, const Node& node) const {
  const bool is_unanswered = node.unanswered_since <= now - timing::kCoreStallTimeout;
  const bool is_unacknowledged = node.unacknowledged_since <= now - timing::kCoreStallTimeout;
  if (transport_ == Transport::kTcp ? node.has_refused_connection || is_unacknowledged
                                    : is_unanswered) {
    return CoreNodeState::kUnreachable;
  }
  if (!node.probe_status_code) return CoreNodeState::kUnverified;
  if (is_unanswered) return CoreNodeState::kSilent;
  return node.probe_status_code == 503U ? CoreNodeState::kRefusing : CoreNodeState::kAvailable;
}

void CorePool::update_states(MonotonicTime now) {
  bool is_reachable = false;
  has_unreachable_node_ = false;
  for (Node& node : nodes_) {
    const CoreNodeState state = evaluate_node(now, node);
    is_reachable |= state != CoreNodeState::kUnreachable;
    has_unreachable_node_ |= state == CoreNodeState::kUnreachable;
    if (!is_answering(state)) {
      node.has_failed |= is_answering(node.state);
    } else if (std::exchange(node.has_failed, false)) {
      ++node.failure_count;
      node.recovered_at = now + timing::kCoreRecoveryTime;
    }
    if (std::exchange(node.state, state) != state) {
      output_.report_node_state(node.member.address, state);
    }
  }
  if (std::exchange(is_reachable_, is_reachable) != is_reachable) {
    output_.set_core_reachable(is_reachable);
  }

  // Messages wait for an unreachable node only if they have no other way: no other node is
  // reachable, and the proxies still send them here although they know that.
  if (is_reachable) last_reachable_at_ = now;
  if (now - last_reachable_at_ > timing::kDrainPropagationTime) return;
  for (const Node& node : nodes_) {
    if (node.state == CoreNodeState::kUnreachable) {
      output_.withdraw_unsent_messages(node.member.address);
    }
  }
}

// The states order the other nodes.
void CorePool::update_ranks(MonotonicTime now) {
  std::vector<PeerMeasurement> measurements;
  for (const Node& node : nodes_) {
    if (!node.is_member() || node.state != CoreNodeState::kAvailable) continue;
    const Duration silence = now - std::min(node.unanswered_since, now);
    measurements.push_back({node.get_peer_id(), std::max(node.response_time, silence)});
  }
  ranking_.update_ranks(now, measurements);
}

void CorePool::send_probes(MonotonicTime now) {
  next_probe_at_ = now + kCoreProbeInterval;
  if (fast_worker_) {
    const Duration interval =
        std::min(fast_worker_->worker_count * kFastProbeInterval, kCoreProbeInterval);
    const Duration phase = fast_worker_->worker_index * kFastProbeInterval;
    next_probe_at_ = now + interval - (now.time_since_epoch() + phase) % interval;
  }
  for (Node& node : nodes_) {
    node.unanswered_since = std::min(node.unanswered_since, now);
    node.unacknowledged_since = std::min(node.unacknowledged_since, now);
    output_.send_probe(node.member.address);
  }
}

}  // namespace sigedge::gateway
