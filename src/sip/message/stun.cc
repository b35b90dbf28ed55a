#include "sip/message/stun.h"

#include "base/byte_io.h"

namespace sigedge::sip {
namespace {

constexpr std::uint16_t kBindingRequest = 0x0001;
constexpr std::uint16_t kBindingResponse = 0x0101;
constexpr std::uint16_t kXorMappedAddress = 0x0020;
constexpr std::uint32_t kMagicCookie = 0x2112a442;
constexpr std::uint16_t kStunFamilyIpv4 = 1;
constexpr std::uint16_t kStunFamilyIpv6 = 2;

}  // namespace

std::optional<Bytes> answer_stun_request(ByteView datagram, const SocketAddress& source) {
  ByteReader reader(datagram);
  if (reader.read_u16() != kBindingRequest) return std::nullopt;
  const std::size_t attributes_size = reader.read_u16();
  const auto cookie_and_transaction_id = reader.read_array<16>();
  reader.read_bytes(attributes_size);
  if (!reader.is_complete() || ByteReader(cookie_and_transaction_id).read_u32() != kMagicCookie) {
    return std::nullopt;
  }

  const ByteView ip = ByteView(source.ip.bytes).last(source.ip.is_ipv4() ? 4 : 16);
  const std::size_t value_size = 4 + ip.size();
  Bytes response;
  ByteWriter writer(response);
  writer.write_u16(kBindingResponse);
  writer.write_u16(4 + value_size);
  writer.write_bytes(cookie_and_transaction_id);
  writer.write_u16(kXorMappedAddress);
  writer.write_u16(value_size);
  writer.write_u16(source.ip.is_ipv4() ? kStunFamilyIpv4 : kStunFamilyIpv6);
  writer.write_u16(source.port ^ (kMagicCookie >> 16));
  for (std::size_t index = 0; index < ip.size(); ++index) {
    writer.write_u8(ip[index] ^ cookie_and_transaction_id[index]);
  }
  return response;
}

}  // namespace sigedge::sip
