#include "net/socket.h"

#include <absl/strings/numbers.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <netinet/udp.h>

#include <algorithm>
#include <bit>
#include <system_error>

namespace sigedge::net {
namespace {

void set_buffer_size(const FileDescriptor& socket, int privileged_option, int option, int size) {
  if (size > 0 && !set_socket_option(socket, SOL_SOCKET, privileged_option, size)) {
    set_socket_option(socket, SOL_SOCKET, option, size);
  }
}

// Accepted sockets inherit these. Keepalives close an idle connection 60 s after its peer is lost.
void set_tcp_options(const FileDescriptor& socket) {
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_socket_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_socket_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_socket_option(socket, IPPROTO_TCP, TCP_KEEPCNT, 3);
}

// On failure, returns an invalid descriptor and leaves errno set.
FileDescriptor open_socket(const IpAddress& ip, int type, const SocketOptions& options) {
  FileDescriptor socket(::socket(get_address_family(ip), type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  if (!ip.is_ipv4()) set_socket_option(socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  if (type == SOCK_STREAM) set_tcp_options(socket);
  if (options.reuse_port) set_socket_option(socket, SOL_SOCKET, SO_REUSEPORT, 1);
  set_receive_buffer_size(socket, options.receive_buffer_size);
  set_buffer_size(socket, SO_SNDBUFFORCE, SO_SNDBUF, options.send_buffer_size);
  return socket;
}

bool bind_address(const FileDescriptor& socket, const SocketAddress& address) {
  const SystemAddress system_address = to_system_address(address, get_address_family(address.ip));
  return ::bind(socket.get(), &system_address.generic, sizeof system_address) == 0;
}

Error make_socket_error(std::string_view operation, const SocketAddress& address) {
  const std::string cause = describe_errno(errno);
  return make_error("cannot {} {}: {}", operation, to_string(address), cause);
}

}  // namespace

void set_receive_buffer_size(const FileDescriptor& socket, int size) {
  set_buffer_size(socket, SO_RCVBUFFORCE, SO_RCVBUF, size);
}

// Every process may select both.
void set_reno_enabled(const FileDescriptor& socket, bool is_enabled) {
  using Name = std::array<char, 16>;
  static const Name kDefaultName = [] {
    Name name{};
    socklen_t size = name.size();
    const FileDescriptor new_socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
    getsockopt(new_socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
    return name;
  }();
  const Name name = is_enabled ? Name{"reno"} : kDefaultName;
  setsockopt(socket.get(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size());
}

int get_address_family(const IpAddress& address) { return address.is_ipv4() ? AF_INET : AF_INET6; }

SystemAddress to_system_address(const SocketAddress& address, int family) {
  SystemAddress result{};
  if (family == AF_INET && address.ip.is_ipv4()) {
    result.ipv4 = {.sin_family = AF_INET, .sin_port = htons(address.port)};
    std::memcpy(&result.ipv4.sin_addr, &address.ip.bytes[12], sizeof(in_addr));
  } else {
    result.ipv6 = {.sin6_family = AF_INET6, .sin6_port = htons(address.port)};
    std::memcpy(&result.ipv6.sin6_addr, address.ip.bytes.data(), sizeof(in6_addr));
  }
  return result;
}

SocketAddress from_system_address(const SystemAddress& address) {
  if (address.generic.sa_family == AF_INET) {
    return {IpAddress::from_ipv4(std::bit_cast<ByteArray<4>>(address.ipv4.sin_addr)),
            ntohs(address.ipv4.sin_port)};
  }
  return {std::bit_cast<IpAddress>(address.ipv6.sin6_addr), ntohs(address.ipv6.sin6_port)};
}

namespace {

Result<std::pair<std::string, std::uint16_t>> parse_named_address(std::string_view host_and_port) {
  const std::size_t colon_index = host_and_port.find(':');
  std::uint32_t port = 0;
  if (colon_index == 0 || colon_index == std::string_view::npos ||
      !absl::SimpleAtoi(std::string(host_and_port.substr(colon_index + 1)), &port) ||
      port > UINT16_MAX) {
    return make_error(
        "address is \"{}\", expected HOST:PORT or [IPV6]:PORT with a port up to 65535",
        host_and_port);
  }
  const std::string host(host_and_port.substr(0, colon_index));
  // getaddrinfo would read a mistyped "10.0.1" as 10.0.0.1.
  if (host.find_first_not_of("0123456789.") == std::string::npos) {
    return make_error("host is \"{}\", expected a host name or an IPv4 address of 4 octets", host);
  }
  return std::pair(host, static_cast<std::uint16_t>(port));
}

}  // namespace

Result<> check_address_syntax(std::string_view host_and_port) {
  if (parse_socket_address(host_and_port)) return {};
  const auto named_address = parse_named_address(host_and_port);
  return named_address ? Result<>() : named_address.error();
}

Result<std::vector<SocketAddress>> resolve_addresses(std::string_view host_and_port) {
  if (const auto literal = parse_socket_address(host_and_port)) return std::vector{*literal};
  const auto named_address = parse_named_address(host_and_port);
  if (!named_address) return named_address.error();
  const auto& [host, port] = *named_address;
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  errno = 0;
  if (const int status = getaddrinfo(host.c_str(), nullptr, &hints, &entries); status != 0) {
    // glibc can report a name as unknown when it could not open a file or socket to look it up.
    const bool is_system_error = status == EAI_SYSTEM || errno == EMFILE || errno == ENFILE;
    return make_error("cannot resolve host \"{}\": {}", host,
                      is_system_error ? describe_errno(errno) : gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    SystemAddress system_address{};
    std::memcpy(&system_address, entry->ai_addr, entry->ai_addrlen);
    const SocketAddress address{from_system_address(system_address).ip, port};
    if (std::find(addresses.begin(), addresses.end(), address) == addresses.end()) {
      addresses.push_back(address);
    }
  }
  freeaddrinfo(entries);
  return addresses;
}

Result<FileDescriptor> bind_udp_socket(const SocketAddress& address, const SocketOptions& options) {
  FileDescriptor socket = open_socket(address.ip, SOCK_DGRAM, options);
  // Enabled before bind(), so that the first datagram also reports its destination.
  if (socket && address.ip.is_wildcard()) {
    if (address.ip.is_ipv4()) {
      set_socket_option(socket, IPPROTO_IP, IP_PKTINFO, 1);
    } else {
      set_socket_option(socket, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
    }
  }
  if (!socket || !bind_address(socket, address)) return make_socket_error("bind UDP", address);
  if (options.has_segmentation_offload && !set_socket_option(socket, SOL_UDP, UDP_GRO, 1)) {
    return make_socket_error("enable UDP_GRO on", address);
  }
  return socket;
}

Result<FileDescriptor> listen_tcp_socket(const SocketAddress& address,
                                         const SocketOptions& options) {
  constexpr int kBacklog = 65'535;  // net.core.somaxconn caps it.
  FileDescriptor socket = open_socket(address.ip, SOCK_STREAM, options);
  if (!socket || !bind_address(socket, address) || ::listen(socket.get(), kBacklog) != 0) {
    return make_socket_error("listen on TCP", address);
  }
  return socket;
}

Result<FileDescriptor> connect_tcp_socket(const SocketAddress& remote_address,
                                          const std::optional<IpAddress>& source_ip,
                                          const TcpConnectOptions& options) {
  FileDescriptor socket = open_socket(remote_address.ip, SOCK_STREAM, {});
  if (!socket) return make_socket_error("connect to", remote_address);
  if (options.uses_reno) set_reno_enabled(socket, true);
  if (options.max_segment_size != 0)
    set_socket_option(socket, IPPROTO_TCP, TCP_MAXSEG, options.max_segment_size);
  if (options.stall_timeout != 0s)
    set_socket_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, options.stall_timeout / 1ms);
  if (source_ip && !source_ip->is_wildcard()) {
    // Leaves the port to connect(), which can reuse it for other destinations.
    set_socket_option(socket, IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, 1);
    if (!bind_address(socket, {*source_ip})) return make_socket_error("bind TCP", {*source_ip});
  }
  const SystemAddress address =
      to_system_address(remote_address, get_address_family(remote_address.ip));
  if (::connect(socket.get(), &address.generic, sizeof address) != 0 && errno != EINPROGRESS) {
    return make_socket_error("connect to", remote_address);
  }
  return socket;
}

int probe_socket_buffer_size(int size) {
  const FileDescriptor socket =
      open_socket(IpAddress::from_ipv4({}), SOCK_DGRAM,
                  {.receive_buffer_size = size, .send_buffer_size = size});
  for (const int option : {SO_RCVBUF, SO_SNDBUF}) {
    int doubled_size = 0;  // The kernel doubles the requested size, for its own overhead.
    socklen_t length = sizeof doubled_size;
    getsockopt(socket.get(), SOL_SOCKET, option, &doubled_size, &length);
    size = std::min(size, doubled_size / 2);
  }
  return size;
}

bool set_socket_option(const FileDescriptor& socket, int level, int option, int value) {
  return setsockopt(socket.get(), level, option, &value, sizeof value) == 0;
}

int get_socket_error(const FileDescriptor& socket) {
  int error_number = 0;
  socklen_t size = sizeof error_number;
  return getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size) == 0 ? error_number
                                                                                   : errno;
}

SocketAddress get_local_address(const FileDescriptor& socket) {
  SystemAddress address{};
  socklen_t size = sizeof address;
  getsockname(socket.get(), &address.generic, &size);
  return from_system_address(address);
}

std::string describe_errno(int error_number) {
  return std::generic_category().message(error_number);
}

}  // namespace sigedge::net
