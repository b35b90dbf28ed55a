#pragma once

#include <bitset>

#include "base/prefetch.h"
#include "checker/route_ledger.h"

namespace sigedge::checker {

// What the proxies have told a phone about its routes. Each change earns a constant of P8.
struct RouteAnnouncements {
  struct Route {
    std::uint16_t proxy_index = 0;
    std::uint16_t epoch_hash = 0;
    bool is_listed : 1 = false;
    bool is_minority : 1 = false;
    bool is_open : 1 = false;

    friend bool operator==(const Route&, const Route&) = default;
  };

  std::array<Route, PhoneRoutes::kMaxCount> routes{};
  std::uint8_t count = 0;

  friend bool operator==(const RouteAnnouncements&, const RouteAnnouncements&) = default;

  // Ignores the routes beyond PhoneRoutes::kMaxCount.
  void add_route(const Route& route) {
    if (count < routes.size()) routes[count++] = route;
  }
  [[nodiscard]] std::span<const Route> get_routes() const { return std::span(routes).first(count); }
};

// Checks P8 for one thread's phones: in any n keepalive intervals, each sends at most 2.5 n + 10
// datagrams other than fragments and acknowledgements, plus a constant for each real change of its
// own address, epochs or routes. Not thread-safe.
class ControlRateChecker {
 public:
  // `record` must outlive the checker.
  ControlRateChecker(std::size_t phone_count, Duration keepalive_interval, RunRecord& record);

  // `count` is FaultTimeline::count_node_changes(). It bounds the announced changes that are real.
  void set_node_change_count(std::size_t count) { node_change_count_ = count; }
  void record_handshake(std::uint32_t phone_index, MonotonicTime now);
  void record_new_stream(std::uint32_t phone_index, MonotonicTime now);
  void record_new_mapping(std::uint32_t phone_index, MonotonicTime now, std::size_t proxy_index);
  // After its NAT has lost mappings twice, a phone may shorten its interval.
  void record_lost_mapping(std::uint32_t phone_index);
  // Call it whenever the announcements may have changed, at the latest before a control datagram.
  void record_announcements(std::uint32_t phone_index, MonotonicTime now,
                            const RouteAnnouncements& announcements);
  void record_control_datagram(std::uint32_t phone_index, MonotonicTime now, RunTime run_time);

  void prefetch_phone(std::uint32_t phone_index) const {
    prefetch_memory(&phones_[phone_index], sizeof(PhoneState));
  }

 private:
  static constexpr float kBurstSize = 10;

  // A token bucket. Only real changes fill it beyond kBurstSize, and only for a short time.
  struct PhoneState {
    MonotonicTime refilled_at;
    MonotonicTime changed_at;
    MonotonicTime renewed_at;
    std::bitset<64> discovered_proxies;  // By proxy index, modulo its size.
    float token_count = kBurstSize;
    std::uint16_t announced_token_count = 0;  // In the whole run.
    bool has_lost_mapping = false;
    bool may_adapt = false;
    RouteAnnouncements announcements;
  };

  PhoneState& refill_bucket(std::uint32_t phone_index, MonotonicTime now);
  void add_change(std::uint32_t phone_index, MonotonicTime now, int token_count);

  Duration keepalive_interval_;
  RunRecord& record_;
  std::vector<PhoneState> phones_;
  std::uint16_t node_change_count_ = 0;
};

}  // namespace sigedge::checker
