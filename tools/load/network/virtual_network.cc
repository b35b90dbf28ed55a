#include "load/network/virtual_network.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <cstdio>
#include <fstream>
#include <future>

#include "base/quote.h"
#include "net/socket.h"

namespace sigedge::load {
namespace {

// Nodes and core are in the range for benchmarks (RFC 2544), and phones in that of carrier NATs.
constexpr std::string_view kRouterIp = "198.18.0.1";
constexpr std::string_view kPhoneNetwork = "100.64.0.0/10";
constexpr std::string_view kNodeNetwork = "198.19.0.0/16";
constexpr int kRegionPrefixLength = 19;
constexpr std::uint32_t kRegionAddressCount = 1 << (32 - kRegionPrefixLength);
static_assert(kMaxRegionCount * kRegionAddressCount == 1 << 16);

IpAddress make_region_ip(std::size_t region_index, std::size_t offset) {
  return AddressPool{IpAddress::from_ipv4({198, 19, 0, 0}), 1 << 16}.get_address(
      region_index * kRegionAddressCount + offset);
}

// `command` is built from constants and numbers only.
Result<> run_with_input(const std::string& command, std::string_view input) {
  FILE* const pipe = popen(("PATH=$PATH:/usr/sbin:/sbin exec " + command).c_str(), "we");
  if (pipe == nullptr) return make_error("cannot run {}: {}", command, net::describe_errno(errno));
  std::fwrite(input.data(), 1, input.size(), pipe);
  if (pclose(pipe) == 0) return {};
  return make_error("{} failed; the scenario needs the packages iproute2, nftables and util-linux",
                    quote_text(command));
}

Result<> write_kernel_setting(const std::string& path, const std::string& value) {
  std::ofstream file(path);
  if (file << value << std::flush) return {};
  return make_error("cannot write {} to {}: {}", quote_text(value), path,
                    net::describe_errno(errno));
}

Result<> enter_network_namespace() {
  // A privileged process keeps its user namespace, and with it the right to large socket buffers.
  if (unshare(CLONE_NEWNET) == 0) return {};
  const std::string uid_map = fmt::format("0 {} 1", geteuid());
  const std::string gid_map = fmt::format("0 {} 1", getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    return make_error("cannot create the user and network namespaces that the scenario needs: {}",
                      net::describe_errno(errno));
  }
  Result<> result = write_kernel_setting("/proc/self/setgroups", "deny");
  if (result) result = write_kernel_setting("/proc/self/uid_map", uid_map);
  if (result) result = write_kernel_setting("/proc/self/gid_map", gid_map);
  return result;
}

// A new namespace inherits the host's arp_ignore, which can reject these point-to-point addresses.
Result<> answer_all_arp_requests() {
  return write_kernel_setting("/proc/sys/net/ipv4/conf/all/arp_ignore", "0");
}

// Moves the calling thread into a new network namespace, and returns a descriptor of it.
Result<net::FileDescriptor> create_thread_namespace() {
  if (unshare(CLONE_NEWNET) == 0) {
    if (const Result<> written = answer_all_arp_requests(); !written) return written.error();
    net::FileDescriptor descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (descriptor) return descriptor;
  }
  return make_error("cannot create a network namespace: {}", net::describe_errno(errno));
}

// For a proxy or a listener, the gateways stand for the core.
bool is_selected_peer(std::optional<Role> role, Role peer_role, checker::PeerMask peers) {
  return peers == checker::kAllPeers ||
         (peer_role == Role::kStore && (peers & checker::kStorePeers) != 0) ||
         (peer_role == Role::kControl && (peers & checker::kControlPeers) != 0) ||
         (peer_role == Role::kGateway && (role == Role::kProxy || role == Role::kListener) &&
          (peers & checker::kCorePeers) != 0);
}

}  // namespace

Result<VirtualNetwork> VirtualNetwork::enter(const Scenario& scenario) {
  Result<> result = enter_network_namespace();
  if (result) result = write_kernel_setting("/proc/sys/net/ipv4/ip_forward", "1");
  if (result) result = answer_all_arp_requests();
  if (result) {
    result = run_with_input("ip -batch -", fmt::format("link set lo up\n"
                                                       "address add {} dev lo\n"
                                                       "route add local {} dev lo\n",
                                                       to_string(get_core_ip()), kPhoneNetwork));
  }
  VirtualNetwork network;
  const checker::Topology& topology = network.topology_ = scenario.topology;
  network.has_link_offload_ = scenario.cluster.has_link_offload;
  std::vector<std::size_t> node_counts(topology.region_count);
  for (const Role role : kNodeRoles) {
    for (std::size_t index = 0; result && index < topology.get_total_node_count(role); ++index) {
      const std::size_t region_index = topology.get_region_index({role, index});
      result = network.add_namespace(make_region_ip(region_index, ++node_counts[region_index]),
                                     network.namespaces_[{role, index}]);
    }
  }
  const std::size_t core_node_count = scenario.calls ? scenario.calls->core_node_count : 0;
  for (std::size_t index = 0; result && index < core_node_count; ++index) {
    result = network.add_namespace(get_core_node_address(*scenario.calls, index).ip,
                                   network.core_namespaces_.emplace_back());
  }
  if (result && topology.region_count > 1) result = network.add_region_delay();
  if (!result) return result.error();
  return network;
}

IpAddress VirtualNetwork::get_core_ip() { return IpAddress::from_ipv4({198, 18, 0, 2}); }

SocketAddress VirtualNetwork::get_core_node_address(const CallSettings& calls,
                                                    std::size_t core_index) {
  return {make_region_ip(calls.get_core_region(core_index), kRegionAddressCount - 255 + core_index),
          5060};
}

AddressPool VirtualNetwork::get_phone_addresses() {
  return {IpAddress::from_ipv4({100, 64, 0, 1}), 1 << 16};
}

std::vector<cluster::Host> VirtualNetwork::get_hosts() const {
  std::vector<cluster::Host> hosts;
  hosts.reserve(namespaces_.size());
  for (const auto& [node, node_namespace] : namespaces_) {
    hosts.push_back({.name = fmt::format("{}-{}", to_string(node.role), node.index),
                     .ip = node_namespace.ip,
                     .node_names = {cluster::make_node_name(node.role, node.index)}});
  }
  return hosts;
}

std::vector<std::string> VirtualNetwork::get_command_prefix(const NodeId& node) const {
  return namespaces_.at(node).get_command_prefix();
}

std::vector<std::string> VirtualNetwork::get_core_command_prefix(std::size_t core_index) const {
  return core_namespaces_[core_index].get_command_prefix();
}

// Postrouting sees the packets to nodes, and input those to this process. The router's own address
// is never filtered, so readiness probes and metrics keep working.
Result<> VirtualNetwork::add_filter(std::size_t filter_id, const Event& event) const {
  return run_with_input(
      "nft -f -",
      fmt::format(
          "table ip filter{0} {{\n"
          "chain rules {{\nip saddr {1} return\nip daddr {1} return\noifname {3} return\n{2}}}\n"
          "chain received {{ type filter hook input priority 0; jump rules; }}\n"
          "chain sent {{ type filter hook postrouting priority 0; jump rules; }}\n}}\n",
          filter_id, kRouterIp,
          event.action == Action::kIsolate ? make_isolation_rules(event)
                                           : make_rate_limit_rules(event),
          RegionDelay::kInterfaceName));
}

Result<> VirtualNetwork::remove_filter(std::size_t filter_id) {
  return run_with_input("nft -f -", fmt::format("delete table ip filter{}\n", filter_id));
}

Result<> VirtualNetwork::set_queues(const Event& event, bool is_active) {
  // The shaper counts bytes, so it charges every packet this size, which none exceeds.
  constexpr std::uint64_t kPacketSize = 65'535;
  const auto packet_rate = static_cast<std::uint64_t>(event.rate_per_s);
  const auto make_commands = [&](const std::string& interface) {
    if (!is_active) return fmt::format("qdisc replace dev {} root pfifo\n", interface);
    return fmt::format(
        "qdisc replace dev {0} root handle 1: tbf rate {1}bps mpu {2} burst {3} limit 1\n"
        "qdisc replace dev {0} parent 1:1 pfifo limit {4}\n",
        interface, packet_rate * kPacketSize, kPacketSize, (packet_rate / 100 + 2) * kPacketSize,
        packet_rate * (event.queue_delay / 1ms) / 1000 + 1);
  };
  std::vector<const NodeNamespace*> targets;
  targets.reserve(event.nodes.size() + event.core_indexes.size());
  for (const NodeId& node : event.nodes) targets.push_back(&namespaces_.at(node));
  for (const std::size_t index : event.core_indexes) targets.push_back(&core_namespaces_[index]);
  for (const NodeNamespace* target : targets) {
    if (event.is_shared_limit) {
      // Both directions pass through one more interface, which has the queue.
      const std::string queue_name = fmt::format("ifb{}q", target->link_index);
      Result<> result;
      if (shared_limit_links_.insert(target->link_index).second) {
        result =
            run_with_input("ip -batch -", fmt::format("link add {} up type ifb\n", queue_name));
        std::string commands = fmt::format("qdisc add dev veth{} clsact\n", target->link_index);
        for (const char* direction : {"ingress", "egress"}) {
          commands += fmt::format(
              "filter add dev veth{} {} u32 match u32 0 0 action mirred egress redirect dev {}\n",
              target->link_index, direction, queue_name);
        }
        if (result) result = run_with_input("tc -batch -", commands);
      }
      if (result) result = run_with_input("tc -batch -", make_commands(queue_name));
      if (!result) return result;
      continue;
    }
    Result<> result =
        run_with_input("tc -batch -", make_commands(fmt::format("veth{}", target->link_index)));
    if (result) {
      result = run_with_input(
          fmt::format("{} tc -batch -", fmt::join(target->get_command_prefix(), " ")),
          make_commands(std::string(kNodeInterfaceName)));
    }
    if (!result) return result;
  }
  return {};
}

std::string VirtualNetwork::make_isolation_rules(const Event& event) const {
  std::string rules;
  // The target is then a whole region.
  const bool loses_regions = (event.peers & checker::kRegionPeers) != 0;
  // A core node has no `role`.
  const auto add_rules = [&](const IpAddress& ip, std::optional<Role> role) {
    std::vector<std::string> peer_ips;
    if ((event.peers & checker::kPhonePeers) != 0) peer_ips.emplace_back(kPhoneNetwork);
    const bool loses_core = (event.peers & checker::kCorePeers) != 0;
    if (loses_core) peer_ips.push_back(to_string(get_core_ip()));
    for (std::size_t index = 0; index < core_namespaces_.size(); ++index) {
      if (!absl::c_linear_search(event.core_indexes, index) &&
          (loses_core || loses_regions || absl::c_linear_search(event.peer_core_indexes, index))) {
        peer_ips.push_back(to_string(core_namespaces_[index].ip));
      }
    }
    for (const auto& [peer, peer_namespace] : namespaces_) {
      if (!absl::c_linear_search(event.nodes, peer) &&
          (absl::c_linear_search(event.peer_nodes, peer) || loses_regions ||
           is_selected_peer(role, peer.role, event.peers))) {
        peer_ips.push_back(to_string(peer_namespace.ip));
      }
    }
    if (peer_ips.empty()) return;
    const auto add_rule = [&](std::string_view own_field, std::string_view peer_field) {
      rules += fmt::format("ip {} {} ip {} {{ {} }} drop\n", own_field, to_string(ip), peer_field,
                           fmt::join(peer_ips, ", "));
    };
    if (event.link_direction != LinkDirection::kInbound) add_rule("saddr", "daddr");
    if (event.link_direction != LinkDirection::kOutbound) add_rule("daddr", "saddr");
  };
  for (const NodeId& node : event.nodes) add_rules(namespaces_.at(node).ip, node.role);
  for (const std::size_t index : event.core_indexes) add_rules(core_namespaces_[index].ip, {});
  return rules;
}

// Each node and direction has a token bucket that holds 100 ms of the rate.
std::string VirtualNetwork::make_rate_limit_rules(const Event& event) const {
  const auto packet_rate = std::max<std::uint64_t>(static_cast<std::uint64_t>(event.rate_per_s), 1);
  std::vector<IpAddress> ips;
  ips.reserve(event.nodes.size() + event.core_indexes.size());
  for (const NodeId& node : event.nodes) ips.push_back(namespaces_.at(node).ip);
  for (const std::size_t index : event.core_indexes) ips.push_back(core_namespaces_[index].ip);
  std::string rules;
  for (const IpAddress& ip : ips) {
    for (const std::string_view field : {"saddr", "daddr"}) {
      rules += fmt::format("ip {} {} limit rate over {}/second burst {} packets drop\n", field,
                           to_string(ip), packet_rate, packet_rate / 10 + 1);
    }
  }
  return rules;
}

// A packet between regions passes the router twice, and only its second pass is filtered.
Result<> VirtualNetwork::add_region_delay() {
  auto region_delay = RegionDelay::start(topology_.region_rtt / 2);
  if (!region_delay) return region_delay.error();
  region_delay_ = *std::move(region_delay);
  for (const std::string_view interface : {std::string_view("all"), RegionDelay::kInterfaceName}) {
    Result<> written =
        write_kernel_setting(fmt::format("/proc/sys/net/ipv4/conf/{}/rp_filter", interface), "0");
    if (!written) return written;
  }
  std::string commands = fmt::format(
      "link set {0} up txqueuelen 32000\n"
      "route add default dev {0} table 100\n"
      "rule add priority 1 iif {0} lookup main\n"
      "rule add priority 3 from {1} to {1} lookup 100\n",
      RegionDelay::kInterfaceName, kNodeNetwork);
  for (std::size_t index = 0; index < topology_.region_count; ++index) {
    commands += fmt::format("rule add priority 2 from {0}/{1} to {0}/{1} lookup main\n",
                            to_string(make_region_ip(index, 0)), kRegionPrefixLength);
  }
  return run_with_input("ip -batch -", commands);
}

Result<> VirtualNetwork::add_namespace(const IpAddress& ip, NodeNamespace& node_namespace) {
  Result<net::FileDescriptor> descriptor =
      std::async(std::launch::async, create_thread_namespace).get();
  if (!descriptor) return descriptor.error();
  node_namespace = {ip, *std::move(descriptor), link_count_};

  const char* const options = has_link_offload_ ? "" : "gso_max_segs 1";
  const Result<> result = run_with_input(
      "ip -batch -", fmt::format("link add veth{0} {5} type veth peer name {4} {5} netns {1}\n"
                                 "address add {2} peer {3} dev veth{0}\n"
                                 "link set veth{0} up\n",
                                 link_count_++, node_namespace.get_path(), kRouterIp, to_string(ip),
                                 kNodeInterfaceName, options));
  if (!result) return result;
  return run_with_input(
      fmt::format("{} ip -batch -", fmt::join(node_namespace.get_command_prefix(), " ")),
      fmt::format("link set lo up\n"
                  "address add {0} peer {1} dev {2}\n"
                  "link set {2} up\n"
                  "route add default via {1} dev {2} onlink\n",
                  to_string(ip), kRouterIp, kNodeInterfaceName));
}

std::string VirtualNetwork::NodeNamespace::get_path() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), descriptor.get());
}

std::vector<std::string> VirtualNetwork::NodeNamespace::get_command_prefix() const {
  return {"nsenter", "--net=" + get_path()};
}

}  // namespace sigedge::load
