#pragma once

#include <deque>
#include <functional>

#include "client/client.h"
#include "fault_model/seeded_random.h"
#include "protocol/wire/datagram.h"
#include "simulator/scheduler.h"

namespace sigedge::client {

// One production Client in simulated time, with a model of its network and of four proxies. Its
// plans have the first three.
class FakeCluster : private ClientOutput {
 public:
  static constexpr Duration kRtt = 200ms;

  struct SourcePath {
    int mapping_number = 0;
    Transport transport{};
    IpVersion ip_version{};

    friend bool operator==(const SourcePath&, const SourcePath&) = default;
  };

  struct Proxy {
    ProxyId id{};
    SocketAddress ipv4_address;
    SocketAddress ipv6_address;
    Epoch epoch;
    bool is_running = true;
    bool has_record = true;
    bool has_gateway = true;
    bool has_planner = true;  // As that of the cluster, for one proxy.
    bool is_lost = false;     // The others know that no gateway reaches it.
    GatewayOfferFrame offer{false, {GatewayId{1}, GatewayId{2}}};
    std::optional<std::vector<int>> planned_indexes;  // Replaces the cluster's plan in its replies.
    Duration clock_error{};
    Duration reply_delay{};
    std::optional<SourcePath> validated_path;
    std::uint64_t highest_sequence_number = 0;
    int keepalive_count = 0;
    int fragment_count = 0;
    int undivertible_count = 0;                    // Of retransmitted fragments with a quorum of 0.
    int reply_count = 0;                           // Of keepalives.
    TrafficClass traffic_class{};                  // Of the latest datagram.
    std::optional<GatewayNameFrame> gateway_name;  // Beside the latest fragment.
  };

  FakeCluster();

  // Adds three proxies that are not configured, and plan only each other.
  void add_partner_cell();
  // Runs until no keepalive awaits its reply.
  void connect_phone();
  void run_for(Duration duration) { scheduler_.run_for(duration); }
  // Returns the elapsed time, which is `timeout` if `condition` never held.
  Duration run_until(const std::function<bool()>& condition, Duration timeout = 5min);
  // Returns the time until the message was acknowledged.
  Duration send_message(std::size_t size = 500);
  void submit_message(std::size_t size) { submit_message(Bytes(size)); }
  void submit_message(Bytes message);
  void send_unprompted(const Proxy& proxy, const FrameList& frames);
  void send_prompt(const Proxy& proxy);
  void notify_network_change();
  void notify_stream_loss(const Proxy& proxy);
  void renew_flow();
  void deliver_datagram(ByteView datagram, ArrivalPath path = {});
  // The proxy stops, and the others know it.
  static void lose_proxy(Proxy& proxy);
  // Runs until the phone sends a datagram after a second without any.
  void run_until_next_round();
  static void restart_proxy(Proxy& proxy);

  // Returns whether a datagram from `proxy` would reach the phone.
  [[nodiscard]] bool can_reach_phone(const Proxy& proxy) const;
  [[nodiscard]] RouteList make_route_list(IpVersion ip_version) const;
  [[nodiscard]] ClientStatus get_status() const { return client_.get_status(); }

  ClientOptions options{.proxy_addresses = {{}}};
  std::deque<Proxy> proxies;
  std::vector<int> listed_indexes{0, 1, 2};
  std::vector<int> partner_indexes;
  std::size_t admitted_route_count = kRouteCount;
  bool has_capacity = true;
  bool has_planner = true;  // Otherwise the proxies are of release 0.4.0.
  bool has_address_tokens = false;
  bool checks_deadlines = false;  // Each proxy's gateways have its clock.
  bool is_dual_stack = false;
  KeepalivePolicy keepalive_policy;
  bool is_gateway_acknowledging = true;
  bool has_store_quorum = true;

  bool has_ipv4 = true;
  bool has_ipv6 = true;
  bool has_tcp = true;
  bool refuses_connections = true;   // Otherwise a handshake with a dead address times out.
  Duration queue_delay{};            // Of each uplink datagram.
  Duration added_tcp_delay{};        // The same, on TCP.
  bool is_udp_port_blocked = false;  // Until the phone replaces its sockets.
  bool loses_path_responses = false;
  bool validates_paths = true;  // Otherwise a response gets a reply without a challenge.
  Duration verdict_delay = 2 * kRtt;
  // Is called for each datagram to or from a running proxy.
  std::function<bool(const Proxy&)> drops_datagram = [](const Proxy& /*proxy*/) { return false; };
  int loss_percent = 0;                            // Each way.
  std::size_t max_uplink_size = kMaxDatagramSize;  // On UDP.
  std::size_t max_downlink_size = kMaxDatagramSize;
  Duration nat_timeout = 1h;
  int mapping_number = 0;  // Counts the changes of the phone's public address.

  int handshake_count = 0;
  int connection_count = 0;  // Of handshakes and checks, including failed ones.
  int datagram_count = 0;
  int tcp_datagram_count = 0;
  Bytes latest_downlink_datagram;
  RouteReportFrame latest_report;
  int mtu_probe_count = 0;
  ClusterTime latest_message_deadline;
  int delivered_count = 0;
  [[nodiscard]] ClusterTime get_cluster_time() const {
    return ClusterTime(scheduler_.get_time() + 24h);
  }

 private:
  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override;
  void replace_udp_sockets() override { is_udp_port_blocked = false; }
  void start_handshake(const HandshakeRequest& request) override;
  void deliver_message(ByteView /*message*/) override { ++delivered_count; }
  void complete_send(std::uint64_t message_number, SendOutcome outcome) override;

  void add_proxy();
  void run_timers();
  bool is_lost() { return static_cast<int>(random_.generate_u64() % 100) < loss_percent; }
  void answer_datagram(Proxy& proxy, const SourcePath& source, ByteView datagram);
  FrameList answer_frames(Proxy& proxy, const SourcePath& source, const FrameList& frames);
  void add_plan(const Proxy& proxy, IpVersion ip_version, const FrameList& frames,
                FrameList& reply);
  [[nodiscard]] RouteList make_route_list(const std::vector<int>& indexes,
                                          IpVersion ip_version) const;
  void send_downlink(const Proxy& proxy, const SourcePath& path, std::uint64_t echo,
                     const FrameList& frames, const SecretKey& secret = {});
  Proxy* find_reachable_proxy(const SocketAddress& address);
  [[nodiscard]] MonotonicTime get_time() const { return MonotonicTime(scheduler_.get_time() + 1h); }

  simulator::Scheduler scheduler_{false};
  fault_model::SeededRandom random_{1};
  DatagramSealer sealer_{Direction::kDownlink, 1};
  FlowId flow_id_;
  MonotonicTime timer_deadline_;
  MonotonicTime last_sent_at_ = get_time();
  std::uint64_t acknowledged_number_ = 0;
  Client client_{options, random_, *this};
};

}  // namespace sigedge::client
