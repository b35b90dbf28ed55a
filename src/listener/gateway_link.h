#pragma once

#include <deque>
#include <functional>

#include "messaging/expiring_map.h"
#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"
#include "protocol/cluster_clock.h"
#include "protocol/records/revocations.h"
#include "proxy/gateways/gateway_trunks.h"

namespace sigedge::listener {

// What a gateway learns of an endpoint's client with each frame.
struct SenderInfo {
  std::string identity;
  ClusterTime authenticated_at;
  std::optional<std::uint32_t> certificate_tag;
  SocketAddress address;
};

// Only deliver_message() and promote_standby() may call back into the link.
class EndpointHost {
 public:
  virtual ~EndpointHost() = default;

  // Not null for an endpoint that is attached, or has a pending send.
  [[nodiscard]] virtual const SenderInfo* find_sender(const EndpointId& endpoint) const = 0;
  // Returns when the endpoint's connection took it over, or nothing if it has no connection.
  [[nodiscard]] virtual std::optional<ClusterTime> find_attachment_time(
      const EndpointId& endpoint) const = 0;
  // Returns false to leave `message` unacknowledged, so that the gateway sends it again.
  virtual bool deliver_message(const EndpointId& endpoint, ByteView message) = 0;
  // A later connection of the endpoint is at another worker. This one becomes a standby.
  virtual void detach_endpoint(const EndpointId& endpoint) = 0;
  // Returns when the latest standby took the endpoint over, or nothing if there is none.
  [[nodiscard]] virtual std::optional<ClusterTime> find_standby_time(
      const EndpointId& endpoint) const = 0;
  // Attaches the latest standby. Requires one, and an endpoint without a connection.
  virtual void promote_standby(const EndpointId& endpoint) = 0;
};

struct LinkOptions {
  ProxyId worker_id{};  // From make_listener_worker_id().
  std::string zone;
};

// What a worker needs of the control plane.
struct LinkView {
  std::size_t gateway_worker_count = 0;
  std::size_t listener_worker_count = 0;
  std::shared_ptr<const Revocations> revocations;
};

// A listener worker's side of its trunks. Toward the gateways it is both the proxy and the phone of
// its endpoints, and it is the directory for its share of all listeners' endpoints
// (journal/1160-listener-design.md). It performs no I/O and reads no clock.
class GatewayLink final : private SenderLink {
 public:
  struct SendCompletion {
    EndpointId endpoint;
    std::uint64_t message_number = 0;
    SendOutcome outcome{};
    CoreNodeId core_node{};
  };

  // The references must outlive the link. Call set_view() first.
  GatewayLink(LinkOptions options, RandomSource& random, TrunkOutput& output, EndpointHost& host);

  void set_view(LinkView view);
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(TrunkId trunk_id) { trunks_.remove_trunk(trunk_id); }
  void handle_tick(MonotonicTime now);

  // Returns the number that take_completion() will report, or nothing if the queue is full.
  std::optional<std::uint64_t> send_message(MonotonicTime now, const EndpointId& endpoint,
                                            Bytes message, const SendOptions& options);
  std::optional<SendCompletion> take_completion();
  // Tells the directory that `endpoint`, which must be attached, is here.
  void announce_endpoint(const EndpointId& endpoint);

  // The cluster time follows the gateways', so it is unknown until one has answered.
  [[nodiscard]] std::optional<ClusterTime> get_cluster_time(MonotonicTime now) const;
  [[nodiscard]] bool is_serving() const { return clock_.is_set() && trunks_.is_serving(); }
  [[nodiscard]] std::size_t count_live_trunks() const { return trunks_.count_live_trunks(); }
  [[nodiscard]] std::size_t get_directory_size() const { return directory_.get_size(); }

 private:
  struct Location {
    ProxyId holder{};
    ClusterTime attached_at;
  };

  PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) override;
  void handle_transmission(const EndpointId& peer, const Transmission& transmission) override;
  void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) override;
  void complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                     Bytes message) override;

  void advance_time(MonotonicTime now);
  [[nodiscard]] ProxyStatus make_status() const;
  void handle_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed);
  void receive_fragment(TrunkId trunk_id, const EndpointId& endpoint,
                        const FragmentFrame& fragment);
  void answer_query(TrunkId trunk_id, const PresenceQuery& query);
  void handle_location(TrunkId trunk_id, const LocationNotice& notice);
  // The result refers to `buffer`. Requires host_.find_sender(endpoint).
  RelayedFrame make_uplink_frame(const EndpointId& endpoint, const Frame& frame,
                                 MutableByteView buffer) const;

  LinkOptions options_;
  EndpointHost& host_;
  LinkView view_;
  proxy::GatewayTrunks trunks_;
  ClusterClock clock_;
  MessageSender sender_;
  MessageReceiver receiver_;
  ExpiringMap<EndpointId, Location> directory_;
  GatewayNameFrame gateway_name_;   // Of the current transmission.
  CoreNodeId acknowledged_node_{};  // Of the current acknowledgement.
  std::deque<SendCompletion> completions_;
  std::vector<std::pair<EndpointId, std::uint64_t>> refusals_;
  MonotonicTime now_;
};

}  // namespace sigedge::listener
