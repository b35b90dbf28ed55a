#include "proxy/flow_granter.h"

#include "protocol/flow_id.h"
#include "protocol/renewal_proof.h"

namespace sigedge::proxy {

FlowGranter::FlowGranter(const AdmissionOptions& admission, const IssuerOptions& issuer,
                         StoreCallbacks store, RandomSource& random)
    : store_(std::move(store)), admission_(admission, random), issuer_(issuer, random) {}

AdmissionDecision FlowGranter::decide_admission(MonotonicTime now, ProxyLoad load,
                                                const IpAddress& source, const Preamble& preamble) {
  const std::optional<ClusterTime> cluster_time = store_.get_cluster_time();
  load.has_store_quorum = cluster_time && store_.has_store_quorum();
  load.is_draining = is_draining_;
  if (cluster_time) load.saturated_fraction = view_.route_planner->get_saturated_fraction();
  const bool is_renewal = preamble.purpose == ConnectionPurpose::kRenewal && cluster_time &&
                          verify_renewal_preamble(*view_.key_ring, preamble, *cluster_time);
  return admission_.decide_admission(now, load, source,
                                     is_renewal ? std::optional(preamble.flow_id) : std::nullopt);
}

void FlowGranter::establish_flow(MonotonicTime now, const AuthenticatedPhone& phone,
                                 const FlowIssuer::SecretExporter& export_secret,
                                 std::function<void(const GrantResult&)> on_result) {
  IssueResult result =
      issuer_.issue_flow(now, *store_.get_cluster_time(), view_, phone, export_secret);
  if (const auto* denial = std::get_if<FlowDenial>(&result)) return on_result(*denial);
  if (const auto* retry = std::get_if<FlowRetry>(&result)) {
    return on_result(Refusal{RefusalReason::kIdentityLimit, retry->retry_after});
  }

  auto& flow = std::get<IssuedFlow>(result);
  auto on_complete = [this, grant = std::move(flow.grant),
                      on_result = std::move(on_result)](bool is_durable) mutable {
    if (!is_durable) return on_result(kStoreRefusal);
    grant.issued_at = *store_.get_cluster_time();
    on_result(std::move(grant));
  };
  store_.write_record(std::move(flow.record), std::move(on_complete));
}

bool FlowGranter::is_valid_flow_id(const FlowId& flow_id) const {
  const std::optional<ClusterTime> cluster_time = store_.get_cluster_time();
  return cluster_time && verify_flow_id(*view_.key_ring, flow_id, *cluster_time);
}

}  // namespace sigedge::proxy
