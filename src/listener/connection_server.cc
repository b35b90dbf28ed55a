#include "listener/connection_server.h"

#include <netinet/tcp.h>

#include "listener/proxy_header.h"
#include "net/buffer.h"
#include "proxy/handshake/source_key.h"
#include "service/descriptor_guard.h"

namespace sigedge::listener {
namespace {

// For the rest of a record or message, once its first byte has arrived.
constexpr Duration kStallTimeout = 10s;
constexpr Duration kFlushTimeout = 1s;
// Handshakes delay the established connections by at most this much and one step.
constexpr Duration kHandshakeTimeSlice = 2ms;
// Fewer than an iteration's events, or new connections would fill the queue of ready descriptors.
constexpr int kMaxAcceptsPerIteration = 64;
constexpr std::size_t kMaxHandshakeInputSize = 64 << 10;
constexpr Duration kCheckInterval = 10s;
constexpr std::size_t kChecksPerTick = 10'000;
// Without a trunk for this long, messages time out, and so do keepalives (RFC 5626 section 4.4.1).
constexpr Duration kMaxOutageDuration = timing::kSendTimeout;

constexpr net::TcpStreamOptions kStreamOptions{.max_queued_bytes = 1 << 20,
                                               .retains_queue_capacity = false};

// The kernel ends the connection of a client that has vanished. Accepted sockets inherit this.
void enable_failure_detection(const net::FileDescriptor& socket) {
  net::set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  net::set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 15min / 1s);
  net::set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 20);
  net::set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 1min / 1ms);
}

CertificateRequest select_certificate_request(const ListenerConfig& config,
                                              const PortConfig& port) {
  if (!config.admits_password_clients) return CertificateRequest::kRequired;
  return port.transport == ClientTransport::kTls ? CertificateRequest::kOptional
                                                 : CertificateRequest::kOptionalExceptBrowsers;
}

}  // namespace

ConnectionServer::ConnectionServer(net::EventLoop& loop, const ListenerConfig& config,
                                   std::vector<net::FileDescriptor> sockets, Router& router,
                                   service::MetricsRegistry& metrics,
                                   control::PhoneDiagnostics& diagnostics)
    : loop_(loop),
      config_(config),
      router_(router),
      metrics_(metrics),
      diagnostics_(diagnostics),
      admission_(config.admission),
      limiter_(config.connection_limits, config.identity_input_units_per_s),
      handshake_task_(loop, [this] { run_handshakes(); }),
      handshake_timer_(loop, [this] { run_handshakes(); }),
      release_task_(loop, [this] { release_closed_connections(); }) {
  for (std::size_t index = 0; index < sockets.size(); ++index) {
    enable_failure_detection(sockets[index]);
    listeners_.emplace_back(
        loop, std::move(sockets[index]),
        service::guard_descriptor_reserve(std::bind_front(&ConnectionServer::open_connection, this,
                                                          std::cref(config.ports[index]))),
        kMaxAcceptsPerIteration);
  }
}

void ConnectionServer::set_keys(ServerKeys keys) {
  keys_ = std::move(keys);
  next_check_at_ = {};
}

void ConnectionServer::handle_tick(MonotonicTime now, bool is_excluded) {
  while (!timers_.empty() && timers_.begin()->first <= now) {
    handle_timer(now, connections_.at(timers_.begin()->second));
  }
  check_next_connections(now);
  if (drain_) drain_connections(now, *drain_, CloseReason::kDrain, {"the listener drains"});
  handle_outage(now, is_excluded);
  if (now >= next_maintenance_at_) {
    next_maintenance_at_ = now + 1s;
    limiter_.remove_full_buckets(now);
  }
  metrics_.connection_count.set_value(connections_.size());
  metrics_.unauthenticated_count.set_value(admission_.get_connection_count());
}

void ConnectionServer::start_drain(MonotonicTime now) {
  listeners_.clear();
  drain_.emplace(now, config_.drain_period, list_connections());
}

void ConnectionServer::send_to_connection(ConnectionId id, ByteView message) {
  send_message(connections_.at(id), message);
}

void ConnectionServer::accept_connection(ConnectionId id, std::string_view identity) {
  Connection& connection = connections_.at(id);
  if (!connection.identity && !connection.is_closing) authenticate_connection(connection, identity);
}

