#pragma once

#include "load/generator/generator_context.h"
#include "load/network/region_delay.h"
#include "net/file_descriptor.h"

namespace sigedge::load {

// A private network in which every node has its own namespace and IP address, so that a packet's
// addresses identify both of its ends. This process moves to the namespace that routes between
// them, where nftables drops packets, and those between regions are delayed. It needs no
// privileges, and changes nothing outside itself.
class VirtualNetwork {
 public:
  static constexpr std::string_view kNodeInterfaceName = "sigedge0";

  // Must be called before the process starts a thread.
  static Result<VirtualNetwork> enter(const Scenario& scenario);

  // Of the simulated core, or of the voicemail server, which run in this process.
  static IpAddress get_core_ip();
  static SocketAddress get_core_node_address(const CallSettings& calls, std::size_t core_index);
  static AddressPool get_phone_addresses();
  // One host for each node.
  [[nodiscard]] std::vector<cluster::Host> get_hosts() const;
  // Returns the words that make a command run in the namespace of `node`.
  [[nodiscard]] std::vector<std::string> get_command_prefix(const NodeId& node) const;
  [[nodiscard]] std::vector<std::string> get_core_command_prefix(std::size_t core_index) const;

  // Drops the packets that an isolate or limit_packet_rate `event` selects. Filters with different
  // IDs may overlap.
  [[nodiscard]] Result<> add_filter(std::size_t filter_id, const Event& event) const;
  static Result<> remove_filter(std::size_t filter_id);
  // Queues the packets of a limit_packet_rate `event`. A link has the queue of its latest event.
  [[nodiscard]] Result<> set_queues(const Event& event, bool is_active);

 private:
  struct NodeNamespace {
    IpAddress ip;
    net::FileDescriptor descriptor;
    std::size_t link_index = 0;

    [[nodiscard]] std::string get_path() const;
    [[nodiscard]] std::vector<std::string> get_command_prefix() const;
  };

  [[nodiscard]] std::string make_isolation_rules(const Event& event) const;
  [[nodiscard]] std::string make_rate_limit_rules(const Event& event) const;
  Result<> add_region_delay();
  // Creates `node_namespace`, and its link to the router.
  Result<> add_namespace(const IpAddress& ip, NodeNamespace& node_namespace);

  checker::Topology topology_;
  bool has_link_offload_ = true;
  std::unique_ptr<RegionDelay> region_delay_;
  std::map<NodeId, NodeNamespace> namespaces_;
  std::vector<NodeNamespace> core_namespaces_;
  std::size_t link_count_ = 0;
  std::set<std::size_t> shared_limit_links_;
};

}  // namespace sigedge::load
