#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "base/fair_pool.h"
#include "control/phone_diagnostics.h"
#include "gateway/config.h"
#include "gateway/core_link.h"
#include "gateway/drain_policy.h"
#include "gateway/hep_exporter.h"
#include "gateway/local_responses.h"
#include "gateway/relay_driver.h"
#include "protocol/membership.h"
#include "sip/transaction_layer.h"
#include "sip_transport/message_metrics.h"

namespace sigedge::gateway {

class WorkerRuntime;

// What all workers of a gateway refer to. It outlives them.
struct WorkerContext {
  const GatewayConfig& config;
  service::Node& node;
  control::PhoneDiagnostics diagnostics{node};
  std::vector<std::unique_ptr<WorkerRuntime>> workers;
};

// One thread's share of a gateway. It joins its own trunks to its own SIP sockets through the proxy
// rules and the transaction layer. Except where noted, use it only on its loop's thread.
class WorkerRuntime final : private sip::TransactionOutput {
 public:
  WorkerRuntime(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
                net::FileDescriptor trunk_listener, net::UdpSocket sip_socket);

  // These four are thread-safe.
  void post_task(net::Task task) { loop_.post(std::move(task)); }
  [[nodiscard]] bool has_trunk() const { return has_trunk_; }
  [[nodiscard]] MonotonicTime get_last_busy_time() const { return last_busy_time_; }
  [[nodiscard]] const CoreLink& get_core_link() const { return core_; }

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);
  void set_key_ring(std::shared_ptr<const KeyRing> key_ring);
  void set_revocations(std::shared_ptr<const Revocations> revocations);
  void set_gateways(const std::shared_ptr<const std::vector<GatewayMember>>& gateways);
  void set_core_members(const std::vector<CoreMember>& members);
  void set_hep_exporter(std::shared_ptr<HepExporter> exporter);
  void start_drain();

 private:
  // A phone's message on its way to the core.
  struct UplinkDelivery {
    MessageKey key;
    IdentityHash identity{};
    std::size_t size = 0;
    MonotonicTime deadline;
    // These two are set for a request.
    SocketAddress node;
    std::optional<sip::TransactionKey> transaction;
  };

  void handle_uplink(const UplinkMessage& message);
  void forward_response(sip::UplinkDecision decision, const UplinkDelivery& delivery);
  void forward_request(MonotonicTime now, const sip::Message& request, sip::UplinkDecision decision,
                       UplinkDelivery delivery);
  // Returns nothing, and completes `delivery`, if its identity's share is exhausted.
  std::optional<sip_transport::OutgoingMessage> admit_uplink(const UplinkDelivery& delivery,
                                                             Bytes content);
  void complete_uplink(const UplinkDelivery& delivery, sip_transport::DeliveryOutcome outcome,
                       ByteView unsent_message);
  void report_response(MonotonicTime now, IdentityHash identity, Duration response_time) override;
  void send_to_phone(const EndpointId& endpoint, Bytes message);

  void send_to_core(const EndpointId& endpoint, const sip::Peer& destination,
                    sip_transport::OutgoingMessage message, std::size_t connection_hash);
  // Sends `response` from the worker that owns the request's connection. Its `on_complete` runs on
  // this worker.
  void send_response(const EndpointId& endpoint, const sip::ReturnPath& path,
                     sip_transport::OutgoingMessage response);
  // Does nothing for a response or an ACK.
  void answer_core_request(ByteView forwarded_message, const LocalResponse& response);

  void handle_downlink(const sip::Peer& source, const sip::Frame& frame);
  void handle_probe_response(Transport transport, const ProbeResponse& response);
  bool send_on_flow(sip::FlowMessage message) override;
  void complete_downlink(const sip::TransactionKey& key, std::optional<SendOutcome> outcome);

  void handle_reachability_change(bool is_reachable);
  void handle_tick();

  net::EventLoop& loop_;
  WorkerContext& context_;
  sip::GatewayRules rules_;
  sip::TransactionLayer transactions_{sip::TransactionRole::kGateway, *this};
  sip_transport::MessageMetrics metrics_;
  service::Counter& revoked_message_count_;
  service::Counter& absorbed_request_count_;
  service::Counter& untracked_request_count_;
  RelayDriver relay_;
  CoreLink core_;

  std::shared_ptr<const Revocations> revocations_;  // Null until etcd has answered.
  std::shared_ptr<HepExporter> hep_exporter_;       // Null if export is off.
  bool has_other_gateway_ = false;
  bool is_draining_ = false;
  // Of the messages that are posted to another worker, queued or unacknowledged.
  FairPool uplink_bytes_{sip_transport::kQueuedByteLimits};
  WorkerActivity activity_;
  MonotonicTime last_tick_at_;
  MonotonicTime trunks_expected_at_;  // When all proxies have connected after a start or a pause.
  std::atomic<bool> has_trunk_ = false;
  std::atomic<MonotonicTime> last_busy_time_;
  net::Timer tick_timer_;
};

}  // namespace sigedge::gateway
