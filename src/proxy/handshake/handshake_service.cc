#include "proxy/handshake/handshake_service.h"

#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cerrno>
#include <list>
#include <map>

#include "base/overloaded.h"
#include "crypto/system_random.h"
#include "net/descriptor_reserve.h"
#include "net/tcp.h"
#include "protocol/wire/tls_framing.h"
#include "proxy/handshake/handshake_session.h"
#include "proxy/handshake/handshake_thread_pool.h"
#include "proxy/handshake/source_key.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// Of everything that a phone sends. It holds a chain of several RSA-4096 certificates.
constexpr std::size_t kMaxHandshakeInputSize = 16'384;
// Closing with unread input sends a reset, which can destroy the last response in transit. A
// finished connection therefore waits this long for the peer to close.
constexpr Duration kHandshakeLingerTimeout = 1s;
constexpr Duration kHandshakeSweepInterval = 100ms;
constexpr Duration kDescriptorRetryDelay = 1s;
// Concurrent handshakes then share wake-ups, store requests and warm caches. A handshake waits for
// up to four intervals.
constexpr Duration kHandshakeBatchInterval = 8ms;

}  // namespace

struct HandshakeConnection;
// Owns the connections, keyed by deadline.
using HandshakeConnectionTable = std::multimap<MonotonicTime, std::shared_ptr<HandshakeConnection>>;

struct HandshakeConnection : std::enable_shared_from_this<HandshakeConnection> {
  enum class Phase : std::uint8_t { kPreamble, kTlsInput, kTlsStep, kStoreWrite, kClosing };

  // From Phase::kStoreWrite on.
  [[nodiscard]] AuthenticatedPhone& get_phone() const { return **session->get_result(); }

  Phase phase = Phase::kPreamble;
  HandshakePriority priority{};
  SocketAddress peer;
  MonotonicTime accepted_at;
  HandshakeConnectionTable::iterator table_entry;
  // Set if its source already had its share of the connections.
  std::optional<std::list<HandshakeConnection*>::iterator> excess_entry;
  Bytes input;  // Not yet passed to a step.
  std::size_t total_input_size = 0;
  bool is_verdict_sent = false;
  bool is_tls_framed = false;
  std::optional<HomeRequest> home;
  std::optional<FlowId> stream_flow_id;  // Set if it is to carry datagrams.

  // A stream would read past the preamble, so it takes over the socket only afterwards.
  net::FileDescriptor socket;
  std::optional<net::DescriptorWatcher> preamble_watcher;
  std::optional<net::TcpStream> stream;
  std::shared_ptr<HandshakeSession> session;  // It belongs to a pool thread in Phase::kTlsStep.
};

namespace {

// Extends `buffer` to at most `max_size` bytes. Returns false if the connection has ended.
bool receive_up_to(const net::FileDescriptor& socket, std::size_t max_size, Bytes& buffer) {
  ByteArray<kMaxHandshakeInputSize> chunk;
  const ssize_t size = recv(socket.get(), chunk.data(), max_size - buffer.size(), 0);
  if (size <= 0) return size < 0 && errno == EAGAIN;
  buffer.insert(buffer.end(), chunk.begin(), chunk.begin() + size);
  return true;
}

net::FileDescriptor configure_listener(net::FileDescriptor socket) {
  // Saves a wakeup: the kernel reports a connection once its preamble has arrived, or after 1 s.
  constexpr int kTimeoutSeconds = 1;
  net::set_socket_option(socket, IPPROTO_TCP, TCP_DEFER_ACCEPT, kTimeoutSeconds);
  // Each flight of the phone is acknowledged by the reply to it, not by a separate segment.
  net::set_socket_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0);
  return socket;
}

}  // namespace

class HandshakeService::State {
 public:
  State(net::EventLoop& loop, net::FileDescriptor socket, const HandshakeOptions& options,
        std::shared_ptr<const net::TlsContext> tls_context, HandshakeCallbacks callbacks,
        service::MetricsRegistry& metrics)
      : loop_(loop),
        options_(options),
        tls_context_(std::move(tls_context)),
        callbacks_(std::move(callbacks)),
        metrics_(metrics),
        granter_(
            options.admission, options.issuer,
            {callbacks_.get_cluster_time, callbacks_.has_store_quorum, callbacks_.write_record},
            get_system_random()),
        connection_shares_({.capacity = options.max_connection_count}),
        sweep_timer_(loop, [this] { close_expired_connections(); }),
        thread_pool_(options.thread_count, options.max_connection_count) {
    add_listener(std::move(socket));
  }

