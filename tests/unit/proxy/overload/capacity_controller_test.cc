// The production controller and planner in a closed loop, with links that drop their excess.

#include "proxy/overload/capacity_controller.h"

#include <absl/algorithm/container.h>
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <deque>

#include "fault_model/seeded_random.h"
#include "protocol/routing/route_planner.h"
#include "protocol/wire/frames.h"
#include "proxy/gateways/route_allowance.h"

namespace sigedge::proxy {
namespace {

constexpr int kProxyCount = 9;
constexpr int kPhoneCount = 90'000;
constexpr int kRoundS = 30;
// Of one proxy's trunks and messages.
constexpr double kOtherPacketRate = 280;

void expect_no_limit(const CapacityController& controller) {
  const RouteCapacity capacity = controller.get_capacity();
  EXPECT_EQ(capacity.share, RouteCapacity::kFullShare);
  EXPECT_EQ(capacity.admission, RouteCapacity::kMaxAdmission);
  EXPECT_FALSE(capacity.is_rate_measured);
}

class CapacityTest : public testing::Test {
 protected:
  struct Proxy {
    ProxyId id{};
    double link_rate = 2000;
    std::optional<CapacityController> controller;  // Unless it is down.
    double delivered_fraction = 1;
    double packet_count = 0;
    double opening_packet_count = 0;
    int saturated_s = 0;
    RouteAllowance allowance;
  };
  struct Phone {
    EndpointId endpoint;
    ProxyIdList routes;
  };

  CapacityTest() {
    std::vector<ProxyMember> members;
    for (int index = 0; index < kProxyCount; ++index) {
      members.push_back({fmt::format("proxy:{}", index), std::to_string(index % 3), {{}}});
      proxies_.push_back({make_proxy_id(members.back().name)});
      start_proxy(index);
    }
    membership_.emplace(members);
    for (int count = 0; count < kPhoneCount; ++count) {
      const EndpointId endpoint{random_.generate_array<EndpointId::kSize>()};
      const RoutePlan plan = membership_->plan_routes(endpoint);
      phones_.push_back({endpoint, {plan.proxy_ids.begin(), plan.proxy_ids.end()}});
    }
  }

  void start_proxy(int index) {
    proxies_[index].controller.emplace(RouteCapacity::kDefaultWeight, 30s);
  }
  void kill_proxy(int index) {
    proxies_[index].controller.reset();
    for (Phone& phone : phones_) {
      phone.routes.erase(std::remove(phone.routes.begin(), phone.routes.end(), proxies_[index].id),
                         phone.routes.end());
    }
  }

  [[nodiscard]] int count_phones_with_fewer_routes(std::size_t route_count) const {
    return absl::c_count_if(phones_,
                            [&](const Phone& phone) { return phone.routes.size() < route_count; });
  }

  void run_for(int duration_s) {
    for (const int end_s = time_s_ + duration_s; time_s_ < end_s; ++time_s_) {
      std::set<ProxyId> lost_ids;
      std::map<ProxyId, RouteCapacity> capacities;
      for (const Proxy& proxy : proxies_) {
        if (proxy.controller) capacities[proxy.id] = proxy.controller->get_capacity();
        if (!proxy.controller) lost_ids.insert(proxy.id);
      }
      const RoutePlanner planner = membership_->apply_reports(lost_ids, capacities);
      for (int index = time_s_ % kRoundS; index < kPhoneCount; index += kRoundS) {
        now_ = MonotonicTime(1s * time_s_ + Duration(1s) * index / kPhoneCount);
        run_round(planner, phones_[index]);
      }
      for (Proxy& proxy : proxies_) sample_load(proxy, kProxyCount - lost_ids.size());
    }
  }

  std::deque<Proxy> proxies_;
  int opened_count_ = 0;

 private:
  // Returns whether the packet arrives.
  bool send_packet(ProxyId proxy_id, double opening_packet_count = 0) {
    Proxy& proxy = *std::ranges::find(proxies_, proxy_id, &Proxy::id);
    proxy.packet_count += std::max(opening_packet_count, 1.0);
    proxy.opening_packet_count += opening_packet_count;
    return static_cast<double>(random_.generate_u64() % 1000) < 1000 * proxy.delivered_fraction;
  }

