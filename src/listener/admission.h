#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/fair_queue.h"
#include "listener/endpoint_session.h"

namespace sigedge::listener {

struct AdmissionOptions {
  // Of the connections that have neither a certificate nor the core's acceptance yet.
  ShareLimits unauthenticated_limits{.capacity = 8192, .max_share = 256};
};

// Bounds what unauthenticated connections hold, and orders their handshakes. Each source address
// has a share of both. It performs no I/O and reads no clock.
class Admission {
 public:
  // A handshake that has not started within this time is refused, and an unauthenticated connection
  // that is older gives way to a new one of its source.
  static constexpr Duration kMaxQueueDelay = 2s;

  struct Verdict {
    bool is_admitted = false;
    ConnectionId evicted_connection = 0;  // The caller closes it, unless it is 0.
  };
  struct Step {
    ConnectionId connection = 0;
    bool is_overdue = false;
  };

  explicit Admission(const AdmissionOptions& options)
      : slots_(options.unauthenticated_limits),
        first_steps_({2 * options.unauthenticated_limits.capacity,
                      2 * options.unauthenticated_limits.max_share}) {}

  // A lower ID counts as older.
  Verdict admit_connection(MonotonicTime now, ConnectionId connection, IdentityHash source);
  // Ignores a connection that has no slot.
  void release_connection(ConnectionId connection, IdentityHash source);

  // A handshake has input. Returns false if its first step cannot be queued.
  [[nodiscard]] bool queue_step(MonotonicTime now, ConnectionId connection, IdentityHash source,
                                bool is_first);
  // Later steps come first, because a new handshake would only delay work that is already spent.
  std::optional<Step> take_step(MonotonicTime now);

  [[nodiscard]] std::size_t get_connection_count() const { return slots_.get_total_usage(); }

 private:
  FairPool slots_;
  std::map<std::pair<IdentityHash, ConnectionId>, MonotonicTime> admission_times_;
  FairQueue<std::pair<ConnectionId, MonotonicTime>> first_steps_;
  std::deque<ConnectionId> later_steps_;
};

}  // namespace sigedge::listener
