#include "simulator/core_network.h"

#include <algorithm>

#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kMaxCoreFailoverTime = 3s;

}  // namespace

CoreNetwork::CoreNetwork(World& world) : world_(world) {
  for (std::size_t index = 0; index < world.parameters.core_node_count; ++index) {
    const SocketAddress address{IpAddress::from_ipv4({10, 9, static_cast<std::uint8_t>(index), 1}),
                                sip::kDefaultPort};
    members_.push_back({address, to_string(address)});
    latest_faults_[address] = {};
  }
}

CoreCondition CoreNetwork::get_condition(const Host& gateway, const SocketAddress& node) const {
  if (is_cut_off(gateway)) return CoreCondition::kCutOff;
  const Fault& fault = latest_faults_.at(node);
  return world_.scheduler.get_time() < fault.end ? fault.condition : CoreCondition::kHealthy;
}

bool CoreNetwork::is_cut_off(const Host& gateway) const {
  const auto end = cut_off_until_.find(&gateway);
  return end != cut_off_until_.end() && world_.scheduler.get_time() < end->second;
}

void CoreNetwork::fail_node(const SocketAddress& node, CoreCondition condition, Duration duration) {
  const Duration now = world_.scheduler.get_time();
  Fault& fault = latest_faults_.at(node);
  if (now < fault.end) return;
  world_.scheduler.write_trace("core node {} fails: condition={} duration_ms={}", to_string(node),
                               static_cast<int>(condition), duration / 1ms);
  fault = {condition, now, now + duration};
}

void CoreNetwork::cut_off_gateway(const Host& gateway, Duration duration) {
  world_.scheduler.write_trace("{} loses the core: duration_ms={}", gateway.name, duration / 1ms);
  Duration& end = cut_off_until_[&gateway];
  end = std::max(end, world_.scheduler.get_time() + duration);
}

void CoreNetwork::check_selection(const Host& gateway, const SocketAddress& node,
                                  Duration observing_since) const {
  const Duration now = world_.scheduler.get_time();
  const Duration settled_before = now - kMaxCoreFailoverTime;
  if (cut_off_until_.contains(&gateway)) {
    observing_since = std::max(observing_since, cut_off_until_.at(&gateway));
  }
  const Fault& fault = latest_faults_.at(node);
  if (now >= fault.end || std::max(fault.start, observing_since) > settled_before) return;
  for (const auto& [other_node, other_fault] : latest_faults_) {
    if (other_fault.end > settled_before) continue;
    throw Violation("core pool", "{} selected {}, which failed {} ms ago, instead of {}",
                    gateway.name, to_string(node), (now - fault.start) / 1ms,
                    to_string(other_node));
  }
}

}  // namespace sigedge::simulator
