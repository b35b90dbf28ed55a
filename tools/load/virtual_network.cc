#include "load/virtual_network.h"

#include <absl/algorithm/container.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>

#include <cstdio>
#include <fstream>
#include <future>

#include "net/socket.h"

namespace sigedge::load {
namespace {

// Nodes and core are in the range for benchmarks (RFC 2544), and phones in that of carrier NATs.
constexpr std::string_view kRouterIp = "198.18.0.1";
constexpr std::string_view kPhoneNetwork = "100.64.0.0/10";
constexpr ByteArray<4> kFirstNodeIp = {198, 19, 0, 1};

// `command` is built from constants and numbers only.
Result<> run_with_input(const std::string& command, std::string_view input) {
  FILE* const pipe = popen(("PATH=$PATH:/usr/sbin:/sbin exec " + command).c_str(), "we");
  if (pipe == nullptr) return make_error("cannot run {}: {}", command, net::describe_errno(errno));
  std::fwrite(input.data(), 1, input.size(), pipe);
  if (pclose(pipe) == 0) return {};
  return make_error("{:?} failed; isolate needs the packages iproute2, nftables and util-linux",
                    command);
}

Result<> write_kernel_setting(const std::string& path, const std::string& value) {
  std::ofstream file(path);
  if (file << value << std::flush) return {};
  return make_error("cannot write {:?} to {}: {}", value, path, net::describe_errno(errno));
}

Result<> enter_network_namespace() {
  // A privileged process keeps its user namespace, and with it the right to large socket buffers.
  if (unshare(CLONE_NEWNET) == 0) return {};
  const std::string uid_map = fmt::format("0 {} 1", geteuid());
  const std::string gid_map = fmt::format("0 {} 1", getegid());
  if (unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
    return make_error("cannot create the user and network namespaces that isolate needs: {}",
                      net::describe_errno(errno));
  }
  Result<> result = write_kernel_setting("/proc/self/setgroups", "deny");
  if (result) result = write_kernel_setting("/proc/self/uid_map", uid_map);
  if (result) result = write_kernel_setting("/proc/self/gid_map", gid_map);
  return result;
}

// Moves the calling thread into a new network namespace, and returns a descriptor of it.
Result<net::FileDescriptor> create_thread_namespace() {
  if (unshare(CLONE_NEWNET) == 0) {
    net::FileDescriptor descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
    if (descriptor) return descriptor;
  }
  return make_error("cannot create a network namespace: {}", net::describe_errno(errno));
}

// For a proxy, the gateways stand for the core.
bool is_selected_peer(Role role, Role peer_role, checker::PeerMask peers) {
  return peers == checker::kAllPeers ||
         (peer_role == Role::kStore && (peers & checker::kStorePeers) != 0) ||
         (peer_role == Role::kControl && (peers & checker::kControlPeers) != 0) ||
         (peer_role == Role::kGateway && role == Role::kProxy &&
          (peers & checker::kCorePeers) != 0);
}

}  // namespace

Result<VirtualNetwork> VirtualNetwork::enter(const checker::Topology& topology) {
  Result<> result = enter_network_namespace();
  if (result) result = write_kernel_setting("/proc/sys/net/ipv4/ip_forward", "1");
  // The namespace inherits the host's setting, and the router's address is not on the nodes' links.
  if (result) result = write_kernel_setting("/proc/sys/net/ipv4/conf/all/arp_ignore", "0");
  if (result) {
    result = run_with_input("ip -batch -", fmt::format("link set lo up\n"
                                                       "address add {} dev lo\n"
                                                       "route add local {} dev lo\n",
                                                       to_string(get_core_ip()), kPhoneNetwork));
  }
  VirtualNetwork network;
  for (const Role role : kNodeRoles) {
    for (std::size_t index = 0; result && index < topology.node_counts[role]; ++index) {
      result = network.add_node({role, index});
    }
  }
  if (!result) return result.error();
  return network;
}

IpAddress VirtualNetwork::get_core_ip() { return IpAddress::from_ipv4({198, 18, 0, 2}); }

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
  return {"nsenter", "--net=" + get_namespace_path(node)};
}

