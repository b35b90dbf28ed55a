// A Relay, an OverloadMonitor and UplinkSchedulers in a burst, in virtual time. The fixture models
// the worker's event loop and CPU time, the trunks' sockets and the queue of the core's requests.
// The phones retransmit with the real MessageSender.

#include <gtest/gtest.h>

#include <deque>

#include "crypto/system_random.h"
#include "gateway/overload_monitor.h"
#include "gateway/relay.h"
#include "protocol/limits.h"
#include "proxy/uplink_scheduler.h"

namespace sigedge::gateway {
namespace {

constexpr ProxyId kProxyId{1};
constexpr std::size_t kTrunkCount = 4;
constexpr std::size_t kPhoneCount = 10'000;
constexpr std::size_t kMessageSize = 800;
constexpr std::size_t kReadSize = std::size_t{128} << 10;
constexpr Duration kRtt = 50ms;

// A message in either direction is one SIP message and two trunk messages.
constexpr Duration kSipCpuTime = 14us;
constexpr Duration kTrunkCpuTime = 3us;
constexpr double kCapacityPerSecond = 1.0s / (kSipCpuTime + 2 * kTrunkCpuTime);

class GatewayOverloadTest : public testing::Test, public RelayOutput {
 protected:
  // In units of kCapacityPerSecond.
  struct Rates {
    double uplink = 0;
    double downlink = 0;
  };
  // The proxy's end.
  struct Trunk final : TrunkOutput {
    bool send_trunk_message(TrunkId /*trunk_id*/, ByteView message) override {
      if (queued_bytes + message.size() > kMaxTrunkQueueSize) return false;
      queued_bytes += message.size();
      queue.push_back(copy_bytes(message));
      return true;
    }
    void close_trunk(TrunkId /*trunk_id*/) override {}
    [[nodiscard]] std::size_t get_queued_byte_count(TrunkId /*trunk_id*/) const override {
      return queued_bytes;
    }

    std::deque<Bytes> queue;
    std::size_t queued_bytes = 0;
    MonotonicTime last_status_at;
    TrunkWriter writer{*this, 0};
    proxy::UplinkScheduler scheduler{[](const proxy::FragmentOutcome&) {}};
    std::vector<DelayProbe> probe_replies;
  };
  struct DownlinkFrame {
    MonotonicTime arrives_at;
    EndpointId endpoint;
    MessageId message_id;
    bool is_fragment;
  };
  struct PhoneLink final : SenderLink {
    explicit PhoneLink(GatewayOverloadTest& fixture) : test(fixture) { rtt.add_sample(kRtt); }
    PeerRoutes get_routes(MonotonicTime now, const EndpointId&) override {
      return {{kProxyId}, rtt, ClusterTime(now.time_since_epoch())};
    }
    void send_frame(const EndpointId& endpoint, ProxyId, const Frame& frame) override {
      ByteArray<kMaxPlaintextSize> buffer;
      ByteWriter writer(buffer);
      write_frame(writer, frame);
      Trunk& trunk = test.trunks_[select_worker(get_shard(endpoint), kTrunkCount)];
      const RelayedFrame relayed{endpoint, to_string_view(endpoint.bytes), writer.get_written()};
      if (const auto* fragment = std::get_if<FragmentFrame>(&frame)) {
        trunk.scheduler.submit_fragment(test.now_, trunk.writer, {}, relayed, *fragment,
                                        MessagePriority::kNewRequest);
      } else {
        trunk.writer.send_message(relayed, hash_identity(relayed.identity));
      }
    }
    void handle_route_timeout(MonotonicTime, const EndpointId&, ProxyId) override {}
    void handle_routes_exhausted(MonotonicTime, const EndpointId&) override {}
    void complete_send(const EndpointId&, std::uint64_t, SendOutcome outcome, Bytes) override {
      test.complete_send(0, outcome, {});
    }

    GatewayOverloadTest& test;
    RttEstimator rtt;
  };

  GatewayOverloadTest() {
    for (TrunkId id = 0; id < kTrunkCount; ++id) relay_.handle_trunk_open(now_, id);
    for (std::size_t index = 0; index < kPhoneCount; ++index) {
      endpoints_.push_back(make_endpoint_id(std::to_string(index), {}));
    }
  }

