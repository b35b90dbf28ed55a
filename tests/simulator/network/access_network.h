#pragma once

#include "fault_model/nat.h"
#include "simulator/network/phone_stream.h"

namespace sigedge::simulator {

struct World;

// The limit of a path with a small MTU.
inline constexpr std::size_t kSmallDatagramSize = 1000;

// A temporary fault of one direction of an AccessLink, for UDP.
struct LinkImpairment {
  Duration end{};
  std::size_t loss_percent = 0;
  Duration added_delay{};
  std::size_t max_datagram_size = kMaxResumedDatagramSize;
};

struct NatTraits {
  using Destination = SocketAddress;
  using Port = std::uint16_t;
  using Time = Duration;
  static constexpr std::size_t kPortCount = 1 << 16;
  static constexpr std::size_t kMappingCount = 16;
};

// One phone's attachment to the network.
struct AccessLink {
  struct Outage {
    Duration start{};
    Duration end{};
  };

  // Returns whether an outage overlaps [start, end].
  [[nodiscard]] bool has_outage(Duration start, Duration end) const {
    return extend_deadline(start, end) != end;
  }
  // Adds to `deadline` twice the length of each outage between `start` and the result (P2).
  [[nodiscard]] Duration extend_deadline(Duration start, Duration deadline) const;
  [[nodiscard]] LinkImpairment get_impairment(Duration time, Direction direction) const;
  void change_address() {
    ++public_ip.bytes.back();
    nat.clear_mappings();
  }

  fault_model::Nat<NatTraits> nat;
  IpAddress public_ip;
  std::uint16_t last_tcp_port = 32'768;  // A connection's port does not expire.
  Duration one_way_delay{};
  std::map<Direction, LinkImpairment> impairments;
  std::vector<Outage> outages;  // Between the phone and its NAT. Disjoint, and in ascending order.
};

// Carries datagrams between phones and proxies. It includes an attacker who has no keys, but sees
// every UDP datagram and sends copies from any address.
class AccessNetwork {
 public:
  explicit AccessNetwork(World& world) : world_(world) {}

  // Call once for each phone, in the order of their indexes.
  void attach_phone(const Host& phone);
  AccessLink& get_link(const Host& phone) { return links_[phone.index]; }

  void send_uplink(Host& phone, const SocketAddress& destination, Transport transport,
                   const std::shared_ptr<Datagram>& datagram);
  // Opens a stream to the packet's proxy if there is none.
  void write_to_stream(Host& phone, Packet packet);
  void send_downlink(Host& proxy, const proxy::PhonePath& path,
                     const std::shared_ptr<Datagram>& datagram);

  // Its next datagrams on TCP open new connections.
  void abandon_streams(const Host& phone) { current_streams_.erase(phone.index); }
  // Returns whether what `proxy` sends to `path` passes the NAT of `phone`.
  [[nodiscard]] bool admits_downlink(const Host& phone, const Host& proxy,
                                     const proxy::PhonePath& path);

  // Returns false if a partition or the limit of the proxy's link drops a packet.
  bool try_cross_link(const Host& phone, Host& proxy, Direction direction) const;
  // `phone` is the owner of the packet's flow.
  void schedule_arrival(Duration delay, const Host& phone, const Packet& packet);

 private:
  void transmit_datagram(const Packet& packet);
  void inject_copies(const Packet& packet, Duration original_delay);
  void deliver_packet(Host& phone, const Packet& packet);

  World& world_;
  std::vector<AccessLink> links_;
  // The latest source address of each phone for each proxy, as the attacker saw it. By index.
  std::map<std::pair<std::size_t, std::size_t>, SocketAddress> observed_addresses_;
  std::map<SocketAddress, PhoneStream> streams_;  // By source.
  // By phone index, and then by flow and proxy index.
  std::map<std::size_t, std::map<std::pair<FlowId, std::size_t>, PhoneStream*>> current_streams_;
};

}  // namespace sigedge::simulator
