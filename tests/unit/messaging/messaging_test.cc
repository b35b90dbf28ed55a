#include <gmock/gmock.h>

#include <map>

#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"
#include "protocol/limits.h"

namespace sigedge {
namespace {

using testing::ElementsAre;
using Status = FragmentResult::Status;

constexpr EndpointId kPeer{{1}};
constexpr EndpointId kOtherPeer{{2}};
constexpr std::uint64_t kInstance = 77;
constexpr ProxyId kPrimary{1};
constexpr ProxyId kStandby{2};
constexpr ProxyId kThirdRoute{3};
constexpr ClusterTime kStartTime{1000s};

class MessageSenderTest : public testing::Test, public SenderLink {
 protected:
  PeerRoutes get_routes(MonotonicTime now, const EndpointId& /*peer*/) override {
    return {.proxies = proxies_,
            .rtt = rtt_,
            .cluster_time = kStartTime + now.time_since_epoch(),
            .is_redundant = is_redundant_,
            .silent_count = silent_count_};
  }
  void send_frame(const EndpointId& /*peer*/, ProxyId proxy_id, const Frame& frame) override {
    const auto& fragment = std::get<FragmentFrame>(frame);
    const ClusterTime deadline = kStartTime + submitted_at_.time_since_epoch() + kSendTimeout;
    EXPECT_EQ(fragment.deadline,
              deadlines_.emplace(fragment.message_id.number, deadline).first->second);
    sent_.push_back(fmt::format("{} ms, proxy {}, fragment {}", now_.time_since_epoch() / 1ms,
                                static_cast<int>(proxy_id), fragment.index));
  }
  void handle_route_timeout(MonotonicTime, const EndpointId&, ProxyId) override {}
  bool admit_retransmission(MonotonicTime, const EndpointId&, int, bool) override {
    return admits_retransmissions_;
  }
  void handle_routes_exhausted(MonotonicTime, const EndpointId&) override {}
  void complete_send(const EndpointId&, std::uint64_t, SendOutcome outcome, Bytes) override {
    outcomes_.push_back(outcome);
  }

  MessageId send_message(std::size_t size) {
    submitted_at_ = now_;
    return {kInstance, *sender_.send_message(now_, kPeer, Bytes(size))};
  }
  void advance_time(Duration duration) {
    const MonotonicTime end = now_ + duration;
    while (sender_.get_next_deadline() <= end) {
      sender_.handle_timeout(now_ = sender_.get_next_deadline());
    }
    now_ = end;
  }

  MonotonicTime now_;
  MonotonicTime submitted_at_;
  std::map<std::uint64_t, ClusterTime> deadlines_;
  ProxyIdList proxies_ = {kPrimary, kStandby};
  RttEstimator rtt_;
  bool is_redundant_ = false;
  std::size_t silent_count_ = 0;
  bool admits_retransmissions_ = true;
  std::vector<std::string> sent_;
  std::vector<SendOutcome> outcomes_;
  MessageSender sender_{kInstance, 1 << 20, *this};
};

class SenderAdmissionLevelTest : public MessageSenderTest {
 protected:
  static constexpr AdmissionLevel kNoRequests{{AdmissionLevel::kAll, 0, 0, 0}};

  std::optional<AdmissionLevel> get_admission_level(MonotonicTime, const EndpointId&,
                                                    ProxyId proxy_id, bool) override {
    return levels_.at(proxy_id);
  }
  void send_request() {
    ASSERT_TRUE(
        sender_.send_message(now_, kPeer, Bytes(1), {.priority = MessagePriority::kNewRequest}));
  }

  std::map<ProxyId, std::optional<AdmissionLevel>> levels_ = {{kPrimary, AdmissionLevel{}},
                                                              {kStandby, AdmissionLevel{}}};
};

TEST_F(SenderAdmissionLevelTest, RequestAvoidsTheProxyThatWouldRefuseIt) {
  is_redundant_ = true;
  levels_[kPrimary] = kNoRequests;
  send_request();
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 2, fragment 0"));
}

TEST_F(SenderAdmissionLevelTest, OnlyNewRequestIsRefusedIfNoAnsweringProxyAdmitsIt) {
  levels_ = {{kPrimary, kNoRequests}, {kStandby, std::nullopt}};
  send_request();
  send_message(1);
  advance_time(10ms);
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kRefused));
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0"));
}

