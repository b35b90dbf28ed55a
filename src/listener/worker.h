#pragma once

#include <atomic>

#include "listener/connection_server.h"
#include "service/node.h"
#include "trunk/trunk_hubs.h"

namespace sigedge::listener {

// What the main thread passes to each worker.
struct WorkerView {
  LinkView link;
  ServerKeys keys;
};

// One thread's share of a listener: it joins connections, a Router and trunks. Workers share
// nothing. Use it on the thread of `loop`, except where noted.
class Worker final : private TrunkOutput {
 public:
  Worker(net::EventLoop& loop, std::size_t index, const ListenerConfig& config,
         std::vector<net::FileDescriptor> sockets, service::Node& node,
         control::PhoneDiagnostics& diagnostics, trunk::TrunkHubs& trunk_hubs);

  // It refuses all connections until the first call.
  void set_view(const WorkerView& view);
  void start_drain();
  [[nodiscard]] std::vector<control::FlowReport> find_flows(std::string_view identity) const;

  // These two are thread-safe.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  [[nodiscard]] bool has_connections() const { return has_connections_; }

 private:
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    return trunks_.send_message(trunk_id, message);
  }
  void close_trunk(TrunkId trunk_id) override { trunks_.close_trunk(trunk_id); }
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId trunk_id) const override {
    return trunks_.get_load(trunk_id);
  }

  trunk::TrunkCallbacks make_trunk_callbacks();
  void handle_tick();

  std::string node_name_;
  std::shared_ptr<const net::TlsContext> tls_context_;
  trunk::WorkerTrunks trunks_;
  ConnectionServer server_;
  Router router_;
  service::Gauge& trunk_count_;
  service::Gauge& directory_size_;
  std::atomic<bool> is_serving_ = false;
  std::atomic<bool> has_connections_ = false;
  net::Timer tick_timer_;
};

}  // namespace sigedge::listener
