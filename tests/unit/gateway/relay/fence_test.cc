// Phones still name gateway 0 after it has failed, and then one of their two proxies fails too.

#include <gmock/gmock.h>

#include "unit/gateway/trunk_cluster.h"

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

class FenceTest : public TrunkClusterTest {
 protected:
  static constexpr std::size_t kNamedZone = 0;
  static constexpr Duration kFencingTime = timing::kTrunkSilenceTimeout + 2500ms;

  // Returns a message of a phone whose third route is in kNamedZone.
  Message make_phone_message() {
    Message message = make_message();
    while (&get_route_proxy(message, 2) != &proxies_[kNamedZone]) message = make_message();
    return message;
  }

  void block_links(const std::function<bool(const Link&)>& is_blocked) {
    for (Link& link : links_) {
      if (is_blocked(link)) link.blocked_until = kNoDeadline;
    }
  }
  void cut_off_named_gateway() {
    block_links([](const Link& link) { return link.gateway->zone_index == kNamedZone; });
  }

  GatewayId get_successor(const Message& message) {
    const auto offered_ids = get_route_trunks(message, 2).make_offer(message.endpoint).gateway_ids;
    return offered_ids[offered_ids[0] == make_gateway_id(kNamedZone + 1) ? 1 : 0];
  }

  const std::vector<Delivery>& send_first_copy(const Message& message, std::size_t route_index,
                                               GatewayId successor_id) {
    const ShortEpoch other_epoch = get_route_proxy(message, 1 - route_index).epoch;
    send_copy(message, route_index,
              {.gateway_id = make_gateway_id(kNamedZone + 1),
               .diversion_quorum = 2,
               .succession = Succession::make(successor_id, other_epoch)});
    return deliveries_[message.endpoint];
  }
  const std::vector<Delivery>& send_first_copy(const Message& message, std::size_t route_index) {
    return send_first_copy(message, route_index, get_successor(message));
  }
};

TEST_P(FenceTest, OneCopySufficesForAKeepaliveIntervalAlsoAfterTheOtherProxyHasFailed) {
  cut_off_named_gateway();
  advance_time(kFencingTime);
  block_links([](const Link& link) { return link.proxy_index == 1; });
  advance_time(30s, [&] {
    const Message message = make_phone_message();
    const std::size_t route_index = &get_route_proxy(message, 0) == &proxies_[1] ? 1 : 0;
    ASSERT_THAT(send_first_copy(message, route_index), SizeIs(1));
  });
}

TEST_P(FenceTest, OneCopyDoesNotSufficeWhileTheOtherProxyHasTheNamedGateway) {
  block_links([](const Link& link) {
    return link.gateway->zone_index == kNamedZone && link.proxy_index != 1;
  });
  advance_time(kFencingTime);
  const Message message = make_phone_message();
  const std::size_t route_index = &get_route_proxy(message, 0) == &proxies_[1] ? 1 : 0;
  EXPECT_THAT(send_first_copy(message, route_index), IsEmpty());
}

TEST_P(FenceTest, OneCopyDoesNotSufficeForAMessageFromBeforeTheLoss) {
  const Message message = make_phone_message();
  const GatewayId successor_id = get_successor(message);
  EXPECT_THAT(send_first_copy(message, 0), SizeIs(1));
  cut_off_named_gateway();
  advance_time(kFencingTime);
  EXPECT_THAT(send_first_copy(message, 1, successor_id), SizeIs(1));
}

TEST_P(FenceTest, OneCopyDoesNotSufficeFromAPhoneWhoseClockIsAheadOfTheFence) {
  Message message = make_phone_message();
  message.deadline += 10s;
  const GatewayId successor_id = get_successor(message);
  send_first_copy(message, 0);
  cut_off_named_gateway();
  advance_time(kFencingTime);
  EXPECT_THAT(send_first_copy(message, 1, successor_id), SizeIs(1));
}

TEST_P(FenceTest, OneCopyDoesNotSufficeAtAnotherGatewayThanTheSuccessor) {
  cut_off_named_gateway();
  advance_time(kFencingTime);
  const Message message = make_phone_message();
  const GatewayId other_id = make_gateway_id(get_successor(message) == make_gateway_id(2) ? 3 : 2);
  EXPECT_THAT(send_first_copy(message, 0, other_id), IsEmpty());
  EXPECT_THAT(send_first_copy(message, 1, other_id), SizeIs(1));
}

TEST_P(FenceTest, OneCopyDoesNotSufficeAfterTheOtherProxyHasRestarted) {
  cut_off_named_gateway();
  advance_time(kFencingTime);
  const Message message = make_phone_message();
  get_route_proxy(message, 1).epoch = ShortEpoch{0xffff};
  EXPECT_THAT(send_first_copy(message, 0), IsEmpty());
}

// Proxy 1 then has the named gateway again, and proxy 2 still lacks it.
TEST_P(FenceTest, DeliversTwoCopiesOnceAfterAFencedGatewayHasReturned) {
  cut_off_named_gateway();
  advance_time(kFencingTime);
  for (Link& link : links_) {
    if (link.proxy_index != 2) link.blocked_until = now_;
  }
  advance_time(60s, [&] {
    const Message message = make_phone_message();
    send_first_copy(message, 0);
    ASSERT_THAT(send_first_copy(message, 1), SizeIs(1));
  });
}

TEST_P(FenceTest, IsolatedProxyFencesNoGateway) {
  block_links([](const Link& link) { return link.proxy_index == 1; });
  advance_time(kFencingTime);
  restore_links();
  advance_time(3s);
  for (const std::size_t route_index : {0, 1}) {
    EXPECT_THAT(send_first_copy(make_phone_message(), route_index), SizeIs(1));
  }
}

TEST_P(FenceTest, AvoidedGatewayGetsTheOnlyCopyOnceTheOtherProxyIsLost) {
  for (GatewayNode& gateway : gateways_) {
    if (gateway.zone_index == kNamedZone) gateway.paused_until = now_ + 300ms;
  }
  advance_time(1s);
  const Message message = make_phone_message();
  EXPECT_THAT(send_first_copy(message, 0), IsEmpty());
  EXPECT_THAT(send_first_copy(message, 1),
              ElementsAre(Field(&Delivery::zone_index, testing::Ne(kNamedZone))));

  block_links([](const Link& link) { return link.proxy_index == 1; });
  advance_time(3s);
  const Message later_message = make_phone_message();
  const std::size_t route_index = &get_route_proxy(later_message, 0) == &proxies_[1] ? 1 : 0;
  EXPECT_THAT(send_first_copy(later_message, route_index),
              ElementsAre(Field(&Delivery::zone_index, kNamedZone)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, FenceTest, testing::Range(0, 3));

}  // namespace
}  // namespace sigedge::gateway