void ConnectionServer::open_connection(const PortConfig& port, net::FileDescriptor socket,
                                       const SocketAddress& peer) {
  const MonotonicTime now = net::read_monotonic_time();
  Connection& connection = connections_[++last_id_];
  connection.id = last_id_;
  connection.source = peer;
  connection.opening = std::make_unique<Opening>();
  connection.opening->port = &port;
  connection.opening->destination =
      port.listen_address.ip.is_wildcard() ? net::get_local_address(socket) : port.listen_address;
  connection.opening->awaits_proxy_header = std::ranges::any_of(
      config_.load_balancers, [&](const IpPrefix& prefix) { return prefix.contains(peer.ip); });
  connection.authentication_deadline = now + config_.registration_timeout;
  connection.stall_deadline = now + timing::kHandshakeTimeout;
  net::TcpStreamCallbacks callbacks;
  callbacks.on_data = [this, &connection](ByteView input) {
    handle_input(connection, input);
    return input.size();
  };
  callbacks.on_close = [this, &connection](const Error& cause) {
    close_connection(connection, CloseReason::kPeer, cause);
    remove_connection(connection);
  };
  connection.stream.emplace(loop_, std::move(socket), std::move(callbacks), kStreamOptions);
  update_timer(connection);
  if (!connection.opening->awaits_proxy_header) admit_connection(now, connection);
}

void ConnectionServer::admit_connection(MonotonicTime now, Connection& connection) {
  if (!router_.get_link().is_serving()) {
    return close_connection(connection, CloseReason::kRefused, {"no gateway has a trunk"});
  }
  const auto [is_admitted, evicted_id] =
      admission_.admit_connection(now, connection.id, proxy::hash_source(connection.source.ip));
  if (is_admitted && evicted_id == 0) return;
  close_connection(is_admitted ? connections_.at(evicted_id) : connection,
                   is_admitted ? CloseReason::kTimeout : CloseReason::kRefused,
                   {"its source has too many unauthenticated connections"});
}

void ConnectionServer::handle_input(Connection& connection, ByteView input) {
  if (connection.is_closing) return;
  const MonotonicTime now = connection.last_read_at = net::read_monotonic_time();
  if (connection.opening) return handle_opening_input(now, connection, input);
  if (connection.input.empty()) return read_records(now, connection, input);
  net::append_bytes(connection.input, input);
  read_records(now, connection, std::exchange(connection.input, {}));
}

void ConnectionServer::handle_opening_input(MonotonicTime now, Connection& connection,
                                            ByteView input) {
  Opening& opening = *connection.opening;
  net::append_bytes(connection.input, input);
  if (opening.awaits_proxy_header) {
    const Result<ProxyHeader> header = parse_proxy_header(connection.input);
    if (!header) return close_connection(connection, CloseReason::kHandshake, header.error());
    if (header->size == 0) return;
    if (header->addresses) {
      connection.source = header->addresses->source;
      opening.destination = header->addresses->destination;
    }
    connection.input = copy_bytes(ByteView(connection.input).subspan(header->size));
    opening.awaits_proxy_header = false;
    admit_connection(now, connection);
  }
  if (connection.input.size() > kMaxHandshakeInputSize && !opening.has_sent_flight) {
    return close_connection(connection, CloseReason::kHandshake, {"ClientHello is too large"});
  }
  if (connection.is_closing || connection.input.empty() || std::exchange(opening.is_queued, true)) {
    return;
  }
  if (!admission_.queue_step(now, connection.id, proxy::hash_source(connection.source.ip),
                             !opening.has_sent_flight)) {
    return close_connection(connection, CloseReason::kRefused, {"too many handshakes wait"});
  }
  // Messages may follow the client's Finished, and must be read before a FIN that follows them.
  if (opening.has_sent_flight) connection.stream->set_read_paused(true);
  if (!handshake_timer_.is_armed()) handshake_task_.schedule();
}

