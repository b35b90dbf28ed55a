#pragma once

#include "protocol/wire/datagram.h"

namespace sigedge {

// Returns the traffic key that `expand_label(label, context, output)` derives from a flow secret.
template <typename Function>
AeadKey expand_traffic_key(Direction direction, const FlowId& flow_id, const Epoch& epoch,
                           ClientEpoch client_epoch, const Function& expand_label) {
  ByteArray<FlowId::kSize + Epoch::kSize + sizeof(ClientEpoch)> context;
  ByteWriter writer(context);
  writer.write_bytes(flow_id.bytes);
  writer.write_bytes(epoch.bytes);
  if (client_epoch != ClientEpoch{}) writer.write_u64(static_cast<std::uint64_t>(client_epoch));
  AeadKey key;
  expand_label(direction == Direction::kUplink ? "uplink" : "downlink", writer.get_written(),
               key.get_mutable_bytes());
  return key;
}

}  // namespace sigedge
