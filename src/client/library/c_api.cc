#include <absl/strings/str_split.h>
#include <sigedge/sigedge.h>

#include <cstdio>
#include <numeric>

#include "client/connection.h"
#include "client/library/failure_guard.h"
#include "protocol/limits.h"

using sigedge::ByteView;
using sigedge::Result;
using sigedge::SendOutcome;
using sigedge::client::ClientStatus;
using sigedge::client::Connection;
using sigedge::client::Connectivity;

static_assert(SIGEDGE_MAX_MESSAGE_SIZE == sigedge::kMaxApplicationMessageSize);
static_assert(SIGEDGE_STATE_CONNECTED == static_cast<int>(Connectivity::kConnected));
static_assert(SIGEDGE_STATE_INTERRUPTED == static_cast<int>(Connectivity::kInterrupted));
static_assert(SIGEDGE_TRANSPORT_TCP == static_cast<int>(sigedge::Transport::kTcp));

struct sigedge_client {
  // Returns whether `function` completed.
  template <typename Function>
  bool run_guarded(const Function& function) {
    const bool had_failed = guard.has_failed();
    if (guard.run_function(function)) return true;
    // Makes the descriptor readable, so that sigedge_process() reports the failure.
    if (!had_failed && guard.is_owner()) loop.stop();
    return false;
  }

  sigedge::client::FailureGuard guard;
  sigedge::net::EventLoop loop;
  std::unique_ptr<Connection> connection;
  sigedge_callback callback = nullptr;
  void* user_data = nullptr;
  bool is_processing = false;
  bool is_closed = false;  // By a callback, so sigedge_process() frees the client.
  sigedge_status status{};
  std::string proxy_text;  // What `status.proxy` points to.
};

namespace sigedge::client {
namespace {

Result<ConnectionOptions> convert_config(const sigedge_config& config) {
  if (config.struct_size != sizeof(config)) {
    return make_error("struct_size is {}, expected {}", config.struct_size, sizeof(config));
  }
  for (const auto& [name, value] : {std::pair{"proxies", config.proxies},
                                    {"service_name", config.service_name},
                                    {"certificate", config.certificate},
                                    {"key", config.key},
                                    {"authority", config.authority},
                                    {"instance", config.instance}}) {
    if (value == nullptr || *value == '\0') {
      return make_error("{} is not set, expected a nonempty string", name);
    }
  }
  const auto tls_context =
      config.credentials_are_pem
          ? net::TlsContext::parse({config.certificate, config.key, config.authority})
          : net::TlsContext::load({config.certificate, config.key, config.authority});
  if (!tls_context) return tls_context.error();
  return ConnectionOptions{
      .proxies = absl::StrSplit(config.proxies, absl::ByAnyChar(", "), absl::SkipEmpty()),
      .handshake = {.tls_context = *tls_context,
                    .service_name = config.service_name,
                    .instance = make_instance_id(config.instance)},
      .has_tcp_fallback = !config.disable_tcp_fallback};
}

ConnectionCallbacks adapt_callback(sigedge_client* client) {
  const auto report_event = [=](const sigedge_event& event) {
    client->callback(client, &event, client->user_data);
    client->guard.check_after_callback();
  };
  ConnectionCallbacks callbacks;
  callbacks.on_message = [=](ByteView message) {
    report_event(
        {.type = SIGEDGE_EVENT_MESSAGE, .message = message.data(), .message_size = message.size()});
  };
  callbacks.on_send_complete = [=](std::uint64_t message_number, SendOutcome outcome) {
    report_event({.type = outcome == SendOutcome::kAcknowledged ? SIGEDGE_EVENT_SEND_ACKNOWLEDGED
                                                                : SIGEDGE_EVENT_SEND_FAILED,
                  .message_id = message_number});
  };
  callbacks.on_status_change = [=](const ClientStatus&) {
    report_event({.type = SIGEDGE_EVENT_STATUS_CHANGED});
  };
  callbacks.on_handshake_failure = [=](const HandshakeFailure& failure) {
    report_event({.type = failure.is_credential_error ? SIGEDGE_EVENT_CREDENTIAL_ERROR
                                                      : SIGEDGE_EVENT_HANDSHAKE_FAILED,
                  .error = failure.message.c_str()});
  };
  return callbacks;
}

Result<std::unique_ptr<sigedge_client>> create_client(const sigedge_config& config,
                                                      sigedge_callback callback, void* user_data) {
  if (callback == nullptr) return Error{"callback is NULL, expected a function"};
  Result<ConnectionOptions> options = convert_config(config);
  if (!options) return options.error();
  auto client = std::make_unique<sigedge_client>();
  client->callback = callback;
  client->user_data = user_data;
  auto connection =
      Connection::open(client->loop, *std::move(options), adapt_callback(client.get()));
  if (!connection) return connection.error();
  client->connection = *std::move(connection);
  return client;
}

void update_status(sigedge_client& client) {
  const ClientStatus status = client.connection->get_status();
  const ConnectionCounters& counters = client.connection->get_counters();
  client.proxy_text =
      status.connectivity == Connectivity::kConnected ? to_string(status.serving_address) : "";
  client.status = {.state = static_cast<sigedge_state>(status.connectivity),
                   .transport = static_cast<sigedge_transport>(status.transport),
                   .proxy = client.proxy_text.c_str(),
                   .answering_route_count = static_cast<unsigned>(status.answering_route_count),
                   .handshake_count = counters.established_handshakes,
                   .dropped_datagram_count = std::reduce(counters.dropped_datagrams.begin(),
                                                         counters.dropped_datagrams.end())};
}

void free_client(sigedge_client* client) {
  // A process that shares the epoll set through fork() must not remove descriptors from it.
  if (!client->guard.is_owner()) client->loop.release_descriptor();
  delete client;
}

}  // namespace
}  // namespace sigedge::client

