#include "simulator/nodes/phone_process.h"

namespace sigedge::simulator {
namespace {

// The TCP and TLS handshakes take two round trips, and the flow request follows.
constexpr int kOneWayTripsPerRequest = 5;

client::ClientOptions make_client_options(World& world, const Host& phone) {
  client::ClientOptions options{.silence_timeout = world.parameters.silence_timeout};
  for (const Host& proxy : world.get_hosts(Role::kProxy)) {
    if (!proxy.is_retired && proxy.cell_id == phone.cell_id)
      options.proxy_addresses.push_back(proxy.address);
  }
  return options;
}

}  // namespace

PhoneProcess::PhoneProcess(World& world, Host& host, bool is_clone)
    : world_(world),
      host_(host),
      is_clone_(is_clone),
      options_(make_client_options(world, host)),
      client_(options_, world.random, *this),
      timer_(host, [this] { handle_timeout(); }) {
  options_.has_tcp_fallback = !is_clone;
  if (!world.saved_flows[host.index].empty() && (is_clone || world.random.generate_bool(80))) {
    resume_flow();
  }
  finish_client_call();
}

void PhoneProcess::save_flow() {
  const auto saved = client_.save_flow({host_.read_clock(), world_.get_true_time()});
  if (saved) world_.saved_flows[host_.index].push_back(*saved);
}

void PhoneProcess::start_clone(Duration duration) {
  save_flow();
  PhoneProcess* clone =
      clones_.emplace_back(std::make_unique<PhoneProcess>(world_, host_, /*is_clone=*/true)).get();
  host_.post_task(duration, [clone] { clone->has_stopped_ = true; });
}

// The state can be that of a backup, and the wall clock can have stepped.
void PhoneProcess::resume_flow() {
  SeededRandom& random = world_.random;
  std::vector<client::SavedFlow>& saved_flows = world_.saved_flows[host_.index];
  const client::SavedFlow& saved =
      random.generate_bool(70) ? saved_flows.back() : random.choose_element(saved_flows);
  const auto clock_error = random.choose_value<Duration>({0s, 0s, 0s, -1h, -5s, 5s, 1min});
  world_.scheduler.write_trace("{} resumes a flow: is_clone={} clock_error_s={}", host_.name,
                               is_clone_, clock_error / 1s);
  if (!is_clone_) world_.budget_checker.record_change(host_, BudgetChecker::Change::kNewFlow);
  if (client_.resume_flow({host_.read_clock(), world_.get_true_time() + clock_error}, saved)) {
    world_.count_event("resumed flow");
  }
}

std::size_t PhoneProcess::send_message(std::size_t size) {
  if (!clones_.empty() && !clones_.back()->has_stopped_ && world_.random.generate_bool(50)) {
    return clones_.back()->send_message(size);
  }
  const std::size_t index = world_.message_checker.record_request(host_, host_, size);
  queued_messages_.push_back({make_request(host_, {.index = index, .body_size = size}), index,
                              MessagePriority::kNewRequest});
  finish_client_call();
  return index;
}

void PhoneProcess::receive_packet(const Packet& packet) {
  world_.trace_packet("received", packet);
  world_.budget_checker.record_arrival(*packet.proxy, *packet.datagram);
  process_packet(packet);
  for (const auto& clone : clones_) {
    if (!clone->has_stopped_) clone->process_packet(packet);
  }
}

void PhoneProcess::process_packet(const Packet& packet) {
  const DatagramHeader& header = packet.datagram->header;
  const auto* floor = find_frame<SequenceFloorFrame>(packet.datagram->frames);
  const auto sent = highest_sent_numbers_.find({header.flow_id, header.client_epoch});
  if (floor != nullptr && sent != highest_sent_numbers_.end() &&
      floor->highest_number > sent->second) {
    sent->second = floor->highest_number;
    world_.count_event("sequence floor of another process");
    world_.budget_checker.record_sequence_floor(*packet.datagram);
  }
  const std::optional<DropReason> drop_reason =
      client_.handle_datagram(host_.read_clock(), packet.datagram->bytes, {packet.path.transport});
  if (drop_reason) {
    world_.trace_packet(kDropReasonNames[static_cast<std::size_t>(*drop_reason)], packet);
  } else {
    world_.datagram_checker.check_phone_acceptance(packet);
  }
  finish_client_call();
}

void PhoneProcess::handle_network_change() {
  world_.budget_checker.record_change(host_, BudgetChecker::Change::kNewNetwork);
  world_.access_network.abandon_streams(host_);
  client_.handle_network_change(host_.read_clock());
  finish_client_call();
}

void PhoneProcess::handle_stream_loss(const SocketAddress& address) {
  world_.scheduler.write_trace("{} loses a stream", host_.name);
  if (get_status().transport != Transport::kTcp) return;
  client_.handle_stream_loss(host_.read_clock(), address);
  finish_client_call();
}

bool PhoneProcess::is_ready() const {
  const client::ClientStatus status = get_status();
  const bool needs_tcp = !world_.access_network.get_link(host_).impairments.empty();
  return status.connectivity == client::Connectivity::kConnected && !status.is_probing &&
         needs_tcp == (status.transport == Transport::kTcp);
}

void PhoneProcess::send_datagram(const SocketAddress& destination, Transport transport,
                                 ByteView datagram) {
  const std::shared_ptr<Datagram> decrypted = world_.datagram_checker.record_datagram(datagram);
  const DatagramHeader& header = decrypted->header;
  highest_sent_numbers_[{header.flow_id, header.client_epoch}] = header.sequence_number;
  if (is_clone_) world_.budget_checker.record_clone(header.client_epoch);
  world_.access_network.send_uplink(host_, destination, transport, decrypted);

  const auto* fragment = find_frame<FragmentFrame>(decrypted->frames);
  if (fragment == nullptr || !pending_messages_.contains(fragment->message_id.number)) return;
  PendingMessage& message = pending_messages_.at(fragment->message_id.number);
  if (!message.first_sent_at) message.first_sent_at = host_.read_clock();
  if (message.is_overdue) world_.message_checker.record_timeout(message.index);
}

void PhoneProcess::start_handshake(const client::HandshakeRequest& request) {
  if (is_clone_) return;
  Host& proxy = world_.get_proxy_at(request.proxy_address);
  world_.budget_checker.check_control_packet(host_);
  const bool is_renewal = request.reason == client::HandshakeReason::kRenewal;
  world_.scheduler.write_trace("{} starts a handshake with {}: is_renewal={}", host_.name,
                               proxy.name, is_renewal);
  if (world_.parameters.has_delivery_bound() && has_received_grant_ && !is_renewal &&
      !request.stops_at_verdict()) {
    throw Violation("P2", "{} started a handshake that is not a renewal", host_.name);
  }

  const Duration delay = world_.access_network.get_link(host_).one_way_delay;
  const std::uint64_t number = handshake_number_;
  host_.post_task(request.verdict_timeout, [this, number] { finish_handshake(number, {}); });
  if (request.stops_at_verdict()) {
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
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  checker.check_message_at_phone(host_, parsed);
  const MonotonicTime now = host_.read_clock();
  auto [is_delivered, repeated_response] = filter_.receive_message(now, parsed);
  if (!repeated_response.empty()) queued_messages_.push_back({std::move(repeated_response)});
  if (!is_delivered || !parsed.is_request()) return;

  checker.check_request_at_application(host_, parsed);
  if (!world_.parameters.has_transactions) return;
  const Bytes response = sip::make_response(parsed, kOkStatus, "2");
  queued_messages_.push_back({response, checker.record_response(get_request_index(parsed))});
  for (Bytes& copy :
       filter_.record_sent_message(now, sip::parse_message(to_string_view(response)))) {
    queued_messages_.push_back({std::move(copy)});
  }
}

void PhoneProcess::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  if (const auto entry = pending_messages_.extract(message_number)) {
    world_.message_checker.check_completion(entry.mapped().index, outcome);
  }
}

void PhoneProcess::handle_timeout() {
  if (has_stopped_) return;
  // What a phone resends sooner is not a retransmission after a timeout.
  const Duration min_timeout =
      std::min<Duration>(2 * world_.access_network.get_link(host_).one_way_delay + 75ms, 250ms);
  for (auto& [number, message] : pending_messages_) {
    message.is_overdue =
        message.first_sent_at && *message.first_sent_at + min_timeout <= host_.read_clock();
  }
  client_.handle_timeout(host_.read_clock());
  finish_client_call();
}

void PhoneProcess::finish_client_call() {
  for (; !queued_messages_.empty(); queued_messages_.pop_front()) {
    QueuedMessage& message = queued_messages_.front();
    // The Client transmits a message before it returns its number.
    const std::uint64_t expected_number = client_.reserve_message_number() + 1;
    if (message.index) pending_messages_[expected_number] = {*message.index};
    const auto number =
        client_.send_message(host_.read_clock(), std::move(message.content), message.priority);
    SIGEDGE_CHECK(*number == expected_number);
  }
  timer_.set_deadline(client_.get_next_deadline());
}

void PhoneProcess::finish_admission_check(std::uint64_t handshake_number, Host& proxy) {
  if (handshake_number != handshake_number_ || !proxy.is_running()) return;
  // The SYN, the preamble and their answers. Its timeout leaves no time to repeat one.
  for (const Direction direction :
       {Direction::kUplink, Direction::kDownlink, Direction::kUplink, Direction::kDownlink}) {
    if (!world_.access_network.try_cross_link(host_, proxy, direction)) return;
  }
  if (const auto retry_after =
          proxy.get_process<ProxyProcess>().check_admission(host_.address.ip)) {
    return finish_handshake(handshake_number, {.retry_after = retry_after});
  }
  ++handshake_number_;
  client_.handle_admission(host_.read_clock());
  finish_client_call();
}

void PhoneProcess::finish_handshake(std::uint64_t handshake_number, const HandshakeResult& result) {
  if (handshake_number != handshake_number_) return;
  ++handshake_number_;
  world_.scheduler.write_trace("{} ends its handshake: is_granted={}", host_.name,
                               result.grant.has_value());
  if (result.grant) {
    has_received_grant_ = true;
    world_.budget_checker.record_change(host_, BudgetChecker::Change::kNewFlow);
    client_.handle_handshake_success(host_.read_clock(), *result.grant, result.secret);
  } else {
    options_ = make_client_options(world_, host_);  // The service name is resolved again.
    client_.handle_handshake_failure(host_.read_clock(), result.retry_after);
  }
  finish_client_call();
}

}  // namespace sigedge::simulator
