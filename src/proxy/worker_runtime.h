#pragma once

#include <atomic>
#include <optional>

#include "proxy/config.h"
#include "proxy/phone_socket.h"
#include "proxy/phone_streams.h"
#include "proxy/process_epoch.h"
#include "proxy/thread_load_meter.h"
#include "proxy/trunk_connector.h"
#include "proxy/worker.h"
#include "proxy/worker_metrics.h"
#include "service/node.h"
#include "store/store_client.h"

namespace sigedge::proxy {

// All that a proxy's threads know about the cluster. The main thread publishes it.
struct ClusterView {
  WorkerView worker;
  std::shared_ptr<const PartitionMap> partition_map;
  std::set<SocketAddress> trunk_addresses;
};

// Connects one Worker to its sockets, the store and the clock. The rules in net/event_loop.h apply.
class WorkerRuntime final : private WorkerOutput {
 public:
  enum class State : std::uint8_t { kWaitingForStore, kWaitingForGateway, kServing, kDrained };

  // The reference arguments must outlive the runtime.
  WorkerRuntime(net::EventLoop& loop, const ProxyConfig& config, std::size_t worker_index,
                net::UdpSocket socket, service::Node& node, ProcessEpoch& epoch);

  void set_view(const ClusterView& view);
  void adopt_stream(net::FileDescriptor socket, const SocketAddress& peer);
  void start_drain();

  // These two are thread-safe.
  [[nodiscard]] State get_state() const { return state_; }
  [[nodiscard]] double get_utilization() const { return utilization_; }

 private:
  void send_datagram(const PhonePath& path, ByteView datagram) override;
  void read_record(const FlowId& flow_id) override;
  Epoch acquire_epoch() override;
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;

  BatchObserver make_batch_observer();
  DatagramHandler make_datagram_handler();
  TrunkCallbacks make_trunk_callbacks();
  void handle_tick();
  void publish_state();

  WorkerOptions options_;
  ProcessEpoch& epoch_;
  ClusterView view_;
  WorkerMetrics metrics_;
  store::StoreClient store_;
  std::optional<Worker> worker_;  // Created once a store has supplied the cluster time.
  PhoneSocket socket_;
  PhoneStreams streams_;
  TrunkConnector trunks_;
  net::Timer tick_timer_;

  ThreadLoadMeter load_meter_;
  std::atomic<State> state_ = State::kWaitingForStore;
  std::atomic<double> utilization_ = 0;
};

}  // namespace sigedge::proxy
