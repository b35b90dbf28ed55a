#pragma once

#include <array>
#include <deque>
#include <map>
#include <memory>
#include <set>

#include "client/client.h"
#include "client/handshake/connection_race.h"
#include "client/session_events.h"
#include "client/stream_codec.h"
#include "net/signing_task.h"
#include "sip/message/request_priority.h"
#include "sip/phone/call_isolator.h"
#include "sip/phone/private_calls.h"
#include "sip/phone/registration_renewer.h"
#include "sip/phone/request_filter.h"
#include "sip/phone/request_repeater.h"
#include "sip/phone/ringing_monitor.h"

namespace sigedge::client {

struct ConnectionCounters {
  std::uint64_t established_handshakes = 0;
  std::uint64_t refused_handshakes = 0;  // With a retry hint.
  std::uint64_t failed_handshakes = 0;
  std::uint64_t sent_datagrams = 0;
  std::uint64_t unsent_datagrams = 0;  // The network was unreachable, or a send queue was full.
  std::uint64_t received_datagrams = 0;
  std::array<std::uint64_t, kDropReasonNames.size()> dropped_datagrams{};  // Indexed by DropReason.
  std::uint64_t dropped_fragments = 0;
  sip::RequestFilterStatistics requests;
};

using BindingQueryFactory = std::function<sip::BindingQuery(std::string_view identity)>;

// A Client with its TLS handshakes and its TCP fallback, as a reliable transport for a SIP stack:
// bytes and time in, events and the next deadline out. It opens no socket and reads no clock. After
// any other call, call take_event() until it returns nothing. `now` must not decrease, and must
// advance during suspend. Not thread-safe.
class Session final : private ClientOutput {
 public:
  // `random` must outlive the Session. The first handle_timeout() starts a handshake.
  Session(ClientOptions options, HandshakeOptions handshake_options, RandomSource& random);

  // Continues the flow of an earlier process. Call it before the first handle_timeout(). If it
  // fails, nothing changes, and the Session handshakes.
  Result<> resume_flow(const DeviceTime& now, ByteView state);
  // Replaces HandshakeOptions::user for the flows of later grants.
  void set_user(std::string user) { handshake_options_.user = std::move(user); }
  // Returns the secret state for resume_flow(), or nothing if the flow cannot be resumed.
  [[nodiscard]] Bytes save_flow(const DeviceTime& now) const;

  // Returns the number that SendCompleted will report. Without a flow, the message is queued.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, Bytes message);

  // While `is_paused`, new messages are neither delivered nor acknowledged.
  void set_receive_paused(bool is_paused) { is_receive_paused_ = is_paused; }

  void handle_datagram(MonotonicTime now, ByteView datagram, IpVersion ip_version);
  // These three ignore a stream that the Session has closed. Without calls of the first, it cannot
  // tell which region is nearest.
  void handle_stream_open(MonotonicTime now, StreamId stream_id);
  void handle_stream_data(MonotonicTime now, StreamId stream_id, ByteView data);
  void handle_stream_close(MonotonicTime now, StreamId stream_id, std::string_view reason);
  // The driver could not send a datagram.
  void count_unsent_datagram();

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // The local address changed: closes all streams and contacts the routes at once.
  void handle_network_change(MonotonicTime now);
  // The device resumed from suspend, so its NAT mappings may have expired.
  void handle_resume(MonotonicTime now);
  // Closes the routes but keeps the flow. Until handle_wake() or send_message(), the Session then
  // has no deadline, ignores input and sends nothing.
  void handle_sleep(MonotonicTime now);
  // As handle_resume(), and ends a sleep.
  void handle_wake(MonotonicTime now);
  // Renews the flow under `tls_context`, whose certificate or token must have the current identity.
  Result<> set_credentials(MonotonicTime now, std::shared_ptr<const net::TlsContext> tls_context,
                           bool signs_asynchronously = false);
  // An empty `signature` fails the handshake. Ignores a request whose handshake has ended.
  void complete_signature(MonotonicTime now, std::uint64_t request_id, ByteView signature);
  // An error fails the handshake. Does nothing unless one waits for a token.
  void provide_token(MonotonicTime now, const Result<std::string>& text);
  // For an application that can outlive the Session's process without registering again. The query
  // runs after a proxy's request for a new flow, a flow's loss, and a change of the certificate.
  void set_binding_query(BindingQueryFactory create_query) {
    create_binding_query_ = std::move(create_query);
  }
  // `addresses` must not be empty.
  void set_proxy_addresses(std::vector<SocketAddress> addresses);
  // Unless the flow is connected, a new prefix restarts the search for a path and the handshakes.
  void set_nat64_prefix(const std::optional<Nat64Prefix>& prefix);

  // Tells the proxies to release the flow. Afterwards only take_event() may be called, and it
  // returns no event for the application.
  void close_flow();
  // Sends and allocates nothing, and is safe after an exception. Afterwards the Session may only be
  // destroyed.
  void abandon_flow();

  // A message precedes the datagram that acknowledges it (P5).
  std::optional<SessionEvent> take_event();

  [[nodiscard]] ClientStatus get_status() const;
  [[nodiscard]] std::vector<RouteStatus> list_routes() const { return client_->list_routes(); }
  [[nodiscard]] const ConnectionCounters& get_counters() const { return counters_; }
  // Empty unless the most recent handshake failed.
  [[nodiscard]] const std::optional<HandshakeFailure>& get_last_handshake_failure() const {
    return last_handshake_failure_;
  }

