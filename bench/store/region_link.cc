#include "region_link.h"

namespace sigedge::bench {

RegionLink::RegionLink(Duration round_trip_time) : delay_(round_trip_time / 2) {
  thread_.run_and_wait([&] { timer_.start_periodic(1ms); });
}

Result<SocketAddress> RegionLink::add_target(const SocketAddress& target) {
  net::EventLoop& loop = thread_.get_loop();
  const auto on_accept = [this, &loop, target](net::FileDescriptor socket, const SocketAddress&) {
    const net::TcpStreamOptions options{.max_queued_bytes = SIZE_MAX};
    Connection& connection = connections_.emplace_back();
    connection[0].emplace(loop, std::move(socket), make_callbacks(connection, 0), options);
    connection[1].emplace(loop, target, make_callbacks(connection, 1), options);
  };
  Result<net::FileDescriptor> socket = net::listen_tcp_socket({target.ip, 0});
  if (!socket) return socket.error();
  const SocketAddress address = net::get_local_address(*socket);
  thread_.run_and_wait([&] {
    listeners_.push_back(std::make_unique<net::TcpListener>(loop, *std::move(socket), on_accept));
  });
  return address;
}

net::TcpStreamCallbacks RegionLink::make_callbacks(Connection& connection, std::size_t side) {
  std::optional<net::TcpStream>& other = connection.at(1 - side);
  const auto on_data = [this, &other](ByteView data) {
    byte_count_ += data.size();
    tasks_.emplace(net::read_monotonic_time() + delay_, [&other, bytes = copy_bytes(data)] {
      if (other) other->write(bytes);
    });
    return data.size();
  };
  const auto on_close = [this, &connection](const Error&) {
    tasks_.emplace(net::read_monotonic_time() + delay_, [&connection] {
      for (std::optional<net::TcpStream>& stream : connection) stream.reset();
    });
  };
  return {.on_data = on_data, .on_close = on_close};
}

void RegionLink::run_due_tasks() {
  while (!is_cut_ && !tasks_.empty() && tasks_.begin()->first <= net::read_monotonic_time())
    tasks_.extract(tasks_.begin()).mapped()();
}

}  // namespace sigedge::bench