TEST_F(SenderAdmissionLevelTest, RequestThatMayHaveArrivedTimesOutInsteadOfBeingRefused) {
  send_request();
  levels_ = {{kPrimary, kNoRequests}, {kStandby, kNoRequests}};
  advance_time(300ms);
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kTimedOut));
  EXPECT_EQ(sent_.size(), 1);
}

TEST_F(SenderAdmissionLevelTest, RetransmissionWaitsForTheProxysQueue) {
  send_request();
  levels_[kPrimary]->queue_delay = 2s;
  advance_time(2500ms);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0", "2250 ms, proxy 2, fragment 0"));
}

TEST_F(MessageSenderTest, AlternatesRoutesWithBackoffAndStopsAtDeadline) {
  send_message(1);
  advance_time(3500ms);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0", "250 ms, proxy 2, fragment 0",
                                 "950 ms, proxy 1, fragment 0", "1950 ms, proxy 2, fragment 0",
                                 "2950 ms, proxy 1, fragment 0"));
  advance_time(kSendTimeout - 3500ms);
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kTimedOut));
  EXPECT_EQ(sender_.get_next_deadline(), kNoDeadline);
}

TEST_F(MessageSenderTest, ResendsOnlyMissingAndLastFragmentsOncePerTimeout) {
  const MessageId id = send_message(3 * kFragmentSize + 1);
  sent_.clear();
  sender_.handle_ack(now_, kPeer, kPrimary, {id, 0b0010});
  sender_.handle_ack(now_, kPeer, kPrimary, {id, 0b0010});
  advance_time(100ms);
  sender_.handle_ack(now_, kPeer, kPrimary, {id, 0b0010});
  advance_time(200ms);
  EXPECT_THAT(sent_, ElementsAre("83 ms, proxy 1, fragment 1", "83 ms, proxy 1, fragment 3"));
  EXPECT_THAT(outcomes_, ElementsAre());
}

TEST_F(MessageSenderTest, MessageWaitsUpTo2SecondsForPredecessorWithItsOrderingKey) {
  for (const std::uint64_t key : {1, 1, 1, 2}) {
    ASSERT_TRUE(sender_.send_message(now_, kPeer, Bytes(1), {.ordering_key = key}));
  }
  using testing::Key;
  advance_time(1s);
  sender_.resend_overdue_messages(now_, kPeer);
  EXPECT_THAT(deadlines_, ElementsAre(Key(1), Key(4)));
  sender_.handle_ack(now_, kPeer, kPrimary, {{kInstance, 1}});
  sender_.handle_timeout(now_);
  advance_time(999ms);
  EXPECT_THAT(deadlines_, ElementsAre(Key(1), Key(2), Key(4)));
  advance_time(1ms);
  EXPECT_THAT(deadlines_, ElementsAre(Key(1), Key(2), Key(3), Key(4)));
}

TEST_F(MessageSenderTest, RouteConfirmationLetsMessageBehindStalledProbeBeRetransmitted) {
  send_message(1);
  send_message(1);
  advance_time(2s);
  for (const std::size_t expected_count : {1, 2}) {
    sent_.clear();
    advance_time(1s);
    EXPECT_EQ(sent_.size(), expected_count);
    sender_.handle_ack(now_, kPeer, kPrimary, {{kInstance, 0}});
  }
}

TEST_F(MessageSenderTest, DoesNotResendReorderedFragment) {
  const MessageId id = send_message(kFragmentSize + 1);
  sender_.handle_ack(now_, kPeer, kPrimary, {id, 0b01});
  advance_time(30ms);
  sender_.handle_ack(now_, kPeer, kPrimary, {id});
  advance_time(1s);
  EXPECT_EQ(sender_.get_retransmission_count(), 0);
}

TEST_F(MessageSenderTest, PostponesRetransmissionUntilItIsAdmitted) {
  admits_retransmissions_ = false;
  send_message(1);
  advance_time(1100ms);
  admits_retransmissions_ = true;
  advance_time(200ms);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0", "1250 ms, proxy 2, fragment 0"));
}

