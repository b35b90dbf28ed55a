#pragma once

#include <algorithm>
#include <vector>

#include "base/socket_address.h"

namespace sigedge::proxy {

// Numbers the addresses of a wildcard socket, so that a PhonePath names one in a byte. Index 0 is
// the wildcard, with which routing selects the source address.
class LocalAddresses {
 public:
  // Returns 0 if the table is full.
  std::uint8_t find_or_add_index(const IpAddress& address) {
    const std::size_t index = std::ranges::find(addresses_, address) - addresses_.begin();
    if (index > UINT8_MAX) return 0;
    if (index == addresses_.size()) addresses_.push_back(address);
    return index;
  }

  [[nodiscard]] const IpAddress& get_address(std::uint8_t index) const { return addresses_[index]; }

 private:
  std::vector<IpAddress> addresses_{IpAddress{}};
};

}  // namespace sigedge::proxy
