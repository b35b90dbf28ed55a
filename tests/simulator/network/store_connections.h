#pragma once

#include "simulator/world.h"
#include "store/protocol/store_links.h"

namespace sigedge::simulator {

// The streams behind the StoreLinks of a replica or a quorum client.
class StoreConnections final : public store::LinkOutput {
 public:
  // `get_links` is first called in a later task. `after_event` follows every call to its result.
  StoreConnections(World& world, Host& host, std::function<store::StoreLinks&()> get_links,
                   Task after_event)
      : world_(world),
        host_(host),
        get_links_(std::move(get_links)),
        after_event_(std::move(after_event)) {}

  void open_connection(const StoreNode& store) override {
    Host& server = world_.get_hosts(Role::kStore)[get_host_index(store.address)];
    const auto [entry, is_new] = clients_.try_emplace(server.index, world_, host_, server);
    if (is_new) set_handlers(entry->second, server);
    entry->second.connect_stream();
  }

  void close_connection(const StoreNode& store) override {
    clients_.at(get_host_index(store.address)).close_stream();
  }

  void send_request(const StoreNode& store, ByteView message) override {
    clients_.at(get_host_index(store.address)).send_message(message);
  }

 private:
  void set_handlers(StreamClient& client, const Host& server) {
    client.on_open = [this, &server] {
      get_links_().handle_connect(host_.read_clock(), server.name);
      after_event_();
    };
    client.on_message = [this, &server](ByteView message) {
      get_links_().handle_reply(host_.read_clock(), server.name, message);
      after_event_();
    };
    client.on_close = [this, &server](bool /*was_open*/) {
      get_links_().handle_disconnect(host_.read_clock(), server.name);
      after_event_();
    };
  }

  World& world_;
  Host& host_;
  std::function<store::StoreLinks&()> get_links_;
  Task after_event_;
  std::map<std::size_t, StreamClient> clients_;  // By host index.
};

}  // namespace sigedge::simulator
