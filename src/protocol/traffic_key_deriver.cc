#include "protocol/traffic_key_deriver.h"

namespace sigedge {

AeadKey TrafficKeyDeriver::derive_key(const SecretKey& flow_secret, Direction direction,
                                      const FlowId& flow_id, const Epoch& epoch) {
  if (!hmac_ || flow_id != flow_id_) {
    hmac_.emplace(flow_secret);
    flow_id_ = flow_id;
  }
  ByteArray<FlowId::kSize + Epoch::kSize> context;
  ByteWriter writer(context);
  writer.write_bytes(flow_id.bytes);
  writer.write_bytes(epoch.bytes);
  AeadKey key;
  hmac_->expand_label(direction == Direction::kUplink ? "uplink" : "downlink", context,
                      key.get_mutable_bytes());
  return key;
}

}  // namespace sigedge
