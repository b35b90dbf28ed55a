#include <thread>

#include "proxy/phone_socket.h"
#include "unit/proxy/worker_fixture.h"

namespace sigedge::proxy {
namespace {

using enum TrafficClass;

class OverloadMonitorTest : public testing::Test {
 protected:
  // Returns the level after a tick at whose end `queue` has had a backlog for `delay`.
  ShedLevel run_tick(TrafficClass queue, Duration delay, bool has_dropped = false) {
    now_ += std::max(Worker::kTickInterval, delay);
    monitor_.set_backlog(now_ - delay, queue, delay > 0s);
    monitor_.set_backlog(now_, queue, false);
    if (has_dropped) monitor_.record_drop(queue);
    monitor_.update_level(now_, /*load_count=*/0);
    return monitor_.get_level();
  }

  MonotonicTime now_{1h};
  OverloadMonitor monitor_;
};

TEST_F(OverloadMonitorTest, ShedsInFixedOrderAndRecovers) {
  EXPECT_EQ(run_tick(kKeepalive, 2ms), ShedLevel::kNothing);
  EXPECT_EQ(run_tick(kKeepalive, 25ms), ShedLevel::kNotices);
  EXPECT_EQ(run_tick(kKeepalive, 2ms), ShedLevel::kNothing);
  EXPECT_EQ(run_tick(kPathCheck, 100ms), ShedLevel::kHandshakes);
  EXPECT_EQ(run_tick(kKeepalive, 1min, /*has_dropped=*/true), ShedLevel::kKeepalives);
  EXPECT_EQ(run_tick(kOrdinary, 100ms), ShedLevel::kSecondCopies);
  for (int count = 0; count < 9; ++count) {
    EXPECT_EQ(run_tick(kOrdinary, 0s), ShedLevel::kSecondCopies);
  }
  EXPECT_EQ(run_tick(kOrdinary, 0s), ShedLevel::kNothing);
}

TEST_F(OverloadMonitorTest, IgnoresDropsWithoutBacklog) {
  EXPECT_EQ(run_tick(kOrdinary, 0s, /*has_dropped=*/true), ShedLevel::kNothing);
  EXPECT_EQ(run_tick(kOrdinary, 1ms, /*has_dropped=*/true), ShedLevel::kSecondCopies);
}

TEST_F(OverloadMonitorTest, WaitingLoadsShedNoSecondCopies) {
  monitor_.update_level(now_, /*load_count=*/10'000);
  EXPECT_EQ(monitor_.get_level(), ShedLevel::kNotices);
  monitor_.update_level(now_, /*load_count=*/100'000);
  EXPECT_EQ(monitor_.get_level(), ShedLevel::kKeepalives);
}

TEST_F(OverloadMonitorTest, AdmitsNewRoutesUnlessOtherWorkIsWaiting) {
  monitor_.set_backlog(now_, kNewRoute, true);
  monitor_.update_level(now_, /*load_count=*/50'000);
  EXPECT_TRUE(monitor_.admits_new_routes());
  monitor_.update_level(now_, /*load_count=*/100'000);
  EXPECT_FALSE(monitor_.admits_new_routes());
  monitor_.update_level(now_, /*load_count=*/0);
  monitor_.set_backlog(now_, kKeepalive, true);
  EXPECT_FALSE(monitor_.admits_new_routes());
}

class WorkerOverloadTest : public WorkerTest {
 protected:
  WorkerOverloadTest() { validate_first_path(); }

  void overflow_queue(TrafficClass queue, Duration duration) {
    worker_->set_backlog(now_, queue, true);
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      worker_->record_drop(queue);
      advance_time(Worker::kTickInterval);
    }
    worker_->set_backlog(now_, queue, false);
  }
  void reject_stream(const SocketAddress& peer) override { rejected_streams_.push_back(peer); }

  std::vector<SocketAddress> rejected_streams_;
};

TEST_F(WorkerOverloadTest, DroppedKeepalivesCostNeitherFlowNorSecondCopies) {
  overflow_queue(kKeepalive, 5min);
  for (int count = 0; count < 34; ++count) send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 34);
  send_from_phone(seal_frame(KeepaliveFrame{}));
  EXPECT_EQ(replies_.size(), 1);
  advance_time(3min);
  EXPECT_EQ(worker_->get_statistics().flow_count, 0);
}

TEST_F(WorkerOverloadTest, CongestedLinkCostsNoFlowAndMovesNoneToTcp) {
  const PhonePath tcp_path{kSecondPath.address, Transport::kTcp};
  send_from_gateway(ProxyReport{.is_live = true});
  for (int count = 0; count < 200; ++count) {
    for (int tick = 0; tick < 20; ++tick) worker_->handle_tick(now_ += Worker::kTickInterval);
    send_from_gateway(GatewayStatus{});
  }
  EXPECT_EQ(worker_->get_statistics().flow_count, 1);
  send_from_phone(seal_frame(KeepaliveFrame{}), tcp_path);
  ASSERT_EQ(replies_.size(), 1);
  EXPECT_TRUE(replies_[0].get_frame<OverloadFrame>());
  EXPECT_FALSE(replies_[0].get_frame<PathChallengeFrame>());
  EXPECT_THAT(rejected_streams_, testing::ElementsAre(tcp_path.address));
  advance_time(10s);
  send_from_phone(seal_frame(KeepaliveFrame{}), tcp_path);
  EXPECT_EQ(replies_.at(1).path, tcp_path);
  EXPECT_TRUE(replies_.at(1).get_frame<PathChallengeFrame>());
}

TEST_F(WorkerOverloadTest, SilenceOfAllPhonesExtendsIdleTimeout) {
  start_worker({.keepalive = {.interval = 1s}});
  for (int count = 0; count < 500; ++count) {
    replace_phone(std::to_string(count));
    validate_first_path();
  }
  advance_time(2min);
  EXPECT_EQ(worker_->get_statistics().flow_count, 500);
  advance_time(20s);
  EXPECT_EQ(worker_->get_statistics().flow_count, 0);
}

TEST_F(WorkerOverloadTest, DelayedMessagesStopSecondCopiesFromGateways) {
  overflow_queue(kKeepalive, 1s);
  EXPECT_FALSE(is_reported_busy_);
  overflow_queue(kOrdinary, 1s);
  EXPECT_TRUE(is_reported_busy_);
  for (int count = 0; count < 34; ++count) send_from_phone(seal_frame());
  EXPECT_EQ(get_relayed_count(), 34);
  EXPECT_TRUE(replies_.empty());
}

class PhoneSocketTest : public testing::Test {
 protected:
  void send_datagrams(std::size_t count, TrafficClass traffic_class) {
    DatagramBuffer buffer;
    const ByteView datagram = DatagramSealer(Direction::kUplink, 1)
                                  .seal_datagram({}, {}, {}, Bytes(20), buffer, traffic_class);
    for (sent_count_ += count; count != 0; --count) phone_.send_datagram(address_, datagram);
  }

  bool receive_all_datagrams() {
    return loop_.run_until(
        [&] {
          return !has_backlog_ && classes_.size() + socket_.read_drop_count(kKeepalive) +
                                          socket_.read_drop_count(kPathCheck) +
                                          socket_.read_drop_count(kNewRoute) ==
                                      sent_count_;
        },
        30s);
  }

  PhoneSocketCallbacks make_callbacks() {
    return {[this](std::span<const ByteView>) { std::this_thread::sleep_for(batch_delay_); },
            [this](MonotonicTime, const PhonePath&, ByteView bytes) {
              classes_.push_back(get_traffic_class(bytes));
            },
            [this](MonotonicTime, TrafficClass, bool has_backlog) { has_backlog_ = has_backlog; },
            [] { return false; }};
  }

  const SocketAddress loopback_{IpAddress::from_ipv4({127, 0, 0, 1})};
  const net::UdpSocket phone_ = *net::UdpSocket::bind(loopback_);
  const SocketAddress address_ = net::UdpSocket::bind(loopback_)->get_local_address();
  net::EventLoop loop_;
  PhoneSocket socket_{
      loop_, std::move(bind_worker_sockets(address_, 1, {.receive_buffer_size = 1 << 20})->front()),
      make_callbacks()};
  Duration batch_delay_{};
  std::size_t sent_count_ = 0;
  std::vector<TrafficClass> classes_;
  bool has_backlog_ = false;
};

TEST_F(PhoneSocketTest, MessageOvertakesWaitingControlDatagrams) {
  for (const TrafficClass queue : {kKeepalive, kPathCheck, kNewRoute}) {
    const auto first_index = std::ssize(classes_);
    send_datagrams(384, queue);
    send_datagrams(1, kOrdinary);
    ASSERT_TRUE(receive_all_datagrams());
    const auto first = classes_.begin() + first_index;
    EXPECT_LE(std::find(first, classes_.end(), kOrdinary) - first, 64) << static_cast<int>(queue);
  }
}

TEST_F(PhoneSocketTest, KeepalivesOvertakeNewRoutes) {
  send_datagrams(200, kNewRoute);
  send_datagrams(400, kKeepalive);
  ASSERT_TRUE(receive_all_datagrams());
  EXPECT_LE(std::ranges::count(std::span(classes_).first(400), kNewRoute), 64);
}

}  // namespace
}  // namespace sigedge::proxy
