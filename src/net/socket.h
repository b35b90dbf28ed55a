// Every socket created here is nonblocking and close-on-exec. A socket bound to [::] also serves
// IPv4; one bound to 0.0.0.0 serves only IPv4. Port 0 selects a free port.
#pragma once

#include <netinet/in.h>

#include <optional>
#include <string_view>
#include <vector>

#include "base/socket_address.h"
#include "base/time.h"
#include "net/file_descriptor.h"

namespace sigedge::net {

// A socket address in the kernel's format.
union SystemAddress {
  sockaddr_in6 ipv6;
  sockaddr_in ipv4;
  sockaddr generic;
};

// Returns AF_INET or AF_INET6.
int get_address_family(const IpAddress& address);
// `family` is that of the socket: AF_INET6 keeps an IPv4 `address` in its mapped form. System calls
// accept sizeof(SystemAddress) as the length.
SystemAddress to_system_address(const SocketAddress& address, int family);
SocketAddress from_system_address(const SystemAddress& address);

// Fails if resolve_addresses() would, whatever DNS answers.
Result<> check_address_syntax(std::string_view host_and_port);
// Returns at least one address for "HOST:PORT". Blocks on DNS unless HOST is an IP address.
Result<std::vector<SocketAddress>> resolve_addresses(std::string_view host_and_port);

struct SocketOptions {
  bool reuse_port = false;
  // 0 keeps the kernel's default. Without CAP_NET_ADMIN, net.core.rmem_max and wmem_max cap these.
  int receive_buffer_size = 0;
  int send_buffer_size = 0;
  // For UDP. Consecutive datagrams of one peer cross the kernel as one packet, both when sent by a
  // UdpSender (UDP_SEGMENT) and when received (UDP_GRO). Its UdpReceiver needs kMaxUdpPayloadSize.
  bool has_segmentation_offload = false;
};

Result<FileDescriptor> bind_udp_socket(const SocketAddress& address,
                                       const SocketOptions& options = {});
Result<FileDescriptor> listen_tcp_socket(const SocketAddress& address,
                                         const SocketOptions& options = {});
// Zero keeps the system's default.
struct TcpConnectOptions {
  int max_segment_size = 0;
  Duration stall_timeout{};  // For sent data, including the SYN, to be acknowledged.
  bool uses_reno = false;
};
// Starts to connect, with TCP_NODELAY. Once the socket is writable, call get_socket_error().
Result<FileDescriptor> connect_tcp_socket(const SocketAddress& remote_address,
                                          const std::optional<IpAddress>& source_ip = {},
                                          const TcpConnectOptions& options = {});

// Replaces the host's congestion control with Reno, which needs no pacing timers, or restores it.
// Accepted sockets inherit it.
void set_reno_enabled(const FileDescriptor& socket, bool is_enabled);

// Returns the size of the smaller buffer of a socket that requests `size` bytes for both.
int probe_socket_buffer_size(int size);

// Sets an integer option, and returns whether the kernel accepted it.
bool set_socket_option(const FileDescriptor& socket, int level, int option, int value);
// Returns and clears the pending errno value of `socket`; 0 if there is none.
int get_socket_error(const FileDescriptor& socket);
SocketAddress get_local_address(const FileDescriptor& socket);

// Thread-safe strerror.
std::string describe_errno(int error_number);

// As SocketOptions::receive_buffer_size.
void set_receive_buffer_size(const FileDescriptor& socket, int size);

}  // namespace sigedge::net
