// The C API in which the application owns sockets and timers.

#include <algorithm>

#include "base/overloaded.h"
#include "client/library/conversions.h"
#include "client/library/failure_guard.h"
#include "crypto/system_random.h"

using sigedge::ByteView;
using sigedge::MonotonicTime;
using sigedge::Result;
using sigedge::client::report_error;

struct sigedge_session {
  // Returns `now_us`, or the previous time if that is later.
  MonotonicTime advance_time(std::int64_t now_us) {
    return now = std::max(now, MonotonicTime(sigedge::Duration(now_us)));
  }

  sigedge::client::DeviceTime read_device_time(std::int64_t now_us) {
    const auto wall_time = std::chrono::system_clock::now().time_since_epoch();
    return {advance_time(now_us),
            sigedge::ClusterTime(std::chrono::floor<sigedge::Duration>(wall_time))};
  }

  // Like report_error(), for a `function` that changes the session.
  template <typename Function>
  bool run_update(char* error, std::size_t error_size, const Function& function) {
    return report_error(error, error_size, [&] {
      Result<> result = sigedge::Error{"the session has failed"};
      guard.run_function([&] { result = function(); });
      return result;
    });
  }

  sigedge::client::FailureGuard guard;
  std::optional<sigedge::client::Session> core;
  MonotonicTime now;
  std::optional<sigedge::client::SessionEvent> event;  // What `converted_event` points to.
  sigedge_event converted_event{};
  sigedge::client::StatusBuffer status;
};

namespace sigedge::client {
namespace {

Result<std::vector<SocketAddress>> parse_proxy_addresses(const char* proxies) {
  std::vector<SocketAddress> addresses;
  for (const std::string& text : split_proxy_list(proxies)) {
    const Result<SocketAddress> address = parse_socket_address(text);
    if (!address) return address.error();
    addresses.push_back(*address);
  }
  if (addresses.empty()) return Error{"proxies is empty, expected at least one IP:PORT"};
  return addresses;
}

Result<HandshakeOptions> parse_handshake_options(const sigedge_config* unchecked_config) {
  const Result<sigedge_config> config = validate_config(unchecked_config);
  if (!config) return config.error();
  if (!config->credentials_are_pem) {
    return Error{"credentials_are_pem is false, expected true because a session reads no files"};
  }
  auto tls_context = parse_credentials(*config, config->certificate, config->authority);
  if (!tls_context) return tls_context.error();
  return make_handshake_options(*config, *std::move(tls_context));
}

sigedge_event convert_session_event(const SessionEvent& session_event) {
  return std::visit(
      Overloaded{
          [](const MessageReceived& event) { return make_message_event(event.message); },
          [](const StatusChanged&) { return sigedge_event{.type = SIGEDGE_EVENT_STATUS_CHANGED}; },
          [](const ResolveNames&) { return sigedge_event{.type = SIGEDGE_EVENT_RESOLVE_NAMES}; },
          [](const ReplaceUdpSockets&) {
            return sigedge_event{.type = SIGEDGE_EVENT_REPLACE_UDP_SOCKETS};
          },
          [](const SendDatagram& event) {
            return sigedge_event{.type = SIGEDGE_EVENT_SEND_DATAGRAM,
                                 .message = event.datagram.data(),
                                 .message_size = event.datagram.size(),
                                 .destination = convert_address(event.destination)};
          },
          [](const OpenStream& event) {
            return sigedge_event{.type = SIGEDGE_EVENT_OPEN_STREAM,
                                 .stream_id = event.stream_id,
                                 .destination = convert_address(event.destination),
                                 .max_segment_size = event.max_segment_size,
                                 .stall_timeout_ms = static_cast<int>(event.stall_timeout / 1ms)};
          },
          [](const WriteStream& event) {
            return sigedge_event{.type = SIGEDGE_EVENT_WRITE_STREAM,
                                 .message = event.data.data(),
                                 .message_size = event.data.size(),
                                 .stream_id = event.stream_id};
          },
          [](const CloseStream& event) {
            return sigedge_event{.type = SIGEDGE_EVENT_CLOSE_STREAM, .stream_id = event.stream_id};
          },
          [](const auto& event) { return convert_event(event); }},
      session_event);
}

ByteView view_bytes(const void* data, std::size_t size) {
  return {static_cast<const std::uint8_t*>(data), size};
}

}  // namespace
}  // namespace sigedge::client

