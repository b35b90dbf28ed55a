// The part of PathModel that records evidence. It sends nothing.

#include <algorithm>
#include <utility>

#include "client/path_model.h"

namespace sigedge::client {
namespace {

constexpr int kAttemptsAfterAdmission = 4;
constexpr int kMaxAttemptsBetweenConnections = 32;
constexpr Duration kMaxSurplusLifetime = 10s;
constexpr Duration kAckGracePeriod = 2s;

// Other frames can be unprompted, so they do not show that this phone's datagrams arrive.
bool is_reply(const FrameList& frames) {
  return std::ranges::any_of(frames, [&](const Frame& frame) {
    return std::holds_alternative<AckFrame>(frame) || std::holds_alternative<RefusalFrame>(frame) ||
           std::holds_alternative<KeepaliveReplyFrame>(frame) ||
           std::holds_alternative<PathChallengeFrame>(frame) ||
           std::holds_alternative<UnavailableFrame>(frame) ||
           (std::holds_alternative<GatewayOfferFrame>(frame) && frames.size() == 1);
  });
}

}  // namespace

void PathModel::inherit_state(const PathModel& previous) {
  interval_.inherit_state(previous.interval_);
  if (previous.count_answering_paths() == 0) return;
  carrier_ = previous.carrier_;
  is_udp_too_small_ = previous.is_udp_too_small_;
}

void PathModel::record_datagram(MonotonicTime now, Route& route, Carrier carrier,
                                const FrameList& frames) {
  Path& path = route.path;
  const auto* reply = find_frame<KeepaliveReplyFrame>(frames);
  const auto* challenge = find_frame<PathChallengeFrame>(frames);
  const auto* offer = find_frame<GatewayOfferFrame>(frames);
  if (!std::exchange(path.is_open, true)) add_known_epoch(route.entry.epoch);
  if (offer != nullptr || reply != nullptr) {
    const bool was_minority = path.is_minority();
    path.offer = offer != nullptr ? std::optional(*offer) : std::nullopt;
    path.lacks_extension = offer == nullptr;
    if (path.is_minority() != was_minority && (path.has_answered || count_answering_paths() == 0)) {
      record_change(now, Change::kRoute);
    }
  }
  if (const auto* policy = find_frame<KeepalivePolicyFrame>(frames)) {
    path.has_policy = true;
    interval_.set_min_interval(policy->min_interval);
  }
  if (reply != nullptr && offer != nullptr) {
    const auto* busy = find_frame<BusyFrame>(frames);
    overloaded_until_ = busy != nullptr ? now + busy->duration : MonotonicTime{};
  }
  if (find_frame<LossNoticeFrame>(frames) != nullptr) record_large_message_loss();
  if (find_frame<MtuProbeFrame>(frames) != nullptr) {
    size_check_ = {};
    is_udp_too_small_ = false;
    change_carrier({Transport::kUdp, carrier_.ip_version});
  }

  if (is_reply(frames)) {
    if (carrier != carrier_) {
      record_other_carrier(route, carrier, challenge);
      // An answer to a challenge on another carrier would move the proxy's downlink there. Any
      // other reply may predate such an answer, so it validates nothing.
      if (carrier != carrier_ || challenge == nullptr) return;
    }
    // Each datagram in flight gets the same challenge.
    if (challenge != nullptr && path.is_probing && path.challenge_token == challenge->token) return;
    if (challenge != nullptr) {
      record_challenge(now, route, *challenge);
    } else if (reply != nullptr) {
      path.challenge_token.reset();
    }
    record_reply(now, route);

    const bool is_acknowledgement = find_frame<AckFrame>(frames) != nullptr;
    const bool is_unavailable = find_frame<UnavailableFrame>(frames) != nullptr;
    if (is_unavailable || is_acknowledgement || reply != nullptr)
      path.is_unavailable = is_unavailable;
    if (is_unavailable && reply != nullptr)
      path.unavailable_count = std::min(path.unavailable_count + 1, 2);
    const bool is_validated = reply != nullptr ? reply->is_path_validated : is_acknowledgement;
    // A reply that no keepalive has asked for may have crossed a CLOSE.
    if (is_validated && challenge == nullptr && (path.has_answered || path.probe_count != 0)) {
      record_answer(now, path);
    }
  }
  idle_since_ = now;
}

void PathModel::record_resync(MonotonicTime now, Route& route, Carrier carrier, bool is_new_epoch) {
  if (count_answering_paths() == 0) change_carrier(carrier);
  if (is_new_epoch && add_known_epoch(route.entry.epoch)) record_change(now, Change::kEpoch);
  if (size_check_.deadline != kNoDeadline) size_check_ = {.request = size_check_.request};
  record_reply(now, route);
  route.path.is_open = true;
  route.path.is_unavailable = false;
  route.path.validation = Path::Validation::kPending;
  route.path.is_awaited |= is_new_epoch;
  route.path.is_starting |= is_new_epoch;
  route.path.request_keepalive(Priority::kAnswer);
}

void PathModel::record_change(MonotonicTime now, Change change) {
  budget_.expire_surplus(now);
  budget_.add_change(change, now + std::min(interval_.get_interval(), kMaxSurplusLifetime));
  if (change != Change::kRoute) return;
  // Lost proxies explain timeouts better than congestion does, and an unused path may be needed.
  for (Route& route : routes_) {
    if (route.path.unanswered_count != 0) route.path.require_validation(Path::Validation::kPending);
  }
}

void PathModel::record_alert(Route* notifier, ProxyId lost_id, bool has_failed) {
  if (notifier != nullptr) {
    notifier->path.reported_proxy_id = lost_id;  // It has missed any later report.
    if (!notifier->path.is_responsive()) notifier->path.request_keepalive(Priority::kSuspicion);
  }
  Route* lost = routes_.find_route(lost_id);
  if (lost == nullptr || !lost->path.was_contacted()) return;
  lost->path.has_failed |= has_failed;
  lost->path.require_validation(Path::Validation::kPending);
  // A repeated alert can cross the report of a replacement, which answers and ranks higher.
  const ProxyIdList settled_ids = list_settled_proxies();
  if (!lost->path.has_failed && !settled_ids.empty() &&
      std::ranges::count(settled_ids, lost_id) == 0) {
    return;
  }
  // One keepalive restores the path if the alert was false, or if its proxy has returned.
  if (lost->is_listed && (notifier != nullptr || lost->path.has_failed)) {
    lost->path.request_keepalive(has_failed ? Priority::kRoutine : Priority::kRepair);
  }
}

bool PathModel::add_known_epoch(const Epoch& epoch) {
  if (std::ranges::count(known_epochs_, epoch) != 0) return false;
  known_epochs_.push_back(epoch);
  return true;
}

void PathModel::record_prompt(MonotonicTime now, const Route* sender, const Epoch& epoch,
                              std::uint64_t echo) {
  if (echo == 0 && routes_.find_route(epoch) == nullptr && add_known_epoch(epoch)) {
    record_change(now, Change::kEpoch);
  }
  // Replays can spend what the priority allows.
  Priority priority = count_answering_paths() == 0 ? Priority::kRepair : Priority::kSuspicion;
  if (sender != nullptr) priority = Priority::kAnswer;
  for (Route& route : routes_) {
    if ((sender == nullptr ? route.path.was_contacted() : sender == &route) &&
        (echo == 0 || echo >= route.latest_echo)) {
      route.path.is_awaited |= sender != nullptr;
      route.path.request_keepalive(priority);
    }
  }
}

// The other copy may complete the message, so its timeout would not reveal that this path failed.
void PathModel::record_fragment_sent(MonotonicTime now, Route& route) {
  Path& path = route.path;
  if (path.reply_deadline != kNoDeadline) return;
  path.reply_deadline = std::max({now + 2 * path.rtt.get_timeout(0),
                                  now + compute_probe_timeout(path), path.min_ack_deadline});
  next_deadline_ = std::min(next_deadline_, path.reply_deadline);
}

void PathModel::record_large_message_loss() {
  if (carrier_.transport == Transport::kTcp) return;
  size_check_.request =
      std::min(size_check_.request, is_udp_too_small_ ? Priority::kAnswer : Priority::kSuspicion);
}

// The count of unanswered attempts continues, or a phone that often sleeps would never replace an
// unusable flow.
void PathModel::record_network_change(MonotonicTime now, RandomSource& random) {
  record_timeouts(now);
  for (Route& route : routes_) {
    Path& path = route.path;
    if (!path.is_answering()) path = {.is_open = path.is_open};
    path.is_probing = false;
    path.reply_deadline = kNoDeadline;
    // An unused path without a timeout would keep the flow from becoming silent, and from
    // searching.
    if (path.is_open) path.request_keepalive(Priority::kRepair);
  }
  request_validations();
  record_change(now, Change::kNetwork);
  size_check_ = {.request = Priority::kRoutine};
  is_udp_too_small_ &= carrier_.transport == Transport::kTcp;
  is_carrier_confirmed_ = false;
  search_count_ = 0;
  search_at_ = {};
  idle_since_ = kNoDeadline;
  // The random phase spreads the keepalives of phones that connect or wake together.
  round_deadline_ = now + random.generate_duration(1us, get_round_period());
}

void PathModel::record_admission() {
  is_admitted_ = true;
  max_unanswered_count_ = unanswered_count_ + kAttemptsAfterAdmission;
  search_count_ = 0;
  search_at_ = {};
}

// The next connection follows a timeout, so that it is not made once the network is back. The
// longer an outage lasts, the fewer are pending at its end.
void PathModel::record_failed_connection(RandomSource& random) {
  if (!is_admitted_ && get_silence_deadline() == kNoDeadline) return;
  is_admitted_ = false;
  failed_connection_count_ =
      std::min(failed_connection_count_ + 1, kMaxAttemptsBetweenConnections - 1);
  max_unanswered_count_ =
      unanswered_count_ + 1 + random.generate_u64() % (failed_connection_count_ + 1);
}

// Neither an outage nor congestion refuses a connection, so the next address need not wait.
void PathModel::record_refused_connection(RandomSource& random, std::size_t address_count) {
  if (!is_admitted_ && get_silence_deadline() == kNoDeadline) return;
  if (is_admitted_ || ++refused_connection_count_ >= address_count)
    record_failed_connection(random);
}

// On a network that has worked, one slow reply suggests congestion, and two a longer round trip.
bool PathModel::accept_slow_reply(MonotonicTime now) {
  if (!get_ranking().is_silent) return false;
  if (is_silence_suspicious() || std::exchange(has_slow_reply_, true)) return true;
  search_at_ = std::min(search_at_, now);
  return false;
}

void PathModel::record_stream_loss() {
  has_lost_stream_ |= search_count_ == 0;
  record_doubt();
}

void PathModel::record_doubt() {
  for (const std::uint8_t index : get_ranking().in_use) {
    routes_[index].path.request_keepalive(Priority::kAnswer);
  }
}

std::size_t PathModel::count_answering_paths() const {
  return std::ranges::count_if(routes_, &Path::is_answering, &Route::path);
}

ProxyIdList PathModel::list_settled_proxies() const {
  ProxyIdList proxy_ids;
  for (const std::uint8_t index : get_ranking().active) {
    if (routes_[index].path.is_answering()) proxy_ids.push_back(routes_[index].entry.proxy_id);
  }
  return proxy_ids.size() == path_count_ ? proxy_ids : ProxyIdList{};
}

bool PathModel::is_in_use(const Route& route) const {
  return std::ranges::any_of(get_ranking().in_use,
                             [&](std::uint8_t index) { return &routes_[index] == &route; });
}

bool PathModel::is_trusted(const Route& route) const {
  const Path& path = route.path;
  if (path.is_minority()) {
    return std::ranges::none_of(
        routes_,
        [](const Path& other) {
          return other.is_responsive() && !other.is_minority() && !other.is_unavailable;
        },
        &Route::path);
  }
  // A draining proxy is unlisted too, but no other proxy disputes its view.
  return ((route.is_listed || path.is_unavailable) && !path.has_failed) ||
         &routes_[get_ranking().ranked.front()] == &route;
}

MonotonicTime PathModel::get_silence_deadline() const {
  if (unanswered_count_ < max_unanswered_count_ || latest_timeout_at_ < overloaded_until_ ||
      !is_silence_long(latest_timeout_at_)) {
    return kNoDeadline;
  }
  return first_timeout_at_ + options_.silence_timeout;
}

// The margin lets two rounds, of 98% of the interval each, span the default timeout.
bool PathModel::is_silence_long(MonotonicTime time) const {
  return time - first_timeout_at_ >= options_.silence_timeout * 7 / 8;
}

void PathModel::record_reply(MonotonicTime now, Route& route) {
  has_lost_stream_ = has_slow_reply_ = false;
  if (unanswered_count_ != 0) {
    // A path that the search has just opened already counts as responsive.
    const bool was_silent = search_count_ != 0 || get_ranking().is_silent;
    was_silent_in_round_ |= was_silent;
    for (Route& other : routes_) {
      if (other.path.unanswered_count == 0) continue;
      const bool was_suspect = std::exchange(other.path.is_suspect, true);
      if (!was_silent || (was_suspect && other.path.has_failed)) continue;
      // Its timeouts during the silence are no evidence against it, and it gets one retry.
      if (!was_suspect) other.path.unanswered_count = 1;
      other.path.probe_count = 1;
      other.path.retry_at = now;
    }
    unanswered_count_ = search_count_ = failed_connection_count_ = 0;
    max_unanswered_count_ = kAttemptsBeforeAdmissionCheck;
    refused_connection_count_ = 0;
    is_admitted_ = false;
    search_at_ = {};
    deferred_challenge_.reset();
  }
  Path& path = route.path;
  path.has_answered &= !std::exchange(path.has_failed, false);
  // The timeout was not this path's fault, and the next ones probably have the same cause.
  if (std::exchange(path.unanswered_count, 0) != 0) path.min_ack_deadline = now + kAckGracePeriod;
  path.is_suspect = false;
  path.is_probing = false;
  path.reply_deadline = kNoDeadline;
  path.retry_at = now + compute_probe_timeout(path) + compute_retry_pause(path.probe_count + 1);
}

void PathModel::record_other_carrier(Route& route, Carrier carrier,
                                     const PathChallengeFrame* challenge) {
  const Transport best_transport = is_udp_too_small_ ? Transport::kTcp : Transport::kUdp;
  const bool is_better =
      carrier.transport == best_transport && carrier_.transport != best_transport;
  if (is_better && (challenge != nullptr || is_udp_too_small_)) return change_carrier(carrier);
  if (count_answering_paths() != 0 || (route.path.is_unavailable && route.path.is_responsive()))
    return;
  if (!is_carrier_confirmed_ || has_slow_reply_ || challenge == nullptr)
    return change_carrier(carrier);
  // An outage may just have ended, so a carrier that has worked gets one more attempt.
  deferred_challenge_ = {route.entry.proxy_id, challenge->token, carrier};
  route.path.is_probing = false;
  route.path.reply_deadline = kNoDeadline;
  route.path.request_keepalive(Priority::kAnswer);
}

// The proxy has confirmed the phone's address.
void PathModel::record_answer(MonotonicTime now, Path& path) {
  path.validation = Path::Validation::kComplete;
  path.request = Priority::kNone;
  if (path.is_unavailable) return;
  path.unavailable_count = 0;
  path.is_starting = false;
  path.has_answered = true;
  path.probe_count = 0;
  path.retry_at = now + compute_probe_timeout(path);
  has_connected_ = true;
  is_carrier_confirmed_ = true;
}

void PathModel::record_challenge(MonotonicTime now, Route& route,
                                 const PathChallengeFrame& challenge) {
  challenge_ = {route.entry.proxy_id, challenge.token, carrier_};
  route.path.require_validation(Path::Validation::kPending);
  if (!challenge.is_address_change || route.path.validation == Path::Validation::kNewCarrier)
    return;

  // Until the proxy has validated the new address, each challenge reports the same change.
  const bool is_repeated = route.path.validation == Path::Validation::kNewAddress;
  route.path.require_validation(Path::Validation::kNewAddress);
  // Without keepalives, the NAT mapping of an unused path expires although the others persist.
  if (!is_in_use(route) && count_answering_paths() >= path_count_) return;
  request_validations();
  if (carrier_.transport == Transport::kTcp) return;
  size_check_.request = std::min(size_check_.request, Priority::kRoutine);
  if (!is_repeated && route.path.is_answering() && idle_since_ != kNoDeadline) {
    interval_.handle_address_change(now - idle_since_);
    round_deadline_ = std::min(round_deadline_, now + get_round_period());
  }
}

void PathModel::record_timeouts(MonotonicTime now) {
  RouteIndexes timed_out;
  for (std::size_t index = 0; index < routes_.size(); ++index) {
    Path& path = routes_[index].path;
    if (path.reply_deadline > now) continue;
    timed_out.push_back(index);
    count_unanswered_attempt(now);
    // If keepalives are lost too, then lost MTU probes say nothing about their size.
    if (path.is_probing && !path.has_failed && carrier_.transport == Transport::kUdp &&
        size_check_.request != Priority::kNone) {
      size_check_ = {.request = Priority::kOptional};
      is_udp_too_small_ = false;
    }
    if (!path.has_failed) idle_since_ = kNoDeadline;
    path.unanswered_count = std::min(path.unanswered_count + 1, Path::kTimeoutsBeforeFailure);
    path.reply_deadline = kNoDeadline;
    path.is_probing = false;
    // This also slows a path that replaces a failed one while the phone's link is down.
    const Duration flow_pause =
        std::min<Duration>(compute_retry_pause(unanswered_count_), now - first_timeout_at_ - 1s);
    path.retry_at = now + std::max(compute_retry_pause(path.probe_count), flow_pause);
  }
  if (!timed_out.empty() && !get_ranking().is_silent) {
    for (const std::uint8_t index : timed_out) {
      const Path& path = routes_[index].path;
      // The other path's reply predates both timeouts, and the NAT may since have rebound.
      if (path.unanswered_count == 2 && !path.is_suspect && !path.has_failed) {
        for (const std::uint8_t other_index : get_ranking().in_use) {
          Path& other = routes_[other_index].path;
          if (other.is_answering()) other.request_keepalive(Priority::kRoutine);
        }
      }
      // Loss on every path suggests congestion, to which a new route would add.
      const bool is_excused =
          was_silent_in_round_ && path.validation == Path::Validation::kComplete;
      if (path.unanswered_count < Path::kTimeoutsBeforeFailure || is_excused) continue;
      routes_[index].path.has_failed = true;
      routes_[index].configured_address_number = 0;
    }
  }
  if (deferred_challenge_ && std::ranges::any_of(timed_out, [&](std::uint8_t index) {
        return routes_[index].entry.proxy_id == deferred_challenge_->proxy_id;
      })) {
    challenge_ = std::exchange(deferred_challenge_, {});
    change_carrier(challenge_->carrier);
  }
  if (size_check_.deadline <= now) record_size_timeout();
}

void PathModel::count_unanswered_attempt(MonotonicTime now) {
  if (unanswered_count_++ == 0) first_timeout_at_ = now;
  latest_timeout_at_ = now;
}

void PathModel::record_size_timeout() {
  const SizeCheck check = std::exchange(size_check_, {});
  if (carrier_.transport == Transport::kTcp || is_udp_too_small_) return;
  size_check_ = {.request = Priority::kRepair, .has_lost_probe = true};
  is_udp_too_small_ = check.has_lost_probe;
}

void PathModel::change_carrier(Carrier carrier) {
  if (std::exchange(carrier_, carrier) == carrier) return;
  for (Route& route : routes_) {
    route.path.is_probing = false;
    route.path.require_validation(Path::Validation::kNewCarrier);
  }
  // UDP may only have been the first to answer after an outage.
  if (carrier.transport == Transport::kUdp && is_udp_too_small_) {
    size_check_.request = std::min(size_check_.request, Priority::kRepair);
  }
  request_validations();
}

void PathModel::request_validations() {
  record_doubt();
  for (Route& route : routes_) {
    route.path.require_validation(Path::Validation::kPending);
  }
}

// A NAT's timeout often equals the interval, and timers and packets can be late.
Duration PathModel::get_round_period() const { return interval_.get_interval() * 49 / 50; }

}  // namespace sigedge::client