void ConnectionServer::run_handshakes() {
  MonotonicTime now = net::read_monotonic_time();
  for (const MonotonicTime end = now + kHandshakeTimeSlice; now < end;
       now = net::read_monotonic_time()) {
    const std::optional<Admission::Step> step = admission_.take_step(now);
    if (!step) return;
    const auto entry = connections_.find(step->connection);
    if (entry == connections_.end() || entry->second.is_closing) continue;
    if (step->is_overdue) {
      close_connection(entry->second, CloseReason::kRefused, {"its handshake has waited too long"});
    } else {
      run_handshake_step(now, entry->second);
    }
  }
  handshake_timer_.start_after(1us);
  loop_.report_backlog();
}

void ConnectionServer::run_handshake_step(MonotonicTime now, Connection& connection) {
  Opening& opening = *connection.opening;
  opening.is_queued = false;
  if (opening.has_sent_flight) connection.stream->set_read_paused(false);
  if (!opening.handshake) {
    opening.handshake.emplace(HandshakeOptions{
        keys_.tls_context, keys_.ticket_keys, select_certificate_request(config_, *opening.port),
        *router_.get_link().get_cluster_time(now), [this](const Credential& credential) {
          Result<> result = check_credential(net::read_monotonic_time(), credential);
          if (!result) {
            diagnostics_.record_event(credential.identity, {},
                                      "handshake refused: " + result.error().message);
          }
          return result;
        }});
  }
  const Bytes input = std::exchange(connection.input, {});
  Bytes output;
  const Result<std::size_t> consumed_size = opening.handshake->process_input(input, output);
  opening.has_sent_flight |= !output.empty();
  write_bytes(connection, output);
  if (!consumed_size) {
    return close_connection(connection, CloseReason::kHandshake, consumed_size.error());
  }
  if (!opening.handshake->is_complete()) return;
  establish_connection(now, connection);
  if (!connection.is_closing)
    read_records(now, connection, ByteView(input).subspan(*consumed_size));
}

void ConnectionServer::establish_connection(MonotonicTime now, Connection& connection) {
  const std::unique_ptr<Opening> opening = std::move(connection.opening);
  TlsHandshake& handshake = *opening->handshake;
  const PortConfig& port = *opening->port;
  const Credential& credential = handshake.get_credential();
  (handshake.is_resumed() ? metrics_.resumed_handshake_count : metrics_.full_handshake_count)
      .increment();
  connection.channel.emplace(Channel{
      handshake.take_records(),
      MessageStream(port.transport, {config_.allowed_origins, credential.has_certificate()})});
  connection.stall_deadline = kNoDeadline;
  router_.add_client(now, connection.id,
                     {credential, port.transport, connection.source,
                      port.advertised_address.empty() ? to_string(opening->destination)
                                                      : port.advertised_address});
  // A revocation may have arrived during the handshake.
  if (const Result<> checked = check_credential(now, credential); !checked) {
    return close_connection(connection, CloseReason::kRevoked, checked.error());
  }
  if (credential.has_certificate()) authenticate_connection(connection, credential.identity);
}

void ConnectionServer::authenticate_connection(Connection& connection, std::string_view identity) {
  const IdentityHash identity_hash = hash_identity(identity);
  if (!limiter_.try_add_connection(identity_hash)) {
    return close_connection(connection, CloseReason::kOverflow,
                            make_error("{} has too many connections", identity));
  }
  connection.identity = identity_hash;
  connection.authentication_deadline = kNoDeadline;
  admission_.release_connection(connection.id, proxy::hash_source(connection.source.ip));
  update_timer(connection);
}

