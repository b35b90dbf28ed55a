#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include "checker/promise_bounds.h"
#include "checker/record/packet_rate.h"
#include "simulator/network/packet.h"

namespace sigedge::simulator {

struct World;

// Checks the bounds of P8. A control packet is a TCP connection attempt, or a datagram with neither
// a fragment nor an acknowledgement. The check_* methods may throw a Violation.
class BudgetChecker {
 public:
  // The value is the number of datagrams that it allows a phone to add.
  enum class Change : std::uint8_t {
    kNewChallenge = checker::kPacketsPerChallenge,
    kNewTcpConnection = checker::kPacketsPerTcpConnection,
    kNewEpoch = checker::kPacketsPerEpoch,
    kNewRoutes = checker::kPacketsPerRouteList,
    kNewFlow = checker::kPacketsPerNewFlow,
    kNewNetwork = checker::kPacketsPerNewNetwork,
  };

  explicit BudgetChecker(World& world) : world_(world) {}

  // Call before the first phone starts.
  void ignore_past_changes();
  // A phone's successive processes share one bound.
  void record_change(const Host& phone, Change change) { add_change(phones_[phone.index], change); }
  // A process that runs beside its phone's has a bound of its own. Call before each of its
  // datagrams.
  void record_clone(ClientEpoch client_epoch);
  // The recipient of `datagram` has learned that another has used its flow.
  void record_sequence_floor(const Datagram& datagram) {
    add_change(get_history(datagram), Change::kNewNetwork);
  }
  void record_new_address(const Host& phone) { ++phones_[phone.index].address_change_count; }
  // Call for every datagram that a proxy sends.
  void record_downlink(const Host& proxy, const Datagram& datagram);
  // Call for every datagram that reaches a phone. A new route list counts from its arrival.
  void record_arrival(const Host& proxy, const Datagram& datagram);
  // Call for every datagram that a phone sends.
  void check_uplink(const Datagram& datagram);
  // Call for every TCP connection attempt.
  void check_control_packet(const Host& phone) {
    check_control_packet(phone, phones_[phone.index]);
  }
  // Checks the fleet's rate from `failure_time` until now against that from `baseline_start` until
  // then. Phones that have had an outage of their link do not count.
  void check_fleet_rate(Duration baseline_start, Duration failure_time) const;
  // Call for every datagram that a proxy sends because of an input.
  void record_prompted(const Host& proxy, const Datagram& datagram);
  // Call for every datagram that a proxy sends without any input.
  void check_unprompted(const Host& proxy, const Datagram& datagram);
  // Returns how many control packets all phones have sent.
  [[nodiscard]] std::size_t get_uplink_count() const { return uplink_count_; }

 private:
  // In ascending order, with one element for each datagram.
  using Times = std::vector<Duration>;

  struct PhoneHistory {
    Times allowances;
    std::size_t address_change_count = 0;
    Times control_packets;
    Times message_datagrams;
    Times
        demands;  // The first datagram with each fragment, or with each message's acknowledgement.
    absl::flat_hash_set<std::pair<MessageId, int>> sent_fragments;
  };

  // What one proxy has last told one flow.
  struct RouteHistory {
    std::optional<Epoch> epoch;
    decltype(RouteList::entries) entries;
    decltype(RouteList::entries) delivered_entries;
    std::size_t undelivered_list_count = 0;
    bool is_minority = false;
    std::optional<std::uint64_t> open_token;  // Of a challenge, until a keepalive reply.
  };

  // Of one proxy and one flow.
  struct UnpromptedHistory {
    std::size_t count = 0;
    MonotonicTime liveness_check_ends_at;
    int remaining_challenge_count = 0;
  };

  void add_change(PhoneHistory& history, Change change);
  void check_control_packet(const Host& phone, PhoneHistory& history);
  PhoneHistory& get_history(const Datagram& datagram);
  RouteHistory& get_route(const Host& proxy, const Datagram& datagram);

  World& world_;
  std::map<std::size_t, PhoneHistory> phones_;  // By index.
  absl::node_hash_map<ClientEpoch, PhoneHistory> clones_;
  absl::flat_hash_map<std::tuple<const Host*, FlowId, const PhoneHistory*>, RouteHistory> routes_;
  absl::flat_hash_map<std::pair<const Host*, FlowId>, UnpromptedHistory> unprompted_;
  absl::flat_hash_map<const Host*, std::size_t> initial_change_counts_;  // By proxy.
  std::size_t uplink_count_ = 0;
};

}  // namespace sigedge::simulator
