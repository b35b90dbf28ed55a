#pragma once

#include <absl/container/flat_hash_map.h>

#include "simulator/packet.h"

namespace sigedge::simulator {

struct World;

// Checks the bounds of P8 on control datagrams: those with neither a fragment nor an
// acknowledgement. The check_* methods may throw a Violation.
class BudgetChecker {
 public:
  // The value is the number of datagrams that it allows a phone to add.
  enum class Change : std::uint8_t {
    kNewChallenge = 1,  // A proxy validates a new route or address, or has a notice confirmed.
    kNewEpoch = 3,
    kNewRoutes = 4,  // A proxy changes its list or its minority flag.
    kNewFlow = 16,
    kNewNetwork = 16,
  };

  explicit BudgetChecker(World& world) : world_(world) {}

  // Call before the first phone starts.
  void ignore_past_changes();
  void record_change(const Host& phone, Change change);
  void record_new_address(const Host& phone) { ++phones_[phone.index].address_change_count; }
  // Call for every datagram that a proxy sends.
  void record_downlink(const Host& proxy, const Datagram& datagram);
  // Call for every datagram that reaches a phone. A new route list counts from its arrival.
  void record_arrival(const Host& proxy, const Datagram& datagram);
  // Call for every datagram that a phone sends.
  void check_uplink(const Datagram& datagram);
  // Call for every datagram that a proxy sends without any input.
  void check_unprompted(const Host& proxy, const Datagram& datagram);
  // Returns how many control datagrams all phones have sent.
  [[nodiscard]] std::size_t get_uplink_count() const { return uplink_count_; }

 private:
  // In ascending order, with one element for each datagram.
  using Times = std::vector<Duration>;

  struct PhoneHistory {
    Times allowances;
    std::size_t address_change_count = 0;
    Times uplink_datagrams;
  };

  // What one proxy has last told one flow.
  struct RouteHistory {
    std::optional<Epoch> epoch;
    decltype(RouteList::entries) entries;
    decltype(RouteList::entries) delivered_entries;
    std::size_t undelivered_list_count = 0;
    bool is_minority = false;
    std::optional<std::uint64_t> open_token;  // Of a challenge, until a keepalive reply.
    std::size_t unprompted_count = 0;
  };

  // Of all proxies and gateways.
  [[nodiscard]] std::size_t count_node_changes() const;

  World& world_;
  std::map<std::size_t, PhoneHistory> phones_;  // By index.
  absl::flat_hash_map<std::pair<const Host*, FlowId>, RouteHistory> routes_;
  std::size_t initial_change_count_ = 0;
  std::size_t uplink_count_ = 0;
};

}  // namespace sigedge::simulator
