#include "load/scenario/random_faults.h"

#include "fault_model/seeded_random.h"
#include "load/scenario/scenario_events.h"

namespace sigedge::load {
namespace {

using fault_model::SeededRandom;

constexpr Duration kFaultFreeEnd = 10s;
constexpr std::uint64_t kFaultStreamIndex = 0xffff'ffff;

// Repeated entries are drawn more often.
constexpr std::array kRandomActions = {
    Action::kKill,    Action::kKill,        Action::kRestart,
    Action::kPause,   Action::kPause,       Action::kIsolate,
    Action::kIsolate, Action::kWipeRestart, Action::kRollbackRestart};
constexpr std::array kRandomRoles = {Role::kProxy, Role::kProxy,   Role::kProxy,  Role::kStore,
                                     Role::kStore, Role::kGateway, Role::kControl};
constexpr std::array kRandomProxyPeers = {checker::kAllPeers, checker::kPhonePeers,
                                          checker::kStorePeers, checker::kCorePeers,
                                          checker::kControlPeers};
constexpr double kZoneFaultProbability = 0.125;

Event generate_fault(const checker::Topology& topology, SeededRandom& random) {
  Event event{.action = random.choose_element(kRandomActions)};
  // An etcd member cannot rejoin by itself after it has lost its disk.
  if (!event.loses_disk() && random.generate_bernoulli(kZoneFaultProbability)) {
    event.target = fmt::format(
        "zone:{}", random.generate_index(topology.get_cell_count() * topology.zone_count));
  } else {
    const Role role = event.loses_disk() ? Role::kStore : random.choose_element(kRandomRoles);
    event.target =
        cluster::make_node_name(role, random.generate_index(topology.get_total_node_count(role)));
    if (event.action == Action::kIsolate && role == Role::kProxy) {
      event.peers = random.choose_element(kRandomProxyPeers);
    }
  }
  event.nodes = resolve_target(event.target, topology);
  return event;
}

}  // namespace

std::vector<Event> generate_random_faults(const Scenario& scenario, Duration mean_gap,
                                          Duration max_duration) {
  using std::chrono::ceil;
  using std::chrono::milliseconds;
  SeededRandom random(scenario.seed, kFaultStreamIndex);
  std::vector<Event> events;
  RunTime time = 0s;
  while (true) {
    time += ceil<milliseconds>(mean_gap * random.generate_exponential(1));
    if (time + max_duration + kFaultFreeEnd > scenario.duration) return events;

    Event event = generate_fault(scenario.topology, random);
    event.time = time;
    const Duration duration = ceil<milliseconds>(random.generate_duration(100ms, max_duration));
    if (event.action == Action::kPause || event.action == Action::kIsolate) {
      event.duration = duration;
    }
    events.push_back(event);
    if (event.action == Action::kKill) {
      events.push_back({time + duration, Action::kRestart, event.target, event.nodes});
    }
  }
}

}  // namespace sigedge::load
