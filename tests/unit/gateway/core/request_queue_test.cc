// A RequestQueue, a proxy's UplinkAdmission and a core under open-loop load, in virtual time. The
// fixture models the worker's batches and CPU time, and the delay of its level on the trunk.
#include "gateway/core/request_queue.h"

#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "proxy/overload/uplink_admission.h"
#include "sip/message/request_priority.h"

namespace sigedge::gateway {
namespace {

constexpr Duration kServiceTime = 180us;
constexpr Duration kReadTime = 20us;
constexpr Duration kRefusalTime = 20us;
constexpr double kCapacityPerS = 1.0s / (kServiceTime + kReadTime);
constexpr std::size_t kMaxReadCount = 160;  // Of one socket in one batch.
constexpr Duration kLevelDelay = 5ms;

enum Kind : std::uint8_t { kUplink, kDownlink, kCall, kBye, kHeavyUser, kPhoneBye, kKindCount };
using Loads = std::array<double, kKindCount>;  // In units of kCapacityPerS.

struct Outcome {
  Loads goodputs{};
  std::array<std::size_t, kKindCount> refused_counts{};
  std::array<Duration, kKindCount> max_delays{};
  Duration max_refusal_delay{};
};

class RequestQueueTest : public testing::Test, public RequestQueueOutput {
 protected:
  struct Request {
    Kind kind;
    MonotonicTime sent_at;
    std::string text;
  };

  Outcome offer_load(const Loads& loads, Duration duration) {
    outcome_ = {};
    const MonotonicTime start = now_;
    for (Loads sent_counts{}; now_ < start + duration; run_batch()) {
      for (std::size_t kind = 0; kind < kKindCount; ++kind) {
        for (; sent_counts[kind] < loads[kind] * kCapacityPerS * ((now_ - start) / 1.0s);
             ++sent_counts[kind]) {
          send_request(static_cast<Kind>(kind));
        }
      }
    }
    for (double& goodput : outcome_.goodputs) goodput /= kCapacityPerS * ((now_ - start) / 1.0s);
    return outcome_;
  }

  void send_request(Kind kind) {
    const std::size_t index = requests_.size();
    std::string via_parameter;
    const std::uint32_t percent =
        sip::compute_admitted_percent(admitted_percents_[kind], now_ - admitted_times_[kind]);
    if (percent < 100) {
      if (index * 7919 % 101 >= percent) {
        requests_.emplace_back();
        ++outcome_.refused_counts[kind];
        return;
      }
      via_parameter = fmt::format(";{}={}", sip::kAdmittedParameterName, percent);
    }
    const bool is_bye = kind == kBye || kind == kPhoneBye;
    const std::string_view method = kind == kCall ? "INVITE" : is_bye ? "BYE" : "MESSAGE";
    requests_.push_back(
        {kind, now_,
         fmt::format(
             "{0} sip:{1}@a SIP/2.0\r\nVia: SIP/2.0/TCP a;branch=z9hG4bK{2}{3}\r\n"
             "From: <sip:a@a>;tag=1\r\nTo: <sip:b@a>{4}\r\nCall-ID: {2}\r\nCSeq: 1 {0}\r\n\r\n",
             method, kind == kHeavyUser ? 0 : index, index, via_parameter,
             is_bye ? ";tag=2" : "")});
    if (kind == kPhoneBye) {
      trunk_socket_.push_back(index);
    } else if (kind != kUplink) {
      core_socket_.push_back(index);
    } else if (proxy_.try_admit_fragment(now_, std::to_string(index), {.message_id = {1, index}},
                                         {.priority = MessagePriority::kNewRequest})) {
      trunk_socket_.push_back(index);
    } else {
      ++outcome_.refused_counts[kind];
    }
  }

