#include "sip/message/hep.h"

#include "base/byte_io.h"
#include "sip/transaction/peer.h"

namespace sigedge::sip {
namespace {

enum class ChunkType : std::uint8_t {
  kIpFamily = 0x01,
  kIpProtocol = 0x02,
  kIpv4Source = 0x03,
  kIpv4Destination = 0x04,
  kIpv6Source = 0x05,
  kIpv6Destination = 0x06,
  kSourcePort = 0x07,
  kDestinationPort = 0x08,
  kSeconds = 0x09,
  kMicroseconds = 0x0a,
  kPayloadProtocol = 0x0b,
  kCaptureId = 0x0c,
  kPayload = 0x0f,
};

constexpr std::string_view kHepMagic = "HEP3";
constexpr std::size_t kChunkHeaderSize = 6;
constexpr std::uint16_t kGenericVendorId = 0;
constexpr std::uint8_t kHepFamilyIpv4 = 2;
constexpr std::uint8_t kHepFamilyIpv6 = 10;
constexpr std::uint8_t kIpProtocolTcp = 6;
constexpr std::uint8_t kIpProtocolUdp = 17;
constexpr std::uint8_t kPayloadProtocolSip = 1;

}  // namespace

std::optional<Bytes> encode_hep_packet(const CapturedMessage& message) {
  using enum ChunkType;
  Bytes packet;
  ByteWriter writer(packet);
  const auto start_chunk = [&writer](ChunkType type, std::size_t value_size) -> ByteWriter& {
    writer.write_u16(kGenericVendorId);
    writer.write_u16(static_cast<std::uint16_t>(type));
    writer.write_u16(kChunkHeaderSize + value_size);
    return writer;
  };
  const bool is_ipv4 = message.source.ip.is_ipv4() && message.destination.ip.is_ipv4();
  const std::size_t ip_size = is_ipv4 ? 4 : 16;
  const Duration time = message.time.time_since_epoch();

  writer.write_bytes(to_byte_view(kHepMagic));
  writer.write_u16(0);  // The packet size, which is set below.
  start_chunk(kIpFamily, 1).write_u8(is_ipv4 ? kHepFamilyIpv4 : kHepFamilyIpv6);
  start_chunk(kIpProtocol, 1)
      .write_u8(message.transport == Transport::kTcp ? kIpProtocolTcp : kIpProtocolUdp);
  start_chunk(kSourcePort, 2).write_u16(message.source.port);
  start_chunk(kDestinationPort, 2).write_u16(message.destination.port);
  start_chunk(kSeconds, 4).write_u32(time / 1s);
  start_chunk(kMicroseconds, 4).write_u32((time % 1s).count());
  start_chunk(kPayloadProtocol, 1).write_u8(kPayloadProtocolSip);
  start_chunk(kCaptureId, 4).write_u32(message.capture_id);
  start_chunk(is_ipv4 ? kIpv4Source : kIpv6Source, ip_size)
      .write_bytes(ByteView(message.source.ip.bytes).last(ip_size));
  start_chunk(is_ipv4 ? kIpv4Destination : kIpv6Destination, ip_size)
      .write_bytes(ByteView(message.destination.ip.bytes).last(ip_size));
  start_chunk(kPayload, message.content.size()).write_bytes(message.content);

  if (packet.size() > kMaxUdpMessageSize) return std::nullopt;
  ByteWriter(MutableByteView(packet).subspan(kHepMagic.size())).write_u16(packet.size());
  return packet;
}

}  // namespace sigedge::sip