  void run_round(const RoutePlanner& planner, Phone& phone) {
    const ProxyIdList previous = phone.routes;
    bool has_reply = previous.empty();
    for (const ProxyId proxy_id : previous) has_reply |= send_packet(proxy_id);
    if (!has_reply) return;
    const RoutePlan plan = planner.plan_routes(
        phone.endpoint, {.open_ids = previous,
                         .draw = compute_admission_draw(phone.endpoint, time_s_ / kRoundS),
                         .try_admit_route = [&](ProxyId proxy_id, RouteNeed need) {
                           Proxy& proxy = *std::ranges::find(proxies_, proxy_id, &Proxy::id);
                           const RouteCapacity capacity = proxy.controller->get_capacity();
                           return !capacity.is_rate_measured ||
                                  proxy.allowance.try_admit_route(now_, capacity.route_rate, 1,
                                                                  need);
                         }});
    phone.routes.clear();
    for (const ProxyId proxy_id : std::span(plan.proxy_ids).first(plan.route_count)) {
      const bool is_open = absl::c_linear_search(previous, proxy_id);
      opened_count_ += is_open ? 0 : 1;
      // The keepalive, and then the store's reply and the challenge's answer.
      if (is_open || (send_packet(proxy_id) && send_packet(proxy_id, 2)))
        phone.routes.push_back(proxy_id);
    }
  }

  void sample_load(Proxy& proxy, std::size_t live_count) {
    const double offered_count = std::exchange(proxy.packet_count, 0) +
                                 kOtherPacketRate * kProxyCount / static_cast<double>(live_count);
    const double opening_packet_count = std::exchange(proxy.opening_packet_count, 0);
    if (!proxy.controller) return;
    proxy.delivered_fraction = std::min(proxy.link_rate / offered_count, 1.0);
    if (proxy.delivered_fraction < 0.98) ++proxy.saturated_s;
    constexpr int kSegmentCount = 200;
    const auto scale_count = [](double count, double fraction) {
      return static_cast<std::uint64_t>(count * fraction);
    };
    proxy.controller->add_sample(
        1s, {scale_count(offered_count, proxy.delivered_fraction),
             scale_count(opening_packet_count, proxy.delivered_fraction), kSegmentCount,
             scale_count(kSegmentCount, 1 - proxy.delivered_fraction)});
  }

