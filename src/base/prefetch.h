#pragma once

#include <cstddef>

namespace sigedge {

// Starts to load `size` bytes at `address` into the cache.
inline void prefetch_memory(const void* address, std::size_t size) {
  constexpr std::size_t kLineSize = 64;
  for (std::size_t offset = 0; offset < size + kLineSize - 1; offset += kLineSize) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
    // Without a side effect, GCC deletes the loop.
    asm volatile("");
  }
}

}  // namespace sigedge
