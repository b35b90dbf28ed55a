// A zone or a gateway is cut off, and rejoins.

#include <gmock/gmock.h>

#include <set>

#include "unit/gateway/trunk_cluster.h"

namespace sigedge::gateway {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::Each;
using testing::ElementsAre;
using testing::Key;
using testing::Le;
using testing::Not;

class PartitionTest : public TrunkClusterTest {
 protected:
  static constexpr std::size_t kIsolatedZone = 0;

  void cut_off_zone() {
    for (Link& link : links_) {
      if ((link.proxy_index == kIsolatedZone) != (link.gateway->zone_index == kIsolatedZone)) {
        link.blocked_until = kNoDeadline;
      }
    }
  }

  void cut_off_gateway() {
    for (Link& link : links_) {
      if (link.gateway->zone_index == kIsolatedZone) link.blocked_until = kNoDeadline;
    }
  }

  // Sends two copies that name the first route's first offer.
  const std::vector<Delivery>& send_message() {
    const Message message = make_message();
    const GatewayNameFrame name{
        get_route_trunks(message, 0).make_offer(message.endpoint).gateway_ids[0], 2};
    for (const std::size_t index : {0, 1}) send_copy(message, index, name);
    return deliveries_[message.endpoint];
  }

  // Returns the messages by their delivery count.
  std::map<std::size_t, int> send_messages(Duration duration) {
    std::map<std::size_t, int> message_counts;
    advance_time(duration, [&] { ++message_counts[send_message().size()]; });
    return message_counts;
  }

  std::set<std::size_t> collect_delivering_zones(Duration duration) {
    std::set<std::size_t> zones;
    advance_time(duration, [&] {
      for (const Delivery& delivery : send_message()) zones.insert(delivery.zone_index);
    });
    return zones;
  }

  // Returns the zones that deliver a retransmission through the isolated zone's proxy. It names a
  // gateway of another zone, and has the quorum that docs/protocol.md gives it.
  std::set<std::size_t> collect_retransmission_zones(Duration duration) {
    std::set<std::size_t> zones;
    advance_time(duration, [&] {
      const Message message = make_message();
      for (std::size_t index = 0; index < kZoneCount; ++index) {
        const proxy::GatewayTrunks& trunks = get_route_trunks(message, index);
        if (&trunks != &proxies_[kIsolatedZone].trunks) continue;
        const std::uint8_t quorum = trunks.make_offer(message.endpoint).is_minority ? 0 : 1;
        send_copy(message, index,
                  {make_gateway_id(kZoneCount), quorum, /*is_retransmission=*/true});
      }
      for (const Delivery& delivery : deliveries_[message.endpoint])
        zones.insert(delivery.zone_index);
    });
    return zones;
  }
};

TEST_P(PartitionTest, DeliversTwoCopiesAtMostOnceWhileTrunksTimeOut) {
  cut_off_zone();
  EXPECT_THAT(send_messages(3s), Each(Key(Le(1))));
  EXPECT_THAT(send_messages(2s), ElementsAre(Key(1)));
}

TEST_P(PartitionTest, DeliversTwoCopiesOnceWhileZoneRejoins) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(send_messages(15s), ElementsAre(Key(1)));
}

TEST_P(PartitionTest, DeliversTwoCopiesOnceWhileGatewayRejoins) {
  cut_off_gateway();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(send_messages(15s), ElementsAre(Key(1)));
}

// Its gateway would send a SIP retransmission to another core node than the first request reached.
TEST_P(PartitionTest, AvoidsReturningZoneUntilGatewaysAgreeOnCoreNodes) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  advance_time(2s);
  EXPECT_EQ(collect_delivering_zones(7s), (std::set<std::size_t>{1, 2}));
  advance_time(4s);
  EXPECT_EQ(collect_delivering_zones(3s), (std::set<std::size_t>{0, 1, 2}));
}

TEST_P(PartitionTest, DivertsNoRetransmissionToReturningZone) {
  cut_off_zone();
  advance_time(5s);
  restore_links();
  EXPECT_THAT(collect_retransmission_zones(9s), AllOf(Contains(2), Not(Contains(kIsolatedZone))));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PartitionTest, testing::Range(0, 10));

}  // namespace
}  // namespace sigedge::gateway
