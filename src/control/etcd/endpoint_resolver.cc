#include "control/etcd/endpoint_resolver.h"

namespace sigedge::control {
namespace {

constexpr Duration kEndpointResolutionInterval = 5s;

}  // namespace

EndpointResolver::EndpointResolver(EtcdClient& client, service::AddressesByName endpoints_by_name)
    : client_(client), endpoints_by_name_(std::move(endpoints_by_name)) {
  thread_.get_loop().post([this] { timer_.start_after(kEndpointResolutionInterval); });
}

void EndpointResolver::resolve_names() {
  if (auto endpoints = service::resolve_endpoints(endpoints_by_name_)) {
    client_.get_loop().post(
        [this, token = std::weak_ptr(lifetime_token_), members = *std::move(endpoints)] {
          if (!token.expired()) client_.set_members(members);
        });
  }
  timer_.start_after(kEndpointResolutionInterval);
}

}  // namespace sigedge::control
