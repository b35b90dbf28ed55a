#include "simulator/access_network.h"

#include "simulator/phone_process.h"
#include "simulator/proxy_process.h"

namespace sigedge::simulator {
namespace {

const SocketAddress kAttackerAddress{IpAddress::from_ipv4({192, 0, 2, 66}), 666};
// Longer than kSendTimeout, so that a copy can outlive the receiver's memory of its message.
constexpr Duration kMaxWithholdingTime = 15s;

std::shared_ptr<Datagram> alter_datagram(Bytes bytes, SeededRandom& random) {
  if (random.generate_bool(20)) {
    bytes.resize(random.generate_integer(0, bytes.size() - 1));
  } else {
    const std::size_t bit_index = random.generate_integer(0, 8 * bytes.size() - 1);
    bytes[bit_index / 8] ^= 1 << bit_index % 8;
  }
  return std::make_shared<Datagram>(Datagram{.bytes = std::move(bytes)});
}

}  // namespace

void AccessNetwork::attach_phone(const Host& phone) {
  using enum NatType;
  SeededRandom& random = world_.random;
  const Duration mapping_timeout = world_.parameters.issuer.keepalive.interval + 2s;
  links_.push_back({.nat = Nat(random.choose_value({kNone, kPortRestricted, kSymmetric}),
                               phone.address.ip, mapping_timeout),
                    .one_way_delay = random.choose_value({5ms, 25ms, 25ms, 100ms, 350ms})});
}

void AccessNetwork::send_uplink(const Host& phone, const SocketAddress& destination,
                                Transport transport, ByteView datagram) {
  Host& proxy = world_.get_hosts(Role::kProxy)[get_host_index(destination)];
  const SocketAddress source =
      get_link(phone).nat.translate_outbound(world_.scheduler.get_time(), destination, transport);
  if (transport == Transport::kUdp) observed_addresses_[{phone.index, proxy.index}] = source;
  transmit_packet({world_.datagram_checker.record_datagram(datagram),
                   Direction::kUplink,
                   &proxy,
                   {source, transport}});
}

void AccessNetwork::send_downlink(Host& proxy, const proxy::PhonePath& path, ByteView datagram) {
  Packet packet{world_.datagram_checker.record_datagram(datagram), Direction::kDownlink, &proxy,
                path};
  world_.datagram_checker.check_proxy_output(packet);
  if (path.address == kAttackerAddress) {
    // The attacker relays a challenge to the phone, in order to race the response too.
    if (!world_.random.generate_bool(world_.parameters.datagram_faults.race)) return;
    packet.path.address = observed_addresses_[{packet.datagram->phone->index, proxy.index}];
  }
  transmit_packet(packet);
}

void AccessNetwork::transmit_packet(const Packet& packet) {
  SeededRandom& random = world_.random;
  const DatagramFaultRates& faults = world_.parameters.datagram_faults;
  const Host& phone = *packet.datagram->phone;
  world_.add_to_digest(packet.datagram->bytes);
  if (is_blocked(phone, packet)) return world_.trace_packet("blocked", packet);

  Duration delay = get_link(phone).one_way_delay;
  if (packet.path.transport == Transport::kUdp) {
    inject_copies(packet, delay);
    if (random.generate_bool(faults.loss)) return world_.trace_packet("lost", packet);
    if (random.generate_bool(faults.delay)) {
      delay +=
          random.generate_duration(0s, random.choose_value<Duration>({1s, kMaxWithholdingTime}));
    } else if (random.generate_bool(10)) {
      delay += random.generate_duration(0s, 2ms);
    }
  }
  world_.trace_packet("sent", packet);
  schedule_arrival(delay, phone, packet);
}

void AccessNetwork::inject_copies(const Packet& packet, Duration original_delay) {
  SeededRandom& random = world_.random;
  const DatagramFaultRates& faults = world_.parameters.datagram_faults;
  const Host& phone = *packet.datagram->phone;
  const bool is_uplink = packet.direction == Direction::kUplink;
  if (random.generate_bool(faults.duplication)) {
    schedule_arrival(original_delay + random.generate_duration(0s, 20ms), phone, packet);
  }
  if (random.generate_bool(faults.alteration)) {
    Packet copy = packet;
    copy.datagram = alter_datagram(packet.datagram->bytes, random);
    schedule_arrival(original_delay / 2, phone, copy);
  }
  if (is_uplink && random.generate_bool(faults.race)) {
    Packet copy = packet;
    copy.path.address = kAttackerAddress;
    schedule_arrival(original_delay / 2, phone, copy);
  }
  while (random.generate_bool(faults.replay)) {
    Packet copy = packet;
    if (is_uplink && random.generate_bool(30)) copy.path.address = kAttackerAddress;
    if (is_uplink && random.generate_bool(30)) copy.proxy = &world_.choose_host(Role::kProxy);
    const Duration max_delay = random.choose_value<Duration>({1s, kMaxWithholdingTime});
    schedule_arrival(original_delay + random.generate_duration(3ms, max_delay), phone, copy);
  }
}

void AccessNetwork::schedule_arrival(Duration delay, const Host& phone, const Packet& packet) {
  world_.scheduler.schedule_task(delay, [this, phone_index = phone.index, packet] {
    deliver_packet(world_.get_hosts(Role::kPhone)[phone_index], packet);
  });
}

void AccessNetwork::deliver_packet(Host& phone, const Packet& packet) {
  Host& proxy = *packet.proxy;
  if (packet.direction == Direction::kUplink) {
    if (!proxy.is_running()) return;
    proxy.deliver_input(
        [packet] { packet.proxy->get_process<ProxyProcess>().receive_packet(packet); });
  } else if (!get_link(phone).nat.admits_inbound(world_.scheduler.get_time(), proxy.address,
                                                 packet.path.address, packet.path.transport)) {
    world_.trace_packet("filtered by NAT", packet);
  } else if (phone.is_running()) {
    phone.deliver_input(
        [&phone, packet] { phone.get_process<PhoneProcess>().receive_packet(packet); });
  }
}

bool AccessNetwork::is_blocked(const Host& phone, const Packet& packet) {
  if (packet.path.transport == Transport::kUdp &&
      world_.scheduler.get_time() < get_link(phone).udp_blocked_until) {
    return true;
  }
  return packet.direction == Direction::kUplink ? !phone.can_send_to(*packet.proxy)
                                                : !packet.proxy->can_send_to(phone);
}

}  // namespace sigedge::simulator
