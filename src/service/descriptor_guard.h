// What every role does when it runs out of file descriptors (net/descriptor_reserve.h).
#pragma once

#include "net/tcp.h"

namespace sigedge::service {

// Returns a callback that logs and closes a connection whose descriptor is in the reserve, and
// passes any other to `on_accept`.
net::TcpListener::AcceptCallback guard_descriptor_reserve(
    net::TcpListener::AcceptCallback on_accept);

// Logs an error every second while the process has no free descriptor outside the reserve.
class DescriptorMonitor {
 public:
  explicit DescriptorMonitor(net::EventLoop& loop);

 private:
  net::Timer timer_;
};

}  // namespace sigedge::service
