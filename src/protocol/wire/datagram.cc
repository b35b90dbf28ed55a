#include "protocol/wire/datagram.h"

#include <functional>

#include "protocol/wire/traffic_key_label.h"

namespace sigedge {
namespace {

// This half of a client epoch shares the sequence number's field, and the other follows it.
constexpr std::uint64_t kUpperHalfMask = 0xffff'ffff'0000'0000;

std::size_t get_header_size(ByteView datagram) {
  const bool is_resumed = !datagram.empty() && (datagram[0] & kResumedTypeBit) != 0;
  return kDatagramHeaderSize + (is_resumed ? kResumedHeaderExtensionSize : 0);
}

}  // namespace

std::optional<DatagramHeader> decode_datagram_header(ByteView datagram) {
  // The fields are copied straight into the result. They are unaligned, so a copy of a temporary
  // header would stall store forwarding.
  std::optional<DatagramHeader> header;
  const std::size_t header_size = get_header_size(datagram);
  if (datagram.size() < header_size + kAeadTagSize ||
      datagram.size() > header_size + kMaxPlaintextSize + kAeadTagSize) {
    return header;
  }
  ByteReader reader(datagram.first(header_size));
  const TrafficClass traffic_class = get_traffic_class(datagram);
  const std::uint8_t type = reader.read_u8() & ~kResumedTypeBit;
  const auto direction = is_request_label(type)
                             ? Direction::kUplink
                             : static_cast<Direction>(type - 2 * static_cast<int>(traffic_class));
  if (direction != Direction::kUplink && datagram[0] != static_cast<int>(Direction::kDownlink)) {
    return header;
  }
  header.emplace().direction = direction;
  header->traffic_class = traffic_class;
  std::memcpy(header->flow_id.bytes.data(), reader.read_bytes(FlowId::kSize).data(), FlowId::kSize);
  std::memcpy(header->epoch.bytes.data(), reader.read_bytes(Epoch::kSize).data(), Epoch::kSize);
  header->sequence_number = reader.read_u64();
  if (reader.has_remaining()) {
    header->client_epoch =
        ClientEpoch{(header->sequence_number & kUpperHalfMask) | reader.read_u32()};
    header->sequence_number &= ~kUpperHalfMask;
    if (header->client_epoch == ClientEpoch{}) header.reset();
  }
  return header;
}

AeadKey derive_traffic_key(const SecretKey& flow_secret, Direction direction, const FlowId& flow_id,
                           const Epoch& epoch, ClientEpoch client_epoch) {
  return expand_traffic_key(direction, flow_id, epoch, client_epoch,
                            std::bind_front(expand_label, std::cref(flow_secret)));
}

std::optional<ByteView> open_datagram(const AeadKey& key, ByteView datagram,
                                      PlaintextBuffer& buffer) {
  const ByteView header = datagram.first(get_header_size(datagram));
  const ByteView ciphertext = datagram.subspan(header.size());
  const std::uint64_t sequence_number =
      ByteReader(header.first(kDatagramHeaderSize).last(8)).read_u64();
  const auto plaintext = MutableByteView(buffer).first(ciphertext.size() - kAeadTagSize);
  if (!open_aead(key, sequence_number, header, ciphertext, plaintext)) {
    return std::nullopt;
  }
  return plaintext;
}

ByteView DatagramSealer::seal_datagram(const AeadKey& key, const FlowId& flow_id,
                                       const Epoch& epoch, ByteView plaintext,
                                       DatagramBuffer& buffer, TrafficClass traffic_class,
                                       std::uint8_t request_label) {
  const auto client_epoch = static_cast<std::uint64_t>(client_epoch_);
  const std::uint64_t sequence_number = (client_epoch & kUpperHalfMask) + next_sequence_number_++;
  ByteWriter writer(buffer);
  const int type = request_label != 0
                       ? request_label
                       : static_cast<int>(direction_) + 2 * static_cast<int>(traffic_class);
  writer.write_u8(type + (client_epoch != 0 ? kResumedTypeBit : 0));
  writer.write_bytes(flow_id.bytes);
  writer.write_bytes(epoch.bytes);
  writer.write_u64(sequence_number);
  if (client_epoch != 0) writer.write_u32(static_cast<std::uint32_t>(client_epoch));
  const ByteView header = writer.get_written();
  seal_aead(key, sequence_number, header, plaintext,
            writer.reserve_bytes(plaintext.size() + kAeadTagSize));
  return writer.get_written();
}

}  // namespace sigedge
