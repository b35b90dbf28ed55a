#include <absl/strings/str_split.h>
#include <sigedge/sigedge.h>

#include <cstdio>
#include <numeric>
#include <system_error>

#include "client/connection.h"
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
  sigedge::net::EventLoop loop;
  std::unique_ptr<Connection> connection;  // Null once a callback has closed the client.
  bool is_processing = false;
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

ConnectionCallbacks adapt_callback(sigedge_client* client, sigedge_callback callback,
                                   void* user_data) {
  const auto report_event = [=](const sigedge_event& event) {
    callback(client, &event, user_data);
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
                                                      sigedge_callback callback,
                                                      void* user_data) try {
  if (callback == nullptr) return Error{"callback is NULL, expected a function"};
  Result<ConnectionOptions> options = convert_config(config);
  if (!options) return options.error();
  auto client = std::make_unique<sigedge_client>();
  auto connection = Connection::open(client->loop, *std::move(options),
                                     adapt_callback(client.get(), callback, user_data));
  if (!connection) return connection.error();
  client->connection = *std::move(connection);
  return client;
} catch (const std::system_error& exception) {
  return Error{exception.what()};
}

}  // namespace
}  // namespace sigedge::client

sigedge_client* sigedge_open(const sigedge_config* config, sigedge_callback callback,
                             void* user_data, char* error, size_t error_size) {
  auto client = sigedge::client::create_client(*config, callback, user_data);
  if (client) return client->release();
  std::ignore = std::snprintf(error, error_size, "%s", client.error().message.c_str());
  return nullptr;
}

void sigedge_close(sigedge_client* client) {
  if (client == nullptr) return;
  client->connection.reset();
  if (!client->is_processing) delete client;
}

int sigedge_get_fd(const sigedge_client* client) { return client->loop.get_descriptor(); }

void sigedge_process(sigedge_client* client) {
  SIGEDGE_CHECK(!client->is_processing);
  client->is_processing = true;
  client->loop.run_once();
  client->is_processing = false;
  if (!client->connection) delete client;
}

sigedge_result sigedge_send(sigedge_client* client, const void* message, size_t size,
                            uint64_t* message_id) {
  if (size == 0 || size > SIGEDGE_MAX_MESSAGE_SIZE) return SIGEDGE_ERROR_INVALID_SIZE;
  const auto message_number = client->connection->send_message(
      sigedge::copy_bytes({static_cast<const std::uint8_t*>(message), size}));
  if (!message_number) return SIGEDGE_ERROR_QUEUE_FULL;
  if (message_id != nullptr) *message_id = *message_number;
  return SIGEDGE_OK;
}

void sigedge_notify_network_change(sigedge_client* client) {
  client->connection->handle_network_change();
}

void sigedge_notify_wake(sigedge_client* client) { client->connection->handle_wake(); }

const sigedge_status* sigedge_get_status(sigedge_client* client) {
  const ClientStatus status = client->connection->get_status();
  const sigedge::client::ConnectionCounters& counters = client->connection->get_counters();
  client->proxy_text =
      status.connectivity == Connectivity::kConnected ? to_string(status.serving_address) : "";
  client->status = {.state = static_cast<sigedge_state>(status.connectivity),
                    .transport = static_cast<sigedge_transport>(status.transport),
                    .proxy = client->proxy_text.c_str(),
                    .answering_route_count = static_cast<unsigned>(status.answering_route_count),
                    .handshake_count = counters.established_handshakes,
                    .dropped_datagram_count = std::reduce(counters.dropped_datagrams.begin(),
                                                          counters.dropped_datagrams.end())};
  return &client->status;
}

const char* sigedge_get_version() { return SIGEDGE_VERSION; }
