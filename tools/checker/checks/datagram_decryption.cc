#include "checker/checks/datagram_decryption.h"

namespace sigedge::checker {

FrameList decrypt_frames(const FlowSecret& flow_secret, ByteView datagram,
                         PlaintextBuffer& buffer) {
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header) return {};
  return decrypt_frames(derive_traffic_key(flow_secret.key, header->direction, header->flow_id,
                                           header->epoch, flow_secret.client_epoch),
                        datagram, buffer);
}

FrameList decrypt_frames(const AeadKey& key, ByteView datagram, PlaintextBuffer& buffer) {
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header) return {};
  const std::optional<ByteView> plaintext = open_datagram(key, datagram, buffer);
  if (!plaintext) return {};
  ByteReader reader(*plaintext);
  if (header->direction == Direction::kDownlink) reader.read_u64();  // The echoed sequence number.
  return read_frames(reader);
}

}  // namespace sigedge::checker
