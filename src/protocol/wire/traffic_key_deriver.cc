#include "protocol/wire/traffic_key_deriver.h"

#include <functional>

#include "protocol/wire/traffic_key_label.h"

namespace sigedge {

AeadKey TrafficKeyDeriver::derive_key(const SecretKey& flow_secret, Direction direction,
                                      const FlowId& flow_id, const Epoch& epoch,
                                      ClientEpoch client_epoch) {
  if (!hmac_ || flow_id != flow_id_) {
    hmac_.emplace(flow_secret);
    flow_id_ = flow_id;
  }
  return expand_traffic_key(direction, flow_id, epoch, client_epoch,
                            std::bind_front(&KeyedHmac::expand_label, &*hmac_));
}

}  // namespace sigedge
