#pragma once

#include <variant>

#include "base/fair_pool.h"
#include "base/socket_address.h"
#include "protocol/identifiers.h"
#include "proxy/handshake/keyed_rate_limiter.h"

namespace sigedge::proxy {

struct AdmissionOptions {
  // A new flow that would wait longer for a handshake thread is refused.
  Duration max_queue_delay = 200ms;
  // Admits new flows while a worker is overloaded, which only a benchmark of its capacity needs.
  bool ignores_worker_overload = false;
  // Per IPv4 address or IPv6 /64. The burst admits every phone behind one carrier NAT address.
  RateLimit source_limit{.rate_per_s = 200, .burst = 4000};
  // Renewals in excess of this rate have no priority over new flows.
  RateLimit renewal_limit{.rate_per_s = 200, .burst = 200};
  // The part of that burst that one source may use.
  std::size_t renewal_burst_per_source = 100;
};

// The state of the proxy when a handshake arrives.
struct ProxyLoad {
  // The expected waits for a handshake thread. Renewals are served before new flows.
  Duration new_flow_queue_delay{};
  Duration renewal_queue_delay{};
  // The reciprocal of the handshake capacity.
  Duration handshake_interval{};
  // The time between handshakes for which the proxy's measured packet capacity has room, or 0 if
  // that is unknown.
  Duration link_interval{};
  // Of the cell's proxies. A refused phone tries another next, so the others' capacity counts too.
  double saturated_fraction = 1;
  bool is_link_full = false;
  bool is_worker_overloaded = false;  // Some worker has ShedLevel::kHandshakes or higher.
  bool has_store_quorum = true;
  bool is_draining = false;
};

enum class RefusalReason : std::uint8_t {
  kDraining,
  kStore,
  kDataPathLoad,
  kQueueDelay,
  kSourceLimit,
  kIdentityLimit,  // Known only after the TLS handshake; see FlowIssuer.
  kFileDescriptors,
  kOtherCell,  // See is_renewal_misplaced().
};

// The values of the `reason` metric label, indexed by RefusalReason.
inline constexpr auto kRefusalReasonNames = std::to_array<std::string_view>(
    {"draining", "store", "data_path_load", "queue_delay", "source_limit", "identity_limit",
     "file_descriptors", "other_cell"});

struct Refusal {
  RefusalReason reason{};
  Duration retry_after{};
  bool is_unavailable = false;  // See Verdict.
};

// The order in which handshake threads take work.
enum class HandshakePriority : std::uint8_t {
  kInProgress,  // Finishing a handshake comes first, so that no work already done is wasted.
  kRenewal,
  kNewFlow,
};

using AdmissionDecision = std::variant<HandshakePriority, Refusal>;

// Decides, before any public-key work, whether a handshake may proceed (P6). It performs no I/O
// and reads no clock. Not thread-safe.
class AdmissionController {
 public:
  static constexpr Duration kMinRetryDelay = 500ms;
  static constexpr Duration kMaxRetryDelay = 30s;
  static constexpr Duration kMaxLinkRetryDelay = 60s;  // The longest hint that a phone obeys.

  AdmissionController(const AdmissionOptions& options, RandomSource& random);

  // `renewed_flow_id` is the flow of a verified renewal proof, if the preamble has one.
  AdmissionDecision decide_admission(MonotonicTime now, const ProxyLoad& load,
                                     const IpAddress& source,
                                     const std::optional<FlowId>& renewed_flow_id);

 private:
  Refusal make_refusal(MonotonicTime now, const ProxyLoad& load, RefusalReason reason);

  AdmissionOptions options_;
  KeyedRateLimiter source_limiter_;
  KeyedRateLimiter renewed_flow_limiter_;
  FairRateLimiter renewal_limiter_;
  double refusals_per_s_ = 0;  // An exponential moving average, as of `last_refused_at_`.
  MonotonicTime last_refused_at_;
  MonotonicTime excess_started_at_;  // Since then, refusals have exceeded the handshake capacity.
  MonotonicTime latest_retry_at_;    // Of the phones that have been refused.
};

// For an admitted handshake whose record did not reach a quorum.
inline constexpr Refusal kStoreRefusal{RefusalReason::kStore, AdmissionController::kMinRetryDelay};

}  // namespace sigedge::proxy
