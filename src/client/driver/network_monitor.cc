#include "client/driver/network_monitor.h"

#include <linux/rtnetlink.h>
#include <sys/timerfd.h>

#include <limits>

#include "net/socket.h"

namespace sigedge::client {
namespace {

// One reconfiguration is a burst of notifications.
constexpr Duration kRouteSettlingTime = 50ms;
constexpr int kMaxNotificationsPerIteration = 256;

net::FileDescriptor open_route_socket() {
  net::FileDescriptor socket(
      ::socket(AF_NETLINK, SOCK_RAW | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_ROUTE));
  const sockaddr_nl address{
      .nl_family = AF_NETLINK,
      .nl_groups = RTMGRP_IPV4_IFADDR | RTMGRP_IPV4_ROUTE | RTMGRP_IPV6_IFADDR | RTMGRP_IPV6_ROUTE};
  if (bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0)
    return {};
  return socket;
}

// Connecting a UDP socket selects a route, and sends nothing.
std::optional<IpAddress> find_source_ip(const SocketAddress& destination) {
  const int family = net::get_address_family(destination.ip);
  const net::FileDescriptor socket(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const net::SystemAddress address = net::to_system_address(destination, family);
  if (connect(socket.get(), &address.generic, sizeof address) != 0) return std::nullopt;
  return net::get_local_address(socket).ip;
}

}  // namespace

NetworkMonitor::NetworkMonitor(net::EventLoop& loop, Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      comparison_timer_(loop, [this] { compare_source_address(); }),
      route_socket_(open_route_socket()),
      clock_timer_(timerfd_create(CLOCK_REALTIME, TFD_NONBLOCK | TFD_CLOEXEC)) {
  const net::IoEvents interest{.readable = true};
  if (route_socket_) {
    route_watcher_.emplace(loop, route_socket_.get(), interest, [this](net::IoEvents) {
      discard_route_notifications();
      if (!comparison_timer_.is_armed()) comparison_timer_.start_after(kRouteSettlingTime);
    });
  }
  if (clock_timer_) {
    arm_clock_timer();
    clock_watcher_.emplace(loop, clock_timer_.get(), interest, [this](net::IoEvents) {
      arm_clock_timer();
      callbacks_.on_resume();
    });
  }
}

void NetworkMonitor::set_destination(const SocketAddress& destination) {
  if (std::exchange(destination_, destination) != destination)
    source_ip_ = find_source_ip(destination);
}

void NetworkMonitor::discard_route_notifications() {
  for (int count = 0; count < kMaxNotificationsPerIteration; ++count) {
    if (recv(route_socket_.get(), nullptr, 0, 0) < 0) return;
  }
}

void NetworkMonitor::compare_source_address() {
  const std::optional<IpAddress> source_ip = find_source_ip(destination_);
  // Without a route, any change may have brought a network of the other IP version.
  if (std::exchange(source_ip_, source_ip) != source_ip || !source_ip)
    callbacks_.on_source_change();
}

// The timer never expires. The kernel cancels it when the wall clock jumps, as it does at a resume.
void NetworkMonitor::arm_clock_timer() const {
  const itimerspec setting{.it_value = {.tv_sec = std::numeric_limits<time_t>::max()}};
  timerfd_settime(clock_timer_.get(), TFD_TIMER_ABSTIME | TFD_TIMER_CANCEL_ON_SET, &setting,
                  nullptr);
}

}  // namespace sigedge::client