  void add_listener(net::FileDescriptor socket) {
    listeners_.emplace_back(loop_, configure_listener(std::move(socket)),
                            std::bind_front(&State::accept_connection, this));
  }

  void set_view(IssuerView view) { granter_.set_view(std::move(view)); }
  void start_drain() { granter_.start_drain(); }

 private:
  using Connection = HandshakeConnection;
  using Phase = Connection::Phase;
  using FailureReason = HandshakeFailureReason;

  void accept_connection(net::FileDescriptor socket, const SocketAddress& peer) {
    if (connections_.size() >= options_.max_connection_count) {
      abort_connection(excess_connections_.empty() ? *connections_.begin()->second
                                                   : *excess_connections_.front(),
                       FailureReason::kEvicted);
    }
    const MonotonicTime now = net::read_monotonic_time();
    const auto entry =
        connections_.emplace(now + options_.step_timeout, std::make_shared<Connection>());
    record_connection_count();
    if (!sweep_timer_.is_armed()) sweep_timer_.start_periodic(kHandshakeSweepInterval);

    Connection& connection = *entry->second;
    connection.table_entry = entry;
    connection.peer = peer;
    if (!connection_shares_.try_acquire(hash_source(peer.ip))) {
      connection.excess_entry = excess_connections_.insert(excess_connections_.end(), &connection);
    }
    connection.accepted_at = now;
    connection.socket = std::move(socket);
    if (const Result<> result = net::check_descriptor_reserve(connection.socket); !result) {
      return refuse_without_descriptors(connection, result.error());
    }
    read_preamble(connection);
  }

  // Waiting for input would occupy the reserve. A plain datagram stream has no verdict, and is only
  // closed.
  void refuse_without_descriptors(Connection& connection, const Error& error) {
    service::log_warning("refusing a connection", {{"peer", connection.peer}, {"error", error}});
    receive_up_to(connection.socket, kMaxHandshakeInputSize, connection.input);
    const ByteView input = connection.input;
    connection.is_tls_framed = peek_tls_record_size(input).has_value();
    const auto preamble = decode_preamble(input.first(std::min(input.size(), Preamble::kSize)));
    if (!connection.is_tls_framed &&
        (!preamble || preamble->purpose == ConnectionPurpose::kDatagramStream)) {
      return remove_connection(connection);
    }
    send_refusal(connection, {RefusalReason::kFileDescriptors, kDescriptorRetryDelay});
  }

  void read_preamble(Connection& connection) {
    Bytes& input = connection.input;
    const auto get_expected_size = [&] {
      return std::clamp(peek_tls_record_size(input).value_or(0), Preamble::kSize,
                        kMaxHandshakeInputSize);
    };
    // The first read reveals the size of a ClientHello.
    for (std::size_t size = 0; size != get_expected_size();) {
      size = get_expected_size();
      if (receive_up_to(connection.socket, size, input)) continue;
      // A load balancer's health check sends nothing, and is no failed handshake.
      if (input.empty()) return remove_connection(connection);
      return abort_connection(connection, FailureReason::kClosed);
    }
    if (input.size() < get_expected_size()) {
      if (connection.preamble_watcher) return;
      connection.preamble_watcher.emplace(
          loop_, connection.socket.get(), net::IoEvents{.readable = true},
          [this, &connection](net::IoEvents) { read_preamble(connection); });
      return;
    }
    connection.preamble_watcher.reset();
    handle_preamble(connection, std::exchange(input, {}));
  }

