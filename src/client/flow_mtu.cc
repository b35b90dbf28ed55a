// The part of Flow that moves to TCP while UDP carries keepalives but drops full-size datagrams
// (journal/0164-small-path-mtu.md).

#include <algorithm>

#include "client/flow.h"

namespace sigedge::client {
namespace {

constexpr int kMaxMtuProbeCount = 4;
constexpr Duration kMinMtuProbeTimeout = 200ms;
// Messages also time out under congestion, which these large datagrams must not prolong.
constexpr std::int64_t kSecondsPerMtuSuspicion = 5;

}  // namespace

void Flow::suspect_mtu(MonotonicTime now) {
  if (udp_state_ == UdpState::kUsable &&
      mtu_check_limiter_.try_acquire(now, {.rate_per_s = 1, .burst = kSecondsPerMtuSuspicion},
                                     kSecondsPerMtuSuspicion)) {
    request_mtu_check();
    advance_mtu_check(now);
  }
}

void Flow::request_mtu_check() {
  if (options_.has_tcp_fallback && mtu_check_ != MtuCheck::kRunning) mtu_check_ = MtuCheck::kDue;
}

void Flow::advance_mtu_check(MonotonicTime now) {
  if (mtu_probe_deadline_ <= now) {
    handle_mtu_probe_timeout(now);
  } else if (mtu_check_ == MtuCheck::kDue) {
    mtu_probe_count_ = 0;
    send_mtu_probe(now);
  }
}

void Flow::handle_mtu_probe_timeout(MonotonicTime now) {
  mtu_probe_deadline_ = kNoDeadline;
  mtu_check_ = MtuCheck::kDueNextRound;
  // If the keepalive beside the probe was lost too, then the size was not the cause.
  if (udp_state_ != UdpState::kUsable || (mtu_probe_count_ > 1 && !has_reply_since_mtu_probe_))
    return;
  if (mtu_probe_count_ < kMaxMtuProbeCount) return send_mtu_probe(now);
  udp_state_ = UdpState::kTooSmall;
  probe_answering_routes(now);
}

void Flow::handle_mtu_probe_reply(MonotonicTime now) {
  mtu_probe_deadline_ = kNoDeadline;
  mtu_check_ = MtuCheck::kIdle;
  if (std::exchange(udp_state_, UdpState::kUsable) != UdpState::kUsable)
    probe_answering_routes(now);
}

// Leaves the check due if no route can answer a probe.
void Flow::send_mtu_probe(MonotonicTime now) {
  const auto route = std::ranges::find_if(routes_, [&](const Route& candidate) {
    return candidate.health == RouteHealth::kAnswering && candidate.has_policy &&
           (candidate.transport == Transport::kUdp || udp_state_ != UdpState::kUsable);
  });
  mtu_check_ = route == routes_.end() ? MtuCheck::kDue : MtuCheck::kRunning;
  if (route == routes_.end()) return;

  send_frames(*route, Transport::kUdp, {make_mtu_probe(Direction::kUplink)});
  mtu_probe_deadline_ = now + std::max({kMinMtuProbeTimeout, route->rtt.get_timeout(0),
                                        route->rtt.get_latest_sample() * 5 / 4});
  has_reply_since_mtu_probe_ = false;
  if (++mtu_probe_count_ > 1) probe_answering_routes(now);
}

}  // namespace sigedge::client
