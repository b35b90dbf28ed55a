#pragma once

#include "simulator/nat.h"
#include "simulator/packet.h"

namespace sigedge::simulator {

struct World;

// One phone's attachment to the network.
struct AccessLink {
  Nat nat;
  Duration one_way_delay{};
  Duration udp_blocked_until{};
};

// Carries datagrams between phones and proxies. It includes an attacker who has no keys, but sees
// every UDP datagram and sends copies from any address.
class AccessNetwork {
 public:
  explicit AccessNetwork(World& world) : world_(world) {}

  // Call once for each phone, in the order of their indexes.
  void attach_phone(const Host& phone);
  AccessLink& get_link(const Host& phone) { return links_[phone.index]; }

  void send_uplink(const Host& phone, const SocketAddress& destination, Transport transport,
                   ByteView datagram);
  void send_downlink(Host& proxy, const proxy::PhonePath& path, ByteView datagram);

 private:
  void transmit_packet(const Packet& packet);
  void inject_copies(const Packet& packet, Duration original_delay);
  // `phone` is the owner of the packet's flow.
  void schedule_arrival(Duration delay, const Host& phone, const Packet& packet);
  void deliver_packet(Host& phone, const Packet& packet);
  [[nodiscard]] bool is_blocked(const Host& phone, const Packet& packet);

  World& world_;
  std::vector<AccessLink> links_;
  // The latest source address of each phone for each proxy, as the attacker saw it. By index.
  std::map<std::pair<std::size_t, std::size_t>, SocketAddress> observed_addresses_;
};

}  // namespace sigedge::simulator
