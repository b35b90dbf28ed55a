// A MessageSender behind a link with a rate and a drop-tail queue, in virtual time.
#include <gmock/gmock.h>

#include <map>
#include <random>

#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"

namespace sigedge {
namespace {

constexpr EndpointId kWindowPeer{{1}};
constexpr std::size_t kPacketOverhead = 100;
constexpr std::size_t kUndeliverableSize = 777;
constexpr ReceiverLimits kReceiverLimits{1'000'000, 1 << 30, 1 << 30};

class CongestionWindowTest : public testing::Test, public SenderLink {
 protected:
  PeerRoutes get_routes(MonotonicTime now, const EndpointId& /*peer*/) override {
    return {.proxies = {ProxyId{1}, ProxyId{2}},
            .rtt = estimator_,
            .cluster_time = ClusterTime(now.time_since_epoch()),
            .is_redundant = true};
  }
  void send_frame(const EndpointId& /*peer*/, ProxyId proxy_id, const Frame& frame) override {
    const auto& fragment = std::get<FragmentFrame>(frame);
    std::erase_if(departures_, [&](MonotonicTime time) { return time <= now_; });
    if (departures_.size() >= queue_capacity_ || loss_(generator_)) return;
    if (fragment.content.size() == kUndeliverableSize) return;
    const auto bit_count =
        static_cast<std::int64_t>(8 * (fragment.content.size() + kPacketOverhead));
    departures_.push_back((departures_.empty() ? now_ : departures_.back()) +
                          Duration(1s) * bit_count / bits_per_s_);
    const FragmentResult result = receiver_.receive_fragment(ClusterTime(now_.time_since_epoch()),
                                                             kWindowPeer, proxy_id, fragment);
    std::optional<AckFrame> ack = result.ack;
    if (result.status == FragmentResult::Status::kComplete) {
      receiver_.confirm_delivery({kWindowPeer, fragment.message_id, fragment.deadline});
      ack = {fragment.message_id};
    }
    if (ack) acks_.emplace(departures_.back() + rtt_, std::pair(proxy_id, *ack));
  }
  void complete_send(const EndpointId& /*peer*/, std::uint64_t number, SendOutcome outcome,
                     Bytes /*message*/) override {
    if (outcome != SendOutcome::kAcknowledged) ++failure_count_;
    delays_[number] = now_ - submitted_times_[number];
  }

  std::uint64_t send_message(std::size_t size, const SendOptions& options = {}) {
    const std::uint64_t number = *sender_.send_message(now_, kWindowPeer, Bytes(size), options);
    submitted_times_[number] = now_;
    return number;
  }
  void advance_time(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end;) {
      now_ += 1ms;
      for (; !acks_.empty() && acks_.begin()->first <= now_; acks_.erase(acks_.begin())) {
        const auto& [proxy_id, ack] = acks_.begin()->second;
        if (const auto rtt = sender_.handle_ack(now_, kWindowPeer, proxy_id, ack))
          estimator_.add_sample(*rtt);
      }
      sender_.handle_timeout(now_);
    }
  }
  // Returns the longest time until an acknowledgement.
  Duration send_at_rate(int rate_per_s, Duration duration) {
    delays_.clear();
    for (const MonotonicTime end = now_ + duration; now_ < end;
         advance_time(Duration(1s) / rate_per_s)) {
      send_message(1500);
    }
    return get_max_delay();
  }
  [[nodiscard]] Duration get_max_delay() const {
    return std::ranges::max_element(delays_, {}, [](const auto& entry) { return entry.second; })
        ->second;
  }

  std::int64_t bits_per_s_ = 1'000'000;
  std::size_t queue_capacity_ = 100;
  Duration rtt_ = 50ms;
  std::bernoulli_distribution loss_{0};
  std::mt19937 generator_{std::seed_seq::result_type{1}};  // NOLINT(cert-msc*)

  MonotonicTime now_{1h};
  std::vector<MonotonicTime> departures_;
  std::multimap<MonotonicTime, std::pair<ProxyId, AckFrame>> acks_;
  RttEstimator estimator_;
  MessageSender sender_{1, SIZE_MAX, *this};
  MessageReceiver receiver_{kReceiverLimits};
  std::map<std::uint64_t, MonotonicTime> submitted_times_;
  std::map<std::uint64_t, Duration> delays_;
  std::size_t failure_count_ = 0;
};

// The round-trip time in ms, the number of messages, and whether the sender has an estimate.
class SlowLinkTest : public CongestionWindowTest,
                     public testing::WithParamInterface<std::tuple<int, int, bool>> {};

TEST_P(SlowLinkTest, BurstThatNeedsFiveSecondsLosesNothing) {
  const auto [rtt_ms, message_count, has_estimate] = GetParam();
  rtt_ = rtt_ms * 1ms;
  if (has_estimate) estimator_.add_sample(rtt_);
  for (int count = 0; count < message_count; ++count) send_message(560'000 / message_count);
  advance_time(timing::kSendTimeout);
  EXPECT_EQ(delays_.size(), message_count);
  EXPECT_EQ(failure_count_, 0);
  EXPECT_LT(get_max_delay(), 7s);
  RecordProperty("max_delay_ms", static_cast<int>(get_max_delay() / 1ms));
}

INSTANTIATE_TEST_SUITE_P(Bursts, SlowLinkTest,
                         testing::Combine(testing::Values(20, 100, 300),
                                          testing::Values(50, 400, 800), testing::Bool()));

TEST_F(CongestionWindowTest, MessageWithEarlierDeadlinePassesTheBacklog) {
  for (int count = 0; count < 400; ++count) send_message(1400);
  advance_time(2s);
  const std::uint64_t number = send_message(1400, {.timeout = 6s});
  advance_time(500ms);
  EXPECT_TRUE(delays_.contains(number));
}

TEST_F(CongestionWindowTest, UndeliverableMessagesDelayNoOtherAfterALateAcknowledgement) {
  rtt_ = 250ms;
  std::vector<std::uint64_t> numbers;
  for (int step = 0; step < 200; ++step, advance_time(200ms)) {
    send_message(kUndeliverableSize);
    rtt_ = step % 50 == 49 ? 450ms : 250ms;
    if (step % 5 == 4) numbers.push_back(send_message(1500));
  }
  advance_time(timing::kSendTimeout);
  for (const std::uint64_t number : numbers) EXPECT_LT(delays_.at(number), 1s) << number;
}

TEST_F(CongestionWindowTest, PbxOnFastLinkNeverWaits) {
  bits_per_s_ = 1'000'000'000;
  rtt_ = 300ms;
  EXPECT_LT(send_at_rate(500, 3s), rtt_ + 5ms);
}

TEST_F(CongestionWindowTest, PbxKeepsItsRateDespiteRandomLoss) {
  bits_per_s_ = 1'000'000'000;
  loss_ = std::bernoulli_distribution(0.05);
  send_at_rate(500, 10s);
  EXPECT_LT(sender_.get_pending_count(), 50);
  EXPECT_EQ(failure_count_, 0);
}

TEST_F(CongestionWindowTest, PbxRecoversFromLastingRiseOfTheRoundTripTime) {
  bits_per_s_ = 1'000'000'000;
  send_at_rate(500, 1s);
  rtt_ = 250ms;
  EXPECT_LT(send_at_rate(500, 6s), 3s);
  EXPECT_LT(send_at_rate(500, 2s), rtt_ + 5ms);
}

}  // namespace
}  // namespace sigedge
