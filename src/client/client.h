#pragma once

#include <memory>

#include "base/result.h"
#include "client/client_types.h"
#include "client/routes/packet_budget.h"
#include "client/routes/route_loads.h"
#include "client/saved_flow.h"
#include "messaging/expiring_map.h"
#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"
#include "protocol/wire/drop_reason.h"

namespace sigedge::client {

class Flow;
class HomeSelector;
class RouteTable;
struct ReceivedFrames;

// A phone's state machine: it obtains and renews flows, keeps their routes alive, and sends and
// receives messages reliably. It performs no I/O and reads no clock. `now` must not decrease
// between calls, and any call may change get_next_deadline(). Not thread-safe.
class Client final : private SenderLink {
 public:
  // The arguments must outlive the Client. The first handle_timeout() starts a handshake.
  Client(const ClientOptions& options, RandomSource& random, ClientOutput& output);
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;
  ~Client() override;

  // Continues the flow of an earlier process, in place of the first handshake. Fails if the flow
  // has expired, or if the Client already has a flow or a running handshake.
  Result<> resume_flow(const DeviceTime& now, const SavedFlow& saved);
  // Returns nothing if no other process could resume the current flow.
  [[nodiscard]] std::optional<SavedFlow> save_flow(const DeviceTime& now) const;

  // Returns the number that complete_send() will report. Without a flow, the message is queued.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, Bytes message,
                                                MessagePriority priority = {},
                                                std::optional<std::uint64_t> ordering_key = {});
  std::uint64_t reserve_message_number() { return sender_.reserve_message_number(); }

  // Returns why the datagram was dropped, or nothing if it was accepted.
  std::optional<DropReason> handle_datagram(MonotonicTime now, ByteView datagram,
                                            ArrivalPath path = {});

  void handle_handshake_success(MonotonicTime now, const FlowGrant& grant, const SecretKey& secret);
  // `retry_after` is the proxy's hint, if it gave one. See Verdict for `is_unavailable`.
  void handle_handshake_failure(MonotonicTime now, std::optional<Duration> retry_after,
                                bool is_unavailable = false);
  // The attempt `index` of the running handshake has won its race.
  void handle_handshake_connection(std::size_t index);
  // `homes` must not be empty.
  void handle_redirect(MonotonicTime now, HomeList homes);
  // The verdict of a request that stops_at_verdict() admitted the phone.
  void handle_admission(MonotonicTime now);

  // Call after the local address changed or the device woke: contacts the routes at once.
  void handle_network_change(MonotonicTime now);
  // A TCP connection that carried datagrams has closed, so the proxy at `address` cannot reach the
  // phone.
  void handle_stream_loss(MonotonicTime now, const SocketAddress& address);
  // Obtains a new flow at once, and keeps using the current one until the new one answers.
  void renew_flow(MonotonicTime now);
  // While `is_pinned`, a renewal keeps the region, because nobody would register the phone in
  // another.
  void set_region_pinned(bool is_pinned) { is_region_pinned_ = is_pinned; }
  // Starts a renewal that is near, if that could change the region. Returns whether it has.
  bool try_renew_early(MonotonicTime now);
  // Closes a granted flow that has yet to replace the current one, whose renewal is then due again.
  void discard_next_flow(MonotonicTime now);

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // Tells the proxies to release the flow. Only handle_network_change() resumes its use.
  void close_flow(MonotonicTime now);

  // For a caller with millions of clients. Calling these in successive passes over a batch of
  // clients overlaps their cache misses.
  void prefetch_flow() const;
  void prefetch_routes() const;

  [[nodiscard]] ClientStatus get_status() const;
  // Returns the current flow's listed or answering routes, in order of preference.
  [[nodiscard]] std::vector<RouteStatus> list_routes() const;
  [[nodiscard]] std::uint64_t get_dropped_fragment_count() const { return dropped_fragment_count_; }
  // Returns the routes of the current flow, or nullptr without one. Valid until the next call.
  [[nodiscard]] const RouteTable* find_route_table() const;
  [[nodiscard]] std::uint64_t get_retransmission_count() const {
    return sender_.get_retransmission_count();
  }
  [[nodiscard]] std::uint64_t get_second_copy_count() const {
    return sender_.get_second_copy_count();
  }

