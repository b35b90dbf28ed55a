#include <thread>

#include "proxy/sockets/phone_socket.h"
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

TEST_F(WorkerOverloadTest, CongestedLinkReadsNoRecordForDiscoveryOnUdp) {
  worker_->set_capacity({.admission = 0});
  replace_phone("bob");
  Bytes discovery = seal_frame(KeepaliveFrame{});
  std::fill_n(&discovery[kDatagramFlowIdOffset + FlowId::kSize], Epoch::kSize, 0);
  worker_->handle_datagram(now_, kSecondPath, discovery);
  EXPECT_FALSE(is_reading_);
  worker_->handle_datagram(now_, {kSecondPath.address, Transport::kTcp}, discovery);
  EXPECT_TRUE(is_reading_);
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

class WorkerQueueTest : public WorkerTest {
 protected:
  WorkerQueueTest() {
    validate_first_path();
    worker_->finish_batch(now_, /*max_served_count=*/0);
  }

  void send_request(std::uint64_t number, MessagePriority priority = MessagePriority::kNewRequest) {
    send_from_phone(seal_frames(
        {FragmentFrame{.message_id = {1, number}, .count = 1, .content = to_byte_view("x")},
         GatewayNameFrame{.diversion_quorum = 1, .priority = priority}}));
  }

  void send_downlink(std::uint64_t number, MessagePriority priority) {
    Bytes frame;
    ByteWriter writer(frame);
    write_frame(writer,
                FragmentFrame{.message_id = {1, number}, .count = 1, .content = to_byte_view("x")});
    send_from_gateway(RelayedFrame{.endpoint = endpoint_, .frame = frame, .priority = priority});
  }

  // The socket then has a backlog of `delay`.
  void run_batches(Duration duration, Duration delay) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      advance_time(Worker::kTickInterval);
      worker_->finish_batch(now_, /*max_served_count=*/64, {.socket_delay = delay});
    }
    replies_.clear();
  }

  std::uint64_t count_downlink() { return worker_->get_statistics().downlink_fragment_count; }
};

TEST_F(WorkerQueueTest, AcknowledgementsAndEstablishedCallsOvertakeNewRequests) {
  send_request(1);
  send_downlink(1, MessagePriority::kNewCall);
  send_request(2, MessagePriority::kNormal);
  send_downlink(2, MessagePriority::kNormal);
  EXPECT_EQ(get_relayed_count(), 1);
  EXPECT_EQ(count_downlink(), 1);
  replies_.clear();
  send_downlink_ack();
  EXPECT_TRUE(replies_.at(0).get_frame<AckFrame>());
  worker_->finish_batch(now_, /*max_served_count=*/64);
  EXPECT_EQ(get_relayed_count(), 2);
  EXPECT_EQ(count_downlink(), 2);
}

