#include "client/path_search.h"

#include <array>
#include <utility>

namespace sigedge::client {
namespace {

constexpr int kDiscovery = -1;
struct Step {
  int route_index = 0;
  bool changes_ip_version = false;
  bool changes_transport = false;
};
// The likely causes come first. Each pass over the table starts two routes further on.
constexpr auto kSteps = std::to_array<Step>({{0},
                                             {0, true},
                                             {0, false, true},
                                             {1},
                                             {2},
                                             {1, true},
                                             {0, true, true},
                                             {1, false, true},
                                             {kDiscovery},
                                             {1, true, true},
                                             {kDiscovery, false, true},
                                             {kDiscovery}});
constexpr int kAttemptsAfterAdmission = 6;
// A shorter silence is common, and must leave the next round its tokens.
constexpr Duration kRadioGap = 3s;
// Until an idle flow's first attempt.
constexpr Duration kQueueAllowance = 4s;

}  // namespace

// The silence continues, or a phone that often sleeps would never replace an unusable flow. The
// keepalives that follow the change stand for the first step.
void PathSearch::record_network_change(MonotonicTime now) {
  is_new_network_ = is_check_due_ = true;
  attempted_at_ = now;
  timeout_ = Path{}.get_probe_timeout();
  step_number_ = attempt_count_ = 1;
}

void PathSearch::record_verdict(bool is_admission) {
  is_discovery_due_ = true;
  timeout_ = {};
  if (!is_admission) return;
  // A handshake that was refused is preceded by one attempt only.
  attempt_count_ = std::exchange(is_admitted_, true) ? kAttemptsAfterAdmission - 1 : 0;
  step_number_ = 0;
}

bool PathSearch::accept_other_carrier(MonotonicTime now, Route& route, Carrier carrier) {
  if (is_new_network_ || is_admitted_) return true;
  if (fallback_) return false;
  fallback_ = {route.entry.proxy_id, carrier, now + route.path.get_probe_timeout()};
  attempted_at_ = now;
  timeout_ = route.path.get_probe_timeout();
  route.path.is_probing = false;
  route.path.request_keepalive(Priority::kNeeded);
  return false;
}

std::optional<PathSearch::Fallback> PathSearch::take_fallback(MonotonicTime now,
                                                              MonotonicTime& deadline) {
  if (fallback_ && fallback_->deadline <= now) return std::exchange(fallback_, {});
  if (fallback_) deadline = std::min(deadline, fallback_->deadline);
  return {};
}

std::optional<PathSearch::Attempt> PathSearch::take_attempt(const Context& context,
                                                            MonotonicTime& deadline) {
  const auto& [now, options, routes, output, budget, carrier, interval, has_messages] = context;
  if (is_admitted_ && attempt_count_ >= kAttemptsAfterAdmission && !has_messages) return {};
  // Otherwise congestion or an outage is the likely cause, and a whole fleet is searching.
  const bool is_urgent = has_messages || is_admitted_ || is_new_network_;
  const int backoff_count = attempt_count_ - (is_urgent ? static_cast<int>(kSteps.size()) : 0);
  std::uint16_t next_step_number = step_number_;
  const Attempt attempt = select_attempt(context, is_urgent, next_step_number);
  const bool is_on_udp = carrier.transport == Transport::kUdp;
  // The second token is spent if the connection is established, and its keepalive sent.
  const int token_count = is_on_udp && attempt.carrier.transport == Transport::kTcp ? 2 : 1;
  const bool is_needed = has_messages || is_discovery_due_ || (!is_on_udp && attempt_count_ == 0);
  const Priority priority = is_needed ? Priority::kNeeded : Priority::kOptional;
  const MonotonicTime unreserved_at = is_admitted_   ? now
                                      : has_messages ? std::max(now, silent_since_ + kRadioGap)
                                                     : kNoDeadline;
  const MonotonicTime paid_at =
      std::min(budget.get_spending_time(now, priority, token_count),
               budget.get_spending_time(unreserved_at, Priority::kPeriodic, token_count));
  // A queue delays a whole fleet's replies, and an early attempt would only lengthen it.
  const bool allows_for_queue =
      !is_urgent && !is_needed && is_on_udp && std::ranges::any_of(routes, [](const Route& route) {
        return route.path.state == Path::State::kOpen;
      });
  const Duration delay = has_messages       ? timeout_
                         : allows_for_queue ? compute_backoff(kQueueAllowance, attempt_count_ + 1)
                                            : compute_backoff(timeout_, backoff_count);
  const MonotonicTime due_at = std::max(
      paid_at, (allows_for_queue ? std::max(attempted_at_, silent_since_) : attempted_at_) +
                   std::min(delay, std::max(timeout_, interval / 2)));
  if (due_at > now) {
    deadline = std::min(deadline, due_at);
    return {};
  }
  budget.spend_token(now);
  step_number_ = next_step_number;
  is_discovery_due_ = false;
  ++attempt_count_;
  attempted_at_ = now;
  timeout_ = (attempt.route != nullptr ? attempt.route->path : Path{}).get_probe_timeout();
  deadline = std::min(deadline, now + timeout_);
  return attempt;
}

PathSearch::Attempt PathSearch::select_attempt(const Context& context, bool is_urgent,
                                               std::uint16_t& step_number) const {
  const auto& [now, options, routes, output, budget, carrier, interval, has_messages] = context;
  const bool is_on_udp = carrier.transport == Transport::kUdp;
  const bool is_long = now - silent_since_ > interval * 7 / 8;
  Attempt attempt{.carrier = carrier};
  for (bool is_eligible = is_discovery_due_; !is_eligible;) {
    const std::size_t pass_number = step_number / kSteps.size();
    const Step step = kSteps[step_number++ % kSteps.size()];
    attempt = {.carrier = carrier};
    if (step.route_index != kDiscovery && routes.size() != 0) {
      attempt.route = &routes[(step.route_index + 2 * pass_number) % routes.size()];
    }
    if (step.changes_ip_version) {
      attempt.carrier.ip_version =
          carrier.ip_version == IpVersion::kIpv4 ? IpVersion::kIpv6 : IpVersion::kIpv4;
      if (attempt.route == nullptr || !output.has_both_ip_versions(*attempt.route)) continue;
    }
    if (step.changes_transport) {
      attempt.carrier.transport = is_on_udp ? Transport::kTcp : Transport::kUdp;
      if (is_on_udp && (!is_urgent || !options.has_tcp_fallback)) continue;
      if (!is_on_udp && !is_urgent && !is_long && attempt_count_ != 0) continue;
    }
    const bool is_plain = step.route_index != kDiscovery && !step.changes_ip_version;
    // A waiting message's retransmissions repeat these steps on UDP. On TCP, a connection repeats
    // its latest datagram.
    const bool is_repetition =
        is_on_udp ? has_messages && pass_number != 0 : !is_urgent && step_number == 1;
    const bool was_tried = is_new_network_ && pass_number == 0 && step.route_index == 1;
    if (is_plain && !step.changes_transport && (is_repetition || was_tried)) continue;
    is_eligible = is_plain || is_urgent || is_long;
  }
  return attempt;
}

MonotonicTime PathSearch::get_silence_deadline(Duration silence_timeout) const {
  if (is_admitted_) {
    return attempt_count_ >= kAttemptsAfterAdmission ? silent_since_ : kNoDeadline;
  }
  return is_silent() && is_check_due_ ? silent_since_ + silence_timeout : kNoDeadline;
}

}  // namespace sigedge::client