 private:
  // A field is 0 if it is unknown.
  struct Destination {
    GatewayId gateway_id{};
    CoreNodeId core_node{};
  };

  PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) override;
  std::optional<GatewayId> select_gateway(ByteView message, const PeerRoutes& routes) override;
  std::optional<AdmissionLevel> get_admission_level(MonotonicTime now, const EndpointId& peer,
                                                    ProxyId proxy_id, bool is_forwarded) override;
  void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) override;
  bool admit_retransmission(MonotonicTime now, const EndpointId& peer, int previous_timeout_count,
                            bool is_overdue) override;
  void handle_transmission(const EndpointId& peer, const Transmission& transmission) override;
  void complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                     Bytes message) override;

  [[nodiscard]] Destination get_destination(ByteView message) const;
  void set_destination(ByteView message, const Destination& destination);
  void handle_frames(MonotonicTime now, Flow& flow, const ReceivedFrames& received);
  void handle_fragment(MonotonicTime now, Flow& flow, ProxyId proxy_id,
                       const FragmentFrame& fragment);
  // Returns false for the second cell's copy of a message (I8).
  bool try_record_delivery(MonotonicTime now, std::uint64_t message_number);
  void record_call_activity(MonotonicTime now, ByteView message, MessagePriority priority);
  void send_due_datagrams(MonotonicTime now);
  void promote_next_flow(MonotonicTime now);
  void start_handshake(MonotonicTime now);
  void select_handshake_destinations(MonotonicTime now, HandshakeRequest& request);
  [[nodiscard]] SocketAddress translate_handshake_address(const SocketAddress& address) const;
  void record_homes(const FlowGrant& grant);
  [[nodiscard]] HandshakeReason select_handshake_reason(MonotonicTime now) const;
  [[nodiscard]] std::vector<SocketAddress> list_handshake_addresses() const;
  SocketAddress select_handshake_address();
  void reset_handshake_backoff(MonotonicTime now);
  void record_verdict(MonotonicTime now, bool is_admission);
  [[nodiscard]] Flow* get_newest_flow() const;
  [[nodiscard]] MonotonicTime get_handshake_deadline() const;

  const ClientOptions& options_;
  RandomSource& random_;
  ClientOutput& output_;

  PacketBudget budget_;
  std::unique_ptr<Flow> current_flow_;   // Carries new messages.
  std::unique_ptr<Flow> next_flow_;      // Becomes current once a route of it answers.
  std::unique_ptr<Flow> previous_flow_;  // Receives what is still in flight, and is then closed.
  MonotonicTime previous_flow_deadline_ = kNoDeadline;

  // The earliest start of a handshake, or kNoDeadline while one is running.
  MonotonicTime handshake_allowed_at_{};
  std::uint32_t address_order_seed_;
  std::uint32_t handshake_address_number_ = address_order_seed_;
  std::uint32_t handshake_failure_count_ = 0;
  std::uint32_t requested_renewal_count_ = 0;
  std::vector<SocketAddress> failed_addresses_;  // Of a silent flow's current pass.
  SocketAddress admitted_address_;               // Of the latest successful admission check.
  // Of the latest attempt. The address is the one before NAT64's translation.
  MonotonicTime verdict_deadline_;
  SocketAddress handshake_address_;
  HandshakeReason handshake_reason_{};
  IpVersion handshake_ip_version_{};
  bool uses_nat64_ = false;

  bool is_region_pinned_ = false;
  std::unique_ptr<HomeSelector> homes_;  // Null in a single cell.

  // Of the fragments that `sender_` is sending.
  std::optional<GatewayNameFrame> gateway_name_;
  ProxyId transmission_proxy_id_{};
  MonotonicTime transmission_time_;
  // Of recent messages. It is null in an idle client.
  std::unique_ptr<ExpiringMap<std::size_t, Destination>> destinations_by_message_hash_;
  CoreNodeId acknowledged_core_node_{};  // Of the AckFrame that `sender_` is handling.

  RouteLoads route_loads_;
  MessageSender sender_;
  MessageReceiver receiver_;
  // The global numbers of the delivered messages. Null in a deployment of one cell.
  std::unique_ptr<ExpiringMap<std::uint64_t, bool>> delivered_numbers_;
  std::uint64_t dropped_fragment_count_ = 0;
};

}  // namespace sigedge::client
