#pragma once

#include <memory>
#include <vector>

#include "store/protocol/messages.h"
#include "store/protocol/read_delay_estimator.h"

namespace sigedge::store {

// Outgoing connections to stores. Like TCP, a connection ends when either process does, and none
// of its messages is delivered afterwards. No method may call back into StoreLinks.
class LinkOutput {
 public:
  virtual ~LinkOutput() = default;
  // Connects, and reconnects after every failure until close_connection().
  virtual void open_connection(const StoreNode& store) = 0;
  virtual void close_connection(const StoreNode& store) = 0;
  // May drop `message`.
  virtual void send_request(const StoreNode& store, ByteView message) = 0;
};

// The owner of a StoreLinks.
class LinkObserver {
 public:
  virtual ~LinkObserver() = default;
  // A store sent `map`, which is newer than the current one.
  virtual void set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map) = 0;
  virtual void handle_link_reply(MonotonicTime now, NodeIndex node, Reply& reply) = 0;
  // No earlier request to `node` will be answered.
  virtual void handle_link_failure(MonotonicTime now, NodeIndex node) = 0;
  [[nodiscard]] virtual std::optional<ClusterTime> get_cluster_time(MonotonicTime now) const = 0;
  [[nodiscard]] virtual TimeLabel get_time_label(MonotonicTime /*now*/) const { return {}; }
};

enum class LinkState : std::uint8_t { kUnknown, kUp, kDown };

struct StoreLink {
  LinkState state = LinkState::kUnknown;
  bool is_connected = false;
  // From the latest status reply on the current connection. Valid in kUp.
  ReplicaStatus status;
  std::uint64_t map_version = 0;
  TimeLabel time_label;
  Duration clock_offset{};  // Of the store's time when a request arrives, from the time of sending.
  std::optional<CopyStatus> copy_status;
  std::shared_ptr<const PartitionMap> map;  // Only a store keeps its peers' maps.
  std::uint64_t saved_map_version = 0;      // From the latest SavedMapReply on the connection.

  ReadDelayEstimator read_delay;
  // Since when a reply, or the first connection, is awaited.
  std::optional<MonotonicTime> waiting_since;
  MonotonicTime status_requested_at;
  bool is_status_pending = false;
};

// Keeps a connection to every store in the partition map, and tracks each one's status. It
// performs no I/O and reads no clock. Not thread-safe.
class StoreLinks {
 public:
  // Connects to no store named `own_name`. A healthy store is asked for its status every
  // `status_interval`, and any other every 500 ms at the latest. `own_name` is empty for a client.
  // A store's link is down while the peer's map conflicts with its own.
  StoreLinks(std::string own_name, Duration status_interval, LinkOutput& output,
             LinkObserver& observer);

  void handle_connect(MonotonicTime now, std::string_view store_name);
  // The connection closed, or an attempt to open it failed.
  void handle_disconnect(MonotonicTime now, std::string_view store_name);
  void handle_reply(MonotonicTime now, std::string_view store_name, ByteView message);

  // The remaining methods are for the observer.

  // Returns false and does nothing unless `map` is newer than the current one.
  bool set_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map);
  // As set_map(), for a `map` of any version.
  void replace_map(MonotonicTime now, std::shared_ptr<const PartitionMap> map);
  // Requests statuses and detects silent stores. Call it at least every 250 ms.
  void check_links(MonotonicTime now);
  void send_request(MonotonicTime now, NodeIndex node, Request::Body body);
  // Does nothing while a status request is outstanding.
  void refresh_status(MonotonicTime now, NodeIndex node);

  // Null before the first set_map().
  [[nodiscard]] const std::shared_ptr<const PartitionMap>& get_map() const { return map_; }
  [[nodiscard]] NodeIndex get_node_count() const { return static_cast<NodeIndex>(links_.size()); }
  [[nodiscard]] const StoreLink& get_link(NodeIndex node) const { return links_[node]; }

 private:
  [[nodiscard]] bool needs_connection(const StoreNode& store) const;
  // Returns the index in `map` of the connection that `store` uses, if `map` has it.
  [[nodiscard]] std::optional<NodeIndex> find_connection(const PartitionMap* map,
                                                         const StoreNode& store) const;
  void request_status(MonotonicTime now, NodeIndex node);
  void fail_link(MonotonicTime now, NodeIndex node);

  std::string own_name_;
  Duration status_interval_;
  LinkOutput& output_;
  LinkObserver& observer_;
  std::shared_ptr<const PartitionMap> map_;
  std::vector<StoreLink> links_;  // By NodeIndex.
};

}  // namespace sigedge::store
