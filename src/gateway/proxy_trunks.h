#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <optional>
#include <set>

#include "protocol/placement.h"
#include "protocol/trunk_messages.h"

namespace sigedge::gateway {

// The proxies that have a live trunk to one gateway worker. This, not etcd, is the gateway's
// membership: a proxy that can carry a message is in it, whatever the control plane says (I9).
class ProxyTrunks {
 public:
  explicit ProxyTrunks(TrunkOutput& output) : output_(output) {}

  void add_trunk(MonotonicTime now, TrunkId trunk_id);
  // Records activity on the trunk. Returns its proxy, or nothing before its first ProxyStatus.
  std::optional<ProxyId> touch_trunk(MonotonicTime now, TrunkId trunk_id);
  // Returns false if the trunk is unknown, or has named another proxy before.
  bool identify_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& status);
  void remove_trunk(MonotonicTime now, TrunkId trunk_id);
  void close_trunk(MonotonicTime now, TrunkId trunk_id);
  void close_silent_trunks(MonotonicTime now, Duration timeout);

  // A message for `endpoint` timed out. If the trunk that carried it has been silent as well, the
  // probable cause is the proxy, and the trunk is unresponsive until its next message.
  void report_timeout(MonotonicTime now, ProxyId proxy_id, const EndpointId& endpoint);
  [[nodiscard]] bool is_unresponsive(TrunkId trunk_id) const {
    return unresponsive_trunks_.contains(trunk_id);
  }

  // Sends `message` to the worker of `proxy_id` that owns `endpoint`. Returns false if that worker
  // has no trunk, or if its queue is full.
  bool send_message(ProxyId proxy_id, const EndpointId& endpoint, const TrunkMessage& message);
  void broadcast_message(const TrunkMessage& message);
  // Sends `status` on each trunk that is active although its heartbeat is overdue. That heartbeat
  // is behind a backlog, and the proxy would close the trunk for lack of an answer.
  void answer_delayed_heartbeats(const GatewayStatus& status);

  [[nodiscard]] std::optional<TrunkId> find_trunk(ProxyId proxy_id,
                                                  const EndpointId& endpoint) const;
  std::vector<ProxyId> rank_proxies(const EndpointId& endpoint, std::size_t count);
  [[nodiscard]] std::vector<ProxyId> list_proxies() const;

  [[nodiscard]] std::size_t get_proxy_count() const { return proxies_.size(); }
  [[nodiscard]] std::size_t get_trunk_count() const { return trunks_.size(); }
  [[nodiscard]] std::uint64_t get_overflow_count() const { return overflow_count_; }
  [[nodiscard]] MonotonicTime get_last_change_time() const { return last_change_at_; }

 private:
  struct Trunk {
    MonotonicTime last_heard_at;
    MonotonicTime last_answered_at;
    std::optional<ProxyId> proxy_id;
  };
  struct Proxy {
    std::string zone;
    std::vector<std::optional<TrunkId>> trunks_by_worker;
  };

  TrunkOutput& output_;
  std::map<TrunkId, Trunk> trunks_;
  std::set<TrunkId> unresponsive_trunks_;
  absl::flat_hash_map<ProxyId, Proxy> proxies_;
  std::optional<Placement> placement_;  // Rebuilt on first use after `proxies_` has changed.
  MonotonicTime last_change_at_;
  std::uint64_t overflow_count_ = 0;
};

}  // namespace sigedge::gateway
