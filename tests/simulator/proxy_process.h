#pragma once

#include "proxy/flow_issuer.h"
#include "simulator/worker_thread.h"

namespace sigedge::simulator {

struct HandshakeResult {
  std::optional<FlowGrant> grant;
  SecretKey secret;
  std::optional<Duration> retry_after;
};

using HandshakeCallback = std::function<void(const HandshakeResult&)>;

// Runs 1 to 3 workers and a proxy::FlowIssuer, and follows the control plane.
class ProxyProcess final : public Process {
 public:
  ProxyProcess(World& world, Host& host);

  void receive_packet(const Packet& packet);
  void handle_handshake(const Host& phone, const HandshakeCallback& send_result);
  // Establishes a flow that no phone uses, or reads the record of a granted flow.
  void start_store_operation();
  void update_view() override;
  void start_drain() override;
  // Whether it is registered, and every worker has a gateway.
  [[nodiscard]] bool is_ready() const;

 private:
  void establish_flow(const proxy::AuthenticatedPhone& phone, const HandshakeCallback& send_result);
  Epoch replace_epoch();
  void publish_view();
  void handle_tick();

  World& world_;
  Host& host_;
  const std::uint32_t generation_;
  SeededRandom epoch_random_;
  Epoch epoch_;
  ProxyMember self_;
  std::optional<ProxyMember> registered_self_;
  std::map<std::size_t, ProxyMember> proxies_;  // This process's view of the control plane.
  ClusterView view_;
  proxy::FlowIssuer issuer_;
  std::deque<WorkerThread> workers_;
};

}  // namespace sigedge::simulator
