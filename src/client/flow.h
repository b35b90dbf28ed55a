#pragma once

#include <memory>

#include "base/result.h"
#include "client/routes/path_model.h"
#include "client/saved_flow.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/drop_reason.h"

namespace sigedge::client {

struct ReceivedFrames {
  ProxyId proxy_id{};
  FrameList frames;
  // Messages that have timed out would now take another path, epoch or carrier.
  bool has_changed_paths = false;
};

// The phone's side of one flow: its keys, epochs, addresses and clock. It handles every frame
// except fragments and acknowledgements, and leaves the decisions about paths to a PathModel. After
// any input, call send_due_datagrams().
class Flow final : private PathOutput {
 public:
  // Continues with what `previous`, unless it is null, has learned about the phone's network and
  // the cluster's time. The reference arguments must outlive the Flow.
  Flow(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret,
       const ClientOptions& options, RandomSource& random, ClientOutput& output,
       PacketBudget& budget, IpVersion ip_version = IpVersion::kIpv4,
       const Flow* previous = nullptr, ClientEpoch client_epoch = {});
  // Returns null if the flow has expired.
  static std::unique_ptr<Flow> resume_flow(const DeviceTime& now, const SavedFlow& saved,
                                           const ClientOptions& options, RandomSource& random,
                                           ClientOutput& output, PacketBudget& budget);
  // Returns nothing unless a route's proxy is known to be able to resume the flow.
  [[nodiscard]] std::optional<SavedFlow> save_flow(const DeviceTime& now) const;

