#include "protocol/wire/trunk_messages.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "protocol/limits.h"
#include "protocol/routing/cell_map.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/wire_fields.h"

namespace sigedge {
namespace {

// Set in the type byte if an extension block precedes the body.
constexpr std::uint8_t kHasExtensions = 0x80;

enum class ExtensionType : std::uint8_t {
  kClusterSummary = 0x01,
  kFrequentHeartbeats = 0x02,  // Never read. A gateway of release 0.4.0 requires it.
  kFlowCreationTime = 0x03,
  kIdentity = 0x04,
  kDiscardedMessage = 0x05,
  kBusy = 0x06,
  kPhoneAddress = 0x07,
  kZone = 0x08,
  kCoreNode = 0x09,
  kNamed = 0x0a,  // Never read. A gateway of release 0.4.0 requires it.
  kNeedsLivePath = 0x0b,
  kProxyZoneCount = 0x0c,
  kFirstTransmission = 0x0d,
  kReturnRequest = 0x0e,
  kZoneCount = 0x0f,
  kCapacity = 0x18,
  kCertificateTag = 0x20,
  kRevocationDigest = 0x22,
  kTimeSinceStepBack = 0x30,
  kHolder = 0x48,
  kPriority = 0x50,
  kEpoch = 0x58,
  kFence = 0x59,
  kGuestHome = 0x60,
};

// A weight of 0 stands for no value.
void write_capacity(ByteWriter& writer, const std::optional<RouteCapacity>& value) {
  const RouteCapacity capacity = value.value_or(RouteCapacity{.weight = 0});
  writer.write_u16(capacity.weight);
  writer.write_u8(capacity.share);
  writer.write_u8(static_cast<std::uint8_t>(capacity.admission));
  writer.write_u16(capacity.route_rate);
  write_flag(writer, capacity.is_rate_measured);
  write_flag(writer, capacity.has_reply_capacity);
}

std::optional<RouteCapacity> read_capacity(ByteReader& reader) {
  const RouteCapacity capacity{
      reader.read_u16(), reader.read_u8(),  static_cast<std::int8_t>(reader.read_u8()),
      reader.read_u16(), read_flag(reader), read_flag(reader)};
  return capacity.weight != 0 ? std::optional(capacity) : std::nullopt;
}

struct TrunkBodyWriter {
  ByteWriter& writer;

  void operator()(const ProxyStatus& status) const {
    writer.write_u64(static_cast<std::uint64_t>(status.proxy_id));
    writer.write_u16(status.worker_index);
    writer.write_u16(status.worker_count);
    writer.write_time(status.cluster_time);
    writer.write_bytes(to_byte_view(status.zone));
  }
  void operator()(const GatewayStatus& status) const {
    writer.write_u64(status.sender_instance);
    writer.write_time(status.min_deadline);
    writer.write_time(status.max_deadline);
    writer.write_u64(status.worker.process_id);
    writer.write_u16(status.worker.worker_index);
    writer.write_u16(status.worker.worker_count);
  }
  void operator()(const RelayedFrame& relayed) const {
    writer.write_bytes(relayed.endpoint.bytes);
    writer.write_u8(relayed.identity.size());
    writer.write_bytes(to_byte_view(relayed.identity));
    writer.write_bytes(relayed.frame);
  }
  void operator()(const PresenceQuery& query) const {
    writer.write_bytes(query.endpoint.bytes);
    writer.write_u32(query.query_number);
  }
  void operator()(const PathWatch& watch) const {
    writer.write_bytes(watch.endpoint.bytes);
    writer.write_time(watch.flow_created_at);
  }
  void operator()(const PresenceReport& report) const {
    writer.write_bytes(report.endpoint.bytes);
    writer.write_u32(report.query_number);
    write_flag(writer, report.is_present);
  }
  void operator()(const DivertedFrame& diverted) const { (*this)(diverted.relayed); }
  void operator()(const ReturnedFrame& returned) const { (*this)(returned.relayed); }
  void operator()(const Ping& ping) const {
    write_monotonic_time(writer, ping.sent_at);
    write_milliseconds(writer, ping.interval);
    write_milliseconds(writer, ping.delay);
  }
  void operator()(const DemotionReport& report) const {
    for (const auto& [gateway_id, is_silent] : report.demotions) {
      writer.write_u32(static_cast<std::uint32_t>(gateway_id));
      write_flag(writer, is_silent);
    }
  }
  void operator()(const Detour& detour) const {
    writer.write_u32(static_cast<std::uint32_t>(detour.gateway_id));
    writer.write_u32(static_cast<std::uint32_t>(detour.core_node));
  }
  void operator()(const DetourReport& report) const {
    std::ranges::for_each(report.detours, *this);
  }
  void operator()(const DetouredFrame& detoured) const {
    (*this)(detoured.detour);
    (*this)(detoured.relayed);
  }
  void operator()(const AdmissionLevel& level) const {
    for (const std::uint16_t fraction : level.fractions) writer.write_u16(fraction);
    writer.write_u16(static_cast<std::uint16_t>(level.queue_delay / 1ms));
  }
  void operator()(const DelayProbe& probe) const {
    writer.write_u32(probe.fragment_count);
    writer.write_u16(static_cast<std::uint16_t>(probe.queue_delay / 1ms));
    write_flag(writer, probe.is_input_delayed);
    writer.write_u16(static_cast<std::uint16_t>(probe.queue_timeout / 1ms));
  }
  void operator()(const LocationNotice& notice) const {
    writer.write_bytes(notice.endpoint.bytes);
    writer.write_u64(static_cast<std::uint64_t>(notice.holder));
    writer.write_time(notice.attached_at);
    if (notice.recipient) writer.write_u64(static_cast<std::uint64_t>(*notice.recipient));
  }
  void operator()(const GatewayTime& time) const {
    writer.write_u64(time.process_id);
    writer.write_time(time.cluster_time);
  }
  void operator()(const CapacityReport& report) const {
    for (const auto& [proxy_id, capacity] : report.capacities) {
      writer.write_u64(static_cast<std::uint64_t>(proxy_id));
      write_capacity(writer, capacity);
    }
  }
  void operator()(const ProxyReport& report) const {
    write_flag(writer, report.is_live);
    for (const ProxyId proxy_id : report.proxy_ids) {
      writer.write_u64(static_cast<std::uint64_t>(proxy_id));
    }
  }
};

struct TrunkExtensionWriter {
  ByteWriter& writer;

