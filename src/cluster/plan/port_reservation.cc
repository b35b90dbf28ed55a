// A port from bind(0) is not safe to hand to a child: until the child binds it, and again while the
// child restarts, any outgoing connection or other cluster can take it. Ports therefore come from
// outside the kernel's ephemeral range, in blocks. The lock of a block is an abstract Unix socket,
// which has the scope of a port (one network namespace) and is released when its holder exits.
#include "cluster/plan/port_reservation.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "net/socket.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kBlockSize = 16;

// Returns the first port and the limit of the larger range beside the ephemeral one. Below it, only
// the upper half is used, which leaves well-known ports alone.
std::pair<std::size_t, std::size_t> read_usable_port_range() {
  std::size_t first_ephemeral = 0;
  std::size_t last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  const auto round_up = [](std::size_t port) {
    return (port + kBlockSize - 1) / kBlockSize * kBlockSize;
  };
  if (first_ephemeral / 2 >= UINT16_MAX - last_ephemeral)
    return {round_up(first_ephemeral / 2), first_ephemeral};
  return {round_up(last_ephemeral + 1), UINT16_MAX + 1};
}

net::FileDescriptor lock_block(std::size_t first_port) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const char* name_end = fmt::format_to(address.sun_path + 1, "sigedge-ports-{}", first_port);
  const auto size = static_cast<socklen_t>(name_end - reinterpret_cast<const char*>(&address));
  net::FileDescriptor lock(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(lock.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0) return {};
  return lock;
}

Result<std::vector<net::FileDescriptor>> lock_range(const IpAddress& ip, std::size_t first_port,
                                                    std::size_t port_count) {
  std::vector<net::FileDescriptor> locks;
  for (std::size_t port = first_port; port < first_port + port_count; ++port) {
    if (port % kBlockSize == 0 && !locks.emplace_back(lock_block(port))) {
      return make_error("port {} is reserved", port);
    }
    const SocketAddress address{ip, static_cast<std::uint16_t>(port)};
    if (const auto probe = net::listen_tcp_socket(address); !probe) return probe.error();
    if (const auto probe = net::bind_udp_socket(address); !probe) return probe.error();
  }
  return locks;
}

}  // namespace

Result<std::uint16_t> PortReservation::reserve_ports(const IpAddress& ip, std::size_t port_count) {
  const auto [range_start, range_end] = read_usable_port_range();
  const std::size_t block_count =
      (range_end - std::min(range_end, range_start + port_count)) / kBlockSize;
  const std::size_t first_block = std::random_device()();
  Error last_error{"net.ipv4.ip_local_port_range leaves too few ports"};
  for (std::size_t offset = 0; offset < block_count; ++offset) {
    const std::size_t first_port = range_start + (first_block + offset) % block_count * kBlockSize;
    Result<std::vector<net::FileDescriptor>> locks = lock_range(ip, first_port, port_count);
    if (locks) {
      std::ranges::move(*locks, std::back_inserter(block_locks_));
      return static_cast<std::uint16_t>(first_port);
    }
    last_error = locks.error();
  }
  return make_error("cannot find {} free ports in [{}, {}): {}", port_count, range_start, range_end,
                    last_error.message);
}

}  // namespace sigedge::cluster
