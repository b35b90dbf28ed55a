#pragma once

#include "client/path_output.h"

namespace sigedge::client {

// Looks for a working path while every route is silent, with one attempt at a time. It also decides
// when to check whether the network works, and when to give the flow up.
class PathSearch {
 public:
  struct Context {
    MonotonicTime now;
    const ClientOptions& options;
    RouteTable& routes;
    PathOutput& output;
    PacketBudget& budget;
    Carrier carrier;
    Duration interval;
    bool has_pending_messages;
  };
  struct Attempt {
    Route* route = nullptr;  // Null for a discovery.
    Carrier carrier;
  };
  struct Fallback {
    ProxyId proxy_id{};
    Carrier carrier;
    MonotonicTime deadline;
  };

  void start_search(MonotonicTime now) { silent_since_ = std::min(silent_since_, now); }
  void record_network_change(MonotonicTime now);
  void record_round() { is_check_due_ = true; }
  // An admission check has timed out, or has got a retry hint.
  void record_failed_check() { is_check_due_ = is_admitted_ = false; }
  // The next attempt is a discovery. If the verdict `is_admission`, the network works and the proxy
  // has capacity, so a few more attempts are followed by a handshake.
  void record_verdict(bool is_admission);
  // Returns whether to change to `carrier`, on which `route` has answered. An outage may just have
  // ended, so a carrier that has worked first gets one more keepalive.
  bool accept_other_carrier(MonotonicTime now, Route& route, Carrier carrier);

  // Returns the carrier to change to once that keepalive has timed out. Until then, lowers
  // `deadline`.
  std::optional<Fallback> take_fallback(MonotonicTime now, MonotonicTime& deadline);
  // Returns an attempt that the budget has paid for. Otherwise lowers `deadline` to the next one.
  std::optional<Attempt> take_attempt(const Context& context, MonotonicTime& deadline);

  [[nodiscard]] bool is_silent() const { return silent_since_ != kNoDeadline; }
  [[nodiscard]] bool has_attempted() const { return attempt_count_ != 0; }
  [[nodiscard]] bool is_new_network() const { return is_new_network_; }
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }
  // Returns the time of the next admission check, or of the handshake if is_admitted().
  [[nodiscard]] MonotonicTime get_silence_deadline(Duration silence_timeout) const;

 private:
  // Advances `step_number` past the returned attempt.
  Attempt select_attempt(const Context& context, bool is_urgent, std::uint16_t& step_number) const;

  MonotonicTime silent_since_ = kNoDeadline;
  std::optional<Fallback> fallback_;
  MonotonicTime attempted_at_;
  Duration timeout_{};  // Of the latest attempt.
  std::uint16_t step_number_ = 0;
  std::uint16_t attempt_count_ = 0;
  bool is_new_network_ = false;
  bool is_admitted_ = false;
  bool is_check_due_ = true;
  bool is_discovery_due_ = false;
};

}  // namespace sigedge::client
