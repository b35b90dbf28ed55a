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

  // Drops the packets between `nodes` and their `peers`. Isolations with different IDs may overlap.
  [[nodiscard]] Result<> start_isolation(std::size_t isolation_id, const std::vector<NodeId>& nodes,
                                         checker::PeerMask peers) const;
  static Result<> end_isolation(std::size_t isolation_id);

 private:
  struct NodeNamespace {
    IpAddress ip;
    net::FileDescriptor descriptor;
  };

  Result<> add_node(const NodeId& node);
  [[nodiscard]] std::string get_namespace_path(const NodeId& node) const;

  std::map<NodeId, NodeNamespace> namespaces_;
};

}  // namespace sigedge::load
