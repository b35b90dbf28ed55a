#pragma once

#include "protocol/datagram.h"
#include "protocol/frames.h"

namespace sigedge::checker {

// Returns the frames of `datagram`, which refer to `buffer`; none if it is not authentic.
FrameList decrypt_frames(const SecretKey& flow_secret, ByteView datagram, PlaintextBuffer& buffer);
FrameList decrypt_frames(const AeadKey& key, ByteView datagram, PlaintextBuffer& buffer);

}  // namespace sigedge::checker
