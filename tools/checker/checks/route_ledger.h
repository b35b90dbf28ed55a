#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "checker/checks/route_evidence.h"
#include "checker/faults/fault_timeline.h"

namespace sigedge::checker {

// Follows the working routes of one thread's phones from their datagrams and the injected faults,
// never from a client's state. It checks P2's table, counts the phones that lack routes, and
// decides for single phones when a condition of P2 was missing.
//
// A route works while its proxy serves, has shown that it has validated the phone's address, and
// the NAT admits it. Three routes count as two unless they are in three zones, so the first two
// rows of the table hold for every phone that counts as having three. A fault is applied to each
// phone when that is next used, because a pass over all phones would delay the takeover that is
// being measured. Times before the run count as 0. Not thread-safe.
class RouteLedger {
 public:
  // `record` must outlive the ledger.
  RouteLedger(std::size_t phone_count, const Topology& topology, RunRecord& record);

  void set_timeline(std::shared_ptr<const FaultTimeline> timeline);
  [[nodiscard]] const FaultTimeline& get_timeline() const { return *timeline_; }

  // Attributes the repairs after the proxy's next failure to `event_index`.
  void set_failure_event(std::size_t proxy_index, std::size_t event_index);
  // Notices the timeline's changes, and continues the census of the current time bin. Call it
  // frequently.
  void advance_time(RunTime now);

  // The NAT forgets a mapping `nat_timeout` after its latest uplink datagram.
  void record_flow(std::uint32_t phone_index, RunTime now, const ListedProxies& listed_proxies,
                   Duration nat_timeout);
  void record_flow_end(std::uint32_t phone_index, RunTime now);
  // These are for the datagrams of the phone's newest flow.
  void record_uplink(std::uint32_t phone_index, RunTime now, std::uint16_t proxy_index,
                     std::uint8_t socket_index);
  void record_close(std::uint32_t phone_index, RunTime now, std::uint16_t proxy_index);
  void record_downlink(std::uint32_t phone_index, RunTime now, const RouteEvidence& evidence);

  // The NAT has dropped the phone's mappings, which ends every route but those on `kept_socket`.
  void record_rebinding(std::uint32_t phone_index, RunTime now, std::uint8_t kept_socket_index);
  // The access network lost a control datagram, so the current repair gets one more timeout.
  void record_control_loss(std::uint32_t phone_index, RunTime now);
  // A message has waited for a timeout. Just after an overload, that shows a remaining backlog.
  void record_late_delivery(std::uint32_t phone_index, RunTime now);
  // The phone's own link carries nothing during `outage`. A repeated call has no effect.
  void record_link_outage(std::uint32_t phone_index, const Interval& outage);
  [[nodiscard]] std::span<const Interval> get_link_outages(std::uint32_t phone_index) const;
  // Returns the end of `interval`, plus twice the length of each link outage that interrupts it.
  [[nodiscard]] RunTime extend_by_link_outages(std::uint32_t phone_index, Interval interval) const;

  // Judges the repairs that are incomplete at `now`, and takes the final census.
  void finish_run(RunTime now);

  // The first proxy in a new flow's route list shows its home.
  [[nodiscard]] PhoneCells get_cells(std::uint32_t phone_index) const {
    return phones_[phone_index].cells;
  }
  [[nodiscard]] RunTime get_establishment_time(std::uint32_t phone_index) const {
    return phones_[phone_index].established_at;
  }
  // Returns the periods in which the phone had no route because its cell was lost, each at most
  // until P2 promises it one in the other cell.
  [[nodiscard]] std::vector<Interval> list_cell_outages(std::uint32_t phone_index);
  // Returns since when the phone has had no working route, or `now` if it has one.
  [[nodiscard]] RunTime find_route_loss_time(std::uint32_t phone_index, RunTime now);
  [[nodiscard]] int count_routes(std::uint32_t phone_index, RunTime now);
  // Returns whether the phone has had a working route ever since it last had all of them.
  [[nodiscard]] bool has_kept_route(std::uint32_t phone_index, RunTime now);
  // The phones that have had all routes that the cluster can offer at some time.
  [[nodiscard]] std::size_t get_once_complete_count() const { return once_complete_count_; }
  // Requires that advance_time() has passed the message's deadline.
  [[nodiscard]] std::optional<Exemption> find_exemption(std::uint32_t phone_index,
                                                        Direction direction, RunTime scheduled_at);
  // Returns whether every proxy that carries the phone's messages was overloaded at some time in
  // `interval`.
  [[nodiscard]] bool are_routes_overloaded(std::uint32_t phone_index,
                                           const Interval& interval) const;

  void prefetch_phone(std::uint32_t phone_index) const {
    prefetch_memory(&phones_[phone_index], sizeof(PhoneState));
  }

