#include "client/driver/tcp_streams.h"

#include <netinet/tcp.h>

namespace sigedge::client {
namespace {

constexpr std::size_t kMaxStreamQueueSize = std::size_t{512} << 10;
// Sends a final TLS alert, and lets the proxy close first, so that TIME_WAIT occupies no port here.
constexpr Duration kStreamLingerTime = 50ms;

// Unlike net::connect_tcp_socket(), sets the options that the SYN depends on.
Result<net::FileDescriptor> start_connection(const OpenStream& event) {
  const int family = net::get_address_family(event.destination.ip);
  net::FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (socket) {
    net::set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    net::set_socket_option(socket, IPPROTO_TCP, TCP_MAXSEG, event.max_segment_size);
    net::set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, event.stall_timeout / 1ms);
    const net::SystemAddress address = net::to_system_address(event.destination, family);
    if (connect(socket.get(), &address.generic, sizeof address) == 0 || errno == EINPROGRESS)
      return socket;
  }
  const std::string cause = net::describe_errno(errno);
  return make_error("cannot connect to {}: {}", to_string(event.destination), cause);
}

}  // namespace

TcpStreams::TcpStreams(net::EventLoop& loop, Callbacks callbacks)
    : loop_(loop), callbacks_(std::move(callbacks)) {}

Result<> TcpStreams::open_stream(const OpenStream& event) {
  Result<net::FileDescriptor> socket = start_connection(event);
  if (!socket) return socket.error();
  const auto on_data = [this, stream_id = event.stream_id](ByteView data) {
    callbacks_.on_data(stream_id, data);
    return data.size();
  };
  streams_[event.stream_id].connection.emplace(
      loop_, event.destination, *std::move(socket),
      net::TcpStreamCallbacks{.on_connect = std::bind_front(callbacks_.on_open, event.stream_id),
                              .on_data = on_data,
                              .on_close = std::bind_front(callbacks_.on_close, event.stream_id)},
      net::TcpStreamOptions{.max_queued_bytes = kMaxStreamQueueSize,
                            .connect_timeout = event.stall_timeout,
                            .delays_acknowledgements = true});
  return {};
}

void TcpStreams::write_stream(const WriteStream& event) {
  const auto stream = streams_.find(event.stream_id);
  if (stream != streams_.end()) stream->second.connection->write(event.data);
}

void TcpStreams::close_stream(const CloseStream& event) {
  const StreamId stream_id = event.stream_id;
  const auto stream = streams_.find(stream_id);
  if (stream == streams_.end()) return;
  stream->second.connection->reset_on_destruction(event.may_reset);
  stream->second.close_timer.emplace(loop_, [this, stream_id] { streams_.erase(stream_id); })
      .start_after(event.may_reset ? 0ms : kStreamLingerTime);
}

}  // namespace sigedge::client
