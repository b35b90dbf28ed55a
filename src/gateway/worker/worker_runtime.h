#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "control/diagnostics/phone_diagnostics.h"
#include "gateway/cells/cell_channels.h"
#include "gateway/config.h"
#include "gateway/worker/gateway_worker.h"
#include "gateway/worker/hep_exporter.h"
#include "service/node.h"
#include "sip_transport/transport_layer.h"
#include "trunk/trunk_hubs.h"

namespace sigedge::gateway {

class WorkerRuntime;

// What all workers of a gateway refer to. It outlives them.
struct WorkerContext {
  const GatewayConfig& config;
  service::Node& node;
  // These two are random.
  std::uint64_t process_id = 0;
  std::uint64_t probe_secret = 0;
  control::PhoneDiagnostics diagnostics{node};
  std::optional<trunk::TrunkHubs> trunk_hubs;
  std::vector<std::unique_ptr<WorkerRuntime>> workers;
};

// What a worker publishes to the main thread.
struct WorkerStatus {
  std::atomic<bool> has_trunk = false;
  std::atomic<bool> is_core_reachable = true;
  std::atomic<MonotonicTime> last_busy_time;
  std::array<std::atomic<std::size_t>, kCoreNodeStateNames.size()> core_member_counts{};
};

// Runs a GatewayWorker on an event loop, with its own trunks and SIP sockets. Except where
// noted, use it only on the loop's thread.
class WorkerRuntime final : private GatewayWorkerOutput {
 public:
  WorkerRuntime(net::EventLoop& loop, WorkerContext& context, std::uint8_t index,
                net::UdpSocket sip_socket);

  // These two are thread-safe.
  void post_task(net::Task task) { loop_.post(std::move(task)); }
  [[nodiscard]] const WorkerStatus& get_status() const { return status_; }

  void accept_connection(net::FileDescriptor socket, const SocketAddress& remote_address);
  void accept_cell_link(net::FileDescriptor socket, const SocketAddress& remote_address) {
    cell_channels_.accept_connection(std::move(socket), remote_address);
  }
  void set_cell_map(std::shared_ptr<const CellMap> map);
  void set_key_ring(std::shared_ptr<const KeyRing> key_ring);
  void set_revocations(std::shared_ptr<const Revocations> revocations);
  void set_gateways(const std::shared_ptr<const std::vector<GatewayMember>>& gateways);
  void set_core_members(const std::vector<CoreMember>& members);
  void set_hep_exporter(std::shared_ptr<HepExporter> exporter);
  void start_drain();

 private:
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId trunk_id) const override;

  void maintain_connections(const SocketAddress& node, std::size_t count) override;
  void release_connections(const SocketAddress& node) override;
  [[nodiscard]] std::uint32_t count_lost_connections(const SocketAddress& node) const override;
  void send_to_core(const sip::Peer& destination, std::size_t connection_index,
                    CoreMessage message) override;
  void send_response(const sip::ReturnPath& path, CoreMessage response) override;
  void fail_unsent_messages(const SocketAddress& node) override;
  void reset_connections(Duration min_stall_duration, const Error& reason) override;
  void discard_datagrams() override { transport_.discard_datagrams(); }
  void share_response(std::size_t worker_index, const sip::TransactionKey& key,
                      std::uint16_t status_code) override;
  void share_probe_response(const ProbeResponse& response) override;
  CellLinkOutput& get_cell_links() override { return cell_channels_; }

  void report_node_state(const SocketAddress& node, CoreNodeState state) override;
  void report_queue_overflow() override;
  void report_phone_event(std::string_view identity, const EndpointId& endpoint,
                          std::string_view text) override;
  void trace_identity(const EndpointId& endpoint, std::string_view identity) override;
  void trace_downlink(const EndpointId& endpoint, const sip::Peer& source,
                      std::string_view text) override;

  CellChannelCallbacks make_cell_callbacks();
  trunk::TrunkCallbacks make_trunk_callbacks();
  sip_transport::TransportCallbacks make_transport_callbacks();
  sip_transport::OutgoingMessage make_outgoing_message(CoreMessage message);
  // Requires that this worker owns the connection of `path`, if it has one.
  void write_response(const EndpointId& endpoint, const sip::ReturnPath& path,
                      sip_transport::OutgoingMessage response);
  void write_message(const EndpointId& endpoint, const sip::Peer& destination,
                     sip_transport::OutgoingMessage message, std::size_t connection_index);
  // Returns the `now` argument for a call of the worker, and schedules the end of its batch.
  MonotonicTime prepare_worker_call();
  void finish_batch();
  void handle_timeout();

  net::EventLoop& loop_;
  WorkerContext& context_;
  CellChannels cell_channels_;
  GatewayWorker worker_;
  trunk::WorkerTrunks trunks_;
  sip_transport::TransportLayer transport_;
  std::shared_ptr<HepExporter> hep_exporter_;  // Null if export is off.
  WorkerStatus status_;
  MonotonicTime next_backlog_sample_at_;
  service::Gauge& connection_count_;
  net::DeferredTask batch_task_{loop_, [this] { finish_batch(); }};
  net::Timer timer_{loop_, [this] { handle_timeout(); }};
};

}  // namespace sigedge::gateway
