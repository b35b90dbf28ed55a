#pragma once

#include <vector>

#include "base/fair_pool.h"
#include "gateway/core/core_pool.h"
#include "gateway/worker_types.h"
#include "sip/gateway/gateway_transactions.h"

namespace sigedge::gateway {

// Keeps a CANCEL for a failed node until that node answers probes again. The kernel may
// still deliver an INVITE to it that has since moved to another node.
class DeferredCancels {
 public:
  // Keeps nothing if the share of cancel.identity is exhausted.
  void keep_request(MonotonicTime now, const SocketAddress& node, const CoreMessage& cancel) {
    if (!bytes_.try_acquire(cancel.identity, cancel.content.size())) return;
    entries_.push_back({node, cancel});
    entries_.back().message.id = 0;
    entries_.back().message.deadline = now + sip::kTransactionTimeout;
  }

  // Calls send_request(node, message) at most once for each kept request.
  void send_requests(MonotonicTime now, const CorePool& pool, auto send_request) {
    std::erase_if(entries_, [&](const Entry& entry) {
      if (now < entry.message.deadline) {
        if (!pool.is_node_answering(entry.node)) return false;
        send_request(entry.node, entry.message);
      }
      bytes_.release(entry.message.identity, entry.message.content.size());
      return true;
    });
  }

 private:
  struct Entry {
    SocketAddress node;
    CoreMessage message;
  };

  std::vector<Entry> entries_;
  FairPool bytes_{{.capacity = std::size_t{4} << 20, .max_share = std::size_t{64} << 10}};
};

}  // namespace sigedge::gateway
