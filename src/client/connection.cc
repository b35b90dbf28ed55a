#include "client/connection.h"

#include <deque>

#include "client/handshake_driver.h"
#include "client/proxy_resolver.h"
#include "client/tcp_carrier.h"
#include "client/udp_carrier.h"
#include "crypto/system_random.h"

namespace sigedge::client {
namespace {

// After a return to UDP, downlink datagrams still arrive over TCP until the new path is validated.
constexpr Duration kUnusedStreamTimeout = 3s;
constexpr RateLimit kStreamRecoveryLimit{.rate_per_s = 1, .burst = 3};

auto get_reported_fields(const ClientStatus& status) {
  return std::tie(status.connectivity, status.transport, status.flow_id, status.serving_address,
                  status.answering_route_count);
}

}  // namespace

// The Client must not be called from its own output, so its effects are queued here, and
// flush_effects() performs them at the end of the loop iteration.
class Connection::State final : public ClientOutput, public std::enable_shared_from_this<State> {
 public:
  State(net::EventLoop& loop, ConnectionOptions options, ConnectionCallbacks callbacks,
        ProxyResolver resolver, std::vector<SocketAddress> proxy_addresses)
      : loop_(loop),
        callbacks_(std::move(callbacks)),
        handshake_options_(std::move(options.handshake)),
        resolver_(std::move(resolver)),
        client_options_{.proxy_addresses = std::move(proxy_addresses),
                        .has_tcp_fallback = options.has_tcp_fallback,
                        .silence_timeout = options.silence_timeout},
        udp_carrier_(loop, std::bind_front(&State::handle_datagram, this, Transport::kUdp)),
        tcp_carrier_(
            loop, {.on_datagram = std::bind_front(&State::handle_datagram, this, Transport::kTcp),
                   .on_connection_loss = [this] { handle_stream_loss(); }}),
        timer_(loop, [this] { handle_timeout(); }),
        flush_task_(loop, [this] { flush_effects(); }),
        client_(std::make_unique<Client>(client_options_, get_system_random(), *this)) {
    timer_.start_after({});
  }

  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override {
    datagrams_.push_back({destination, transport, copy_bytes(datagram)});
  }

  void start_handshake(const HandshakeRequest& request) override {
    handshake_.emplace(loop_, request.proxy_address, handshake_options_, request.preamble,
                       std::bind_front(&State::handle_handshake_result, this));
  }

  void deliver_message(ByteView message) override {
    queue_callback(callbacks_.on_message, copy_bytes(message));
  }

  void complete_send(std::uint64_t message_number, SendOutcome outcome) override {
    queue_callback(callbacks_.on_send_complete, message_number, outcome);
  }

 private:
  friend class Connection;

  struct OutgoingDatagram {
    SocketAddress destination;
    Transport transport;
    Bytes bytes;
  };

  void handle_datagram(Transport transport, ByteView datagram) {
    ++counters_.received_datagrams;
    const auto drop_reason =
        client_->handle_datagram(net::read_monotonic_time(), datagram, transport);
    if (drop_reason) ++counters_.dropped_datagrams[static_cast<std::size_t>(*drop_reason)];
    flush_task_.schedule();
  }

  void handle_timeout() {
    if (auto addresses = resolver_.take_refreshed_addresses()) {
      client_options_.proxy_addresses = *std::move(addresses);
    }
    client_->handle_timeout(net::read_monotonic_time());
    flush_task_.schedule();
  }

  void handle_handshake_result(const HandshakeResult& result) {
    const MonotonicTime now = net::read_monotonic_time();
    handshake_.reset();
    flush_task_.schedule();
    if (result) {
      ++counters_.established_handshakes;
      last_handshake_failure_.reset();
      keepalive_interval_ = result->grant.keepalive.interval;
      client_->handle_handshake_success(now, result->grant, result->secret);
      return;
    }
    const HandshakeFailure& failure = result.error();
    ++(failure.retry_after ? counters_.refused_handshakes : counters_.failed_handshakes);
    last_handshake_failure_ = failure;
    queue_callback(callbacks_.on_handshake_failure, failure);
    if (!failure.retry_after) resolver_.start_refresh(now);
    client_->handle_handshake_failure(now, failure.retry_after);
  }

  void handle_stream_loss() {
    if (client_->get_status().transport == Transport::kTcp &&
        stream_recovery_limiter_.try_acquire(net::read_monotonic_time(), kStreamRecoveryLimit)) {
      contact_routes();
    }
  }

  void replace_sockets() {
    const MonotonicTime now = net::read_monotonic_time();
    udp_carrier_.close_sockets();
    tcp_carrier_.close_connections();
    resolver_.start_refresh(now);
    if (handshake_) {
      handshake_.reset();
      client_->handle_handshake_failure(now, std::nullopt);
    }
  }