  // Returns the goodput.
  Rates offer_load(Rates offered, Duration duration) {
    delivered_counts_ = {};
    const MonotonicTime start = now_;
    for (std::size_t uplink_count = 0, downlink_count = 0; now_ < start + duration;) {
      const double capacity = kCapacityPerSecond * ((now_ - start) / 1.0s);
      for (; uplink_count < offered.uplink * capacity; ++uplink_count) {
        EXPECT_TRUE(phones_.send_message(now_, select_endpoint(), Bytes(kMessageSize)));
      }
      for (; downlink_count < offered.downlink * capacity; ++downlink_count) ++core_backlog_;
      run_phones_and_proxy();
      run_worker_iteration();
    }
    const double capacity = kCapacityPerSecond * ((now_ - start) / 1.0s);
    return {delivered_counts_.uplink / capacity, delivered_counts_.downlink / capacity};
  }

  const EndpointId& select_endpoint() { return endpoints_[selection_count_++ % kPhoneCount]; }

  void run_phones_and_proxy() {
    if (now_ >= next_heartbeat_at_) {
      next_heartbeat_at_ = now_ + kTrunkHeartbeatInterval;
      for (std::uint16_t index = 0; index < kTrunkCount; ++index) {
        trunks_[index].writer.send_message(
            ProxyStatus{kProxyId, index, kTrunkCount, ClusterTime(now_.time_since_epoch())});
      }
    }
    for (Trunk& trunk : trunks_) {
      for (const DelayProbe& reply : std::exchange(trunk.probe_replies, {})) {
        trunk.scheduler.handle_probe_reply(now_, trunk.writer, reply);
      }
    }
    for (; !in_transit_.empty() && in_transit_.front().arrives_at <= now_;
         in_transit_.pop_front()) {
      const DownlinkFrame& frame = in_transit_.front();
      if (frame.is_fragment) {
        phone_link_.send_frame(frame.endpoint, kProxyId, AckFrame{frame.message_id});
      } else {
        phones_.handle_ack(now_, frame.endpoint, kProxyId, {frame.message_id});
      }
    }
    phones_.handle_timeout(now_);
  }

  void run_worker_iteration() {
    const MonotonicTime earliest_end = now_ + 300us;
    for (TrunkId id = 0; id < kTrunkCount; ++id) {
      Trunk& trunk = trunks_[id];
      for (std::size_t size = 0; size < kReadSize && !trunk.queue.empty();
           trunk.queue.pop_front()) {
        const Bytes& message = trunk.queue.front();
        size += message.size();
        trunk.queued_bytes -= message.size();
        monitor_.record_trunk_message(now_, id, message.size());
        relay_.handle_trunk_message(now_ += kTrunkCpuTime, id, message);
      }
    }
    monitor_.start_batch(now_);
    for (; core_backlog_ > 0 && monitor_.try_admit_core_request(); --core_backlog_) {
      EXPECT_TRUE(relay_.send_message(now_ += kSipCpuTime, select_endpoint(), Bytes(kMessageSize)));
    }
    relay_.handle_timeout(now_);
    for (const MessageKey& key : std::exchange(unconfirmed_, {}))
      relay_.confirm_delivery(now_, key);
    monitor_.finish_batch(now_);
    relay_.set_overload_state(monitor_.get_state());
    now_ = std::max(now_, earliest_end);
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView bytes) override {
    now_ += kTrunkCpuTime;
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (std::holds_alternative<GatewayStatus>(message)) trunks_[trunk_id].last_status_at = now_;
    if (const auto* reply = std::get_if<DelayProbe>(&message)) {
      trunks_[trunk_id].probe_replies.push_back(*reply);
    }
    const auto* relayed = std::get_if<RelayedFrame>(&message);
    if (relayed == nullptr) return true;
    ByteReader reader(relayed->frame);
    const FrameList frames = read_frames(reader);
    if (find_frame<LossNoticeFrame>(frames) != nullptr) return true;
    const auto* fragment = find_frame<FragmentFrame>(frames);
    const MessageId id = fragment ? fragment->message_id : find_frame<AckFrame>(frames)->message_id;
    if (fragment != nullptr && id.number > highest_downlink_number_) {
      highest_downlink_number_ = id.number;
      ++delivered_counts_.downlink;
    }
    in_transit_.push_back({now_ + kRtt, relayed->endpoint, id, fragment != nullptr});
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }
  void deliver_message(const UplinkMessage& message) override {
    now_ += kSipCpuTime;
    monitor_.count_uplink_message();
    ++delivered_counts_.uplink;
    unconfirmed_.push_back(message.key);
  }
  void complete_send(std::uint64_t, SendOutcome outcome, Bytes) override {
    if (outcome != SendOutcome::kAcknowledged) ++failed_send_count_;
  }