TEST_F(MessageSenderTest, OneMessageProbesASilentPeerAndEachAckReleasesEight) {
  constexpr int kMessageCount = 100;
  for (int count = 0; count < kMessageCount; ++count) send_message(1);
  advance_time(3s);
  EXPECT_EQ(sender_.get_retransmission_count(), 4 + 2);
  sender_.handle_ack(now_, kPeer, kPrimary, {{kInstance, 1}});
  advance_time(250ms);
  EXPECT_EQ(sender_.get_retransmission_count(), 4 + 2 + 1 + 8);
}

TEST_F(MessageSenderTest, NewerMessageReplacesAProbeThatBacksOff) {
  send_message(1);
  advance_time(3s);
  send_message(1);
  advance_time(2s);
  sent_.clear();
  advance_time(2s);
  EXPECT_EQ(sent_.size(), 2);
}

TEST_F(MessageSenderTest, AbandonsEveryMessageOfOnePeer) {
  sender_.count_discarded_copy(kPeer, send_message(1).number);
  send_message(1);
  EXPECT_TRUE(sender_.send_message(now_, kOtherPeer, Bytes(1)));
  sender_.abandon_messages(kPeer);
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kUnreachable, SendOutcome::kTimedOut));
  EXPECT_EQ(sender_.get_pending_count(), 1);
}

TEST_F(MessageSenderTest, IgnoresAckOfAnotherPeerOrInstance) {
  const MessageId id = send_message(1);
  advance_time(40ms);
  sender_.handle_ack(now_, kOtherPeer, kPrimary, {id});
  sender_.handle_ack(now_, kPeer, kPrimary, {{kInstance + 1, id.number}});
  EXPECT_THAT(outcomes_, ElementsAre());
  EXPECT_EQ(sender_.handle_ack(now_, kPeer, kPrimary, {id}), 40ms);
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kAcknowledged));
}

TEST_F(MessageSenderTest, SkipsUnavailableRoutesWithoutLooping) {
  send_message(1);
  sender_.skip_route(now_, kPeer, kPrimary);
  sender_.skip_route(now_, kPeer, kStandby);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0", "0 ms, proxy 2, fragment 0"));
}

TEST_F(MessageSenderTest, QueuesMessageUntilItHasRoute) {
  proxies_ = {};
  send_message(1);
  advance_time(600ms);
  proxies_ = {kStandby};
  sender_.retry_route(now_, kPeer, kStandby);
  EXPECT_THAT(sent_, ElementsAre("600 ms, proxy 2, fragment 0"));
}

TEST_F(MessageSenderTest, RefusesInvalidSizeAndFullQueue) {
  EXPECT_EQ(sender_.send_message(now_, kPeer, {}).error(), SendError::kInvalidSize);
  EXPECT_EQ(sender_.send_message(now_, kPeer, Bytes(kMaxMessageSize + 1)).error(),
            SendError::kInvalidSize);
  for (int count = 0; count < 14; ++count) send_message(kMaxMessageSize);
  EXPECT_EQ(sender_.send_message(now_, kPeer, Bytes(kMaxMessageSize)).error(),
            SendError::kQueueFull);
  advance_time(kSendTimeout);
  EXPECT_EQ(outcomes_.size(), 14);
  proxies_ = {};
  EXPECT_TRUE(sender_.send_message(now_, kPeer, Bytes(kMaxMessageSize)));
}

TEST_F(MessageSenderTest, StopsCyclingThroughSilentRoutes) {
  proxies_ = {kThirdRoute, kPrimary, kStandby};
  silent_count_ = 2;
  send_message(1);
  advance_time(4s);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 3, fragment 0", "250 ms, proxy 1, fragment 0",
                                 "950 ms, proxy 2, fragment 0", "1950 ms, proxy 3, fragment 0",
                                 "2950 ms, proxy 3, fragment 0", "3950 ms, proxy 3, fragment 0"));
}

class RedundantSenderTest : public MessageSenderTest {
 protected:
  RedundantSenderTest() {
    proxies_ = {kPrimary, kStandby, kThirdRoute};
    is_redundant_ = true;
    rtt_.add_sample(80ms);  // The timeout is 200 ms.
  }
};

