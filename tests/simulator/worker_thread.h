#pragma once

#include "proxy/worker.h"
#include "simulator/store_connections.h"
#include "store/quorum_client.h"

namespace sigedge::simulator {

struct ClusterView {
  proxy::WorkerView worker;
  std::set<std::size_t> gateway_indexes;
  std::shared_ptr<const PartitionMap> partition_map;
};

// Runs one proxy::Worker with its store::QuorumClient and its trunks, as proxy::WorkerRuntime does.
class WorkerThread final : private proxy::WorkerOutput {
 public:
  WorkerThread(World& world, Host& host, proxy::WorkerOptions options,
               std::function<Epoch()> replace_epoch);

  void set_view(const ClusterView& view);
  void receive_packet(const Packet& packet);
  // Starts the worker once a store has supplied the cluster time.
  void handle_tick(Epoch process_epoch);
  void start_drain();
  void write_record(const SealedRecord& record, store::WriteCallback callback);
  void read_checked_record(const FlowId& flow_id, store::ReadCallback callback);

  [[nodiscard]] bool has_started() const { return worker_.has_value(); }
  [[nodiscard]] bool is_serving() const { return worker_ && worker_->get_statistics().is_serving; }
  [[nodiscard]] bool is_drained() const { return !worker_ || worker_->is_drained(); }
  [[nodiscard]] bool has_write_quorum() const {
    return worker_ && store_.has_write_quorum(host_.read_clock());
  }
  // Requires has_started().
  [[nodiscard]] ClusterTime read_cluster_time() const {
    return store_.get_clock().get_time(host_.read_clock());
  }

 private:
  void send_datagram(const proxy::PhonePath& path, ByteView datagram) override;
  void read_record(const FlowId& flow_id) override;
  Epoch acquire_epoch() override { return replace_epoch_(); }
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;

  struct Trunk {
    StreamClient client;
    TrunkId id = 0;  // Of its latest connection.
  };

  Trunk& get_trunk(Host& gateway);
  void update_store_timer() { store_timer_.set_deadline(store_.get_next_deadline()); }

  World& world_;
  Host& host_;
  const proxy::WorkerOptions options_;
  std::function<Epoch()> replace_epoch_;
  ClusterView view_;

  StoreConnections store_connections_;
  store::QuorumClient store_{store_connections_};
  DeadlineTimer store_timer_;
  std::map<std::size_t, Trunk> trunks_;  // By the gateway's host index.
  std::vector<Trunk*> trunks_by_id_{nullptr};
  std::optional<proxy::Worker> worker_;
};

}  // namespace sigedge::simulator
