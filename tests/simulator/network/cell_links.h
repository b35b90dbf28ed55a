#pragma once

#include "gateway/worker/gateway_worker.h"
#include "simulator/world.h"

namespace sigedge::simulator {

// The streams between one gateway worker and other cells' gateways, as in gateway::CellChannels.
class CellLinks final : public gateway::CellLinkOutput {
 public:
  // `prepare_call` precedes each call of `worker`, and returns the time.
  CellLinks(World& world, Host& host, gateway::GatewayWorker& worker,
            std::function<MonotonicTime()> prepare_call)
      : world_(world), host_(host), worker_(worker), prepare_call_(std::move(prepare_call)) {}

  void accept_stream(Stream& stream) {
    worker_.handle_link_accept(prepare_call_(), add_link(stream), stream.get_peer_host().cell_id);
  }

  gateway::CellLinkId open_link(CellId /*cell*/, const CellNode& gateway) override {
    Host& peer = world_.get_hosts(Role::kGateway)[get_host_index(gateway.addresses.front())];
    const std::size_t worker_index =
        world_.random.generate_integer(0, world_.parameters.gateway_worker_count - 1);
    return add_link(Stream::connect_hosts(world_, host_, peer, worker_index));
  }

  bool send_link_message(gateway::CellLinkId link_id, ByteView message) override {
    world_.count_event("message between cells");
    streams_.at(link_id - 1)->send_message(message);
    return true;
  }

  void close_link(gateway::CellLinkId link_id) override {
    streams_.at(link_id - 1)->close_stream();
  }

 private:
  gateway::CellLinkId add_link(Stream& stream) {
    streams_.push_back(&stream);
    const gateway::CellLinkId link_id = streams_.size();
    stream.on_message = [this, link_id](ByteView message) {
      if (!message.empty()) worker_.handle_link_message(prepare_call_(), link_id, message);
    };
    stream.on_close = [this, link_id] { worker_.handle_link_close(prepare_call_(), link_id); };
    return link_id;
  }

  World& world_;
  Host& host_;
  gateway::GatewayWorker& worker_;
  std::function<MonotonicTime()> prepare_call_;
  std::vector<Stream*> streams_;  // By link ID, less 1.
};

}  // namespace sigedge::simulator
