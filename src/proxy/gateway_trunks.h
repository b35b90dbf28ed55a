#pragma once

#include <optional>
#include <vector>

#include "protocol/trunk_messages.h"
#include "protocol/trunk_writer.h"

namespace sigedge::proxy {

// A worker's trunks: their heartbeats, and the choice of a gateway for each frame.
class GatewayTrunks {
 public:
  explicit GatewayTrunks(TrunkOutput& output) : output_(output) {}

  // own_status.zone, here and in handle_tick(), must outlive this object.
  void add_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& own_status);
  void update_status(MonotonicTime now, TrunkId trunk_id, const GatewayStatus& status);
  void remove_trunk(TrunkId trunk_id);
  void close_trunk(TrunkId trunk_id);
  void close_all_trunks();

  // Sends the heartbeats that are due, and closes silent trunks.
  void handle_tick(MonotonicTime now, const ProxyStatus& own_status);
  void set_expected_count(std::size_t expected_count) { expected_count_ = expected_count; }

  // Returns false if the message was dropped. A RelayedFrame counts against its identity's share of
  // the trunk's queue.
  bool send_message(TrunkId trunk_id, const TrunkMessage& message);
  // Returns whether the gateway of `trunk_id` has fallen behind in reading it.
  [[nodiscard]] bool has_backlog(TrunkId trunk_id);
  // Passes a fragment to the gateway that select_trunk() returns for it.
  void forward_frame(const RedirectedFrame& redirected);

  // Every proxy with the same live gateways selects the same one, so that one gateway sees all
  // copies of a message and can suppress duplicates.
  [[nodiscard]] std::optional<TrunkId> select_trunk(const EndpointId& endpoint,
                                                    ClusterTime deadline) const;
  [[nodiscard]] std::optional<TrunkId> find_sender_trunk(std::uint64_t sender_instance) const;

  [[nodiscard]] bool has_trunk(TrunkId trunk_id) const;
  [[nodiscard]] std::size_t count_live_trunks() const;
  // Returns whether there are enough live trunks for select_trunk() to consider them.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  // Returns whether select_trunk() finds a trunk for `endpoint`.
  [[nodiscard]] bool is_serving_endpoint(const EndpointId& endpoint) const {
    return is_serving_ && (has_complete_gateway_ || select_trunk(endpoint, {}));
  }

 private:
  struct Trunk {
    TrunkId id = 0;
    TrunkWriter writer;
    MonotonicTime last_heard_at;
    MonotonicTime next_heartbeat_at;
    std::optional<GatewayStatus> status;  // A trunk is live once it has one.
  };

  void update_serving(MonotonicTime now);
  void update_complete_gateway();
  void set_own_status(const ProxyStatus& own_status);
  // Gateways compare the proxies' counts of live trunks, so a change must precede the next frame.
  void report_live_trunk_count();

  TrunkOutput& output_;
  std::vector<Trunk> trunks_;
  ProxyStatus own_status_;  // As of the latest tick.
  std::size_t expected_count_ = 0;
  MonotonicTime serving_deadline_ = kNoDeadline;
  bool is_serving_ = false;
  bool has_complete_gateway_ = false;  // Every worker of some gateway has a live trunk.
};

}  // namespace sigedge::proxy
