#pragma once

#include "base/random_source.h"
#include "client/adaptive_interval.h"
#include "client/path_ranking.h"

namespace sigedge::client {

// The control datagrams that a PathModel can decide on. No method may change its routes.
class PathOutput {
 public:
  struct Keepalive {
    Carrier carrier;
    PhoneStatusFrame status;
    bool requests_routes = false;
    std::optional<std::uint64_t> challenge_token;
  };

  virtual ~PathOutput() = default;

  virtual void send_keepalive(MonotonicTime now, const Route& route,
                              const Keepalive& keepalive) = 0;
  // Asks the next configured address which proxy it belongs to.
  virtual void send_discovery(MonotonicTime now) = 0;
  virtual void send_mtu_probe(const Route& route) = 0;
  virtual void send_close(const Route& route) = 0;
  virtual bool has_both_ip_versions(const Route& route) = 0;
};

// What one flow knows about its paths, and the control datagrams that follow from it. The record_*
// methods only record evidence; send_due_datagrams() makes every decision
// (journal/0301-one-path-model.md).
class PathModel {
 public:
  // The reference arguments must outlive the PathModel.
  PathModel(const KeepalivePolicy& policy, IpVersion ip_version, const ClientOptions& options,
            RouteTable& routes)
      : options_(options),
        routes_(routes),
        interval_(policy.interval),
        carrier_{.ip_version = ip_version},
        path_count_(policy.has_standby ? 2 : 1) {}

  // Continues with what `previous` has learned about the phone's network.
  void inherit_state(const PathModel& previous);

  // `frames` are those of an accepted datagram from `route`.
  void record_datagram(MonotonicTime now, Route& route, Carrier carrier, const FrameList& frames);
  void record_resync(MonotonicTime now, Route& route, Carrier carrier, bool is_new_epoch);
  // It answers a replayed or obsolete datagram, so its epoch adds nothing to the budget, now or
  // later.
  void record_resync_of_unknown_proxy(const Epoch& epoch) { add_known_epoch(epoch); }
  void record_change(MonotonicTime now, Change change);
  // `notifier` is the sender of an unprompted alert, and null for one in a reply.
  void record_alert(Route* notifier, ProxyId lost_id, bool has_failed);
  // An authentic datagram that may be a replay needs a fresh one to echo (I6). `sender` is null if
  // it is unknown.
  void record_prompt(MonotonicTime now, const Route* sender, const Epoch& epoch,
                     std::uint64_t echo);
  void record_fragment_sent(MonotonicTime now, Route& route);
  // A message was lost, possibly because of its size.
  void record_large_message_loss();
  void record_network_change(MonotonicTime now, RandomSource& random);
  // A proxy at a configured address would admit a handshake, so the network works.
  void record_admission();
  // The proxy of `route` has sent a verdict.
  void record_running_route(Route& route);
  // A proxy that is not a route runs at the address of the next discovery.
  void record_unlisted_proxy(MonotonicTime now);
  // No proxy was reachable on TCP either.
  void record_failed_connection(RandomSource& random);
  // The connection to one of `address_count` addresses failed before its timeout.
  void record_refused_connection(RandomSource& random, std::size_t address_count);
  // Something suggests that the answering paths no longer work.
  void record_doubt();
  // A TCP connection that carried datagrams has closed.
  void record_stream_loss();

  // Returns whether a reply on another carrier counts although it was slow.
  bool accept_slow_reply(MonotonicTime now);

  void send_due_datagrams(MonotonicTime now, bool has_pending_messages, PathOutput& output);
  // Sends CLOSE to as many contacted routes as the budget pays for.
  void close_paths(PathOutput& output);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }

  [[nodiscard]] PathRanking get_ranking() const { return rank_paths(routes_, path_count_); }
  [[nodiscard]] const AdaptiveInterval& get_interval() const { return interval_; }
  [[nodiscard]] Carrier get_carrier() const { return carrier_; }
  [[nodiscard]] std::size_t count_answering_paths() const;
  // Returns the active routes' proxies, or nothing unless there are enough and all of them answer.
  [[nodiscard]] ProxyIdList list_settled_proxies() const;
  [[nodiscard]] bool has_connected() const { return has_connected_; }
  // Returns whether route lists and alerts from `route` prevail over the other proxies' view.
  [[nodiscard]] bool is_trusted(const Route& route) const;
  // Returns when to doubt the flow itself, or kNoDeadline until enough attempts are unanswered.
  [[nodiscard]] MonotonicTime get_silence_deadline() const;
  [[nodiscard]] bool is_carrier_confirmed() const { return is_carrier_confirmed_; }
  [[nodiscard]] bool is_admitted() const { return is_admitted_; }

  // Returns when to check the next address on TCP, because a message waits for a route.
  [[nodiscard]] MonotonicTime get_scan_deadline() const { return scan_.deadline; }
  // Returns 0 for the best route, then 1 to `unlisted_count`, and then nothing, which starts a
  // pause.
  std::optional<std::size_t> take_scan_step(MonotonicTime now, std::size_t unlisted_count);
  // The latest step's proxy would admit a handshake. Call it before record_unrefused_scan_step().
  void record_scan_admission();
  // The latest step ended with a verdict or a timeout.
  void record_unrefused_scan_step(MonotonicTime now, bool has_verdict);

 private:
  static constexpr std::uint16_t kAttemptsBeforeAdmissionCheck = 9;

