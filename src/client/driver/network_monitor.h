#pragma once

#include <optional>

#include "base/socket_address.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"

namespace sigedge::client {

// Reports the local events after which the proxies may be unable to reach this phone. The rules in
// net/event_loop.h apply.
class NetworkMonitor {
 public:
  struct Callbacks {
    net::Task on_source_change;  // The kernel selects another source address, or none.
    net::Task on_resume;         // Also invoked when the wall clock is set.
  };

  // A sandbox may forbid netlink sockets. The application then reports network changes itself.
  NetworkMonitor(net::EventLoop& loop, Callbacks callbacks);

  // Watches the source address for `destination`, so that other interfaces' changes cost nothing.
  void set_destination(const SocketAddress& destination);

 private:
  void discard_route_notifications();
  void compare_source_address();
  void arm_clock_timer() const;

  Callbacks callbacks_;
  SocketAddress destination_;
  std::optional<IpAddress> source_ip_;
  net::Timer comparison_timer_;
  net::FileDescriptor route_socket_;
  net::FileDescriptor clock_timer_;
  std::optional<net::DescriptorWatcher> route_watcher_;
  std::optional<net::DescriptorWatcher> clock_watcher_;
};

}  // namespace sigedge::client
