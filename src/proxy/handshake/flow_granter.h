#pragma once

#include <functional>
#include <optional>
#include <variant>

#include "messaging/expiring_map.h"
#include "proxy/handshake/admission.h"
#include "proxy/handshake/flow_issuer.h"

namespace sigedge::proxy {

// What a FlowGranter needs from the stores.
struct StoreCallbacks {
  // Returns nothing until a store has supplied the cluster time.
  std::function<std::optional<ClusterTime>()> get_cluster_time;
  // Returns whether a write is likely to reach a quorum.
  std::function<bool()> has_store_quorum;
  // Must lead to one call of `on_complete` on the caller's thread. `is_durable` means that 2 of 3
  // replicas have synced the record.
  std::function<void(SealedRecord record, std::function<void(bool is_durable)> on_complete)>
      write_record;
};

using GrantResult = std::variant<FlowGrant, Refusal, FlowDenial>;

// The decisions of a handshake: whether to admit it, and when its flow is established (P1). It
// performs no I/O and reads no clock. Not thread-safe.
class FlowGranter {
 public:
  // `random` must outlive the FlowGranter, which must outlive its writes.
  FlowGranter(const AdmissionOptions& admission, const IssuerOptions& issuer, StoreCallbacks store,
              RandomSource& random);

  // Call before the first handshake.
  void set_view(IssuerView view) { view_ = std::move(view); }
  // Refuses all later admissions. Handshakes in progress complete.
  void start_drain() { is_draining_ = true; }

  // Precedes decide_admission(). Returns no homes unless the phone belongs to another cell, or has
  // yet to choose its region.
  HomeList decide_redirect(const IpAddress& source, const Preamble& preamble);
  // Ignores `load.has_store_quorum`, `load.is_draining` and `load.saturated_fraction`.
  AdmissionDecision decide_admission(MonotonicTime now, ProxyLoad load, const IpAddress& source,
                                     const Preamble& preamble);
  // For the TLS handshake of a datagram stream, which needs no store and continues in a drain.
  AdmissionDecision decide_stream_admission(MonotonicTime now, const ProxyLoad& load,
                                            const IpAddress& source, const FlowId& flow_id) {
    return admission_.decide_admission(now, load, source, flow_id);
  }
  // Requires an admission. Invokes `on_result` once, possibly before it returns.
  void establish_flow(MonotonicTime now, const AuthenticatedPhone& phone,
                      const FlowIssuer::SecretExporter& export_secret,
                      std::function<void(const GrantResult&)> on_result);

  [[nodiscard]] bool is_valid_flow_id(const FlowId& flow_id) const;

 private:
  // Returns nothing unless `preamble` has a valid renewal proof.
  [[nodiscard]] std::optional<CellId> find_flow_cell(const Preamble& preamble) const;
  bool try_refuse_once(MonotonicTime now, const FlowId& flow_id);

  StoreCallbacks store_;
  RandomSource& random_;
  ExpiringMap<FlowId, bool> misplaced_flows_{10min};
  IssuerView view_;
  bool is_draining_ = false;
  AdmissionController admission_;
  FlowIssuer issuer_;
};

}  // namespace sigedge::proxy
