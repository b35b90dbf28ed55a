#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "protocol/routing/cell_map.h"
#include "protocol/routing/placement.h"
#include "protocol/wire/frames.h"

namespace sigedge::proxy {

// Where a flow that this cell serves can also be served: in the partner if this is its home, and
// else in its home. Immutable, and therefore thread-safe.
class OtherCells {
 public:
  OtherCells() = default;
  explicit OtherCells(const CellMap& map);

  [[nodiscard]] CellId get_local_id() const { return local_id_; }
  // Changes with what make_frame() lists for a flow of `home`, and is 0 if that is nothing.
  [[nodiscard]] std::uint32_t get_digest(CellId home) const;
  // Lists the proxies that the other cell would plan for `endpoint`, if all had equal capacity.
  [[nodiscard]] OtherCellFrame make_frame(CellId home, const EndpointId& endpoint,
                                          bool is_ipv4) const;

 private:
  struct Entry {
    Placement placement;
    absl::flat_hash_map<ProxyId, std::vector<SocketAddress>> addresses;
    std::uint32_t digest = 0;
  };

  void add_entry(CellId home, const Cell& other);

  CellId local_id_{};
  std::map<CellId, Entry> entries_by_home_;
};

}  // namespace sigedge::proxy
