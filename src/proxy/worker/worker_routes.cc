// The part of Worker that tells phones which routes to keep. It contacts one unprompted only when
// it drains, when the flow's cluster key is removed, and when a message waits for a resync.

#include <algorithm>

#include "protocol/wire/renewal_proof.h"
#include "proxy/worker/worker.h"

namespace sigedge::proxy {
namespace {

// Between two notices. A drain's notices only shorten that of a small proxy, and must not add
// visibly to a fleet's packets. A phone whose key is removed has no service until it renews.
constexpr Duration kDrainNoticeDelay = 20ms;
constexpr Duration kRenewalNoticeDelay = 1ms;
// Idle phones from another cell that a proxy admits at once: per second in any case, and in one
// interval for each route that it has. The latter adds a third to its packets.
constexpr double kMinArrivalRate = 100;
constexpr double kBaseArrivalsPerRoute = 1.0 / 15;

}  // namespace

bool Worker::add_route_updates(const Flow& flow, const FrameList& frames, bool is_new_path,
                               GatewayId offered_id, FrameList& reply) {
  const std::uint32_t digest = find_frame<KeepaliveFrame>(frames)->list_digest;
  const auto* report = find_frame<RouteReportFrame>(frames);
  const auto* status = find_frame<PhoneStatusFrame>(frames);
  RouteRequest request{.max_route_count = options_.route_count};
  ProxyIdList proxy_ids{proxy_id_};
  bool has_lost_route = false;
  if (report != nullptr) {
    request.open_ids = std::span(report->proxy_ids).first(report->open_count);
    request.failed_ids = std::span(report->proxy_ids).subspan(report->open_count);
  } else {
    // Such a phone keeps the first two routes of its list, and names its other one.
    const auto other_id = status != nullptr ? peers_.find_proxy(status->other_proxy) : std::nullopt;
    has_lost_route = other_id && trunks_.is_serving() && peers_.is_lost(*other_id);
    if (has_lost_route) reply.emplace_back(RouteAlertFrame{*other_id});
    if (other_id) proxy_ids.push_back(*other_id);
    request = {.max_route_count = std::min<std::size_t>(options_.route_count, 2),
               .open_ids = proxy_ids};
  }
  const bool needs_policy = find_frame<KeepalivePolicyFrame>(frames) != nullptr;
  if (needs_policy) reply.emplace_back(KeepalivePolicyFrame{options_.min_keepalive_interval});
  if (digest == 0 && !has_lost_route && !needs_policy) return true;

  request.is_isolated = !trunks_.is_serving() || trunks_.is_minority(flow.endpoint);
  request.gateway_zone = trunks_.find_zone(offered_id);
  request.draw = compute_admission_draw(
      flow.endpoint,
      cluster_time_.time_since_epoch() / timing::compute_round_period(options_.keepalive.interval));
  // A phone with a new flow or address waits for its third route only at a proxy that is busy.
  if (is_new_path) {
    request.draw *= 1.0 * RouteCapacity::kMaxAdmission / RouteCapacity::kAllSecondRoutes - 1;
  }
  request.try_admit_route = [this](ProxyId proxy_id, RouteNeed need) {
    return peers_.try_admit_route(now_, proxy_id, options_.worker_count, need);
  };
  const RoutePlanner& planner = *get_route_planner();
  const RoutePlan plan = planner.plan_routes(flow.endpoint, request);
  // Behind so long a queue the phone has asked its next route, which evicts this one too.
  if (capacity_.admission == -RouteCapacity::kAllSecondRoutes && report != nullptr &&
      std::ranges::count(plan.evicted_ids, proxy_id_) != 0) {
    return false;
  }
  const bool is_ipv4 = flow.path.address.ip.is_ipv4();
  // The digest covers the other cell too, unless a reply with UNAVAILABLE has no room for that.
  const CellId home = get_key_cell(flow.key_id);
  const std::uint32_t cell_digest =
      report != nullptr && find_frame<UnavailableFrame>(reply) == nullptr
          ? view_.other_cells->get_digest(home)
          : 0;
  const std::uint32_t expected_digest =
      std::max(planner.compute_digest(plan, is_ipv4) ^ cell_digest, 1U);
  const bool needs_routes = has_lost_route || (digest != 0 && digest != expected_digest);
  if (needs_routes) {
    ++statistics_.route_list_count;
    reply.emplace_back(
        RoutesFrame{{expected_digest, planner.make_route_list(plan, is_ipv4).entries}});
    if (cell_digest != 0)
      reply.emplace_back(view_.other_cells->make_frame(home, flow.endpoint, is_ipv4));
  }
  if ((needs_routes || needs_policy) && planner.is_dual_stack()) {
    reply.emplace_back(AlternateRoutesFrame{planner.make_route_list(plan, !is_ipv4)});
  }
  if (report == nullptr) return true;
  RoutePlanFrame frame{static_cast<std::uint8_t>(plan.route_count), planner.has_traffic_classes()};
  frame.has_capacity =
      plan.has_capacity && !is_link_congested() && overload_.get_level() < ShedLevel::kHandshakes;
  frame.has_reply_capacity = frame.has_capacity && plan.has_reply_capacity;
  const auto planned_ids = std::span(plan.proxy_ids).first(plan.route_count);
  for (const ProxyId proxy_id : plan.evicted_ids) {
    if (std::ranges::count(planned_ids, proxy_id) == 0 &&
        frame.lost_ids.size() < RouteList::kMaxEntryCount)
      frame.lost_ids.push_back(proxy_id);
  }
  const auto add_if_lost = [&](ProxyId proxy_id) {
    if (peers_.is_lost(proxy_id) && frame.lost_ids.size() < RouteList::kMaxEntryCount &&
        std::ranges::count(frame.lost_ids, proxy_id) == 0) {
      frame.lost_ids.push_back(proxy_id);
    }
  };
  std::ranges::for_each(report->proxy_ids, add_if_lost);
  std::ranges::for_each(planned_ids, add_if_lost);
  reply.emplace_back(std::move(frame));
  return true;
}

// Each costs a store read and new routes. After an outage, a fleet sends them although its routes
// work, and after a region's loss, all of its phones do.
bool Worker::admit_discovery(TrafficClass traffic_class) {
  if (traffic_class == TrafficClass::kPathCheck) return true;
  if (is_link_congested()) return false;
  if (traffic_class != TrafficClass::kNewRoute) return true;
  const double base_rate =
      std::max<double>(kMinArrivalRate / static_cast<double>(options_.worker_count),
                       kBaseArrivalsPerRoute * static_cast<double>(flows_.get_flow_count()) /
                           (options_.keepalive.interval / 1.0s));
  return overload_.get_level() < ShedLevel::kHandshakes &&
         (!capacity_.is_rate_measured ||
          arrival_allowance_.try_admit_route(now_, capacity_.route_rate, options_.worker_count,
                                             RouteNeed::kMove)) &&
         arrival_ramp_.try_admit_phone(now_, base_rate);
}

void Worker::send_notices() {
  if (overload_.has_backlog() || overload_.get_level() >= ShedLevel::kNotices) return;
  while (Flow* flow = notices_.take_due_flow(now_)) {
    if (!flow->has_path || !can_contact_phone(*flow)) continue;
    if (flow->key_state != KeyState::kRemoved && !is_draining_) continue;
    notices_.add_delay(flow->key_state == KeyState::kRemoved ? kRenewalNoticeDelay
                                                             : kDrainNoticeDelay);
    if (flow->epoch_number != epoch_number_) {
      send_prompt(*flow, flow->path);
    } else if (flow->key_state == KeyState::kRemoved) {
      send_frames(*flow, flow->path, flow->window.get_highest(), {RenewFrame{}});
    } else {
      const RoutePlanner& planner = *get_route_planner();
      const RoutePlan plan = planner.plan_routes(flow->endpoint, {options_.route_count});
      const RoutePlanFrame plan_frame{static_cast<std::uint8_t>(plan.route_count),
                                      planner.has_traffic_classes()};
      send_frames(*flow, flow->path, flow->window.get_highest(),
                  {RoutesFrame{planner.make_route_list(plan, flow->path.address.ip.is_ipv4())},
                   plan_frame, UnavailableFrame{}, trunks_.make_offer(flow->endpoint)});
    }
  }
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
// has validated a path (I7).
void Worker::use_restored_hint(const EndpointId& endpoint, ByteView frame) {
  RestoredHint* hint = find_usable_hint(endpoint);
  if (hint == nullptr) return;
  Flow* flow = flows_.find_flow(hint->flow_id);
  if (flow == nullptr) {
    load_queue_.hold_frame(hint->flow_id, endpoint, frame);
    return start_reads();
  }
  if (!frame.empty()) {
    path_validator_.await_path(now_, *flow);
    path_validator_.hold_frame(*flow, frame);
  }
  if (now_ >= hint->next_prompt_at) {
    hint->next_prompt_at = now_ + kMinPromptInterval;
    send_prompt(*flow, hint->path);
  }
}

// The datagram may have been meant for a proxy that had this address before.
void Worker::send_resync(const Flow& flow, const PhonePath& path, const DatagramHeader& trigger) {
  FrameList frames{ResyncFrame{proxy_id_}};
  const auto& members = view_.route_planner->get_members();
  if (const auto self = members.find(proxy_id_); self != members.end()) {
    frames.emplace_back(ProxyAddressFrame{self->second.select_address(path.address.ip.is_ipv4())});
  }
  const bool is_guest = get_key_cell(flow.key_id) != view_.other_cells->get_local_id();
  if (trigger.epoch == Epoch{} &&
      (!trunks_.reaches_core() || (is_guest && trunks_.is_core_settling(now_))))
    frames.emplace_back(GatewayOfferFrame{.lacks_core = true});
  send_reply(flow.secret, path, trigger, frames);
}

// `probe` cannot be authenticated, so it gets one reply for each read, of under twice its size
// (I7).
void Worker::report_missing_copy(const HeldDatagram& probe) {
  const DatagramHeader header = *decode_datagram_header(probe.bytes);
  const KeyRing& key_ring = *view_.key_ring;
  const std::optional<KeyId> key_id = find_issuing_key(key_ring, header.flow_id, cluster_time_);
  if (header.epoch != Epoch{} || !key_id ||
      get_key_cell(*key_id) == view_.other_cells->get_local_id()) {
    return;
  }
  send_reply(derive_absence_secret(derive_renewal_key(key_ring, *key_id, header.flow_id)),
             probe.source, header, {ResyncFrame{proxy_id_}});
}

// A phone answers any authentic datagram under an epoch that it lacks with keepalives. The alert
// tells it which route needs them.
void Worker::send_prompt(const Flow& flow, const PhonePath& path) {
  ++statistics_.resync_prompt_count;
  send_frames(flow, path, /*echo=*/0, {RouteAlertFrame{proxy_id_}});
}

}  // namespace sigedge::proxy
