#pragma once

#include <deque>
#include <utility>

#include "base/fair_pool.h"
#include "gateway/relay/relay.h"
#include "gateway/worker_types.h"
#include "sip/gateway/gateway_transactions.h"

namespace sigedge::gateway {

// A node that another one replaces for a BYE has been paused for this long, which it can detect.
inline constexpr Duration kMinByeFailoverDelay = 3s;

// Resends an acknowledged BYE whose node has failed before its response. The phone may not repeat
// it, since an application often closes after a call. The same applies to an emergency call, which
// a library repeats only after 5 s, and to the ACK of a 2xx, since the 2xx cannot pass that node
// again.
class ByeFailover {
 public:
  // An ACK has no transaction record.
  struct SentAck {
    SocketAddress node;
    PeerMessageId message_id;
  };

  // Keeps nothing if the share of message.identity is exhausted.
  void keep_request(MonotonicTime now, const sip::TransactionKey& key, const CoreMessage& message,
                    std::optional<SentAck> ack = {}) {
    if (!bytes_.try_acquire(message.identity, message.content.size())) return;
    entries_.push_back({now + kMinByeFailoverDelay, key, message, ack});
    entries_.back().message.id = 0;
  }

  // Calls send_request(key, node, message) at most once for each request.
  // has_detour(message_id) returns whether another gateway delivers that message.
  void resend_requests(MonotonicTime now, const CorePool& pool,
                       sip::GatewayTransactions& transactions, auto has_detour, auto send_request) {
    for (; !entries_.empty() && entries_.front().due_at <= now; entries_.pop_front()) {
      Entry& entry = entries_.front();
      if (entry.ack && !pool.is_node_answering(entry.ack->node) &&
          !has_detour(entry.ack->message_id) && now < entry.message.deadline) {
        const SocketAddress other_node = pool.select_node(entry.key.endpoint);
        if (pool.is_node_answering(other_node)) send_request(entry.key, other_node, entry.message);
      }
      const std::optional<SocketAddress> node =
          transactions.find_node_of_unanswered_request(entry.key);
      // A node that has resumed from a pause answers probes with 503, and discards emergency calls.
      if (node &&
          (!pool.is_node_answering(*node) ||
           (entry.is_emergency_call() && pool.has_recent_failure(now) &&
            pool.is_node_refusing(*node) && pool.select_node(entry.key.endpoint) != *node))) {
        failed_entries_.push_back(std::move(entry));
      } else {
        release_bytes(entry);
      }
    }
    std::erase_if(failed_entries_, [&](const Entry& entry) {
      const auto first_node = transactions.find_node_of_unanswered_request(entry.key);
      if (now < entry.message.deadline && first_node) {
        const SocketAddress node = !entry.is_emergency_call() && pool.is_node_answering(*first_node)
                                       ? *first_node
                                       : pool.select_node(entry.key.endpoint);
        if (!pool.is_node_answering(node)) return false;
        send_request(entry.key, node, entry.message);
      }
      release_bytes(entry);
      return true;
    });
  }

 private:
  struct Entry {
    MonotonicTime due_at;
    sip::TransactionKey key;
    CoreMessage message;
    std::optional<SentAck> ack;

    [[nodiscard]] bool is_emergency_call() const {
      return to_string_view(message.content).starts_with("INVITE ");
    }
  };

  void release_bytes(const Entry& entry) {
    bytes_.release(entry.message.identity, entry.message.content.size());
  }

  std::deque<Entry> entries_;         // By `due_at`.
  std::deque<Entry> failed_entries_;  // They wait for a node that answers probes.
  FairPool bytes_{{.capacity = std::size_t{64} << 20, .max_share = std::size_t{4} << 20}};
};

}  // namespace sigedge::gateway
