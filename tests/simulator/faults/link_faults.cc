// The part of FaultInjector that cuts the links between nodes.
#include "simulator/faults/fault_injector.h"

namespace sigedge::simulator {
namespace {

// The roles that exchange messages, other than phones.
constexpr auto kLinkedRoles = std::to_array<std::pair<Role, Role>>({{Role::kProxy, Role::kGateway},
                                                                    {Role::kGateway, Role::kCore},
                                                                    {Role::kProxy, Role::kStore},
                                                                    {Role::kStore, Role::kStore}});

}  // namespace

void FaultInjector::inject_link_fault() {
  run_random_action({{"fault: zone cut off", &FaultInjector::cut_off_zone},
                     {"fault: network divided", &FaultInjector::divide_network},
                     {"fault: random links cut", &FaultInjector::cut_random_links},
                     {"fault: one link cut", &FaultInjector::cut_one_link},
                     {"fault: slow gateway", &FaultInjector::overload_gateway},
                     {"fault: gateway without core", &FaultInjector::cut_gateway_from_core}});
}

void FaultInjector::cut_trunk() {
  Host& proxy = choose_serving_proxy();
  Host& gateway = world_.choose_host(Role::kGateway);
  const Cut cut = generate_cut();
  world_.message_checker.record_gateway_fault(cut.duration);
  cut_link(proxy, gateway, cut);
}

void FaultInjector::cut_one_link() {
  const auto [first_role, second_role] = random_.choose_element(kLinkedRoles);
  Host& first = world_.choose_host(first_role);
  Host& second = world_.choose_host(second_role);
  const Cut cut = generate_cut();
  if (second_role != Role::kStore) world_.message_checker.record_gateway_fault(cut.duration);
  cut_link(first, second, cut);
}

void FaultInjector::cut_off_zone() {
  const std::string zone = choose_serving_proxy().zone;
  const Cut cut = generate_cut();
  world_.message_checker.record_gateway_fault(cut.duration);
  cut_off_nodes([&](const Host& host) { return host.zone == zone; }, cut);
}

void FaultInjector::divide_network() {
  cut_off_nodes([this](const Host& /*host*/) { return random_.generate_bool(40); }, generate_cut());
}

void FaultInjector::cut_random_links() {
  const std::size_t link_percent = random_.choose_value({15, 40, 70});
  const Duration duration = generate_fault_duration();
  visit_links([&](Host& first, Host& second) {
    if (!random_.generate_bool(link_percent)) return;
    cut_link(first, second, {generate_cut().direction, duration});
  });
}

void FaultInjector::partition_host_pair() {
  using enum Role;
  Host& first = choose_any_host();
  Role second_role = kProxy;
  if (first.role == kProxy) second_role = random_.choose_value({kPhone, kGateway, kStore});
  if (first.role == kStore) second_role = random_.choose_value({kProxy, kStore});
  if (first.role == kCore) second_role = kGateway;
  Host& second = world_.choose_host(second_role);
  cut_link(first, second, generate_cut());
}

// Under a delivery bound, only the first gateway loses the core, and only while another serves.
void FaultInjector::cut_gateway_from_core() {
  const bool has_bound = world_.parameters.has_delivery_bound();
  if (has_bound && world_.list_active_hosts(Role::kGateway).size() < 2) return;
  Host& gateway =
      has_bound ? world_.get_hosts(Role::kGateway).front() : world_.choose_host(Role::kGateway);
  const Duration duration = generate_fault_duration();
  world_.message_checker.record_gateway_fault(duration);
  isolate_host(gateway, std::array{Role::kCore}, duration);
}

FaultInjector::Cut FaultInjector::generate_cut() {
  return {random_.choose_value({"->", "<-", "<->", "<->"}), generate_fault_duration()};
}

// The selected nodes also lose etcd.
void FaultInjector::cut_off_nodes(const std::function<bool(const Host&)>& is_selected, Cut cut) {
  std::set<const Host*> nodes;
  for (const Role role : kRoles) {
    for (Host& host : world_.get_hosts(role)) {
      if (role == Role::kPhone || !is_selected(host)) continue;
      nodes.insert(&host);
      world_.control_plane.disconnect_host(host, cut.duration);
      if (role == Role::kCore) exempt_core_node(host, cut.duration);
    }
  }
  visit_links([&](Host& first, Host& second) {
    if (nodes.contains(&first) == nodes.contains(&second)) return;
    nodes.contains(&first) ? cut_link(first, second, cut) : cut_link(second, first, cut);
  });
}

void FaultInjector::visit_links(const std::function<void(Host&, Host&)>& visitor) {
  for (const auto& [first_role, second_role] : kLinkedRoles) {
    for (Host& first : world_.get_hosts(first_role)) {
      for (Host& second : world_.get_hosts(second_role)) {
        if (first_role != second_role || first.index < second.index) visitor(first, second);
      }
    }
  }
}

void FaultInjector::cut_link(Host& left, Host& right, Cut cut) {
  world_.scheduler.write_trace("{} {} {} is blocked: duration_ms={}", left.name, cut.direction,
                               right.name, cut.duration / 1ms);
  if (cut.direction != "<-") left.block_traffic(right, cut.duration);
  if (cut.direction != "->") right.block_traffic(left, cut.duration);
}

}  // namespace sigedge::simulator
