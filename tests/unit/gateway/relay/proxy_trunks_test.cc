#include "gateway/relay/proxy_trunks.h"

#include <gmock/gmock.h>

namespace sigedge::gateway {
namespace {

using testing::ElementsAre;

// Proxy n has one worker, whose trunk is n.
class StaleProxyTest : public testing::Test, public TrunkOutput {
 protected:
  StaleProxyTest() {
    for (const TrunkId trunk_id : {1, 2, 3}) {
      trunks_.add_trunk(now_, trunk_id);
      trunks_.identify_trunk(now_, trunk_id, {.proxy_id = ProxyId{trunk_id}, .worker_count = 1});
    }
    deliver_pings({0ms, 0ms, 0ms});
  }

  void deliver_pings(const std::array<Duration, 3>& delays, bool is_clock_error = false) {
    now_ += timing::kPingInterval;
    for (const TrunkId trunk_id : {1, 2, 3}) {
      trunks_.touch_trunk(now_, trunk_id);
      trunks_.answer_ping(now_, trunk_id,
                          {now_ - delays[trunk_id - 1], timing::kPingInterval,
                           is_clock_error ? 0ms : delays[trunk_id - 1]});
    }
    trunks_.remove_expired(now_);
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    const TrunkMessage decoded = decode_trunk_message(message).value();
    const auto* report = std::get_if<ProxyReport>(&decoded);
    if (trunk_id != 1 || report == nullptr) return true;
    for (const ProxyId proxy_id : report->proxy_ids) {
      live_ids_.erase(static_cast<int>(proxy_id));
      if (report->is_live) live_ids_.insert(static_cast<int>(proxy_id));
    }
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { ADD_FAILURE() << "closed trunk " << trunk_id; }

  MonotonicTime now_{1h};
  std::set<int> live_ids_;  // As reported to proxy 1.
  ProxyTrunks trunks_{*this};
};

TEST_F(StaleProxyTest, ReportsAProxyAsLostWhileItsPingsAreLateAndKeepsItsTrunk) {
  deliver_pings({0ms, 0ms, 900ms});
  EXPECT_THAT(live_ids_, ElementsAre(1, 2, 3));
  for (const Duration delay : {1100ms, 600ms}) {
    deliver_pings({0ms, 0ms, delay});
    EXPECT_THAT(live_ids_, ElementsAre(1, 2));
  }
  deliver_pings({0ms, 0ms, 400ms});
  EXPECT_THAT(live_ids_, ElementsAre(1, 2, 3));
}

TEST_F(StaleProxyTest, ReportsNoProxyWhoseClockHasStoodStill) {
  deliver_pings({0ms, 0ms, 5000ms}, /*is_clock_error=*/true);
  EXPECT_THAT(live_ids_, ElementsAre(1, 2, 3));
}

TEST_F(StaleProxyTest, ReportsNoProxyForADelayThatAllHave) {
  deliver_pings({2000ms, 2300ms, 2600ms});
  EXPECT_THAT(live_ids_, ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace sigedge::gateway
