#pragma once

#include <map>
#include <optional>

#include "base/fair_queue.h"
#include "gateway/core/connection_selector.h"

namespace sigedge::gateway {

// Keeps a mass registration out of the core's buffers, where no call could overtake it. Each node
// has a window of unanswered REGISTERs, which follows its response time. The others wait here, and
// a phone that would wait too long is given its own time at which to return
// (journal/1044-pacing-registrations.md). It performs no I/O and reads no clock.
class RegistrationPacer {
 public:
  // Returns nothing if a new REGISTER may be submitted, and otherwise reserves its time to return.
  // One with credentials may wait longer, because the core has already worked on its challenge.
  std::optional<std::chrono::seconds> reserve_retry(MonotonicTime now, const SocketAddress& node,
                                                    IdentityHash identity, bool has_credentials);
  void submit_request(CoreRequest request);
  // Ignores the keys of other transactions.
  void record_response(MonotonicTime now, const sip::TransactionKey& key);

  // Passes the requests that fit into their windows to `send_request`, and the first waiting ones
  // for which `is_obsolete` holds to `withdraw_request`.
  void release_requests(MonotonicTime now, auto send_request, auto is_obsolete,
                        auto withdraw_request) {
    for (auto& [address, node] : nodes_) {
      while (!node.waiting.is_empty()) {
        if (is_obsolete(node.waiting.get_front())) {
          withdraw_request(node.waiting.pop_front());
        } else if (static_cast<double>(node.sent_times.size()) < node.window) {
          node.sent_times[node.waiting.get_front().transaction] = now;
          send_request(node.waiting.pop_front());
        } else {
          break;
        }
      }
    }
  }
  void handle_tick(MonotonicTime now);

  [[nodiscard]] std::size_t count_waiting_requests() const;

 private:
  // It exists only while the node has requests, or phones have yet to return.
  struct Node {
    void add_response_time(Duration response_time);
    [[nodiscard]] Duration get_service_interval() const;

    FairQueue<CoreRequest> waiting{
        {.capacity = std::size_t{1} << 40}};  // The worker bounds their bytes.
    std::map<sip::TransactionKey, MonotonicTime> sent_times;
    double window = 32;
    bool has_shrunk = false;
    Duration min_response_time = Duration::max() / 2;
    Duration mean_response_time = 10ms;
    MonotonicTime last_retry_at;
  };

  std::map<SocketAddress, Node> nodes_;
};

}  // namespace sigedge::gateway