  struct Challenge {
    ProxyId proxy_id{};
    std::uint64_t token = 0;
    Carrier carrier;
  };
  // Tests whether UDP carries full-size datagrams (journal/0164-small-path-mtu.md).
  struct SizeCheck {
    MonotonicTime deadline = kNoDeadline;  // Of the probe in flight.
    Priority request = Priority::kNone;
    bool has_lost_probe = false;
  };
  // Finds a running proxy without spending the budget on discoveries to dead addresses.
  struct ProxyScan {
    MonotonicTime deadline = kNoDeadline;  // Of the next step.
    MonotonicTime needed_at;               // The latest time at which a message waited.
    std::uint16_t step_count = 0;
    std::uint16_t completed_count = 0;  // Since messages began to wait.
    bool is_discovery_due = false;
    bool is_tcp_usable = false;  // The best route has admitted the phone.
    bool has_tried_tcp = false;
  };
  // The arguments of one send_due_datagrams() call.
  struct Pass {
    MonotonicTime now;
    PathOutput& output;
    PathRanking ranking;
  };

  // path_evidence.cc
  // Returns whether it is new. Only then does an epoch add to the budget, so replays add nothing.
  bool add_known_epoch(const Epoch& epoch);
  void record_reply(MonotonicTime now, Route& route);
  void record_other_carrier(Route& route, Carrier carrier, const PathChallengeFrame* challenge);
  void record_answer(MonotonicTime now, Path& path);
  void record_challenge(MonotonicTime now, Route& route, const PathChallengeFrame& challenge);
  void record_timeouts(MonotonicTime now);
  void count_unanswered_attempt(MonotonicTime now);
  void record_size_timeout();
  void change_carrier(Carrier carrier);
  void request_validations();
  [[nodiscard]] bool is_in_use(const Route& route) const;
  [[nodiscard]] Duration get_round_period() const;
  [[nodiscard]] bool is_silence_long(MonotonicTime time) const;

  // path_schedule.cc
  void answer_challenge(const Pass& pass, const Challenge& challenge);
  void start_round(MonotonicTime now, bool has_pending_messages);
  void serve_path(const Pass& pass, std::uint8_t index);
  void report_other_route(const Pass& pass, Route& route);
  void check_size(const Pass& pass, Route& route);
  void send_probe(const Pass& pass, Route& route, Carrier carrier);
  // Pays for a retry that is due at `time`. If that is after `now`, arms the timer instead.
  bool try_spend_at(MonotonicTime now, MonotonicTime time, Priority priority);
  PathOutput::Keepalive make_keepalive(const Pass& pass, Route& route, Carrier carrier);
  [[nodiscard]] Priority get_retry_priority(const Path& path, bool is_best) const;

  // path_search.cc
  struct SearchStep;
  void search_for_path(const Pass& pass, bool has_pending_messages);
  std::vector<SearchStep> list_search_steps(const Pass& pass, bool has_pending_messages);
  void send_discovery(const Pass& pass);
  void update_scan(const Pass& pass, bool has_pending_messages);
  void complete_scan(MonotonicTime now);
  [[nodiscard]] bool should_contact_running_proxy() const;
  // Neither congestion nor an outage explains the silence of a new network, or of one that admits.
  [[nodiscard]] bool is_silence_suspicious() const {
    return !is_carrier_confirmed_ || is_admitted_;
  }

  const ClientOptions& options_;
  RouteTable& routes_;
  AdaptiveInterval interval_;
  Carrier carrier_;
  ControlBudget budget_;
  std::vector<Epoch> known_epochs_;  // Of all authentic datagrams.
  std::uint8_t path_count_;
  bool has_connected_ = false;
  bool was_silent_in_round_ = false;
  bool is_carrier_confirmed_ = false;  // A path has answered on the current network.
  bool is_udp_too_small_ = false;      // The latest two MTU probes were lost.
  // A proxy drops keepalives, so silence is no reason for a TCP connection, which costs it more.
  MonotonicTime overloaded_until_;

  // These describe the time since the latest reply on any path.
  bool is_admitted_ = false;
  bool has_lost_stream_ = false;  // Before the search began.
  bool has_slow_reply_ = false;
  bool is_search_prepaid_ = false;
  std::uint8_t failed_connection_count_ = 0;
  std::uint16_t refused_connection_count_ = 0;
  std::uint16_t search_count_ = 0;
  std::uint32_t unanswered_count_ = 0;
  std::uint32_t max_unanswered_count_ = kAttemptsBeforeAdmissionCheck;
  MonotonicTime first_timeout_at_;
  MonotonicTime latest_timeout_at_;
  MonotonicTime search_at_;

  std::optional<Challenge> challenge_;           // Until the next send_due_datagrams().
  std::optional<Challenge> deferred_challenge_;  // From another carrier, until the next timeout.
  SizeCheck size_check_;
  ProxyScan scan_;
  // When the latest datagram arrived, or kNoDeadline after a timeout or a network change.
  MonotonicTime idle_since_ = kNoDeadline;
  MonotonicTime round_deadline_ = kNoDeadline;
  MonotonicTime next_deadline_ = kNoDeadline;
};

// A queue must not multiply keepalives, so their timeout exceeds the latest round trip
// (journal/0015-congestion.md).
inline Duration compute_probe_timeout(const Path& path) {
  return std::max<Duration>(750ms, path.rtt.get_latest_sample() * 5 / 4);
}

// Returns the pause between the timeout of the latest of `attempt_count` attempts and the next one.
inline Duration compute_retry_pause(std::uint32_t attempt_count) {
  return attempt_count < 3 ? 0s : 2s * (1 << std::min(attempt_count - 3, 4U));
}

}  // namespace sigedge::client
