#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/session.h"
#include "net/event_loop.h"

namespace sigedge::client {

struct ConnectionOptions {
  std::vector<std::string> proxies;  // Each is "HOST:PORT". Must not be empty.
  HandshakeOptions handshake;
  bool has_tcp_fallback = true;
  Duration silence_timeout = ClientOptions().silence_timeout;
  // If no name resolves, open() succeeds, and on_handshake_failure reports that once.
  bool waits_for_names = false;
  BindingQueryFactory create_binding_query;  // See Session::set_binding_query().
  std::string token_path;                    // If not empty, each token is read from this file.
  // Returns HandshakeOptions::user for a token of that file. Optional.
  std::function<std::string(std::string_view token)> find_token_owner;
};

// Each is optional, and may call or destroy the Connection.
struct ConnectionCallbacks {
  // `message` is valid during the call, and is acknowledged to the gateway afterwards.
  std::function<void(ByteView message)> on_message;
  std::function<void(std::uint64_t message_number, SendOutcome outcome)> on_send_complete;
  // The connectivity, transport, flow, serving proxy or answering route count changed.
  std::function<void(const ClientStatus& status)> on_status_change;
  // The Connection retries by itself.
  std::function<void(const HandshakeFailure& failure)> on_handshake_failure;
  // Once per certificate, when it should be replaced.
  std::function<void(const CertificateExpiring& event)> on_certificate_expiring;
  // Required with HandshakeOptions::signs_asynchronously.
  std::function<void(const SignatureRequested& event)> on_signature_request;
  // Required without a certificate, unless there is a ConnectionOptions::token_path.
  std::function<void(const TokenRequested& event)> on_token_request;
};

// A Session on Linux sockets. It notices address changes and resumes from suspend by itself.
// The rules in net/event_loop.h apply. To embed it in another event loop,
// call EventLoop::run_once() whenever EventLoop::get_descriptor() is readable.
class Connection {
 public:
  // Blocks on DNS if a proxy is given by name. Later lookups run on another thread.
  static Result<std::unique_ptr<Connection>> open(net::EventLoop& loop, ConnectionOptions options,
                                                  ConnectionCallbacks callbacks);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection();  // Calls close_flow().

  // Tells the proxies to release the flow, and abandons unacknowledged messages. Afterwards the
  // Connection may only be destroyed.
  void close_flow();
  // Like close_flow(), but sends and allocates nothing, and is safe after an exception.
  void abandon_flow();

  // See Session::resume_flow(). Call it before the loop runs.
  Result<> resume_flow(ByteView state);
  [[nodiscard]] Bytes save_flow() const;

  // Returns the number that on_send_complete will report. Without a flow, the message is queued.
  Result<std::uint64_t, SendError> send_message(Bytes message);
  // See Session::set_receive_paused().
  void set_receive_paused(bool is_paused);

  // Call after the local address changed: replaces all sockets and contacts the routes at once.
  void handle_network_change();
  // See Session::handle_sleep() and handle_wake().
  void handle_sleep();
  void handle_wake();
  // See Session::set_credentials(), complete_signature() and provide_token().
  Result<> set_credentials(std::shared_ptr<const net::TlsContext> tls_context,
                           bool signs_asynchronously = false);
  void complete_signature(std::uint64_t request_id, ByteView signature);
  void provide_token(const Result<std::string>& text);

  [[nodiscard]] ClientStatus get_status() const;
  [[nodiscard]] std::vector<RouteStatus> list_routes() const;
  [[nodiscard]] const ConnectionCounters& get_counters() const;
  // Empty unless the most recent handshake failed.
  [[nodiscard]] const std::optional<HandshakeFailure>& get_last_handshake_failure() const;

 private:
  class State;
  explicit Connection(std::shared_ptr<State> state);

  std::shared_ptr<State> state_;
};

}  // namespace sigedge::client
