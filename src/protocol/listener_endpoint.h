// The endpoint ID of a listener's client ends in a marker, so that a gateway knows from a SIP token
// alone where to look for it, and whether a certificate has proved its identity. A flow's endpoint
// has a marker with probability 2^-39.
#pragma once

#include <algorithm>

#include "protocol/identifiers.h"

namespace sigedge {

enum class EndpointKind : std::uint8_t { kFlow, kCertificateClient, kPasswordClient };

inline constexpr ByteArray<5> kCertificateClientMarker = {0x6c, 0x69, 0x73, 0x74, 0x00};
inline constexpr ByteArray<5> kPasswordClientMarker = {0x6c, 0x69, 0x73, 0x74, 0x01};

// Requires a `kind` other than kFlow. `hash` has at least EndpointId::kSize bytes.
inline EndpointId make_listener_endpoint(EndpointKind kind, ByteView hash) {
  EndpointId endpoint{copy_prefix<EndpointId::kSize>(hash)};
  std::ranges::copy_backward(
      kind == EndpointKind::kPasswordClient ? kPasswordClientMarker : kCertificateClientMarker,
      endpoint.bytes.end());
  return endpoint;
}

inline EndpointKind get_endpoint_kind(const EndpointId& endpoint) {
  const ByteView marker = ByteView(endpoint.bytes).last(kCertificateClientMarker.size());
  if (std::ranges::equal(marker, kCertificateClientMarker)) return EndpointKind::kCertificateClient;
  return std::ranges::equal(marker, kPasswordClientMarker) ? EndpointKind::kPasswordClient
                                                           : EndpointKind::kFlow;
}

inline bool is_listener_endpoint(const EndpointId& endpoint) {
  return get_endpoint_kind(endpoint) != EndpointKind::kFlow;
}

// Any worker of a listener can hold any endpoint, so each is a peer of its own for the gateways.
inline constexpr std::size_t kMaxListenerWorkerCount = 64;

// `node_id` is make_proxy_id() of the listener's name.
inline ProxyId make_listener_worker_id(ProxyId node_id, std::size_t worker_index) {
  return ProxyId{static_cast<std::uint64_t>(node_id) + worker_index};
}

inline bool is_listener_worker_id(ProxyId node_id, ProxyId worker_id) {
  return static_cast<std::uint64_t>(worker_id) - static_cast<std::uint64_t>(node_id) <
         kMaxListenerWorkerCount;
}

}  // namespace sigedge
