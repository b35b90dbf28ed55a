#include "net/signal_watcher.h"

#include <sys/eventfd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <csignal>
#include <system_error>

#include "base/check.h"

namespace sigedge::net {
namespace {

// One eventfd per signal, or 0. They are never closed, because a handler may still be running on
// another thread when its watcher is destroyed.
std::array<std::atomic<int>, NSIG> signal_descriptors;

int get_signal_descriptor(int signal_number) {
  std::atomic<int>& descriptor = signal_descriptors[signal_number];
  if (descriptor != 0) return descriptor;
  const int created = eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC);
  if (created < 0) throw std::system_error(errno, std::generic_category(), "cannot watch a signal");
  descriptor = created;
  return descriptor;
}

void forward_signal(int signal_number) {
  const int saved_errno = errno;
  eventfd_write(signal_descriptors[signal_number], 1);
  errno = saved_errno;
}

}  // namespace

SignalWatcher::SignalWatcher(EventLoop& loop, int signal_number, Task callback)
    : signal_number_(signal_number),
      watcher_(loop, get_signal_descriptor(signal_number), {.readable = true},
               [signal_number, callback = std::move(callback)](IoEvents) {
                 eventfd_t signal_count = 0;
                 eventfd_read(signal_descriptors[signal_number], &signal_count);
                 callback();
               }) {
  SIGEDGE_CHECK(std::signal(signal_number, forward_signal) != SIG_ERR);
}

SignalWatcher::~SignalWatcher() { SIGEDGE_CHECK(std::signal(signal_number_, SIG_DFL) != SIG_ERR); }

}  // namespace sigedge::net
