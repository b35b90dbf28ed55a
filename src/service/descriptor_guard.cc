#include "service/descriptor_guard.h"

#include "net/descriptor_reserve.h"
#include "service/log.h"

namespace sigedge::service {
namespace {

void log_descriptor_exhaustion() {
  if (const Result<> result = net::check_free_descriptors(); !result) {
    log_error("out of file descriptors", {{"error", result.error()}});
  }
}

}  // namespace

net::TcpListener::AcceptCallback guard_descriptor_reserve(
    net::TcpListener::AcceptCallback on_accept) {
  return [on_accept = std::move(on_accept)](net::FileDescriptor socket, const SocketAddress& peer) {
    if (const Result<> result = net::check_descriptor_reserve(socket); !result) {
      return log_warning("refusing a connection", {{"peer", peer}, {"error", result.error()}});
    }
    on_accept(std::move(socket), peer);
  };
}

DescriptorMonitor::DescriptorMonitor(net::EventLoop& loop)
    : timer_(loop, log_descriptor_exhaustion) {
  timer_.start_periodic(1s);
}

}  // namespace sigedge::service