void ConnectionServer::read_records(MonotonicTime now, Connection& connection, ByteView input) {
  Channel& channel = *connection.channel;
  std::size_t unit_count = input.size() >> 10;
  const ByteSink sink = make_plaintext_sink(connection);
  const MessageStream::FrameCallback handle_frame = [&](const sip::Frame& frame) {
    ++unit_count;
    connection.stall_deadline = kNoDeadline;
    if (frame.type == sip::FrameType::kPing) return answer_ping(connection);
    if (!connection.is_closing) router_.handle_frame(now, connection.id, frame);
  };
  TlsRecords::PlaintextBuffer buffer;
  while (!input.empty() && !connection.is_closing) {
    const Result<TlsRecords::Record> record = channel.records.read_record(input, buffer);
    if (!record) return close_connection(connection, CloseReason::kMalformed, record.error());
    if (record->is_close) return close_connection(connection, CloseReason::kPeer, {"TLS alert"});
    if (record->size == 0) break;
    input = input.subspan(record->size);
    ++unit_count;
    if (record->plaintext.empty()) continue;
    if (const Result<> result =
            channel.messages.process_input(record->plaintext, handle_frame, sink);
        !result) {
      return close_connection(
          connection,
          channel.messages.is_open() ? CloseReason::kMalformed : CloseReason::kHandshake,
          result.error());
    }
  }
  if (connection.is_closing) return;
  connection.input = copy_bytes(input);
  connection.resume_at = limiter_.charge_input(
      now, connection.identity ? *connection.identity : proxy::hash_source(connection.source.ip),
      unit_count);
  connection.is_paused = connection.resume_at > now;
  if (connection.is_paused) {
    metrics_.throttled_read_count.increment();
    connection.stream->set_read_paused(true);
  }
  if (input.empty() && !channel.messages.has_partial_message()) {
    connection.stall_deadline = kNoDeadline;
  } else if (connection.stall_deadline == kNoDeadline) {
    connection.stall_deadline = std::max(now, connection.resume_at) + kStallTimeout;
  }
  update_timer(connection);
}

// A pong tells the client that it can be called, so it waits for a trunk.
void ConnectionServer::answer_ping(Connection& connection) {
  if (router_.get_link().is_serving()) {
    metrics_.keepalive_count.increment();
    send_message(connection, to_byte_view(sip::kCrlf));
  } else if (!std::exchange(connection.awaits_pong, true)) {
    unanswered_pings_.push_back(connection.id);
  }
}

void ConnectionServer::send_message(Connection& connection, ByteView message) {
  if (connection.is_closing || !connection.channel->messages.is_open()) return;
  connection.channel->messages.write_message(message, make_plaintext_sink(connection));
}

ByteSink ConnectionServer::make_plaintext_sink(Connection& connection) {
  return [this, &connection](ByteView plaintext) {
    connection.channel->records.write_plaintext(
        plaintext, [this, &connection](ByteView record) { write_bytes(connection, record); });
  };
}

void ConnectionServer::write_bytes(Connection& connection, ByteView bytes) {
  if (bytes.empty() || connection.stream->write(bytes)) return;
  close_connection(connection, CloseReason::kOverflow, {"the client does not read its messages"});
}

Result<> ConnectionServer::check_credential(MonotonicTime now, const Credential& credential) const {
  if (credential.has_certificate() &&
      !keys_.tls_context->has_authority(credential.authority_hash)) {
    return make_error("the authority of {} is no longer trusted", credential.identity);
  }
  return router_.check_credential(now, credential);
}

void ConnectionServer::update_timer(Connection& connection) {
  const MonotonicTime timer =
      std::min({connection.authentication_deadline, connection.stall_deadline,
                connection.is_paused ? connection.resume_at : kNoDeadline});
  if (timer == connection.timer) return;
  timers_.erase({std::exchange(connection.timer, timer), connection.id});
  if (timer != kNoDeadline) timers_.emplace(timer, connection.id);
}

void ConnectionServer::handle_timer(MonotonicTime now, Connection& connection) {
  if (connection.is_closing) {
    connection.stream->reset_on_destruction();
    remove_connection(connection);
  } else if (connection.authentication_deadline <= now) {
    close_connection(connection, CloseReason::kTimeout, {"the core has not accepted a REGISTER"});
  } else if (connection.stall_deadline <= now) {
    close_connection(connection, CloseReason::kTimeout, {"its input is incomplete"});
  } else {
    connection.is_paused = false;
    connection.stream->set_read_paused(false);
    update_timer(connection);
  }
}

void ConnectionServer::check_next_connections(MonotonicTime now) {
  if (unchecked_connections_.empty() && now >= next_check_at_) {
    next_check_at_ = now + kCheckInterval;
    unchecked_connections_ = list_connections();
  }
  for (std::size_t count = std::min(unchecked_connections_.size(), kChecksPerTick); count > 0;
       --count) {
    const auto entry = connections_.find(unchecked_connections_.back());
    unchecked_connections_.pop_back();
    if (entry == connections_.end() || !entry->second.channel || entry->second.is_closing) continue;
    Result<> result = router_.check_acceptance(now, entry->first);
    if (result) result = check_credential(now, router_.get_credential(entry->first));
    if (!result) {
      close_connection(entry->second, CloseReason::kRevoked, result.error());
    } else if (entry->second.channel->records.is_key_exhausted()) {
      close_connection(entry->second, CloseReason::kDrain, {"its TLS 1.2 key is exhausted"});
    }
  }
}

