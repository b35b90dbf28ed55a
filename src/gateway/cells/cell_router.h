#pragma once

#include "gateway/cells/cell_sender.h"
#include "gateway/cells/cell_server.h"
#include "service/metrics.h"
#include "sip/gateway/gateway_rules.h"

namespace sigedge::gateway {

class CellRouterOutput : public CellSenderOutput {
 public:
  // As in RelayOutput.
  virtual void deliver_message(const UplinkMessage& message) = 0;
  // Another cell has heard an endpoint that CellSender::watch_paths() has named.
  virtual void resume_pushed_calls(const EndpointId& endpoint) = 0;
};

// All that a gateway worker does with other cells. It performs no I/O and reads no clock.
class CellRouter {
 public:
  // `gateway_offset` is as in CellClient. The references must outlive the router.
  CellRouter(std::uint64_t gateway_offset, RandomSource& random, Relay& relay,
             service::MetricsRegistry& metrics, CellLinkOutput& links, CellRouterOutput& output);

  // Until this call, the deployment has only cell 0.
  void set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map);
  [[nodiscard]] CellId get_local_cell() const { return local_cell_; }
  [[nodiscard]] bool has_other_cells() const { return has_other_cells_; }

  // Takes each message of a phone, and returns the cells for its tokens.
  std::optional<sip::TokenCells> record_uplink(const UplinkMessage& message);
  // Passes `message` to the core through `cell`. Returns false, and never invokes `callback`, if
  // no gateway of that cell is known to reach its core.
  bool try_forward_uplink(MonotonicTime now, CellId cell, const UplinkMessage& message,
                          ReplyCallback callback);
  // These two are as in RelayOutput, and do not call the Relay.
  void report_search(std::uint64_t message_number);
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes content);
  // A proxy of this cell has answered a PathWatch.
  void report_path(const EndpointId& endpoint);

  void handle_link_message(MonotonicTime now, CellLinkId link_id, ByteView bytes);
  void handle_link_close(MonotonicTime now, CellLinkId link_id);
  // `status` has the current time.
  void handle_tick(const LinkStatus& status);
  void finish_batch(MonotonicTime now);

  [[nodiscard]] bool needs_batch() const {
    return client_.has_callbacks() || presence_.has_callbacks() || sender_.has_changed_lookups();
  }
  [[nodiscard]] bool is_busy() const { return sender_.has_lookups() || client_.has_requests(); }
  // Returns whether a phone's message may be waiting for a link, or be lost with one.
  [[nodiscard]] bool has_failed_link() const {
    return client_.count_cells(CellState::kConnecting) +
               client_.count_cells(CellState::kUnreachable) !=
           0;
  }

  CellSender& get_sender() { return sender_; }
  CellServer& get_server() { return server_; }
  PresenceQueries& get_presence_queries() { return presence_; }

 private:
  RandomSource& random_;
  CellRouterOutput& output_;
  CellId local_cell_{};
  bool has_other_cells_ = false;
  PresenceQueries presence_;
  CellClient client_;
  CellSender sender_;
  CellServer server_;
  service::Gauge& link_count_;
  service::Gauge& unreachable_cell_count_;
  service::Counter& served_request_count_;
};

}  // namespace sigedge::gateway
