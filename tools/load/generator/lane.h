#pragma once

#include <cstddef>

namespace sigedge::load {

// One phone thread among those of all shards. Phone number n, which is also its Zipf rank from 0,
// belongs to lane n % count and has the phone index n / count there.
struct Lane {
  std::size_t index = 0;
  std::size_t count = 1;

  // The shares of all lanes add up to `total`.
  [[nodiscard]] std::size_t get_share(std::size_t total) const {
    return (total + count - 1 - index) / count;
  }
  [[nodiscard]] std::size_t get_phone_number(std::size_t phone_index) const {
    return phone_index * count + index;
  }
};

}  // namespace sigedge::load
