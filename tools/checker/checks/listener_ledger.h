#pragma once

#include <deque>

#include "checker/faults/fault_timeline.h"

namespace sigedge::checker {

// A scenario's own limits.
struct ListenerExpectations {
  Duration max_reconnect_time = 24h;
  Duration max_response_delay_p99 = 24h;
  std::uint32_t max_failed_count = UINT32_MAX;
};

// Checks P4, P5 and P6 for the phones that use a listener. Their messages are SIP transactions, so
// a final response is the acknowledgement. It judges at the end of the run, when all faults are
// known. Not thread-safe.
class ListenerLedger {
 public:
  // Longer than every timer of a SIP transaction.
  static constexpr Duration kTransactionTimeout = 35s;

  struct Request {
    RunTime scheduled_at{};
    std::uint32_t phone_index = 0;
    std::uint32_t size = 0;
    Direction direction = Direction::kUplink;
  };
  // Where a request or its response arrived.
  struct Arrival {
    std::uint64_t request_index = 0;
    RunTime time{};
    Direction direction = Direction::kUplink;  // Of the request.
    std::optional<std::uint32_t>
        phone_index;  // The receiver, or the sender that the core was told.
  };

  // `record` must outlive the ledger.
  ListenerLedger(std::size_t phone_count, RunRecord& record);

  // A connection counts from the response to its REGISTER.
  void record_registration(std::uint32_t phone_index, std::size_t listener_index, RunTime now);
  // `is_voluntary` if the scenario has made the phone close it.
  void record_close(std::uint32_t phone_index, RunTime now, bool is_voluntary);
  void record_pong(std::uint32_t phone_index, RunTime ping_sent_at, RunTime now);

  // An uplink request requires a registered phone.
  std::uint64_t record_request(const Request& request);
  // `branch_hash` covers the top Via's branch.
  void record_delivery(const Arrival& arrival, std::size_t branch_hash);
  // For a final response. With `is_not_sent`, it says that no copy can have arrived.
  void record_response(const Arrival& arrival, int status_code, bool is_not_sent);

  [[nodiscard]] const Request& get_request(std::uint64_t index) const {
    return entries_.at(index).request;
  }
  // Returns how many requests can still get a response.
  std::size_t count_open_requests(RunTime now);

  // A phone need not be admitted during `handshake_overloads`.
  void finish_run(RunTime now, const FaultTimeline& timeline,
                  std::vector<Interval> handshake_overloads, const ListenerExpectations& expected);

 private:
  struct Connection {
    std::size_t listener_index = 0;
    Interval interval;
    bool is_voluntarily_closed = false;
  };
  struct Entry {
    Request request;
    std::size_t connection_index = 0;  // The phone's latest when the request was sent.
    RunTime delivered_at = kNever;
    RunTime answered_at = kNever;
    RunTime last_copy_at = kNever;
    std::size_t branch_hash = 0;
    std::size_t delivery_connection_index = 0;
    int status_code = 0;
    bool is_not_sent = false;
  };
  struct Pong {
    std::size_t listener_index = 0;
    Interval exchange;
  };

  // Returns null, and adds a violation, unless `arrival` matches a request.
  Entry* match_arrival(const Arrival& arrival, std::string_view subject);
  [[nodiscard]] const Connection& get_connection(const Entry& entry) const;
  [[nodiscard]] bool is_open(const Entry& entry, RunTime now) const;
  [[nodiscard]] bool is_covered(const Entry& entry, const FaultTimeline& timeline) const;
  void judge_request(const Entry& entry, RunTime now, const FaultTimeline& timeline);
  void judge_connections(std::uint32_t phone_index, RunTime now, const FaultTimeline& timeline,
                         const std::vector<Interval>& outages);
  void judge_pongs(const FaultTimeline& timeline);
  void check_expectations(const ListenerExpectations& expected);
  void add_request_violation(const std::string& rule, const Entry& entry);

  RunRecord& record_;
  ListenerStatistics& statistics_;
  std::vector<std::vector<Connection>> connections_by_phone_;
  std::deque<Entry> entries_;
  std::size_t first_open_index_ = 0;
  std::deque<Pong> pongs_;
};

}  // namespace sigedge::checker
