#pragma once

#include <bitset>

#include "base/prefetch.h"
#include "checker/checks/route_evidence.h"
#include "checker/promise_bounds.h"
#include "checker/record/run_record.h"

namespace sigedge::checker {

// Checks P8's bound for each of one thread's phones. A control packet is a TCP connection attempt,
// or a datagram with neither a fragment nor an acknowledgement. Not thread-safe.
class ControlRateChecker {
 public:
  // `record` must outlive the checker.
  ControlRateChecker(std::size_t phone_count, Duration keepalive_interval, RunRecord& record);

  // `count` is CellTimeline::count_node_changes() for the next datagram's phone. It bounds the
  // announced changes that are real.
  void set_node_change_count(std::size_t count) { node_change_count_ = count; }
  // Another client starts under `phone_index`.
  void reset_phone(std::uint32_t phone_index) { phones_[phone_index] = {}; }
  // The phone's next process resumes its flow. Both share one bound.
  void record_restart(std::uint32_t phone_index) {
    phones_[phone_index].routes = {};
    phones_[phone_index].discovered_proxies.reset();
  }
  void record_flow(std::uint32_t phone_index, MonotonicTime now,
                   const ListedProxies& listed_proxies);
  // Call it before the phone handles the datagram.
  void record_downlink(std::uint32_t phone_index, MonotonicTime now, const RouteEvidence& evidence);
  void record_tcp_connection(std::uint32_t phone_index, MonotonicTime now) {
    add_change(phone_index, now, kPacketsPerTcpConnection);
  }
  // After its NAT has lost mappings twice, a phone may shorten its interval.
  void record_lost_mapping(std::uint32_t phone_index);
  void record_control_packet(std::uint32_t phone_index, MonotonicTime now, RunTime run_time);

  [[nodiscard]] bool may_shorten_interval(std::uint32_t phone_index) const {
    return phones_[phone_index].may_adapt;
  }
  void prefetch_phone(std::uint32_t phone_index) const {
    prefetch_memory(&phones_[phone_index], sizeof(PhoneState));
  }

 private:
  // What one proxy has last told the phone.
  struct Route {
    std::uint16_t proxy_index = UINT16_MAX;
    std::uint16_t epoch_hash = 0;
    bool is_minority : 1 = false;
    bool is_challenged : 1 = false;
  };

  // A token bucket. Only real changes fill it beyond kPacketBurst, and only for a short time.
  struct PhoneState {
    MonotonicTime refilled_at;
    MonotonicTime changed_at;
    std::bitset<64> discovered_proxies;  // By proxy index, modulo its size.
    float token_count = kPacketBurst;
    std::uint16_t announced_token_count = 0;  // In the whole run.
    bool has_lost_mapping = false;
    bool may_adapt = false;
    ListedProxies listed_proxies;
    std::array<Route, 5> routes;  // The most recent sender is first.
  };

  PhoneState& refill_bucket(std::uint32_t phone_index, MonotonicTime now);
  void add_change(std::uint32_t phone_index, MonotonicTime now, int token_count);

  Duration keepalive_interval_;
  RunRecord& record_;
  std::vector<PhoneState> phones_;
  std::uint16_t node_change_count_ = 0;
};

}  // namespace sigedge::checker
