// The options and the effects of a GatewayWorker.
#pragma once

#include <string>
#include <vector>

#include "gateway/cells/cell_link_output.h"
#include "gateway/core/core_pool.h"
#include "gateway/core/core_probes.h"
#include "gateway/relay/retransmission_budget.h"
#include "protocol/wire/trunk_messages.h"
#include "sip/gateway/gateway_rules.h"
#include "sip/transaction/transaction_messages.h"
#include "sip_transport/stream_connection.h"

namespace sigedge::gateway {

using sip_transport::DeliveryOutcome;

struct GatewayWorkerOptions {
  std::string gateway_name;
  std::string zone;
  GatewayWorkerId id;
  std::uint64_t probe_secret = 0;  // Random, and equal in all workers of a process.
  sip::GatewayOptions sip;
  std::uint16_t sip_port = 0;  // On which the process listens.
  std::size_t core_connection_count = 1;
  std::vector<IpAddress> additional_core_ips;
  RateLimit retransmission_limit = RetransmissionBudget::kDefaultLimit;
};

// Names a message until GatewayWorker::complete_delivery(). Never reused by a worker.
using DeliveryId = std::uint64_t;

// The fields other than the first two are as in sip_transport::OutgoingMessage.
struct CoreMessage {
  DeliveryId id = 0;    // 0 if the worker needs no outcome.
  EndpointId endpoint;  // For traces. Zero in a probe or a local response.
  Bytes content;
  IdentityHash identity{};
  MonotonicTime deadline = kNoDeadline;
  bool is_probe = false;
};

// Its methods may call only complete_delivery() and handle_connect_failure() of the worker. The
// methods for the core are those of sip_transport::TransportLayer.
class GatewayWorkerOutput : public TrunkOutput {
 public:
  virtual void maintain_connections(const SocketAddress& node, std::size_t count) = 0;
  virtual void release_connections(const SocketAddress& node) = 0;
  [[nodiscard]] virtual std::uint32_t count_lost_connections(const SocketAddress& node) const = 0;
  virtual void send_to_core(const sip::Peer& destination, std::size_t connection_index,
                            CoreMessage message) = 0;
  // Uses the request's connection, which may belong to another worker, or else a connection to
  // path.listening_port.
  virtual void send_response(const sip::ReturnPath& path, CoreMessage response) = 0;
  // Completes the messages for `node` of which no byte was sent, as kUnreachable.
  virtual void fail_unsent_messages(const SocketAddress& node) = 0;
  // Resets each connection that has awaited a TCP acknowledgement for `min_stall_duration`.
  virtual void reset_connections(Duration min_stall_duration, const Error& reason) = 0;
  virtual void discard_datagrams() = 0;
  // Calls handle_probe_response() of the process's other workers. Only for a core on UDP.
  virtual void share_probe_response(const ProbeResponse& response) = 0;
  // Calls handle_shared_response() of another worker. Only for a core on UDP.
  virtual void share_response(std::size_t /*worker_index*/, const sip::TransactionKey& /*key*/,
                              std::uint16_t /*status_code*/) {}

  // The result must outlive the worker. The default is for a deployment of one cell.
  virtual CellLinkOutput& get_cell_links() {
    static CellLinkOutput unused_links;
    return unused_links;
  }

  // The rest is for logs, metrics and traces.
  virtual void report_node_state(const SocketAddress& /*node*/, CoreNodeState /*state*/) {}
  virtual void report_queue_overflow() {}
  virtual void report_phone_event(std::string_view /*identity*/, const EndpointId& /*endpoint*/,
                                  std::string_view /*text*/) {}
  virtual void trace_identity(const EndpointId& /*endpoint*/, std::string_view /*identity*/) {}
  virtual void trace_downlink(const EndpointId& /*endpoint*/, const sip::Peer& /*source*/,
                              std::string_view /*text*/) {}
};

}  // namespace sigedge::gateway
