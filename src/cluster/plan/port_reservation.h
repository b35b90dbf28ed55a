#pragma once

#include <vector>

#include "base/socket_address.h"
#include "net/file_descriptor.h"

namespace sigedge::cluster {

// Keeps other PortReservation objects on this machine off the ports that it has returned.
class PortReservation {
 public:
  // Returns the first of `port_count` consecutive ports that are free on `ip` for TCP and UDP.
  Result<std::uint16_t> reserve_ports(const IpAddress& ip, std::size_t port_count);

 private:
  std::vector<net::FileDescriptor> block_locks_;
};

}  // namespace sigedge::cluster
