#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <deque>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "checker/fault_timeline.h"

namespace sigedge::checker {

// A phone's routes in its order of preference, by proxy index.
struct PhoneRoutes {
  static constexpr std::size_t kMaxCount = 6;

  std::array<std::uint16_t, kMaxCount> proxy_indexes{};
  std::array<std::uint8_t, kMaxCount> timeout_counts{};  // Since the latest reply.
  std::uint8_t count = 0;
  std::uint8_t answering_mask = 0;  // What the phone believes. Bit i is route i.

  friend bool operator==(const PhoneRoutes&, const PhoneRoutes&) = default;

  // Ignores the routes beyond kMaxCount.
  void add_route(std::uint16_t proxy_index, bool is_answering, std::uint8_t timeout_count = 0);
  // Returns the bit of the route through `proxy_index`, or 0.
  [[nodiscard]] std::uint8_t get_mask(std::size_t proxy_index) const;
  [[nodiscard]] int get_timeout_count(std::size_t proxy_index) const;
};

// Follows the routes of one thread's phones. It measures and checks the time until a phone has
// replaced a failed route, and decides for single phones when a condition of P2 was missing.
//
// A route is open if the phone believes that it answers, and its proxy has not failed since it did.
// A phone without an open route is exempt only if injected faults explain that, so a client that
// keeps no standby gains nothing. A failure is applied to each phone when that is next used,
// because a pass over all phones would delay the takeover that is being measured. Not thread-safe.
class RouteLedger {
 public:
  // `record` must outlive the ledger.
  RouteLedger(std::size_t phone_count, const Topology& topology, RunRecord& record);

  void set_timeline(std::shared_ptr<const FaultTimeline> timeline) {
    timeline_ = std::move(timeline);
  }
  [[nodiscard]] const FaultTimeline& get_timeline() const { return *timeline_; }

  // Call it before the fault is injected.
  void record_proxy_failure(std::size_t event_index, RunTime now, std::size_t proxy_index);
  // Notices the proxies whose failure or overload has ended. Call it frequently.
  void record_recoveries(RunTime now);

  // Call it whenever the routes may have changed.
  void record_routes(std::uint32_t phone_index, RunTime now, const PhoneRoutes& routes);
  // A datagram that left the proxy at `sent_at` showed that the route works.
  void record_answer(std::uint32_t phone_index, RunTime now, std::size_t proxy_index,
                     RunTime sent_at);
  // The access network lost a datagram of the phone, so its next timeout shows no overload. With
  // `delays_repair`, its current repair gets the time of one more retransmission.
  void record_datagram_loss(std::uint32_t phone_index, bool delays_repair = false);
  // A datagram found no mapping at the phone's NAT. No proxy can reach the phone until it sends, so
  // its current repair starts only then, or one keepalive interval later.
  void record_lost_mapping(std::uint32_t phone_index);
  void record_uplink(std::uint32_t phone_index, RunTime now);
  // The phone's own link carries nothing during `outage`. A repeated call has no effect.
  void record_link_outage(std::uint32_t phone_index, const Interval& outage);
  [[nodiscard]] std::span<const Interval> get_link_outages(std::uint32_t phone_index) const;
  // Returns the end of `interval`, plus twice the length of each link outage that interrupts it.
  [[nodiscard]] RunTime extend_by_link_outages(std::uint32_t phone_index, Interval interval) const;
  // The phone has dropped its flow.
  void forget_routes(std::uint32_t phone_index);
  // Judges the repairs that are incomplete at `now`.
  void finish_run(RunTime now);

  [[nodiscard]] std::optional<Exemption> find_exemption(std::uint32_t phone_index,
                                                        Direction direction, RunTime scheduled_at);
  // Returns whether every proxy that the phone uses was overloaded at some time in `interval`.
  [[nodiscard]] bool are_routes_overloaded(std::uint32_t phone_index,
                                           const Interval& interval) const;

  void prefetch_phone(std::uint32_t phone_index) const {
    __builtin_prefetch(&phones_[phone_index]);
  }

 private:
  static constexpr std::uint32_t kNoIndex = UINT32_MAX;

  // A proxy's failure, or its return from a pause or an isolation with all of its flows.
  struct ProxyChange {
    RunTime time;
    std::size_t proxy_index = 0;
    std::optional<std::size_t> failure_event;
  };

  struct PhoneState {
    PhoneRoutes routes;
    std::uint8_t failed_mask = 0;  // The routes that have not answered since their proxy failed.
    std::uint8_t repair_loss_count = 0;
    bool has_lost_datagram : 1 = false;  // Since its latest timeout.
    bool has_lost_mapping : 1 = false;   // It has not sent since.
    bool is_recovering : 1 = false;  // It has lacked an open route since the end of an overload.
    std::chrono::duration<std::int32_t, std::milli> repair_delay{};  // By a lost mapping.
    std::uint32_t applied_change_count = 0;
    std::uint32_t repair_change_index = kNoIndex;  // The failure that began the current repair.
    std::uint32_t latest_loss_index = kNoIndex;

    [[nodiscard]] bool is_repairing() const { return repair_change_index != kNoIndex; }
    [[nodiscard]] std::uint8_t get_open_mask() const {
      return routes.answering_mask & ~failed_mask;
    }
  };

  // What follows from the route losses of one phone.
  struct History {
    std::vector<std::pair<Exemption, Interval>> exemptions;
    RunTime repair_deadline = -kNever;
    // By proxy index: when each lost route's proxy is back with the phone's address.
    std::map<std::size_t, RunTime> return_times;
  };

  PhoneState& apply_changes(std::uint32_t phone_index);
  void record_timeouts(PhoneState& phone, RunTime now, const PhoneRoutes& routes);
  void detect_overload_end(RunTime now);
  void check_overload_recovery(RunTime now);
  void check_repair(std::uint32_t phone_index, RunTime now);
  void judge_repair(std::uint32_t phone_index, RunTime now);
  // Returns the routes that the phone keeps open, or is about to open.
  [[nodiscard]] std::uint8_t get_used_mask(const PhoneRoutes& routes) const;
  [[nodiscard]] History compute_history(std::uint32_t phone_index) const;
  // Returns `deadline` of the current repair, postponed by the losses of the access network.
  [[nodiscard]] RunTime extend_repair(std::uint32_t phone_index, const PhoneState& phone,
                                      RunTime deadline) const;
  void add_route_loss(std::uint32_t phone_index, const PhoneState& phone, History& history) const;
  void add_exemptions(const PhoneRoutes& routes, RunTime start, History& history) const;
  [[nodiscard]] const ProxyFailure* find_ongoing_failure(std::size_t proxy_index,
                                                         RunTime time) const;

  RunRecord& record_;
  int open_route_count_;
  Duration keepalive_interval_;
  std::shared_ptr<const FaultTimeline> timeline_;
  std::vector<PhoneState> phones_;
  std::vector<ProxyChange> changes_;
  std::vector<ProxyChange> ongoing_failures_;
  std::vector<RunTime> recovery_times_;  // By proxy index; kNever during a failure.
  // The state of a phone just before one of its routes failed. Each phone's form a linked list.
  std::deque<PhoneState> route_losses_;
  absl::flat_hash_map<std::uint32_t, std::vector<Interval>> link_outages_;
  RunTime
      latest_timeout_at_{};  // Of any phone, unless a failure or the access network explains it.
  RunTime overload_cause_end_{};
  RunTime overload_end_{};
  RunTime overload_recovery_deadline_ = kNever;
};

}  // namespace sigedge::checker
