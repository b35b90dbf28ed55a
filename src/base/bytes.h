#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace sigedge {

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;
using MutableByteView = std::span<std::uint8_t>;
template <std::size_t Size>
using ByteArray = std::array<std::uint8_t, Size>;

inline ByteView to_byte_view(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

inline Bytes copy_bytes(ByteView bytes) { return {bytes.begin(), bytes.end()}; }

// Requires bytes.size() >= Size.
template <std::size_t Size>
ByteArray<Size> copy_prefix(ByteView bytes) {
  ByteArray<Size> prefix;
  std::memcpy(prefix.data(), bytes.first(Size).data(), Size);
  return prefix;
}

std::string encode_hex(ByteView bytes);
std::optional<Bytes> decode_hex(std::string_view text);

}  // namespace sigedge
