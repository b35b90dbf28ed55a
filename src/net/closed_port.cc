#include "net/closed_port.h"

#include "net/socket.h"

namespace sigedge::net {
namespace {

// bind() cannot show this: with ip_nonlocal_bind it accepts every address.
bool is_local_address(const SocketAddress& address) {
  const int family = get_address_family(address.ip);
  const FileDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const SystemAddress system_address = to_system_address(address, family);
  if (::connect(socket.get(), &system_address.generic, sizeof system_address) != 0) return false;
  const IpAddress source_ip = get_local_address(socket).ip;
  return source_ip == address.ip || source_ip == IpAddress::from_ipv4({127, 0, 0, 1});
}

}  // namespace

Result<> check_port_closed(const SocketAddress& address) {
  if (!is_local_address(address)) return make_error("{} is on another machine", to_string(address));
  const int family = get_address_family(address.ip);
  const FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (!socket) return make_error("cannot create a socket: {}", describe_errno(errno));
  // The socket then conflicts only with a listener, and does not keep one from starting.
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  const SystemAddress system_address = to_system_address(address, family);
  if (::bind(socket.get(), &system_address.generic, sizeof system_address) == 0) return {};
  if (errno == EADDRINUSE) return make_error("a process listens on {}", to_string(address));
  return make_error("cannot bind {}: {}", to_string(address), describe_errno(errno));
}

}  // namespace sigedge::net
