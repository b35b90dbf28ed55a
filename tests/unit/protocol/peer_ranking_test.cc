#include "protocol/routing/peer_ranking.h"

#include <gmock/gmock.h>

#include <functional>
#include <vector>

namespace sigedge {
namespace {

using enum PeerRank;
using testing::Each;
using testing::ElementsAre;

class PeerRankingTest : public testing::Test {
 protected:
  static constexpr Duration kTick = 50ms;
  // In place of a delay: the peer answers nothing from now on.
  static constexpr Duration kSilence = -1ms;

  // Returns the ranks after `duration` with constant `delays`, by peer.
  std::vector<PeerRank> measure_peers(Duration duration, const std::vector<Duration>& delays) {
    for (Duration elapsed = kTick; elapsed <= duration; elapsed += kTick) {
      std::vector<PeerMeasurement> measurements;
      for (const Duration delay : delays) {
        const bool is_silent = delay == kSilence;
        measurements.push_back({measurements.size(), is_silent ? elapsed : delay, is_silent});
      }
      ranking_.update_ranks(now_ += kTick, measurements);
    }
    std::vector<PeerRank> ranks;
    while (ranks.size() < delays.size()) ranks.push_back(ranking_.get_rank(ranks.size()));
    return ranks;
  }

  // Divides `load`, in units of one peer's capacity, among the preferred peers, whose queues hold
  // 500 ms. Returns the fraction of ticks in which some peer was demoted.
  double measure_demotion_under_load(const std::vector<double>& capacities, double load) {
    constexpr int kTickCount = 2000;
    std::vector<Duration> delays(capacities.size());
    std::vector<PeerRank> ranks(capacities.size());
    int demoted_tick_count = 0;
    for (int tick = 0; tick < kTickCount; ++tick) {
      const auto preferred_count = std::ranges::count(ranks, kPreferred);
      demoted_tick_count += preferred_count < std::ssize(ranks) ? 1 : 0;
      for (std::size_t index = 0; index < delays.size(); ++index) {
        const double share =
            ranks[index] == kPreferred ? load / static_cast<double>(preferred_count) : 0;
        const auto growth =
            std::chrono::duration_cast<Duration>(kTick * (share / capacities[index] - 1));
        delays[index] = std::clamp<Duration>(delays[index] + growth, 1ms, 500ms);
      }
      ranks = measure_peers(kTick, delays);
    }
    return static_cast<double>(demoted_tick_count) / kTickCount;
  }

  MonotonicTime now_{1h};
  PeerRanking ranking_;
};

TEST_F(PeerRankingTest, DemotesPeerAfterStallOf150MsButNot100Ms) {
  measure_peers(1s, {1ms, 1ms, 1ms});
  EXPECT_THAT(measure_peers(100ms, {kSilence, 1ms, 1ms}), Each(kPreferred));
  measure_peers(1s, {1ms, 1ms, 1ms});
  EXPECT_THAT(measure_peers(150ms, {kSilence, 1ms, 1ms}),
              ElementsAre(kSlow, kPreferred, kPreferred));
}

TEST_F(PeerRankingTest, DemotesNoPeerForDelayThatMostHave) {
  EXPECT_THAT(measure_peers(2s, {300ms, 200ms, 1ms}), Each(kPreferred));
  EXPECT_THAT(measure_peers(2s, {kSilence, kSilence, 1ms}), Each(kPreferred));
}

TEST_F(PeerRankingTest, DoublesHoldTimeAfterEachRelapseUpToTheLimit) {
  for (const Duration hold_time : {10s, 20s, 40s, 40s}) {
    EXPECT_THAT(measure_peers(1s, {100ms, 1ms}), ElementsAre(kSlow, kPreferred));
    EXPECT_THAT(measure_peers(hold_time, {1ms, 1ms}), ElementsAre(kRecovering, kPreferred));
    EXPECT_THAT(measure_peers(1s, {1ms, 1ms}), Each(kPreferred));
  }
  measure_peers(PeerRanking::kMaxHoldTime, {1ms, 1ms});
  measure_peers(1s, {100ms, 1ms});
  EXPECT_THAT(measure_peers(11s, {1ms, 1ms}), Each(kPreferred));
}

TEST_F(PeerRankingTest, KeepsHoldOfPeerThatWasAbsent) {
  measure_peers(2s, {1ms, 1ms, kSilence});
  measure_peers(2s, {1ms, 1ms});
  EXPECT_THAT(measure_peers(1s, {1ms, 1ms, 1ms}), ElementsAre(kPreferred, kPreferred, kRecovering));
}

TEST_F(PeerRankingTest, RestoresRecoveringPeerWhenAnotherBecomesSilent) {
  measure_peers(1s, {100ms, 1ms, 1ms});
  measure_peers(1s, {1ms, 1ms, 1ms});
  EXPECT_THAT(measure_peers(200ms, {1ms, kSilence, 1ms}),
              ElementsAre(kPreferred, kSlow, kPreferred));
}

TEST_F(PeerRankingTest, AvoidsWeakPeerWhileTheOthersHaveCapacity) {
  EXPECT_GT(measure_demotion_under_load({0.1, 1, 1}, 1.5), 0.98);
}

TEST_F(PeerRankingTest, UsesAllPeersInGeneralOverload) {
  for (const double load_per_peer : {0.95, 1.2, 3.0}) {
    for (const std::size_t peer_count : {2, 3, 9}) {
      ranking_ = PeerRanking();
      std::vector<double> capacities(peer_count, 1);
      capacities[0] = 0.8;
      EXPECT_LT(
          measure_demotion_under_load(capacities, load_per_peer * static_cast<double>(peer_count)),
          0.15)
          << peer_count << " peers at load " << load_per_peer;
    }
  }
}

TEST_F(PeerRankingTest, DemotesNoPeerWhileMostAreDelayedInTurn) {
  for (std::size_t turn = 0; turn < 20; ++turn) {
    std::vector<Duration> delays(9, 1ms);
    delays[turn % delays.size()] = 600ms;
    const std::vector<PeerRank> ranks = measure_peers(1s, delays);
    if (turn >= 4) {
      EXPECT_THAT(ranks, Each(kPreferred)) << "turn " << turn;
    }
  }
}

TEST_F(PeerRankingTest, DemotesPeerThatStaysFarSlowerInGeneralOverload) {
  measure_peers(2s, {150ms, 150ms, 150ms});
  EXPECT_THAT(measure_peers(1s, {150ms, 3s, 150ms}), Each(kPreferred));
  EXPECT_THAT(measure_peers(3s, {150ms, 3s, 150ms}), ElementsAre(kPreferred, kSlow, kPreferred));
}

TEST_F(PeerRankingTest, DemotesSilentPeerInGeneralOverload) {
  measure_demotion_under_load({0.8, 1, 1}, 3);
  measure_peers(1s, {50ms, 50ms, 50ms});
  EXPECT_THAT(measure_peers(400ms, {50ms, kSilence, 50ms}),
              ElementsAre(kPreferred, kSlow, kPreferred));
}

}  // namespace
}  // namespace sigedge
