#pragma once

#include "client/routes/path_output.h"

namespace sigedge::client {

// Looks for a working path while every route is silent, with one attempt at a time. It also decides
// when to check whether the network works, and when to give the flow up.
class PathSearch {
 public:
  void start_search(MonotonicTime now);
  void record_network_change(MonotonicTime now);
  void record_round(MonotonicTime now);
  // An admission check has timed out, or has got a retry hint.
  void record_failed_check();
  // The next attempts are discoveries at `address`. If the verdict `is_admission`, the network
  // works and the proxy has capacity, so a handshake follows them.
  void record_verdict(const SocketAddress& address, bool is_admission);

  void send_due_attempt(PathContext& context, Carrier carrier);
  // Returns whether a message's retransmission should go to a configured address instead of a
  // route.
  bool take_free_discovery(MonotonicTime now);

  [[nodiscard]] bool is_silent() const { return silent_since_ != kNoDeadline; }
  // Returns when its attempts take the place of the rounds' keepalives.
  [[nodiscard]] MonotonicTime get_outage_time() const {
    return is_silent() ? silent_since_ + 3s : kNoDeadline;
  }
  [[nodiscard]] bool is_urgent() const { return is_urgent_; }
  [[nodiscard]] bool has_round() const { return has_round_; }
  [[nodiscard]] bool is_new_network() const { return is_new_network_; }
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  // Returns the time of the next admission check, or of the handshake if is_admitted().
  [[nodiscard]] MonotonicTime get_silence_deadline(Duration silence_timeout) const;

 private:
  struct Attempt {
    Route* route = nullptr;  // Null for a discovery.
    Carrier carrier;
  };

  Attempt take_attempt(PathContext& context, Carrier carrier);
  void send_verdict_discovery(PathContext& context, Carrier carrier);

  MonotonicTime silent_since_ = kNoDeadline;
  MonotonicTime attempted_at_;
  MonotonicTime connected_at_ = kNoDeadline;  // Of the latest attempt on TCP.
  Duration timeout_{};                        // Of the latest attempt.
  MonotonicTime check_allowed_at_;            // kNoDeadline from a failed check to the next round.
  SocketAddress verdict_address_;
  std::uint16_t step_number_ = 0;
  std::uint16_t backoff_count_ = 0;
  std::uint8_t discovery_count_ = 0;  // Of those that remain for `verdict_address_`.
  std::uint8_t retransmission_count_ = 0;
  std::uint8_t turn_index_ = 0;  // Of the route that an idle flow on TCP tries next.
  bool is_urgent_ = false;       // A message waits, or the network is new.
  bool has_round_ = false;       // One has started, and waits for a reply to the search.
  bool is_new_network_ = false;
  bool is_admitted_ = false;
};

}  // namespace sigedge::client
