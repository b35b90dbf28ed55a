#include "protocol/wire/address_token.h"

#include "base/byte_io.h"

namespace sigedge {
namespace {

constexpr std::string_view kAddressTokenLabel = "address token";

}  // namespace

std::uint64_t make_address_token(const KeyRing& key_ring, const FlowId& flow_id,
                                 const IpAddress& ip) {
  const Digest tag = key_ring.compute_tag(
      KeyPurpose::kRenewal, {to_byte_view(kAddressTokenLabel), flow_id.bytes, ip.bytes});
  return ByteReader(tag).read_u64();
}

bool verify_address_token(const KeyRing& key_ring, const FlowId& flow_id, const IpAddress& ip,
                          std::uint64_t token) {
  ByteArray<sizeof token> tag;
  ByteWriter(tag).write_u64(token);
  return key_ring.verify_tag(KeyPurpose::kRenewal,
                             {to_byte_view(kAddressTokenLabel), flow_id.bytes, ip.bytes}, tag);
}

}  // namespace sigedge
