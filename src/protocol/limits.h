// The sizes and limits of protocol version 1. docs/protocol.md is the specification.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"
#include "crypto/aead.h"
#include "protocol/timing.h"

namespace sigedge {

inline constexpr std::uint8_t kProtocolVersion = 1;
inline constexpr std::uint8_t kSuiteAes128GcmSha256 = 1;

inline constexpr std::size_t kMaxDatagramSize = 1200;
inline constexpr std::size_t kDatagramHeaderSize = 37;
inline constexpr std::size_t kDatagramOverhead = kDatagramHeaderSize + kAeadTagSize;
inline constexpr std::size_t kMaxPlaintextSize = kMaxDatagramSize - kDatagramOverhead;
// The header of a resumed flow's uplink datagram is longer, and its plaintext is no shorter.
inline constexpr std::size_t kResumedHeaderExtensionSize = 4;
inline constexpr std::size_t kMaxResumedDatagramSize =
    kMaxDatagramSize + kResumedHeaderExtensionSize;
// A downlink plaintext starts with the echoed uplink sequence number (I6).
inline constexpr std::size_t kMaxDownlinkFramesSize = kMaxPlaintextSize - sizeof(std::uint64_t);

// An uplink sequence number is less than this, so that a proxy stores a replay floor in 32 bits.
inline constexpr std::uint64_t kUplinkSequenceLimit = 0xffff'ffff;
// A process that resumes a flow starts at this sequence number or above it.
inline constexpr std::uint32_t kMinResumedSequenceNumber = 1 << 24;

inline constexpr std::size_t kFragmentSize = 1104;
inline constexpr std::size_t kMaxFragmentCount = 64;
// The largest message that an application or a SIP peer may submit.
inline constexpr std::size_t kMaxApplicationMessageSize = 65'536;
// The largest message on the wire. The excess holds the SIP headers that agent and gateway add.
inline constexpr std::size_t kMaxMessageSize = kFragmentSize * kMaxFragmentCount;
using timing::kSendTimeout;

// A smaller message fits the MTU of every path.
inline constexpr std::size_t kMinSizeForMtuLoss = 400;

inline constexpr std::size_t kRouteCount = 3;

inline constexpr std::size_t kMaxIdentitySize = 112;
// Of a whole stored record: flow ID, expiry time and sealed content.
inline constexpr std::size_t kMaxRecordSize = 255;
inline constexpr Duration kMaxFlowLifetime = 24h;

}  // namespace sigedge
