#include "proxy/flow.h"

namespace sigedge::proxy {

void Flow::Deleter::operator()(Flow* flow) const {
  flow->~Flow();
  ::operator delete(flow);
}

Flow::Pointer Flow::create(const FlowRecord& record) {
  Pointer flow(new (::operator new(sizeof(Flow) + record.identity.size())) Flow);
  flow->id = record.flow_id;
  flow->expires_at = std::chrono::ceil<Seconds32>(record.expires_at);
  flow->endpoint = make_endpoint_id(record.identity, record.instance);
  flow->lifetime = std::chrono::ceil<decltype(lifetime)>(flow->expires_at - record.created_at);
  flow->secret = record.secret;
  flow->identity_size =
      record.identity.copy(reinterpret_cast<char*>(flow.get() + 1), record.identity.size());
  return flow;
}

}  // namespace sigedge::proxy
