#include "proxy/keepalive_size.h"
#include "proxy/phone_socket.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using WorkerOverloadTest = WorkerTest;

TEST_F(WorkerOverloadTest, ShedsInFixedOrderAndRecovers) {
  using enum ShedLevel;
  std::vector<ShedLevel> levels{kNothing};
  for (const bool has_backlog : {true, false}) {
    worker_->set_datagram_backlog(has_backlog);
    for (int count = 0; count < 60; ++count) {
      advance_time(50ms);
      const ShedLevel level = worker_->get_statistics().shed_level;
      if (level != levels.back()) levels.push_back(level);
    }
  }
  EXPECT_THAT(levels, testing::ElementsAre(kNothing, kHandshakes, kSecondCopies, kRouteRepair,
                                           kKeepaliveReplies, kRouteRepair, kSecondCopies,
                                           kHandshakes, kNothing));
}

TEST_F(WorkerOverloadTest, ShedsNothingWhileItCatchesUpBetweenTicks) {
  for (int count = 0; count < 100; ++count) {
    worker_->set_datagram_backlog(false);
    worker_->set_datagram_backlog(true);
    advance_time(50ms);
  }
  EXPECT_EQ(worker_->get_statistics().shed_level, ShedLevel::kNothing);
}

TEST_F(WorkerOverloadTest, TellsPhoneToWaitAndKeepsFlowWhoseKeepalivesAreDropped) {
  validate_first_path();
  worker_->set_datagram_backlog(true);
  advance_time(5min);
  for (int count = 0; count < 34; ++count) send_from_phone(seal_frame());
  send_from_phone(seal_frame(KeepaliveFrame{}));
  EXPECT_EQ(get_relayed_count(), 34);
  ASSERT_EQ(replies_.size(), 3);
  EXPECT_EQ(replies_[0].get_frame<BusyFrame>().value().duration, 2s);
  EXPECT_GT(replies_[2].get_frame<BusyFrame>().value().duration, 60s);

  worker_->set_datagram_backlog(false);
  advance_time(3s);
  send_from_phone(seal_frame(KeepaliveFrame{}));
  EXPECT_FALSE(replies_.back().get_frame<BusyFrame>());
  advance_time(3min);
  EXPECT_EQ(worker_->get_statistics().flow_count, 0);
}

TEST(PhoneSocketTest, MessageOvertakesWaitingKeepalives) {
  constexpr std::size_t kKeepaliveCount = 384;
  const SocketAddress loopback{IpAddress::from_ipv4({127, 0, 0, 1})};
  const auto phone = net::UdpSocket::bind(loopback);
  const SocketAddress address = net::UdpSocket::bind(loopback)->get_local_address();
  auto sockets = *bind_worker_sockets(address, 1, {.receive_buffer_size = 1 << 20});
  net::EventLoop loop;
  std::vector<bool> backlogs;
  std::vector<std::size_t> sizes;
  PhoneSocket socket(
      loop, {std::move(sockets[0]), std::move(sockets[1])},
      [&](std::span<const ByteView>, bool has_backlog) { backlogs.push_back(has_backlog); },
      [&](MonotonicTime, const PhonePath&, ByteView datagram) {
        sizes.push_back(datagram.size());
      });

  for (std::size_t count = 0; count < kKeepaliveCount; ++count) {
    phone->send_datagram(address, Bytes(kMaxKeepaliveSize));
  }
  phone->send_datagram(address, Bytes(kMaxKeepaliveSize + 1));
  ASSERT_TRUE(loop.run_until(
      [&] {
        return sizes.size() + socket.read_keepalive_drop_count() > kKeepaliveCount &&
               !backlogs.back();
      },
      30s));
  EXPECT_LE(std::ranges::find(sizes, kMaxKeepaliveSize + 1) - sizes.begin(), 128);
  EXPECT_THAT(backlogs, testing::Contains(true));
}

}  // namespace
}  // namespace sigedge::proxy
