#include "client/driver/connection.h"

#include "client/driver/network_monitor.h"
#include "client/driver/proxy_resolver.h"
#include "client/driver/tcp_streams.h"
#include "client/driver/udp_carrier.h"
#include "crypto/system_random.h"
#include "net/file.h"

namespace sigedge::client {
namespace {

constexpr Duration kResolverPollInterval = 50ms;

}  // namespace

// Passes input to the Session, and performs its events at the end of the loop iteration.
class Connection::State final : public std::enable_shared_from_this<State> {
 public:
  State(net::EventLoop& loop, ConnectionOptions options, ConnectionCallbacks callbacks,
        ProxyResolver resolver, Result<ProxyResolver::Addresses> proxy_addresses)
      : loop_(loop),
        callbacks_(std::move(callbacks)),
        token_path_(std::move(options.token_path)),
        find_token_owner_(std::move(options.find_token_owner)),
        resolver_(std::move(resolver)),
        udp_carrier_(loop,
                     [this](ByteView datagram, IpVersion ip_version) {
                       session_.handle_datagram(start_input(), datagram, ip_version);
                     }),
        tcp_streams_(loop, {.on_open =
                                [this](StreamId stream_id) {
                                  session_.handle_stream_open(start_input(), stream_id);
                                },
                            .on_data =
                                [this](StreamId stream_id, ByteView data) {
                                  session_.handle_stream_data(start_input(), stream_id, data);
                                },
                            .on_close =
                                [this](StreamId stream_id, const Error& reason) {
                                  session_.handle_stream_close(start_input(), stream_id,
                                                               reason.message);
                                }}),
        monitor_(loop, {.on_source_change = [this] { handle_network_change(); },
                        .on_resume = [this] { session_.handle_resume(start_input()); }}),
        timer_(loop, [this] { session_.handle_timeout(start_input()); }),
        resolution_timer_(loop, [this] { poll_resolver(); }),
        flush_task_(loop, [this] { flush_events(); }),
        session_({.has_tcp_fallback = options.has_tcp_fallback,
                  .silence_timeout = options.silence_timeout},
                 std::move(options.handshake), get_system_random()) {
    session_.set_binding_query(std::move(options.create_binding_query));
    if (proxy_addresses) {
      start_connecting(*std::move(proxy_addresses));
    } else {
      resolution_failure_ = HandshakeFailure{proxy_addresses.error().message};
      resolution_timer_.start_after({});
    }
  }

 private:
  friend class Connection;

  // Returns the time for a call of the Session, and schedules the events that it will cause.
  MonotonicTime start_input() {
    flush_task_.schedule();
    return net::read_monotonic_time();
  }

  void start_connecting(ProxyResolver::Addresses proxy_addresses) {
    has_proxy_addresses_ = true;
    monitor_.set_destination(proxy_addresses.front());
    session_.set_proxy_addresses(std::move(proxy_addresses));
    timer_.start_after({});
  }

  void poll_resolver() {
    if (is_closed_) return;
    if (auto refresh = resolver_.poll_refresh(start_input())) apply_refresh(*std::move(refresh));
    if (resolver_.is_refreshing()) {
      resolution_timer_.start_after(kResolverPollInterval);
    } else if (!has_proxy_addresses_) {
      resolver_.request_refresh(/*discovers_nat64=*/false);
      resolution_timer_.start_after(1s);
    }
    const auto self = shared_from_this();  // A callback may destroy the Connection.
    if (const auto failure = std::exchange(resolution_failure_, {})) perform_event(*failure);
  }

  void apply_refresh(ProxyResolver::Refresh refresh) {
    if (refresh.nat64_prefix) session_.set_nat64_prefix(refresh.nat64_prefix);
    if (refresh.addresses.empty()) return;
    if (!has_proxy_addresses_) return start_connecting(std::move(refresh.addresses));
    session_.set_proxy_addresses(std::move(refresh.addresses));
  }

  void handle_network_change() {
    resolver_.cancel_lookup();
    has_ipv4_connect_error_ = false;
    udp_carrier_.close_sockets();
    session_.handle_network_change(start_input());
  }

  void flush_events() {
    const auto self = shared_from_this();  // A callback may destroy the Connection.
    while (!is_closed_ && perform_next_event()) {
    }
    if (!is_closed_) timer_.start_at(session_.get_next_deadline());
  }

  bool perform_next_event() {
    const std::optional<SessionEvent> event = session_.take_event();
    if (event)
      std::visit([this](const auto& typed_event) { this->perform_event(typed_event); }, *event);
    return event.has_value();
  }

  void perform_event(const MessageReceived& event) const {
    if (callbacks_.on_message) callbacks_.on_message(event.message);
  }

  void perform_event(const SendCompleted& event) const {
    if (callbacks_.on_send_complete)
      callbacks_.on_send_complete(event.message_number, event.outcome);
  }

  void perform_event(const StatusChanged& event) {
    if (event.status.connectivity == Connectivity::kConnected)
      monitor_.set_destination(event.status.serving_address);
    if (callbacks_.on_status_change) callbacks_.on_status_change(event.status);
  }

  void perform_event(const HandshakeFailure& failure) const {
    if (callbacks_.on_handshake_failure) callbacks_.on_handshake_failure(failure);
  }

