#pragma once

#include <string>

#include "net/certificate.h"

namespace sigedge::control {

// The etcd keys of one cluster. Everything that changes rarely is under one prefix, so that a node
// needs one watch for it, and one more if it also follows the proxies.
struct KeyLayout {
  std::string root;

  [[nodiscard]] std::string get_generation_key() const { return root + "generation"; }
  [[nodiscard]] std::string get_shared_prefix() const { return root + "shared/"; }
  [[nodiscard]] std::string get_partition_map_key() const {
    return get_shared_prefix() + "partition-map";
  }
  // Followed by a node's name.
  [[nodiscard]] std::string get_node_prefix(net::NodeRole role) const {
    return fmt::format("{}{}/", role == net::NodeRole::kProxy ? root : get_shared_prefix(),
                       to_string(role));
  }
  [[nodiscard]] std::string get_drain_key(net::NodeRole role, std::string_view name) const {
    return fmt::format("{}drain/{}/{}", get_shared_prefix(), to_string(role), name);
  }
  // Followed by a node's name. No node watches it.
  [[nodiscard]] std::string get_deactivation_prefix() const { return root + "deactivation/"; }
  [[nodiscard]] std::string get_drain_claim_prefix(net::NodeRole role) const {
    return fmt::format("{}drain-claim/{}/", root, to_string(role));
  }
};

}  // namespace sigedge::control
