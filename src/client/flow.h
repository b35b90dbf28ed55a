#pragma once

#include "base/rate_limiter.h"
#include "base/result.h"
#include "client/adaptive_interval.h"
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
  bool has_recovered = false;  // The route was silent until this datagram.
};

// The phone's side of one flow: its keys, its routes, and the keepalives that decide which routes
// answer. It handles every frame except fragments and acknowledgements.
class Flow {
 public:
  // Contacts the first routes at once, over `ip_version` if they have it. The reference arguments
  // must outlive the Flow.
  Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
       const ClientOptions& options, RandomSource& random, ClientOutput& output,
       IpVersion ip_version = IpVersion::kIpv4);

  // Continues with what `previous` has learned about the phone's NAT and the cluster's time.
  void inherit_state(const Flow& previous);

  // The returned frames refer to `buffer`.
  Result<ReceivedFrames, DropReason> receive_datagram(MonotonicTime now,
                                                      const DatagramHeader& header,
                                                      ByteView datagram, ArrivalPath path,
                                                      PlaintextBuffer& buffer);
  void send_frame(ProxyId proxy_id, const Frame& frame);
  // Probes the route unless it replies soon. A copy through another route may complete the message
  // first, so no message timeout would reveal that this one has failed.
  void expect_ack(MonotonicTime now, ProxyId proxy_id);
  void add_rtt_sample(ProxyId proxy_id, Duration rtt);
  // A message through `proxy_id` was not acknowledged in time.
  void suspect_route(MonotonicTime now, ProxyId proxy_id);
  // Sends a keepalive to the next configured address if no route answers.
  void discover_route(MonotonicTime now);
  // The proxy at the configured address `address_index` is reachable: tries it and every route.
  void retry_routes(MonotonicTime now, std::size_t address_index);
  // A message was lost repeatedly, possibly because of its size.
  void suspect_mtu(MonotonicTime now);
  void handle_network_change(MonotonicTime now);
  void request_renewal() { renew_at_ = {}; }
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

  enum class UdpState : std::uint8_t {
    kUsable,
    kTooSmall,  // It drops large datagrams, but TCP has not worked yet.
    kAvoided,
  };
  enum class MtuCheck : std::uint8_t { kIdle, kDueNextRound, kDue, kRunning };

  // flow.cc: epochs, addresses and datagrams.
  void handle_route_frames(MonotonicTime now, const FrameList& frames);
  void apply_route_list(MonotonicTime now, const RouteList& routes);
  void open_epoch(Route& route, const Epoch& epoch);
  Route* apply_resync(const ResyncFrame& resync, const Epoch& epoch, std::uint64_t trigger);
  void send_frames(const Route& route, Transport transport, const FrameList& frames);
  void infer_nat64_prefix();
  [[nodiscard]] SocketAddress get_address(const Route& route) const;
  [[nodiscard]] const SocketAddress& get_configured_address(std::size_t index) const;
  [[nodiscard]] Transport get_transport(const Route& route) const;

  // flow_keepalive.cc: route health.
  void update_route_health(MonotonicTime now, Route& route, ArrivalPath path,
                           const ReceivedFrames& received);
  void answer_challenge(MonotonicTime now, Route& route, ArrivalPath path,
                        const PathChallengeFrame& challenge);
  void handle_route_alert(MonotonicTime now, ProxyId proxy_id);
  void handle_unknown_epoch(MonotonicTime now);
  void probe_answering_routes(MonotonicTime now);
  void send_discovery(MonotonicTime now, std::uint64_t address_index);
  void restart_keepalives(MonotonicTime now);
  void start_keepalive_round(MonotonicTime now, bool is_routine);
  void activate_routes(MonotonicTime now);
  void probe_silent_routes(MonotonicTime now);
  void handle_probe_timeout(MonotonicTime now, Route& route);
  void verify_public_address(MonotonicTime now);
  void mark_suspect(MonotonicTime now, Route& route);
  void start_probe(MonotonicTime now, Route& route);
  void send_probe(MonotonicTime now, Route& route);
  void send_keepalives(MonotonicTime now, const Route& route);
  void send_on_transports(MonotonicTime now, const Route& route, const FrameList& frames);
  void close_route(Route& route);
  [[nodiscard]] FrameList make_keepalive(MonotonicTime now, const Route& route) const;
  [[nodiscard]] Duration get_round_period() const;
  [[nodiscard]] bool is_cut_off(MonotonicTime now) const;
  [[nodiscard]] bool has_only_silent_routes() const;
  [[nodiscard]] std::size_t get_active_route_count() const { return has_standby_ ? 2 : 1; }

  // flow_clock.cc: cluster time.
  void sample_clock(MonotonicTime now, Route& route, ClusterTime cluster_time, Duration rtt);
  [[nodiscard]] bool is_step_back_confirmed(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime to_monotonic_time(ClusterTime time) const;

  // flow_mtu.cc: whether UDP carries full-size datagrams.
  void request_mtu_check();
  void advance_mtu_check(MonotonicTime now);
  void handle_mtu_probe_timeout(MonotonicTime now);
  void handle_mtu_probe_reply(MonotonicTime now);
  void send_mtu_probe(MonotonicTime now);

  const ClientOptions& options_;
  RandomSource& random_;
  ClientOutput& output_;

  FlowId id_;
  SecretKey secret_;
  RenewalKey renewal_key_;
  AdaptiveInterval interval_;
  ClusterTime renew_at_;
  ClusterTime expires_at_;
  Duration cluster_time_offset_;
  MonotonicTime offset_sampled_at_;
  Duration max_rejected_offset_ = Duration::min();  // Since `offset_sampled_at_`.
  DatagramSealer sealer_{Direction::kUplink, 1};

  RouteTable routes_;
  std::uint32_t membership_digest_ = 0;
  Transport working_transport_ = Transport::kUdp;  // Of the latest keepalive reply on any route.
  IpVersion ip_version_;
  std::optional<Nat64Prefix> inferred_nat64_prefix_;
  bool has_standby_;
  bool has_connected_ = false;
  bool is_latest_probe_unanswered_ = false;  // Nothing has arrived on any route since it was sent.
  bool has_resynced_ = false;                // Since `offset_sampled_at_`.
  std::uint8_t recovery_attempt_count_ = 0;

  std::uint8_t discovery_datagram_count_ = 0;
  std::uint16_t discovery_address_index_ = 0;
  std::uint32_t discovery_sequence_number_ = 0;  // Of the latest keepalive to a configured address.
  RateLimiter discovery_limiter_;
  RateLimiter stale_epoch_limiter_;

  UdpState udp_state_ = UdpState::kUsable;
  MtuCheck mtu_check_ = MtuCheck::kIdle;
  std::uint8_t mtu_probe_count_ = 0;
  bool has_reply_since_mtu_probe_ = false;
  RateLimiter mtu_check_limiter_;
  MonotonicTime mtu_probe_deadline_ = kNoDeadline;

  // When the latest datagram arrived, or kNoDeadline after a timeout or a network change.
  MonotonicTime idle_since_ = kNoDeadline;
  MonotonicTime round_deadline_;
  MonotonicTime recovery_deadline_ = kNoDeadline;  // Set while too few routes are usable.
  Milliseconds32 recovery_interval_{};
  Milliseconds32 silence_timeout_;
  MonotonicTime silence_deadline_ = kNoDeadline;  // Set from a timeout until the next reply.
};

}  // namespace sigedge::client
