// The key rings of a running node: its own and, in a proxy, those of its guests' cells.
#pragma once

#include "service/key_ring_file.h"
#include "service/node_config.h"

namespace sigedge::service {

class NodeKeyRings {
 public:
  // A guest's ring is the proxies' file of that cell, in the directory of `config.key_ring_path`.
  // Fails if a ring precedes that in `previous`, or that in the node's history.
  static Result<NodeKeyRings> load(const NodeConfig& config, const CellMap& cell_map,
                                   const NodeKeyRings& previous);

  // Has every ring's keys, and the active key of the node's own. Null for a store.
  [[nodiscard]] std::shared_ptr<const KeyRing> merge_rings() const;
  void save_history() const;

 private:
  struct Entry {
    NodeConfig config;  // With the path of `ring`.
    std::shared_ptr<const KeyRing> ring;
  };

  Result<> append_ring(NodeConfig config, std::optional<CellId> cell_id,
                       const NodeKeyRings& previous);

  std::vector<Entry> entries_;  // The node's own is first.
};

}  // namespace sigedge::service