  void handle_preamble(Connection& connection, Bytes input) {
    connection.is_tls_framed = peek_tls_record_size(input).has_value();
    const ClientHelloPreamble hello =
        connection.is_tls_framed ? find_preamble(input) : ClientHelloPreamble{};
    const std::optional<Preamble> preamble =
        connection.is_tls_framed ? hello.preamble : decode_preamble(input);
    if (preamble && preamble->purpose == ConnectionPurpose::kDatagramStream)
      connection.stream_flow_id = preamble->flow_id;
    if (!preamble || (connection.stream_flow_id && !granter_.is_valid_flow_id(preamble->flow_id))) {
      return abort_connection(connection, FailureReason::kMalformed);
    }
    connection.home = preamble->home;
    if (!connection.is_tls_framed) {
      if (connection.stream_flow_id)
        return transfer_stream(connection, {std::move(connection.socket)});
      // The ClientHello usually arrives with the preamble. Queueing its step now lets the next
      // admission decision account for it.
      input.clear();
      receive_up_to(connection.socket, kMaxHandshakeInputSize, input);
    }
    if (HomeList homes = granter_.decide_redirect(connection.peer.ip, *preamble);
        !homes.empty() && !connection.stream_flow_id) {
      metrics_.count_redirect();
      return send_final_verdict(connection, {.homes = std::move(homes)});
    }
    const AdmissionDecision decision =
        decide_admission(connection.peer, *preamble, !input.empty() && !hello.is_check);
    if (const auto* refusal = std::get_if<Refusal>(&decision))
      return send_refusal(connection, *refusal);
    if (hello.is_check) return send_final_verdict(connection, {.is_admitted = true});
    start_handshake(connection, std::get<HandshakePriority>(decision), input);
  }

  void transfer_stream(Connection& connection, AcceptedStream stream) {
    stream.peer = connection.peer;
    stream.ciphertext = std::move(connection.input);
    callbacks_.adopt_datagram_stream(std::move(stream), *connection.stream_flow_id);
    remove_connection(connection);
  }

  AdmissionDecision decide_admission(const SocketAddress& peer, const Preamble& preamble,
                                     bool has_client_hello) {
    const MonotonicTime now = net::read_monotonic_time();
    ProxyLoad load = thread_pool_.estimate_load(now);
    if (!has_client_hello) {
      load.new_flow_queue_delay = std::max(load.new_flow_queue_delay, reserved_until_ - now);
    }
    load.is_worker_overloaded = callbacks_.is_worker_overloaded();
    load.is_link_full = callbacks_.is_link_full();
    load.link_interval = callbacks_.get_link_interval();
    const AdmissionDecision decision =
        preamble.purpose == ConnectionPurpose::kDatagramStream
            ? granter_.decide_stream_admission(now, load, peer.ip, preamble.flow_id)
            : granter_.decide_admission(now, load, peer.ip, preamble);
    if (!has_client_hello && !std::holds_alternative<Refusal>(decision)) {
      reserved_until_ = std::max(reserved_until_, now) + load.handshake_interval;
    }
    return decision;
  }

  void start_handshake(Connection& connection, HandshakePriority priority, ByteView client_hello) {
    const auto on_data = [this, &connection](ByteView data) {
      handle_tls_input(connection, data);
      return data.size();
    };
    const auto on_close = [this, &connection](const Error&) {
      // A phone that has been cut off asks for a verdict only, and then tries its flow again.
      if (connection.total_input_size == 0) return remove_connection(connection);
      abort_connection(connection, FailureReason::kClosed);
    };
    connection.stream.emplace(loop_, std::move(connection.socket),
                              net::TcpStreamCallbacks{.on_data = on_data, .on_close = on_close});

    connection.phase = Phase::kTlsInput;
    connection.priority = priority;
    SessionKind kind =
        connection.is_tls_framed ? SessionKind::kTlsFramedHandshake : SessionKind::kHandshake;
    if (connection.stream_flow_id) kind = SessionKind::kDatagramStream;
    connection.session = std::make_shared<HandshakeSession>(
        kind, *tls_context_, options_.token_verifier.get(), *callbacks_.get_cluster_time());
    // Otherwise the verdict shares a segment with the ServerHello.
    if (client_hello.empty()) send_admission(connection);
    handle_tls_input(connection, client_hello);
  }

  // Most connections end here under overload, so a refusal does not linger, and MSG_MORE puts the
  // verdict and the FIN in one segment. A phone whose late input causes a reset backs off by
  // itself.
  void send_refusal(Connection& connection, const Refusal& refusal) {
    metrics_.count_refusal(refusal.reason);
    send_final_verdict(
        connection, {.retry_after = refusal.retry_after, .is_unavailable = refusal.is_unavailable});
  }

  void send_final_verdict(Connection& connection, const Verdict& verdict) {
    const Bytes bytes =
        connection.is_tls_framed ? encode_tls_verdict(verdict) : encode_verdict(verdict);
    send(connection.socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_MORE);
    remove_connection(connection);
  }

