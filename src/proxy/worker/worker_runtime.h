#pragma once

#include <atomic>
#include <ctime>
#include <functional>
#include <optional>

#include "control/diagnostics/phone_diagnostics.h"
#include "proxy/config.h"
#include "proxy/flows/hint_file.h"
#include "proxy/flows/process_epoch.h"
#include "proxy/gateways/trunk_connector.h"
#include "proxy/overload/capacity_monitor.h"
#include "proxy/sockets/phone_socket.h"
#include "proxy/sockets/phone_streams.h"
#include "proxy/worker/worker_lifecycle.h"
#include "proxy/worker/worker_metrics.h"
#include "service/node.h"
#include "store/client/store_hub.h"
#include "trunk/trunk_hubs.h"

namespace sigedge::proxy {

// What a worker thread uses of the rest of its process. The referents must outlive the thread.
struct WorkerContext {
  const ProxyConfig& config;
  service::Node& node;
  ProcessEpoch& epoch;
  CapacityMonitor& capacity;
  trunk::TrunkHubs& trunk_hubs;
  TrunkConnector& trunk_connector;
  store::StoreHub& store_hub;
  control::PhoneDiagnostics& diagnostics;
  net::EventLoop& hint_writer_loop;
  // Optional. Receives each new Worker::get_route_planner(), on the worker's thread.
  std::function<void(std::shared_ptr<const RoutePlanner>)> on_route_planner;
};

// Connects one Worker to its sockets, the store and the clock. The rules in net/event_loop.h apply.
class WorkerRuntime final : private WorkerOutput {
 public:
  WorkerRuntime(net::EventLoop& loop, std::size_t worker_index, WorkerSockets sockets,
                const WorkerContext& context);

  void set_view(const ClusterView& view);
  void adopt_stream(AcceptedStream stream);
  void start_drain();
  // Returns null until the worker has started.
  [[nodiscard]] const FlowTable* find_flow_table();

  // These two are thread-safe.
  [[nodiscard]] WorkerState get_state() const { return state_; }
  [[nodiscard]] ShedLevel get_shed_level() const { return shed_level_; }

 private:
  void send_datagram(const PhonePath& path, ByteView datagram) override;
  void confirm_stream(const SocketAddress& peer, std::string_view identity) override;
  void reject_stream(const SocketAddress& peer) override { streams_.reject_stream(peer); }
  void report_flow_end(const Flow& flow, std::string_view cause) override;
  void read_record(const FlowId& flow_id) override;
  Epoch acquire_epoch() override;
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId trunk_id) const override;
  HintSlots read_hints() override;
  void write_hint(HintIndex index, const std::optional<AddressHint>& hint) override;

  PhoneSocketCallbacks make_socket_callbacks();
  DatagramHandler make_datagram_handler();
  trunk::TrunkCallbacks make_trunk_callbacks();
  void handle_tick();
  void finish_batch();
  void read_drop_counts();
  void finish_deferred_loads();
  void schedule_deferred_loads();
  void sample_load();
  void publish_route_planner();
  void publish_statistics();
  // Requires that the worker has started.
  Worker& get_worker() { return *lifecycle_.get_worker(); }

  const WorkerContext context_;
  std::size_t worker_index_;
  clockid_t cpu_clock_ = 0;  // Of its own thread, which may run several workers or none.
  TrunkAddresses trunk_addresses_;
  WorkerMetrics metrics_;
  store::StoreHandle store_;
  WorkerLifecycle lifecycle_;
  PhoneSocket socket_;
  PhoneStreams streams_;
  trunk::WorkerTrunks trunks_;
  std::optional<HintFile> hint_file_;
  std::shared_ptr<const RoutePlanner> published_route_planner_;
  net::EventLoop& loop_;
  net::DeferredTask batch_task_;
  net::Timer queue_timer_;
  net::Timer tick_timer_;
  net::Timer load_timer_;
  net::Timer sample_timer_;
  WorkerStatistics sampled_statistics_;

  InputDropCounts drop_counts_{};
  std::atomic<WorkerState> state_ = WorkerState::kWaitingForStore;
  std::atomic<ShedLevel> shed_level_ = ShedLevel::kNothing;
};

}  // namespace sigedge::proxy
