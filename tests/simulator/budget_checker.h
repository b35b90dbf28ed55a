#pragma once

#include "simulator/packet.h"

namespace sigedge::simulator {

struct World;

// Checks the bound of P8 on the control datagrams of each phone: those with neither a fragment nor
// an acknowledgement.
class BudgetChecker {
 public:
  explicit BudgetChecker(World& world);

  // `phone` has a new flow or address.
  void record_change(const Host& phone);
  // Call for every datagram that a phone sends. May throw a Violation.
  void check_uplink(const Datagram& datagram);
  // Returns how many control datagrams all phones have sent.
  [[nodiscard]] std::size_t get_uplink_count() const { return uplink_count_; }

 private:
  using Times = std::vector<Duration>;  // In ascending order.

  struct PhoneHistory {
    Times changes;
    Times uplink_datagrams;
  };

  // What a phone may have to react to if it changes.
  struct ProxyState {
    Epoch epoch;
    bool is_ready = false;
    std::size_t blocked_link_count = 0;

    friend bool operator==(const ProxyState&, const ProxyState&) = default;
  };

  void poll_proxies();

  World& world_;
  std::map<std::size_t, PhoneHistory> phones_;  // By index, as is the next.
  std::map<std::size_t, ProxyState> proxies_;
  Times proxy_changes_;
  std::size_t uplink_count_ = 0;
};

}  // namespace sigedge::simulator
