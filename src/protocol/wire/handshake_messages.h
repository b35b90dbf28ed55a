// The messages on a TCP connection to a proxy:
//
//   phone: Preamble, TLS ClientHello ... FlowRequest
//   proxy: Verdict,  TLS ServerHello ...             FlowResponse, close_notify
//
// A verdict that refuses or redirects the phone ends the connection. After a kDatagramStream
// preamble there is no verdict and no TLS: both sides send datagrams, each preceded by its size as
// a 16-bit integer.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/time.h"
#include "crypto/hash.h"
#include "protocol/identifiers.h"
#include "protocol/routing/cell_map.h"
#include "protocol/routing/route_list.h"

namespace sigedge {

inline constexpr std::string_view kAlpnProtocol = "sigedge/1";
// The phone has no certificate, and its FlowRequest has a token.
inline constexpr std::string_view kTokenAlpnProtocol = "sigedge-token/1";
inline constexpr std::string_view kExporterLabel = "EXPERIMENTAL sigedge flow secret";

// The TLS exporter context, which binds the protocol version, the cipher suite and `flow_id`.
Bytes make_exporter_context(const FlowId& flow_id);

enum class ConnectionPurpose : std::uint8_t { kNewFlow = 0, kRenewal = 1, kDatagramStream = 2 };

using RenewalKey = SecretKey;

// Where a phone accepts a flow. A proxy that is not its home within that scope redirects it.
enum class HomeScope : std::uint8_t { kAnyRegion, kThisRegion, kThisCell };

// Its presence also says that the phone understands a GrantExtension and a redirect.
struct HomeRequest {
  HomeKey key{};
  HomeScope scope{};

  friend bool operator==(const HomeRequest&, const HomeRequest&) = default;
};

struct Preamble {
  static constexpr std::size_t kSize = 46;

  ConnectionPurpose purpose = ConnectionPurpose::kNewFlow;
  FlowId flow_id;         // Zero for kNewFlow.
  ClusterTime sent_at;    // Zero except for kRenewal. With `home`, it is sent in milliseconds.
  ByteArray<16> proof{};  // Zero except for kRenewal. It does not cover `home`.
  std::optional<HomeRequest> home;
};

ByteArray<Preamble::kSize> encode_preamble(const Preamble& preamble);
std::optional<Preamble> decode_preamble(ByteView bytes);

// Proxies of the phone's cell in one region.
struct Home {
  static constexpr std::size_t kMaxAddressCount = 2;

  std::uint32_t region_id = 0;                                     // A hash of the region's name.
  absl::InlinedVector<SocketAddress, kMaxAddressCount> addresses;  // Not empty.

  friend bool operator==(const Home&, const Home&) = default;
};

using HomeList = std::vector<Home>;  // Of at most kMaxRegionCount.

struct Verdict {
  static constexpr std::size_t kSize = 10;  // Without `homes`.

  bool is_admitted = false;
  Duration retry_after{};  // Zero if admitted. Sent in milliseconds.
  HomeList homes;          // If not empty, the verdict is a redirect, and has no other field.
  // Of a refusal that load does not explain, so that the phone may try another cell. Only after a
  // HomeRequest.
  bool is_unavailable = false;
};

Bytes encode_verdict(const Verdict& verdict);
// Returns the size of the verdict that `bytes` begin, as far as they reveal it.
std::size_t peek_verdict_size(ByteView bytes);
std::optional<Verdict> decode_verdict(ByteView bytes);

inline constexpr std::size_t kMaxTokenSize = 8192;

struct FlowRequest {
  InstanceId instance;
  std::string token;  // A JWT with kTokenAlpnProtocol, and otherwise empty.
};

Bytes encode_flow_request(const FlowRequest& request);
// Returns whether more input cannot make `bytes` a valid request.
bool is_flow_request_complete(ByteView bytes, bool has_token);
std::optional<FlowRequest> decode_flow_request(ByteView bytes);

struct KeepalivePolicy {
  Duration interval = 30s;  // Sent in milliseconds.
  bool has_standby = true;  // The phone opens two routes before it has a plan, instead of one.
};

// Only for a phone that has sent a HomeRequest.
struct GrantExtension {
  std::uint64_t address_token = 0;  // See address_token.h.
  HomeList homes;                   // The flow's region is first. Empty in a single cell.
  std::optional<Home> partner;      // Of the flow's cell. It needs `homes`.
};

// The record is on disk on 2 of 3 replicas (P1).
struct FlowGrant {
  FlowId flow_id;
  ClusterTime issued_at;  // When the response was sent; sets the phone's cluster time.
  ClusterTime expires_at;
  KeepalivePolicy keepalive;
  RenewalKey renewal_key;  // See renewal_proof.h.
  RouteList routes;
  std::string identity;  // Only with kTokenAlpnProtocol, where the proxy selects it.
  std::optional<GrantExtension> extension;
};

// The proxy has no store quorum, or the identity exceeded its handshake rate.
struct FlowRetry {
  Duration retry_after{};  // Sent in milliseconds.
};

// A retry with the same credential will fail too.
enum class FlowDenial : std::uint8_t {
  kInvalidIdentity = 1,
  kRevoked = 2,
  kInvalidRequest = 3,
  kInvalidToken = 4,
  kExpiredToken = 5,
};

using FlowResponse = std::variant<FlowGrant, FlowRetry, FlowDenial>;
inline constexpr std::size_t kMaxFlowResponseSize = 1024;

// The response has no size prefix: it ends at the TLS close_notify alert.
Bytes encode_flow_response(const FlowResponse& response);
std::optional<FlowResponse> decode_flow_response(ByteView bytes);

}  // namespace sigedge
