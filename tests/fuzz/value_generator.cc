#include "fuzz/value_generator.h"

namespace sigedge::fuzz {
namespace {

AeadKey derive_datagram_key(const DatagramHeader& header) {
  return derive_traffic_key({}, header.direction, header.flow_id, header.epoch,
                            header.client_epoch);
}

}  // namespace

void ValueGenerator::advance_time() { now_ += 1ms * (1 << generate_index(14)); }

DatagramHeader ValueGenerator::learn_from_datagram(ByteView datagram) {
  DatagramHeader header = decode_datagram_header(datagram).value();
  PlaintextBuffer buffer;
  std::optional<ByteView> plaintext = open_datagram(derive_datagram_key(header), datagram, buffer);
  if (!plaintext && header.direction == Direction::kUplink) {
    // After a floor near 2^32, a resumed flow's sequence number carries into its client epoch.
    header.client_epoch =
        ClientEpoch{static_cast<std::uint64_t>(header.client_epoch) - (1ULL << 32)};
    plaintext = open_datagram(derive_datagram_key(header), datagram, buffer);
  }
  for (std::uint64_t number = 1; !plaintext && number < kClientEpochCount; ++number) {
    header.client_epoch = ClientEpoch{number};
    plaintext = open_datagram(derive_datagram_key(header), datagram, buffer);
  }
  ByteReader reader(plaintext.value());
  if (header.direction == Direction::kDownlink) reader.read_u64();
  const FrameList frames = read_frames(reader);
  if (const auto* frame = find_frame<PathChallengeFrame>(frames)) learn_number(frame->token);
  if (const auto* frame = find_frame<KeepaliveFrame>(frames)) learn_number(frame->timestamp);
  if (const auto* frame = find_frame<FragmentFrame>(frames)) {
    learn_number(frame->message_id.sender_instance);
  }
  return header;
}

std::uint64_t ValueGenerator::generate_number() {
  const std::uint8_t selector = reader_.read_u8();
  if (selector < 128) return selector % 4;
  if (selector < 240) return learned_numbers_.rbegin()[selector % 8 % learned_numbers_.size()];
  return selector < 250 ? ~std::uint64_t{0} >> generate_index(64) : reader_.read_u64();
}

ClusterTime ValueGenerator::generate_cluster_time() {
  const std::uint8_t selector = reader_.read_u8();
  if (selector >= 240) return ClusterTime(Duration(generate_number() >> 2));
  const ClusterTime now =
      kStartClusterTime + std::chrono::floor<std::chrono::seconds>(now_ - kStartTime);
  return now + 5s * (selector % 4);
}

EndpointId ValueGenerator::generate_endpoint() {
  return make_endpoint_id(fmt::format("phone-{}", generate_index(2)), {});
}

RouteList ValueGenerator::generate_routes() {
  RouteList routes{.digest = generate_index(3)};
  routes.entries.resize(generate_index(RouteList::kMaxEntryCount + 1));
  for (RouteEntry& entry : routes.entries) {
    entry = {ProxyId{generate_index(8)}, make_address(generate_index(4)), generate_epoch()};
  }
  return routes;
}

HomeList ValueGenerator::generate_homes() {
  HomeList homes(generate_index(4));
  for (Home& home : homes) home = {generate_index(3), {make_address(generate_index(8))}};
  return homes;
}

Bytes ValueGenerator::generate_message() {
  constexpr auto kSizes = std::to_array<std::size_t>(
      {0, 1, 100, kFragmentSize, kFragmentSize + 1, 3 * kFragmentSize, kMaxMessageSize + 1});
  return Bytes(kSizes[generate_index(kSizes.size())]);
}

Bytes ValueGenerator::generate_frames(std::size_t max_size) {
  Bytes encoded;
  ByteWriter writer(encoded);
  do {
    write_frame(writer, generate_frame());
  } while (generate_index(4) == 3);
  if (generate_index(32) == 31) writer.write_bytes(reader_.read_bytes(generate_index(32)));
  encoded.resize(std::min(encoded.size(), max_size));
  return encoded;
}

Bytes ValueGenerator::generate_datagram(const DatagramHeader& header, std::uint64_t echo) {
  Bytes plaintext;
  ByteWriter writer(plaintext);
  if (header.direction == Direction::kDownlink) writer.write_u64(echo);
  writer.write_bytes(generate_frames(kMaxPlaintextSize - plaintext.size()));
  DatagramSealer sealer(
      header.direction, header.sequence_number,
      header.direction == Direction::kUplink ? header.client_epoch : ClientEpoch{});
  DatagramBuffer buffer;
  return copy_bytes(sealer.seal_datagram(derive_datagram_key(header), header.flow_id, header.epoch,
                                         plaintext, buffer));
}

Bytes ValueGenerator::generate_trunk_message() {
  const auto encode = [](const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    return copy_bytes(encode_trunk_message(message, buffer));
  };
  const ProxyId proxy_id{generate_index(8)};
  switch (generate_index(28)) {
    case 0:
    case 1:
      return encode(ProxyStatus{
          .proxy_id = proxy_id,
          .worker_index = generate_index(2),
          .worker_count = generate_index(4),
          .cluster_time = generate_cluster_time(),
          .zone = generate_bool() ? "a" : "b",
          .cluster = {generate_index(8), generate_index(4), generate_duration(), generate_index(4)},
          .is_busy = generate_bool(),
          .capacity = generate_capacity(),
          .epoch = shorten_epoch(generate_epoch()),
          .fences = std::vector<GatewayFence>(
              generate_index(2),
              {generate_gateway_id(), generate_cluster_time(), generate_cluster_time()})});
    case 2:
    case 3:
      return encode(GatewayStatus{generate_number(),
                                  generate_cluster_time(),
                                  generate_cluster_time(),
                                  {generate_index(3), generate_index(2), generate_index(3)},
                                  generate_bool() ? "a" : "b",
                                  {CoreNodeId{generate_index(3)}},
                                  generate_index(4)});
    case 4:
      return encode(PresenceQuery{generate_endpoint(), generate_index(4)});
    case 5:
      return encode(
          PresenceReport{.endpoint = generate_endpoint(),
                         .query_number = generate_index(4),
                         .is_present = generate_bool(),
                         .holder = generate_bool() ? std::optional(proxy_id) : std::nullopt});
    case 6:
      return encode(DivertedFrame{generate_relayed_frame(generate_frames(kMaxPlaintextSize))});
    case 7:
      return encode(DetouredFrame{{generate_gateway_id(), CoreNodeId{generate_index(3)}},
                                  generate_relayed_frame(generate_frames(kMaxPlaintextSize))});
    case 8:
      return encode(ReturnedFrame{generate_relayed_frame(generate_frames(kMaxPlaintextSize))});
    case 9:
      return encode(ProxyReport{generate_bool(), {proxy_id}});
    case 10:
      return encode(CapacityReport{{{proxy_id, generate_capacity()}}});
    case 11:
      return encode(DetourReport{{{generate_gateway_id(), CoreNodeId{generate_index(3)}}}});
    case 12:
      return encode(DelayProbe{static_cast<std::uint32_t>(generate_number()), generate_duration(),
                               generate_bool(), generate_duration()});
    case 13:
      return encode(
          Ping{now_ + 1s - generate_duration(), generate_duration(), generate_duration()});
    case 14:
      return encode(generate_admission_level());
    case 15:
      return encode(DemotionReport{{{generate_gateway_id(), generate_bool()}}});
    case 16:
      return encode(LocationNotice{generate_endpoint(), proxy_id, generate_cluster_time()});
    case 17:
      return encode(GatewayTime{generate_index(3), generate_cluster_time()});
    case 18:
      return encode(PathWatch{generate_endpoint(), generate_cluster_time()});
    default:
      return encode(generate_relayed_frame(generate_frames(kMaxPlaintextSize)));
  }
}

GatewayId ValueGenerator::generate_gateway_id() {
  return generate_index(4) == 3 ? GatewayId{} : make_gateway_id(generate_index(3));
}

AdmissionLevel ValueGenerator::generate_admission_level() {
  AdmissionLevel level{.queue_delay = generate_duration()};
  for (std::uint16_t& fraction : level.fractions)
    fraction = static_cast<std::uint16_t>(~generate_number());
  return level;
}

RouteCapacity ValueGenerator::generate_capacity() {
  if (generate_bool()) return {};
  return {static_cast<std::uint16_t>(generate_number()),
          reader_.read_u8(),
          static_cast<std::int8_t>(reader_.read_u8()),
          static_cast<std::uint16_t>(generate_number()),
          generate_bool(),
          generate_bool()};
}

RelayedFrame ValueGenerator::generate_relayed_frame(ByteView frames) {
  RelayedFrame relayed{.endpoint = generate_endpoint(),
                       .identity = "phone",
                       .frame = frames,
                       .is_first_transmission = generate_bool(),
                       .priority = MessagePriority{generate_index(3)}};
  if (generate_index(4) == 3) {
    relayed.return_request = {now_ - generate_duration(),
                              generate_gateway_id(),
                              generate_index(4),
                              relayed.priority,
                              {generate_index(3)}};
  }
  if (generate_index(4) == 3) relayed.guest_home = CellId{generate_index(3)};
  return relayed;
}

Frame ValueGenerator::generate_frame() {
  switch (generate_index(OtherCellFrame::kType + 1)) {
    case AckFrame::kType:
      return AckFrame{{generate_number(), generate_number()}, generate_number()};
    case KeepaliveFrame::kType:
      return KeepaliveFrame{generate_index(4), generate_index(3)};
    case KeepaliveReplyFrame::kType:
      return KeepaliveReplyFrame{static_cast<std::uint32_t>(generate_number()),
                                 generate_cluster_time(), generate_bool()};
    case RoutesFrame::kType:
      return RoutesFrame{generate_routes()};
    case UnavailableFrame::kType:
      return UnavailableFrame{};
    case ResyncFrame::kType:
      return ResyncFrame{ProxyId{generate_index(8)}};
    case PathChallengeFrame::kType:
      return PathChallengeFrame{generate_number(), generate_bool()};
    case PathResponseFrame::kType:
      return PathResponseFrame{generate_number()};
    case CloseFrame::kType:
      return CloseFrame{};
    case RouteAlertFrame::kType:
      return RouteAlertFrame{ProxyId{generate_index(8)}};
    case KeepalivePolicyFrame::kType:
      return KeepalivePolicyFrame{1ms * (1 << generate_index(20))};
    case MtuProbeFrame::kType:
      return make_mtu_probe(generate_bool() ? Direction::kUplink : Direction::kDownlink);
    case AlternateRoutesFrame::kType:
      return AlternateRoutesFrame{generate_routes()};
    case LossNoticeFrame::kType:
      return LossNoticeFrame{};
    case PhoneStatusFrame::kType:
      return PhoneStatusFrame{static_cast<ProxyTag>(generate_index(8)), generate_bool()};
    case GatewayOfferFrame::kType:
      return GatewayOfferFrame{
          generate_bool(), {generate_gateway_id(), generate_gateway_id()}, generate_bool()};
    case GatewayNameFrame::kType:
      return GatewayNameFrame{generate_gateway_id(),
                              generate_index(4),
                              generate_bool(),
                              MessagePriority{generate_index(3)},
                              {generate_index(3)}};
    case RefusalFrame::kType:
      return RefusalFrame{generate_index(4)};
    case RenewFrame::kType:
      return RenewFrame{};
    case RouteReportFrame::kType:
      return RouteReportFrame{static_cast<std::uint8_t>(generate_index(3)),
                              {ProxyId{generate_index(8)}, ProxyId{generate_index(8)}}};
    case ProxyAddressFrame::kType:
      return ProxyAddressFrame{{.port = static_cast<std::uint16_t>(generate_index(4))}};
    case RoutePlanFrame::kType:
      return RoutePlanFrame{static_cast<std::uint8_t>(generate_index(10)),
                            generate_bool(),
                            {ProxyId{generate_index(8)}},
                            generate_bool(),
                            generate_bool()};
    case OverloadFrame::kType:
      return OverloadFrame{generate_admission_level(), generate_bool()};
    case SequenceFloorFrame::kType:
      return SequenceFloorFrame{static_cast<std::uint32_t>(generate_number())};
    case AddressTokenFrame::kType:
      return AddressTokenFrame{generate_number()};
    case OtherCellFrame::kType:
      return OtherCellFrame{generate_bool(), {make_address(generate_index(8))}};
    default:
      return generate_fragment();
  }
}

FragmentFrame ValueGenerator::generate_fragment() {
  static constexpr ByteArray<kFragmentSize> kContent{};
  FragmentFrame frame{{generate_number(), generate_number()}, generate_cluster_time()};
  frame.count = 1 + generate_index(generate_index(8) == 7 ? kMaxFragmentCount : 3);
  frame.index = generate_index(frame.count);
  const bool is_short = frame.index + 1 == frame.count && generate_bool();
  frame.content = ByteView(kContent).first(is_short ? 1 : kFragmentSize);
  return frame;
}

}  // namespace sigedge::fuzz
