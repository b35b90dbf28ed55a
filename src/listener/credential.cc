#include "listener/credential.h"

#include "base/byte_io.h"
#include "protocol/limits.h"

namespace sigedge::listener {
namespace {

// A listener performs a full handshake for a ticket of another version.
constexpr std::uint8_t kCredentialVersion = 1;

}  // namespace

Bytes encode_credential(const Credential& credential) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_u8(kCredentialVersion);
  writer.write_bytes(credential.device_secret.get_bytes());
  writer.write_time(credential.authenticated_at);
  writer.write_u32(credential.certificate_tag);
  writer.write_u8(credential.chain_ids.size());
  for (const std::uint64_t id : credential.chain_ids) writer.write_u64(id);
  writer.write_u64(credential.authority_hash);
  writer.write_time(credential.expires_at);
  writer.write_bytes(to_byte_view(credential.identity));
  return bytes;
}

std::optional<Credential> decode_credential(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read_u8() != kCredentialVersion) return std::nullopt;
  Credential credential{.device_secret = Secret<16>(reader.read_array<16>()),
                        .authenticated_at = reader.read_time()};
  credential.certificate_tag = reader.read_u32();
  credential.chain_ids.resize(reader.read_u8());
  for (std::uint64_t& id : credential.chain_ids) id = reader.read_u64();
  credential.authority_hash = reader.read_u64();
  credential.expires_at = reader.read_time();
  credential.identity = to_string_view(reader.read_remaining());
  if (!reader.is_valid() || credential.identity.size() > kMaxIdentitySize) return std::nullopt;
  return credential;
}

}  // namespace sigedge::listener
