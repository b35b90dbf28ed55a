// Datagrams over TCP: each is preceded by its size as a 16-bit integer.
#pragma once

#include "base/byte_io.h"
#include "protocol/limits.h"

namespace sigedge {

inline constexpr std::size_t kMaxFramedDatagramSize =
    sizeof(std::uint16_t) + kMaxResumedDatagramSize;
using FramedDatagramBuffer = ByteArray<kMaxFramedDatagramSize>;

// Returns the bytes to write, which are in `buffer`.
inline ByteView frame_datagram(ByteView datagram, FramedDatagramBuffer& buffer) {
  ByteWriter writer(buffer);
  writer.write_u16(datagram.size());
  writer.write_bytes(datagram);
  return writer.get_written();
}

// Passes each whole datagram in `data` to `handler`, and returns the number of bytes consumed.
std::size_t consume_framed_datagrams(ByteView data, std::invocable<ByteView> auto handler) {
  for (ByteReader reader(data);;) {
    const std::size_t consumed_size = data.size() - reader.peek_remaining().size();
    const ByteView datagram = reader.read_bytes(reader.read_u16());
    if (!reader.is_valid()) return consumed_size;
    handler(datagram);
  }
}

}  // namespace sigedge
