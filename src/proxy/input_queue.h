// Classifies a datagram before it is decrypted, by its size.
#pragma once

#include <array>
#include <utility>

#include "protocol/frames.h"
#include "protocol/limits.h"

namespace sigedge::proxy {

// Each is one socket of a worker, so that none waits behind another or overflows because of it.
enum class InputQueue : std::uint8_t { kMessages, kKeepalives, kPathChecks, kNewRoutes };
inline constexpr std::size_t kInputQueueCount = 4;

inline constexpr std::size_t kMinKeepaliveSize = kDatagramOverhead + KeepaliveFrame::kEncodedSize;

// A phone requests the policy of a proxy that has not answered yet. Any other size is that of a
// message. A last fragment with 1 or 8 bytes of content can have the size of a path check.
inline constexpr auto kControlDatagramSizes = [] {
  using enum InputQueue;
  constexpr std::size_t kStatusSize = PhoneStatusFrame::kEncodedSize;
  constexpr std::size_t kPolicySize = kFrameHeaderSize + sizeof(std::uint32_t);
  constexpr std::size_t kResponseSize = PathResponseFrame::kEncodedSize;
  return std::to_array<std::pair<std::size_t, InputQueue>>({
      {kDatagramOverhead + kFrameHeaderSize, kKeepalives},  // A close.
      {kMinKeepaliveSize, kKeepalives},
      {kMinKeepaliveSize + kPolicySize, kNewRoutes},
      {kMinKeepaliveSize + kStatusSize, kKeepalives},
      {kMinKeepaliveSize + kStatusSize + kPolicySize, kNewRoutes},
      {kMinKeepaliveSize + kResponseSize, kPathChecks},
      {kMinKeepaliveSize + kResponseSize + kPolicySize, kPathChecks},
      {kMinKeepaliveSize + kResponseSize + kStatusSize, kPathChecks},
      {kMinKeepaliveSize + kResponseSize + kStatusSize + kPolicySize, kPathChecks},
      {kMaxDatagramSize, kPathChecks},  // An MTU probe.
  });
}();

constexpr InputQueue select_input_queue(std::size_t datagram_size) {
  for (const auto& [size, queue] : kControlDatagramSizes) {
    if (datagram_size == size) return queue;
  }
  return InputQueue::kMessages;
}

// A close is smaller.
constexpr bool is_keepalive_size(std::size_t datagram_size) {
  const InputQueue queue = select_input_queue(datagram_size);
  return datagram_size >= kMinKeepaliveSize &&
         (queue == InputQueue::kKeepalives || queue == InputQueue::kNewRoutes);
}

}  // namespace sigedge::proxy
