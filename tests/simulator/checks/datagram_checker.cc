#include "simulator/checks/datagram_checker.h"

#include "protocol/wire/renewal_proof.h"
#include "protocol/wire/trunk_messages.h"
#include "proxy/worker/worker.h"
#include "simulator/world.h"

namespace sigedge::simulator {
namespace {

constexpr std::size_t kMaxAmplification = 3;
constexpr Duration kAddressTokenLifetime = 10min;

bool has_message_frame(const Datagram& datagram) {
  return std::ranges::any_of(datagram.frames, is_relayed_frame);
}

// The flag is also set for a challenged address that lost to the flow's previous one.
bool has_validation_flag(const Datagram& datagram) {
  const auto* reply = find_frame<KeepaliveReplyFrame>(datagram.frames);
  return reply != nullptr && reply->is_path_validated;
}

}  // namespace

void DatagramChecker::record_flow(const FlowGrant& grant, const SecretKey& secret,
                                  const Host& phone, const IpAddress& handshake_ip) {
  flows_[grant.flow_id] = {.secret = secret,
                           .absence_secret = derive_absence_secret(grant.renewal_key),
                           .phone = &phone,
                           .handshake_ip = handshake_ip,
                           .address_token = grant.extension->address_token,
                           .issued_at = grant.issued_at};
}

std::shared_ptr<Datagram> DatagramChecker::record_datagram(ByteView bytes) {
  std::optional<DatagramHeader> header = decode_datagram_header(bytes);
  if (!header || !flows_.contains(header->flow_id)) {
    throw Violation("protocol", "datagram {} belongs to no granted flow", encode_hex(bytes));
  }
  FlowHistory& flow = flows_.at(header->flow_id);
  const Direction direction = header->direction;
  if (!flow.used_nonces
           .emplace(direction, header->epoch, header->client_epoch, header->sequence_number)
           .second) {
    throw Violation("P3", "sequence number {:#x} was sealed twice for flow {} under epoch {}",
                    header->sequence_number, to_string(header->flow_id), to_string(header->epoch));
  }
  if (std::ranges::count(flow.client_epochs, header->client_epoch) == 0) {
    flow.client_epochs.push_back(header->client_epoch);
  }

  PlaintextBuffer buffer;
  std::optional<ByteView> plaintext;
  bool is_absence_notice = false;
  for (const ClientEpoch client_epoch : flow.client_epochs) {
    if (direction == Direction::kDownlink) header->client_epoch = client_epoch;
    plaintext = open_datagram(get_key(*header), bytes, buffer);
    if (!plaintext && direction == Direction::kDownlink) {
      plaintext = open_datagram(derive_traffic_key(flow.absence_secret, direction, header->flow_id,
                                                   header->epoch, client_epoch),
                                bytes, buffer);
      is_absence_notice = plaintext.has_value();
    }
    if (plaintext) break;
  }
  auto datagram =
      std::make_shared<Datagram>(Datagram{.bytes = copy_bytes(bytes),
                                          .is_authentic = true,
                                          .header = *header,
                                          .phone = flow.phone,
                                          .plaintext = copy_bytes(plaintext.value_or(ByteView()))});
  ByteReader reader(datagram->plaintext);
  if (direction == Direction::kDownlink) datagram->echo = reader.read_u64();
  datagram->frames = read_frames(reader);
  if (!plaintext || !reader.is_valid()) {
    throw Violation("protocol", "datagram {} cannot be decoded", encode_hex(bytes));
  }
  if (is_absence_notice) {
    if (datagram->frames.size() != 1 || find_frame<ResyncFrame>(datagram->frames) == nullptr)
      throw Violation("P4", "datagram {} has no flow's key, and is no resync", encode_hex(bytes));
    datagram->is_absence_notice = true;
    world_.count_event("notice of a missing copy");
  }
  return datagram;
}

void DatagramChecker::record_proxy_input(const Packet& packet,
                                         std::optional<ClusterTime> proxy_time) {
  Datagram& datagram = *packet.datagram;
  ++unanswered_input_counts_[{packet.proxy, packet.path.address}];
  if (!datagram.is_authentic) return world_.count_event("altered datagram at a proxy");

  if (PathHistory& path = get_path_history(packet); !path.is_validated) {
    path.received_bytes += datagram.bytes.size();
    path.received_sequence_numbers.insert(datagram.header.sequence_number);
    const auto* response = find_frame<PathResponseFrame>(datagram.frames);
    path.is_validated = response != nullptr && path.challenge_tokens.contains(response->token);
    path.has_address_token |= has_valid_address_token(packet, proxy_time);
  }
  if (find_frame<CloseFrame>(datagram.frames) != nullptr)
    get_process_history(packet).has_address = false;

  if (std::exchange(datagram.has_reached_proxy, true)) {
    return world_.count_event("replayed datagram at a proxy");
  }
  for (const Frame& frame : datagram.frames) {
    if (const auto* keepalive = std::get_if<KeepaliveFrame>(&frame)) {
      ++flows_.at(datagram.header.flow_id).unanswered_keepalive_counts[keepalive->timestamp];
    } else if (is_relayed_frame(frame)) {
      Bytes encoded;
      ByteWriter writer(encoded);
      write_frame(writer, frame);
      ++unrelayed_frame_counts_[{datagram.phone->name, std::move(encoded)}];
    }
  }
}

void DatagramChecker::record_flow_load(const Host& proxy, const FlowId& flow_id) {
  if (const auto flow = flows_.find(flow_id); flow != flows_.end()) {
    flow->second.processes[proxy.get_process_id()].has_address = false;
  }
}

void DatagramChecker::check_proxy_output(const Packet& packet) {
  const Datagram& datagram = *packet.datagram;
  const ProcessId process = packet.proxy->get_process_id();
  if (epoch_owners_.try_emplace(datagram.header.epoch, process).first->second != process) {
    throw Violation("I1", "another process has used the epoch of {}", describe_packet(packet));
  }
  const auto* reply = find_frame<KeepaliveReplyFrame>(datagram.frames);
  if (reply != nullptr &&
      --flows_.at(datagram.header.flow_id).unanswered_keepalive_counts[reply->timestamp] < 0) {
    throw Violation("P4", "{} answers a replayed or forged keepalive", describe_packet(packet));
  }
  // Without the record, a proxy cannot tell whether the trigger was altered.
  if (datagram.is_absence_notice) {
    if (--unanswered_input_counts_[{packet.proxy, packet.path.address}] < 0 ||
        datagram.bytes.size() >= 2 * (kDatagramHeaderSize + kAeadTagSize)) {
      throw Violation("I7", "{} exceeds twice its trigger's size", describe_packet(packet));
    }
    return;
  }
  if (PathHistory& path = get_path_history(packet); !path.is_validated) {
    const bool is_prompt = datagram.echo == 0 && datagram.frames.size() == 1 &&
                           find_frame<RouteAlertFrame>(datagram.frames) != nullptr;
    is_prompt ? check_prompt(packet, path) : check_unvalidated_output(packet, path);
  }
  if (find_frame<ResyncFrame>(datagram.frames) != nullptr) return;  // It echoes a dropped datagram.
  ProcessHistory& history = get_process_history(packet);
  std::uint64_t& highest_echo = history.highest_echoes[datagram.header.client_epoch];
  highest_echo = std::max(highest_echo, datagram.echo);
  history.has_address |= has_message_frame(datagram) || has_validation_flag(datagram);
}

// A returned frame may be relayed once more.
void DatagramChecker::check_gateway_output(const Host& gateway, ByteView message) {
  const TrunkMessage decoded = decode_trunk_message(message).value();
  const auto* returned = std::get_if<ReturnedFrame>(&decoded);
  if (returned == nullptr) return;
  const FrameKey key{returned->relayed.identity, copy_bytes(returned->relayed.frame)};
  if (--returnable_frame_counts_[key] < 0) {
    throw Violation("P4", "{} returned a frame of {} more often than proxies allowed it",
                    gateway.name, key.first);
  }
  ++unrelayed_frame_counts_[key];
  world_.count_event("returned frame");
}

void DatagramChecker::check_trunk_output(const Host& proxy, ByteView message) {
  const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
  if (!decoded) throw Violation("protocol", "{} sent a malformed trunk message", proxy.name);
  const auto* relayed = find_relayed_frame(*decoded);
  if (relayed == nullptr || std::holds_alternative<DetouredFrame>(*decoded)) return;
  const FrameKey key{relayed->identity, copy_bytes(relayed->frame)};
  if (relayed->return_request) ++returnable_frame_counts_[key];
  if (--unrelayed_frame_counts_[key] < 0) {
    throw Violation("P4", "{} relayed a replayed or forged frame of {}", proxy.name,
                    relayed->identity);
  }
}

void DatagramChecker::check_phone_acceptance(const Packet& packet) {
  Datagram& datagram = *packet.datagram;
  if (!datagram.is_authentic || std::exchange(datagram.is_accepted_by_phone, true)) {
    throw Violation("P4", "a phone accepted a replayed or altered datagram: {}",
                    describe_packet(packet));
  }
  if (find_frame<ResyncFrame>(datagram.frames) != nullptr) world_.count_event("resync");
  if (datagram.header.client_epoch != ClientEpoch{} && has_message_frame(datagram)) {
    world_.count_event("message frame for a resumed flow");
  }
  if (packet.path.transport == Transport::kTcp) world_.count_event("downlink datagram over TCP");
}

const AeadKey& DatagramChecker::get_key(const DatagramHeader& header) {
  FlowHistory& flow = flows_.at(header.flow_id);
  const auto [key, is_new_key] =
      flow.keys.try_emplace({header.direction, header.epoch, header.client_epoch});
  if (!is_new_key) return key->second;
  key->second = derive_traffic_key(flow.secret, header.direction, header.flow_id, header.epoch,
                                   header.client_epoch);
  if (!derived_keys_.insert(copy_bytes(key->second.get_bytes())).second) {
    throw Violation("P3", "flow {} shares a key between directions or epochs",
                    to_string(header.flow_id));
  }
  return key->second;
}

DatagramChecker::PathHistory& DatagramChecker::get_path_history(const Packet& packet) {
  return flows_.at(packet.datagram->header.flow_id)
      .paths[{packet.proxy->get_process_id(), packet.path.address, packet.path.transport,
              packet.datagram->header.client_epoch}];
}

DatagramChecker::ProcessHistory& DatagramChecker::get_process_history(const Packet& packet) {
  return flows_.at(packet.datagram->header.flow_id).processes[packet.proxy->get_process_id()];
}

bool DatagramChecker::has_valid_address_token(const Packet& packet,
                                              std::optional<ClusterTime> proxy_time) {
  const Datagram& datagram = *packet.datagram;
  const FlowHistory& flow = flows_.at(datagram.header.flow_id);
  const auto* proof = find_frame<AddressTokenFrame>(datagram.frames);
  if (proof == nullptr || !proxy_time) return false;
  if (*proxy_time - flow.issued_at > kAddressTokenLifetime) {
    world_.count_event("expired address token");
    return false;
  }
  return proof->token == flow.address_token && packet.path.address.ip == flow.handshake_ip &&
         datagram.header.sequence_number >
             get_process_history(packet).highest_echoes[datagram.header.client_epoch];
}

// A prompt may go to an address that an earlier process of the same proxy has validated.
void DatagramChecker::check_prompt(const Packet& packet, PathHistory& path) {
  const auto& paths = flows_.at(packet.datagram->header.flow_id).paths;
  const bool was_validated = std::ranges::any_of(paths, [&](const auto& entry) {
    const auto& [process, address, transport, client_epoch] = entry.first;
    return process.first == packet.proxy && address == packet.path.address &&
           (entry.second.is_validated || entry.second.has_address_token);
  });
  const MonotonicTime now = packet.proxy->read_clock();
  if (!was_validated || now < path.next_prompt_at) {
    throw Violation("I7", "a prompt was too frequent or had no hint: {}", describe_packet(packet));
  }
  path.next_prompt_at = now + proxy::Worker::kMinPromptInterval;
  world_.count_event("prompt to a hinted address");
}

// The first datagram that needs a validated address shows that the proxy has accepted the token.
void DatagramChecker::check_unvalidated_output(const Packet& packet, PathHistory& path) {
  const Datagram& datagram = *packet.datagram;
  path.sent_bytes += datagram.bytes.size();
  bool& has_address = get_process_history(packet).has_address;
  std::string violation;
  if (path.sent_bytes > kMaxAmplification * path.received_bytes) {
    violation = fmt::format("sent {} bytes and was sent {}", path.received_bytes, path.sent_bytes);
  }
  if (has_message_frame(datagram)) violation = "got a message frame";
  if (has_validation_flag(datagram) &&
      (path.challenge_tokens.empty() || (path.has_address_token && !has_address)))
    violation = "was reported as validated";
  if (const auto* challenge = find_frame<PathChallengeFrame>(datagram.frames)) {
    path.challenge_tokens.insert(challenge->token);
    // The echo is the highest sequence number that the proxy has accepted.
    if (!path.received_sequence_numbers.contains(datagram.echo)) {
      violation = "was challenged although it did not send the newest datagram";
    }
  }
  if (violation.empty()) return;
  if (!path.has_address_token || std::exchange(has_address, true)) {
    throw Violation("I7", "an unvalidated address {}, with has_address_token={}: {}", violation,
                    path.has_address_token, describe_packet(packet));
  }
  path.is_validated = true;
  world_.count_event("address validated by its token");
}

}  // namespace sigedge::simulator