  void run_batch() {
    const MonotonicTime earliest_end = now_ + 300us;
    while (!later_requests_.empty() && later_requests_.begin()->first <= now_) {
      send_request(later_requests_.extract(later_requests_.begin()).mapped());
    }
    for (std::size_t count = 0; count < kMaxReadCount && !trunk_socket_.empty(); ++count) {
      const std::size_t index = trunk_socket_.front();
      trunk_socket_.pop_front();
      queue_.submit_phone_message(now_ += kReadTime,
                                  {.key = {.id = {1, index}},
                                   .identity = std::to_string(index),
                                   .content = to_byte_view(requests_[index].text),
                                   .time_to_deadline = timing::kSendTimeout});
    }
    for (std::size_t count = 0; count < kMaxReadCount && !core_socket_.empty(); ++count) {
      queue_.submit_core_request(now_ += kReadTime, {},
                                 {sip::FrameType::kMessage, requests_[core_socket_.front()].text});
      core_socket_.pop_front();
    }
    // The worker learns a message's delay on the link when that message has left it.
    for (; !link_queue_.empty() && link_queue_.front().first <= now_; link_queue_.pop_front()) {
      queue_.set_link_delay(link_queue_.front().second);
    }
    if (link_queue_.empty()) queue_.set_link_delay(0s);
    queue_.finish_batch(MonotonicTime(now_), !trunk_socket_.empty() || !core_socket_.empty());
    now_ = std::max(now_, earliest_end);
    levels_.emplace_back(std::max(now_, link_idle_at_) + kLevelDelay,
                         queue_.get_controller().get_level());
    for (; levels_.front().first <= now_; levels_.pop_front()) {
      proxy_.set_level(now_, levels_.front().second);
    }
  }

  const Request& find_request(const sip::Message& message) {
    return requests_[sip::parse_decimal(message.get_value(sip::HeaderType::kCallId)).value()];
  }
  void serve_request(std::string_view text) {
    const Request& request = find_request(sip::parse_message(text));
    now_ += service_time_;
    for (const auto& [delay, kind] : call_requests_) {
      if (request.kind == kCall) later_requests_.emplace(now_ + delay, kind);
    }
    ++outcome_.goodputs[request.kind];
    Duration& max_delay = outcome_.max_delays[request.kind];
    link_idle_at_ = std::max(link_idle_at_, now_) + link_time_;
    link_queue_.emplace_back(link_idle_at_, link_idle_at_ - now_);
    max_delay = std::max(max_delay, link_idle_at_ - request.sent_at);
  }
  void record_refusal(const Request& request) {
    ++outcome_.refused_counts[request.kind];
    outcome_.max_refusal_delay = std::max(outcome_.max_refusal_delay, now_ - request.sent_at);
  }

  void route_core_frame(const sip::Peer& /*source*/, const sip::Frame& frame) override {
    serve_request(frame.text);
  }
  void route_phone_message(const UplinkMessage& message) override {
    serve_request(to_string_view(message.content));
  }
  void send_refusal(const sip::Peer& /*source*/, const sip::Message& request,
                    int admitted_percent) override {
    now_ += kRefusalTime;
    const Request& refused = find_request(request);
    record_refusal(refused);
    if (admitted_percent >= 100) return;
    admitted_percents_[refused.kind] = admitted_percent;
    admitted_times_[refused.kind] = now_;
  }
  void discard_phone_message(const MessageKey& key) override {
    record_refusal(requests_[key.id.number]);
  }

