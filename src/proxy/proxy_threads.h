#pragma once

#include <atomic>
#include <deque>

#include "net/loop_thread.h"
#include "proxy/handshake/handshake_service.h"
#include "proxy/worker/worker_runtime.h"

namespace sigedge::proxy {

struct ProxySockets {
  net::FileDescriptor listener;
  std::vector<WorkerSockets> worker_sockets;
  net::FileDescriptor tls_listener;  // May be empty.
};

// A proxy's worker threads, its trunk, store and handshake threads and the writer of its hints.
// They share no mutable state except the epoch, the capacity and the trunks' queues, and receive
// everything else as posted tasks. Call every method on the main thread.
class ProxyThreads {
 public:
  // The reference arguments must outlive the object.
  ProxyThreads(const ProxyConfig& config, service::Node& node, ProcessEpoch& epoch,
               ProxySockets sockets,
               const std::shared_ptr<const net::TlsContext>& phone_tls_context,
               const ClusterView& view);
  ProxyThreads(const ProxyThreads&) = delete;
  ProxyThreads& operator=(const ProxyThreads&) = delete;
  ~ProxyThreads();

  void set_view(const ClusterView& view);
  void start_drain();

  [[nodiscard]] ThreadStatus get_status() const;

 private:
  struct WorkerThread {
    explicit WorkerThread(const std::string& name) : thread(name) {}

    net::LoopThread thread;
    std::optional<WorkerRuntime> runtime;
  };

  void start_store_hub(service::Node& node);
  void set_route_planner(std::shared_ptr<const RoutePlanner> planner);
  void apply_issuer_view();
  HandshakeCallbacks make_handshake_callbacks();
  [[nodiscard]] IssuerView make_issuer_view(const ClusterView& view) const;

  ProcessEpoch& epoch_;
  CapacityMonitor capacity_;
  control::PhoneDiagnostics diagnostics_;
  net::LoopThread hint_thread_{"hint-writer"};
  net::LoopThread store_thread_{"store-client"};
  std::optional<store::StoreHub> store_hub_;
  std::optional<net::Timer> store_metrics_timer_;
  std::deque<WorkerThread> workers_;
  std::optional<trunk::TrunkHubs> trunk_hubs_;
  std::optional<TrunkConnector> trunk_connector_;
  net::LoopThread handshake_thread_{"handshake-io"};
  std::optional<store::StoreHandle> handshake_store_;
  std::optional<HandshakeService> handshake_service_;
  IssuerView issuer_view_;
  std::shared_ptr<const RoutePlanner> worker_route_planner_;
};

}  // namespace sigedge::proxy