// The clients of a worker without trunks cannot be called, and another listener may serve them.
void ConnectionServer::handle_outage(MonotonicTime now, bool is_excluded) {
  if (router_.get_link().is_serving()) {
    last_served_at_ = now;
    outage_drain_.reset();
    for (const ConnectionId id : std::exchange(unanswered_pings_, {})) {
      const auto entry = connections_.find(id);
      if (entry == connections_.end()) continue;
      entry->second.awaits_pong = false;
      answer_ping(entry->second);
    }
  } else if (outage_drain_) {
    drain_connections(now, *outage_drain_, CloseReason::kNoGateway, {"no gateway has a trunk"});
  } else if (is_excluded || now - last_served_at_ >= kMaxOutageDuration) {
    outage_drain_.emplace(now, config_.drain_period, list_connections());
  }
}

std::vector<ConnectionId> ConnectionServer::list_connections() const {
  std::vector<ConnectionId> ids;
  for (const auto& [id, connection] : connections_) ids.push_back(id);
  return ids;
}

void ConnectionServer::drain_connections(MonotonicTime now, Drain& drain, CloseReason reason,
                                         const Error& cause) {
  drain.close_due_connections(now, [&](ConnectionId id, bool is_forced) {
    const auto entry = connections_.find(id);
    if (entry == connections_.end() || entry->second.is_closing) return true;
    if (!is_forced && entry->second.channel && router_.has_transaction(id)) return false;
    close_connection(entry->second, reason, cause);
    return true;
  });
}

void ConnectionServer::close_connection(Connection& connection, CloseReason reason,
                                        const Error& cause) {
  if (std::exchange(connection.is_closing, true)) return;
  metrics_.close_counts[static_cast<std::size_t>(reason)]->increment();
  const bool is_drained = reason == CloseReason::kDrain || reason == CloseReason::kNoGateway;
  const bool is_graceful = reason == CloseReason::kPeer || is_drained;
  (is_graceful ? service::log_debug : service::log_info)(
      "connection closed", {{"client", connection.source}, {"cause", cause}});
  admission_.release_connection(connection.id, proxy::hash_source(connection.source.ip));
  if (connection.identity) limiter_.remove_connection(*connection.identity);
  if (connection.channel) {
    const std::string_view identity = router_.get_identity(connection.id);
    if (!identity.empty()) {
      diagnostics_.record_event(identity, {}, "connection closed: " + cause.message);
    }
    // After an overflow, a record is missing from the stream.
    if (reason != CloseReason::kOverflow) {
      if (is_drained || reason == CloseReason::kRevoked) {
        connection.channel->messages.write_close(make_plaintext_sink(connection));
      }
      connection.channel->records.write_closing_alert(
          [&](ByteView record) { connection.stream->write(record); });
    }
  }
  // A client that was refused, or sends nothing, has no last bytes to receive.
  const bool needs_flush = connection.channel || reason == CloseReason::kHandshake;
  if (needs_flush) {
    connection.stream->set_read_paused(connection.is_paused = false);
    connection.stream->close_after_flush();
  }
  connection.authentication_deadline = kNoDeadline;
  connection.stall_deadline =
      needs_flush ? net::read_monotonic_time() + kFlushTimeout : kNoDeadline;
  update_timer(connection);
  closed_connections_.push_back(connection.id);
  release_task_.schedule();
}

void ConnectionServer::release_closed_connections() {
  for (const ConnectionId id : std::exchange(closed_connections_, {})) {
    router_.remove_client(id);
    const auto entry = connections_.find(id);
    if (entry == connections_.end() || entry->second.stall_deadline != kNoDeadline) continue;
    entry->second.stream->reset_on_destruction();
    remove_connection(entry->second);
  }
}

void ConnectionServer::remove_connection(Connection& connection) {
  const ConnectionId id = connection.id;
  router_.remove_client(id);
  timers_.erase({connection.timer, id});
  connections_.erase(id);
}

}  // namespace sigedge::listener
