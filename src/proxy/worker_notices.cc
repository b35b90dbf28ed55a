// The part of Worker that contacts phones unprompted: when it drains, when another proxy is lost,
// and when they have yet to learn its epoch.

#include <algorithm>

#include "proxy/worker.h"

namespace sigedge::proxy {
namespace {

static_assert(Pacer::kMaxLag >= Worker::kTickInterval, "ticks alone must keep the pace");

// Each prompt, and two alerts in three, cost some worker a store read and two or three exchanges.
constexpr std::size_t kAlertsPerSecond = 45'000;
// After a mass failure, the survivors need their capacity for messages. Most phones of a large
// proxy then repair their routes at their next keepalive.
constexpr std::size_t kAlertsPerSecondAfterMassFailure = 5000;
// A prompt is not urgent: a phone that is being called gets its own at once.
constexpr std::size_t kPromptsPerSecond = 5000;
constexpr std::size_t kNoticesPerSecondDuringCongestion = 2000;
// More waiting loads mean that the stores are not keeping up.
constexpr std::size_t kCongestedLoadCount = 2048;

// Includes the third route, which a phone uses while another is silent. Leaves room for a route
// list.
FrameList make_route_alerts(const EndpointId& endpoint, const Placement& settled_placement,
                            std::span<const Placement::Node> lost_proxies) {
  FrameList alerts;
  for (const Placement::Node& proxy : lost_proxies) {
    if (alerts.size() == kMaxFrameCount - 1) break;
    if (settled_placement.would_list_proxy(endpoint, proxy)) {
      alerts.emplace_back(RouteAlertFrame{proxy.proxy_id});
    }
  }
  return alerts;
}

}  // namespace

void Worker::send_notices(MonotonicTime now) {
  advance_time(now);
  if (is_draining_) return send_drain_notices();
  if (!can_repair_routes()) return;
  send_route_alerts();
  send_resync_prompts();
}

MonotonicTime Worker::get_notice_deadline() const {
  if (is_draining_) {
    return has_pending_drain_notices() ? drain_pacer_.get_deadline() : kNoDeadline;
  }
  if (!can_repair_routes()) return kNoDeadline;
  return std::min(repair_schedule_.get_next_deadline(),
                  has_pending_prompts() ? prompt_pacer_.get_deadline() : kNoDeadline);
}

void Worker::send_drain_notices() {
  while (has_pending_drain_notices() && drain_pacer_.is_due(now_)) {
    if (drain_backlog_.is_empty()) {
      drain_backlog_ = FlowBacklog(flows_.list_segment_ids(drain_segment_index_++));
    }
    const std::vector<Flow*> flows = find_reachable_flows(drain_backlog_.take_batch());
    for (const Flow* flow : flows) send_with_routes(*flow, {UnavailableFrame{}});
    drain_pacer_.add_delay(now_, Duration(1s) * flows.size() / options_.drain_flows_per_s);
  }
}

void Worker::send_route_alerts() {
  const std::size_t lost_count = peers_.get_unlisted_count();
  const bool is_mass_failure = 3 * lost_count >= view_.route_planner->get_proxy_count();
  const std::size_t rate = is_mass_failure ? kAlertsPerSecondAfterMassFailure : kAlertsPerSecond;
  while (const std::optional<RepairSchedule::Step> step = repair_schedule_.start_step(now_)) {
    std::size_t alert_count = 0;
    for (const Flow* flow : find_reachable_flows(step->flow_ids)) {
      FrameList alerts =
          make_route_alerts(flow->endpoint, peers_.get_settled_placement(), step->lost_proxies);
      if (alerts.empty()) continue;
      send_with_routes(*flow, std::move(alerts));
      ++alert_count;
    }
    statistics_.route_alert_count += alert_count;
    repair_schedule_.finish_step(now_, *step, compute_notice_delay(alert_count, rate));
  }
}

void Worker::send_resync_prompts() {
  while (has_pending_prompts() && prompt_pacer_.is_due(now_)) {
    std::size_t flow_count = 1;
    if (prompt_backlog_.is_empty() && unprompted_segment_count_ != 0) {
      prompt_backlog_ = FlowBacklog(flows_.list_segment_ids(--unprompted_segment_count_));
      continue;
    }
    if (!prompt_backlog_.is_empty()) {
      // Flows that need no prompt count too, or a search through many of them would have no pause.
      const std::vector<FlowId> flow_ids = prompt_backlog_.take_batch();
      for (const Flow* flow : find_reachable_flows(flow_ids)) {
        if (flow->epoch_number != epoch_number_) send_prompt(*flow, flow->path);
      }
      flow_count = flow_ids.size();
    } else if (const RestoredHint* hint = hints_.visit_next_hint()) {
      if (hint->next_prompt_at == MonotonicTime{}) use_restored_hint(hint->endpoint, {});
    }
    prompt_pacer_.add_delay(now_, compute_notice_delay(flow_count, kPromptsPerSecond));
  }
}

std::vector<Flow*> Worker::find_reachable_flows(std::span<const FlowId> flow_ids) const {
  flows_.prefetch_flows(flow_ids);
  std::vector<Flow*> flows;
  for (const FlowId& flow_id : flow_ids) {
    Flow* flow = flows_.find_flow(flow_id);
    if (flow != nullptr && flow->has_path && !check_validity(*flow)) flows.push_back(flow);
  }
  return flows;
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

// A phone answers any authentic datagram under an epoch that it lacks with keepalives.
void Worker::send_prompt(const Flow& flow, const PhonePath& path) {
  ++statistics_.resync_prompt_count;
  send_frames(flow, path, /*echo=*/0, {});
}

void Worker::send_with_routes(const Flow& flow, FrameList frames) {
  frames.emplace_back(
      RoutesFrame{get_route_planner()->plan_routes(flow.endpoint, flow.path.address.ip)});
  send_frames(flow, flow.path, flow.window.get_highest(), frames);
}

// Surviving proxies share the work of a repair evenly, so this worker's congestion stands for that
// of the workers to which it sends phones.
Duration Worker::compute_notice_delay(std::size_t notice_count, std::size_t rate_per_s) const {
  const bool is_congested =
      overload_.has_backlog() || load_queue_.get_load_count() > kCongestedLoadCount;
  return Duration(1s) * notice_count /
         (is_congested ? kNoticesPerSecondDuringCongestion : rate_per_s);
}

// Without a gateway, phones would find this worker unavailable, and its view of the other proxies
// is outdated.
bool Worker::can_repair_routes() const {
  return trunks_.is_serving() && overload_.get_level() < ShedLevel::kRouteRepair;
}

bool Worker::has_pending_drain_notices() const {
  return drain_segment_index_ < flows_.get_segment_count() || !drain_backlog_.is_empty();
}

bool Worker::has_pending_prompts() const {
  return unprompted_segment_count_ != 0 || !prompt_backlog_.is_empty() ||
         hints_.has_unvisited_hints();
}

}  // namespace sigedge::proxy
