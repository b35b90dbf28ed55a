// When a phone moves to its partner cell and back, and what that costs.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "client/routes/cell_selector.h"
#include "unit/client/fake_cluster.h"

namespace sigedge::client {
namespace {

constexpr Duration kGuestInterval = KeepalivePolicy{}.interval;

class GuestTest : public testing::Test {
 protected:
  GuestTest() {
    cluster_.add_partner_cell();
    cluster_.connect_phone();
    cluster_.run_for(5min);
  }

  void set_home_running(bool is_running) {
    for (const int index : cluster_.listed_indexes) cluster_.proxies[index].is_running = is_running;
  }
  [[nodiscard]] std::ptrdiff_t count_routes(const std::vector<int>& indexes) const {
    return std::ranges::count_if(indexes, [&](int index) {
      return cluster_.proxies[index].is_running &&
             cluster_.can_reach_phone(cluster_.proxies[index]);
    });
  }
  FakeCluster::Proxy& get_entry_proxy() { return cluster_.proxies[cluster_.partner_indexes[0]]; }

  FakeCluster cluster_;
};

TEST_F(GuestTest, MessageReachesThePartnerWithinTheTakeoverBound) {
  set_home_running(false);
  EXPECT_LT(cluster_.send_message(), timing::kMaxTakeoverDelay);
  cluster_.run_for(2 * kGuestInterval);
  EXPECT_TRUE(cluster_.get_status().is_guest);
  EXPECT_EQ(count_routes(cluster_.partner_indexes), 3);
  EXPECT_EQ(cluster_.connection_count, 1);
}

// Returns how long a message takes whose home has just failed.
Duration send_across_clocks(Duration partner_clock_error) {
  FakeCluster cluster;
  cluster.checks_deadlines = true;
  cluster.add_partner_cell();
  for (const int index : cluster.partner_indexes)
    cluster.proxies[index].clock_error = partner_clock_error;
  cluster.connect_phone();
  cluster.run_for(5min);
  for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
  return cluster.send_message();
}

TEST(GuestClockTest, PendingMessageReachesAPartnerWithAnotherClock) {
  for (const Duration error : {-3600s, -90s, -32s, -20s, 5s, 12s, 90s, 3600s})
    EXPECT_LT(send_across_clocks(error), timing::kMaxTakeoverDelay) << error / 1s;
}

// Expected to fail: the partner may have accepted an earlier copy, so the deadline must stay (I8).
TEST(GuestClockTest, PendingMessageReachesAPartnerWhoseClockDiffersByAboutItsTimeout) {
  for (const Duration error : {-30s, 9s}) {
    EXPECT_NONFATAL_FAILURE(EXPECT_LT(send_across_clocks(error), timing::kMaxTakeoverDelay),
                            "send_across_clocks");
  }
}

// Returns how long a phone needs whose home fails at `phase` of a round, before it has copied the
// record: until the acknowledgement of a message or, if `is_idle`, until it has a route.
Duration replace_uncopied_flow(Duration phase, bool is_idle) {
  FakeCluster cluster;
  cluster.add_partner_cell();
  cluster.refuses_connections = false;
  cluster.connect_phone();
  cluster.run_for(phase);
  for (FakeCluster::Proxy& proxy : cluster.proxies) proxy.has_record = false;
  for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
  const Duration delay = is_idle ? cluster.run_until([&] {
    return cluster.handshake_count == 2 && cluster.get_status().answering_route_count != 0;
  })
                                 : cluster.send_message();
  EXPECT_EQ(cluster.connection_count, 2);
  return delay;
}

TEST(UncopiedFlowTest, IsReplacedInThePartnerWithinTheBoundsOfAGuest) {
  for (Duration phase = 0s; phase < 4 * kGuestInterval; phase += 1700ms) {
    EXPECT_LT(replace_uncopied_flow(phase, /*is_idle=*/false), timing::kMaxTakeoverDelay)
        << phase / 1ms;
    EXPECT_LT(replace_uncopied_flow(phase, /*is_idle=*/true),
              kGuestInterval + timing::kMaxTakeoverDelay)
        << phase / 1ms;
  }
}

TEST_F(GuestTest, FlowWhoseHomeFailsBeforeItsFirstPlanIsReplacedInThePartner) {
  cluster_.refuses_connections = false;
  cluster_.renew_flow();
  cluster_.run_until([&] { return cluster_.handshake_count == 2; });
  set_home_running(false);
  for (FakeCluster::Proxy& proxy : cluster_.proxies) proxy.has_record = false;
  EXPECT_LT(cluster_.send_message(), timing::kMaxTakeoverDelay);
  EXPECT_EQ(cluster_.connection_count, 3);
}

TEST_F(GuestTest, UncopiedFlowIsKeptWhileItsHomeAnswers) {
  for (const int index : cluster_.partner_indexes) cluster_.proxies[index].has_record = false;
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].offer.lacks_core = true;
  cluster_.submit_message(500);
  cluster_.run_for(5min);
  EXPECT_EQ(cluster_.connection_count, 1);
}

TEST_F(GuestTest, OutageOfThePhonesLinkReplacesNoUncopiedFlow) {
  for (const int index : cluster_.partner_indexes) cluster_.proxies[index].has_record = false;
  for (Duration outage = 1s; outage < 50s; outage += 1300ms) {
    cluster_.has_ipv4 = false;
    if (outage / 1s % 2 == 0) cluster_.submit_message(500);
    cluster_.run_for(outage);
    cluster_.has_ipv4 = true;
    cluster_.run_for(5min);
    ASSERT_EQ(cluster_.handshake_count, 1) << outage / 1ms;
  }
}

TEST_F(GuestTest, IdlePhoneIsReachableWithinAnIntervalAndTheTakeoverBound) {
  cluster_.run_until_next_round();
  cluster_.run_for(1s);
  set_home_running(false);
  EXPECT_LT(cluster_.run_until([&] { return count_routes(cluster_.partner_indexes) != 0; }),
            kGuestInterval + timing::kMaxTakeoverDelay);
}

TEST_F(GuestTest, CellWithoutGatewaysIsLostToo) {
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].has_gateway = false;
  EXPECT_LT(cluster_.send_message(), timing::kMaxTakeoverDelay);
}

