#include "proxy/gateway_trunks.h"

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
    const TrunkMessage message = decode_trunk_message(bytes).value();
    if (const auto* status = std::get_if<ProxyStatus>(&message))
      reported_counts_[trunk_id] = status->live_trunk_count;
    return true;
  }
  void close_trunk(TrunkId /*trunk_id*/) override {}

  [[nodiscard]] std::map<std::optional<TrunkId>, int> count_endpoints_by_trunk() const {
    std::map<std::optional<TrunkId>, int> counts;
    for (int index = 0; index < 4000; ++index) {
      ++counts[trunks_.select_trunk(make_endpoint_id(std::to_string(index), {}), {})];
    }
    return counts;
  }

  std::map<TrunkId, std::optional<std::uint32_t>> reported_counts_;
  GatewayTrunks trunks_{*this};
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

TEST_F(GatewayTrunksTest, ReportsLiveTrunkCountAtOnce) {
  EXPECT_EQ(reported_counts_.at(0), 4);
  trunks_.remove_trunk(3);
  EXPECT_EQ(reported_counts_.at(0), 3);
}

}  // namespace
}  // namespace sigedge::proxy
