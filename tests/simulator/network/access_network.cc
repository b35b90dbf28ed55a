#include "simulator/network/access_network.h"

#include "simulator/nodes/phone_process.h"
#include "simulator/nodes/proxy_process.h"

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

Duration AccessLink::extend_deadline(Duration start, Duration deadline) const {
  for (const Outage& outage : outages) {
    if (outage.end > start && outage.start <= deadline) deadline += 2 * (outage.end - outage.start);
  }
  return deadline;
}

LinkImpairment AccessLink::get_impairment(Duration time, Direction direction) const {
  const auto entry = impairments.find(direction);
  return entry != impairments.end() && time < entry->second.end ? entry->second : LinkImpairment{};
}

void AccessNetwork::attach_phone(const Host& phone) {
  using enum fault_model::NatType;
  SeededRandom& random = world_.random;
  const Parameters& parameters = world_.parameters;
  AccessLink& link = links_.emplace_back(AccessLink{
      .nat = {random.choose_value({kNone, kPortRestricted, kSymmetric}), parameters.nat_timeout,
              /*rtt=*/0s, /*first_port=*/1024},
      .public_ip = phone.address.ip,
      .one_way_delay = parameters.has_many_phones() || parameters.profile == Profile::kRegion
                           ? random.generate_duration(10ms, 150ms)
                           : random.choose_value<Duration>({5ms, 25ms, 25ms, 100ms, 350ms})});
  if (!random.generate_bool(parameters.small_mtu_percent)) return;
  world_.count_event("phone with a small path MTU");
  link.impairments[Direction::kUplink] = link.impairments[Direction::kDownlink] = {
      .end = 24h, .max_datagram_size = kSmallDatagramSize};
}

void AccessNetwork::send_uplink(Host& phone, const SocketAddress& destination, Transport transport,
                                const std::shared_ptr<Datagram>& datagram) {
  const Duration now = world_.scheduler.get_time();
  Host& proxy = world_.get_proxy_at(destination);
  Packet packet{datagram, Direction::kUplink, &proxy, {phone.address, transport}};
  world_.add_to_digest(datagram->bytes);
  AccessLink& link = get_link(phone);
  if (transport == Transport::kTcp) {
    if (std::ranges::any_of(datagram->frames, is_relayed_frame))
      world_.delay_checker.check_tcp_fallback(phone);
    return write_to_stream(phone, packet);
  }
  world_.budget_checker.check_uplink(*datagram);
  if (link.has_outage(now, now)) return world_.trace_packet("lost in an outage", packet);

  const auto translation = link.nat.translate_outbound(now, destination);
  packet.path.address = {link.public_ip, translation.port};
  if (translation.replaces_port) world_.budget_checker.record_new_address(phone);
  observed_addresses_[{phone.index, proxy.index}] = packet.path.address;
  transmit_datagram(packet);
}

void AccessNetwork::write_to_stream(Host& phone, Packet packet) {
  Host& proxy = *packet.proxy;
  PhoneStream*& stream =
      current_streams_[phone.index][{packet.datagram->header.flow_id, proxy.index}];
  if (stream == nullptr || stream->is_closed()) {
    world_.budget_checker.check_control_packet(phone);
    AccessLink& link = get_link(phone);
    const SocketAddress source{link.public_ip, ++link.last_tcp_port};
    stream = &streams_.try_emplace(source, world_, phone, proxy, source).first->second;
  }
  packet.path.address = stream->get_source();
  stream->send_packet(packet);
}

void AccessNetwork::send_downlink(Host& proxy, const proxy::PhonePath& path,
                                  const std::shared_ptr<Datagram>& datagram) {
  Packet packet{datagram, Direction::kDownlink, &proxy, path};
  world_.datagram_checker.check_proxy_output(packet);
  world_.budget_checker.record_downlink(proxy, *datagram);
  world_.add_to_digest(datagram->bytes);
  if (path.transport == Transport::kTcp) return streams_.at(path.address).send_packet(packet);
  if (path.address == kAttackerAddress) {
    world_.budget_checker.record_new_address(*datagram->phone);  // As far as the proxy can tell.
    // The attacker relays a challenge to the phone, in order to race the response too.
    if (!world_.random.generate_bool(world_.parameters.datagram_faults.race)) return;
    packet.path.address = observed_addresses_[{packet.datagram->phone->index, proxy.index}];
  }
  transmit_datagram(packet);
}

bool AccessNetwork::admits_downlink(const Host& phone, const Host& proxy,
                                    const proxy::PhonePath& path) {
  if (path.transport == Transport::kTcp) return streams_.at(path.address).is_usable();
  AccessLink& link = get_link(phone);
  return path.address.ip == link.public_ip &&
         link.nat.filter_inbound(world_.scheduler.get_time(), proxy.address, path.address.port) ==
             fault_model::NatDecision::kPass;
}

bool AccessNetwork::try_cross_link(const Host& phone, Host& proxy, Direction direction) const {
  const bool is_uplink = direction == Direction::kUplink;
  if (is_uplink ? !phone.can_send_to(proxy) : !proxy.can_send_to(phone)) return false;
  if (proxy.link_capacities[is_uplink ? 0 : 1].try_add_packet(world_.scheduler.get_time()))
    return true;
  world_.count_event("packet dropped by a saturated link");
  return false;
}

void AccessNetwork::transmit_datagram(const Packet& packet) {
  SeededRandom& random = world_.random;
  const DatagramFaultRates& faults = world_.parameters.datagram_faults;
  const Host& phone = *packet.datagram->phone;
  const AccessLink& link = get_link(phone);
  const LinkImpairment impairment =
      link.get_impairment(world_.scheduler.get_time(), packet.direction);
  if (!try_cross_link(phone, *packet.proxy, packet.direction) ||
      random.generate_bool(impairment.loss_percent)) {
    return world_.trace_packet("lost", packet);
  }
  if (packet.datagram->bytes.size() > impairment.max_datagram_size) {
    return world_.trace_packet("over the path MTU", packet);
  }

  Duration delay =
      link.one_way_delay + impairment.added_delay + get_region_delay(phone, *packet.proxy);
  inject_copies(packet, delay);
  if (random.generate_bool(faults.loss)) return world_.trace_packet("lost", packet);
  if (random.generate_bool(faults.delay)) {
    delay += random.generate_duration(0s, random.choose_value<Duration>({1s, kMaxWithholdingTime}));
  } else if (random.generate_bool(10)) {
    delay += random.generate_duration(0s, 2ms);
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
  const Duration now = world_.scheduler.get_time();
  const bool is_udp = packet.path.transport == Transport::kUdp;
  if (packet.direction == Direction::kUplink) {
    if (!proxy.is_running()) return;
    proxy.deliver_input(
        [packet] { packet.proxy->get_process<ProxyProcess>().receive_packet(packet); });
  } else if (is_udp && !admits_downlink(phone, proxy, packet.path)) {
    world_.trace_packet("filtered by NAT", packet);
  } else if (is_udp && get_link(phone).has_outage(now, now)) {
    world_.trace_packet("lost in an outage", packet);
  } else if (phone.is_running()) {
    phone.deliver_input(
        [&phone, packet] { phone.get_process<PhoneProcess>().receive_packet(packet); });
  }
}

}  // namespace sigedge::simulator
