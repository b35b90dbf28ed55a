#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <set>
#include <utility>

#include "sip/transaction/transaction_messages.h"

namespace sigedge::sip {

// The retransmission and timeout timers of RFC 3261 sections 16 and 17: A to C, E and F, G and H.
class TransactionTimers {
 public:
  struct Schedule {
    Side destination{};
    bool retransmits = false;
    Duration max_interval = kTimerT2;
    Duration timeout = kTransactionTimeout;
  };
  struct Expiration {
    TransactionKey key;
    Side destination{};
    bool is_timeout = false;  // Otherwise `message` is due for retransmission.
    Bytes message;
  };

  // Does nothing if the timers of `key` are running. Returns false if memory is exhausted.
  bool start_timers(MonotonicTime now, const TransactionKey& key, std::string_view message,
                    const Schedule& schedule);
  // For a provisional response to a request other than INVITE: the interval becomes T2, and the
  // timeout becomes `timeout` after the start.
  void extend_timers(const TransactionKey& key, Duration timeout);
  // Ends the retransmissions of running timers, which then time out `timeout` from now.
  void restart_timeout(MonotonicTime now, const TransactionKey& key, Duration timeout);
  // Makes running timers retransmit once more, after T1 at the latest.
  void request_retransmission(MonotonicTime now, const TransactionKey& key);
  void stop_timers(const TransactionKey& key);

  std::optional<Expiration> take_expiration(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
  }

 private:
  struct Entry {
    Bytes message;
    Schedule schedule;
    MonotonicTime started_at;
    MonotonicTime deadline;
    Duration interval = kTimerT1;
    bool retransmits_once = false;
  };

  void update_deadline(MonotonicTime now, const TransactionKey& key, Entry& entry);

  absl::flat_hash_map<TransactionKey, Entry> entries_;
  std::set<std::pair<MonotonicTime, TransactionKey>> deadlines_;
  std::size_t stored_byte_count_ = 0;
};

}  // namespace sigedge::sip
