// The bounds-checked cursors behind every binary format. Integers are big-endian.
#pragma once

#include <concepts>
#include <cstring>

#include "base/bytes.h"
#include "base/check.h"
#include "base/time.h"

namespace sigedge {

// A read past the end returns zeros and fails the reader permanently, so a decoder reads all of
// its fields and then calls is_valid() or is_complete() once.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  ByteView read_bytes(std::size_t size) {
    if (size > input_.size()) {
      set_failed();
      return {};
    }
    const ByteView bytes = input_.first(size);
    input_ = input_.subspan(size);
    return bytes;
  }

  template <std::size_t Size>
  ByteArray<Size> read_array() {
    const ByteView bytes = read_bytes(Size);
    return bytes.empty() ? ByteArray<Size>{} : copy_prefix<Size>(bytes);
  }

  std::uint8_t read_u8() { return read_integer<std::uint8_t>(); }
  std::uint16_t read_u16() { return read_integer<std::uint16_t>(); }
  std::uint32_t read_u32() { return read_integer<std::uint32_t>(); }
  std::uint64_t read_u64() { return read_integer<std::uint64_t>(); }
  ByteView read_remaining() { return read_bytes(input_.size()); }

  // Fails at 2^62 microseconds or more, so that arithmetic on a decoded time cannot overflow.
  ClusterTime read_time() {
    const std::uint64_t microseconds = read_u64();
    if (microseconds >> 62 != 0) set_failed();
    return ClusterTime(Duration(failed_ ? 0 : microseconds));
  }

  void set_failed() {
    failed_ = true;
    input_ = {};
  }

  [[nodiscard]] ByteView peek_remaining() const { return input_; }
  [[nodiscard]] bool has_remaining() const { return !input_.empty(); }
  [[nodiscard]] bool is_valid() const { return !failed_; }
  [[nodiscard]] bool is_complete() const { return !failed_ && input_.empty(); }

 private:
  template <std::unsigned_integral T>
  T read_integer() {
    const auto bytes = read_array<sizeof(T)>();
    T value = 0;
#pragma GCC unroll 8
    for (const std::uint8_t byte : bytes) value = static_cast<T>(value << 8 | byte);
    return value;
  }

  ByteView input_;
  bool failed_ = false;
};

// Writes into a fixed buffer, where overflow is a programming error, or appends to a vector.
class ByteWriter {
 public:
  explicit ByteWriter(MutableByteView buffer) : buffer_(buffer) {}
  explicit ByteWriter(Bytes& vector) : buffer_(vector), size_(vector.size()), vector_(&vector) {}

  // Returns the next `size` bytes for the caller to fill, valid until the next write.
  MutableByteView reserve_bytes(std::size_t size) {
    if (vector_ != nullptr) {
      vector_->resize(size_ + size);
      buffer_ = *vector_;
    }
    SIGEDGE_CHECK(size <= buffer_.size() - size_);
    size_ += size;
    return {buffer_.data() + size_ - size, size};
  }

  void write_bytes(ByteView bytes) {
    if (!bytes.empty()) std::memcpy(reserve_bytes(bytes.size()).data(), bytes.data(), bytes.size());
  }

  void write_u8(std::uint8_t value) { write_integer(value); }
  void write_u16(std::uint16_t value) { write_integer(value); }
  void write_u32(std::uint32_t value) { write_integer(value); }
  void write_u64(std::uint64_t value) { write_integer(value); }
  void write_time(ClusterTime time) { write_u64(time.time_since_epoch().count()); }

  [[nodiscard]] ByteView get_written() const { return buffer_.first(size_); }

 private:
  template <std::unsigned_integral T>
  void write_integer(T value) {
    ByteArray<sizeof(T)> bytes;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < sizeof(T); ++index) {
      bytes[index] = static_cast<std::uint8_t>(value >> (8 * (sizeof(T) - 1 - index)));
    }
    write_bytes(bytes);
  }

  MutableByteView buffer_;
  std::size_t size_ = 0;
  Bytes* vector_ = nullptr;
};

}  // namespace sigedge