 private:
  struct RunningHandshake {
    [[nodiscard]] StreamId get_stream_id() const {
      return first_stream_id + attempt_index.value_or(0);
    }

    HandshakeRequest request;
    MonotonicTime started_at;
    Handshake state;
    std::string certificate_serial;
    bool signs_asynchronously = false;
    std::optional<ConnectionRace> race;        // Once it has any token.
    StreamId first_stream_id = 0;              // The attempts have successive ones.
    std::optional<std::size_t> attempt_index;  // Of the winner.
    std::optional<HandshakeResult> result;
    std::unique_ptr<net::SigningTask> signing_task;  // While suspended. It uses the other members.
  };

  // Carries one flow's datagrams to one proxy (protocol/wire/handshake_messages.h).
  struct DatagramStream {
    SocketAddress destination;
    FlowId flow_id;
    StreamCodec codec;
    MonotonicTime last_sent_at;
    bool has_received = false;
  };

  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override;
  void replace_udp_sockets() override { driver_events_.emplace_back(ReplaceUdpSockets{}); }
  void start_handshake(const HandshakeRequest& request) override;
  bool can_accept_message(ByteView message) override {
    return !is_receive_paused_ && request_filter_.can_accept_message(now_, to_string_view(message));
  }
  void deliver_message(ByteView content) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome) override;

  [[nodiscard]] Result<Digest> compute_state_owner() const;
  void record_grant(const FlowGrant& grant, ClusterTime cluster_time);
  void deliver_isolated_message(Bytes message);
  void send_internal_messages();
  void receive_datagram(ByteView datagram, ArrivalPath path);
  StreamId find_or_open_stream(const SocketAddress& destination, const FlowId& flow_id);
  void write_stream(StreamId stream_id, Bytes data);
  void close_streams_unused_since(MonotonicTime time);
  void start_race();
  void advance_race();
  void finish_race(std::size_t winner_index);
  void close_handshake_streams(bool may_reset);
  void update_region_pin(const sip::Message& response, bool is_for_application);
  void release_challenges();
  [[nodiscard]] std::optional<std::size_t> find_attempt(StreamId stream_id) const;
  [[nodiscard]] MonotonicTime get_race_deadline() const;
  void cancel_handshake(MonotonicTime now);
  void advance_handshake(ByteView input);
  void apply_handshake_output();
  void finish_handshake(HandshakeResult result);
  void recover_bindings();
  void update_status();
  void update_registration_flow(const ClientStatus& status);
  [[nodiscard]] Duration get_stream_idle_timeout() const;
  [[nodiscard]] MonotonicTime get_handshake_deadline() const;

  ClientOptions options_;
  HandshakeOptions handshake_options_;
  MonotonicTime now_;
  std::deque<SessionEvent> application_events_;
  std::deque<SessionEvent> driver_events_;

  sip::CallIsolator call_isolator_;
  sip::PrivateCalls private_calls_;
  sip::RefusableRequests refusable_requests_;
  // When to report the failure of each message that was not sent. By time.
  std::deque<std::pair<MonotonicTime, SendCompleted>> unsent_messages_;
  sip::RequestFilter request_filter_;
  sip::RequestRepeater request_repeater_;
  sip::RingingMonitor ringing_monitor_;
  sip::RegistrationRenewer registration_renewer_;
  // The messages of those four: unsent, and pending. The application gets no event for them.
  std::vector<Bytes> internal_messages_;
  std::set<std::uint64_t> internal_message_numbers_;

  BindingQueryFactory create_binding_query_;  // May be empty.
  // Another identity is another endpoint, which registrations and pending messages do not address.
  // With a token, it is empty until the first grant.
  std::string identity_;
  std::map<FlowId, Digest> state_owners_;  // Of the current and the newest flow, at their grants.
  std::string certificate_serial_;         // Of the newest flow.
  // The certificate's serial number and requested_renewal_count, when a flow was last connected.
  std::optional<std::pair<std::string, std::uint32_t>> connected_credentials_;

  StreamId last_stream_id_ = 0;
  std::optional<RunningHandshake> handshake_;
  std::optional<Handshake> redirected_handshake_;  // The next one continues it.
  bool is_stream_open_reported_ = false;
  bool was_registration_challenged_ = false;
  // The application's answer to these must go through the flow that is being renewed.
  std::vector<Bytes> held_challenges_;
  MonotonicTime challenge_deadline_ = kNoDeadline;
  std::map<StreamId, DatagramStream> streams_;
  // For some time after it, a connection attempt that fails is repeated.
  MonotonicTime new_prefix_deadline_ = kNoDeadline;  // When to act on a new NAT64 prefix.
  Duration keepalive_interval_{};
  MonotonicTime expiry_report_deadline_ = kNoDeadline;
  bool has_reported_expiry_ = false;

  ClientStatus reported_status_;
  ConnectionCounters counters_;
  std::optional<HandshakeFailure> last_handshake_failure_;
  bool is_receive_paused_ = false;
  bool is_asleep_ = false;
  bool is_closed_ = false;
  std::unique_ptr<Client> client_;
};

}  // namespace sigedge::client
