// Runs a phone's HomeSelector against the proxies' policy, in regions at given distances.
#include <gmock/gmock.h>

#include <set>

#include "client/handshake/home_selector.h"
#include "fault_model/seeded_random.h"
#include "proxy/handshake/home_policy.h"

namespace sigedge::proxy {
namespace {

class HomeTest : public testing::Test {
 protected:
  static constexpr int kRegionCount = 3;

  // Cell `id` is in region `id % 3`, and its proxies have that number as their port.
  static Cell make_cell(int id) {
    Cell cell{
        .id = static_cast<CellId>(id),
        .name = fmt::format("cell-{}", id),
        .region = fmt::format("region-{}", id % kRegionCount),
        .partner = static_cast<CellId>(id / kRegionCount * kRegionCount + (id + 1) % kRegionCount)};
    for (std::uint8_t index = 0; index < 3; ++index) {
      const SocketAddress address{IpAddress::from_ipv4({192, 0, 2, index}),
                                  static_cast<std::uint16_t>(id)};
      cell.proxies.push_back(
          {fmt::format("proxy:{}", 3 * id + index), fmt::format("zone-{}", index), {address}});
    }
    return cell;
  }

  HomeTest() {
    for (int id = 0; id < 2 * kRegionCount; ++id) cells_.push_back(make_cell(id));
  }

  [[nodiscard]] CellMap make_map(int id) const {
    return *CellMap::create(cells_, static_cast<CellId>(id));
  }
  [[nodiscard]] int find_home(int region) const {
    return static_cast<int>(make_map(0).find_home(key_, fmt::format("region-{}", region))->id);
  }
  [[nodiscard]] std::vector<SocketAddress> list_routes(int id) const {
    std::vector<SocketAddress> routes;
    for (const CellNode& proxy : cells_[id].proxies) routes.push_back(proxy.addresses.front());
    return routes;
  }

  // Returns the index of the first attempt to connect.
  std::optional<std::size_t> run_race(const std::vector<client::ConnectionAttempt>& attempts) {
    connection_count_ += std::ssize(attempts);
    const auto get_time = [&](const client::ConnectionAttempt& attempt) {
      const SocketAddress& address = attempt.address;
      const bool is_dead = dead_cells_.contains(address.port) || address.ip == dead_ip_;
      return is_dead ? Duration::max() : attempt.delay + round_trips_[address.port % kRegionCount];
    };
    const auto winner = std::ranges::min_element(attempts, {}, get_time);
    if (get_time(*winner) == Duration::max()) return std::nullopt;
    return winner - attempts.begin();
  }

  // Returns the cell that grants the flow, or -1. With `serving_cell`, it renews a working flow.
  int run_handshake(std::optional<int> serving_cell = {}) {
    for (int count = 0; count < 20; ++count) {
      std::vector<client::ConnectionAttempt> attempts;
      if (selector_) {
        attempts = selector_->start_race(
            serving_cell ? list_routes(*serving_cell) : std::vector<SocketAddress>(), is_pinned_);
      }
      if (attempts.empty()) attempts = {{list_routes(configured_cell_).back()}};
      const std::optional<std::size_t> winner = run_race(attempts);
      if (winner && selector_ && selector_->is_racing()) selector_->record_connection(*winner);
      const int id = winner ? attempts[*winner].address.port : -1;
      if (!winner || paused_cells_.contains(id)) {
        if (selector_) selector_->record_failure(/*is_overload=*/false);
        continue;
      }
      const HomeRequest request{key_, selector_ ? selector_->get_scope() : HomeScope::kAnyRegion};
      const bool has_key =
          make_map(id).is_guest_cell(flow_cell_) || flow_cell_ == static_cast<CellId>(id);
      HomeList homes = select_redirect(
          make_map(id), request, serving_cell && has_key ? std::optional(flow_cell_) : std::nullopt,
          phone_ip_, random_);
      if (!homes.empty()) {
        if (!selector_) selector_.emplace();
        EXPECT_TRUE(selector_->record_redirect(std::move(homes)));
        ++redirect_count_;
      } else if (refusal_counts_[id] > 0) {
        --refusal_counts_[id];
        selector_->record_failure(/*is_overload=*/true);
      } else {
        selector_.emplace().record_grant(list_homes(make_map(id), key_, phone_ip_, random_));
        flow_cell_ = static_cast<CellId>(id);
        return id;
      }
    }
    return -1;
  }

  const IpAddress phone_ip_ = IpAddress::from_ipv4({198, 51, 100, 1});
  fault_model::SeededRandom random_{1};
  std::vector<Cell> cells_;
  std::array<Duration, kRegionCount> round_trips_{100ms, 20ms, 180ms};
  std::set<int> dead_cells_;
  std::set<int> paused_cells_;  // Their kernels accept connections.
  std::optional<IpAddress> dead_ip_;
  std::map<int, int> refusal_counts_;
  int configured_cell_ = 2;

