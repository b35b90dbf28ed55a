#include "gateway/relay/diversion_quorum.h"

#include <algorithm>

namespace sigedge::gateway {

void DiversionQuorum::record_fences(const ProxyStatus& status) {
  for (const GatewayFence& fence : status.fences) {
    std::vector<GatewayFence>& fences_by_worker = fences_[{status.epoch, fence.gateway_id}];
    fences_by_worker.resize(status.worker_count);
    fences_by_worker[status.worker_index] = fence;
  }
}

bool DiversionQuorum::is_successor(GatewayId own_id, const EndpointId& endpoint,
                                   ClusterTime deadline, const ReturnRequest& request) const {
  if (!request.succession.is_set()) return false;
  const auto entry =
      fences_.find({request.succession.get_other_epoch(own_id), request.named_gateway});
  return entry != fences_.end() &&
         entry->second[select_worker(get_shard(endpoint), entry->second.size())].covers(deadline);
}

bool DiversionQuorum::record_last_fragment(const EndpointId& endpoint, const MessageId& message_id,
                                           ProxyId proxy_id) {
  if (const ProxyId* first_proxy_id = first_proxies_.find_value({endpoint, message_id})) {
    return *first_proxy_id != proxy_id;
  }
  first_proxies_.set_value({endpoint, message_id}, proxy_id);
  return false;
}

void DiversionQuorum::remove_expired(MonotonicTime now, ClusterTime cluster_time) {
  first_proxies_.remove_expired(now);
  std::erase_if(fences_, [&](const auto& entry) {
    return std::ranges::max(entry.second, {}, &GatewayFence::max_deadline).max_deadline <
           cluster_time;
  });
}

}  // namespace sigedge::gateway
