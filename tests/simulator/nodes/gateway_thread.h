#pragma once

#include "gateway/worker/gateway_worker.h"
#include "simulator/network/cell_links.h"
#include "simulator/network/core_connection.h"
#include "simulator/world.h"

namespace sigedge::simulator {

// Runs one gateway::GatewayWorker with its trunks and one connection to each core node, as
// gateway::WorkerRuntime does.
class GatewayThread final : private gateway::GatewayWorkerOutput {
 public:
  GatewayThread(World& world, Host& host, const gateway::GatewayWorkerOptions& options,
                service::MetricsRegistry& metrics);

  void accept_stream(Stream& stream);
  void set_gateways(std::span<const GatewayMember> gateways) { worker_.set_gateways(gateways); }
  void start_drain() { worker_.start_drain(prepare_worker_call()); }
  // For `duration`, it handles only `batch_size` trunk messages in each 50 ms.
  void limit_rate(std::size_t batch_size, Duration duration);
  [[nodiscard]] MonotonicTime get_last_busy_time() const { return worker_.get_last_busy_time(); }

 private:
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  void maintain_connections(const SocketAddress& node, std::size_t count) override;
  void release_connections(const SocketAddress& node) override { fail_unsent_messages(node); }
  [[nodiscard]] std::uint32_t count_lost_connections(const SocketAddress& node) const override;
  void send_to_core(const sip::Peer& destination, std::size_t connection_index,
                    gateway::CoreMessage message) override;
  void send_response(const sip::ReturnPath& path, gateway::CoreMessage response) override;
  void fail_unsent_messages(const SocketAddress& node) override;
  void reset_connections(Duration min_stall_duration, const Error& reason) override;
  gateway::CellLinkOutput& get_cell_links() override { return cell_links_; }
  // Reads take no simulated time, and the core uses only TCP.
  void discard_datagrams() override {}
  void share_probe_response(const gateway::ProbeResponse& /*response*/) override {}
  void report_node_state(const SocketAddress& node, gateway::CoreNodeState state) override;
  void report_phone_event(std::string_view identity, const EndpointId& endpoint,
                          std::string_view text) override;

  // Schedules the end of the batch, and returns the time.
  MonotonicTime prepare_worker_call();
  void finish_batch();
  void submit_trunk_input(Task input);
  [[nodiscard]] bool is_limited() const { return world_.scheduler.get_time() < limited_until_; }
  void handle_timeout();
  // Throws a Violation if `node` failed over 3 s ago, and another has been usable for as long.
  void check_selection(const Host& node) const;

  World& world_;
  Host& host_;
  const std::size_t index_;
  CellLinks cell_links_{world_, host_, worker_, [this] { return prepare_worker_call(); }};
  gateway::GatewayWorker worker_;
  DeadlineTimer timer_{host_, [this] { handle_timeout(); }};
  bool is_batch_open_ = false;
  Duration limited_until_{};
  std::size_t batch_size_ = 0;
  std::deque<Task> trunk_inputs_;
  std::vector<Stream*> trunks_;                        // By TrunkId; null once closed.
  std::map<std::size_t, CoreConnection> connections_;  // By host index.
};

}  // namespace sigedge::simulator
