#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/rate_limiter.h"
#include "gateway/worker_types.h"
#include "sip/gateway/gateway_transactions.h"

namespace sigedge::gateway {

struct CoreRequest {
  sip::TransactionKey call;  // From sip::make_call_key().
  sip::TransactionKey transaction;
  bool is_ack = false;
  sip::Peer destination;
  CoreMessage message;
  std::size_t connection_index = 0;  // Set by the ConnectionSelector.
};

// Selects the TCP connection to a core node for each request. A slow core's backlog collects in its
// receive buffers, where nothing can overtake it. An identity may therefore have only a few
// unanswered requests on the common connections, and its others use an overflow connection
// (journal/0141-core-pool.md). A call changes its connection only after the core has read its
// earlier requests, so that they stay in order (journal/0322-order-of-a-call.md).
class ConnectionSelector {
 public:
  explicit ConnectionSelector(std::size_t common_count);

  [[nodiscard]] std::size_t get_connection_count() const { return common_count_ + overflow_count_; }
  [[nodiscard]] std::size_t select_overflow_connection(IdentityHash identity) const;

  // Starts to load what submit_request() needs into the cache.
  void prefetch_call(const sip::TransactionKey& call, IdentityHash identity);
  void submit_request(MonotonicTime now, CoreRequest request);
  void record_response(MonotonicTime now, const sip::FirstResponse& response);
  void handle_tick(MonotonicTime now);
  // Passes the requests that the preceding calls have made ready to `send_request`, in order.
  void send_ready_requests(auto send_request) {
    for (CoreRequest& request : ready_requests_) send_request(std::move(request));
    ready_requests_.clear();
  }

 private:
  struct IdentityWindows {
    RateLimiter common_requests;
    RateLimiter allowance;  // For requests that need no token of the shared window.
    // An exponentially decaying sum of its requests on all connections, as of `last_request_at`.
    double usage_kib = 0;
    MonotonicTime last_request_at;
  };
  // A call whose latest request the core may not have read.
  struct Call {
    std::uint64_t transaction_hash = 0;
    std::uint64_t request_number = 0;
    std::uint64_t* read_number = nullptr;  // Its connection's entry of `read_numbers_`.
    bool is_on_overflow = false;
  };
  // A call that is leaving a common connection.
  struct WaitingCall {
    MonotonicTime deadline;  // Until then it sends nothing, so that the core can answer.
    std::deque<CoreRequest> requests;
  };

  IdentityWindows& get_windows(IdentityHash identity);
  const Call* find_unread_call(MonotonicTime now, const sip::TransactionKey& key);
  // Returns whether `message` is within the allowance of an ordinary phone.
  bool record_usage(MonotonicTime now, const CoreMessage& message);
  bool try_acquire_tokens(MonotonicTime now, const CoreMessage& message, RateLimit limit,
                          bool is_ordinary);
  // Moves from `request` only on success.
  bool try_assign_connection(MonotonicTime now, CoreRequest& request, bool is_ordinary);
  void assign_connection(MonotonicTime now, CoreRequest request, bool is_on_overflow);
  void release_requests(MonotonicTime now, WaitingCall& call);

  std::size_t common_count_;
  std::size_t overflow_count_;
  std::vector<IdentityWindows> windows_;
  RateLimiter shared_window_;
  std::uint64_t request_count_ = 0;
  // The highest request_number with a response, by node and connection index. The core has read all
  // earlier requests on that connection, including the ACKs, which get no response.
  std::map<std::pair<SocketAddress, std::size_t>, std::uint64_t> read_numbers_;
  sip::TransactionTable<Call> calls_;
  std::map<sip::TransactionKey, WaitingCall> waiting_calls_;
  std::vector<CoreRequest> ready_requests_;
};

}  // namespace sigedge::gateway