sigedge_client* sigedge_open(const sigedge_config* config, sigedge_callback callback,
                             void* user_data, char* error, size_t error_size) try {
  auto client = sigedge::client::create_client(*config, callback, user_data);
  if (client) return client->release();
  std::ignore = std::snprintf(error, error_size, "%s", client.error().message.c_str());
  return nullptr;
} catch (const std::exception& exception) {
  std::ignore = std::snprintf(error, error_size, "%s", exception.what());
  return nullptr;
}

void sigedge_close(sigedge_client* client) {
  if (client == nullptr) return;
  if (!client->run_guarded([&] { client->connection->close_flow(); })) {
    client->connection->abandon_flow();
  }
  client->is_closed = true;
  if (!client->is_processing) sigedge::client::free_client(client);
}

int sigedge_get_fd(const sigedge_client* client) { return client->loop.get_descriptor(); }

void sigedge_process(sigedge_client* client) {
  if (std::exchange(client->is_processing, true)) return;
  client->run_guarded([&] {
    client->guard.claim_ownership();
    client->loop.run_once();
  });
  if (const char* const error = client->guard.take_error();
      error != nullptr && !client->is_closed) {
    const sigedge_event event{.type = SIGEDGE_EVENT_CLIENT_FAILED, .error = error};
    client->callback(client, &event, client->user_data);
  }
  client->is_processing = false;
  if (client->is_closed) sigedge::client::free_client(client);
}

sigedge_result sigedge_send(sigedge_client* client, const void* message, size_t size,
                            uint64_t* message_id) {
  if (size == 0 || size > SIGEDGE_MAX_MESSAGE_SIZE) return SIGEDGE_ERROR_INVALID_SIZE;
  sigedge_result result = SIGEDGE_ERROR_CLIENT_FAILED;
  client->run_guarded([&] {
    const auto message_number = client->connection->send_message(
        sigedge::copy_bytes({static_cast<const std::uint8_t*>(message), size}));
    result = message_number ? SIGEDGE_OK : SIGEDGE_ERROR_QUEUE_FULL;
    if (message_number && message_id != nullptr) *message_id = *message_number;
  });
  return result;
}

void sigedge_notify_network_change(sigedge_client* client) {
  client->run_guarded([&] { client->connection->handle_network_change(); });
}

void sigedge_notify_wake(sigedge_client* client) {
  client->run_guarded([&] { client->connection->handle_wake(); });
}

const sigedge_status* sigedge_get_status(sigedge_client* client) {
  if (!client->run_guarded([&] { sigedge::client::update_status(*client); })) {
    client->status.state = SIGEDGE_STATE_INTERRUPTED;
    client->status.proxy = "";
    client->status.answering_route_count = 0;
  }
  return &client->status;
}

const char* sigedge_get_version() { return SIGEDGE_VERSION; }