  void contact_routes() {
    client_->handle_network_change(net::read_monotonic_time());
    flush_task_.schedule();
  }

  template <typename Callback, typename... Arguments>
  void queue_callback(const Callback& callback, Arguments... arguments) {
    if (!callback) return;
    pending_callbacks_.emplace_back(std::bind_front(std::cref(callback), std::move(arguments)...));
  }

  // Messages reach the application before the datagrams that acknowledge them are sent (P5).
  void flush_effects() {
    const auto self = shared_from_this();  // A callback may destroy the Connection.
    if (is_closed_) return;
    update_status();
    while (!pending_callbacks_.empty()) {
      const net::Task callback = std::move(pending_callbacks_.front());
      pending_callbacks_.pop_front();
      callback();
      if (is_closed_) return;
    }
    send_datagrams();
    timer_.start_at(client_->get_next_deadline());
  }

  void update_status() {
    const ClientStatus status = client_->get_status();
    tcp_carrier_.set_idle_timeout(kUnusedStreamTimeout +
                                  (status.transport == Transport::kTcp ? keepalive_interval_ : 0s));
    if (get_reported_fields(status) == get_reported_fields(reported_status_)) return;
    reported_status_ = status;
    if (status.connectivity == Connectivity::kInterrupted) {
      resolver_.start_refresh(net::read_monotonic_time());
    }
    queue_callback(callbacks_.on_status_change, status);
  }

  void send_datagrams() {
    for (const auto& [destination, transport, bytes] : datagrams_) {
      const bool is_sent = transport == Transport::kUdp
                               ? udp_carrier_.send_datagram(destination, bytes)
                               : tcp_carrier_.send_datagram(destination, bytes);
      ++(is_sent ? counters_.sent_datagrams : counters_.unsent_datagrams);
    }
    datagrams_.clear();
  }

  void close_flow() {
    if (std::exchange(is_closed_, true)) return;
    // The queued datagrams may acknowledge messages that will now never be delivered.
    if (!pending_callbacks_.empty()) datagrams_.clear();
    client_->close_flow();
    send_datagrams();
  }

  net::EventLoop& loop_;
  ConnectionCallbacks callbacks_;
  HandshakeOptions handshake_options_;
  ProxyResolver resolver_;
  ClientOptions client_options_;
  UdpCarrier udp_carrier_;
  TcpCarrier tcp_carrier_;
  RateLimiter stream_recovery_limiter_;
  std::optional<HandshakeDriver> handshake_;
  net::Timer timer_;
  net::DeferredTask flush_task_;

  // Both hold only the effects of one loop iteration.
  std::deque<net::Task> pending_callbacks_;
  std::vector<OutgoingDatagram> datagrams_;

  Duration keepalive_interval_{};
  ClientStatus reported_status_;
  ConnectionCounters counters_;
  std::optional<HandshakeFailure> last_handshake_failure_;
  bool is_closed_ = false;
  std::unique_ptr<Client> client_;
};

Result<std::unique_ptr<Connection>> Connection::open(net::EventLoop& loop,
                                                     ConnectionOptions options,
                                                     ConnectionCallbacks callbacks) {
  // Without a name, TLS would accept a proxy of any service that shares the authority.
  if (options.handshake.service_name.empty()) {
    return make_error("service_name is empty, expected the DNS name in the proxies' certificates");
  }
  ProxyResolver resolver(options.proxies);
  Result<std::vector<SocketAddress>> addresses = resolver.resolve_names();
  if (!addresses) return addresses.error();
  return std::unique_ptr<Connection>(new Connection(std::make_shared<State>(
      loop, std::move(options), std::move(callbacks), std::move(resolver), *std::move(addresses))));
}

Connection::Connection(std::shared_ptr<State> state) : state_(std::move(state)) {}

Connection::~Connection() { close_flow(); }

void Connection::close_flow() { state_->close_flow(); }

void Connection::abandon_flow() {
  state_->is_closed_ = true;
  // Abseil's containers cannot be destroyed after one of their allocations has failed.
  if (Client* const client = state_->client_.release()) client->erase_keys();
}

Result<std::uint64_t, SendError> Connection::send_message(Bytes message) {
  state_->flush_task_.schedule();
  return state_->client_->send_message(net::read_monotonic_time(), std::move(message));
}

void Connection::handle_network_change() {
  state_->replace_sockets();
  state_->contact_routes();
}

void Connection::handle_wake() { state_->contact_routes(); }

ClientStatus Connection::get_status() const { return state_->client_->get_status(); }

const ConnectionCounters& Connection::get_counters() const { return state_->counters_; }

const std::optional<HandshakeFailure>& Connection::get_last_handshake_failure() const {
  return state_->last_handshake_failure_;
}

}  // namespace sigedge::client
