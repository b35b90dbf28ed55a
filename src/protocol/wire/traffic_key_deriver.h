#pragma once

#include "crypto/keyed_hmac.h"
#include "protocol/wire/datagram.h"

namespace sigedge {

// Derives traffic keys. It keeps the HMAC of the latest flow, so the key of a reply costs half as
// much. Not thread-safe.
class TrafficKeyDeriver {
 public:
  // `flow_secret` must be the same in all calls with one `flow_id`.
  AeadKey derive_key(const SecretKey& flow_secret, Direction direction, const FlowId& flow_id,
                     const Epoch& epoch, ClientEpoch client_epoch);

 private:
  FlowId flow_id_;
  std::optional<KeyedHmac> hmac_;
};

}  // namespace sigedge
