#pragma once

#include "store/client/quorum_client.h"
#include "store/replica/replica.h"
#include "unit/store/memory_storage.h"
#include "unit/store/test_records.h"

namespace sigedge::store {

// Replicas and one client in simulated time. A message or a commit takes one step.
class TestCluster {
 public:
  static constexpr Duration kStep = 2ms;
  static constexpr Duration kTimeToEstablish = 62s;  // Of a new time that every store has.
  static constexpr std::size_t kMaxStores = 6;

  struct Connection {
    std::optional<ConnectionId> id;  // Set while it is open.
    MonotonicTime next_attempt_at;
    std::vector<Bytes> requests;
    // The messages that are on their way between two cells, by arrival time.
    std::multimap<MonotonicTime, Bytes> delayed_requests;
    std::multimap<MonotonicTime, Bytes> delayed_replies;
  };

  // The outgoing connections of one process, by store index.
  struct Connections final : LinkOutput {
    std::map<std::size_t, Connection> by_store;
    int network_side = 0;     // No packet passes between processes on different sides.
    bool is_blocked = false;  // Only the connections of other processes to this one work.

    void open_connection(const StoreNode& store) override;
    void close_connection(const StoreNode& store) override;
    void send_request(const StoreNode& store, ByteView message) override;
  };

  struct Store final : MemoryTimeOutput {
    explicit Store(std::size_t index) : MemoryTimeOutput(disk, make_test_node(index).name) {}

    MemoryDisk disk;
    bool is_paused = false;
    bool is_disk_full = false;
    bool is_disk_nearly_full = false;  // It accepts only maintenance.
    bool is_disk_stalled = false;
    bool has_exclusions = true;
    Duration wall_clock_error{};

    std::optional<MemoryStorage> storage;
    Connections connections;
    Connections partner_connections;
    std::optional<Replica> replica;                             // Empty while the store is down.
    std::map<ConnectionId, std::vector<Bytes>> unsent_replies;  // Of each open connection.
    std::optional<PartitionMap> proposal;

    void send_reply(ConnectionId connection_id, Bytes message) override;
    void propose_map(const PartitionMap& proposed) override { proposal = proposed; }
    [[nodiscard]] bool knows_exclusions() const override { return has_exclusions; }
  };

  // The map has the first `store_count` stores. None is running.
  explicit TestCluster(std::size_t store_count = 3, std::size_t zone_count = 3);

  void start_stores(std::initializer_list<std::size_t> indexes);
  void kill_store(std::size_t index);
  // Writes `next_map` to the control plane.
  void publish_map(const Result<PartitionMap>& next_map);

  // From now on, running this cluster also runs `cell`, and the stores copy their records there.
  // Its first `seed_count` stores are the seeds.
  void set_partner(TestCluster& cell, std::size_t seed_count = 3);

  void run_for(Duration duration);
  [[nodiscard]] bool run_until(const std::function<bool()>& condition, Duration timeout = 30s);
  // Runs until the client has seen every running store ready.
  [[nodiscard]] bool wait_until_ready();
  [[nodiscard]] bool wait_until_balanced();

  SealedRecord make_record(Duration lifetime = 6h);
  Result<> write_record(const SealedRecord& record);
  // Writes `count` new records at once, and returns those that were acknowledged.
  std::vector<SealedRecord> write_records(std::size_t count);
  ReadResult read_record(const FlowId& flow_id);

  [[nodiscard]] ClusterTime get_true_time() const {
    return kTestStartTime + now.time_since_epoch() + clock_error;
  }
  [[nodiscard]] bool is_ready(std::size_t index) const;
  // Counts the record's replicas in `map` that have it on disk.
  [[nodiscard]] std::size_t count_copies(const SealedRecord& record) const;

  MonotonicTime now{100s};
  std::array<Store, kMaxStores> stores{Store(0), Store(1), Store(2), Store(3), Store(4), Store(5)};
  // The control plane's. Stores watch it, and the client learns later versions from the stores.
  std::shared_ptr<const PartitionMap> map;
  bool is_control_down = false;
  CellId cell_id{};               // Set it before starting a store.
  Duration clock_error{};         // Of all its wall clocks.
  Duration partner_delay = 40ms;  // One way.
  bool is_partner_cut_off = false;
  Connections client_connections;
  QuorumClient client{client_connections};
  std::size_t sync_byte_count = 0;  // Of digest and fetch replies.

 private:
  void run_step();
  void run_cell_step();
  void run_store(Store& store);
  void run_connection(Connections& connections, StoreLinks& links, std::size_t store_index,
                      Requester requester, const TestCluster* guest = nullptr);

  TestCluster* partner_ = nullptr;
  std::optional<PartnerCell> partner_cell_;
  ConnectionId next_connection_id_ = 1;
  std::uint64_t next_record_number_ = 1;
};

}  // namespace sigedge::store
