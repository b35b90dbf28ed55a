#pragma once

#include <cstring>

#include "base/bytes.h"

namespace sigedge {

// Key material. It is zeroed on destruction, and has no formatter and no comparison operator.
template <std::size_t Size>
class Secret {
 public:
  Secret() = default;
  // Copies the first Size bytes of `bytes`.
  explicit Secret(ByteView bytes) : bytes_(copy_prefix<Size>(bytes)) {}
  Secret(const Secret&) = default;
  Secret& operator=(const Secret&) = default;
  ~Secret() {
    // The barrier keeps the store from being eliminated. Android and macOS lack explicit_bzero().
    std::memset(bytes_.data(), 0, Size);
    asm volatile("" : : "r"(bytes_.data()) : "memory");
  }

  [[nodiscard]] std::span<const std::uint8_t, Size> get_bytes() const { return bytes_; }
  [[nodiscard]] std::span<std::uint8_t, Size> get_mutable_bytes() { return bytes_; }

 private:
  ByteArray<Size> bytes_{};
};

}  // namespace sigedge
