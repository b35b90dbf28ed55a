#pragma once

#include <array>
#include <utility>

#include "client/routes/path_output.h"
#include "protocol/limits.h"

namespace sigedge::client {

// Decides when a flow moves to the other of the two cells that have its record: to the partner when
// no route of its home works, and back when the home admits it. All routes of a plan are in one
// cell (journal/1401-guests.md).
class CellSelector {
 public:
  // A guest asks its home once in this many rounds, so that a whole cell's return stays within P8.
  static constexpr int kReturnRoundCount = 16;

  struct Inputs {
    Carrier carrier;
    bool is_cell_down = false;  // No route leads to a core, and no proxy's load explains that.
    bool is_in_call = false;
  };

  struct Answer {
    RouteEntry proxy;
    Duration round_trip{};
    bool has_record = true;
  };

  // `phase`, in [0, 1), spreads the returns of guests that arrived together.
  CellSelector(OtherCellFrame cell, double phase) : cell_(std::move(cell)), phase_(phase) {}

  // Returns false unless the resync from `proxy_id` answers a probe. Each probe counts once.
  bool record_resync(MonotonicTime now, ProxyId proxy_id, const Epoch& epoch, std::uint64_t trigger,
                     bool has_record);
  // A keepalive to the proxy that take_move() has returned has timed out.
  void record_entry_timeout(MonotonicTime now) { retry_at_ = now; }
  // The flow's own cell counts as working until `time`.
  void delay_probes(MonotonicTime time) { min_probe_time_ = time; }
  void send_due_probes(PathContext& context, const Inputs& inputs);
  // Returns the proxy of the other cell that the phone moves to now, if any.
  std::optional<Answer> take_move(MonotonicTime now, bool is_cell_down);
  // Returns the address of the latest such proxy that lacked the record, once.
  std::optional<SocketAddress> take_handshake_address() {
    return std::exchange(handshake_address_, std::nullopt);
  }

  [[nodiscard]] bool awaits_answer() const {
    return std::ranges::any_of(probes_, std::identity(), &Probe::sequence_number);
  }
  [[nodiscard]] const OtherCellFrame& get_other_cell() const { return cell_; }

 private:
  struct Probe {
    std::uint64_t sequence_number = 0;  // 0 unless it is unanswered.
    MonotonicTime sent_at;
  };

  void send_return_probe(PathContext& context, Carrier carrier);
  void send_probe(PathContext& context, Carrier carrier, TrafficClass traffic_class);
  void check_own_cell(PathContext& context, Carrier carrier);

  OtherCellFrame cell_;
  double phase_;
  std::array<Probe, kRouteCount> probes_{};  // The latest to each of the cell's proxies.
  std::size_t probe_count_ = 0;              // Of all probes.
  int backoff_count_ = 0;                    // Of those since the cell went down.
  MonotonicTime probed_at_;
  MonotonicTime min_probe_time_ = MonotonicTime::min();
  TrafficClass probe_class_{};
  MonotonicTime return_at_ = kNoDeadline;
  MonotonicTime retry_at_ = kNoDeadline;  // When the latest attempt to return has timed out.
  bool may_retry_ = false;                // Once after each `return_at_`.
  bool is_returning_ = false;             // The latest probe was a guest's whose routes worked.
  std::optional<Answer> answer_;
  MonotonicTime move_at_ = kNoDeadline;  // Unless the flow's own cell answers by then.
  std::optional<SocketAddress> handshake_address_;
};

}  // namespace sigedge::client
