// Field encodings that several message formats share.
#pragma once

#include <algorithm>

#include "base/byte_io.h"

namespace sigedge {

inline bool read_flag(ByteReader& reader) {
  const std::uint8_t value = reader.read_u8();
  if (value > 1) reader.set_failed();
  return value == 1;
}

inline void write_flag(ByteWriter& writer, bool flag) { writer.write_u8(flag ? 1 : 0); }

inline Duration read_milliseconds(ByteReader& reader) {
  return std::chrono::milliseconds(reader.read_u32());
}

inline void write_milliseconds(ByteWriter& writer, Duration duration) {
  writer.write_u32(std::clamp<std::int64_t>(duration / 1ms, 0, UINT32_MAX));
}

inline MonotonicTime read_monotonic_time(ByteReader& reader) {
  return MonotonicTime(reader.read_time().time_since_epoch());
}

inline void write_monotonic_time(ByteWriter& writer, MonotonicTime time) {
  writer.write_time(ClusterTime(time.time_since_epoch()));
}

// Returns `value` if `reader` consumed exactly its input without failing.
template <typename T>
std::optional<T> finish_decoding(const ByteReader& reader, T value) {
  if (!reader.is_complete()) return std::nullopt;
  return value;
}

}  // namespace sigedge
