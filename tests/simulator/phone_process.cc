#include "simulator/phone_process.h"

namespace sigedge::simulator {
namespace {

// As client::Handshake's timeout for the verdict, which detects a dead proxy.
constexpr Duration kHandshakeTimeout = 3s;
// The TCP and TLS handshakes take two round trips, and the flow request follows.
constexpr int kOneWayTripsPerRequest = 5;

client::ClientOptions make_client_options(World& world) {
  client::ClientOptions options{.silence_timeout = world.parameters.silence_timeout};
  for (const Host& proxy : world.get_hosts(Role::kProxy)) {
    if (!proxy.is_retired) options.proxy_addresses.push_back(proxy.address);
  }
  return options;
}

}  // namespace

PhoneProcess::PhoneProcess(World& world, Host& host)
    : world_(world),
      host_(host),
      options_(make_client_options(world)),
      client_(options_, world.random, *this),
      timer_(host, [this] {
        client_.handle_timeout(host_.read_clock());
        update_timer();
      }) {
  update_timer();
}

std::size_t PhoneProcess::send_message(std::size_t size) {
  const std::size_t index = world_.message_checker.record_send(host_, host_, size);
  const auto number = client_.send_message(host_.read_clock(), make_message_content(index, size));
  message_indexes_[*number] = index;
  update_timer();
  return index;
}

void PhoneProcess::receive_packet(const Packet& packet) {
  world_.trace_packet("received", packet);
  const std::optional<DropReason> drop_reason =
      client_.handle_datagram(host_.read_clock(), packet.datagram->bytes, {packet.path.transport});
  if (drop_reason) {
    world_.trace_packet(kDropReasonNames[static_cast<std::size_t>(*drop_reason)], packet);
  } else {
    world_.datagram_checker.check_phone_acceptance(packet);
  }
  update_timer();
}

void PhoneProcess::handle_network_change() {
  client_.handle_network_change(host_.read_clock());
  update_timer();
}

bool PhoneProcess::is_ready() const {
  const client::ClientStatus status = get_status();
  const bool needs_tcp = !world_.access_network.get_link(host_).impairments.empty();
  return status.connectivity == client::Connectivity::kConnected && !status.is_probing &&
         needs_tcp == (status.transport == Transport::kTcp);
}

void PhoneProcess::send_datagram(const SocketAddress& destination, Transport transport,
                                 ByteView datagram) {
  world_.access_network.send_uplink(host_, destination, transport, datagram);
}

void PhoneProcess::start_handshake(const client::HandshakeRequest& request) {
  Host& proxy = world_.get_hosts(Role::kProxy)[get_host_index(request.proxy_address)];
  const bool is_renewal = request.reason == client::HandshakeReason::kRenewal;
  world_.scheduler.write_trace("{} starts a handshake with {}: is_renewal={}", host_.name,
                               proxy.name, is_renewal);
  if (world_.parameters.has_delivery_bound() && has_received_grant_ && !is_renewal) {
    throw Violation("P2", "{} started a handshake that is not a renewal", host_.name);
  }

  const Duration delay = world_.access_network.get_link(host_).one_way_delay;
  const std::uint64_t number = handshake_number_;
  host_.post_task(kHandshakeTimeout, [this, number] { finish_handshake(number, {}); });
  if (request.reason == client::HandshakeReason::kAdmissionCheck) {
    return host_.post_task(4 * delay,
                           [this, number, &proxy] { finish_admission_check(number, proxy); });
  }
  // These two can outlive this process, so they use `this` only in a task of the same process.
  const auto send_result = [=, this, &phone = host_, &proxy,
                            process_id = host_.get_process_id()](const HandshakeResult& result) {
    if (phone.get_process_id() != process_id || !proxy.can_send_to(phone)) return;
    phone.post_task(delay, [this, number, result] { finish_handshake(number, result); });
  };
  world_.scheduler.schedule_task(
      kOneWayTripsPerRequest * delay, [send_result, &phone = host_, &proxy] {
        if (!phone.can_send_to(proxy) || !proxy.can_send_to(phone)) return;
        if (!proxy.is_running()) return send_result({});
        proxy.deliver_input([send_result, &phone, &proxy] {
          proxy.get_process<ProxyProcess>().handle_handshake(phone, send_result);
        });
      });
}

void PhoneProcess::deliver_message(ByteView message) {
  MessageChecker& checker = world_.message_checker;
  checker.record_delivery(checker.check_reception(host_, host_.name, message));
}

void PhoneProcess::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  world_.message_checker.check_completion(message_indexes_.at(message_number), outcome);
}

void PhoneProcess::finish_admission_check(std::uint64_t handshake_number, Host& proxy) {
  if (handshake_number != handshake_number_ || !proxy.is_running() || !host_.can_send_to(proxy) ||
      !proxy.can_send_to(host_)) {
    return;
  }
  ++handshake_number_;
  client_.handle_admission(host_.read_clock());
  update_timer();
}

void PhoneProcess::finish_handshake(std::uint64_t handshake_number, const HandshakeResult& result) {
  if (handshake_number != handshake_number_) return;
  ++handshake_number_;
  world_.scheduler.write_trace("{} ends its handshake: is_granted={}", host_.name,
                               result.grant.has_value());
  if (result.grant) {
    has_received_grant_ = true;
    world_.budget_checker.record_change(host_);
    client_.handle_handshake_success(host_.read_clock(), *result.grant, result.secret);
  } else {
    options_ = make_client_options(world_);  // The service name is resolved again.
    client_.handle_handshake_failure(host_.read_clock(), result.retry_after);
  }
  update_timer();
}

}  // namespace sigedge::simulator
