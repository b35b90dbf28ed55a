#pragma once

#include <deque>
#include <optional>

#include "base/bytes.h"
#include "base/result.h"
#include "net/event_loop.h"
#include "net/file_descriptor.h"
#include "net/loop_thread.h"

namespace sigedge::load {

// A TUN interface that holds each packet that is routed into it for a constant time, and then hands
// it back to the kernel. It replaces netem, which many kernels lack.
class RegionDelay {
 public:
  static constexpr std::string_view kInterfaceName = "regions";

  // Creates the interface in the caller's network namespace, and leaves it down.
  static Result<std::unique_ptr<RegionDelay>> start(Duration delay);
  ~RegionDelay() { loop_thread_.stop(); }

 private:
  RegionDelay(net::FileDescriptor device, Duration delay);

  void read_packets();
  void release_packets();

  net::FileDescriptor device_;
  Duration delay_;
  std::deque<std::pair<MonotonicTime, Bytes>> packets_;  // With their release time.
  net::LoopThread loop_thread_{"load-regions"};
  std::optional<net::DescriptorWatcher> watcher_;
  std::optional<net::Timer> release_timer_;
};

}  // namespace sigedge::load
