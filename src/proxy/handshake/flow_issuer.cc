#include "proxy/handshake/flow_issuer.h"

#include "protocol/flow_id.h"
#include "protocol/limits.h"
#include "protocol/wire/address_token.h"
#include "protocol/wire/renewal_proof.h"
#include "proxy/handshake/home_policy.h"

namespace sigedge::proxy {
namespace {

constexpr Duration kIssueRetryDelay = 1s;

}  // namespace

FlowIssuer::FlowIssuer(const IssuerOptions& options, RandomSource& random)
    : options_(options), random_(random), identity_limiter_(options.identity_limit, random) {
  SIGEDGE_CHECK(options.flow_lifetime <= kMaxFlowLifetime);
}

IssueResult FlowIssuer::issue_flow(MonotonicTime monotonic_time, ClusterTime now,
                                   const IssuerView& view, const AuthenticatedPhone& phone,
                                   const SecretExporter& export_secret) {
  if (!validate_identity(phone.identity)) return FlowDenial::kInvalidIdentity;
  // A token has no serial number to revoke, so a restoration does not restore earlier ones.
  if (view.revocations->is_revoked(phone.identity,
                                   std::min(now, phone.token_issued_at.value_or(now))) ||
      view.revocations->is_certificate_revoked(phone.identity, phone.certificate_serial) ||
      view.revocations->is_in_crl(phone.chain_ids)) {
    return FlowDenial::kRevoked;
  }
  // The chain expired after it was verified. The retry gets the TLS alert that says so.
  if (phone.certificate_expires_at <= now) return FlowRetry{kIssueRetryDelay};
  if (!identity_limiter_.try_acquire(monotonic_time, to_byte_view(phone.identity))) {
    return FlowRetry{kIssueRetryDelay};
  }

  const EndpointId endpoint = make_endpoint_id(phone.identity, phone.instance);
  const FlowId flow_id = generate_flow_id(*view.key_ring, endpoint, now, random_, phone.identity);
  const FlowRecord record{
      .flow_id = flow_id,
      .secret = export_secret(flow_id),
      .identity = phone.identity,
      .instance = phone.instance,
      .service = options_.service,
      .created_at = now,
      .expires_at = std::min(now + options_.flow_lifetime, phone.certificate_expires_at),
      .certificate_expires_at = phone.has_token ? ClusterTime() : phone.certificate_expires_at,
      .certificate_tag =
          phone.has_token ? kTokenTag : make_certificate_tag(phone.certificate_serial),
      // A proxy of release 0.4.0 reads no certificate field from a record that has this one.
      .issuer_tag = view.revocations->crl_ids && !phone.chain_ids.empty()
                        ? static_cast<std::uint32_t>(phone.chain_ids.front())
                        : 0};

  FlowGrant grant{.flow_id = flow_id,
                  .issued_at = now,
                  .expires_at = record.expires_at,
                  .keepalive = options_.keepalive,
                  .renewal_key = derive_renewal_key(*view.key_ring, flow_id),
                  .routes = view.route_planner->make_route_list(
                      view.route_planner->plan_routes(endpoint), phone.ip.is_ipv4())};
  if (phone.has_token) grant.identity = phone.identity;
  if (phone.home) {
    grant.extension = {make_address_token(*view.key_ring, flow_id, phone.ip),
                       list_homes(*view.cell_map, get_home_key(endpoint), phone.ip, random_),
                       describe_partner(*view.cell_map, phone.ip, random_)};
  }
  // The membership has this proxy's previous epoch until etcd reports the new one.
  for (RouteEntry& route : grant.routes.entries) {
    if (route.proxy_id == options_.proxy_id) route.epoch = view.epoch;
  }
  return IssuedFlow{seal_record(*view.key_ring, record, random_), std::move(grant)};
}

}  // namespace sigedge::proxy
