// The options, inputs, effects and statistics of a Worker.
#pragma once

#include <memory>

#include "base/rate_limiter.h"
#include "crypto/key_ring.h"
#include "protocol/routing/route_planner.h"
#include "protocol/timing.h"
#include "protocol/wire/drop_reason.h"
#include "protocol/wire/handshake_messages.h"
#include "protocol/wire/trunk_messages.h"
#include "proxy/flows/address_hint.h"
#include "proxy/flows/other_cells.h"
#include "proxy/overload/overload_monitor.h"
#include "proxy/sockets/phone_path.h"

namespace sigedge::proxy {

struct Flow;

struct WorkerOptions {
  std::string proxy_name;
  std::string zone;
  ServiceId service;
  std::size_t worker_index = 0;
  std::size_t worker_count = 1;

  std::uint16_t weight = RouteCapacity::kDefaultWeight;
  std::size_t route_count = kRouteCount;  // Of each phone.
  KeepalivePolicy keepalive;
  // The floor for a phone that shortens its interval because its NAT mappings expire.
  Duration min_keepalive_interval = keepalive.interval / 3;
  Duration idle_timeout = timing::compute_idle_timeout(keepalive.interval);
  Duration pause_threshold = timing::kPauseThreshold;
  std::size_t max_flow_count = 4'000'000;
  std::size_t max_flows_per_identity = 16'384;
  std::size_t max_replay_floor_count = 32'000'000;
  std::size_t max_pending_datagram_bytes = std::size_t{512} << 20;
  std::size_t max_concurrent_reads = 4096;
  RateLimit flow_datagram_limit{.rate_per_s = 5000, .burst = 2000};
  // For all but the first flow of an identity together.
  RateLimit identity_datagram_limit{.rate_per_s = 10'000, .burst = 4000};
  // Of the whole proxy: requests to renew a flow whose cluster key is superseded.
  std::int64_t renewals_per_s = 500;
};

// The shared, immutable inputs of a worker. No pointer is null.
struct WorkerView {
  std::shared_ptr<const KeyRing> key_ring;
  std::shared_ptr<const RoutePlanner> route_planner;
  std::shared_ptr<const Revocations> revocations;
  std::size_t expected_trunk_count = 0;  // Of all registered gateways' workers.
  std::shared_ptr<const OtherCells> other_cells = std::make_shared<OtherCells>();
  bool is_cell_draining = false;  // Its own flows are asked to renew.
};

// The effects of a Worker. No method may call back into the Worker. Views are valid during the
// call.
class WorkerOutput : public TrunkOutput, public HintStorage {
 public:
  virtual void send_datagram(const PhonePath& path, ByteView datagram) = 0;
  // A fresh, authentic datagram of `identity` arrived on the TCP stream from `peer`.
  virtual void confirm_stream(const SocketAddress& /*peer*/, std::string_view /*identity*/) {}
  // Closes the TCP stream from `peer`, once what has been sent on it is under way.
  virtual void reject_stream(const SocketAddress& /*peer*/) {}
  // `flow`, which received its endpoint's messages, no longer does. For diagnostics.
  virtual void report_flow_end(const Flow& /*flow*/, std::string_view /*cause*/) {}
  // Must lead to one call of handle_record() or handle_read_failure().
  virtual void read_record(const FlowId& flow_id) = 0;
  // Returns an epoch that no worker has used, and makes it the epoch of the whole process.
  virtual Epoch acquire_epoch() = 0;
};

enum class ReadFailure : std::uint8_t { kAbsent, kUnavailable };

struct WorkerStatistics {
  std::size_t flow_count = 0;
  std::size_t replay_floor_count = 0;
  std::size_t trunk_count = 0;
  std::size_t lost_proxy_count = 0;
  std::size_t restored_hint_count = 0;
  std::size_t old_key_flow_count = 0;
  std::size_t guest_flow_count = 0;
  ShedLevel shed_level = ShedLevel::kNothing;
  bool is_serving = false;  // It has a gateway for uplink messages.

  std::uint64_t received_datagram_count = 0;
  std::uint64_t sent_datagram_count = 0;
  std::uint64_t keepalive_count = 0;
  std::uint64_t uplink_fragment_count = 0;
  std::uint64_t downlink_fragment_count = 0;
  std::uint64_t record_read_count = 0;
  std::uint64_t path_validation_count = 0;
  std::uint64_t resumption_count = 0;
  std::uint64_t route_list_count = 0;
  std::uint64_t resync_prompt_count = 0;
  std::array<std::uint64_t, kDropReasonNames.size()> drop_counts{};  // By DropReason.
};

}  // namespace sigedge::proxy
