#pragma once

#include "base/rate_limiter.h"
#include "base/result.h"
#include "client/client_types.h"
#include "client/route_table.h"
#include "protocol/datagram.h"
#include "protocol/drop_reason.h"
#include "protocol/frames.h"

namespace sigedge::client {

struct ReceivedFrames {
  ProxyId proxy_id{};
  FrameList frames;
  bool has_changed_epoch = false;
};

// The phone's side of one flow: its keys, its routes, and the keepalives that decide which routes
// answer. It handles every frame except fragments and acknowledgements.
class Flow {
 public:
  // Contacts the first routes at once. The reference arguments must outlive the Flow.
  Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
       const ClientOptions& options, RandomSource& random, ClientOutput& output);

  // The returned frames refer to `buffer`.
  Result<ReceivedFrames, DropReason> receive_datagram(MonotonicTime now,
                                                      const DatagramHeader& header,
                                                      ByteView datagram, Transport transport,
                                                      PlaintextBuffer& buffer);
  void send_frame(ProxyId proxy_id, const Frame& frame);
  void add_rtt_sample(ProxyId proxy_id, Duration rtt);
  // A message through `proxy_id` was not acknowledged in time.
  void suspect_route(MonotonicTime now, ProxyId proxy_id);
  // Sends a keepalive to the next configured address if no route answers.
  void discover_route(MonotonicTime now);
  void handle_network_change(MonotonicTime now);
  void close_routes();

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  [[nodiscard]] const FlowId& get_id() const { return id_; }
  [[nodiscard]] const RouteTable& get_route_table() const { return routes_; }
  [[nodiscard]] ClusterTime get_cluster_time(MonotonicTime now) const;
  [[nodiscard]] bool is_expired(MonotonicTime now) const;
  [[nodiscard]] bool is_connected() const;
  [[nodiscard]] MonotonicTime get_renewal_deadline() const;
  [[nodiscard]] MonotonicTime get_silence_deadline() const { return silence_deadline_; }
  [[nodiscard]] Preamble make_preamble(MonotonicTime now) const;
  [[nodiscard]] PeerRoutes get_routes(MonotonicTime now) const;
  [[nodiscard]] ClientStatus get_status() const;

 private:
  using Milliseconds32 = std::chrono::duration<std::int32_t, std::milli>;

  // flow.cc: epochs and datagrams.
  void apply_route_list(const RouteList& routes);
  void open_epoch(Route& route, const Epoch& epoch);
  Route* apply_resync(const ResyncFrame& resync, const Epoch& epoch, std::uint64_t trigger);
  void send_frames(const Route& route, Transport transport, std::initializer_list<Frame> frames);
  [[nodiscard]] const SocketAddress& get_address(const Route& route) const;
  [[nodiscard]] const SocketAddress& get_configured_address(std::size_t index) const;
  [[nodiscard]] Transport get_transport(const Route& route) const;
  [[nodiscard]] MonotonicTime to_monotonic_time(ClusterTime time) const;

  // flow_keepalive.cc: route health.
  void update_route_health(MonotonicTime now, Route& route, Transport transport,
                           const ReceivedFrames& received);
  void answer_challenge(MonotonicTime now, Route& route, Transport transport,
                        const PathChallengeFrame& challenge);
  void sample_clocks(MonotonicTime now, Route& route, const KeepaliveReplyFrame& reply);
  void start_keepalive_round(MonotonicTime now);
  void activate_routes(MonotonicTime now);
  void probe_silent_routes(MonotonicTime now);
  void handle_probe_timeout(MonotonicTime now, Route& route);
  void mark_suspect(MonotonicTime now, Route& route);
  void start_probe(MonotonicTime now, Route& route);
  void send_probe(MonotonicTime now, Route& route);
  void close_route(Route& route);
  [[nodiscard]] KeepaliveFrame make_keepalive(MonotonicTime now, const Route& route) const;
  [[nodiscard]] bool is_cut_off(MonotonicTime now) const;
  [[nodiscard]] bool has_only_silent_routes() const;
  [[nodiscard]] std::size_t get_active_route_count() const {
    return keepalive_.has_standby ? 2 : 1;
  }

  const ClientOptions& options_;
  RandomSource& random_;
  ClientOutput& output_;

  FlowId id_;
  SecretKey secret_;
  RenewalKey renewal_key_;
  KeepalivePolicy keepalive_;
  ClusterTime renew_at_;
  ClusterTime expires_at_;
  Duration cluster_time_offset_;
  MonotonicTime offset_sampled_at_;
  DatagramSealer sealer_{Direction::kUplink, 1};

  RouteTable routes_;
  std::uint32_t membership_digest_ = 0;
  Transport working_transport_ = Transport::kUdp;  // Of the latest keepalive reply on any route.
  bool has_connected_ = false;
  std::uint8_t recovery_attempt_count_ = 0;

  std::uint8_t discovery_datagram_count_ = 0;
  std::uint16_t discovery_address_index_ = 0;
  std::uint32_t discovery_sequence_number_ = 0;  // Of the latest keepalive to a configured address.
  RateLimiter discovery_limiter_;
  RateLimiter stale_epoch_limiter_;

  MonotonicTime round_deadline_;
  MonotonicTime recovery_deadline_ = kNoDeadline;  // Set while too few routes are usable.
  Milliseconds32 recovery_interval_{};
  Milliseconds32 silence_timeout_;
  MonotonicTime silence_deadline_ = kNoDeadline;  // Set from a timeout until the next reply.
};

}  // namespace sigedge::client
