#pragma once

#include <deque>

#include "simulator/nodes/gateway_thread.h"

namespace sigedge::simulator {

class GatewayProcess final : public Process {
 public:
  GatewayProcess(World& world, Host& host);

  void update_view() override;
  void accept_stream(Stream& stream) override;
  void start_drain() override;
  // As in GatewayThread.
  void limit_rate(std::size_t batch_size, Duration duration);

 private:
  void check_drain(const gateway::Drain& drain);

  World& world_;
  Host& host_;
  service::MetricsRegistry metrics_;
  std::deque<GatewayThread> workers_;
};

}  // namespace sigedge::simulator