  static void send_admission(Connection& connection) {
    if (connection.is_tls_framed || std::exchange(connection.is_verdict_sent, true)) return;
    connection.stream->write(encode_verdict({.is_admitted = true}));
  }

  void handle_tls_input(Connection& connection, ByteView data) {
    connection.total_input_size += data.size();
    if (connection.total_input_size > kMaxHandshakeInputSize) {
      return abort_connection(connection, FailureReason::kMalformed);
    }
    ByteWriter(connection.input).write_bytes(data);
    if (connection.phase == Phase::kTlsInput) submit_tls_step(connection);
  }

  void submit_tls_step(Connection& connection) {
    connection.phase = connection.input.empty() ? Phase::kTlsInput : Phase::kTlsStep;
    if (connection.input.empty()) return;

    // A live connection implies a live State, and the pool's threads end before the State does.
    auto step = [this, session = connection.session.get(),
                 input = std::exchange(connection.input, {}),
                 weak_connection = connection.weak_from_this()] {
      session->process_input(input);
      loop_.post([this, weak_connection] {
        if (const auto live_connection = weak_connection.lock())
          complete_tls_step(*live_connection);
      });
    };
    thread_pool_.submit_step(connection.priority, connection.session, std::move(step));
  }

  void complete_tls_step(Connection& connection) {
    net::TlsSession& tls = connection.session->get_tls_session();
    send_admission(connection);
    if (!tls.get_output().empty()) {
      connection.stream->write(tls.get_output());
      tls.clear_output();
      // Only the first flight extends the deadline, so slow input cannot keep a connection open.
      if (std::exchange(connection.priority, HandshakePriority::kInProgress) !=
          HandshakePriority::kInProgress) {
        set_timeout(connection, options_.step_timeout);
      }
    }
    if (std::optional<AcceptedStream> stream = connection.session->take_stream()) {
      stream->socket = connection.stream->release_socket();
      return transfer_stream(connection, *std::move(stream));
    }
    const std::optional<LoginResult>& result = connection.session->get_result();
    if (!result) return submit_tls_step(connection);
    if (!*result) return report_login_failure(connection, LoginFailure(result->error()));
    establish_flow(connection);
  }

  void report_login_failure(Connection& connection, const LoginFailure& failure) {
    report_failure(connection, failure.reason, failure.message);
    if (failure.denial) return send_response(connection, *failure.denial);
    close_after_flush(connection);
  }

  void establish_flow(Connection& connection) {
    AuthenticatedPhone& phone = connection.get_phone();
    phone.ip = connection.peer.ip;
    phone.home = connection.home;
    const net::TlsSession& session = connection.session->get_tls_session();
    const auto export_secret = [&](const FlowId& flow_id) {
      SecretKey secret;
      session.export_keying_material(kExporterLabel, make_exporter_context(flow_id),
                                     secret.get_mutable_bytes());
      return secret;
    };
    connection.phase = Phase::kStoreWrite;
    set_timeout(connection, options_.step_timeout);
    granter_.establish_flow(
        net::read_monotonic_time(), phone, export_secret,
        [this, weak_connection = connection.weak_from_this()](const GrantResult& result) {
          const auto live_connection = weak_connection.lock();
          if (live_connection && live_connection->phase == Phase::kStoreWrite) {
            send_result(*live_connection, result);
          }
        });
  }

  void send_result(Connection& connection, const GrantResult& result) {
    const AuthenticatedPhone& phone = connection.get_phone();
    const Overloaded count_result{
        [&](const FlowGrant& grant) -> FlowResponse {
          metrics_.count_established(net::read_monotonic_time() - connection.accepted_at,
                                     phone.certificate_expires_at - grant.issued_at);
          return grant;
        },
        [&](const Refusal& refusal) -> FlowResponse {
          metrics_.count_refusal(refusal.reason);
          record_rejection(connection, "refused",
                           kRefusalReasonNames[static_cast<std::size_t>(refusal.reason)]);
          return FlowRetry{refusal.retry_after};
        },
        [&](FlowDenial denial) -> FlowResponse {
          const FailureReason reason = denial == FlowDenial::kRevoked
                                           ? FailureReason::kRevoked
                                           : FailureReason::kInvalidIdentity;
          report_failure(connection, reason, phone.identity);
          record_rejection(connection, "denied", to_string(reason));
          return denial;
        }};
    send_response(connection, std::visit(count_result, result));
  }