sigedge_session* sigedge_session_create(const sigedge_config* config, char* error,
                                        size_t error_size) {
  std::unique_ptr<sigedge_session> session;
  const bool is_created = report_error(error, error_size, [&]() -> Result<> {
    auto handshake_options = sigedge::client::parse_handshake_options(config);
    if (!handshake_options) return handshake_options.error();
    auto addresses = sigedge::client::parse_proxy_addresses(config->proxies);
    if (!addresses) return addresses.error();
    session = std::make_unique<sigedge_session>();
    session->core.emplace(
        sigedge::client::ClientOptions{*std::move(addresses), !config->disable_tcp_fallback},
        *std::move(handshake_options), sigedge::get_system_random());
    return {};
  });
  return is_created ? session.release() : nullptr;
}

void sigedge_session_close_flow(sigedge_session* session) {
  session->guard.run_function([&] { session->core->close_flow(); });
}

void sigedge_session_destroy(sigedge_session* session) {
  if (session != nullptr && session->guard.has_failed()) session->core->abandon_flow();
  delete session;
}

const sigedge_event* sigedge_session_take_event(sigedge_session* session) {
  if (session->guard.run_function([&] { session->event = session->core->take_event(); })) {
    if (!session->event) return nullptr;
    session->converted_event = sigedge::client::convert_session_event(*session->event);
  } else {
    const char* const error = session->guard.take_error();
    if (error == nullptr) return nullptr;
    session->converted_event = {.type = SIGEDGE_EVENT_CLIENT_FAILED, .error = error};
  }
  return &session->converted_event;
}

int64_t sigedge_session_get_deadline(sigedge_session* session) {
  MonotonicTime deadline = sigedge::kNoDeadline;
  session->guard.run_function([&] { deadline = session->core->get_next_deadline(); });
  return std::max(deadline, session->now).time_since_epoch().count();
}

void sigedge_session_handle_timeout(sigedge_session* session, int64_t now_us) {
  session->guard.run_function([&] {
    session->guard.claim_ownership();
    session->core->handle_timeout(session->advance_time(now_us));
  });
}

void sigedge_session_receive_datagram(sigedge_session* session, int64_t now_us, bool is_ipv6,
                                      const void* datagram, size_t size) {
  using sigedge::client::IpVersion;
  session->guard.run_function([&] {
    session->core->handle_datagram(session->advance_time(now_us),
                                   sigedge::client::view_bytes(datagram, size),
                                   is_ipv6 ? IpVersion::kIpv6 : IpVersion::kIpv4);
  });
}

void sigedge_session_notify_stream_connected(sigedge_session* session, int64_t now_us,
                                             uint64_t stream_id) {
  session->guard.run_function(
      [&] { session->core->handle_stream_open(session->advance_time(now_us), stream_id); });
}

void sigedge_session_receive_stream(sigedge_session* session, int64_t now_us, uint64_t stream_id,
                                    const void* data, size_t size) {
  session->guard.run_function([&] {
    session->core->handle_stream_data(session->advance_time(now_us), stream_id,
                                      sigedge::client::view_bytes(data, size));
  });
}

void sigedge_session_notify_stream_closed(sigedge_session* session, int64_t now_us,
                                          uint64_t stream_id, const char* reason) {
  session->guard.run_function([&] {
    session->core->handle_stream_close(session->advance_time(now_us), stream_id, reason);
  });
}