  void perform_event(const CertificateExpiring& event) const {
    if (callbacks_.on_certificate_expiring) callbacks_.on_certificate_expiring(event);
  }

  void perform_event(const SignatureRequested& event) const {
    callbacks_.on_signature_request(event);
  }

  void perform_event(const TokenRequested& event) {
    if (token_path_.empty()) return callbacks_.on_token_request(event);
    session_.provide_token(start_input(), read_token());
  }

  // The file can change its owner, to whom saved state is bound.
  Result<std::string> read_token() {
    Result<std::string> token = net::read_text_file(token_path_);
    if (find_token_owner_) session_.set_user(token ? find_token_owner_(*token) : "");
    return token;
  }

  void perform_event(const SendDatagram& event) {
    if (udp_carrier_.send_datagram(event.destination, event.datagram)) return;
    session_.count_unsent_datagram();
    if (udp_carrier_.lacks_ipv4_route() && !is_closed_) perform_event(ResolveNames{});
  }

  void perform_event(const OpenStream& event) {
    const Result<> result = tcp_streams_.open_stream(event);
    if (event.destination.ip.is_ipv4()) has_ipv4_connect_error_ = !result;
    if (!result && !is_closed_) {
      perform_event(ResolveNames{});
      session_.handle_stream_close(net::read_monotonic_time(), event.stream_id,
                                   result.error().message);
    }
  }

  void perform_event(const WriteStream& event) { tcp_streams_.write_stream(event); }

  void perform_event(const CloseStream& event) { tcp_streams_.close_stream(event); }

  void perform_event(const ReplaceUdpSockets& /*event*/) { udp_carrier_.close_sockets(); }
  void perform_event(const ResolveNames& /*event*/) {
    if (is_closed_) return;
    resolver_.request_refresh(udp_carrier_.lacks_ipv4_route() || has_ipv4_connect_error_);
    resolution_timer_.start_after({});
  }

  void close_flow() {
    if (std::exchange(is_closed_, true)) return;
    session_.close_flow();
    while (perform_next_event()) {
    }
  }

  net::EventLoop& loop_;
  ConnectionCallbacks callbacks_;
  std::string token_path_;
  decltype(ConnectionOptions::find_token_owner) find_token_owner_;
  ProxyResolver resolver_;
  UdpCarrier udp_carrier_;
  TcpStreams tcp_streams_;
  NetworkMonitor monitor_;
  net::Timer timer_;
  net::Timer resolution_timer_;
  std::optional<HandshakeFailure> resolution_failure_;  // Until it is reported.
  net::DeferredTask flush_task_;
  bool has_proxy_addresses_ = false;
  bool has_ipv4_connect_error_ = false;  // The latest connect() failed at once, as without a route.
  bool is_closed_ = false;
  Session session_;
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
  if (!addresses && !options.waits_for_names) return addresses.error();
  return std::unique_ptr<Connection>(new Connection(std::make_shared<State>(
      loop, std::move(options), std::move(callbacks), std::move(resolver), std::move(addresses))));
}

Connection::Connection(std::shared_ptr<State> state) : state_(std::move(state)) {}

Connection::~Connection() { close_flow(); }

void Connection::close_flow() { state_->close_flow(); }

void Connection::abandon_flow() {
  state_->is_closed_ = true;
  state_->session_.abandon_flow();
}

Result<> Connection::resume_flow(ByteView state) {
  if (!state_->token_path_.empty()) std::ignore = state_->read_token();
  return state_->session_.resume_flow({state_->start_input(), net::read_wall_time()}, state);
}

Bytes Connection::save_flow() const {
  return state_->session_.save_flow({net::read_monotonic_time(), net::read_wall_time()});
}

Result<std::uint64_t, SendError> Connection::send_message(Bytes message) {
  return state_->session_.send_message(state_->start_input(), std::move(message));
}

void Connection::set_receive_paused(bool is_paused) {
  state_->session_.set_receive_paused(is_paused);
}

void Connection::handle_network_change() { state_->handle_network_change(); }

void Connection::handle_sleep() { state_->session_.handle_sleep(state_->start_input()); }

void Connection::handle_wake() { state_->session_.handle_wake(state_->start_input()); }

Result<> Connection::set_credentials(std::shared_ptr<const net::TlsContext> tls_context,
                                     bool signs_asynchronously) {
  return state_->session_.set_credentials(state_->start_input(), std::move(tls_context),
                                          signs_asynchronously);
}

void Connection::complete_signature(std::uint64_t request_id, ByteView signature) {
  state_->session_.complete_signature(state_->start_input(), request_id, signature);
}

void Connection::provide_token(const Result<std::string>& text) {
  state_->session_.provide_token(state_->start_input(), text);
}

ClientStatus Connection::get_status() const { return state_->session_.get_status(); }

std::vector<RouteStatus> Connection::list_routes() const { return state_->session_.list_routes(); }

const ConnectionCounters& Connection::get_counters() const {
  return state_->session_.get_counters();
}

const std::optional<HandshakeFailure>& Connection::get_last_handshake_failure() const {
  return state_->session_.get_last_handshake_failure();
}

}  // namespace sigedge::client
