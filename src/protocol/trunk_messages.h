// A trunk is a reliable, ordered message stream between a proxy worker and a gateway worker.
#pragma once

#include <cstdint>

#include "base/bytes.h"

namespace sigedge {

// Names one connection within a process. Never reused.
using TrunkId = std::uint64_t;

inline constexpr std::size_t kMaxTrunkMessageSize = 1400;

class TrunkOutput {
 public:
  virtual ~TrunkOutput() = default;

  // Returns false if the message was dropped because the trunk's queue is full.
  virtual bool send_trunk_message(TrunkId trunk_id, ByteView message) = 0;
  // Closes a silent or misbehaving trunk. The caller has already forgotten `trunk_id`.
  virtual void close_trunk(TrunkId trunk_id) = 0;
};

}  // namespace sigedge
