#pragma once

#include "load/generator_context.h"
#include "net/file_descriptor.h"

namespace sigedge::load {

// A private network in which every node has its own namespace and IP address, so that a packet's
// addresses identify both of its ends. This process moves to the namespace that routes between
// them, where nftables drops packets. It needs no privileges, and changes nothing outside itself.
class VirtualNetwork {
 public:
  // Must be called before the process starts a thread.
  static Result<VirtualNetwork> enter(const checker::Topology& topology);

  static IpAddress get_core_ip();
  static AddressPool get_phone_addresses();
  // One host for each node.
  [[nodiscard]] std::vector<cluster::Host> get_hosts() const;
  // Returns the words that make a command run in the namespace of `node`.
  [[nodiscard]] std::vector<std::string> get_command_prefix(const NodeId& node) const;

  // Drops the packets that an isolate or limit_packet_rate `event` selects. Filters with different
  // IDs may overlap.
  [[nodiscard]] Result<> add_filter(std::size_t filter_id, const Event& event) const;
  static Result<> remove_filter(std::size_t filter_id);

 private:
  struct NodeNamespace {
    IpAddress ip;
    net::FileDescriptor descriptor;
  };

  [[nodiscard]] std::string make_isolation_rules(const Event& event) const;
  [[nodiscard]] std::string make_rate_limit_rules(const Event& event) const;
  Result<> add_node(const NodeId& node);
  [[nodiscard]] std::string get_namespace_path(const NodeId& node) const;

  std::map<NodeId, NodeNamespace> namespaces_;
};

}  // namespace sigedge::load
