#include "gateway/cells/cell_messages.h"

#include "base/byte_io.h"
#include "base/overloaded.h"
#include "protocol/limits.h"
#include "protocol/routing/cell_map.h"
#include "protocol/wire/wire_fields.h"

namespace sigedge::gateway {
namespace {

constexpr std::size_t kDeadlineOffset = 1;

// The bits of an UplinkMessage's flags. An absent field is zero.
enum UplinkFlag : std::uint8_t {
  kFirstTransmission = 1,
  kHasCreationTime = 2,
  kHasAddress = 4,
  kHasCertificateTag = 8,
  kHasGuestHome = 16,
};

template <typename Enum>
Enum read_enum(ByteReader& reader, Enum max_value) {
  const auto value = static_cast<Enum>(reader.read_u8());
  if (value > max_value) reader.set_failed();
  return value;
}

ByteView read_content(ByteReader& reader) {
  const ByteView content = reader.read_remaining();
  if (content.empty() || content.size() > kMaxMessageSize) reader.set_failed();
  return content;
}

void write_uplink(ByteWriter& writer, const UplinkMessage& message) {
  writer.write_u64(message.key.id.sender_instance);
  writer.write_u64(message.key.id.number);
  writer.write_time(message.key.deadline);
  writer.write_u8((message.is_first_transmission ? kFirstTransmission : 0) |
                  (message.flow_created_at ? kHasCreationTime : 0) |
                  (message.phone_address ? kHasAddress : 0) |
                  (message.certificate_tag ? kHasCertificateTag : 0) |
                  (message.guest_home ? kHasGuestHome : 0));
  writer.write_time(message.flow_created_at.value_or(ClusterTime{}));
  const SocketAddress address = message.phone_address.value_or(SocketAddress{});
  writer.write_bytes(address.ip.bytes);
  writer.write_u16(address.port);
  writer.write_u32(message.certificate_tag.value_or(0));
  writer.write_u8(static_cast<std::uint8_t>(message.guest_home.value_or(CellId{})));
  writer.write_u8(message.identity.size());
  writer.write_bytes(to_byte_view(message.identity));
  writer.write_bytes(message.content);
}

UplinkMessage read_uplink(ByteReader& reader, const EndpointId& endpoint) {
  UplinkMessage message{{endpoint, {reader.read_u64(), reader.read_u64()}, reader.read_time()}};
  const std::uint8_t flags = reader.read_u8();
  const auto keep_if = [flags](UplinkFlag flag, auto value) {
    return (flags & flag) != 0 ? std::optional(value) : std::nullopt;
  };
  message.is_first_transmission = (flags & kFirstTransmission) != 0;
  message.flow_created_at = keep_if(kHasCreationTime, reader.read_time());
  message.phone_address =
      keep_if(kHasAddress, SocketAddress{{reader.read_array<16>()}, reader.read_u16()});
  message.certificate_tag = keep_if(kHasCertificateTag, reader.read_u32());
  message.guest_home = keep_if(kHasGuestHome, read_enum(reader, CellId{kMaxCellCount - 1}));
  message.identity = to_string_view(reader.read_bytes(reader.read_u8()));
  if (message.identity.empty() || message.identity.size() > kMaxIdentitySize) reader.set_failed();
  message.content = read_content(reader);
  return message;
}

void write_request(ByteWriter& writer, const CellRequest& request) {
  writer.write_u8(CellRequest::kFirstType + request.body.index());
  write_monotonic_time(writer, request.deadline);
  writer.write_u64(request.number);
  writer.write_bytes(request.endpoint.bytes);
  std::visit(Overloaded{[&](const DownlinkRequest& downlink) {
                          writer.write_u64(downlink.message_number);
                          writer.write_u8(downlink.fails_fast ? 1 : 0);
                          writer.write_u8(static_cast<std::uint8_t>(downlink.priority));
                          writer.write_bytes(downlink.content);
                        },
                        [&](const PresenceRequest& presence) {
                          writer.write_u8(static_cast<std::uint8_t>(presence.scope));
                        },
                        [](const WatchRequest& /*empty*/) {},
                        [&](const UplinkMessage& message) { write_uplink(writer, message); }},
             request.body);
}

CellRequest read_request(ByteReader& reader, std::size_t body_index) {
  CellRequest request{.deadline = read_monotonic_time(reader), .number = reader.read_u64()};
  request.endpoint = {reader.read_array<EndpointId::kSize>()};
  if (body_index == 0) {
    request.body =
        DownlinkRequest{reader.read_u64() | kFirstGlobalMessageNumber, reader.read_u8() != 0,
                        read_enum(reader, MessagePriority::kNewCall), read_content(reader)};
  } else if (body_index == 1) {
    request.body = PresenceRequest{read_enum(reader, QueryScope::kAllProxies)};
  } else if (body_index == 2) {
    request.body = WatchRequest{};
  } else {
    request.body = read_uplink(reader, request.endpoint);
  }
  return request;
}

}  // namespace

Bytes encode_cell_message(const CellMessage& message) {
  constexpr std::size_t kTypicalSize = 64;
  Bytes bytes;
  bytes.reserve(kTypicalSize);
  ByteWriter writer(bytes);
  std::visit(Overloaded{[&](std::monostate /*unknown*/) { writer.write_u8(0); },
                        [&](const CellRequest& request) { write_request(writer, request); },
                        [&](const CellReply& reply) {
                          writer.write_u8(CellReply::kType);
                          writer.write_u64(reply.number);
                          writer.write_u8(static_cast<std::uint8_t>(reply.outcome));
                          writer.write_u32(static_cast<std::uint32_t>(reply.core_node));
                        },
                        [&](const LinkPing& /*empty*/) { writer.write_u8(LinkPing::kType); },
                        [&](const LinkStatus& status) {
                          writer.write_u8(LinkStatus::kType);
                          write_monotonic_time(writer, status.time);
                          writer.write_u8(status.is_preferred ? 1 : 0);
                          writer.write_u8(static_cast<std::uint8_t>(status.core_reach));
                          for (const std::uint16_t fraction : status.level.fractions)
                            writer.write_u16(fraction);
                        },
                        [&](const CancelNotice& notice) {
                          writer.write_u8(CancelNotice::kType);
                          writer.write_bytes(notice.endpoint.bytes);
                          writer.write_u64(notice.message_number);
                        },
                        [&](const PathNotice& notice) {
                          writer.write_u8(PathNotice::kType);
                          writer.write_bytes(notice.endpoint.bytes);
                        }},
             message);
  return bytes;
}

std::optional<CellMessage> decode_cell_message(ByteView bytes) {
  ByteReader reader(bytes);
  const std::uint8_t type = reader.read_u8();
  CellMessage message;
  if (const std::size_t index = std::size_t{type} - CellRequest::kFirstType;
      index < std::variant_size_v<decltype(CellRequest::body)>) {
    message = read_request(reader, index);
  } else if (type == CellReply::kType) {
    message = CellReply{reader.read_u64(), read_enum(reader, CellOutcome::kSearching),
                        CoreNodeId{reader.read_u32()}};
  } else if (type == LinkPing::kType) {
    message = LinkPing{};
  } else if (type == LinkStatus::kType) {
    LinkStatus status{read_monotonic_time(reader), reader.read_u8() != 0,
                      read_enum(reader, CoreReach::kNoNode)};
    for (std::uint16_t& fraction : status.level.fractions) fraction = reader.read_u16();
    message = status;
  } else if (type == CancelNotice::kType) {
    message = CancelNotice{{reader.read_array<EndpointId::kSize>()}, reader.read_u64()};
  } else if (type == PathNotice::kType) {
    message = PathNotice{{reader.read_array<EndpointId::kSize>()}};
  }
  return reader.is_valid() ? std::optional(message) : std::nullopt;
}

void set_encoded_deadline(MutableByteView request, MonotonicTime deadline) {
  ByteWriter writer(request.subspan(kDeadlineOffset));
  write_monotonic_time(writer, deadline);
}

CellOutcome to_cell_outcome(std::optional<SendOutcome> outcome) {
  if (!outcome) return CellOutcome::kQueueFull;
  switch (*outcome) {
    case SendOutcome::kAcknowledged:
      return CellOutcome::kSuccess;
    case SendOutcome::kUnreachable:
      return CellOutcome::kNoFlow;
    case SendOutcome::kNoTrunk:
      return CellOutcome::kNoTrunk;
    case SendOutcome::kRefused:
      return CellOutcome::kRefused;
    case SendOutcome::kTimedOut:
      break;
  }
  return CellOutcome::kUnknown;
}

}  // namespace sigedge::gateway