  void record_rejection(const Connection& connection, std::string_view outcome,
                        std::string_view reason) const {
    if (!callbacks_.record_rejection) return;
    const AuthenticatedPhone& phone = connection.get_phone();
    callbacks_.record_rejection(phone.identity, make_endpoint_id(phone.identity, phone.instance),
                                fmt::format("handshake {}: {}", outcome, reason));
  }

  void send_response(Connection& connection, const FlowResponse& response) {
    net::TlsSession& session = connection.session->get_tls_session();
    session.write_plaintext(encode_flow_response(response));
    session.write_close_notify();
    connection.stream->write(session.get_output());
    close_after_flush(connection);
  }

  void close_after_flush(Connection& connection) {
    connection.phase = Phase::kClosing;
    connection.session.reset();
    connection.stream->close_after_flush();
    set_timeout(connection, kHandshakeLingerTimeout);
  }

  void set_timeout(Connection& connection, Duration timeout) {
    auto node = connections_.extract(connection.table_entry);
    node.key() = net::read_monotonic_time() + timeout;
    connection.table_entry = connections_.insert(std::move(node));
  }

  void close_expired_connections() {
    if (connections_.empty()) sweep_timer_.cancel();
    const MonotonicTime now = net::read_monotonic_time();
    while (!connections_.empty() && connections_.begin()->first <= now) {
      Connection& connection = *connections_.begin()->second;
      if (connection.phase == Phase::kStoreWrite) {
        send_result(connection, kStoreRefusal);
      } else {
        abort_connection(connection, FailureReason::kTimeout);
      }
    }
  }

  void report_failure(const Connection& connection, FailureReason reason, std::string_view detail) {
    metrics_.count_failure(reason);
    service::log_info("handshake failed",
                      {{"peer", connection.peer}, {"reason", reason}, {"detail", detail}});
  }

  // Destroys `connection`, and counts a failure unless its result has been counted.
  void abort_connection(Connection& connection, FailureReason reason) {
    if (connection.phase != Phase::kClosing) {
      report_failure(connection, reason,
                     connection.phase == Phase::kPreamble ? "in preamble" : "after admission");
    }
    remove_connection(connection);
  }

  void remove_connection(Connection& connection) {
    if (connection.excess_entry) {
      excess_connections_.erase(*connection.excess_entry);
    } else {
      connection_shares_.release(hash_source(connection.peer.ip));
    }
    connections_.erase(connection.table_entry);
    record_connection_count();
  }

  // A single connection has nothing to share. Without any, the next ones may be refusals.
  void record_connection_count() {
    metrics_.set_connection_count(connections_.size());
    loop_.set_batch_interval(connections_.size() == 1 ? 0ms : kHandshakeBatchInterval);
  }

  net::EventLoop& loop_;
  HandshakeOptions options_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  HandshakeCallbacks callbacks_;
  HandshakeMetrics metrics_;
  // A connection that is admitted before its ClientHello has queued no step yet. Each reserves its
  // thread time here, which limits such admissions to the handshake capacity.
  MonotonicTime reserved_until_;
  FlowGranter granter_;
  HandshakeConnectionTable connections_;
  FairPool connection_shares_;
  std::list<Connection*> excess_connections_;  // Oldest first.
  net::Timer sweep_timer_;
  std::list<net::TcpListener> listeners_;
  HandshakeThreadPool thread_pool_;  // Last, because its threads use the other members.
};

HandshakeService::HandshakeService(net::EventLoop& loop, net::FileDescriptor socket,
                                   const HandshakeOptions& options,
                                   std::shared_ptr<const net::TlsContext> tls_context,
                                   IssuerView view, HandshakeCallbacks callbacks,
                                   service::MetricsRegistry& metrics)
    : state_(std::make_unique<State>(loop, std::move(socket), options, std::move(tls_context),
                                     std::move(callbacks), metrics)) {
  set_view(std::move(view));
}

HandshakeService::~HandshakeService() = default;

void HandshakeService::add_listener(net::FileDescriptor socket) {
  state_->add_listener(std::move(socket));
}

void HandshakeService::set_view(IssuerView view) { state_->set_view(std::move(view)); }

void HandshakeService::start_drain() { state_->start_drain(); }

}  // namespace sigedge::proxy