sigedge_result sigedge_session_send(sigedge_session* session, int64_t now_us, const void* message,
                                    size_t size, uint64_t* message_id) {
  if (size == 0 || size > SIGEDGE_MAX_MESSAGE_SIZE) return SIGEDGE_ERROR_INVALID_SIZE;
  sigedge_result result = SIGEDGE_ERROR_CLIENT_FAILED;
  session->guard.run_function([&] {
    sigedge::Bytes content = sigedge::copy_bytes(sigedge::client::view_bytes(message, size));
    result = sigedge::client::convert_send_result(
        session->core->send_message(session->advance_time(now_us), std::move(content)), message_id);
  });
  return result;
}

size_t sigedge_session_save_state(sigedge_session* session, int64_t now_us,
                                  uint8_t state[SIGEDGE_MAX_STATE_SIZE]) {
  std::size_t size = 0;
  session->guard.run_function([&] {
    size = sigedge::client::copy_state(session->core->save_flow(session->read_device_time(now_us)),
                                       state);
  });
  return size;
}

bool sigedge_session_resume(sigedge_session* session, int64_t now_us, const void* state,
                            size_t size, char* error, size_t error_size) {
  return session->run_update(error, error_size, [&] {
    session->guard.claim_ownership();
    return session->core->resume_flow(session->read_device_time(now_us),
                                      sigedge::client::view_bytes(state, size));
  });
}

void sigedge_session_set_receive_paused(sigedge_session* session, bool is_paused) {
  session->guard.run_function([&] { session->core->set_receive_paused(is_paused); });
}

void sigedge_session_notify_network_change(sigedge_session* session, int64_t now_us) {
  session->guard.run_function(
      [&] { session->core->handle_network_change(session->advance_time(now_us)); });
}

void sigedge_session_notify_sleep(sigedge_session* session, int64_t now_us) {
  session->guard.run_function([&] { session->core->handle_sleep(session->advance_time(now_us)); });
}

void sigedge_session_notify_wake(sigedge_session* session, int64_t now_us) {
  session->guard.run_function([&] { session->core->handle_wake(session->advance_time(now_us)); });
}

bool sigedge_session_set_proxies(sigedge_session* session, const char* proxies, char* error,
                                 size_t error_size) {
  return session->run_update(error, error_size, [&]() -> Result<> {
    auto addresses = sigedge::client::parse_proxy_addresses(proxies);
    if (!addresses) return addresses.error();
    session->core->set_proxy_addresses(*std::move(addresses));
    return {};
  });
}

bool sigedge_session_set_nat64_address(sigedge_session* session, const uint8_t address[16]) {
  const auto prefix =
      sigedge::client::find_nat64_prefix({sigedge::copy_prefix<16>(ByteView(address, 16))});
  return prefix && session->guard.run_function([&] { session->core->set_nat64_prefix(prefix); });
}

bool sigedge_session_set_credentials(sigedge_session* session, int64_t now_us,
                                     const sigedge_config* config, char* error, size_t error_size) {
  return session->run_update(error, error_size, [&]() -> Result<> {
    const auto options = sigedge::client::parse_handshake_options(config);
    if (!options) return options.error();
    return session->core->set_credentials(session->advance_time(now_us), options->tls_context,
                                          options->signs_asynchronously);
  });
}

void sigedge_session_complete_signature(sigedge_session* session, int64_t now_us,
                                        uint64_t message_id, const void* signature, size_t size) {
  session->guard.run_function([&] {
    session->core->complete_signature(session->advance_time(now_us), message_id,
                                      sigedge::client::view_bytes(signature, size));
  });
}

void sigedge_session_provide_token(sigedge_session* session, int64_t now_us, const char* token) {
  session->guard.run_function([&] {
    session->core->provide_token(session->advance_time(now_us),
                                 sigedge::client::convert_token(token));
  });
}

const sigedge_status* sigedge_session_get_status(sigedge_session* session) {
  const bool is_updated = session->guard.run_function([&] {
    session->status.update_status(session->core->get_status(), session->core->list_routes(),
                                  session->core->get_counters());
  });
  if (!is_updated) session->status.set_failed();
  return session->status.get_status();
}

const char* sigedge_get_version() { return SIGEDGE_VERSION; }
