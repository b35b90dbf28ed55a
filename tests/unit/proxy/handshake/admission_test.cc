#include "proxy/handshake/admission.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sigedge::proxy {
namespace {

class AdmissionTest : public testing::Test {
 protected:
  // Makes hash collisions between limiter keys the same in every run.
  class ZeroRandom : public RandomSource {
    void fill_bytes(MutableByteView output) override { std::ranges::fill(output, 0); }
  };

  AdmissionDecision request_admission(std::string_view source = "192.0.2.1",
                                      const std::optional<FlowId>& renewed_flow_id = {}) {
    return controller_.decide_admission(now_, load_, *parse_ip_address(source), renewed_flow_id);
  }

  // Returns "new", "renewal" or the name of the refusal reason.
  template <typename... Arguments>
  std::string_view describe_decision(Arguments... arguments) {
    const AdmissionDecision decision = request_admission(arguments...);
    if (const auto* refusal = std::get_if<Refusal>(&decision)) {
      EXPECT_GE(refusal->retry_after, AdmissionController::kMinRetryDelay);
      return kRefusalReasonNames[static_cast<std::size_t>(refusal->reason)];
    }
    return std::get<HandshakePriority>(decision) == HandshakePriority::kRenewal ? "renewal" : "new";
  }

  std::string_view describe_renewal(std::uint8_t flow_number) {
    return describe_decision("192.0.2.1", FlowId{{flow_number}});
  }

  MonotonicTime now_{1h};
  ProxyLoad load_{.handshake_interval = 1ms};
  ZeroRandom random_;
  AdmissionController controller_{{.source_limit = {.rate_per_s = 10, .burst = 2},
                                   .renewal_limit = {.rate_per_s = 10, .burst = 4}},
                                  random_};
};

TEST_F(AdmissionTest, OverloadRefusesNewFlowsButNotRenewals) {
  load_.new_flow_queue_delay = 201ms;
  EXPECT_EQ(describe_decision(), "queue_delay");
  EXPECT_EQ(describe_renewal(1), "renewal");
  load_ = {.is_worker_overloaded = true};
  EXPECT_EQ(describe_decision(), "data_path_load");
  EXPECT_EQ(describe_renewal(2), "renewal");
  load_ = {};
  EXPECT_EQ(describe_decision(), "new");
}

TEST_F(AdmissionTest, DrainLostQuorumAndFullRenewalQueueRefuseRenewalsToo) {
  load_ = {.has_store_quorum = false};
  EXPECT_EQ(describe_renewal(1), "store");
  load_ = {.is_draining = true};
  EXPECT_EQ(describe_renewal(1), "draining");
  load_ = {.new_flow_queue_delay = 201ms, .renewal_queue_delay = 201ms};
  EXPECT_EQ(describe_renewal(1), "renewal");
  load_ = {.new_flow_queue_delay = 1001ms, .renewal_queue_delay = 1001ms};
  EXPECT_EQ(describe_renewal(1), "queue_delay");
}

TEST_F(AdmissionTest, RenewalPriorityIsLimitedPerFlowAndInTotal) {
  load_.new_flow_queue_delay = 1s;
  EXPECT_EQ(describe_renewal(1), "renewal");
  EXPECT_EQ(describe_renewal(1), "renewal");
  for (int index = 0; index < 100; ++index) EXPECT_EQ(describe_renewal(1), "queue_delay");
  EXPECT_EQ(describe_renewal(2), "renewal");
  EXPECT_EQ(describe_renewal(3), "renewal");
  EXPECT_EQ(describe_renewal(4), "queue_delay");
  load_.new_flow_queue_delay = {};
  EXPECT_EQ(describe_renewal(5), "new");
}

TEST_F(AdmissionTest, SourceLimitAppliesPerIpv4AddressAndPerIpv6Prefix) {
  for (const char* source : {"192.0.2.1", "192.0.2.1", "2001:db8::1", "2001:db8::2"}) {
    EXPECT_EQ(describe_decision(source), "new");
  }
  EXPECT_EQ(describe_decision("192.0.2.1"), "source_limit");
  EXPECT_EQ(describe_decision("2001:db8::3"), "source_limit");
  EXPECT_EQ(describe_decision("192.0.2.2"), "new");
  EXPECT_EQ(describe_decision("2001:db8:0:1::1"), "new");
  EXPECT_EQ(describe_renewal(1), "renewal");
  now_ += 100ms;
  EXPECT_EQ(describe_decision("192.0.2.1"), "new");
}

TEST_F(AdmissionTest, OneSourceLeavesRenewalPriorityToOthers) {
  controller_ = AdmissionController({}, random_);
  load_.new_flow_queue_delay = 1s;
  for (int index = 0; index < 500; ++index) describe_renewal(index % 250);
  EXPECT_EQ(describe_renewal(250), "queue_delay");
  EXPECT_EQ(describe_decision("192.0.2.2", FlowId{{251}}), "renewal");
}

TEST_F(AdmissionTest, RetryHintFollowsTheExcessLoad) {
  load_.new_flow_queue_delay = 1s;
  const auto measure_hint_ms = [&](int refusals_per_s) {
    Duration hint{};
    for (int index = 0; index < 5 * refusals_per_s; ++index) {
      now_ += Duration(1s) / refusals_per_s;
      hint = std::get<Refusal>(request_admission()).retry_after;
    }
    return static_cast<double>(hint / 1ms);
  };
  EXPECT_NEAR(measure_hint_ms(10'000), 5500, 100);
  EXPECT_EQ(measure_hint_ms(100'000), 30'000);
  now_ += 10s;
  EXPECT_NEAR(measure_hint_ms(10), 500, 10);
  load_.is_worker_overloaded = true;
  EXPECT_NEAR(measure_hint_ms(250), 5500, 100);
}

TEST_F(AdmissionTest, RefusedPhonesReturnAtThePaceOfAFullLink) {
  load_.link_interval = 25ms;
  load_.has_store_quorum = false;
  Duration hint{};
  for (int index = 0; index < 1000; ++index)
    hint = std::get<Refusal>(request_admission()).retry_after;
  EXPECT_EQ(hint, 25s);
  now_ += 30s;
  EXPECT_LT(std::get<Refusal>(request_admission()).retry_after, 1s);
}

TEST_F(AdmissionTest, PhonesThatOneFullLinkRefusesReturnAtThePaceOfAllProxies) {
  load_.link_interval = 25ms;
  load_.is_link_full = true;
  load_.saturated_fraction = 1.0 / 20;
  Duration hint{};
  for (int index = 0; index < 1000; ++index)
    hint = std::get<Refusal>(request_admission()).retry_after;
  EXPECT_EQ(hint, 1250ms);
}

TEST_F(AdmissionTest, ListenQueueOfAPauseCausesNoLongRetryHint) {
  // 83 handshakes arrive each second, during and after a pause of 7 s.
  load_.is_worker_overloaded = true;
  Duration max_hint{};
  for (int index = 0; index < 17 * 83; ++index) {
    now_ += index < 7 * 83 ? 50us : 12'000us;
    max_hint = std::max(max_hint, std::get<Refusal>(request_admission()).retry_after);
  }
  EXPECT_LT(max_hint / 1ms, 5500);
}

}  // namespace
}  // namespace sigedge::proxy