TEST_F(GuestTest, CellWithoutACoreIsLeftUntilItHasOne) {
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].offer.lacks_core = true;
  EXPECT_LT(cluster_.send_message(), timing::kMaxTakeoverDelay);
  for (int count = 0; count < 200; ++count) {
    cluster_.run_for(7s);
    ASSERT_EQ(cluster_.send_message(), FakeCluster::kRtt);
  }
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].offer.lacks_core = false;
  cluster_.run_for(CellSelector::kReturnRoundCount * kGuestInterval);
  EXPECT_FALSE(cluster_.get_status().is_guest);
  EXPECT_EQ(cluster_.connection_count, 1);
}

// Expected to fail: responses for other cells' core nodes are acknowledged, which clears the flag.
TEST_F(GuestTest, PhoneThatAnswersOtherCellsLeavesACellWithoutACore) {
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].offer.lacks_core = true;
  cluster_.submit_message(500);
  for (Duration elapsed{}; elapsed < timing::kMaxTakeoverDelay; elapsed += 100ms) {
    for (const int index : cluster_.listed_indexes)
      cluster_.send_unprompted(cluster_.proxies[index], {AckFrame{}});
    cluster_.run_for(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(cluster_.get_status().is_guest), "is_guest");
}

TEST_F(GuestTest, IdlePhoneLeavesACellWithoutACoreWithinAnInterval) {
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].offer.lacks_core = true;
  EXPECT_LT(cluster_.run_until([&] { return cluster_.get_status().is_guest; }),
            kGuestInterval + timing::kMaxTakeoverDelay);
}

TEST_F(GuestTest, OneProxyWithoutACoreMovesNoPhone) {
  cluster_.proxies[0].offer.lacks_core = true;
  for (int count = 0; count < 50; ++count) {
    cluster_.run_for(7s);
    ASSERT_EQ(cluster_.send_message(), FakeCluster::kRtt);
  }
  EXPECT_EQ(get_entry_proxy().keepalive_count, 0);
}

