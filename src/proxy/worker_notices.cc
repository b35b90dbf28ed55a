// The part of Worker that contacts phones unprompted: when it drains, when another proxy is lost
// or joins, when they have yet to learn its epoch, and when their flows' cluster key is removed.

#include <algorithm>

#include "proxy/worker.h"

namespace sigedge::proxy {
namespace {

// Alerts about a proxy that has returned send all of its phones back to it, and their confirmations
// do not show its load. All other proxies together use only this fraction of the maximum rate.
constexpr double kReturnRateFraction = 0.125;
// A handshake takes about this many times the CPU time of a new route.
constexpr double kRenewalCost = 64;
// Hints are not worth a read while the flows of phones that have come by themselves are waiting.
constexpr std::size_t kMaxLoadCountForPrompts = 256;

}  // namespace

void Worker::send_notices(MonotonicTime now) {
  advance_time(now);
  if (overload_.has_backlog() || overload_.get_level() >= ShedLevel::kNotices ||
      get_notice_deadline() > now)
    return;
  while (const Flow* flow = notices_.take_due_flow(now)) send_notice(*flow);
  while (!is_draining_ && notices_.get_next_send_time() <= now &&
         load_queue_.get_load_count() < kMaxLoadCountForPrompts) {
    const RestoredHint* hint = hints_.visit_next_hint(now);
    if (hint == nullptr) break;
    use_restored_hint(hint->endpoint, {}, /*has_priority=*/false);
    notices_.add_cost(now, 1);
  }
}

// Without a gateway, phones would find this worker unavailable, and its view of the other proxies
// is outdated.
MonotonicTime Worker::get_notice_deadline() const {
  if (is_draining_) return notices_.get_next_deadline();
  if (!trunks_.is_serving()) return kNoDeadline;
  return std::min(notices_.get_next_deadline(),
                  std::max(hints_.get_next_visit_time(), notices_.get_next_send_time()));
}

bool Worker::needs_notice(Flow& flow) const {
  if (!flow.has_path || !can_contact_phone(flow)) return false;
  if (flow.key_state == KeyState::kRemoved) return flow.reports_routes;
  return flow.epoch_number != epoch_number_ || (is_draining_ && !flow.knows_cause(drain_cause_)) ||
         !find_failed_routes(flow, /*includes_confirmed=*/false).empty() || needs_invitation(flow);
}

// Gateways already prefer a joining proxy. Of a phone's two proxies, the one that stays invites it.
bool Worker::needs_invitation(const Flow& flow) const {
  if (!flow.reports_routes || flow.knows_cause(join_cause_) || !options_.keepalive.has_standby)
    return false;
  return std::ranges::any_of(peers_.get_joining_proxies(), [&](const Placement::Node& proxy) {
    if (flow.other_proxy == to_proxy_tag(proxy.proxy_id) ||
        !peers_.get_settled_placement().would_list_proxy(flow.endpoint, proxy)) {
      return false;
    }
    const RouteList routes = get_route_planner()->plan_routes(flow.endpoint, flow.path.address.ip);
    return std::ranges::all_of(
        std::span(routes.entries).first(std::min<std::size_t>(routes.entries.size(), 2)),
        [&](const RouteEntry& entry) {
          return entry.proxy_id == proxy_id_ || entry.proxy_id == proxy.proxy_id;
        });
  });
}

void Worker::send_notice(const Flow& flow) {
  if (flow.epoch_number != epoch_number_) {
    send_prompt(flow, flow.path);
    return notices_.spend_credit(now_, /*sender_count=*/1);
  }
  if (flow.key_state == KeyState::kRemoved) {
    send_frames(flow, flow.path, flow.window.get_highest(), {RenewFrame{}});
    return notices_.add_cost(now_, kRenewalCost);
  }
  const RoutePlanner& planner = *get_route_planner();
  FrameList frames{RoutesFrame{planner.plan_routes(flow.endpoint, flow.path.address.ip)}};
  FailedProxies failed_ids;
  if (is_draining_) {
    frames.emplace_back(UnavailableFrame{});
  } else {
    ++statistics_.route_alert_count;
    failed_ids = find_failed_routes(flow, /*includes_confirmed=*/false);
    for (const ProxyId proxy_id : failed_ids) frames.emplace_back(RouteAlertFrame{proxy_id});
  }
  const bool has_returned =
      !failed_ids.empty() &&
      std::ranges::none_of(failed_ids, std::bind_front(&PeerMonitor::is_lost, &peers_));
  if (flow.reports_routes) frames.emplace_back(trunks_.make_offer(flow.endpoint));
  // A phone confirms by reporting another route. Otherwise it must answer a challenge.
  if (!flow.reports_routes || is_draining_ || has_returned) {
    frames.emplace_back(PathChallengeFrame{notices_.get_latest_cause()});
  }
  send_frames(flow, flow.path, flow.window.get_highest(), frames);
  const std::size_t proxy_count = planner.get_proxy_count();
  if (has_returned)
    return notices_.add_cost(now_, static_cast<double>(proxy_count) / kReturnRateFraction);
  const bool is_invitation = !is_draining_ && failed_ids.empty();
  notices_.spend_credit(now_, is_invitation ? proxy_count : 1);
}

// A phone that reports no route may be using any in its list.
Worker::FailedProxies Worker::find_failed_routes(const Flow& flow, bool includes_confirmed) const {
  const ProxyId first_id = to_min_proxy_id(flow.other_proxy);
  FailedProxies proxy_ids;
  for (auto entry = failures_.lower_bound(first_id); entry != failures_.end(); ++entry) {
    const auto& [proxy_id, failure] = *entry;
    if (flow.reports_routes && to_proxy_tag(proxy_id) != flow.other_proxy) break;
    if (flow.knows_cause(failure.cause) && !includes_confirmed) continue;
    // Its remaining phones return with their next keepalives, which spreads them over an interval.
    if (flow.notice_count == 0 && now_ - failure.detected_at > timing::kMaxTakeoverDelay &&
        !peers_.is_lost(proxy_id)) {
      continue;
    }
    if (flow.reports_routes ||
        peers_.get_settled_placement().would_list_proxy(flow.endpoint, failure.proxy)) {
      proxy_ids.push_back(proxy_id);
      if (proxy_ids.size() == kMaxAlertCount) break;
    }
  }
  return proxy_ids;
}

// Returns null, and discards the hint, if its flow is known to be of no use for `endpoint`.
RestoredHint* Worker::find_usable_hint(const EndpointId& endpoint) {
  RestoredHint* hint = hints_.find_restored_hint(endpoint);
  if (hint == nullptr) return nullptr;
  Flow* flow = flows_.find_flow(hint->flow_id);
  const bool is_usable = flow == nullptr ? !check_loadability(hint->flow_id)
                                         : flow->endpoint == endpoint && !check_validity(*flow);
  if (is_usable) return hint;
  hints_.discard_restored_hint(endpoint);
  return nullptr;
}

// Prompts the phone once its flow is loaded, and holds `frame`, unless it is empty, until the phone
// has validated a path (I7). Returns false if `endpoint` has no usable hint.
bool Worker::use_restored_hint(const EndpointId& endpoint, ByteView frame, bool has_priority) {
  RestoredHint* hint = find_usable_hint(endpoint);
  if (hint == nullptr) return false;
  Flow* flow = flows_.find_flow(hint->flow_id);
  if (flow == nullptr) {
    load_queue_.hold_frame(hint->flow_id, endpoint, frame, has_priority);
    start_reads();
    return true;
  }
  if (!frame.empty()) {
    path_validator_.await_path(now_, *flow);
    path_validator_.hold_frame(*flow, frame);
  }
  if (now_ >= hint->next_prompt_at) {
    hint->next_prompt_at = now_ + kMinPromptInterval;
    send_prompt(*flow, hint->path);
  }
  return true;
}

// A phone answers any authentic datagram under an epoch that it lacks with keepalives. The alert
// tells it which route needs them.
void Worker::send_prompt(const Flow& flow, const PhonePath& path) {
  ++statistics_.resync_prompt_count;
  send_frames(flow, path, /*echo=*/0, {RouteAlertFrame{proxy_id_}});
}

}  // namespace sigedge::proxy
