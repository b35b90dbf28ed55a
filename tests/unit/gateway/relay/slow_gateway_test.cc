// Gateway 0 stalls while phones that name it keep sending.

#include <gmock/gmock.h>

#include "unit/gateway/trunk_cluster.h"

namespace sigedge::gateway {
namespace {

class SlowGatewayTest : public TrunkClusterTest {
 protected:
  struct Summary {
    int lost_count = 0;
    int duplicate_count = 0;
    Duration max_delay{};
    Duration last_delayed_send{};  // Since the start of send_messages().
  };

  SlowGatewayTest() { advance_time(GetParam() * kStep); }

  void pause_gateway(std::size_t zone_index, Duration duration) {
    for (GatewayNode& gateway : gateways_) {
      if (gateway.zone_index == zone_index) gateway.paused_until = now_ + duration;
    }
  }

  // No acknowledgement arrives, so each phone retransmits on its third route, and then on its
  // first. Their timeouts are those of round-trip times from 20 to 300 ms.
  Summary send_messages(Duration duration) {
    const MonotonicTime start = now_;
    const GatewayId gateway_id = make_gateway_id(1);
    std::vector<std::pair<Message, MonotonicTime>> messages;
    std::multimap<MonotonicTime, std::pair<Message, std::size_t>> retransmissions;
    advance_time(duration + 3s, [&] {
      while (!retransmissions.empty() && retransmissions.begin()->first <= now_) {
        const auto [message, route_index] =
            retransmissions.extract(retransmissions.begin()).mapped();
        send_copy(message, route_index, {gateway_id, 1, /*is_retransmission=*/true});
      }
      if (now_ - start > duration) return;
      for (const Duration timeout : {110ms, 250ms, 530ms}) {
        const Message message = messages.emplace_back(make_message(), now_).first;
        for (const std::size_t index : {0, 1}) send_copy(message, index, {gateway_id, 2});
        retransmissions.emplace(now_ + timeout, std::pair(message, 2));
        retransmissions.emplace(now_ + timeout + 700ms, std::pair(message, 0));
      }
    });
    Summary summary;
    for (const auto& [message, sent_at] : messages) {
      const std::vector<Delivery>& deliveries = deliveries_[message.endpoint];
      summary.lost_count += deliveries.empty() ? 1 : 0;
      summary.duplicate_count += deliveries.size() > 1 ? 1 : 0;
      if (deliveries.empty() || deliveries.front().time == sent_at) continue;
      summary.max_delay = std::max(summary.max_delay, deliveries.front().time - sent_at);
      summary.last_delayed_send = sent_at - start;
    }
    return summary;
  }