 private:
  using CompactTime = std::chrono::duration<std::int32_t, std::milli>;
  static constexpr std::uint16_t kNoIndex = UINT16_MAX;

  struct Route {
    CompactTime sent_at{-1};
    std::uint16_t proxy_index = kNoIndex;
    std::uint8_t socket_index = 0;  // Of the address that the proxy has validated.
    bool is_validated : 1 = false;
    bool has_mapping : 1 = false;
    bool is_crashed : 1 = false;  // It was validated when its proxy crashed.
  };

  struct PhoneState {
    std::array<Route, 6> routes;  // The least recently used is replaced.
    CompactTime mapping_timeout{};
    CompactTime established_at{};
    CompactTime repair_start{};
    std::uint32_t applied_change_count = 0;
    ListedProxies listed_proxies;
    std::uint16_t repair_event = kNoIndex;  // Whose failure has caused the current repair.
    CompactTime failed_at{};                // Of that failure.
    PhoneCells cells;
    MissingRouteCause cause = MissingRouteCause::kNoFlow;
    std::uint8_t route_count = 0;
    std::uint8_t control_loss_count = 0;
    std::uint8_t overtaken_count = 0;  // Its unanswered attempts that a third route has followed.
    bool has_flow : 1 = false;
    bool is_overdue : 1 = false;
    bool awaits_uplink : 1 = false;  // It has lost its last route with its mapping.
    bool has_kept_route : 1 = false;
    bool was_complete : 1 = false;
    bool has_open_route_outage : 1 = false;
  };

  struct AppliedChange {
    ProxyChange change;
    std::uint16_t event_index = kNoIndex;
    std::vector<bool> stopped_proxies;  // After the change.
  };

  struct ProxyState {
    RunTime changed_at = -kNever;
    RunTime third_route_opened_at = -kNever;
    std::uint16_t failure_event = kNoIndex;
    std::optional<std::uint32_t> epoch_hash;
    std::optional<std::uint32_t> ended_epoch_hash;  // Its datagrams may still be in flight.
  };

  // A failure took a phone's last route before any of its repairs was due.
  struct RouteOutage {
    Interval interval;  // Until it had a route again.
    absl::InlinedVector<std::uint16_t, 4> lost_proxies;
    ListedProxies listed_proxies;
    PhoneCells cells;
    RunTime established_at;
  };

  void read_proxy_changes(RunTime now);
  void continue_census(RunTime now);
  void add_to_census(std::uint32_t phone_index, RunTime now, RouteCensus& census);

  // Applies the faults and the mapping expiries up to `now`.
  PhoneState& update_phone(std::uint32_t phone_index, RunTime now);
  void apply_next_change(std::uint32_t phone_index);
  void expire_mappings(std::uint32_t phone_index, RunTime now);
  // Counts the routes again. `cause` applies if there are fewer.
  void update_route_count(std::uint32_t phone_index, RunTime now, MissingRouteCause cause);
  // A message's routes are in one cell, so the phone is in the one in which it has most.
  void update_serving_cell(std::uint32_t phone_index, RunTime now, MissingRouteCause cause);
  [[nodiscard]] int count_working_routes(const PhoneState& phone, std::size_t cell_index) const;
  // Returns the number of routes at which the repair of a phone with `route_count` ends.
  [[nodiscard]] int get_repair_goal(int route_count) const;
  static void start_repair(PhoneState& phone, RunTime now);
  void judge_repair(std::uint32_t phone_index, RunTime now);
  void add_route_outage(std::uint32_t phone_index, RunTime now);
  [[nodiscard]] std::optional<Exemption> find_exemption(const RouteOutage& outage,
                                                        Direction direction,
                                                        const Interval& flight) const;
  // Returns nullptr unless the outage is due to the loss of a cell, and another can serve the
  // phone.
  [[nodiscard]] const CellTimeline* find_other_cell(const RouteOutage& outage) const;
  static Route* find_route(PhoneState& phone, std::size_t proxy_index);

  RunRecord& record_;
  Topology topology_;
  std::shared_ptr<const FaultTimeline> timeline_;
  std::vector<PhoneState> phones_;
  std::vector<ProxyState> proxies_;
  std::vector<AppliedChange> changes_;
  RunTime next_change_time_ = kNever;
  RunTime now_{};
  absl::flat_hash_map<std::uint32_t, std::vector<RouteOutage>> route_outages_;
  absl::flat_hash_map<std::uint32_t, std::vector<Interval>> link_outages_;
  Duration backlog_time_{};  // The longest that an overload has outlasted its cause.
  std::size_t once_complete_count_ = 0;
  std::uint64_t census_position_ = 0;  // The bin's index times the phone count, plus the phone's.
  std::vector<bool> has_three_zones_;  // By cell index.
};

}  // namespace sigedge::checker
