#pragma once

#include "protocol/wire/datagram.h"
#include "protocol/wire/frames.h"

namespace sigedge::checker {

// What the keys of one process of a flow derive from.
struct FlowSecret {
  SecretKey key;
  ClientEpoch client_epoch{};
};

// Returns the frames of `datagram`, which refer to `buffer`; none if it is not authentic.
FrameList decrypt_frames(const FlowSecret& flow_secret, ByteView datagram, PlaintextBuffer& buffer);
FrameList decrypt_frames(const AeadKey& key, ByteView datagram, PlaintextBuffer& buffer);

}  // namespace sigedge::checker
