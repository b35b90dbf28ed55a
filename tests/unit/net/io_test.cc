#include <poll.h>
#include <sys/eventfd.h>
#include <sys/resource.h>

#include <csignal>

#include "net/loop_thread.h"
#include "net/signal_watcher.h"
#include "net/tcp.h"
#include "net/udp.h"
#include "support/result_matchers.h"

namespace sigedge::net {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kIoTimeout = 10s;

SocketAddress make_address(std::string_view ip, std::uint16_t port = 0) {
  return {*parse_ip_address(ip), port};
}

bool wait_until_readable(int descriptor, Duration timeout = kIoTimeout) {
  pollfd request{.fd = descriptor, .events = POLLIN};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
}

TEST(EventLoopTest, RunsTimersInDeadlineOrderUnlessCancelled) {
  EventLoop loop;
  std::vector<int> order;
  Timer last(loop, [&] { order.push_back(3); });
  Timer cancelled(loop, [&] { order.push_back(2); });
  Timer first(loop, [&] {
    order.push_back(1);
    cancelled.cancel();
  });
  const MonotonicTime now = read_monotonic_time();
  last.start_at(now + 20ms);
  cancelled.start_at(now + 1001us);
  first.start_at(now + 1ms);
  ASSERT_TRUE(loop.run_until([&] { return !last.is_armed(); }, kIoTimeout));
  EXPECT_THAT(order, ElementsAre(1, 3));
  EXPECT_GE(read_monotonic_time(), now + 20ms);
}

TEST(EventLoopTest, PeriodicTimerSkipsMissedExpirationsAndMayDestroyItself) {
  EventLoop loop;
  int expiration_count = 0;
  std::optional<Timer> timer;
  timer.emplace(loop, [&] {
    if (++expiration_count == 2) timer.reset();
  });
  timer->start_periodic(1ms);
  std::this_thread::sleep_for(10ms);
  loop.run_once(kIoTimeout);
  EXPECT_EQ(expiration_count, 1);
  ASSERT_TRUE(loop.run_until([&] { return !timer; }, kIoTimeout));
  EXPECT_FALSE(loop.run_until([&] { return expiration_count > 2; }, 10ms));
}

TEST(EventLoopTest, SelfReschedulingCallbacksDoNotBlockTheIteration) {
  EventLoop loop;
  int expiration_count = 0;
  Timer timer(loop, [&] {
    ++expiration_count;
    timer.start_at({});
  });
  DeferredTask task(loop, [&] { task.schedule(); });
  timer.start_at({});
  ASSERT_TRUE(wait_until_readable(loop.get_descriptor()));
  task.schedule();
  loop.run_once();
  EXPECT_EQ(expiration_count, 1);
}

TEST(EventLoopTest, DeferredTaskRunsOnceAndMakesTheDescriptorReadable) {
  EventLoop loop;
  int run_count = 0;
  DeferredTask task(loop, [&] { ++run_count; });
  task.schedule();
  task.schedule();
  EXPECT_TRUE(wait_until_readable(loop.get_descriptor(), 0ms));
  loop.run_once();
  EXPECT_EQ(run_count, 1);
  EXPECT_FALSE(wait_until_readable(loop.get_descriptor(), 0ms));
}

TEST(EventLoopTest, DestroyedWatcherReceivesNoEventFromTheSameIteration) {
  EventLoop loop;
  const std::array descriptors = {FileDescriptor(eventfd(1, 0)), FileDescriptor(eventfd(1, 0))};
  std::vector<std::unique_ptr<DescriptorWatcher>> watchers;
  watchers.reserve(descriptors.size());
  int event_count = 0;
  for (const FileDescriptor& descriptor : descriptors) {
    watchers.push_back(std::make_unique<DescriptorWatcher>(
        loop, descriptor.get(), IoEvents{.readable = true}, [&](IoEvents) {
          watchers.clear();
          ++event_count;
        }));
  }
  loop.run_once();
  EXPECT_EQ(event_count, 1);
}

TEST(EventLoopTest, BatchIntervalSpacesIterationsWithFrequentEvents) {
  EventLoop loop;
  loop.set_batch_interval(200ms);
  const FileDescriptor descriptor(eventfd(1, 0));
  int event_count = 0;
  const DescriptorWatcher watcher(loop, descriptor.get(), {.readable = true}, [&](IoEvents) {
    if (++event_count == 2) loop.stop();
  });
  const MonotonicTime start_time = read_monotonic_time();
  loop.run();
  // Only the second event is followed by a sleep.
  EXPECT_EQ((read_monotonic_time() - start_time) / 200ms, 1);
}

TEST(EventLoopTest, BatchIntervalDoesNotDelayBacklog) {
  EventLoop loop;
  loop.set_batch_interval(kIoTimeout);
  const FileDescriptor descriptor(eventfd(1, 0));
  int event_count = 0;
  DescriptorWatcher watcher(loop, descriptor.get(), {.readable = true}, [&](IoEvents) {
    watcher.report_backlog();
    if (++event_count == 2) loop.stop();
  });
  const MonotonicTime start_time = read_monotonic_time();
  loop.run();
  EXPECT_LT(read_monotonic_time() - start_time, kIoTimeout);
}

TEST(EventLoopTest, PolledLoopSignalsItsDescriptorOnlyBeforeItsThreadBlocks) {
  EventLoop loop;
  loop.set_polled(true);
  std::string order;
  Timer timer(loop, [&] { order += "timer "; });
  const MonotonicTime deadline = read_monotonic_time();
  loop.post([&] { timer.start_at(deadline); });
  EXPECT_FALSE(wait_until_readable(loop.get_descriptor(), 0ms));
  ASSERT_TRUE(loop.has_due_work(deadline - 1us));
  loop.run_polled(deadline - 1us, /*is_readable=*/false);
  EXPECT_FALSE(wait_until_readable(loop.get_descriptor(), 0ms));
  EXPECT_FALSE(loop.has_due_work(deadline - 1us));
  EXPECT_TRUE(loop.has_due_work(deadline));

  loop.post([&] { order += "task "; });
  loop.set_polled(false);
  ASSERT_TRUE(wait_until_readable(loop.get_descriptor(), 0ms));
  ASSERT_TRUE(loop.run_until([&] { return !timer.is_armed(); }, kIoTimeout));
  EXPECT_EQ(order, "task timer ");
}

TEST(EventLoopTest, DeliversSignal) {
  EventLoop loop;
  bool is_delivered = false;
  const SignalWatcher watcher(loop, SIGUSR1, [&] { is_delivered = true; });
  ASSERT_EQ(std::raise(SIGUSR1), 0);
  EXPECT_TRUE(loop.run_until([&] { return is_delivered; }, kIoTimeout));
}

TEST(LoopThreadTest, RunsPostedTasksInOrderBeforeStopping) {
  LoopThread thread("test");
  std::vector<int> values;
  thread.run_and_wait([&] { values.push_back(0); });
  for (int value = 1; value < 1000; ++value) {
    thread.get_loop().post([&, value] { values.push_back(value); });
  }
  thread.stop();
  EXPECT_EQ(values.size(), 1000);
  EXPECT_TRUE(std::is_sorted(values.begin(), values.end()));
}

TEST(SocketTest, ResolvesLiteralsAndNames) {
  EXPECT_THAT(*resolve_addresses("[::1]:80"), ElementsAre(make_address("::1", 80)));
  EXPECT_THAT(*resolve_addresses("localhost:80"), testing::Contains(make_address("127.0.0.1", 80)));
  for (const char* text : {"localhost", ":80", "localhost:65536", "localhost:-1", "::1:80"}) {
    EXPECT_THAT(resolve_addresses(text), FailsWith("expected HOST:PORT")) << text;
  }
  EXPECT_THAT(resolve_addresses("127.0.1:80"), FailsWith("4 octets"));
}

struct UdpAddresses {
  const char* bound_ip;
  const char* contacted_ip;
  const char* client_ip;
};

class UdpReplyTest : public testing::TestWithParam<UdpAddresses> {};

TEST_P(UdpReplyTest, RepliesFromTheContactedAddress) {
  const UdpSocket server = *UdpSocket::bind(make_address(GetParam().bound_ip));
  const UdpSocket client = *UdpSocket::bind(make_address(GetParam().client_ip));
  const auto contacted = make_address(GetParam().contacted_ip, server.get_local_address().port);
  UdpReceiver receiver(100);

  ASSERT_EQ(client.send_datagram(contacted, to_byte_view("request")), 0);
  ASSERT_TRUE(wait_until_readable(server.get_descriptor()));
  const ReceivedDatagram request = receiver.receive_batch(server).front();
  EXPECT_EQ(request.source, client.get_local_address());
  EXPECT_EQ(request.local_ip, contacted.ip);

  UdpSender sender(server);
  sender.queue_datagram(request.source, request.payload, request.local_ip);
  sender.flush();
  ASSERT_TRUE(wait_until_readable(client.get_descriptor()));
  const ReceivedDatagram reply = receiver.receive_batch(client).front();
  EXPECT_EQ(reply.source, contacted);
  EXPECT_EQ(to_string_view(reply.payload), "request");
}

TEST_P(UdpReplyTest, SegmentationOffloadKeepsDatagramBoundariesAndSourceAddress) {
  const SocketOptions options{.has_segmentation_offload = true};
  const UdpSocket server = *UdpSocket::bind(make_address(GetParam().bound_ip), options);
  const UdpSocket client = *UdpSocket::bind(make_address(GetParam().client_ip), options);
  const auto source = make_address(GetParam().contacted_ip, server.get_local_address().port);
  UdpSender sender(server);
  UdpReceiver receiver(kMaxUdpPayloadSize, 1);

  using Sizes = std::vector<std::size_t>;
  for (const auto& [sizes, expected_segment_counts] :
       {std::pair(Sizes{9, 9, 4, 4, 9, 0, 0, 1}, Sizes{3, 1, 1, 1, 1, 1}),
        std::pair(Sizes(65, 10), Sizes{64, 1}), std::pair(Sizes(60, 1200), Sizes{50, 10})}) {
    for (std::size_t index = 0; index < sizes.size(); ++index) {
      sender.queue_datagram(client.get_local_address(), Bytes(sizes[index], index), source.ip);
    }
    sender.flush();

    std::size_t index = 0;
    for (const std::size_t expected_segment_count : expected_segment_counts) {
      ASSERT_TRUE(wait_until_readable(client.get_descriptor()));
      const auto datagrams = receiver.receive_batch(client);
      ASSERT_EQ(datagrams.size(), expected_segment_count);
      for (const ReceivedDatagram& datagram : datagrams) {
        EXPECT_EQ(datagram.source, source);
        EXPECT_EQ(copy_bytes(datagram.payload), Bytes(sizes[index], index));
        ++index;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AddressFamilies, UdpReplyTest,
                         testing::Values(UdpAddresses{"127.0.0.1", "127.0.0.1", "127.0.0.1"},
                                         UdpAddresses{"0.0.0.0", "127.0.0.9", "127.0.0.1"},
                                         UdpAddresses{"::", "127.0.0.9", "127.0.0.1"},
                                         UdpAddresses{"::", "::1", "::1"}));

TEST(UdpTest, BatchContinuesAfterRejectedDatagramAndReportsTruncation) {
  const UdpSocket socket = *UdpSocket::bind(make_address("127.0.0.1"));
  UdpSender sender(socket, 3);
  sender.queue_datagram(socket.get_local_address(), to_byte_view("1234"));
  sender.queue_datagram(make_address("::1", socket.get_local_address().port), to_byte_view("x"));
  sender.queue_datagram(socket.get_local_address(), to_byte_view("12345"));
  EXPECT_EQ(sender.get_drop_count(), 1);

  UdpReceiver receiver(4, 1);
  for (const bool is_truncated : {false, true}) {
    ASSERT_TRUE(wait_until_readable(socket.get_descriptor()));
    EXPECT_EQ(receiver.receive_batch(socket).front().is_truncated, is_truncated);
  }
  EXPECT_TRUE(receiver.receive_batch(socket).empty());
}

TEST(UdpTest, SegmentationOffloadSeparatesDestinationsAndCountsEachRejectedDatagram) {
  const UdpSocket socket =
      *UdpSocket::bind(make_address("127.0.0.1"), {.has_segmentation_offload = true});
  const UdpSocket peer = *UdpSocket::bind(make_address("127.0.0.1"));
  UdpSender sender(socket);
  for (const SocketAddress& destination : {peer.get_local_address(), make_address("::1", 9)}) {
    sender.queue_datagram(destination, to_byte_view("12"));
    sender.queue_datagram(destination, to_byte_view("34"));
  }
  sender.flush();
  EXPECT_EQ(sender.get_drop_count(), 2);

  UdpReceiver receiver(100, 1);
  for (const std::string_view expected_payload : {"12", "34"}) {
    ASSERT_TRUE(wait_until_readable(peer.get_descriptor()));
    EXPECT_EQ(to_string_view(receiver.receive_batch(peer).front().payload), expected_payload);
  }
  EXPECT_TRUE(receiver.receive_batch(peer).empty());
}

class TcpTest : public testing::Test {
 protected:
  FileDescriptor accept_socket() {
    EXPECT_TRUE(loop_.run_until([&] { return static_cast<bool>(accepted_); }, kIoTimeout));
    return std::move(accepted_);
  }

  std::function<void(const Error&)> make_close_recorder() {
    return [this](const Error& reason) { close_reason_ = reason.message; };
  }

  std::string wait_for_close() {
    loop_.run_until([&] { return !close_reason_.empty(); }, kIoTimeout);
    return close_reason_;
  }

  EventLoop loop_;
  FileDescriptor accepted_;
  std::string close_reason_;
  std::unique_ptr<TcpListener> listener_ = *TcpListener::listen(
      loop_, make_address("127.0.0.1"),
      [this](FileDescriptor socket, const SocketAddress&) { accepted_ = std::move(socket); },
      {.receive_buffer_size = 65'536});
  SocketAddress address_ = listener_->get_local_address();
};

TEST_F(TcpTest, DeliversQueuedBytesInOrderBeforeClosing) {
  Bytes sent(3'000'000);
  for (std::size_t index = 0; index < sent.size(); ++index) sent[index] = index % 251;
  TcpStream client(loop_, address_, {});
  ASSERT_TRUE(client.write(sent));
  client.close_after_flush();
  EXPECT_FALSE(client.write(to_byte_view("late")));

  Bytes received;
  const auto consume_whole_blocks = [&](ByteView data) {
    const ByteView blocks = data.first(data.size() / 1000 * 1000);
    received.insert(received.end(), blocks.begin(), blocks.end());
    return blocks.size();
  };
  const TcpStream server(loop_, accept_socket(),
                         {.on_data = consume_whole_blocks, .on_close = make_close_recorder()});
  EXPECT_EQ(wait_for_close(), "connection closed by peer");
  EXPECT_TRUE(received == sent);
}

TEST_F(TcpTest, BoundsTheQueueAndCountsOnlyAcknowledgedBytesAfterReset) {
  TcpStream client(loop_, address_, {.on_close = make_close_recorder()},
                   {.max_queued_bytes = 1'000'000});
  EXPECT_TRUE(client.write(Bytes(1'000'000)));
  EXPECT_FALSE(client.write(Bytes(1)));
  FileDescriptor server = accept_socket();
  ASSERT_TRUE(
      loop_.run_until([&] { return client.get_queued_byte_count() < 1'000'000; }, kIoTimeout));
  ASSERT_TRUE(wait_until_readable(server.get()));
  server = {};
  EXPECT_THAT(wait_for_close(), HasSubstr("reset"));
  EXPECT_EQ(client.get_written_byte_count(), 1'000'000);
  EXPECT_GT(client.read_acknowledged_byte_count(), 0);
  EXPECT_LE(client.read_acknowledged_byte_count(), 2 * 65'536);
}

TEST_F(TcpTest, WritesButDoesNotReadWhileReadingIsPaused) {
  std::size_t client_byte_count = 0;
  std::size_t server_byte_count = 0;
  TcpStream client(loop_, address_,
                   {.on_data = [&](ByteView data) { return client_byte_count = data.size(); }});
  TcpStream server(loop_, accept_socket(),
                   {.on_data = [&](ByteView data) { return server_byte_count = data.size(); }});
  server.set_read_paused(true);
  client.write(Bytes(1));
  server.write(Bytes(1));
  EXPECT_TRUE(loop_.run_until([&] { return client_byte_count == 1; }, kIoTimeout));
  EXPECT_FALSE(loop_.run_until([&] { return server_byte_count == 1; }, 50ms));
  server.set_read_paused(false);
  EXPECT_TRUE(loop_.run_until([&] { return server_byte_count == 1; }, kIoTimeout));
}

TEST_F(TcpTest, FailsWhenUnconsumedInputExceedsTheLimit) {
  TcpStream client(loop_, address_, {});
  client.write(Bytes(101));
  const TcpStream server(loop_, accept_socket(),
                         {.on_data = [](ByteView) { return 0; }, .on_close = make_close_recorder()},
                         {.max_unconsumed_bytes = 100});
  EXPECT_EQ(wait_for_close(), "incomplete input has 101 bytes, expected at most 100");
}

TEST_F(TcpTest, ReportsRefusedConnectionFromTheLoop) {
  listener_.reset();
  const TcpStream client(loop_, address_, {.on_close = make_close_recorder()});
  EXPECT_EQ(close_reason_, "");
  EXPECT_THAT(wait_for_close(), HasSubstr("Connection refused"));
}

TEST_F(TcpTest, ListenerPausesWhileDescriptorsAreExhausted) {
  const FileDescriptor client = *connect_tcp_socket(address_);
  ASSERT_TRUE(wait_until_readable(loop_.get_descriptor()));
  rlimit original{};
  getrlimit(RLIMIT_NOFILE, &original);
  const rlimit exhausted{.rlim_cur = 3, .rlim_max = original.rlim_max};
  setrlimit(RLIMIT_NOFILE, &exhausted);
  int iteration_count = 0;
  const bool is_spinning = loop_.run_until([&] { return ++iteration_count > 20; }, 100ms);
  setrlimit(RLIMIT_NOFILE, &original);
  EXPECT_FALSE(is_spinning);
  EXPECT_FALSE(accepted_);
  EXPECT_TRUE(accept_socket());
}

}  // namespace
}  // namespace sigedge::net
