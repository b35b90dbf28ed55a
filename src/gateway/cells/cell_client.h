#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "gateway/cells/cell_link_output.h"
#include "gateway/cells/cell_messages.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::gateway {

enum class CellState : std::uint8_t {
  kConnected,
  kConnecting,  // Requests wait for a link.
  kUnreachable,
};

using ReplyCallback = std::function<void(const CellReply& reply)>;

// Sends a worker's requests to other cells. It uses one gateway of each, and tries the next ones
// when that is silent or not preferred. It keeps links to the partner and to the cells whose
// partner this one is; any other lasts only while it is used. It performs no I/O and reads no
// clock.
class CellClient {
 public:
  // Workers with consecutive `gateway_offset` use consecutive gateways of a cell.
  CellClient(std::uint64_t gateway_offset, CellLinkOutput& output)
      : gateway_offset_(gateway_offset), output_(output) {}

  // Precedes any other call.
  void set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map);
  // Starts to connect if necessary. A cell that the map lacks is unreachable.
  CellState connect_cell(MonotonicTime now, CellId cell);
  // Returns whether a phone's message may reach the core through `cell`, which it connects to.
  bool may_reach_core(MonotonicTime now, CellId cell);
  // Returns the request's number. A later run_callbacks() invokes `callback` with each reply.
  // `identity` pays for the request's memory.
  std::uint64_t send_request(MonotonicTime now, CellId cell, CellRequest request,
                             IdentityHash identity, ReplyCallback callback);

  // Withdraws the request if it is waiting, and otherwise sends `notice` after it.
  void cancel_request(CellId cell, std::uint64_t number, const CancelNotice& notice);

  // These two return the link's cell, or nothing if `link_id` is not this object's.
  std::optional<CellId> handle_message(MonotonicTime now, CellLinkId link_id,
                                       const std::optional<CellMessage>& message);
  std::optional<CellId> handle_close(MonotonicTime now, CellLinkId link_id);
  // Call it at least every 100 ms.
  void handle_tick(MonotonicTime now);
  // The callbacks may call this object.
  void run_callbacks();

  // Returns whether `cell` has had no link since a time after `time`.
  [[nodiscard]] bool has_failed_since(CellId cell, MonotonicTime time) const;
  [[nodiscard]] bool has_callbacks() const { return !completions_.empty(); }
  [[nodiscard]] bool has_requests() const { return request_bytes_.get_total_usage() != 0; }
  [[nodiscard]] std::size_t count_links() const { return cells_by_link_.size(); }
  [[nodiscard]] std::size_t count_cells(CellState state) const;

 private:
  struct Request {
    Bytes encoding;  // Empty once it is on a link.
    MonotonicTime deadline;
    IdentityHash identity{};
    std::size_t size = 0;
    MessagePriority priority{};
    ReplyCallback callback;
  };
  using Requests = absl::btree_map<std::uint64_t, Request>;  // By number.

  struct Link {
    CellLinkId id = 0;
    std::size_t rank = 0;  // Of its gateway, where 0 is this worker's first choice.
    MonotonicTime created_at;
    std::optional<LinkStatus> status;  // Set once it is open.
    MonotonicTime status_at;
    Duration round_trip{};
    MonotonicTime heard_at;
    MonotonicTime pinged_at;
    bool awaits_answer = false;  // Nothing has arrived since `pinged_at`.
    bool is_overdue = false;
    Requests requests;

    [[nodiscard]] bool is_usable() const { return status && !is_overdue; }
    [[nodiscard]] bool is_optimal() const {
      return is_usable() && status->is_preferred && status->core_reach == CoreReach::kAllNodes;
    }
  };

  struct Peer {
    CellState state = CellState::kConnecting;
    std::list<Link> links;
    Requests waiting_requests;
    MonotonicTime used_at;
    MonotonicTime connecting_since;
    MonotonicTime attempted_at = MonotonicTime::min();
    std::size_t next_rank = 0;
    std::size_t failure_count = 0;  // Of the links that have closed since one answered a ping.
  };

  // Returns null if the map has no gateway for `cell`.
  Peer* use_peer(MonotonicTime now, CellId cell);
  static Link* find_best_link(Peer& peer);
  // Derives the state from the links, and opens and closes them.
  void update_peer(MonotonicTime now, CellId cell, Peer& peer);
  void open_next_link(MonotonicTime now, CellId cell, Peer& peer, const Link* best_link);
  // Returns false if the link has failed.
  bool check_link(MonotonicTime now, Link& link);
  void write_request(MonotonicTime now, Link& link, std::uint64_t number, Request request);
  void remove_peers(const std::function<bool(CellId, Peer&)>& should_remove);
  void remove_links(Peer& peer, const std::function<bool(Link&)>& should_remove);
  void fail_requests(Requests& requests, CellOutcome outcome);
  void complete_request(Request request, const CellReply& reply);

  const std::uint64_t gateway_offset_;
  CellLinkOutput& output_;
  std::shared_ptr<const CellMap> map_;
  std::vector<CellId> partner_cells_;  // In either direction.
  std::map<CellId, Peer> peers_;
  std::map<CellLinkId, CellId> cells_by_link_;
  std::uint64_t last_request_number_ = 0;
  FairPool request_bytes_{{.capacity = std::size_t{256} << 20, .max_share = std::size_t{8} << 20}};
  std::vector<std::pair<ReplyCallback, CellReply>> completions_;
};

}  // namespace sigedge::gateway
