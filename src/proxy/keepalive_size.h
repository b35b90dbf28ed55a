// Recognizes a keepalive before it is decrypted.
#pragma once

#include "protocol/frames.h"
#include "protocol/limits.h"

namespace sigedge::proxy {

// The range includes a request for the keepalive policy. A close is smaller, and an acknowledgement
// or a path response with its keepalive is larger.
inline constexpr std::size_t kMinKeepaliveSize = kDatagramOverhead + KeepaliveFrame::kEncodedSize;
inline constexpr std::size_t kMaxKeepaliveSize =
    kMinKeepaliveSize + kFrameHeaderSize + sizeof(std::uint32_t);

inline bool is_keepalive_size(std::size_t datagram_size) {
  return datagram_size >= kMinKeepaliveSize && datagram_size <= kMaxKeepaliveSize;
}

}  // namespace sigedge::proxy
