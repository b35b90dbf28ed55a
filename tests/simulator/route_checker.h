#pragma once

#include "simulator/host.h"

namespace sigedge::simulator {

struct World;

// Why phones lost routes, which determines the repair time in P2.
enum class RouteLoss : std::uint8_t {
  kCrash,   // The proxy's trunks close.
  kSilent,  // Its trunks time out.
  kIsolationFromPhones,
  kIsolationFromStores,
  kZone,
  kOverload,
};

// Checks that every phone has its routes again within the repair time of P2. A route is a working
// proxy that has a validated address of the phone, which the phone's NAT admits.
class RouteChecker {
 public:
  explicit RouteChecker(World& world) : world_(world) {}

  // Call just after a failure has started.
  [[nodiscard]] Duration compute_repair_time(RouteLoss loss) const;
  // After `repair_time`, a task may throw a Violation.
  void expect_repair(Duration repair_time, bool may_lose_all_routes);
  // Returns whether `phone` has no route, at a time when P2 allows that.
  [[nodiscard]] bool is_exempt_from_downlink(const Host& phone) const;

 private:
  struct Repair {
    Duration start{};
    Duration deadline{};  // Without the outages of the phone's own link.
    std::size_t route_count = 0;
    bool may_lose_all_routes = false;
  };

  [[nodiscard]] Duration compute_deadline(const Host& phone) const;
  void check_routes(const Host& phone, std::size_t loss_number);
  [[nodiscard]] std::vector<const Host*> list_working_proxies(const Host& phone) const;
  [[nodiscard]] std::size_t count_possible_routes(const Host& phone) const;
  [[nodiscard]] std::size_t count_routes(const Host& phone) const;

  World& world_;
  std::size_t loss_count_ = 0;
  std::map<std::size_t, Repair> pending_repairs_;  // By phone index.
};

}  // namespace sigedge::simulator
