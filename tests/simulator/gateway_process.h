#pragma once

#include <deque>

#include "simulator/gateway_worker.h"

namespace sigedge::simulator {

class GatewayProcess final : public Process {
 public:
  GatewayProcess(World& world, Host& host);

  // Any worker may send it. Returns the message's index in the MessageChecker.
  std::size_t send_message(const Host& phone, std::size_t size);
  void accept_stream(Stream& stream) override;
  void start_drain() override;

 private:
  void check_drain(const gateway::Drain& drain);

  World& world_;
  Host& host_;
  std::deque<GatewayWorker> workers_;
};

}  // namespace sigedge::simulator
