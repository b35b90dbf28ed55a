#include "load/network/region_delay.h"

#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include "net/clock.h"
#include "net/socket.h"

namespace sigedge::load {

Result<std::unique_ptr<RegionDelay>> RegionDelay::start(Duration delay) {
  net::FileDescriptor device(open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC));
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI;
  kInterfaceName.copy(request.ifr_name, IFNAMSIZ - 1);
  if (!device || ioctl(device.get(), TUNSETIFF, &request) != 0) {
    return make_error(
        "cannot create the interface that delays packets between regions, with "
        "/dev/net/tun: {}",
        net::describe_errno(errno));
  }
  return std::unique_ptr<RegionDelay>(new RegionDelay(std::move(device), delay));
}

RegionDelay::RegionDelay(net::FileDescriptor device, Duration delay)
    : device_(std::move(device)), delay_(delay) {
  loop_thread_.run_and_wait([this] {
    net::EventLoop& loop = loop_thread_.get_loop();
    release_timer_.emplace(loop, [this] { release_packets(); });
    watcher_.emplace(loop, device_.get(), net::IoEvents{.readable = true},
                     [this](net::IoEvents) { read_packets(); });
  });
}

void RegionDelay::read_packets() {
  constexpr int kMaxPacketsPerWakeup = 256;
  ByteArray<2048> buffer;  // The MTU is 1500.
  for (int count = 0; count < kMaxPacketsPerWakeup; ++count) {
    const ssize_t size = read(device_.get(), buffer.data(), buffer.size());
    if (size <= 0) break;
    packets_.emplace_back(net::read_monotonic_time() + delay_,
                          copy_bytes(ByteView(buffer).first(size)));
  }
  release_packets();
}

void RegionDelay::release_packets() {
  const MonotonicTime now = net::read_monotonic_time();
  for (; !packets_.empty() && packets_.front().first <= now; packets_.pop_front()) {
    const Bytes& packet = packets_.front().second;
    // A packet that the kernel refuses is lost, as on any link.
    std::ignore = write(device_.get(), packet.data(), packet.size());
  }
  if (!packets_.empty()) release_timer_->start_at(packets_.front().first);
}

}  // namespace sigedge::load
