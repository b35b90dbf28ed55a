#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace sigedge {
struct CellNode;
enum class CellId : std::uint8_t;
}  // namespace sigedge

namespace sigedge::gateway {

// Names one link of a worker, in either direction. Never reused.
using CellLinkId = std::uint64_t;

// The connections between cells' gateways. No method may call back into its caller. A deployment
// of one cell calls none.
class CellLinkOutput {
 public:
  virtual ~CellLinkOutput() = default;

  // The link fails unless the peer's certificate is that of a gateway of `cell`.
  virtual CellLinkId open_link(CellId /*cell*/, const CellNode& /*gateway*/) { return 0; }
  // Returns false if the link's queue is full.
  virtual bool send_link_message(CellLinkId /*link_id*/, ByteView /*message*/) { return false; }
  // The caller has already forgotten `link_id`.
  virtual void close_link(CellLinkId /*link_id*/) {}
  [[nodiscard]] virtual std::size_t get_link_queue_size(CellLinkId /*link_id*/) const { return 0; }
  // For logs. A cell is reachable at first.
  virtual void report_cell_state(CellId /*cell*/, bool /*is_reachable*/) {}
};

}  // namespace sigedge::gateway
