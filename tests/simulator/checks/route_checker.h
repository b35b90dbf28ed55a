#pragma once

#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

// Checks the table of P2. A route is a working proxy that has a validated address of the phone,
// which the phone's NAT admits. Three routes count as two unless they are in three zones.
class RouteChecker {
 public:
  explicit RouteChecker(World& world) : world_(world) {}

  // Runs `start_failure`, which affects `failure_count` proxies or zones. Throws a Violation if a
  // phone loses more routes than that, and then calls expect_repair().
  void check_failure(int failure_count, const Task& start_failure);
  // A task throws a Violation unless every phone gets its routes in time, counted from `start`.
  // While `may_lose_all_routes`, P2 covers no downlink message of a phone without a route.
  void expect_repair(Duration start, bool may_lose_all_routes);
  // Without capacity for them, P2 promises no third routes.
  void set_third_route_capacity(bool has_capacity) { has_third_route_capacity_ = has_capacity; }

  // Returns whether a phone has yet to get a route that the proxies can offer.
  [[nodiscard]] bool has_pending_repair() const;
  // Returns whether `phone` has no route, at a time when P2 allows that.
  [[nodiscard]] bool is_exempt_from_downlink(const Host& phone) const;

 private:
  struct Repair {
    Duration start{};
    int route_count = 0;  // At which it ends.
    bool may_lose_all_routes = false;
  };

  void check_routes(const Host& phone, std::size_t loss_number);
  [[nodiscard]] Duration compute_deadline(const Host& phone, const Repair& repair) const;
  [[nodiscard]] std::vector<const Host*> list_working_proxies(const Host& phone) const;
  [[nodiscard]] int count_as_routes(const std::vector<const Host*>& proxies) const;
  [[nodiscard]] int count_possible_routes(const Host& phone) const;
  [[nodiscard]] bool has_route(const Host& phone, const Host& proxy) const;
  [[nodiscard]] int count_routes(const Host& phone) const;

  World& world_;
  std::size_t loss_count_ = 0;
  bool has_third_route_capacity_ = true;
  std::map<std::size_t, Repair> pending_repairs_;  // By phone index.
};

}  // namespace sigedge::simulator