  // The returned frames refer to `buffer`.
  Result<ReceivedFrames, DropReason> receive_datagram(MonotonicTime now,
                                                      const DatagramHeader& header,
                                                      ByteView datagram, ArrivalPath path,
                                                      PlaintextBuffer& buffer);
  void send_fragment(MonotonicTime now, ProxyId proxy_id, const Frame& fragment,
                     const std::optional<GatewayNameFrame>& gateway_name);
  void send_ack(ProxyId proxy_id, const AckFrame& ack);
  void add_rtt_sample(ProxyId proxy_id, Duration rtt);
  // Returns whether the flow has moved to another cell.
  bool send_due_datagrams(MonotonicTime now, bool has_pending_messages);
  // The proxy at `address` has sent a verdict to a silent flow, so it is running.
  void record_verdict(const SocketAddress& address, bool is_admission);
  void record_stream_loss(const SocketAddress& address);
  void handle_sequence_floor(MonotonicTime now, ProxyId proxy_id, const SequenceFloorFrame& floor,
                             RandomSource& random);
  void request_renewal() { renew_at_ = {}; }
  // A route whose CLOSE the budget cannot pay for reaches its idle timeout.
  void close_routes(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_next_deadline() const;
  PathModel& get_paths() { return paths_; }
  [[nodiscard]] const FlowId& get_id() const { return id_; }
  [[nodiscard]] const RouteTable& get_route_table() const { return routes_; }
  [[nodiscard]] ClusterTime get_cluster_time(MonotonicTime now) const;
  [[nodiscard]] bool is_expired(MonotonicTime now) const;
  [[nodiscard]] bool is_connected() const { return paths_.count_answering_paths() != 0; }
  // Returns whether the partner of the flow's home serves it.
  [[nodiscard]] bool is_guest() const;
  // Returns whether a proxy has sent a RenewFrame.
  [[nodiscard]] bool is_retired() const { return is_retired_; }
  [[nodiscard]] MonotonicTime get_renewal_deadline() const;
  // Returns whether the renewal is due within half of the lifetime that it would leave.
  [[nodiscard]] bool is_renewal_near(MonotonicTime now) const {
    return renew_at_ - get_cluster_time(now) < (expires_at_ - renew_at_) / 2;
  }
  [[nodiscard]] MonotonicTime get_silence_deadline() const { return paths_.get_silence_deadline(); }
  // Returns whether a proxy holds a resumed flow's first acknowledgements until an answer arrives
  // that is on its way.
  [[nodiscard]] bool awaits_held_frames() const;
  // Returns when to replace a flow that no proxy has answered since it was resumed, or since its
  // partner cell lacked its record. Otherwise returns kNoDeadline.
  [[nodiscard]] MonotonicTime get_replacement_deadline() const { return replacement_deadline_; }
  // Returns whether no proxy of the cell has release 0.4.0.
  [[nodiscard]] bool has_traffic_classes() const { return has_traffic_classes_; }
  [[nodiscard]] Preamble make_preamble(MonotonicTime now) const;
  [[nodiscard]] PeerRoutes get_routes(MonotonicTime now) const;
  [[nodiscard]] ClientStatus get_status() const;
  [[nodiscard]] std::vector<RouteStatus> list_routes() const;
  // Returns an address in `ip_version` if the route has one.
  [[nodiscard]] SocketAddress get_address(const Route& route, IpVersion ip_version) const;

 private:
  // AES-GCM's confidentiality limit (RFC 9001 section 6.6).
  static constexpr std::uint32_t kMaxDatagramCountPerKey = 1 << 23;

  void send_keepalive(MonotonicTime now, const Route& route, const Keepalive& keepalive) override;
  void send_discovery(MonotonicTime now, Carrier carrier,
                      std::optional<SocketAddress> address) override;
  std::uint64_t send_cell_probe(MonotonicTime now, const SocketAddress& address,
                                const Keepalive& keepalive) override;
  void send_mtu_probe(const Route& route) override;
  void send_close(const Route& route) override;
  bool has_both_ip_versions(const Route& route) override;

  // flow.cc: epochs, addresses and datagrams.
  Result<ReceivedFrames, DropReason> receive_absence_notice(MonotonicTime now,
                                                            const DatagramHeader& header,
                                                            ByteView datagram,
                                                            PlaintextBuffer& buffer);
  void handle_frames(MonotonicTime now, Route& route, Carrier carrier, const FrameList& frames);
  void record_other_cell(const OtherCellFrame& cell);
  bool try_move_to_other_cell(MonotonicTime now);
  void apply_route_list(const RouteList& routes);
  void open_epoch(Route& route, const Epoch& epoch);
  bool apply_resync(MonotonicTime now, const FrameList& frames, const Epoch& epoch,
                    std::uint64_t trigger, ArrivalPath path);
  bool claim_address(ProxyId proxy_id, const SocketAddress& address, std::uint64_t trigger);
  void send_frames(const Route& route, Carrier carrier, const FrameList& frames,
                   TrafficClass traffic_class = {});
  [[nodiscard]] AeadKey derive_key(Direction direction, const Epoch& epoch) const;
  // Without `address`, takes the next configured one.
  Route make_discovery_route(std::optional<SocketAddress> address);
  void record_probe(const Route& route, IpVersion ip_version);
  void infer_nat64_prefix();
  [[nodiscard]] Carrier get_carrier(const Route& route, ArrivalPath path) const;
  [[nodiscard]] bool is_route_address(const SocketAddress& address) const;

  // flow_resumption.cc.
  void record_resumption_support(ProxyId planner_id, const RoutePlanFrame& plan);
  // Returns whether it has requested a keepalive.
  bool try_remaining_routes();
  void skip_sequence_numbers(std::uint64_t count);

  // flow_clock.cc: cluster time.
  void sample_clock(MonotonicTime now, Route& route, ClusterTime cluster_time, Duration rtt);
  [[nodiscard]] bool is_step_back_confirmed(MonotonicTime now) const;
  [[nodiscard]] MonotonicTime to_monotonic_time(ClusterTime time) const;

  const ClientOptions& options_;
  ClientOutput& output_;
  PacketBudget& budget_;

  FlowId id_;
  SecretKey secret_;
  RenewalKey renewal_key_;
  std::uint64_t address_token_;  // 0 if the grant had none.
  ClusterTime renew_at_;
  ClusterTime expires_at_;
  DatagramSealer sealer_;
  std::uint32_t renewal_sequence_number_ = kMaxDatagramCountPerKey;
  ProxyId planner_id_{};  // Of the latest RoutePlanFrame.
  MonotonicTime replacement_deadline_ = kNoDeadline;
  // Until then, a second process that takes the flow is running beside this one.
  MonotonicTime concurrent_use_deadline_ = MonotonicTime::min();

  Duration cluster_time_offset_;
  MonotonicTime behind_since_ = kNoDeadline;        // Of the first rejected sample.
  Duration max_rejected_offset_ = Duration::min();  // Since the latest accepted sample.
  bool has_resynced_ = false;                       // Since the latest accepted sample.

  bool is_time_confirmed_ = true;  // If not, messages wait for a sample.

  bool is_retired_ = false;
  std::optional<Nat64Prefix> inferred_nat64_prefix_;
  bool has_traffic_classes_ = false;
  bool has_policy_ = false;
  std::uint32_t list_digest_ = 0;
  // By sequence number, where a silent flow's latest unanswered attempts went.
  using ProbeAddress = std::pair<std::uint64_t, SocketAddress>;
  std::vector<ProbeAddress> probe_addresses_;
  std::uint16_t discovery_address_index_;
  RouteTable routes_;
  PathModel paths_;
};

}  // namespace sigedge::client
