// The part of Flow that passes it from one process to another (journal/1280-client-epochs.md).

#include <algorithm>

#include "client/flow.h"

namespace sigedge::client {
namespace {

// A process sends fewer datagrams than one per period, so a later one starts above its numbers.
constexpr Duration kSequenceNumberPeriod = 32us;
// Covers the other process's datagrams that the proxy has not seen.
constexpr std::uint64_t kSequenceFloorMargin = 1 << 16;
// No proxy can answer for a flow that is revoked or unknown, but its record may also be in a queue.
// The handshake still ends before the first message's deadline.
constexpr Duration kMinResumptionTimeout = timing::kMaxTakeoverDelay;
constexpr Duration kMaxResumptionTimeout = timing::kSendTimeout - 3s;
// The saved list is ordered by what worked, so it must equal none of the cluster's.
constexpr std::uint32_t kSavedListDigest = 1;

static_assert(kMinResumedSequenceNumber + kMaxFlowLifetime / kSequenceNumberPeriod <
              kUplinkSequenceLimit / 4 * 3);

}  // namespace

std::unique_ptr<Flow> Flow::resume_flow(const DeviceTime& now, const SavedFlow& saved,
                                        const ClientOptions& options, RandomSource& random,
                                        ClientOutput& output, PacketBudget& budget) {
  FlowGrant grant = saved.grant;
  grant.issued_at = saved.estimate_cluster_time(now);
  if (grant.issued_at >= grant.expires_at) return nullptr;

  const ClientEpoch client_epoch{std::max<std::uint64_t>(random.generate_u64(), 1)};
  auto flow = std::make_unique<Flow>(now.monotonic, grant, saved.secret, options, random, output,
                                     budget, saved.carrier.ip_version, nullptr, client_epoch);
  const Duration age =
      kMaxFlowLifetime - std::min(grant.expires_at - grant.issued_at, kMaxFlowLifetime);
  flow->skip_sequence_numbers(kMinResumedSequenceNumber + age / kSequenceNumberPeriod);
  flow->renew_at_ = saved.renew_at;
  flow->is_time_confirmed_ = saved.is_time_confirmed(now);
  flow->has_traffic_classes_ = true;
  flow->replacement_deadline_ =
      now.monotonic + random.generate_duration(kMinResumptionTimeout, kMaxResumptionTimeout);
  if (saved.other_cell) flow->record_other_cell(*saved.other_cell);
  if (options.has_tcp_fallback) flow->paths_.set_initial_carrier(saved.carrier);
  for (std::size_t index = 0; index < saved.routes.size(); ++index) {
    Route& route = *flow->routes_.find_route(grant.routes.entries[index].proxy_id);
    route.alternate_address = saved.routes[index].alternate_address;
    route.observed_address = saved.routes[index].observed_address;
    route.path.offer = saved.routes[index].offer;
  }
  return flow;
}

// Exactly the proxies that make plans know client epochs. With traffic classes, all do.
std::optional<SavedFlow> Flow::save_flow(const DeviceTime& now) const {
  if (is_retired_ || is_expired(now.monotonic)) return std::nullopt;
  RouteIndexes indexes = rank_routes(routes_);
  if (!has_traffic_classes_) {
    auto* const planner = std::ranges::find(
        indexes, planner_id_, [&](std::uint8_t index) { return routes_[index].entry.proxy_id; });
    if (planner == indexes.end()) return std::nullopt;
    std::rotate(indexes.begin(), planner, planner + 1);
  }
  SavedFlow saved{.grant = {.flow_id = id_,
                            .issued_at = get_cluster_time(now.monotonic),
                            .expires_at = expires_at_,
                            .keepalive = paths_.get_policy(),
                            .renewal_key = renewal_key_,
                            .routes = {kSavedListDigest}},
                  .secret = secret_,
                  .saved_at = now,
                  .was_time_confirmed = is_time_confirmed_,
                  .renew_at = renew_at_,
                  .carrier = paths_.get_carrier()};
  if (const CellSelector* cells = paths_.find_cell_selector())
    saved.other_cell = cells->get_other_cell();
  for (const std::uint8_t index : indexes) {
    if (saved.routes.size() == kRouteCount) break;
    const Route& route = routes_[index];
    saved.grant.routes.entries.push_back(route.entry);
    saved.routes.push_back({route.alternate_address, route.observed_address, route.path.offer});
  }
  return saved;
}

void Flow::handle_sequence_floor(MonotonicTime now, ProxyId proxy_id,
                                 const SequenceFloorFrame& floor, RandomSource& random) {
  // Anyone can trigger the frame with a replay.
  if (floor.highest_number < sealer_.get_next_sequence_number()) return;
  skip_sequence_numbers(floor.highest_number + kSequenceFloorMargin -
                        sealer_.get_next_sequence_number());
  // Processes that take turns can share a flow, but two that run at once cannot.
  if (routes_.find_route(proxy_id)->path.state == Path::State::kOpen) {
    if (now < concurrent_use_deadline_) request_renewal();
    concurrent_use_deadline_ = now + 2 * paths_.get_policy().interval;
  }
  paths_.record_network_change(now, random);
}

// A saved list is older than a grant's, so its proxies are likelier to have failed than the
// carrier.
bool Flow::try_remaining_routes() {
  if (replacement_deadline_ == kNoDeadline || !paths_.get_search().is_silent()) return false;
  bool has_requested = false;
  for (Route& route : routes_) {
    if (std::exchange(route.is_planned, true)) continue;
    route.path.request_keepalive(Priority::kNeeded);
    has_requested = true;
  }
  return has_requested;
}

bool Flow::awaits_held_frames() const {
  return sealer_.get_client_epoch() != ClientEpoch{} && !paths_.has_connected() &&
         std::ranges::any_of(routes_, [](const Route& route) {
           return route.path.challenge_token && route.path.timeout_count == 0;
         });
}

// A proxy that has just started also withholds the flag, so that alone is no reason to renew.
void Flow::record_resumption_support(ProxyId planner_id, const RoutePlanFrame& plan) {
  planner_id_ = planner_id;
  if (plan.has_traffic_classes || sealer_.get_client_epoch() == ClientEpoch{}) return;
  const auto has_never_replied = [](const Route& route) {
    return route.latest_echo == 0 && route.path.timeout_count != 0;
  };
  if (std::ranges::any_of(routes_, has_never_replied)) request_renewal();
}

void Flow::skip_sequence_numbers(std::uint64_t count) {
  sealer_.skip_sequence_numbers(count);
  renewal_sequence_number_ =
      std::min(renewal_sequence_number_ + count, kUplinkSequenceLimit - kMaxDatagramCountPerKey);
}

}  // namespace sigedge::client
