// The C API in which the library owns sockets and timers.

#include "client/driver/connection.h"
#include "client/library/conversions.h"
#include "client/library/failure_guard.h"
#include "net/file.h"

using sigedge::Result;
using sigedge::client::Connection;
using sigedge::client::report_error;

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
  sigedge::client::StatusBuffer status;
};

namespace sigedge::client {
namespace {

Result<std::shared_ptr<net::TlsContext>> load_credentials(const sigedge_config& config) {
  if (config.credentials_are_pem)
    return parse_credentials(config, config.certificate, config.authority);
  if (config.uses_token) return net::TlsContext::load({.authority = config.authority});
  if (!has_external_key(config))
    return net::TlsContext::load({config.certificate, config.key, config.authority});
  const Result<std::string> certificate = net::read_text_file(config.certificate);
  if (!certificate) return certificate.error();
  const Result<std::string> authority = net::read_text_file(config.authority);
  if (!authority) return authority.error();
  return parse_credentials(config, certificate->c_str(), *authority);
}

Result<ConnectionOptions> convert_config(const sigedge_config* unchecked_config) {
  const Result<sigedge_config> config = validate_config(unchecked_config);
  if (!config) return config.error();
  auto tls_context = load_credentials(*config);
  if (!tls_context) return tls_context.error();
  return ConnectionOptions{.proxies = split_proxy_list(config->proxies),
                           .handshake = make_handshake_options(*config, *std::move(tls_context)),
                           .has_tcp_fallback = !config->disable_tcp_fallback};
}

ConnectionCallbacks adapt_callback(sigedge_client* client) {
  const auto report_event = [=](const sigedge_event& event) {
    client->callback(client, &event, client->user_data);
    client->guard.check_after_callback();
  };
  ConnectionCallbacks callbacks;
  callbacks.on_message = [=](ByteView message) { report_event(make_message_event(message)); };
  callbacks.on_send_complete = [=](std::uint64_t message_number, SendOutcome outcome) {
    report_event(convert_event(SendCompleted{message_number, outcome}));
  };
  callbacks.on_status_change = [=](const ClientStatus&) {
    report_event({.type = SIGEDGE_EVENT_STATUS_CHANGED});
  };
  const auto convert_and_report = [=](const auto& event) { report_event(convert_event(event)); };
  callbacks.on_handshake_failure = convert_and_report;
  callbacks.on_certificate_expiring = convert_and_report;
  callbacks.on_signature_request = convert_and_report;
  callbacks.on_token_request = convert_and_report;
  return callbacks;
}

Result<std::unique_ptr<sigedge_client>> create_client(const sigedge_config* config,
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

void free_client(sigedge_client* client) {
  // A process that shares the epoll set through fork() must not remove descriptors from it.
  if (!client->guard.is_owner()) client->loop.release_descriptor();
  delete client;
}

}  // namespace
}  // namespace sigedge::client

sigedge_client* sigedge_open(const sigedge_config* config, sigedge_callback callback,
                             void* user_data, char* error, size_t error_size) {
  std::unique_ptr<sigedge_client> client;
  report_error(error, error_size, [&]() -> Result<> {
    auto created = sigedge::client::create_client(config, callback, user_data);
    if (!created) return created.error();
    client = *std::move(created);
    return {};
  });
  return client.release();
}

size_t sigedge_save_state(sigedge_client* client, uint8_t state[SIGEDGE_MAX_STATE_SIZE]) {
  std::size_t size = 0;
  client->run_guarded(
      [&] { size = sigedge::client::copy_state(client->connection->save_flow(), state); });
  return size;
}

bool sigedge_resume(sigedge_client* client, const void* state, size_t size, char* error,
                    size_t error_size) {
  return report_error(error, error_size, [&] {
    Result<> result = sigedge::Error{"the client has failed"};
    client->run_guarded([&] {
      client->guard.claim_ownership();
      result = client->connection->resume_flow({static_cast<const std::uint8_t*>(state), size});
    });
    return result;
  });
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
    result = sigedge::client::convert_send_result(message_number, message_id);
  });
  return result;
}

void sigedge_set_receive_paused(sigedge_client* client, bool is_paused) {
  client->run_guarded([&] { client->connection->set_receive_paused(is_paused); });
}

void sigedge_notify_network_change(sigedge_client* client) {
  client->run_guarded([&] { client->connection->handle_network_change(); });
}

void sigedge_notify_sleep(sigedge_client* client) {
  client->run_guarded([&] { client->connection->handle_sleep(); });
}

void sigedge_notify_wake(sigedge_client* client) {
  client->run_guarded([&] { client->connection->handle_wake(); });
}

bool sigedge_set_credentials(sigedge_client* client, const sigedge_config* config, char* error,
                             size_t error_size) {
  return report_error(error, error_size, [&]() -> Result<> {
    const auto options = sigedge::client::convert_config(config);
    if (!options) return options.error();
    Result<> result = sigedge::Error{"the client has failed"};
    client->run_guarded([&] {
      result = client->connection->set_credentials(options->handshake.tls_context,
                                                   options->handshake.signs_asynchronously);
    });
    return result;
  });
}

void sigedge_complete_signature(sigedge_client* client, uint64_t message_id, const void* signature,
                                size_t size) {
  client->run_guarded([&] {
    client->connection->complete_signature(message_id,
                                           {static_cast<const std::uint8_t*>(signature), size});
  });
}

void sigedge_provide_token(sigedge_client* client, const char* token) {
  client->run_guarded(
      [&] { client->connection->provide_token(sigedge::client::convert_token(token)); });
}

const sigedge_status* sigedge_get_status(sigedge_client* client) {
  const Connection& connection = *client->connection;
  const bool is_updated = client->run_guarded([&] {
    client->status.update_status(connection.get_status(), connection.list_routes(),
                                 connection.get_counters());
  });
  if (!is_updated) client->status.set_failed();
  return client->status.get_status();
}