TEST_F(RedundantSenderTest, CompletesAndSamplesThroughEitherRoute) {
  const MessageId id = send_message(1);
  advance_time(90ms);
  EXPECT_EQ(sender_.handle_ack(now_, kPeer, kStandby, {id}), 90ms);
  EXPECT_EQ(sender_.handle_ack(now_, kPeer, kPrimary, {id}), std::nullopt);
  EXPECT_THAT(sent_, ElementsAre("0 ms, proxy 1, fragment 0", "0 ms, proxy 2, fragment 0"));
  EXPECT_THAT(outcomes_, ElementsAre(SendOutcome::kAcknowledged));
  EXPECT_EQ(sender_.get_second_copy_count(), 1);
  EXPECT_EQ(sender_.get_retransmission_count(), 0);
}

TEST_F(RedundantSenderTest, ReplacesSkippedCopyAtOnce) {
  send_message(1);
  sender_.skip_route(now_, kPeer, kPrimary);
  EXPECT_EQ(sent_.back(), "0 ms, proxy 3, fragment 0");
  EXPECT_EQ(sender_.get_retransmission_count(), 0);
}

TEST_F(RedundantSenderTest, RetransmitsOneCopyAndReusesRouteIfThirdOneIsSkipped) {
  const MessageId id = send_message(1);
  sent_.clear();
  advance_time(201ms);
  sender_.skip_route(now_, kPeer, kThirdRoute);
  EXPECT_THAT(sent_, ElementsAre("200 ms, proxy 3, fragment 0", "201 ms, proxy 1, fragment 0"));
  EXPECT_EQ(sender_.handle_ack(now_, kPeer, kPrimary, {id}), std::nullopt);
}

TEST_F(RedundantSenderTest, MakesNoSecondCopyWhileSeveralMessagesHaveTimedOut) {
  const MessageId id = send_message(1);
  send_message(1);
  advance_time(200ms);
  send_message(1);
  EXPECT_EQ(sender_.get_second_copy_count(), 2);
  sender_.handle_ack(now_, kPeer, kThirdRoute, {id});
  send_message(1);
  EXPECT_EQ(sender_.get_second_copy_count(), 3);
}

class MessageReceiverTest : public testing::Test {
 protected:
  static constexpr ReceiverLimits kLimits{.max_message_count = 10,
                                          .max_reassembly_bytes = 10 * kFragmentSize,
                                          .max_reassembly_bytes_per_peer = 4 * kFragmentSize,
                                          .max_sender_count = 1};
  static constexpr ClusterTime kDeadline = kStartTime + kSendTimeout;

  FragmentResult receive_fragment(std::uint64_t number, std::uint8_t index = 0,
                                  std::uint8_t count = 1, const EndpointId& peer = kPeer) {
    content_.assign(index + 1 == count ? 1 : kFragmentSize, index);
    return receiver_.receive_fragment(now_, peer, kPrimary,
                                      {{kInstance, number}, kDeadline, index, count, content_},
                                      to_string(peer));
  }

  ClusterTime now_ = kStartTime;
  Bytes content_;
  MessageReceiver receiver_{kLimits};
};

TEST_F(MessageReceiverTest, CompletesMessageAgainAfterEachCancelledDelivery) {
  for (std::size_t attempt = 0; attempt <= kLimits.max_message_count; ++attempt) {
    ASSERT_EQ(receive_fragment(1).status, Status::kComplete);
    ASSERT_EQ(receive_fragment(1).status, Status::kDuplicate);
    receiver_.cancel_delivery({kPeer, {kInstance, 1}, kDeadline});
  }
}

TEST_F(MessageReceiverTest, AcknowledgesDuplicateOnlyAfterDelivery) {
  EXPECT_EQ(receive_fragment(1).status, Status::kComplete);
  EXPECT_EQ(receive_fragment(1).status, Status::kDuplicate);
  EXPECT_FALSE(receive_fragment(1).ack);
  EXPECT_THAT(receiver_.confirm_delivery({kPeer, {kInstance, 1}, kDeadline}),
              ElementsAre(kPrimary));
  EXPECT_EQ(receive_fragment(1).ack.value().missing_fragments, 0);
}