TEST_F(GuestTest, PhoneKeepsItsRoutesWhileNeitherCellHasACore) {
  for (FakeCluster::Proxy& proxy : cluster_.proxies) proxy.offer.lacks_core = true;
  for (int round = 0; round < 12; ++round) {
    const int initial_count = cluster_.datagram_count;
    cluster_.run_for(timing::compute_round_period(kGuestInterval));
    EXPECT_LE(cluster_.datagram_count - initial_count, kRouteCount + 1) << round;
    EXPECT_EQ(count_routes(cluster_.listed_indexes), 3);
  }
  for (FakeCluster::Proxy& proxy : cluster_.proxies) proxy.offer.lacks_core = false;
  EXPECT_EQ(cluster_.send_message(), FakeCluster::kRtt);
  cluster_.run_for(2 * kGuestInterval);
  EXPECT_FALSE(cluster_.get_status().is_guest);
  EXPECT_EQ(cluster_.connection_count, 1);
}

// Expected to fail: a phone cannot tell a home that drops its datagrams from one that has failed.
TEST_F(GuestTest, HomeThatFailsJustAfterAnOverloadIsLeftWithinTheTakeoverBound) {
  cluster_.send_unprompted(cluster_.proxies[0], {OverloadFrame{}});
  cluster_.run_for(20s);
  set_home_running(false);
  cluster_.proxies[3].is_running = false;
  const Duration delay = cluster_.send_message();
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(delay, timing::kMaxTakeoverDelay), "delay");
  cluster_.run_for(15s);
  EXPECT_LT(cluster_.send_message(), timing::kMaxTakeoverDelay);
}

TEST_F(GuestTest, ProbeClassRanksCallsBeforeIdlePhones) {
  get_entry_proxy().traffic_class = TrafficClass::kOrdinary;
  set_home_running(false);
  const auto has_probe = [&] { return get_entry_proxy().traffic_class != TrafficClass::kOrdinary; };
  cluster_.run_until(has_probe);
  EXPECT_EQ(get_entry_proxy().traffic_class, TrafficClass::kNewRoute);

  FakeCluster caller;
  caller.add_partner_cell();
  caller.connect_phone();
  caller.submit_message(copy_bytes(to_byte_view("ACK sip:bob@example.com SIP/2.0\r\n\r\n")));
  caller.run_for(5min);
  for (const int index : caller.listed_indexes) caller.proxies[index].is_running = false;
  const FakeCluster::Proxy& entry = caller.proxies[caller.partner_indexes[0]];
  caller.run_until([&] { return entry.traffic_class != TrafficClass::kOrdinary; });
  EXPECT_EQ(entry.traffic_class, TrafficClass::kPathCheck);
}

TEST_F(GuestTest, OutageOfThePhonesLinkMovesNoPhone) {
  for (Duration outage = 1s; outage < 50s; outage += 1300ms) {
    cluster_.has_ipv4 = false;
    if (outage / 1s % 2 == 0) cluster_.submit_message(500);
    cluster_.run_for(outage);
    cluster_.has_ipv4 = true;
    cluster_.run_for(5min);
    ASSERT_EQ(get_entry_proxy().keepalive_count, 0) << outage / 1ms;
  }
}

TEST_F(GuestTest, GuestReturnsWithoutEverBeingUnreachable) {
  for (const int index : cluster_.partner_indexes) cluster_.proxies[index].clock_error = 20s;
  set_home_running(false);
  cluster_.run_for(20min);
  const int initial_count = cluster_.datagram_count;
  cluster_.run_for(CellSelector::kReturnRoundCount * kGuestInterval);
  EXPECT_LE(cluster_.datagram_count - initial_count, 3.2 * CellSelector::kReturnRoundCount);

  for (const int index : cluster_.listed_indexes)
    FakeCluster::restart_proxy(cluster_.proxies[index]);
  const Duration elapsed = cluster_.run_until(
      [&] {
        EXPECT_GE(count_routes(cluster_.listed_indexes) + count_routes(cluster_.partner_indexes),
                  2);
        return count_routes(cluster_.partner_indexes) == 0;
      },
      1h);
  EXPECT_LE(elapsed, CellSelector::kReturnRoundCount * kGuestInterval);
  EXPECT_FALSE(cluster_.get_status().is_guest);
  EXPECT_EQ(cluster_.send_message(), FakeCluster::kRtt);
  EXPECT_LT(cluster_.latest_message_deadline, cluster_.get_cluster_time() + kSendTimeout);
  EXPECT_EQ(cluster_.connection_count, 1);
}

