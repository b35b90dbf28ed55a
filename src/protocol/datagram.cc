#include "protocol/datagram.h"

#include <functional>

#include "protocol/traffic_key_label.h"

namespace sigedge {

std::optional<DatagramHeader> decode_datagram_header(ByteView datagram) {
  // The fields are copied straight into the result. They are unaligned, so a copy of a temporary
  // header would stall store forwarding.
  std::optional<DatagramHeader> header;
  if (datagram.size() < kDatagramOverhead || datagram.size() > kMaxDatagramSize) return header;
  ByteReader reader(datagram.first(kDatagramHeaderSize));
  const TrafficClass traffic_class = get_traffic_class(datagram);
  const auto direction =
      static_cast<Direction>(reader.read_u8() - 2 * static_cast<int>(traffic_class));
  if (direction != Direction::kUplink && datagram[0] != static_cast<int>(Direction::kDownlink)) {
    return header;
  }
  header.emplace().direction = direction;
  header->traffic_class = traffic_class;
  std::memcpy(header->flow_id.bytes.data(), reader.read_bytes(FlowId::kSize).data(), FlowId::kSize);
  std::memcpy(header->epoch.bytes.data(), reader.read_bytes(Epoch::kSize).data(), Epoch::kSize);
  header->sequence_number = reader.read_u64();
  return header;
}

AeadKey derive_traffic_key(const SecretKey& flow_secret, Direction direction, const FlowId& flow_id,
                           const Epoch& epoch) {
  return expand_traffic_key(direction, flow_id, epoch,
                            std::bind_front(expand_label, std::cref(flow_secret)));
}

std::optional<ByteView> open_datagram(const AeadKey& key, ByteView datagram,
                                      PlaintextBuffer& buffer) {
  const ByteView header = datagram.first(kDatagramHeaderSize);
  const std::uint64_t sequence_number = ByteReader(header.last(8)).read_u64();
  const auto plaintext = MutableByteView(buffer).first(datagram.size() - kDatagramOverhead);
  if (!open_aead(key, sequence_number, header, datagram.subspan(kDatagramHeaderSize), plaintext)) {
    return std::nullopt;
  }
  return plaintext;
}

ByteView DatagramSealer::seal_datagram(const AeadKey& key, const FlowId& flow_id,
                                       const Epoch& epoch, ByteView plaintext,
                                       DatagramBuffer& buffer, TrafficClass traffic_class) {
  const std::uint64_t sequence_number = next_sequence_number_++;
  ByteWriter writer(buffer);
  writer.write_u8(static_cast<int>(direction_) + 2 * static_cast<int>(traffic_class));
  writer.write_bytes(flow_id.bytes);
  writer.write_bytes(epoch.bytes);
  writer.write_u64(sequence_number);
  const ByteView header = writer.get_written();
  seal_aead(key, sequence_number, header, plaintext,
            writer.reserve_bytes(plaintext.size() + kAeadTagSize));
  return writer.get_written();
}

}  // namespace sigedge
