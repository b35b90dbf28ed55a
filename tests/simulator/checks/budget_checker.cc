#include "simulator/checks/budget_checker.h"

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

constexpr std::size_t kUnpromptedDatagramsPerChange = 5;
// A known issue: a proxy repeats an unanswered liveness challenge each second.
constexpr int kRepeatedLivenessChallengeCount = 3;
constexpr Duration kLivenessCheckDuration = 4s;
// The datagram that announces a change may be withheld for 15 s.
constexpr Duration kMaxAllowanceAge = 15s + checker::kAllowanceLifetime;

std::size_t count_after(const std::vector<Duration>& times, Duration start) {
  return times.end() - std::ranges::upper_bound(times, start);
}

bool has_liveness_challenge(const Datagram& datagram) {
  const auto* challenge = find_frame<PathChallengeFrame>(datagram.frames);
  return challenge != nullptr && challenge->token == 0;
}

}  // namespace

void BudgetChecker::ignore_past_changes() {
  for (const Host& proxy : world_.get_hosts(Role::kProxy))
    initial_change_counts_[&proxy] = proxy.get_change_count();
}

void BudgetChecker::record_clone(ClientEpoch client_epoch) {
  const auto [entry, is_new] = clones_.try_emplace(client_epoch);
  if (is_new) add_change(entry->second, Change::kNewFlow);
}

void BudgetChecker::record_downlink(const Host& proxy, const Datagram& datagram) {
  RouteHistory& route = get_route(proxy, datagram);
  const auto compare_value = [&](auto& previous, const auto& value, Change change) {
    if (std::exchange(previous, value) != value) add_change(get_history(datagram), change);
  };
  const FrameList& frames = datagram.frames;
  // The phone knows the first epoch from a route list, unless it needs a resync or a prompt.
  if (!route.epoch && datagram.echo != 0 && find_frame<ResyncFrame>(frames) == nullptr) {
    route.epoch = datagram.header.epoch;
  }
  compare_value(route.epoch, datagram.header.epoch, Change::kNewEpoch);
  if (const auto* list = find_frame<RoutesFrame>(frames)) {
    if (std::exchange(route.entries, list->routes.entries) != list->routes.entries)
      ++route.undelivered_list_count;
  }
  if (const auto* offer = find_frame<GatewayOfferFrame>(frames)) {
    compare_value(route.is_minority, offer->is_minority, Change::kNewRoutes);
  }
  if (const auto* challenge = find_frame<PathChallengeFrame>(frames)) {
    compare_value(route.open_token, challenge->token, Change::kNewChallenge);
  } else if (find_frame<KeepaliveReplyFrame>(frames) != nullptr) {
    route.open_token.reset();
  }
}

void BudgetChecker::record_arrival(const Host& proxy, const Datagram& datagram) {
  const auto* list = find_frame<RoutesFrame>(datagram.frames);
  if (list == nullptr) return;
  RouteHistory& route = get_route(proxy, datagram);
  // A list that never arrives gives the phone no allowance.
  if (std::exchange(route.delivered_entries, list->routes.entries) == list->routes.entries ||
      route.undelivered_list_count == 0) {
    return;
  }
  --route.undelivered_list_count;
  add_change(get_history(datagram), Change::kNewRoutes);
}

void BudgetChecker::check_uplink(const Datagram& datagram) {
  const auto* const fragment = find_frame<FragmentFrame>(datagram.frames);
  const auto* const ack = find_frame<AckFrame>(datagram.frames);
  PhoneHistory& history = get_history(datagram);
  if (fragment == nullptr && ack == nullptr) return check_control_packet(*datagram.phone, history);
  history.message_datagrams.push_back(world_.scheduler.get_time());
  if (history.sent_fragments
          .emplace(fragment != nullptr ? fragment->message_id : ack->message_id,
                   fragment != nullptr ? fragment->index : 0)
          .second) {
    history.demands.push_back(world_.scheduler.get_time());
  }
}