TEST_F(MessageReceiverTest, OnePeerCannotSuppressAnotherPeersMessage) {
  EXPECT_EQ(receive_fragment(1, 0, 1, kOtherPeer).status, Status::kComplete);
  EXPECT_EQ(receive_fragment(1).status, Status::kComplete);
}

TEST_F(MessageReceiverTest, RejectsForgottenMessageAfterClockGoesBack) {
  receive_fragment(1);
  receiver_.forget_expired(kDeadline);
  EXPECT_EQ(receive_fragment(1).status, Status::kRejected);
}

TEST_F(MessageReceiverTest, AcceptsNewMessagesAfterClockGoesBack) {
  receive_fragment(1);
  receiver_.forget_expired(kDeadline + 240s);
  EXPECT_EQ(receive_fragment(2).status, Status::kComplete);
  const FragmentFrame of_restarted_sender{{kInstance + 1, 1}, kDeadline, 0, 1, content_};
  EXPECT_EQ(receiver_.receive_fragment(now_, kPeer, kPrimary, of_restarted_sender).status,
            Status::kComplete);

  // Two senders exceed max_sender_count.
  receiver_.forget_expired(kDeadline);
  EXPECT_EQ(receiver_.receive_fragment(now_, kPeer, kPrimary, of_restarted_sender).status,
            Status::kRejected);
  EXPECT_EQ(receive_fragment(2).status, Status::kRejected);
}

TEST_F(MessageReceiverTest, AcknowledgesThroughBothProxies) {
  receive_fragment(1);
  receiver_.receive_fragment(now_, kPeer, kStandby, {{kInstance, 1}, kDeadline, 0, 1, content_});
  EXPECT_THAT(receiver_.confirm_delivery({kPeer, {kInstance, 1}, kDeadline}),
              ElementsAre(kPrimary, kStandby));
}

TEST_F(MessageReceiverTest, OneIdentityCannotFillDuplicateTable) {
  for (std::uint64_t number = 1; number <= kLimits.max_message_count; ++number)
    receive_fragment(number);
  EXPECT_EQ(receive_fragment(100).status, Status::kRejected);
  EXPECT_EQ(receive_fragment(1, 0, 1, kOtherPeer).status, Status::kComplete);
}

TEST_F(MessageReceiverTest, RejectsPastAndDistantDeadlines) {
  for (const ClusterTime now : {kDeadline, kDeadline - 31s}) {
    now_ = now;
    EXPECT_EQ(receive_fragment(1).status, Status::kRejected);
  }
}

TEST_F(MessageReceiverTest, ReassemblesOutOfOrderAndReportsMissingFragments) {
  EXPECT_EQ(receive_fragment(1, 2, 3).ack.value().missing_fragments, 0b011);
  EXPECT_EQ(receive_fragment(1, 3, 4).status, Status::kRejected);
  EXPECT_EQ(receive_fragment(1, 0, 3).status, Status::kIncomplete);

  Bytes expected(kFragmentSize, 0);
  expected.resize(2 * kFragmentSize, 1);
  expected.push_back(2);
  EXPECT_EQ(copy_bytes(receive_fragment(1, 1, 3).get_message()), expected);
}

TEST_F(MessageReceiverTest, LimitsReassemblyMemoryPerPeer) {
  EXPECT_EQ(receive_fragment(1, 0, 3).status, Status::kIncomplete);
  EXPECT_EQ(receive_fragment(2, 0, 3).status, Status::kRejected);
  EXPECT_EQ(receive_fragment(2, 0, 3, kOtherPeer).status, Status::kIncomplete);
}

TEST(MessageReceiverLimitTest, OnlyPeerOfAPhoneMayFillTheDuplicateTable) {
  static constexpr ReceiverLimits kLimits{.max_message_count = 1000};
  MessageReceiver receiver(kLimits);
  for (std::uint64_t number = 1; number <= 1001; ++number) {
    const FragmentFrame fragment{{kInstance, number}, kStartTime + 1s, 0, 1, to_byte_view("x")};
    ASSERT_EQ(receiver.receive_fragment(kStartTime, kPeer, kPrimary, fragment).status,
              number <= 1000 ? Status::kComplete : Status::kRejected);
  }
}

}  // namespace
}  // namespace sigedge
