#include "proxy/handshake/flow_granter.h"

#include "protocol/flow_id.h"
#include "protocol/wire/renewal_proof.h"
#include "proxy/handshake/home_policy.h"

namespace sigedge::proxy {

FlowGranter::FlowGranter(const AdmissionOptions& admission, const IssuerOptions& issuer,
                         StoreCallbacks store, RandomSource& random)
    : store_(std::move(store)),
      random_(random),
      admission_(admission, random),
      issuer_(issuer, random) {}

HomeList FlowGranter::decide_redirect(const IpAddress& source, const Preamble& preamble) {
  if (!preamble.home || view_.cell_map->get_cells().size() == 1) return {};
  return select_redirect(*view_.cell_map, *preamble.home, find_flow_cell(preamble), source,
                         random_);
}

AdmissionDecision FlowGranter::decide_admission(MonotonicTime now, ProxyLoad load,
                                                const IpAddress& source, const Preamble& preamble) {
  const std::optional<ClusterTime> cluster_time = store_.get_cluster_time();
  load.has_store_quorum = cluster_time && store_.has_store_quorum();
  load.is_draining = is_draining_;
  if (cluster_time) load.saturated_fraction = view_.route_planner->get_saturated_fraction();
  const std::optional<CellId> flow_cell = find_flow_cell(preamble);
  if (preamble.purpose == ConnectionPurpose::kRenewal && !preamble.home &&
      is_renewal_misplaced(*view_.cell_map, flow_cell) && try_refuse_once(now, preamble.flow_id)) {
    return Refusal{RefusalReason::kOtherCell, AdmissionController::kMinRetryDelay};
  }
  AdmissionDecision decision = admission_.decide_admission(
      now, load, source, flow_cell ? std::optional(preamble.flow_id) : std::nullopt);
  // A full link can hide the stores too.
  if (auto* refusal = std::get_if<Refusal>(&decision)) {
    refusal->is_unavailable = refusal->reason == RefusalReason::kStore && preamble.home &&
                              view_.cell_map->get_cells().size() > 1 && load.link_interval == 0s;
  }
  return decision;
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

std::optional<CellId> FlowGranter::find_flow_cell(const Preamble& preamble) const {
  const std::optional<ClusterTime> now = store_.get_cluster_time();
  const auto key_id = now ? verify_renewal_preamble(*view_.key_ring, preamble, *now) : std::nullopt;
  return key_id ? std::optional(get_key_cell(*key_id)) : std::nullopt;
}

// A phone that returns has found no other cell, or has a flow under a removed key.
bool FlowGranter::try_refuse_once(MonotonicTime now, const FlowId& flow_id) {
  constexpr std::size_t kMaxMisplacedFlowCount = 200'000;
  misplaced_flows_.remove_expired(now);
  if (misplaced_flows_.get_size() >= kMaxMisplacedFlowCount ||
      misplaced_flows_.find_value(flow_id) != nullptr) {
    return false;
  }
  misplaced_flows_.set_value(flow_id, true);
  return true;
}

bool FlowGranter::is_valid_flow_id(const FlowId& flow_id) const {
  const std::optional<ClusterTime> cluster_time = store_.get_cluster_time();
  return cluster_time && verify_flow_id(*view_.key_ring, flow_id, *cluster_time);
}

}  // namespace sigedge::proxy