void BudgetChecker::check_control_packet(const Host& phone, PhoneHistory& history) {
  ++uplink_count_;
  const Duration now = world_.scheduler.get_time();
  // Two new addresses may mean a short NAT timeout, to which the phone adapts its interval.
  const Duration interval = phones_[phone.index].address_change_count < 2
                                ? world_.parameters.issuer.keepalive.interval
                                : world_.parameters.worker.min_keepalive_interval;
  history.control_packets.push_back(now);

  for (int interval_count = 1; (interval_count - 1) * interval < now; ++interval_count) {
    const Duration start = now - interval_count * interval;
    const std::size_t max_count =
        static_cast<std::size_t>(checker::kPacketsPerInterval * interval_count) +
        checker::kPacketBurst + count_after(history.allowances, start - kMaxAllowanceAge);
    const std::size_t count = count_after(history.control_packets, start);
    if (count <= max_count) continue;
    throw Violation("P8", "{}{} sent {} control packets in {} intervals, expected at most {}",
                    &history == &phones_[phone.index] ? "" : "a clone of ", phone.name, count,
                    interval_count, max_count);
  }
}

void BudgetChecker::check_fleet_rate(Duration baseline_start, Duration failure_time) const {
  using checker::PacketCounts;
  std::vector<PacketCounts> counts((world_.scheduler.get_time() - baseline_start) / 1s);
  for (const auto& [index, history] : phones_) {
    const Host& phone = world_.get_hosts(Role::kPhone)[index];
    if (!world_.access_network.get_link(phone).outages.empty()) continue;
    for (const auto& [times, count] :
         {std::pair(&history.control_packets, &PacketCounts::control_count),
          std::pair(&history.message_datagrams, &PacketCounts::message_packet_count),
          std::pair(&history.demands, &PacketCounts::demand_count)}) {
      for (const Duration time : *times) {
        const std::int64_t second = (time - baseline_start) / 1s;
        if (time >= baseline_start && second < std::ssize(counts)) ++(counts[second].*count);
      }
    }
  }
  const Duration baseline_end = failure_time - baseline_start;
  const auto peak = checker::find_packet_rate_peak(counts, baseline_end, baseline_end);
  if (peak) world_.count_event("fleet's packet rate checked");
  if (!peak || !peak->is_significant || peak->ratio <= checker::kMaxPacketRateRatio) return;
  throw Violation("P8", "the fleet sent {:.2f} times its fault-free rate in the 5 s from {} s",
                  peak->ratio, (baseline_start + peak->start) / 1s);
}

void BudgetChecker::record_prompted(const Host& proxy, const Datagram& datagram) {
  if (!has_liveness_challenge(datagram) || world_.strict_check == StrictCheck::kChallenges) return;
  UnpromptedHistory& history = unprompted_[{&proxy, datagram.header.flow_id}];
  if (proxy.read_clock() >= history.liveness_check_ends_at) history.remaining_challenge_count = 0;
  history.liveness_check_ends_at = proxy.read_clock() + kLivenessCheckDuration;
  history.remaining_challenge_count += kRepeatedLivenessChallengeCount;
}

void BudgetChecker::check_unprompted(const Host& proxy, const Datagram& datagram) {
  // It answers a fragment that has waited in a queue.
  if (find_frame<RefusalFrame>(datagram.frames) != nullptr) return;
  UnpromptedHistory& history = unprompted_[{&proxy, datagram.header.flow_id}];
  if (has_liveness_challenge(datagram) && proxy.read_clock() < history.liveness_check_ends_at &&
      history.remaining_challenge_count-- > 0) {
    return world_.count_event("repeated liveness challenge");
  }
  world_.count_event("unprompted datagram");
  const std::size_t change_count = proxy.get_change_count() - initial_change_counts_[&proxy];
  const std::size_t count = ++history.count;
  if (count <= kUnpromptedDatagramsPerChange * change_count) return;
  throw Violation("P8", "{} sent {} unprompted datagrams to {} after {} changes of its own",
                  proxy.name, count, datagram.phone->name, change_count);
}

void BudgetChecker::add_change(PhoneHistory& history, Change change) {
  history.allowances.insert(history.allowances.end(), static_cast<std::size_t>(change),
                            world_.scheduler.get_time());
}

BudgetChecker::PhoneHistory& BudgetChecker::get_history(const Datagram& datagram) {
  const auto clone = clones_.find(datagram.header.client_epoch);
  return clone != clones_.end() ? clone->second : phones_[datagram.phone->index];
}

BudgetChecker::RouteHistory& BudgetChecker::get_route(const Host& proxy, const Datagram& datagram) {
  return routes_[{&proxy, datagram.header.flow_id, &get_history(datagram)}];
}

}  // namespace sigedge::simulator
