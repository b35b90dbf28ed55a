#pragma once

#include "proxy/overload/capacity_controller.h"
#include "proxy/worker/worker_lifecycle.h"
#include "simulator/network/store_connections.h"
#include "simulator/network/worker_sockets.h"
#include "store/client/quorum_client.h"

namespace sigedge::simulator {

// Runs one proxy::Worker with its store::QuorumClient and its trunks, as proxy::WorkerRuntime does.
class WorkerThread final : private proxy::WorkerOutput {
 public:
  WorkerThread(World& world, Host& host, proxy::WorkerOptions options,
               std::function<Epoch()> replace_epoch);

  void set_view(const proxy::ClusterView& view);
  void receive_packet(const Packet& packet);
  void handle_tick(Epoch process_epoch);
  void start_drain();
  void write_record(const SealedRecord& record, store::WriteCallback callback);
  void read_checked_record(const FlowId& flow_id, store::ReadCallback callback);

  [[nodiscard]] proxy::WorkerState get_state() const { return lifecycle_.get_state(); }
  [[nodiscard]] bool has_write_quorum() const {
    return store_.get_clock().is_set() && store_.has_write_quorum(host_.read_clock());
  }
  [[nodiscard]] std::optional<ClusterTime> read_cluster_time() const;
  const proxy::Flow* find_endpoint_flow(const EndpointId& endpoint);
  proxy::ShedLevel get_shed_level();
  // Adds what the worker has counted since the previous call.
  void add_load(proxy::LoadSample& sample);
  void set_route_capacity(const RouteCapacity& capacity);
  Capacity& get_capacity() { return sockets_.get_capacity(); }

 private:
  void send_datagram(const proxy::PhonePath& path, ByteView datagram) override;
  void read_record(const FlowId& flow_id) override;
  Epoch acquire_epoch() override { return replace_epoch_(); }
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  proxy::HintSlots read_hints() override;
  void write_hint(proxy::HintIndex index, const std::optional<proxy::AddressHint>& hint) override;

  struct Trunk {
    StreamClient client;
    TrunkId id = 0;  // Of its latest connection.
  };

  proxy::Worker& get_worker() { return *lifecycle_.get_worker(); }
  void add_trunk(const SocketAddress& address);
  void update_store_timer() { store_timer_.set_deadline(store_.get_next_deadline()); }

  World& world_;
  Host& host_;
  const proxy::WorkerOptions options_;
  std::function<Epoch()> replace_epoch_;
  std::map<SocketAddress, std::string> trunk_addresses_;

  WorkerSockets sockets_{world_, host_};
  bool is_sending_unprompted_ = false;
  proxy::WorkerStatistics sampled_statistics_;
  StoreConnections store_connections_;
  store::QuorumClient store_{store_connections_};
  DeadlineTimer store_timer_;
  std::map<SocketAddress, Trunk> trunks_;
  std::vector<Trunk*> trunks_by_id_{nullptr};
  proxy::WorkerLifecycle lifecycle_{options_, store_.get_clock(), world_.random, *this};
};

}  // namespace sigedge::simulator
