#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "crypto/system_random.h"
#include "protocol/cluster_clock.h"
#include "protocol/flow_id.h"
#include "protocol/limits.h"
#include "protocol/records/flow_record.h"
#include "protocol/routing/route_planner.h"
#include "protocol/wire/renewal_proof.h"
#include "protocol/wire/replay_window.h"

namespace sigedge {
namespace {

constexpr ClusterTime kCreationTime{1'800'000'000s};

KeyRing make_key_ring(KeyId key_id) {
  return *KeyRing::create(std::array{ClusterKey{key_id, SecretKey(Bytes(32, key_id))}}, key_id);
}

TEST(FlowIdTest, VerifiesOnlyUnalteredRecentIdOfThisCluster) {
  const KeyRing key_ring = make_key_ring(1);
  const EndpointId endpoint = make_endpoint_id("alice", {});
  FlowId flow_id = generate_flow_id(key_ring, endpoint, kCreationTime, get_system_random());

  EXPECT_EQ(get_shard(flow_id), get_shard(endpoint));
  for (const Duration age : {Duration(-12h), Duration(0h), kMaxFlowLifetime}) {
    EXPECT_TRUE(verify_flow_id(key_ring, flow_id, kCreationTime + age));
    EXPECT_EQ(get_creation_slot(flow_id, kCreationTime + age), to_creation_slot(kCreationTime));
  }
  EXPECT_FALSE(verify_flow_id(key_ring, flow_id, kCreationTime + 40h));
  EXPECT_FALSE(verify_flow_id(make_key_ring(2), flow_id, kCreationTime));
  flow_id.bytes[5] ^= 1;
  EXPECT_FALSE(verify_flow_id(key_ring, flow_id, kCreationTime));
}

TEST(FlowRecordTest, LongestIdentityFitsAndEveryAlterationIsRejected) {
  const KeyRing key_ring = make_key_ring(1);
  const FlowRecord record{.secret = SecretKey(Bytes(32, 9)),
                          .identity = std::string(kMaxIdentitySize, 'a'),
                          .created_at = kCreationTime,
                          .expires_at = kCreationTime + 6h};
  SealedRecord sealed = seal_record(key_ring, record, get_system_random());
  EXPECT_LT(sealed.get_size(), 256);
  const FlowRecord opened = open_record(key_ring, sealed).value();
  EXPECT_EQ(opened.identity, record.identity);
  EXPECT_EQ(copy_bytes(opened.secret.get_bytes()), Bytes(32, 9));

  EXPECT_FALSE(open_record(make_key_ring(2), sealed));
  EXPECT_FALSE(open_record(key_ring, {sealed.flow_id, sealed.expires_at + 1us, sealed.content}));
  EXPECT_FALSE(open_record(key_ring, {FlowId{{1}}, sealed.expires_at, sealed.content}));
  for (std::uint8_t& byte : sealed.content) {
    byte ^= 1;
    EXPECT_FALSE(open_record(key_ring, sealed));
    byte ^= 1;
  }
}

TEST(FlowRecordTest, RefusesIdentityThatIsEmptyTooLongOrHasControlCharacters) {
  EXPECT_TRUE(validate_identity("sip:zoë@example.com"));
  EXPECT_FALSE(validate_identity(""));
  EXPECT_FALSE(validate_identity(std::string(kMaxIdentitySize + 1, 'a')));
  EXPECT_FALSE(validate_identity("alice\r\nVia: x"));
}

TEST(RenewalProofTest, AcceptsOnlyFreshProofOfTheSameFlow) {
  const KeyRing key_ring = make_key_ring(1);
  const FlowId flow_id{{1}};
  const RenewalKey key = derive_renewal_key(key_ring, flow_id);
  const Preamble preamble = make_renewal_preamble(flow_id, key, kCreationTime);
  EXPECT_TRUE(verify_renewal_preamble(key_ring, preamble, kCreationTime + 9s));
  EXPECT_FALSE(verify_renewal_preamble(key_ring, preamble, kCreationTime + 11s));
  EXPECT_FALSE(verify_renewal_preamble(
      key_ring, make_renewal_preamble(FlowId{{2}}, key, kCreationTime), kCreationTime));
}

RC_GTEST_PROP(ReplayWindowTest, DenseWindowMatchesModel,
              (const Bytes& numbers, std::uint8_t floor)) {
  DenseReplayWindow window(floor);
  std::set<int> accepted = {floor};
  for (const int number : numbers) {
    const bool expected =
        number > floor && number > *accepted.rbegin() - 64 && accepted.insert(number).second;
    RC_ASSERT(window.try_accept(number) == expected);
  }
}

RC_GTEST_PROP(ReplayWindowTest, SparseWindowMatchesModel, (const Bytes& numbers)) {
  SparseReplayWindow window;
  std::set<int> accepted = {0};
  for (const int number : numbers) {
    const bool expected = std::distance(accepted.upper_bound(number), accepted.end()) < 8 &&
                          accepted.insert(number).second;
    RC_ASSERT(window.try_accept(number) == expected);
  }
}

TEST(ClusterClockTest, IgnoresOneWrongSource) {
  ClusterClock clock;
  const MonotonicTime start;
  clock.add_sample(start, 1, kCreationTime);
  clock.add_sample(start, 2, kCreationTime + 1h);
  EXPECT_EQ(clock.get_time(start + 5s), kCreationTime + 5s);
  clock.add_sample(start + 5s, 3, kCreationTime + 5s);
  EXPECT_EQ(clock.get_time(start + 9s), kCreationTime + 9s);
}

TEST(ClusterClockTest, SlewsTowardsEarlierTimeWithoutGoingBack) {
  ClusterClock clock;
  const MonotonicTime start;
  clock.add_sample(start, 1, kCreationTime);
  clock.add_sample(start, 1, kCreationTime - 1s);
  EXPECT_EQ(clock.get_time(start + 1s), kCreationTime + 900ms);
  EXPECT_EQ(clock.get_time(start + 20s), kCreationTime + 19s);
}

std::vector<Placement::Node> make_placement_nodes(int count) {
  std::vector<Placement::Node> nodes(count);
  for (int index = 0; index < count; ++index) {
    nodes[index] = {make_proxy_id(fmt::format("proxy:{}", index)), std::to_string(index % 3)};
  }
  return nodes;
}

TEST(PlacementTest, IsEvenAndZoneAwareAndMovesOnlyTheFailedProxysFlows) {
  constexpr int kEndpointsPerProxy = 2000;
  const std::vector<Placement::Node> nodes = make_placement_nodes(24);
  const Placement before(nodes);
  const Placement after{std::span(nodes).subspan(1)};
  std::map<ProxyId, std::string> zones;
  for (const Placement::Node& node : nodes) zones[node.proxy_id] = node.zone;

  std::map<ProxyId, int> primary_counts;
  std::set<ProxyId> standbys_of_failed_proxy;
  for (int index = 0; index < 24 * kEndpointsPerProxy; ++index) {
    const EndpointId endpoint = make_endpoint_id(std::to_string(index), {});
    const std::vector<ProxyId> ranked = before.rank_proxies(endpoint, 3);
    ASSERT_EQ((std::set{zones[ranked[0]], zones[ranked[1]], zones[ranked[2]]}).size(), 3);
    ++primary_counts[ranked[0]];
    if (ranked[0] == nodes[0].proxy_id) {
      standbys_of_failed_proxy.insert(ranked[1]);
    } else {
      ASSERT_EQ(after.rank_proxies(endpoint, 1).at(0), ranked[0]);
    }
  }
  for (const auto& [proxy_id, count] : primary_counts) {
    EXPECT_NEAR(count, kEndpointsPerProxy, 0.1 * kEndpointsPerProxy);
  }
  EXPECT_EQ(standbys_of_failed_proxy.size(), 16);
}

TEST(RoutePlannerTest, OmitsDrainingProxyAndMatchesIpVersion) {
  const SocketAddress ipv4 = *parse_socket_address("192.0.2.1:7400");
  const SocketAddress ipv6 = *parse_socket_address("[2001:db8::1]:7400");
  const RoutePlanner planner(
      std::vector<ProxyMember>{{.name = "a", .addresses = {ipv4, ipv6}},
                               {.name = "b", .addresses = {ipv4}, .is_draining = true}});
  for (const SocketAddress& address : {ipv4, ipv6}) {
    EXPECT_EQ(planner.make_route_list(planner.plan_routes({}), address.ip.is_ipv4()).entries,
              (std::vector<RouteEntry>{{make_proxy_id("a"), address}}));
  }
}

}  // namespace
}  // namespace sigedge
