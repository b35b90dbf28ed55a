#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace sigedge::net {

inline constexpr std::size_t kMaxRetainedCapacity = std::size_t{512} << 10;

// A fixed-size buffer whose pages become resident only when they are written.
class UninitializedBuffer {
 public:
  explicit UninitializedBuffer(std::size_t size)
      : storage_(std::make_unique_for_overwrite<Storage>(size)), size_(size) {}

  [[nodiscard]] MutableByteView get_bytes() const { return {storage_.get(), size_}; }

 private:
  using Storage = std::uint8_t[];  // NOLINT(modernize-avoid-c-arrays): std::vector zero-fills.

  std::unique_ptr<Storage> storage_;
  std::size_t size_;
};

inline void append_bytes(Bytes& buffer, ByteView bytes) {
  buffer.insert(buffer.end(), bytes.begin(), bytes.end());
}

// Returns the content of `buffer` without a copy, and leaves it empty, with room for as much again.
inline Bytes take_buffer(Bytes& buffer) {
  Bytes content;
  content.reserve(std::min(buffer.size() + buffer.size() / 4, kMaxRetainedCapacity));
  content.swap(buffer);
  return content;
}

// Empties `buffer`, and frees the capacity that a burst left behind.
inline void reset_buffer(Bytes& buffer) {
  buffer.clear();
  if (buffer.capacity() > kMaxRetainedCapacity) buffer.shrink_to_fit();
}

}  // namespace sigedge::net
