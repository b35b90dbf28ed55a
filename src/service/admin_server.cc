#include "service/admin_server.h"

#include <sys/socket.h>

#include <map>

#include "net/tcp.h"
#include "service/http_parser.h"

namespace sigedge::service {
namespace {

struct AdminResponse {
  std::string_view status;
  std::string body;
};

std::string format_response(const AdminResponse& response, bool has_body) {
  return fmt::format(
      "HTTP/1.1 {}\r\n"
      "Allow: GET, HEAD\r\n"
      "Connection: close\r\n"
      "Content-Length: {}\r\n"
      "Content-Type: text/plain; version=0.0.4; charset=utf-8\r\n"
      "X-Content-Type-Options: nosniff\r\n\r\n{}",
      response.status, response.body.size(), has_body ? response.body : "");
}

}  // namespace

struct AdminServer::State {
  // Serves one request.
  struct Connection {
    Connection(State& server, std::uint64_t id, net::FileDescriptor accepted_socket)
        : socket(std::move(accepted_socket)),
          close_timer(server.loop, [&server, id] { server.connections.erase(id); }) {
      first_byte_watcher.emplace(server.loop, socket.get(), net::IoEvents{.readable = true},
                                 [&server, id](net::IoEvents) { server.select_protocol(id); });
      close_timer.start_after(10s);
    }

    net::FileDescriptor socket;  // Until `stream` exists.
    std::optional<net::DescriptorWatcher> first_byte_watcher;
    HttpParser parser{/*max_body_size=*/4096};
    std::optional<net::TcpStream> stream;
    net::Timer close_timer;
  };

  void select_protocol(std::uint64_t id) {
    constexpr char kTlsHandshakeRecordType = 22;
    Connection& connection = connections.at(id);
    connection.first_byte_watcher.reset();
    char first_byte = 0;
    if (tls_handler && recv(connection.socket.get(), &first_byte, 1, MSG_PEEK) == 1 &&
        first_byte == kTlsHandshakeRecordType) {
      tls_handler(std::move(connection.socket));
      connections.erase(id);
      return;
    }
    connection.stream.emplace(
        loop, std::move(connection.socket),
        net::TcpStreamCallbacks{.on_data =
                                    [this, &connection](ByteView data) {
                                      handle_input(connection, data);
                                      return data.size();
                                    },
                                .on_close = [this, id](const Error&) { connections.erase(id); }});
  }

  void accept_connection(net::FileDescriptor socket) {
    // Closing the oldest connection keeps idle clients from blocking health checks.
    constexpr std::size_t kMaxConnectionCount = 64;
    if (connections.size() == kMaxConnectionCount) connections.erase(connections.begin());
    const std::uint64_t id = next_connection_id++;
    connections.try_emplace(id, *this, id, std::move(socket));
  }

  void handle_input(Connection& connection, ByteView data) const {
    const Result<> result = connection.parser.parse_input(data);
    const ParsedHttpMessage& request = connection.parser.get_message();
    if (result && !request.is_complete) return;
    const AdminResponse response =
        result ? handle_request(request) : AdminResponse{"400 Bad Request", result.error().message};
    connection.stream->write(to_byte_view(format_response(response, request.method != "HEAD")));
    connection.stream->close_after_flush();
  }

  [[nodiscard]] AdminResponse handle_request(const ParsedHttpMessage& request) const {
    if (request.method != "GET" && request.method != "HEAD") {
      return {"405 Method Not Allowed", "unsupported method, expected GET or HEAD\n"};
    }
    const std::string path = request.target.substr(0, request.target.find('?'));
    const std::string query = request.target.substr(path.size());
    if (query.starts_with("?node=") && query != "?node=" + node_name)
      return {"421 Misdirected Request", fmt::format("this node is {}\n", node_name)};
    if (path == "/metrics") return {"200 OK", metrics.render_text()};
    if (path != "/ready") return {"404 Not Found", "unknown path, expected /ready or /metrics\n"};
    const Result<> readiness = check_readiness();
    if (!readiness) return {"503 Service Unavailable", readiness.error().message + "\n"};
    return {"200 OK", "ready\n"};
  }

  net::EventLoop& loop;
  const MetricsRegistry& metrics;
  ReadinessCheck check_readiness;
  std::string node_name;
  TlsConnectionHandler tls_handler;
  std::unique_ptr<net::TcpListener> listener;
  std::uint64_t next_connection_id = 0;
  std::map<std::uint64_t, Connection> connections;
};

AdminServer::AdminServer(net::EventLoop& loop, net::FileDescriptor socket,
                         const MetricsRegistry& metrics, ReadinessCheck check_readiness)
    : state_(std::make_unique<State>(State{loop, metrics, std::move(check_readiness)})) {
  state_->listener = std::make_unique<net::TcpListener>(
      loop, std::move(socket), [this](net::FileDescriptor connection, const SocketAddress&) {
        state_->accept_connection(std::move(connection));
      });
}

AdminServer::~AdminServer() = default;

void AdminServer::set_node_name(std::string name) { state_->node_name = std::move(name); }

void AdminServer::set_tls_handler(TlsConnectionHandler handler) {
  state_->tls_handler = std::move(handler);
}

SocketAddress AdminServer::get_local_address() const {
  return state_->listener->get_local_address();
}

}  // namespace sigedge::service
