#pragma once

#include "proxy/handshake/flow_granter.h"
#include "proxy/proxy_lifecycle.h"
#include "simulator/nodes/worker_thread.h"

namespace sigedge::simulator {

struct HandshakeResult {
  std::optional<FlowGrant> grant;
  SecretKey secret;
  std::optional<Duration> retry_after;
};

using HandshakeCallback = std::function<void(const HandshakeResult&)>;

// Runs 1 to 3 workers, a proxy::FlowGranter and a proxy::ProxyLifecycle.
class ProxyProcess final : public Process, private proxy::ProxyEnvironment {
 public:
  ProxyProcess(World& world, Host& host);

  void receive_packet(const Packet& packet);
  void handle_handshake(const Host& phone, const HandshakeCallback& send_result);
  void establish_flow(const proxy::AuthenticatedPhone& phone, const HandshakeCallback& send_result);
  // Returns the verdict's retry hint, or nothing if it admits a new flow.
  std::optional<Duration> check_admission(const IpAddress& source);
  // Establishes a flow that no phone uses, or reads the record of a granted flow.
  void start_store_operation();
  void update_view() override;
  void start_drain() override { lifecycle_.start_drain(); }
  [[nodiscard]] bool is_ready() const { return static_cast<bool>(lifecycle_.check_readiness()); }
  // As in proxy::ProxyThreads.
  bool accepts_streams() {
    return workers_.front().get_shed_level() < proxy::ShedLevel::kKeepalives;
  }
  // A real proxy takes minutes to learn that its capacity has grown.
  void forget_capacity() {
    capacity_controller_.emplace(RouteCapacity::kDefaultWeight,
                                 world_.parameters.issuer.keepalive.interval);
  }
  bool admits_second_routes() {
    return capacity_controller_->get_capacity().admission >= RouteCapacity::kAllSecondRoutes &&
           accepts_streams();
  }
  // Returns where this proxy would send a message for `phone`.
  std::optional<proxy::PhonePath> find_validated_path(const Host& phone);
  std::deque<WorkerThread>& get_workers() { return workers_; }

 private:
  Epoch create_epoch(std::uint32_t generation) override;
  void publish_view(const proxy::ClusterView& view) override;
  void drain_threads() override;
  void register_member(const ProxyMember& self) override;
  void finish_drain() override;
  [[nodiscard]] proxy::ThreadStatus get_thread_status() const override;
  [[nodiscard]] proxy::ControlStatus get_control_status() const override;

  proxy::StoreCallbacks make_store_callbacks();
  Epoch replace_epoch();
  void sample_load();
  void handle_tick();

  World& world_;
  Host& host_;
  std::uint32_t generation_;
  SeededRandom epoch_random_;
  Epoch epoch_;
  bool has_registered_ = false;
  bool is_drained_ = false;
  proxy::WorkerView view_;
  proxy::FlowGranter granter_;
  std::optional<proxy::CapacityController> capacity_controller_;
  proxy::ProxyLifecycle lifecycle_;
  std::deque<WorkerThread> workers_;
};

}  // namespace sigedge::simulator