  fault_model::SeededRandom random_{1};
  std::optional<RoutePlanner> membership_;
  std::vector<Phone> phones_;
  int time_s_ = 0;
  MonotonicTime now_;
};

TEST_F(CapacityTest, SlowLinksGiveUpRoutesAndThenRest) {
  proxies_[4].link_rate = proxies_[8].link_rate = 900;
  run_for(6 * kRoundS);
  EXPECT_LT(count_phones_with_fewer_routes(3), kPhoneCount / 1000);
  const int opened_count = std::exchange(opened_count_, 0);
  const int saturated_s = proxies_[4].saturated_s;
  run_for(20 * kRoundS);
  EXPECT_LT(opened_count_, opened_count / 2);
  EXPECT_LT(proxies_[4].saturated_s - saturated_s, kRoundS / 2);
}

TEST_F(CapacityTest, ShareRecoversWithTheLink) {
  proxies_[4].link_rate = 900;
  run_for(4 * kRoundS);
  EXPECT_LT(proxies_[4].controller->get_capacity().share, RouteCapacity::kFullShare * 3 / 4);
  proxies_[4].link_rate = 2000;
  run_for(100 * kRoundS);
  expect_no_limit(*proxies_[4].controller);
}

TEST_F(CapacityTest, SecondRoutesComeFirstAndThirdOnesReturnWithTheZone) {
  run_for(35);
  proxies_[4].link_rate = proxies_[8].link_rate = 900;
  run_for(30);
  kill_proxy(1);
  run_for(40);
  start_proxy(1);
  run_for(55);
  for (const int index : {0, 3, 6}) kill_proxy(index);
  run_for(70);
  EXPECT_LT(count_phones_with_fewer_routes(2), kPhoneCount / 100);
  for (const int index : {0, 3, 6}) start_proxy(index);
  run_for(180);
  EXPECT_LT(count_phones_with_fewer_routes(3), kPhoneCount / 1000);
}

TEST(CapacityControllerTest, IgnoresOneSecondOfLossAndTheLossOfAnIdleProxy) {
  CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
  for (int second = 0; second < 60; ++second) {
    controller.add_sample(
        1s, {.packet_count = 10'000, .segment_count = 100, .lost_segment_count = second % 2 * 50U});
  }
  for (int second = 0; second < 60; ++second) {
    controller.add_sample(1s,
                          {.packet_count = 100, .segment_count = 100, .lost_segment_count = 50});
  }
  expect_no_limit(controller);
}

TEST(CapacityControllerTest, TakesALongQueueWithoutLossForSaturation) {
  for (const Duration delay : {50ms, 200ms}) {
    CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
    for (int second = 0; second < 2; ++second)
      controller.add_sample(1s,
                            {.packet_count = 10'000, .segment_count = 100, .trunk_delay = delay});
    EXPECT_EQ(controller.get_max_packet_rate(), delay > 100ms ? 10'000 : 0);
  }
}

TEST(CapacityControllerTest, EvictsRoutesOnlyWhileKeepalivesQueue) {
  CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
  const auto add_sample = [&](Duration delay) {
    controller.add_sample(1s, {.packet_count = 10'000, .keepalive_delay = delay});
    return controller.get_capacity().admission;
  };
  for (int second = 0; second < 10; ++second) add_sample(0s);
  EXPECT_EQ(add_sample(5s), RouteCapacity::kMaxAdmission) << "after a pause of the process";
  EXPECT_EQ(add_sample(0s), RouteCapacity::kMaxAdmission);
  add_sample(400ms);
  EXPECT_EQ(add_sample(400ms), RouteCapacity::kAllSecondRoutes / 2);
  add_sample(2s);
  EXPECT_EQ(add_sample(2s), -RouteCapacity::kAllSecondRoutes);
  for (int second = 0; second < 8; ++second) add_sample(0s);
  EXPECT_EQ(add_sample(0s), RouteCapacity::kAllSecondRoutes);
}

TEST(CapacityControllerTest, RecurringQueuesLowerTheShareUnlessAdmissionsCauseThem) {
  for (const std::uint64_t opening_count : {0, 4000}) {
    CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
    const auto run_for = [&](int duration_s, std::uint64_t packet_count, Duration delay) {
      for (int second = 0; second < duration_s; ++second) {
        controller.add_sample(1s, {.packet_count = packet_count + opening_count,
                                   .opening_packet_count = opening_count,
                                   .keepalive_delay = delay});
      }
    };
    for (int count = 0; count < 6; ++count) {
      run_for(10, 5000, 0ms);
      run_for(6, 6000, 300ms);
    }
    const RouteCapacity capacity = controller.get_capacity();
    EXPECT_EQ(capacity.share < RouteCapacity::kFullShare * 3 / 4, opening_count == 0);
    EXPECT_EQ(capacity.admission < RouteCapacity::kAllSecondRoutes, opening_count == 0);
    run_for(240, 3000, 0ms);
    EXPECT_EQ(controller.get_capacity().share, RouteCapacity::kFullShare);
  }
}

TEST(CapacityControllerTest, AnswersEveryKeepaliveOnlyIfItKnowsThatItsLinkHasRoom) {
  CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
  const auto has_reply_capacity_after = [&](std::uint64_t packet_count) {
    for (int second = 0; second < 30; ++second) controller.add_sample(1s, {packet_count});
    return controller.get_capacity().has_reply_capacity;
  };
  EXPECT_TRUE(has_reply_capacity_after(400));
  EXPECT_FALSE(has_reply_capacity_after(80'000));
  EXPECT_FALSE(has_reply_capacity_after(30'000));
  for (int second = 0; second < 2; ++second) controller.add_sample(1s, {100'000, 70'000, 100, 20});
  EXPECT_TRUE(has_reply_capacity_after(30'000));
}

TEST(RouteAllowanceTest, LimitsEachPlannerToItsPartAndServesTheGreaterNeedFirst) {
  RouteAllowance allowance;
  const auto count_admitted = [&](MonotonicTime start, RouteNeed lower_need,
                                  RouteNeed higher_need) {
    std::pair<int, int> counts;
    for (MonotonicTime now = start; now < start + 100s; now += 1ms) {
      counts.first += allowance.try_admit_route(now, 1000, 20, lower_need) ? 1 : 0;
      counts.second += allowance.try_admit_route(now, 1000, 20, higher_need) ? 1 : 0;
    }
    return counts;
  };
  const auto [third_count, second_count] =
      count_admitted(MonotonicTime(1h), RouteNeed::kThird, RouteNeed::kSecond);
  EXPECT_LT(third_count, 25);
  EXPECT_NEAR(second_count, 5000, 25);
  const auto [move_count, later_third_count] =
      count_admitted(MonotonicTime(2h), RouteNeed::kMove, RouteNeed::kThird);
  EXPECT_LT(move_count, 25);
  EXPECT_NEAR(later_third_count, 4000, 25);
}

TEST(CapacityControllerTest, HandshakeStormClosesThirdRoutesThenHandshakesAndKeepsTheShare) {
  CapacityController controller(RouteCapacity::kDefaultWeight, 30s);
  const LoadSample storm{10'000, 4000, 100, 20};
  for (int second = 0; second < 2; ++second) controller.add_sample(1s, storm);
  EXPECT_EQ(controller.get_capacity().admission, RouteCapacity::kAllSecondRoutes);
  EXPECT_EQ(controller.get_handshake_probability(), 1);
  for (int second = 0; second < 4; ++second) controller.add_sample(1s, storm);
  EXPECT_EQ(controller.get_capacity().admission, RouteCapacity::kAllSecondRoutes);
  EXPECT_LT(controller.get_handshake_probability(), 0.1);
  for (int second = 0; second < 60; ++second) controller.add_sample(1s, storm);
  EXPECT_LT(controller.get_capacity().admission, RouteCapacity::kAllSecondRoutes / 4);
  EXPECT_EQ(controller.get_capacity().share, RouteCapacity::kFullShare);
}

}  // namespace
}  // namespace sigedge::proxy
