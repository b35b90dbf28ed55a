// The part of PathModel that looks for a working path while the flow is silent. It makes one
// attempt at a time, in the order of the likely causes.

#include <algorithm>
#include <utility>

#include "client/path_model.h"
#include "protocol/timing.h"

namespace sigedge::client {
namespace {

// On a new network, so many more attempts precede the first pause: four carriers on two routes.
constexpr int kNewNetworkAttemptCount = 3;
// With the search's pauses, they span about 10 s.
constexpr std::size_t kRepairAttemptCount = 3;
// By then, the search has tried the routes and the other transport.
constexpr Duration kScanDelay = 2500ms;
// SIP repeats an INVITE 5.5 s after its first send has timed out, plus the lateness of five timers.
// The scans then continue.
constexpr Duration kMaxRepetitionDelay = 8s;
// The proxy may have to read the flow's record first.
constexpr Duration kDiscoveryTimeout = timing::kStoreOperationTimeout;

}  // namespace

struct PathModel::SearchStep {
  Route* route = nullptr;  // Null for a discovery.
  Carrier carrier;
  Priority priority{};
  bool is_skippable = false;  // The retransmissions of a message make the same attempt.
};

void PathModel::search_for_path(const Pass& pass, bool has_pending_messages) {
  const std::vector<SearchStep> steps = list_search_steps(pass, has_pending_messages);
  const SearchStep& step = steps[search_count_ % steps.size()];
  if (search_at_ <= pass.now) {
    // A long silence leaves enough budget for the repair at its end. Only the keepalive before the
    // first admission check may still use a retry's lower minimum.
    const bool is_retry =
        !step.is_skippable && (pass.now - first_timeout_at_ < get_round_period() ||
                               (search_count_ == 0 && failed_connection_count_ == 0));
    if (std::exchange(is_search_prepaid_, false) ||
        (is_retry ? budget_.try_spend_on_retry(step.priority) : budget_.try_spend(step.priority))) {
      step.route != nullptr ? send_probe(pass, *step.route, step.carrier) : send_discovery(pass);
    } else if (!step.is_skippable) {
      return;
    }
    const int attempt_count =
        search_count_++ - (is_carrier_confirmed_ ? 0 : kNewNetworkAttemptCount);
    search_at_ = pass.now + compute_retry_pause(std::max(attempt_count, 0)) +
                 compute_probe_timeout(step.route != nullptr ? step.route->path : Path{});
  }
  next_deadline_ = std::min(next_deadline_, search_at_);
}

std::vector<PathModel::SearchStep> PathModel::list_search_steps(const Pass& pass,
                                                                bool has_pending_messages) {
  const bool is_suspicious = is_silence_suspicious();
  const bool is_idle = !is_suspicious && !has_pending_messages;
  const bool is_on_tcp = carrier_.transport == Transport::kTcp;
  // A connection costs as many packets as three rounds, so a whole fleet must not try one.
  const bool may_use_tcp = options_.has_tcp_fallback && (is_on_tcp || !is_idle);

  const RouteIndexes& ranked = pass.ranking.ranked;
  std::vector<SearchStep> steps;
  const auto add_step = [&](std::size_t rank, Carrier carrier, Priority priority,
                            bool is_skippable = false) {
    if (rank >= ranked.size() || (carrier.transport == Transport::kTcp && !may_use_tcp)) return;
    Route& route = routes_[ranked[rank]];
    if (carrier.ip_version == carrier_.ip_version || pass.output.has_both_ip_versions(route)) {
      steps.push_back({&route, carrier, priority, is_skippable});
    }
  };
  const Carrier other_transport{is_on_tcp ? Transport::kUdp : Transport::kTcp, carrier_.ip_version};
  const Carrier other_version{carrier_.transport, carrier_.ip_version == IpVersion::kIpv4
                                                      ? IpVersion::kIpv6
                                                      : IpVersion::kIpv4};
  const Carrier other_transport_and_version{other_transport.transport, other_version.ip_version};

  Priority priority = is_idle ? Priority::kRoutine : Priority::kSearch;
  if (is_suspicious) priority = is_admitted_ ? Priority::kRepair : Priority::kSuspicion;
  if (!is_carrier_confirmed_) add_step(0, other_version, priority);
  // With four carriers to try within the bound of P2, retransmissions cover the current one.
  const bool is_retried_by_message = has_pending_messages && !steps.empty();
  if (is_udp_too_small_ && has_pending_messages && !is_on_tcp) {
    add_step(0, other_transport, Priority::kAnswer);
  }
  // A connection that closes without having stalled suggests a crash, not congestion.
  if (is_idle && has_lost_stream_) add_step(path_count_, carrier_, Priority::kRepair);
  // A message must reach another carrier within the bound of P2.
  const std::size_t max_rank = priority == Priority::kSearch ? 1 : path_count_;
  for (std::size_t rank = 0; rank <= max_rank; ++rank) {
    if (priority == Priority::kSearch) {
      // One keepalive tells a stalled gateway from a silent path.
      add_step(rank, carrier_, rank == 0 ? Priority::kRoutine : Priority::kNone,
               /*is_skippable=*/true);
    } else if (rank == 1 && !is_carrier_confirmed_ && ranked.size() > 1 &&
               pass.output.has_both_ip_versions(routes_[ranked[1]])) {
      // The new network may lack this IP version while the first proxy is dead.
      add_step(1, other_version, priority);
    } else if (rank != 0 || !is_retried_by_message) {
      add_step(rank, carrier_, priority);
    }
    if (rank == 0 && (is_suspicious || is_on_tcp)) add_step(0, other_transport, priority);
    // The new network may block this transport while the first proxy is dead.
    if (rank == 1 && !is_carrier_confirmed_) add_step(1, other_transport, priority);
    if (rank <= 1 && !is_carrier_confirmed_) add_step(rank, other_transport_and_version, priority);
    if (rank == 0 && is_admitted_) steps.push_back({.priority = priority});
  }

  // A repair that the silence has interrupted continues, because no further alert may come.
  RouteIndexes unvalidated_ranks;
  for (const std::uint8_t index : pass.ranking.active) {
    const Path& path = routes_[index].path;
    if (is_idle && (!path.has_answered || path.is_starting || path.challenge_token)) {
      unvalidated_ranks.push_back(std::ranges::find(ranked, index) - ranked.begin());
    }
  }
  for (std::size_t count = 0; count < kRepairAttemptCount && !unvalidated_ranks.empty(); ++count) {
    add_step(unvalidated_ranks[count % unvalidated_ranks.size()], carrier_, Priority::kSuspicion);
  }

  // Under congestion, many idle phones get this far. They wait for their next round.
  if (is_idle && pass.now - first_timeout_at_ < get_round_period()) priority = Priority::kNone;
  for (const std::size_t rank : {0, 1}) {
    add_step(rank, other_version, priority);
    add_step(rank, other_transport, priority);
    add_step(rank, other_transport_and_version, priority);
    steps.push_back({.priority = priority});
    for (std::size_t other = path_count_ + 1; other < ranked.size(); ++other)
      add_step(other, carrier_, priority);
  }
  return steps;
}

void PathModel::send_discovery(const Pass& pass) {
  count_unanswered_attempt(pass.now);
  pass.output.send_discovery(pass.now);
}

void PathModel::update_scan(const Pass& pass, bool has_pending_messages) {
  if (!pass.ranking.is_silent) {
    scan_ = {};
    return;
  }
  if (std::exchange(scan_.is_discovery_due, false) && budget_.try_spend(Priority::kRepair)) {
    send_discovery(pass);
    search_at_ = std::max(search_at_, pass.now + kDiscoveryTimeout);
  }
  if (scan_.is_tcp_usable && !scan_.has_tried_tcp && budget_.try_spend(Priority::kRepair)) {
    scan_.has_tried_tcp = true;
    send_probe(pass, routes_[pass.ranking.ranked.front()], {Transport::kTcp, carrier_.ip_version});
  }
  // Without an unanswered keepalive, a stalled gateway explains the silence.
  const bool needs_scan = has_pending_messages && !deferred_challenge_ &&
                          !pass.ranking.ranked.empty() &&
                          routes_[pass.ranking.ranked.front()].path.probe_count != 0;
  if (!needs_scan) {
    if (std::exchange(scan_.deadline, kNoDeadline) != kNoDeadline) scan_.needed_at = pass.now;
  } else if (scan_.deadline == kNoDeadline) {
    if (pass.now - scan_.needed_at > kMaxRepetitionDelay) scan_ = {};
    scan_.deadline = pass.now + kScanDelay;
  }
}

// Without unlisted addresses, a scan only shows whether TCP works. Before the third, too many
// phones would connect at the end of a mass outage.
std::optional<std::size_t> PathModel::take_scan_step(MonotonicTime now,
                                                     std::size_t unlisted_count) {
  if (scan_.step_count <= unlisted_count && (unlisted_count != 0 || scan_.completed_count >= 2))
    return scan_.step_count++;
  complete_scan(now);
  return std::nullopt;
}

void PathModel::record_scan_admission() {
  scan_.is_tcp_usable |=
      scan_.step_count == 1 && scan_.completed_count != 0 && options_.has_tcp_fallback;
}

// Only a refusal by the best route rules out an outage and congestion, to which a scan would add.
// Hosts without power refuse nothing, so the second scan, which few phones reach, also continues
// after a timeout.
void PathModel::record_unrefused_scan_step(MonotonicTime now, bool has_verdict) {
  if (scan_.step_count == 1 && (has_verdict || scan_.completed_count != 1)) complete_scan(now);
}

void PathModel::complete_scan(MonotonicTime now) {
  scan_.deadline = now + timing::kSendTimeout;
  scan_.step_count = 0;
  ++scan_.completed_count;
}

// A new route costs a store read. After an outage a plain keepalive suffices, and an admitted phone
// otherwise handshakes.
bool PathModel::should_contact_running_proxy() const {
  return get_ranking().is_silent &&
         (!is_admitted_ || scan_.deadline != kNoDeadline || refused_connection_count_ != 0);
}

void PathModel::record_running_route(Route& route) {
  if (!is_in_use(route) && should_contact_running_proxy())
    route.path.request_keepalive(Priority::kRepair);
}

void PathModel::record_unlisted_proxy(MonotonicTime now) {
  scan_.is_discovery_due = should_contact_running_proxy();
  scan_.deadline = std::max(scan_.deadline, now + kDiscoveryTimeout);
}

}  // namespace sigedge::client
