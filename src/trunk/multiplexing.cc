#include "trunk/multiplexing.h"

#include <algorithm>

#include "base/byte_io.h"
#include "net/buffer.h"

namespace sigedge::trunk {
namespace {

constexpr std::uint8_t kSettingsType = 0xff;
// The answer to a heartbeat has at most three messages.
constexpr std::size_t kMergeDistance = 4;
constexpr std::size_t kMaskOffset = 3;  // In an entry: after its size and the sender's index.

std::size_t compute_mask_size(std::size_t receiver_count) { return (receiver_count + 7) / 8; }

Envelope read_envelope(ByteReader& reader, std::size_t receiver_count) {
  Envelope envelope{.sender_index = reader.read_u8()};
  for (std::size_t index = 0; index < compute_mask_size(receiver_count); ++index) {
    envelope.receiver_mask |= std::uint64_t{reader.read_u8()} << 8 * index;
  }
  envelope.message = reader.read_remaining();
  return envelope;
}

}  // namespace

Bytes encode_settings(const ConnectionSettings& settings) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_u8(kSettingsType);
  writer.write_u8(settings.worker_count);
  writer.write_u32(settings.write_interval / 1us);
  return bytes;
}

std::optional<std::variant<Envelope, ConnectionSettings>> decode_channel_message(
    ByteView bytes, std::size_t sender_count, std::size_t receiver_count) {
  ByteReader reader(bytes);
  if (!bytes.empty() && bytes.front() == kSettingsType) {
    reader.read_u8();
    const ConnectionSettings settings{reader.read_u8(), 1us * reader.read_u32()};
    if (!reader.is_valid() || settings.worker_count == 0 || settings.worker_count > kMaxWorkerCount)
      return std::nullopt;
    return settings;
  }
  const Envelope envelope = read_envelope(reader, receiver_count);
  if (!reader.is_valid() || envelope.sender_index >= sender_count || envelope.receiver_mask == 0 ||
      std::bit_width(envelope.receiver_mask) > receiver_count) {
    return std::nullopt;
  }
  return envelope;
}

void EnvelopeBatch::add_message(std::size_t receiver_index, ByteView message) {
  const auto add_receiver = [&](std::size_t offset) {
    entries_[offset + kMaskOffset + receiver_index / 8] |= 1 << receiver_index % 8;
  };
  for (std::size_t distance = 1; distance <= std::min(entry_offsets_.size(), kMergeDistance);
       ++distance) {
    const std::size_t offset = entry_offsets_[entry_offsets_.size() - distance];
    ByteView entry = ByteView(entries_).subspan(offset);
    const Envelope envelope = take_entry(entry, receiver_count_).envelope;
    if ((envelope.receiver_mask >> receiver_index & 1) != 0) break;
    if (std::ranges::equal(envelope.message, message)) return add_receiver(offset);
  }
  const std::size_t mask_size = compute_mask_size(receiver_count_);
  entry_offsets_.push_back(entries_.size());
  ByteArray<kMaskOffset + kMaxWorkerCount / 8> header{};
  ByteWriter writer(header);
  writer.write_u16(1 + mask_size + message.size());
  writer.write_u8(sender_index_);
  writer.reserve_bytes(mask_size);
  net::append_bytes(entries_, writer.get_written());
  net::append_bytes(entries_, message);
  add_receiver(entry_offsets_.back());
}

void EnvelopeBatch::move_entries(Bytes& queue) {
  queue.empty() ? queue.swap(entries_) : net::append_bytes(queue, entries_);
  net::reset_buffer(entries_);
  entry_offsets_.clear();
}

EnvelopeBatch::Entry EnvelopeBatch::take_entry(ByteView& queue, std::size_t receiver_count) {
  ByteReader queue_reader(queue);
  const ByteView encoding = queue_reader.read_bytes(queue_reader.read_u16());
  queue = queue_reader.peek_remaining();
  ByteReader reader(encoding);
  return {read_envelope(reader, receiver_count), encoding};
}

void EnvelopeBatch::append_entry(Bytes& queue, const Entry& entry) {
  ByteWriter(queue).write_u16(entry.encoding.size());
  net::append_bytes(queue, entry.encoding);
}

}  // namespace sigedge::trunk