  void write_header(ExtensionType type, std::size_t value_size) const {
    writer.write_u8(static_cast<std::uint8_t>(type));
    writer.write_u8(value_size);
  }
  void write_flow_fields(const auto& message) const {
    if (message.flow_created_at) {
      write_header(ExtensionType::kFlowCreationTime, 8);
      writer.write_time(*message.flow_created_at);
    }
    if (message.certificate_tag) {
      write_header(ExtensionType::kCertificateTag, 4);
      writer.write_u32(*message.certificate_tag);
    }
  }
  void operator()(const ProxyStatus& status) const {
    write_header(ExtensionType::kClusterSummary, 9);
    writer.write_u32(status.cluster.proxy_count);
    writer.write_u8(status.cluster.active_route_count);
    write_milliseconds(writer, status.cluster.keepalive_interval);
    write_header(ExtensionType::kFrequentHeartbeats, 4);
    writer.write_u32(0);
    write_header(ExtensionType::kZoneCount, 2);
    writer.write_u16(status.cluster.zone_count);
    if (status.capacity) {
      write_header(ExtensionType::kCapacity, 8);
      write_capacity(writer, status.capacity);
    }
    if (status.is_busy) write_header(ExtensionType::kBusy, 0);
    write_header(ExtensionType::kRevocationDigest, 8);
    writer.write_u64(status.revocation_digest);
    if (status.epoch != ShortEpoch{}) {
      write_header(ExtensionType::kEpoch, 4);
      writer.write_u32(static_cast<std::uint32_t>(status.epoch));
    }
    for (const GatewayFence& fence : status.fences) {
      write_header(ExtensionType::kFence, 20);
      writer.write_u32(static_cast<std::uint32_t>(fence.gateway_id));
      writer.write_time(fence.min_deadline);
      writer.write_time(fence.max_deadline);
    }
  }
  void operator()(const GatewayStatus& status) const {
    write_header(ExtensionType::kZone, status.zone.size());
    writer.write_bytes(to_byte_view(status.zone));
    if (status.proxy_zone_count) {
      write_header(ExtensionType::kProxyZoneCount, 2);
      writer.write_u16(*status.proxy_zone_count);
    }
    if (status.time_since_step_back) {
      write_header(ExtensionType::kTimeSinceStepBack, 8);
      writer.write_time(ClusterTime(*status.time_since_step_back));
    }
    for (const CoreNodeId node : status.core_nodes) {
      write_header(ExtensionType::kCoreNode, 4);
      writer.write_u32(static_cast<std::uint32_t>(node));
    }
  }
  void operator()(const RelayedFrame& relayed) const {
    if (!relayed.identity.empty()) write_header(ExtensionType::kNamed, 0);
    if (relayed.is_first_transmission) write_header(ExtensionType::kFirstTransmission, 0);
    if (relayed.needs_live_path) write_header(ExtensionType::kNeedsLivePath, 0);
    if (relayed.priority != MessagePriority::kNormal) {
      write_header(ExtensionType::kPriority, 1);
      writer.write_u8(static_cast<std::uint8_t>(relayed.priority));
    }
    if (relayed.guest_home) {
      write_header(ExtensionType::kGuestHome, 1);
      writer.write_u8(static_cast<std::uint8_t>(*relayed.guest_home));
    }
    if (relayed.phone_address) {
      write_header(ExtensionType::kPhoneAddress, 18);
      writer.write_bytes(relayed.phone_address->ip.bytes);
      writer.write_u16(relayed.phone_address->port);
    }
    if (const auto& request = relayed.return_request) {
      write_header(ExtensionType::kReturnRequest, request->succession.is_set() ? 18 : 14);
      write_monotonic_time(writer, request->sent_at);
      writer.write_u32(static_cast<std::uint32_t>(request->named_gateway));
      writer.write_u8(request->diversion_quorum);
      writer.write_u8(static_cast<std::uint8_t>(request->priority));
      request->succession.write_to(writer);
    }
    write_flow_fields(relayed);
  }
  void operator()(const PresenceReport& report) const {
    if (report.holder) {
      write_header(ExtensionType::kHolder, 8);
      writer.write_u64(static_cast<std::uint64_t>(*report.holder));
    }
    if (report.discarded_message_number != 0) {
      write_header(ExtensionType::kDiscardedMessage, 8);
      writer.write_u64(report.discarded_message_number);
    }
    write_flow_fields(report);
    if (report.identity.empty()) return;
    write_header(ExtensionType::kIdentity, report.identity.size());
    writer.write_bytes(to_byte_view(report.identity));
  }
  void operator()(const DivertedFrame& diverted) const { (*this)(diverted.relayed); }
  void operator()(const DetouredFrame& detoured) const { (*this)(detoured.relayed); }
  void operator()(const ReturnedFrame& returned) const { (*this)(returned.relayed); }
  void operator()(const auto& /*message_without_extensions*/) const {}
};

// Stores one extension in its message. A later version may append fields to `value`.
struct TrunkExtensionReader {
  ExtensionType type;
  ByteReader& value;