  [[nodiscard]] bool is_offered_first(std::size_t zone_index) {
    for (int count = 0; count < 100; ++count) {
      const GatewayOfferFrame offer = proxies_[0].trunks.make_offer(make_message().endpoint);
      if (offer.gateway_ids[0] == make_gateway_id(zone_index + 1)) return true;
    }
    return false;
  }
};

TEST_P(SlowGatewayTest, DeliversEachMessageOnceAndWithinOneSecondAfterAnyPause) {
  for (const Duration pause :
       {80ms, 130ms, 180ms, 230ms, 300ms, 700ms, 800ms, 900ms, 1500ms, 2400ms}) {
    SCOPED_TRACE(testing::Message() << "pause of " << pause / 1ms << " ms");
    pause_gateway(0, pause);
    const Summary summary = send_messages(1s);
    EXPECT_EQ(summary.lost_count, 0);
    EXPECT_EQ(summary.duplicate_count, 0);
    EXPECT_LT(summary.max_delay, 1s);
    EXPECT_LT(summary.last_delayed_send, 300ms);
    advance_time(PeerRanking::kMaxHoldTime);
  }
}

TEST_P(SlowGatewayTest, DelaysNoMessageWhileTheTrunksOfASilentGatewayTimeOut) {
  pause_gateway(0, 1min);
  EXPECT_LT(send_messages(4s).last_delayed_send, 300ms);
}

// The gateway delivers the originals, and nothing tells the proxies so.
TEST_P(SlowGatewayTest, DeliversNoDuplicateAfterTwoTcpTimeoutsOfTheGatewaysOutput) {
  for (Link& link : links_) {
    if (link.gateway->zone_index == 0) link.stalled_until = now_ + 600ms;
  }
  const Summary summary = send_messages(1s);
  EXPECT_EQ(summary.lost_count, 0);
  EXPECT_EQ(summary.duplicate_count, 0);
}

TEST_P(SlowGatewayTest, DeliversNoDuplicateWhileOnlyOneProxyFindsTheGatewaySlow) {
  for (Link& link : links_) {
    if (link.gateway->zone_index == 0 && link.proxy_index == 0) link.stalled_until = now_ + 2s;
  }
  const Summary summary = send_messages(2s);
  EXPECT_EQ(summary.lost_count, 0);
  EXPECT_EQ(summary.duplicate_count, 0);
  EXPECT_EQ(summary.max_delay, 0s);
  EXPECT_FALSE(gateways_[0].relay.is_avoided());
  EXPECT_TRUE(is_offered_first(0));
}

// Two gateways are avoided in turn. One proxy gets its phones' datagrams and its gateways' reports
// late.
TEST_P(SlowGatewayTest, DeliversEachMessageOnceWhileAvoidancesStartAndEnd) {
  struct Copy {
    Message message;
    std::size_t route_index;
    GatewayNameFrame name;
  };
  std::multimap<MonotonicTime, Copy> copies;
  const auto schedule_copy = [&](Duration delay, const Copy& copy) {
    const bool is_late = &get_route_proxy(copy.message, copy.route_index) == &proxies_[0];
    copies.emplace(now_ + delay + (is_late ? 900ms : 0ms), copy);
  };
  const auto send_due_copies = [&] {
    while (!copies.empty() && copies.begin()->first <= now_) {
      const Copy copy = copies.extract(copies.begin()).mapped();
      send_copy(copy.message, copy.route_index, copy.name);
    }
  };
  for (const std::size_t zone_index : {0, 1, 0}) {
    pause_gateway(zone_index, 400ms);
    advance_time(12s, [&] {
      for (Link& link : links_) {
        if (link.proxy_index == 0 && link.stalled_until < now_ - 100ms)
          link.stalled_until = now_ + 600ms;
      }
      const Message message = make_message();
      const GatewayId gateway_id = make_gateway_id(1 + generator_() % kZoneCount);
      const Duration timeout = 110ms + generator_() % 420 * 1ms;
      const std::uint8_t copy_count = 1 + generator_() % 2;
      for (std::size_t index = 0; index < copy_count; ++index)
        schedule_copy(0s, {message, index, {gateway_id, copy_count}});
      // Through a route that has no offer yet, the quorum is 0.
      const std::uint8_t quorum = generator_() % 2;
      schedule_copy(timeout, {message, 2, {gateway_id, quorum, /*is_retransmission=*/true}});
      schedule_copy(timeout + 700ms, {message, 0, {gateway_id, 1, /*is_retransmission=*/true}});
      send_due_copies();
    });
  }
  advance_time(5s, send_due_copies);
  EXPECT_EQ(deliveries_.size(), message_count_);
  EXPECT_EQ(std::ranges::count_if(deliveries_,
                                  [](const auto& entry) { return entry.second.size() != 1; }),
            0);
}

// Its first copy is delivered through one proxy, and its retransmission takes one that hears no
// heartbeats from the substitute, and has other shares.
TEST_P(SlowGatewayTest, DeliversOnceAtTheSubstituteOfAMissingGatewayWhateverAProxyMeasures) {
  proxies_[0].trunks.set_route_planner(std::make_shared<RoutePlanner>(
      planner_->apply_reports({}, {{proxies_[1].id, RouteCapacity{.share = 0}}})));
  for (Link& link : links_) {
    if (link.gateway->zone_index == 1 && link.proxy_index == 0) link.stalled_until = now_ + 2s;
  }
  advance_time(2s, [&] {
    const Message message = make_message();
    const GatewayId missing_id = make_gateway_id(kZoneCount + 1);
    for (const std::size_t index : {0, 1, 2})
      send_copy(message, index, {missing_id, 1, index != 0});
  });
  advance_time(1s);
  EXPECT_EQ(deliveries_.size(), message_count_);
  for (const auto& [endpoint, deliveries] : deliveries_) ASSERT_EQ(deliveries.size(), 1);
}

// The phone's clock is ahead of the proxy's latest tick.
TEST_P(SlowGatewayTest, RefusesNoSingleCopyForASilentGateway) {
  pause_gateway(0, 1min);
  advance_time(1200ms);
  advance_time(200ms, [&] {
    const Message message = make_message();
    send_copy(message, 0, {make_gateway_id(1), 1, false, MessagePriority::kNewRequest});
    ASSERT_EQ(deliveries_[message.endpoint].size(), 1);
  });
}

TEST_P(SlowGatewayTest, AvoidsFlappingGatewayUntilItHasBeenGoodForTheHoldTime) {
  pause_gateway(0, 300ms);
  advance_time(3s);
  EXPECT_TRUE(gateways_[0].relay.is_avoided());
  EXPECT_FALSE(gateways_.back().relay.is_avoided());
  EXPECT_FALSE(is_offered_first(0));
  pause_gateway(0, 1500ms);
  EXPECT_EQ(send_messages(2s).max_delay, 0s);
  advance_time(PeerRanking::kMinHoldTime - 2s);
  EXPECT_FALSE(gateways_[0].relay.is_avoided());
  EXPECT_TRUE(is_offered_first(0));
}

TEST_P(SlowGatewayTest, DemotesNoGatewayWhenMostStall) {
  pause_gateway(0, 1s);
  pause_gateway(1, 1s);
  advance_time(2s);
  for (const std::size_t zone_index : {0, 1, 2}) EXPECT_TRUE(is_offered_first(zone_index));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowGatewayTest, testing::Range(0, 10));

}  // namespace
}  // namespace sigedge::gateway