  MonotonicTime now_{1h};
  RequestQueue queue_{*this};
  proxy::UplinkAdmission proxy_;
  std::deque<std::pair<MonotonicTime, AdmissionLevel>> levels_;  // On the trunk.
  std::deque<Request> requests_;
  std::deque<std::size_t> trunk_socket_;
  std::deque<std::size_t> core_socket_;
  std::array<std::uint32_t, kKindCount> admitted_percents_{100, 100, 100, 100, 100, 100};
  std::array<MonotonicTime, kKindCount> admitted_times_;
  Outcome outcome_;
  Duration service_time_ = kServiceTime;
  std::vector<std::pair<Duration, Kind>> call_requests_;  // That follow each served kCall.
  std::multimap<MonotonicTime, Kind> later_requests_;
  Duration link_time_{};  // Of one message.
  MonotonicTime link_idle_at_;
  std::deque<std::pair<MonotonicTime, Duration>> link_queue_;  // Each departure, and its delay.
};

const auto kNoRefusals = testing::Each(0);

// The load, and the uplink's part of it.
class RequestQueueOverloadTest : public RequestQueueTest,
                                 public testing::WithParamInterface<std::tuple<double, double>> {
 protected:
  Outcome offer_total_load(double load, Duration duration) {
    const double uplink_part = std::get<1>(GetParam());
    return offer_load({load * uplink_part, load * (1 - uplink_part)}, duration);
  }
};

TEST_P(RequestQueueOverloadTest, KeepsGoodputInProportionRefusesPromptlyAndRecovers) {
  const auto [load, uplink_part] = GetParam();
  offer_total_load(load, 8s);
  const Outcome overload = offer_total_load(load, 3s);
  const double goodput = overload.goodputs[kUplink] + overload.goodputs[kDownlink];
  EXPECT_GT(goodput, 0.85);
  EXPECT_NEAR(overload.goodputs[kUplink] / goodput, uplink_part, 0.05);
  EXPECT_LT(overload.max_refusal_delay, 200ms);
  EXPECT_THAT(overload.max_delays, testing::Each(testing::Lt(200ms)));

  offer_total_load(0.85, 2s);
  const Outcome recovery = offer_total_load(0.85, 2s);
  EXPECT_THAT(recovery.refused_counts, kNoRefusals);
  EXPECT_THAT(recovery.max_delays, testing::Each(testing::Lt(5ms)));
}

INSTANTIATE_TEST_SUITE_P(Loads, RequestQueueOverloadTest,
                         testing::Combine(testing::Values(1.2, 2, 3, 10),
                                          testing::Values(0, 0.5, 1)));

TEST_F(RequestQueueTest, BurstOfThreeSecondsOfWorkLosesNothing) {
  EXPECT_THAT(offer_load({3, 3}, 500ms).refused_counts, kNoRefusals);
  const Outcome outcome = offer_load({0.025, 0.025}, 5s);
  EXPECT_THAT(outcome.refused_counts, kNoRefusals);
  EXPECT_THAT(outcome.max_delays, testing::Each(testing::Lt(3s)));
}

TEST_F(RequestQueueTest, SurgeAtHighLoadKeepsThroughputAndEndsWithinTwoSeconds) {
  offer_load({0.425, 0.425}, 5s);
  for (int second = 0; second < 2; ++second) {
    const Outcome surge = offer_load({4.25, 4.25}, 1s);
    EXPECT_GT(surge.goodputs[kUplink] + surge.goodputs[kDownlink], 0.5);
    EXPECT_LT(surge.max_refusal_delay, 500ms);
  }
  offer_load({0.425, 0.425}, 2s);
  const Outcome outcome = offer_load({0.425, 0.425}, 10s);
  EXPECT_THAT(outcome.refused_counts, kNoRefusals);
  EXPECT_THAT(outcome.max_delays, testing::Each(testing::Lt(5ms)));
}

TEST_F(RequestQueueTest, StallOfOneSecondAtHighLoadLosesNothing) {
  offer_load({0.425, 0.425}, 5s);
  now_ += 1s;
  for (int count = 0; count < 0.425 * kCapacityPerS; ++count) {
    send_request(kUplink);
    send_request(kDownlink);
  }
  EXPECT_THAT(offer_load({0.425, 0.425}, 10s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueTest, LinkLimitsAdmissionLikeCpuTime) {
  constexpr double kLinkCapacity = 0.1;
  link_time_ = std::chrono::round<Duration>(1s / (kLinkCapacity * kCapacityPerS));
  for (const double load : {1.2, 2.0, 3.0}) {
    SCOPED_TRACE(load);
    const Loads loads = {load * kLinkCapacity / 2, load * kLinkCapacity / 2};
    offer_load(loads, 30s);
    const Outcome outcome = offer_load(loads, 30s);  // The level oscillates within seconds.
    EXPECT_NEAR((outcome.goodputs[kUplink] + outcome.goodputs[kDownlink]) / kLinkCapacity, 1, 0.15);
    EXPECT_THAT(outcome.max_delays, testing::Each(testing::Lt(2s)));
  }
  offer_load({kLinkCapacity / 4, kLinkCapacity / 4}, 3s);
  EXPECT_THAT(offer_load({kLinkCapacity / 4, kLinkCapacity / 4}, 5s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueTest, GrowingLinkQueueCausesRefusalsBeforeItTakesTwoSeconds) {
  link_time_ = 10 * (kServiceTime + kReadTime);
  const Outcome outcome = offer_load({0.06, 0.06}, 30s);
  EXPECT_THAT(outcome.max_delays, testing::Each(testing::Lt(2s)));
  EXPECT_GT(outcome.goodputs[kUplink] + outcome.goodputs[kDownlink], 0.085);
}

TEST_F(RequestQueueTest, LinkQueueThatDrainsWithinSecondsCausesNoRefusal) {
  link_idle_at_ = now_ + 3s;
  link_time_ = 5 * (kServiceTime + kReadTime);
  EXPECT_THAT(offer_load({0.06, 0.06}, 10s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueTest, ShortDeficitSoonAfterOverloadLosesNothing) {
  offer_load({1, 1}, 8s);
  offer_load({0.425, 0.425}, 5s);
  EXPECT_THAT(offer_load({0.6, 0.6}, 1s).refused_counts, kNoRefusals);
  EXPECT_THAT(offer_load({0.425, 0.425}, 3s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueTest, RefusesNewCallsFirstAndEstablishedOnesNever) {
  const Loads loads = {0.2, 0.2, 1, 0.2};
  EXPECT_EQ(offer_load(loads, 7s).refused_counts[kBye], 0);
  const Outcome outcome = offer_load(loads, 3s);
  EXPECT_GT(outcome.goodputs[kUplink] + outcome.goodputs[kDownlink], 0.36);
  EXPECT_GT(outcome.goodputs[kCall], 0.2);
  EXPECT_EQ(outcome.refused_counts[kBye], 0);
  EXPECT_LT(outcome.max_delays[kBye], 40ms);
}

class RequestQueueCallTest : public RequestQueueTest, public testing::WithParamInterface<double> {
 protected:
  static constexpr double kCallCapacity = 1.0 / 6;

  // Each BYE stands for a message of an established call.
  RequestQueueCallTest() {
    call_requests_ = {{100ms, kPhoneBye}, {2s, kPhoneBye}, {2s, kBye}, {4s, kBye}, {4s, kPhoneBye}};
  }
  Outcome offer_calls(double load, Duration duration) {
    return offer_load({0, 0, load * kCallCapacity}, duration);
  }
};

TEST_P(RequestQueueCallTest, AdmitsCallsSteadilyAndRecovers) {
  offer_calls(GetParam(), 20s);
  for (int second = 0; second < 15; ++second) {
    const Outcome outcome = offer_calls(GetParam(), 1s);
    EXPECT_NEAR(outcome.goodputs[kCall] / kCallCapacity, 1, 0.5);
    EXPECT_LT(outcome.max_delays[kPhoneBye], 700ms);
  }
  offer_calls(0.85, 2s);
  EXPECT_THAT(offer_calls(0.85, 10s).refused_counts, kNoRefusals);
}

INSTANTIATE_TEST_SUITE_P(Loads, RequestQueueCallTest, testing::Values(1.2, 2, 3));

// The messages of a call that rings for 1 to 3 s, is held, and ends after 7 s.
class RequestQueueLongCallTest : public RequestQueueTest,
                                 public testing::WithParamInterface<double> {
 protected:
  static constexpr double kCallCapacity = 1.0 / 13;

  RequestQueueLongCallTest() {
    call_requests_ = {{100ms, kBye},       {300ms, kPhoneBye},  {1500ms, kPhoneBye},
                      {2s, kPhoneBye},     {2500ms, kBye},      {4s, kPhoneBye},
                      {4200ms, kBye},      {4500ms, kPhoneBye}, {5s, kPhoneBye},
                      {6500ms, kPhoneBye}, {6700ms, kBye},      {7s, kPhoneBye}};
  }
  Outcome offer_calls(double load, Duration duration) {
    return offer_load({0, 0, load * kCallCapacity}, duration);
  }
};

TEST_P(RequestQueueLongCallTest, AdmitsCallsInEverySecondAndRecovers) {
  offer_calls(0.7, 20s);
  offer_calls(GetParam(), 10s);
  double total_goodput = 0;
  for (int second = 0; second < 20; ++second) {
    const Outcome outcome = offer_calls(GetParam(), 1s);
    EXPECT_NEAR(outcome.goodputs[kCall] / kCallCapacity, 1, 0.4);
    EXPECT_LT(outcome.max_delays[kPhoneBye], 500ms);
    total_goodput += outcome.goodputs[kCall] / kCallCapacity;
  }
  EXPECT_GT(total_goodput / 20, 0.9);
  service_time_ = kServiceTime / 10;
  offer_calls(GetParam(), 4s);
  EXPECT_THAT(offer_calls(GetParam(), 3s).refused_counts, kNoRefusals);
}

INSTANTIATE_TEST_SUITE_P(Loads, RequestQueueLongCallTest, testing::Values(1.2, 2, 3));

TEST_F(RequestQueueCallTest, CallsThatBeginAfterAnotherOverloadAreAdmitted) {
  offer_load({1, 1}, 8s);
  offer_load({}, 1s);
  EXPECT_THAT(offer_calls(0.7, 10s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueCallTest, AdmitsAllCallsSoonAfterWorkerBecomesFaster) {
  offer_calls(3, 20s);
  service_time_ = kServiceTime / 10;
  offer_calls(3, 6s);
  EXPECT_THAT(offer_calls(3, 5s).refused_counts, kNoRefusals);
}

TEST_F(RequestQueueTest, HeavyUserNeitherDelaysNorExcludesOthers) {
  const Outcome outcome = offer_load({0.2, 0.2, 0.1, 0, 2}, 10s);
  for (const Kind kind : {kUplink, kDownlink, kCall}) {
    EXPECT_LT(outcome.max_delays[kind], 150ms);
    // One identity in 16 million shares the heavy one's limiters.
    EXPECT_LT(outcome.refused_counts[kind], 3);
  }
  EXPECT_GT(outcome.goodputs[kHeavyUser], 0.1);
}

TEST_F(RequestQueueTest, DiscardsPhonesRequestsAfterPause) {
  offer_load({5}, 100ms);
  while (!trunk_socket_.empty()) run_batch();
  now_ += timing::kPauseThreshold + 1ms;
  const Outcome outcome = offer_load({}, 1s);
  EXPECT_EQ(outcome.goodputs[kUplink], 0);
  EXPECT_GT(outcome.refused_counts[kUplink], 0);
}

TEST(UplinkAdmissionTest, ForgetsLevelThatIsNotRepeated) {
  const MonotonicTime now{1h};
  proxy::UplinkAdmission admission;
  admission.set_level(now, {.fractions = {}});
  EXPECT_FALSE(admission.try_admit_fragment(now, "alice", {}, {}));
  EXPECT_TRUE(admission.try_admit_fragment(now + timing::kAdmissionLifetime, "alice", {}, {}));
}

TEST(UplinkAdmissionTest, RefusesRetransmissionOnlyWhileOriginalIsQueued) {
  const MonotonicTime now{1h};
  proxy::UplinkAdmission admission;
  admission.set_level(now, {.queue_delay = 2s});
  const GatewayNameFrame name{.is_retransmission = true, .priority = MessagePriority::kNewCall};
  EXPECT_TRUE(admission.is_premature(now, name, 1s));
  EXPECT_FALSE(admission.is_premature(now, name, 3s));
  EXPECT_FALSE(admission.is_premature(now, {.is_retransmission = true}, 1s));
}

}  // namespace
}  // namespace sigedge::gateway