  void read_flow_field(auto& message) const {
    if (type == ExtensionType::kFlowCreationTime) message.flow_created_at = value.read_time();
    if (type == ExtensionType::kCertificateTag) message.certificate_tag = value.read_u32();
  }
  void operator()(ProxyStatus& status) const {
    if (type == ExtensionType::kClusterSummary) {
      status.cluster = {value.read_u32(), value.read_u8(), read_milliseconds(value),
                        status.cluster.zone_count};
    } else if (type == ExtensionType::kZoneCount) {
      status.cluster.zone_count = value.read_u16();
    } else if (type == ExtensionType::kCapacity) {
      status.capacity = read_capacity(value);
    } else if (type == ExtensionType::kBusy) {
      status.is_busy = true;
    } else if (type == ExtensionType::kRevocationDigest) {
      status.revocation_digest = value.read_u64();
    } else if (type == ExtensionType::kEpoch) {
      status.epoch = ShortEpoch{value.read_u32()};
    } else if (type == ExtensionType::kFence) {
      status.fences.push_back({GatewayId{value.read_u32()}, value.read_time(), value.read_time()});
      if (status.fences.size() > GatewayFence::kMaxCount) value.set_failed();
    }
  }
  void operator()(GatewayStatus& status) const {
    if (type == ExtensionType::kZone) status.zone = to_string_view(value.read_remaining());
    if (type == ExtensionType::kProxyZoneCount) status.proxy_zone_count = value.read_u16();
    if (type == ExtensionType::kTimeSinceStepBack) {
      status.time_since_step_back = value.read_time().time_since_epoch();
    }
    if (type == ExtensionType::kCoreNode) status.core_nodes.push_back(CoreNodeId{value.read_u32()});
    if (status.core_nodes.size() > kMaxReportedCoreNodeCount) value.set_failed();
  }
  void operator()(RelayedFrame& relayed) const {
    relayed.is_first_transmission |= type == ExtensionType::kFirstTransmission;
    relayed.needs_live_path |= type == ExtensionType::kNeedsLivePath;
    read_flow_field(relayed);
    if (type == ExtensionType::kGuestHome) {
      relayed.guest_home = CellId{value.read_u8()};
      if (static_cast<std::size_t>(*relayed.guest_home) >= kMaxCellCount) value.set_failed();
    }
    if (type == ExtensionType::kPriority) {
      relayed.priority = std::min(MessagePriority{value.read_u8()}, MessagePriority::kNewCall);
    }
    if (type == ExtensionType::kReturnRequest) {
      relayed.return_request = {read_monotonic_time(value), GatewayId{value.read_u32()},
                                value.read_u8(), MessagePriority{value.read_u8()},
                                Succession::read_from(value)};
      if (relayed.return_request->priority > MessagePriority::kNewCall) value.set_failed();
    }
    if (type == ExtensionType::kPhoneAddress) {
      relayed.phone_address = SocketAddress{{value.read_array<16>()}, value.read_u16()};
    }
  }
  void operator()(DivertedFrame& diverted) const { (*this)(diverted.relayed); }
  void operator()(DetouredFrame& detoured) const { (*this)(detoured.relayed); }
  void operator()(ReturnedFrame& returned) const { (*this)(returned.relayed); }
  void operator()(PresenceReport& report) const {
    read_flow_field(report);
    if (type == ExtensionType::kHolder) report.holder = ProxyId{value.read_u64()};
    if (type == ExtensionType::kDiscardedMessage)
      report.discarded_message_number = value.read_u64();
    if (type == ExtensionType::kIdentity) report.identity = to_string_view(value.read_remaining());
  }
  void operator()(auto& /*message_without_extensions*/) const {}
};

RelayedFrame read_relayed_frame(ByteReader& reader) {
  const RelayedFrame relayed{EndpointId::read_from(reader),
                             to_string_view(reader.read_bytes(reader.read_u8())),
                             reader.read_remaining()};
  if (relayed.identity.size() > kMaxIdentitySize || relayed.frame.size() > kMaxDownlinkFramesSize) {
    reader.set_failed();
  }
  return relayed;
}

Detour read_detour(ByteReader& reader) {
  return {GatewayId{reader.read_u32()}, CoreNodeId{reader.read_u32()}};
}

TrunkMessage read_trunk_body(std::uint8_t type, ByteReader& reader) {
  switch (type) {
    case ProxyStatus::kType: {
      const ProxyStatus status{ProxyId{reader.read_u64()}, reader.read_u16(), reader.read_u16(),
                               reader.read_time(), to_string_view(reader.read_remaining())};
      if (status.worker_index >= status.worker_count) reader.set_failed();
      return status;
    }
    case GatewayStatus::kType: {
      GatewayStatus status{reader.read_u64(),
                           reader.read_time(),
                           reader.read_time(),
                           {reader.read_u64(), reader.read_u16(), reader.read_u16()}};
      if (status.worker.worker_index >= status.worker.worker_count) reader.set_failed();
      return status;
    }
    case RelayedFrame::kType:
      return read_relayed_frame(reader);
    case PresenceQuery::kType:
      return PresenceQuery{EndpointId::read_from(reader), reader.read_u32()};
    case PathWatch::kType:
      return PathWatch{EndpointId::read_from(reader), reader.read_time()};
    case PresenceReport::kType:
      return PresenceReport{EndpointId::read_from(reader), reader.read_u32(), read_flag(reader)};
    case ProxyReport::kType: {
      ProxyReport report{read_flag(reader)};
      while (reader.has_remaining() && report.proxy_ids.size() < ProxyReport::kMaxProxyCount) {
        report.proxy_ids.push_back(ProxyId{reader.read_u64()});
      }
      return report;
    }
    case CapacityReport::kType: {
      CapacityReport report;
      while (reader.has_remaining()) {
        const ProxyId proxy_id{reader.read_u64()};
        report.capacities.emplace_back(proxy_id, read_capacity(reader));
      }
      return report;
    }
    case DivertedFrame::kType:
      return DivertedFrame{read_relayed_frame(reader)};
    case DetourReport::kType: {
      DetourReport report;
      while (reader.has_remaining() && report.detours.size() < kMaxReportedCoreNodeCount) {
        report.detours.push_back(read_detour(reader));
      }
      return report;
    }
    case AdmissionLevel::kType:
      return AdmissionLevel{
          {reader.read_u16(), reader.read_u16(), reader.read_u16(), reader.read_u16()},
          reader.read_u16() * 1ms};
    case DelayProbe::kType:
      return DelayProbe{reader.read_u32(), reader.read_u16() * 1ms, read_flag(reader),
                        reader.read_u16() * 1ms};
    case LocationNotice::kType: {
      LocationNotice notice{EndpointId::read_from(reader), ProxyId{reader.read_u64()},
                            reader.read_time()};
      if (reader.has_remaining()) notice.recipient = ProxyId{reader.read_u64()};
      return notice;
    }
    case GatewayTime::kType:
      return GatewayTime{reader.read_u64(), reader.read_time()};
    case DetouredFrame::kType:
      return DetouredFrame{read_detour(reader), read_relayed_frame(reader)};
    case Ping::kType:
      return Ping{read_monotonic_time(reader), read_milliseconds(reader),
                  read_milliseconds(reader)};
    case DemotionReport::kType: {
      DemotionReport report;
      while (reader.has_remaining() && report.demotions.size() < DemotionReport::kMaxGatewayCount) {
        report.demotions.push_back({GatewayId{reader.read_u32()}, read_flag(reader)});
      }
      // A repeated ID would count as several votes.
      if (std::ranges::adjacent_find(report.demotions, std::greater_equal(),
                                     &Demotion::gateway_id) != report.demotions.end())
        reader.set_failed();
      return report;
    }
    case ReturnedFrame::kType:
      return ReturnedFrame{read_relayed_frame(reader)};
    default:
      return UnknownTrunkMessage{};
  }
}

template <typename Message>
void write_trunk_message(ByteWriter& writer, const Message& message) {
  TrunkMessageBuffer extension_buffer;
  ByteWriter extensions(extension_buffer);
  TrunkExtensionWriter{extensions}(message);
  if (extensions.get_written().empty()) {
    writer.write_u8(Message::kType);
  } else {
    writer.write_u8(Message::kType | kHasExtensions);
    writer.write_u16(extensions.get_written().size());
    writer.write_bytes(extensions.get_written());
  }
  TrunkBodyWriter{writer}(message);
}

void write_trunk_message(ByteWriter& writer, const UnknownTrunkMessage& message) {
  writer.write_bytes(message.encoding);
}

}  // namespace

GatewayId make_gateway_id(std::uint64_t process_id) {
  return GatewayId{std::max(static_cast<std::uint32_t>(process_id), 1U)};
}

const RelayedFrame* find_relayed_frame(const TrunkMessage& message) {
  return std::visit(
      [&](const auto& typed) {
        if constexpr (requires { typed.relayed; }) {
          return &typed.relayed;
        } else {
          return std::get_if<RelayedFrame>(&message);
        }
      },
      message);
}

PresenceReport make_absence_report(const RelayedFrame& relayed) {
  ByteReader reader(relayed.frame);
  const FrameList frames = read_frames(reader);
  const auto* fragment = find_frame<FragmentFrame>(frames);
  const bool is_last = fragment != nullptr && fragment->index + 1 == fragment->count;
  return {.endpoint = relayed.endpoint,
          .discarded_message_number = is_last ? fragment->message_id.number : 0};
}

ByteView encode_trunk_message(const TrunkMessage& message, TrunkMessageBuffer& buffer) {
  ByteWriter writer(buffer);
  std::visit([&](const auto& typed) { write_trunk_message(writer, typed); }, message);
  return writer.get_written();
}

std::optional<TrunkMessage> decode_trunk_message(ByteView bytes) {
  ByteReader reader(bytes);
  const std::uint8_t type = reader.read_u8();
  const bool has_extensions = (type & kHasExtensions) != 0;
  ByteReader extensions(reader.read_bytes(has_extensions ? reader.read_u16() : 0));
  if (!reader.is_valid() || has_extensions != extensions.has_remaining()) return std::nullopt;
  TrunkMessage message = read_trunk_body(type & ~kHasExtensions, reader);
  if (std::holds_alternative<UnknownTrunkMessage>(message)) return UnknownTrunkMessage{bytes};

  while (extensions.has_remaining()) {
    const ExtensionType extension_type{extensions.read_u8()};
    ByteReader value(extensions.read_bytes(extensions.read_u8()));
    std::visit(TrunkExtensionReader{extension_type, value}, message);
    if (!extensions.is_valid() || !value.is_valid()) return std::nullopt;
  }
  return finish_decoding(reader, std::move(message));
}

}  // namespace sigedge
