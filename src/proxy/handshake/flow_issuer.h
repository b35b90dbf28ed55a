#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>

#include "protocol/records/flow_record.h"
#include "protocol/routing/route_planner.h"
#include "protocol/wire/handshake_messages.h"
#include "proxy/handshake/keyed_rate_limiter.h"

namespace sigedge::proxy {

struct IssuerOptions {
  ProxyId proxy_id{};
  ServiceId service;
  Duration flow_lifetime = 6h;  // At most kMaxFlowLifetime.
  KeepalivePolicy keepalive;
  // Flows per identity. It bounds the store writes that one credential can cause.
  RateLimit identity_limit{.rate_per_s = 20, .burst = 500};
};

// The inputs of a FlowIssuer that change at run time. No pointer is null.
struct IssuerView {
  std::shared_ptr<const KeyRing> key_ring;
  std::shared_ptr<const RoutePlanner> route_planner;
  std::shared_ptr<const Revocations> revocations;
  Epoch epoch;
  std::shared_ptr<const CellMap> cell_map = std::make_shared<CellMap>();
};

// A phone whose certificate chain or token has been verified.
struct AuthenticatedPhone {
  std::string identity;
  InstanceId instance;
  IpAddress ip;
  ClusterTime certificate_expires_at = ClusterTime::max();  // The earliest in its chain.
  std::string certificate_serial;
  std::vector<CertificateId> chain_ids;  // As in net::CertificateInfo.
  bool has_token = false;                // In place of a certificate. The flow may outlive it.
  std::optional<ClusterTime> token_issued_at;
  std::optional<HomeRequest> home;  // Of its preamble.
};

// `grant` may be sent only after a store quorum has acknowledged `record` (P1); see FlowGranter.
struct IssuedFlow {
  SealedRecord record;
  FlowGrant grant;
};

using IssueResult = std::variant<IssuedFlow, FlowRetry, FlowDenial>;

// Creates the flow of an authenticated phone. It performs no I/O and reads no clock. Not
// thread-safe.
class FlowIssuer {
 public:
  // Returns the flow secret, which is bound to the flow ID.
  using SecretExporter = std::function<SecretKey(const FlowId&)>;

  // `random` must outlive the FlowIssuer.
  FlowIssuer(const IssuerOptions& options, RandomSource& random);

  IssueResult issue_flow(MonotonicTime monotonic_time, ClusterTime now, const IssuerView& view,
                         const AuthenticatedPhone& phone, const SecretExporter& export_secret);

 private:
  IssuerOptions options_;
  RandomSource& random_;
  KeyedRateLimiter identity_limiter_;
};

}  // namespace sigedge::proxy