TEST_F(WorkerQueueTest, CopyOfWaitingFragmentIsRelayedOnce) {
  send_request(1);
  send_request(1);
  worker_->finish_batch(now_, /*max_served_count=*/64);
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST_F(WorkerQueueTest, PauseDiscardsWaitingFragments) {
  send_request(1);
  send_downlink(1, MessagePriority::kNewRequest);
  now_ += 2 * timing::kPauseThreshold;
  worker_->handle_trunk_open(now_, kTestTrunkId);
  send_from_gateway(GatewayStatus{});
  worker_->finish_batch(now_, /*max_served_count=*/64);
  EXPECT_EQ(get_relayed_count() + count_downlink(), 0);
}

TEST_F(WorkerQueueTest, StandingDelayRefusesOnlyNewRequestsAndTellsThePhone) {
  run_batches(5s, /*delay=*/2s);
  EXPECT_TRUE(is_reported_busy_);
  EXPECT_EQ(worker_->get_request_filter().max_bucket, 0);
  send_request(7);
  EXPECT_EQ(replies_.at(0).get_frame<RefusalFrame>().value().message_number, 7);
  const OverloadFrame frame = replies_[0].get_frame<OverloadFrame>().value();
  EXPECT_TRUE(frame.is_busy);
  EXPECT_EQ(frame.level.get_fraction(WorkClass::kNewRequest), 0);
  send_request(8, MessagePriority::kNormal);
  EXPECT_EQ(get_relayed_count(), 1);

  run_batches(3s, /*delay=*/0s);
  EXPECT_EQ(worker_->get_request_filter(), RequestFilter{});
  send_downlink_ack();
  EXPECT_FALSE(replies_.at(0).get_frame<OverloadFrame>());
}

TEST_F(WorkerQueueTest, BacklogOfForgedDatagramsRefusesNothing) {
  Bytes forged = seal_frame();
  forged.back() ^= 1;
  for (int count = 0; count < 10; ++count) send_from_phone(forged);
  run_batches(5s, /*delay=*/2s);
  EXPECT_EQ(worker_->get_request_filter(), RequestFilter{});
  send_request(1);
  EXPECT_EQ(get_relayed_count(), 1);
}

TEST(SocketQueueLimitTest, AllowsBurstOfMessagesButNoStandingQueue) {
  for (const TrafficClass queue : {kOrdinary, kKeepalive}) {
    SocketQueueLimit limit(queue);
    MonotonicTime now{1h};
    // One unit is read per millisecond, so the result is a delay.
    const auto read_backlog = [&](Duration duration) {
      for (const MonotonicTime end = now + duration; now < end;)
        limit.record_read(now += 1ms, 1, true);
      return limit.get_max_size();
    };
    EXPECT_EQ(read_backlog(20ms), SIZE_MAX);
    EXPECT_EQ(read_backlog(81ms), queue == kOrdinary ? 1450 : 200);
    EXPECT_EQ(limit.predict_delay(300), 300ms);
    EXPECT_EQ(read_backlog(3s), queue == kOrdinary ? 50 : 200);
    limit.record_read(now, 1, /*has_backlog=*/false);
    EXPECT_EQ(limit.get_max_size(), SIZE_MAX);
  }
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

TEST_F(PhoneSocketTest, SlowWorkersKernelDropsWhatWouldWaitTooLong) {
  batch_delay_ = 60ms;
  send_datagrams(200, kKeepalive);
  ASSERT_TRUE(loop_.run_until([&] { return classes_.size() >= 128; }, 30s));
  send_datagrams(1200, kKeepalive);  // The buffer's original size holds them.
  batch_delay_ = 0s;
  ASSERT_TRUE(receive_all_datagrams());
  EXPECT_GT(socket_.read_drop_count(kKeepalive), 300);
}

TEST_F(PhoneSocketTest, KernelDropsExactlyTheMalformedTypesAndTheFilteredLabels) {
  const RequestFilter filter{.max_bucket = 3, .max_last_fragment_bucket = 20};
  socket_.set_request_filter(filter);
  std::size_t malformed_count = 2;
  std::size_t filtered_count = 0;
  phone_.send_datagram(address_, Bytes(kDatagramOverhead - 1, 0x10));
  phone_.send_datagram(address_, Bytes(100, 0x10));  // Its sequence number has over 32 bits.
  for (int type = 0; type <= UINT8_MAX; ++type) {
    Bytes datagram(100);
    datagram[0] = type;
    if (type >= kResumedTypeBit) std::fill(&datagram[29], &datagram[41], 1);
    const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
    const bool is_malformed = !header || header->direction != Direction::kUplink;
    const bool is_filtered = !filter.passes(datagram);
    malformed_count += is_malformed ? 1 : 0;
    filtered_count += is_filtered ? 1 : 0;
    sent_count_ += is_malformed || is_filtered ? 0 : 1;
    phone_.send_datagram(address_, datagram);
  }
  EXPECT_EQ(filtered_count, 2 * (28 + 11));
  EXPECT_TRUE(loop_.run_until(
      [&] {
        return socket_.read_malformed_count() == malformed_count &&
               socket_.read_drop_count(kOrdinary) == filtered_count &&
               classes_.size() == sent_count_;
      },
      30s));
}

TEST_F(PhoneSocketTest, KeepalivesOvertakeNewRoutes) {
  send_datagrams(200, kNewRoute);
  send_datagrams(400, kKeepalive);
  ASSERT_TRUE(receive_all_datagrams());
  EXPECT_LE(std::ranges::count(std::span(classes_).first(400), kNewRoute), 64);
}

}  // namespace
}  // namespace sigedge::proxy
