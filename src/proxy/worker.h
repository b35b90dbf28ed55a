#pragma once

#include <memory>

#include "base/rate_limiter.h"
#include "base/socket_address.h"
#include "protocol/cluster_clock.h"
#include "protocol/drop_reason.h"
#include "protocol/flow_record.h"
#include "protocol/placement.h"
#include "protocol/transport.h"
#include "protocol/trunk_messages.h"

namespace sigedge::proxy {

// Where a datagram came from, and therefore how to reply to it.
struct PhonePath {
  SocketAddress address;
  Transport transport = Transport::kUdp;
  std::uint8_t local_address_index = 0;  // Which address of a wildcard socket was contacted.

  friend bool operator==(const PhonePath&, const PhonePath&) = default;
};

struct WorkerOptions {
  std::string proxy_name;
  std::string zone;
  ServiceId service;
  std::size_t worker_index = 0;
  std::size_t worker_count = 1;

  Duration idle_timeout = 100s;
  // A longer gap between two calls means that the process was paused.
  Duration pause_threshold = 2s;
  std::size_t max_flow_count = 4'000'000;
  std::size_t max_replay_floor_count = 32'000'000;
  std::size_t max_pending_datagram_bytes = std::size_t{512} << 20;
  std::size_t max_concurrent_reads = 4096;
  RateLimit flow_datagram_limit{.rate_per_s = 5000, .burst = 2000};
  std::size_t drain_flows_per_s = 50'000;
};

// The shared, immutable inputs of a worker. No pointer is null.
struct WorkerView {
  std::shared_ptr<const KeyRing> key_ring;
  std::shared_ptr<const RoutePlanner> route_planner;
  std::shared_ptr<const Revocations> revocations;
  std::size_t expected_trunk_count = 0;  // Of all registered gateways' workers.
};

// The effects of a Worker. No method may call back into the Worker. Views are valid during the
// call.
class WorkerOutput : public TrunkOutput {
 public:
  virtual void send_datagram(const PhonePath& path, ByteView datagram) = 0;
  // Must lead to one call of handle_record() or handle_read_failure().
  virtual void read_record(const FlowId& flow_id) = 0;
  // Returns an epoch that no worker has used, and makes it the epoch of the whole process.
  virtual Epoch acquire_epoch() = 0;
};

enum class ReadFailure : std::uint8_t { kAbsent, kUnavailable };

// The data path for the flows of one shard set: it authenticates datagrams, answers keepalives,
// and relays message frames between phones and gateways. It performs no I/O and reads no clock.
// `now` must not decrease between calls. Not thread-safe.
class Worker {
 public:
  static constexpr Duration kTickInterval = 50ms;

  // `clock` must be set. `clock`, `random` and `output` must outlive the Worker.
  Worker(MonotonicTime now, WorkerOptions options, const Epoch& epoch, WorkerView view,
         const ClusterClock& clock, RandomSource& random, WorkerOutput& output);

  void handle_datagram(MonotonicTime now, const PhonePath& source, ByteView datagram);

  void handle_record(MonotonicTime now, const SealedRecord& sealed);
  void handle_read_failure(MonotonicTime now, const FlowId& flow_id, ReadFailure failure);

  // The caller connects to every gateway worker, and reconnects with a new `trunk_id`.
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(MonotonicTime now, TrunkId trunk_id);

  // Call every kTickInterval.
  void handle_tick(MonotonicTime now);

  void set_view(WorkerView view);
  // Switches to an epoch that another worker acquired. This worker must never have used it.
  void adopt_epoch(const Epoch& epoch);
  // Directs every phone to other proxies at a bounded rate, and keeps relaying meanwhile.
  void start_drain(MonotonicTime now);
  [[nodiscard]] bool is_drained() const;

  [[nodiscard]] const Epoch& get_epoch() const;
};

}  // namespace sigedge::proxy