  [[nodiscard]] std::uint64_t count_retransmissions() const {
    return phones_.get_retransmission_count() + relay_.get_statistics().retransmission_count;
  }

  MonotonicTime now_{1h};
  MonotonicTime next_heartbeat_at_;
  std::vector<EndpointId> endpoints_;
  std::size_t selection_count_ = 0;
  PhoneLink phone_link_{*this};
  MessageSender phones_{1, SIZE_MAX, phone_link_};
  std::array<Trunk, kTrunkCount> trunks_;
  std::deque<DownlinkFrame> in_transit_;  // The whole RTT is in this direction.
  std::size_t core_backlog_ = 0;

  Relay relay_{get_system_random(), *this};
  OverloadMonitor monitor_;
  std::vector<MessageKey> unconfirmed_;
  Rates delivered_counts_;
  std::uint64_t highest_downlink_number_ = 0;
  std::size_t failed_send_count_ = 0;
};

// The parameter is the uplink's fraction of the load.
class GatewayOverloadMixTest : public GatewayOverloadTest,
                               public testing::WithParamInterface<double> {
 protected:
  double offer_total_load(double load, Duration duration) {
    const Rates goodput = offer_load({load * GetParam(), load * (1 - GetParam())}, duration);
    return goodput.uplink + goodput.downlink;
  }
};

TEST_P(GatewayOverloadMixTest, KeepsGoodputAtTwiceItsCapacityAndRecovers) {
  offer_total_load(0.25, 1s);
  EXPECT_GT(offer_total_load(2, 2s), 0.8);

  // The backlog alone is 2.7 s of the spare capacity.
  offer_total_load(0.25, 6s);
  const std::uint64_t retransmission_count = count_retransmissions();
  EXPECT_NEAR(offer_total_load(0.25, kSendTimeout / 2), 0.25, 0.005);
  EXPECT_EQ(count_retransmissions(), retransmission_count);
  EXPECT_EQ(failed_send_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(UplinkFractions, GatewayOverloadMixTest, testing::Values(0, 0.5, 1));

TEST_F(GatewayOverloadTest, ServesLightDownlinkDuringUplinkOverload) {
  EXPECT_NEAR(offer_load({.uplink = 2, .downlink = 0.1}, 1s).downlink, 0.1, 0.005);
}

TEST_F(GatewayOverloadTest, AnswersActiveTrunkWhoseHeartbeatIsDelayed) {
  offer_load({}, 100ms);
  next_heartbeat_at_ = kNoDeadline;
  for (int step = 0; step < 50; ++step) {
    offer_load({.uplink = 0.01}, 100ms);
    ASSERT_LT(now_ - trunks_[0].last_status_at, kTrunkSilenceTimeout - 1s);
  }
  // The proxy must still be able to detect that its direction has failed.
  offer_load({}, 2200ms);
  EXPECT_GT(now_ - trunks_[0].last_status_at, 2s);
}

TEST_F(GatewayOverloadTest, LeavesRefusedMessageIntact) {
  for (std::size_t count = 0; count < 1000; ++count) {
    Bytes message(kMaxMessageSize);
    if (relay_.send_message(now_, endpoints_[0], std::move(message))) continue;
    EXPECT_EQ(message.size(), kMaxMessageSize);  // NOLINT(bugprone-use-after-move)
    return;
  }
  FAIL() << "the relay refused no message";
}

}  // namespace
}  // namespace sigedge::gateway
