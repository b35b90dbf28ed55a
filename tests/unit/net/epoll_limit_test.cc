#include <gtest/gtest.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <system_error>

#include "net/event_loop.h"
#include "net/file_descriptor.h"

namespace {

std::atomic<bool> are_watches_exhausted = false;

}  // namespace

// Replaces the C library's function, because fs.epoll.max_user_watches is global to the machine.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int epoll_ctl(int epoll, int operation, int descriptor, epoll_event* event) noexcept {
  if (are_watches_exhausted && operation == EPOLL_CTL_ADD) {
    errno = ENOSPC;
    return -1;
  }
  return static_cast<int>(syscall(SYS_epoll_ctl, epoll, operation, descriptor, event));
}

namespace sigedge::net {
namespace {

class EpollLimitTest : public testing::Test {
 protected:
  void SetUp() override { are_watches_exhausted = true; }
  void TearDown() override { are_watches_exhausted = false; }

  EventLoop loop;
};

TEST_F(EpollLimitTest, DescriptorIsServedDuringAndAfterExhaustion) {
  const FileDescriptor event(eventfd(0, EFD_NONBLOCK));
  eventfd_t received_value = 0;
  const DescriptorWatcher watcher(loop, event.get(), {.readable = true}, [&](IoEvents) {
    EXPECT_EQ(eventfd_read(event.get(), &received_value), 0);
  });
  loop.run_once(10s);
  eventfd_write(event.get(), 1);
  EXPECT_TRUE(loop.run_until([&] { return received_value == 1; }, 10s));

  are_watches_exhausted = false;
  loop.run_once(10s);
  eventfd_write(event.get(), 2);
  loop.run_once();
  EXPECT_EQ(received_value, 2);
}

TEST_F(EpollLimitTest, NewLoopThrows) { EXPECT_THROW(EventLoop(), std::system_error); }

}  // namespace
}  // namespace sigedge::net
