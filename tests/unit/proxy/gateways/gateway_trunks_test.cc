#include "proxy/gateways/gateway_trunks.h"

#include <gtest/gtest.h>

#include <map>

namespace sigedge::proxy {
namespace {

// Trunks 0 and 1 lead to the workers of one gateway, and trunks 2 and 3 to those of another.
class GatewayTrunksTest : public testing::Test, public TrunkOutput {
 protected:
  GatewayTrunksTest() {
    for (TrunkId id = 0; id < 4; ++id) {
      trunks_.add_trunk({}, id, {.worker_count = 1});
      trunks_.update_status({}, id, {.worker = {id / 2, static_cast<std::uint16_t>(id % 2), 2}});
    }
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView bytes) override {
    if (find_relayed_frame(decode_trunk_message(bytes).value()) != nullptr)
      used_trunk_id_ = trunk_id;
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  std::map<std::optional<TrunkId>, int> count_endpoints_by_trunk() {
    std::map<std::optional<TrunkId>, int> counts;
    for (int index = 0; index < 4000; ++index) {
      trunks_.relay_fragment({}, {}, {make_endpoint_id(std::to_string(index), {})}, {.count = 1},
                             nullptr);
      ++counts[std::exchange(used_trunk_id_, {})];
    }
    return counts;
  }

  std::optional<TrunkId> used_trunk_id_;
  GatewayTrunks trunks_{*this, [](const FragmentOutcome&) {}};
};

TEST_F(GatewayTrunksTest, SpreadsEndpointsOverAllWorkers) {
  const auto counts = count_endpoints_by_trunk();
  for (TrunkId id = 0; id < 4; ++id) EXPECT_NEAR(counts.at(id), 1000, 100);
}

TEST_F(GatewayTrunksTest, NeverMovesEndpointToAnotherWorkerOfOneGateway) {
  const auto initial_counts = count_endpoints_by_trunk();
  trunks_.remove_trunk(0);
  EXPECT_EQ(count_endpoints_by_trunk().at(1), initial_counts.at(1));
  EXPECT_FALSE(count_endpoints_by_trunk().contains(std::nullopt));

  trunks_.remove_trunk(2);
  trunks_.remove_trunk(3);
  EXPECT_NEAR(count_endpoints_by_trunk().at(std::nullopt), 2000, 150);
}

// Zones "0" to "2" each have one proxy, and one gateway whose trunk has the zone's number.
class ZonedGatewayTrunksTest : public testing::Test, public TrunkOutput {
 protected:
  static constexpr CoreNodeId kNode{7};

  ZonedGatewayTrunksTest() {
    std::vector<ProxyMember> members;
    trunks_.set_expected_count(3);
    for (TrunkId id = 0; id < 3; ++id) {
      const std::string zone = std::to_string(id);
      members.push_back({.name = zone, .zone = zone, .addresses = {SocketAddress{}}});
      statuses_.push_back({id, {}, ClusterTime(1h), {id + 1}, zone, {kNode}, 3});
      trunks_.add_trunk({}, id, {.worker_count = 1});
      trunks_.update_status({}, id, statuses_[id]);
    }
    const auto planner = std::make_shared<RoutePlanner>(members);
    trunks_.set_route_planner(planner);
    for (const ProxyId proxy_id : planner->plan_routes(endpoint_).proxy_ids) {
      zones_.push_back(std::stoi(planner->get_members().at(proxy_id).zone));
    }
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView bytes) override {
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* report = std::get_if<DetourReport>(&message)) detours_ = report->detours;
    if (find_relayed_frame(message) != nullptr) {
      fragment_trunk_id_ = trunk_id;
      is_diverted_ = std::holds_alternative<DivertedFrame>(message);
    }
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  bool relay_fragment(std::optional<GatewayNameFrame> name) {
    fragment_trunk_id_.reset();
    return trunks_.relay_fragment(MonotonicTime(1h), {}, {endpoint_, "alice"},
                                  {.message_id = {1, ++message_count_}, .count = 1},
                                  name ? &*name : nullptr);
  }

  [[nodiscard]] GatewayNameFrame make_name(std::uint8_t quorum) const {
    return {make_gateway_id(zones_[2] + 1), quorum};
  }

  const EndpointId endpoint_ = make_endpoint_id("alice", {});
  std::vector<TrunkId> zones_;  // Of the endpoint's routes.
  std::vector<GatewayStatus> statuses_;
  std::uint64_t message_count_ = 0;
  std::optional<TrunkId> fragment_trunk_id_;
  bool is_diverted_ = false;
  std::vector<Detour> detours_;
  std::optional<DropReason> drop_reason_;
  GatewayTrunks trunks_{
      *this, [this](const FragmentOutcome& outcome) { drop_reason_ = outcome.drop_reason; }};
};

TEST_F(ZonedGatewayTrunksTest, OffersGatewayOutsideTheZonesOfBothRoutesFirst) {
  EXPECT_EQ(trunks_.make_offer(endpoint_).gateway_ids[0], make_name(2).gateway_id);
  EXPECT_FALSE(relay_fragment(make_name(2)));
  EXPECT_EQ(fragment_trunk_id_, zones_[2]);
  EXPECT_FALSE(is_diverted_);
}

TEST_F(ZonedGatewayTrunksTest, DivertsCopyByItsQuorumIfNamedGatewayIsMissing) {
  trunks_.remove_trunk(zones_[2]);
  EXPECT_TRUE(relay_fragment(make_name(2)));
  EXPECT_TRUE(is_diverted_);
  EXPECT_EQ(make_gateway_id(fragment_trunk_id_.value() + 1),
            trunks_.make_offer(endpoint_).gateway_ids[0]);
  relay_fragment(make_name(1));
  EXPECT_FALSE(is_diverted_);
  relay_fragment(make_name(0));
  EXPECT_EQ(drop_reason_, DropReason::kNoGateway);
  EXPECT_FALSE(fragment_trunk_id_);
}

TEST_F(ZonedGatewayTrunksTest, MinorityOffersItsOwnGateway) {
  trunks_.remove_trunk(zones_[1]);
  trunks_.remove_trunk(zones_[2]);
  EXPECT_FALSE(trunks_.make_offer(endpoint_).is_minority);
  statuses_[zones_[0]].proxy_zone_count = 1;
  trunks_.update_status({}, zones_[0], statuses_[zones_[0]]);
  const GatewayOfferFrame offer = trunks_.make_offer(endpoint_);
  EXPECT_TRUE(offer.is_minority);

  relay_fragment(GatewayNameFrame{offer.gateway_ids[0], 1});
  EXPECT_FALSE(is_diverted_);
}

TEST_F(ZonedGatewayTrunksTest, ReportsDetourOnlyThroughGatewayThatAnswersHeartbeats) {
  for (const TrunkId id : {0, 1}) {
    statuses_[id].core_nodes.clear();
    trunks_.update_status({}, id, statuses_[id]);
  }
  trunks_.handle_tick({}, {.worker_count = 1});
  EXPECT_EQ(detours_, (std::vector<Detour>{{make_gateway_id(3), kNode}}));
  trunks_.handle_tick(MonotonicTime(1s), {.worker_count = 1});
  EXPECT_TRUE(detours_.empty());
}

}  // namespace
}  // namespace sigedge::proxy