// Postrouting sees the packets to nodes, and input those to this process. The router's own address
// is never filtered, so readiness probes and metrics keep working.
Result<> VirtualNetwork::add_filter(std::size_t filter_id, const Event& event) const {
  return run_with_input(
      "nft -f -",
      fmt::format("table ip filter{0} {{\n"
                  "chain rules {{\nip saddr {1} return\nip daddr {1} return\n{2}}}\n"
                  "chain received {{ type filter hook input priority 0; jump rules; }}\n"
                  "chain sent {{ type filter hook postrouting priority 0; jump rules; }}\n}}\n",
                  filter_id, kRouterIp,
                  event.action == Action::kIsolate ? make_isolation_rules(event)
                                                   : make_rate_limit_rules(event)));
}

Result<> VirtualNetwork::remove_filter(std::size_t filter_id) {
  return run_with_input("nft -f -", fmt::format("delete table ip filter{}\n", filter_id));
}

std::string VirtualNetwork::make_isolation_rules(const Event& event) const {
  std::string rules;
  for (const NodeId& node : event.nodes) {
    std::vector<std::string> peer_ips;
    if ((event.peers & checker::kPhonePeers) != 0) peer_ips.emplace_back(kPhoneNetwork);
    if ((event.peers & checker::kCorePeers) != 0) peer_ips.push_back(to_string(get_core_ip()));
    for (const auto& [peer, peer_namespace] : namespaces_) {
      if (!absl::c_linear_search(event.nodes, peer) &&
          (absl::c_linear_search(event.peer_nodes, peer) ||
           is_selected_peer(node.role, peer.role, event.peers))) {
        peer_ips.push_back(to_string(peer_namespace.ip));
      }
    }
    if (peer_ips.empty()) continue;
    rules +=
        fmt::format("ip saddr {0} ip daddr {{ {1} }} drop\nip daddr {0} ip saddr {{ {1} }} drop\n",
                    to_string(namespaces_.at(node).ip), fmt::join(peer_ips, ", "));
  }
  return rules;
}

// Each node and direction has a token bucket that holds 100 ms of the rate.
std::string VirtualNetwork::make_rate_limit_rules(const Event& event) const {
  const auto packet_rate = std::max<std::uint64_t>(static_cast<std::uint64_t>(event.rate_per_s), 1);
  std::string rules;
  for (const NodeId& node : event.nodes) {
    for (const std::string_view field : {"saddr", "daddr"}) {
      rules += fmt::format("ip {} {} limit rate over {}/second burst {} packets drop\n", field,
                           to_string(namespaces_.at(node).ip), packet_rate, packet_rate / 10 + 1);
    }
  }
  return rules;
}

Result<> VirtualNetwork::add_node(const NodeId& node) {
  Result<net::FileDescriptor> descriptor =
      std::async(std::launch::async, create_thread_namespace).get();
  if (!descriptor) return descriptor.error();
  const std::size_t link_index = namespaces_.size();
  const IpAddress ip =
      AddressPool{IpAddress::from_ipv4(kFirstNodeIp), 1 << 16}.get_address(link_index);
  namespaces_[node] = {ip, *std::move(descriptor)};

  const Result<> result = run_with_input(
      "ip -batch -", fmt::format("link add veth{0} type veth peer name eth0 netns {1}\n"
                                 "address add {2} peer {3} dev veth{0}\n"
                                 "link set veth{0} up\n",
                                 link_index, get_namespace_path(node), kRouterIp, to_string(ip)));
  if (!result) return result;
  return run_with_input(fmt::format("{} ip -batch -", fmt::join(get_command_prefix(node), " ")),
                        fmt::format("link set lo up\n"
                                    "address add {0} peer {1} dev eth0\n"
                                    "link set eth0 up\n"
                                    "route add default via {1} dev eth0 onlink\n",
                                    to_string(ip), kRouterIp));
}

std::string VirtualNetwork::get_namespace_path(const NodeId& node) const {
  return fmt::format("/proc/{}/fd/{}", getpid(), namespaces_.at(node).descriptor.get());
}

}  // namespace sigedge::load
