#include "net/closed_port.h"

#include <poll.h>
#include <unistd.h>

#include "net/socket.h"

namespace sigedge::net {

Result<> check_port_closed(const SocketAddress& address) {
  constexpr int kTimeoutMs = 2000;
  const int family = get_address_family(address.ip);
  const FileDescriptor socket(::socket(family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return make_error("cannot create a socket: {}", describe_errno(errno));
  if (family == AF_INET) {
    set_socket_option(socket, IPPROTO_IP, IP_RECVERR, 1);
  } else {
    set_socket_option(socket, IPPROTO_IPV6, IPV6_RECVERR, 1);
  }

  const SystemAddress system_address = to_system_address(address, family);
  int error_number =
      ::connect(socket.get(), &system_address.generic, sizeof system_address) == 0 ? 0 : errno;
  if (error_number == EINPROGRESS) {
    pollfd request{.fd = socket.get(), .events = POLLOUT};
    const bool has_result = TEMP_FAILURE_RETRY(::poll(&request, 1, kTimeoutMs)) == 1;
    error_number = has_result ? get_socket_error(socket) : ETIMEDOUT;
  }
  if (error_number == 0) return make_error("{} accepts connections", to_string(address));
  if (error_number != ECONNREFUSED)
    return make_error("cannot connect to {}: {}", to_string(address), describe_errno(error_number));
  if (msghdr message{}; ::recvmsg(socket.get(), &message, MSG_ERRQUEUE) >= 0)
    return make_error("a firewall rejects connections to {}", to_string(address));
  return {};
}

}  // namespace sigedge::net