  HomeKey key_{7};
  bool is_pinned_ = false;
  std::optional<client::HomeSelector> selector_;
  CellId flow_cell_{};
  int redirect_count_ = 0;
  std::ptrdiff_t connection_count_ = 0;
};

TEST_F(HomeTest, SingleCellHasNoRedirectAndNoList) {
  EXPECT_THAT(select_redirect(CellMap(), {}, {}, phone_ip_, random_), testing::IsEmpty());
  EXPECT_THAT(list_homes(CellMap(), key_, phone_ip_, random_), testing::IsEmpty());
  EXPECT_FALSE(is_renewal_misplaced(CellMap(), std::nullopt));
}

TEST_F(HomeTest, EveryKeyFindsItsNearestHomeAfterOneRedirectAlthoughAZoneIsDown) {
  dead_ip_ = IpAddress::from_ipv4({192, 0, 2, 0});
  for (std::uint16_t key = 0; key < 200; ++key) {
    key_ = HomeKey{key};
    configured_cell_ = key % std::ssize(cells_);
    selector_.reset();
    ASSERT_EQ(run_handshake(), find_home(1));
  }
  EXPECT_EQ(redirect_count_, 200);
  EXPECT_EQ(connection_count_, 200 * (1 + 2 * kRegionCount));
}

TEST_F(HomeTest, PhoneRemembersItsHomes) {
  run_handshake();
  EXPECT_EQ(run_handshake(), find_home(1));
  EXPECT_EQ(redirect_count_, 1);
}

TEST_F(HomeTest, RegionThatIsDownOrPausedLosesAndRegainsItsPhonesAtTheirRenewal) {
  for (std::set<int>* failed_cells : {&dead_cells_, &paused_cells_}) {
    *failed_cells = {1, 4};
    ASSERT_EQ(run_handshake(), find_home(0));
    failed_cells->clear();
    ASSERT_EQ(run_handshake(find_home(0)), find_home(1));
  }
}

TEST_F(HomeTest, RenewalLeavesItsRegionOnlyForAClearlyNearerOne) {
  const int home = run_handshake();
  round_trips_ = {30ms, 55ms, 180ms};
  EXPECT_EQ(run_handshake(home), home);
  round_trips_[1] = 65ms;
  is_pinned_ = true;
  EXPECT_EQ(run_handshake(home), home);
  is_pinned_ = false;
  EXPECT_EQ(run_handshake(home), find_home(0));
}

TEST_F(HomeTest, RenewalLeavesADrainingCellForAnotherOfItsRegionAndThenForTheNextRegion) {
  const int home = run_handshake();
  cells_[home].weight = 0;
  EXPECT_TRUE(is_cell_draining(make_map(home)));
  const int second_home = run_handshake(home);
  EXPECT_EQ(second_home, 5 - home);
  cells_[second_home].weight = 0;
  EXPECT_EQ(run_handshake(second_home), find_home(0));
}

TEST_F(HomeTest, GuestRenewsAtThePartnerWhateverItsKey) {
  configured_cell_ = 0;
  for (std::uint16_t key = 0; key < 20; ++key) {
    key_ = HomeKey{key};
    selector_.reset();
    dead_cells_ = {};
    const int home = run_handshake();
    dead_cells_ = {1, 4};
    // The weights may give this key another cell in the partner's region.
    const int partner = static_cast<int>(*cells_[home].partner);
    is_pinned_ = true;
    ASSERT_EQ(run_handshake(partner), partner);
    is_pinned_ = false;
  }
}

TEST_F(HomeTest, PhoneWaitsForAnOverloadedHome) {
  refusal_counts_[find_home(1)] = 12;
  EXPECT_EQ(run_handshake(), find_home(1));
}

TEST_F(HomeTest, OfflinePhoneKeepsItsRegion) {
  run_handshake();
  dead_cells_ = {0, 1, 2, 3, 4, 5};
  EXPECT_EQ(run_handshake(), -1);
  dead_cells_ = {};
  EXPECT_EQ(run_handshake(), find_home(1));
}

TEST_F(HomeTest, AnotherCellServesThePhoneIfItsOnlyHomeIsDown) {
  for (const int id : {0, 2, 3, 5}) cells_[id].weight = 0;
  dead_cells_ = {find_home(1)};
  configured_cell_ = 5 - find_home(1);
  EXPECT_EQ(run_handshake(), configured_cell_);
}

TEST_F(HomeTest, RenewalWithoutAHomeRequestBelongsToItsOwnCellUnlessThatDrains) {
  EXPECT_FALSE(is_renewal_misplaced(make_map(1), CellId{1}));
  EXPECT_TRUE(is_renewal_misplaced(make_map(1), CellId{0}));
  EXPECT_TRUE(is_renewal_misplaced(make_map(1), std::nullopt));
  cells_[2].weight = 0;
  EXPECT_TRUE(is_renewal_misplaced(make_map(2), CellId{2}));
  EXPECT_FALSE(is_renewal_misplaced(make_map(1), std::nullopt));
}

}  // namespace
}  // namespace sigedge::proxy
