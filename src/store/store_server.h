#pragma once

#include <atomic>
#include <deque>

#include "control/control_client.h"
#include "net/loop_group.h"
#include "service/node.h"
#include "store/config.h"
#include "store/connection_worker.h"
#include "store/disk/disk_storage.h"
#include "store/disk/time_files.h"
#include "store/protocol/store_channels.h"

namespace sigedge::store {

// Runs a Replica on the main loop, over one open database. Destroying it closes every connection,
// so to other nodes a new StoreServer is the same as a restart of the process.
class StoreServer final : private ReplicaOutput {
 public:
  // `state` was loaded from `database`. The other references must outlive the server.
  StoreServer(const StoreConfig& config, service::Node& node, control::ControlClient& control,
              StoreMetrics& metrics, TimeFiles& time_files,
              std::unique_ptr<RecordDatabase> database, const StoredState& state);
  // Readers and workers call each other, so the readers stop before either is destroyed.
  ~StoreServer() override { readers_.stop_threads(); }

  void add_connection(net::FileDescriptor socket);
  // `map` is the one in etcd, or null if etcd has none.
  void handle_control_map(const std::shared_ptr<const PartitionMap>& map);
  void set_map(std::shared_ptr<const PartitionMap> map);
  [[nodiscard]] std::shared_ptr<const PartitionMap> get_map() const {
    return replica_.get_snapshot().map;
  }
  void set_cell_map(const CellMap& cell_map);
  void update_metrics();

  Result<> check_readiness() const { return replica_.check_readiness(); }
  [[nodiscard]] std::optional<DatabaseError> get_fault() const;

 private:
  void send_reply(ConnectionId connection_id, Bytes message) override;
  void propose_map(const PartitionMap& map) override;
  void save_time(const StoredTime& time) override { time_files_.save_time(time); }
  [[nodiscard]] Bytes sign_generation(std::uint64_t number) const override;
  [[nodiscard]] bool verify_generation(std::uint64_t number,
                                       const StoreSignature& signature) const override;
  bool is_map_approved(const PartitionMap& map) override;
  [[nodiscard]] bool knows_exclusions() const override { return control_.knows_exclusions(); }

  // These two are thread-safe.
  void forward_requests(std::vector<ReceivedRequest> requests, std::size_t size);
  void post_to_replica(std::function<void(MonotonicTime now)> task);
  void publish_snapshot();

  net::EventLoop& loop_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  bool has_ipv4_address_;
  control::ControlClient& control_;
  StoreMetrics& metrics_;
  TimeFiles& time_files_;
  std::map<service::Counter*, std::uint64_t> published_totals_;
  // Expires with the server, which cancels its posted tasks.
  std::shared_ptr<const void> lifetime_ = std::make_shared<char>();
  std::atomic<std::size_t> forwarded_byte_count_ = 0;
  std::uint64_t accepted_connection_count_ = 0;

  DiskStorage storage_;
  StoreChannels peer_channels_;
  StoreChannels partner_channels_;
  Replica replica_;
  SharedValue<ReplicaSnapshot> snapshot_;
  SharedValue<CellMap> cell_map_;
  GuestPacer guest_pacer_;
  net::Timer tick_timer_;
  ReaderPool readers_;
  WriteBatcher writes_;
  std::deque<ConnectionWorker> workers_;  // A connection ID modulo their count selects one.
  std::optional<net::LoopGroup> worker_group_;
};

}  // namespace sigedge::store
