// The part of Worker that contacts phones unprompted: when it drains, when another proxy is lost,
// when they have yet to learn its epoch, and when their flows' cluster key is removed.

#include <algorithm>

#include "proxy/worker.h"

namespace sigedge::proxy {
namespace {

// Alerts about a proxy that has returned send all of its phones back to it, and its load is unknown
// here. All other proxies together therefore use only this fraction of one worker's rate.
constexpr double kReturnRateFraction = 0.125;
// A handshake takes about this many times the CPU time of a new route.
constexpr double kRenewalCost = 64;

bool lacks_standby(const Flow& flow) {
  return flow.reports_routes && flow.other_proxy == ProxyTag{};
}

}  // namespace

void Worker::send_notices(MonotonicTime now) {
  advance_time(now);
  if (overload_.has_backlog() || get_notice_deadline() > now) return;
  while (const Flow* flow = notices_.take_due_flow(now)) notices_.add_cost(now, send_notice(*flow));
  while (!is_draining_ && notices_.get_next_send_time() <= now) {
    const RestoredHint* hint = hints_.visit_next_hint(now);
    if (hint == nullptr) break;
    use_restored_hint(hint->endpoint, {});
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
         !find_failed_routes(flow, /*includes_confirmed=*/false).empty();
}

// Returns the cost of the notice, for NoticeScan.
double Worker::send_notice(const Flow& flow) {
  if (flow.epoch_number != epoch_number_) {
    send_prompt(flow, flow.path);
    return 1;
  }
  if (flow.key_state == KeyState::kRemoved) {
    send_frames(flow, flow.path, flow.window.get_highest(), {RenewFrame{}});
    return kRenewalCost;
  }
  const RoutePlanner& planner = *get_route_planner();
  FrameList frames{RoutesFrame{planner.plan_routes(flow.endpoint, flow.path.address.ip)}};
  bool has_lost_route = false;
  if (is_draining_) {
    frames.emplace_back(UnavailableFrame{});
  } else {
    ++statistics_.route_alert_count;
    for (const ProxyId proxy_id : find_failed_routes(flow, /*includes_confirmed=*/false)) {
      if (!lacks_standby(flow)) frames.emplace_back(RouteAlertFrame{proxy_id});
      has_lost_route |= peers_.is_lost(proxy_id);
    }
  }
  if (flow.reports_routes) frames.emplace_back(trunks_.make_offer(flow.endpoint));
  // A phone confirms by reporting another route. Otherwise it must answer a challenge.
  if (!flow.reports_routes || !has_lost_route) {
    frames.emplace_back(PathChallengeFrame{notices_.get_latest_cause()});
  }
  send_frames(flow, flow.path, flow.window.get_highest(), frames);
  if (is_draining_ || has_lost_route) return 1;
  return static_cast<double>(planner.get_proxy_count()) / kReturnRateFraction;
}

// A phone that reports no route may be using any in its list. One without a standby needs to know
// only of those that have returned.
Worker::FailedProxies Worker::find_failed_routes(const Flow& flow, bool includes_confirmed) const {
  const bool is_route_known = flow.other_proxy != ProxyTag{};
  const ProxyId first_id = to_min_proxy_id(flow.other_proxy);
  FailedProxies proxy_ids;
  for (auto entry = failures_.lower_bound(first_id); entry != failures_.end(); ++entry) {
    const auto& [proxy_id, failure] = *entry;
    if (is_route_known && to_proxy_tag(proxy_id) != flow.other_proxy) break;
    if (flow.knows_cause(failure.cause) && !includes_confirmed) continue;
    // Its remaining phones return with their next keepalives, which spreads them over an interval.
    if (flow.notice_count == 0 && now_ - failure.detected_at > timing::kMaxTakeoverDelay &&
        !peers_.is_lost(proxy_id)) {
      continue;
    }
    if (lacks_standby(flow) && (!options_.keepalive.has_standby || peers_.is_lost(proxy_id))) {
      continue;
    }
    if (is_route_known ||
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
bool Worker::use_restored_hint(const EndpointId& endpoint, ByteView frame) {
  RestoredHint* hint = find_usable_hint(endpoint);
  if (hint == nullptr) return false;
  Flow* flow = flows_.find_flow(hint->flow_id);
  if (flow == nullptr) {
    load_queue_.hold_frame(hint->flow_id, endpoint, frame);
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
