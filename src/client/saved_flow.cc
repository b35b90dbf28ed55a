#include "client/saved_flow.h"

#include <algorithm>

#include "protocol/wire/wire_fields.h"

namespace sigedge::client {
namespace {

constexpr std::uint8_t kSavedFlowVersion = 1;
constexpr Duration kMaxClockDisagreement = 1s;

void write_address(ByteWriter& writer, const SocketAddress& address) {
  writer.write_bytes(address.ip.bytes);
  writer.write_u16(address.port);
}

SocketAddress read_address(ByteReader& reader) {
  return {{reader.read_array<16>()}, reader.read_u16()};
}

void write_sized_bytes(ByteWriter& writer, ByteView bytes) {
  writer.write_u16(bytes.size());
  writer.write_bytes(bytes);
}

ByteView read_sized_bytes(ByteReader& reader) { return reader.read_bytes(reader.read_u16()); }

template <typename T>
void write_optional_frame(ByteWriter& writer, const std::optional<T>& frame) {
  Bytes encoding;
  if (ByteWriter frame_writer(encoding); frame) write_frame(frame_writer, *frame);
  write_sized_bytes(writer, encoding);
}

template <typename T>
std::optional<T> read_optional_frame(ByteReader& reader) {
  ByteReader frame_reader(read_sized_bytes(reader));
  const FrameList frames = read_frames(frame_reader);
  const T* frame = frame_reader.is_valid() ? find_frame<T>(frames) : nullptr;
  return frame != nullptr ? std::optional(*frame) : std::nullopt;
}

void write_route(ByteWriter& writer, const SavedRoute& route) {
  write_address(writer, route.alternate_address);
  write_address(writer, route.observed_address);
  write_optional_frame(writer, route.offer);
}

SavedRoute read_route(ByteReader& reader) {
  return {read_address(reader), read_address(reader),
          read_optional_frame<GatewayOfferFrame>(reader)};
}

// An application's clock can be negative. The range keeps differences from overflowing.
void write_device_time(ByteWriter& writer, Duration time) {
  writer.write_time(ClusterTime(std::clamp(time, Duration(0), Duration(1LL << 61))));
}

}  // namespace

ClusterTime SavedFlow::estimate_cluster_time(const DeviceTime& now) const {
  return grant.issued_at + std::max(now.wall - saved_at.wall, Duration(0));
}

bool SavedFlow::is_time_confirmed(const DeviceTime& now) const {
  const Duration elapsed = estimate_cluster_time(now) - grant.issued_at;
  return was_time_confirmed && now.monotonic >= saved_at.monotonic &&
         std::chrono::abs(now.monotonic - saved_at.monotonic - elapsed) <= kMaxClockDisagreement;
}

Bytes encode_saved_flow(const SavedFlow& flow, const Digest& owner) {
  Bytes state;
  state.reserve(kMaxSavedFlowSize);
  ByteWriter writer(state);
  writer.write_bytes(to_byte_view(kSavedFlowPrefix));
  writer.write_u8(kSavedFlowVersion);
  writer.write_bytes(owner);
  write_sized_bytes(writer, encode_flow_response(flow.grant));
  writer.write_bytes(flow.secret.get_bytes());
  write_device_time(writer, flow.saved_at.monotonic.time_since_epoch());
  write_device_time(writer, flow.saved_at.wall.time_since_epoch());
  write_flag(writer, flow.was_time_confirmed);
  writer.write_time(flow.renew_at);
  write_flag(writer, flow.carrier.transport == Transport::kTcp);
  write_flag(writer, flow.carrier.ip_version == IpVersion::kIpv6);
  for (const SavedRoute& route : flow.routes) write_route(writer, route);
  write_optional_frame(writer, flow.other_cell);
  writer.write_bytes(compute_sha256({state}));
  return state;
}

Result<SavedFlow> decode_saved_flow(ByteView state, const Digest& owner) {
  if (!to_string_view(state).starts_with(kSavedFlowPrefix) || state.size() > kMaxSavedFlowSize) {
    return make_error("the state of {} bytes is not a saved flow", state.size());
  }
  const ByteView content = state.first(state.size() - std::min(state.size(), sizeof(Digest)));
  if (!is_equal_in_constant_time(compute_sha256({content}), state.subspan(content.size()))) {
    return make_error("the saved flow is damaged: its checksum does not match");
  }
  ByteReader reader(content);
  reader.read_bytes(kSavedFlowPrefix.size());
  if (const int version = reader.read_u8(); version != kSavedFlowVersion) {
    return make_error("the saved flow has version {}, expected {}", version, kSavedFlowVersion);
  }
  if (reader.read_array<sizeof(Digest)>() != owner) {
    return make_error(
        "the flow was saved with another service name, instance, authority, certificate or user");
  }
  const std::optional<FlowResponse> response = decode_flow_response(read_sized_bytes(reader));
  const auto* grant = response ? std::get_if<FlowGrant>(&*response) : nullptr;
  if (grant == nullptr || grant->routes.entries.empty())
    return make_error("the saved flow has no valid grant");

  SavedFlow flow{.grant = *grant,
                 .secret = SecretKey(reader.read_array<sizeof(SecretKey)>()),
                 .saved_at = {read_monotonic_time(reader), reader.read_time()},
                 .was_time_confirmed = read_flag(reader),
                 .renew_at = reader.read_time(),
                 .carrier = {read_flag(reader) ? Transport::kTcp : Transport::kUdp,
                             read_flag(reader) ? IpVersion::kIpv6 : IpVersion::kIpv4}};
  while (flow.routes.size() < grant->routes.entries.size())
    flow.routes.push_back(read_route(reader));
  flow.other_cell = read_optional_frame<OtherCellFrame>(reader);
  if (!reader.is_complete()) return make_error("the saved flow has an invalid field");
  return flow;
}

}  // namespace sigedge::client