TEST(GuestReturnTest, OneLostDatagramDelaysItBySecondsOnly) {
  const auto measure_return = [](int lost_number) {
    FakeCluster cluster;
    cluster.add_partner_cell();
    cluster.connect_phone();
    for (const int index : cluster.listed_indexes) cluster.proxies[index].is_running = false;
    cluster.run_for(5min);
    for (const int index : cluster.listed_indexes)
      FakeCluster::restart_proxy(cluster.proxies[index]);
    cluster.drops_datagram = [&, count = 0](const FakeCluster::Proxy& proxy) mutable {
      return !proxy.planned_indexes && ++count == lost_number;
    };
    return cluster.run_until([&] { return !cluster.get_status().is_guest; }, 1h);
  };
  // The probe, the keepalive and the challenge's answer, and the reply to each.
  for (int number = 1; number <= 6; ++number)
    EXPECT_LT(measure_return(number), measure_return(0) + 2s) << number;
}

TEST_F(GuestTest, RetransmissionAtTheReturnGoesToTheGatewayThatMayHaveDelivered) {
  set_home_running(false);
  cluster_.run_for(5min);
  const auto sum_home_counts = [&](int FakeCluster::Proxy::*member) {
    int sum = 0;
    for (const int index : cluster_.listed_indexes) sum += cluster_.proxies[index].*member;
    return sum;
  };
  const int keepalive_count = sum_home_counts(&FakeCluster::Proxy::keepalive_count);
  for (const int index : cluster_.listed_indexes)
    FakeCluster::restart_proxy(cluster_.proxies[index]);
  cluster_.run_until(
      [&] { return sum_home_counts(&FakeCluster::Proxy::keepalive_count) > keepalive_count; }, 1h);
  cluster_.is_gateway_acknowledging = false;
  cluster_.submit_message(500);
  cluster_.run_for(FakeCluster::kRtt);
  cluster_.is_gateway_acknowledging = true;
  cluster_.run_for(kSendTimeout);
  EXPECT_FALSE(cluster_.get_status().is_guest);
  EXPECT_EQ(sum_home_counts(&FakeCluster::Proxy::fragment_count), 0);
}

TEST_F(GuestTest, LateAnswerOfTheHomeMovesNoGuest) {
  set_home_running(false);
  cluster_.run_for(5min);
  set_home_running(true);
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].reply_delay = 3s;
  const int initial_count = cluster_.proxies[0].keepalive_count;
  cluster_.run_for(1h);
  EXPECT_EQ(cluster_.proxies[0].keepalive_count, initial_count);
  EXPECT_TRUE(cluster_.get_status().is_guest);
}

TEST_F(GuestTest, GuestReturnsAtOnceIfThePartnerFails) {
  for (const int index : cluster_.partner_indexes) cluster_.proxies[index].clock_error = 20s;
  set_home_running(false);
  cluster_.run_for(10min);
  set_home_running(true);
  for (const int index : cluster_.partner_indexes) cluster_.proxies[index].is_running = false;
  cluster_.run_for(2 * kGuestInterval + timing::kMaxTakeoverDelay);
  EXPECT_FALSE(cluster_.get_status().is_guest);
  EXPECT_EQ(cluster_.send_message(), FakeCluster::kRtt);
  EXPECT_LT(cluster_.latest_message_deadline, cluster_.get_cluster_time() + kSendTimeout);
}

TEST_F(GuestTest, GuestStaysWhileItsHomeHasNoGateway) {
  set_home_running(false);
  cluster_.run_for(5min);
  set_home_running(true);
  for (const int index : cluster_.listed_indexes) cluster_.proxies[index].has_gateway = false;
  for (int count = 0; count < 200; ++count) {
    ASSERT_EQ(cluster_.send_message(), FakeCluster::kRtt);
    ASSERT_TRUE(cluster_.get_status().is_guest);
    cluster_.run_for(7s);
  }
}

}  // namespace
}  // namespace sigedge::client
