#include "proxy/handshake/admission.h"

#include <cmath>

#include "proxy/handshake/source_key.h"

namespace sigedge::proxy {
namespace {

// Bounds what replaying a renewal proof gains.
constexpr RateLimit kRenewalsPerFlow{.rate_per_s = 1, .burst = 2};
// A phone that cannot renew loses service, so a renewal may wait longer than a new flow.
constexpr Duration kMaxRenewalQueueDelay = 1s;
// The capacity that hints assume while the data path is overloaded, when even refusals take CPU
// time from established flows.
constexpr Duration kOverloadedHandshakeInterval = 40ms;
// A burst of refusals, such as those of the listen queue after a pause, is no lasting overload.
constexpr int kRetryDelayGrowthRate = 3;

}  // namespace

AdmissionController::AdmissionController(const AdmissionOptions& options, RandomSource& random)
    : options_(options),
      source_limiter_(options.source_limit, random),
      renewed_flow_limiter_(kRenewalsPerFlow, random),
      renewal_limiter_(options.renewal_limit, options.renewal_burst_per_source) {}

AdmissionDecision AdmissionController::decide_admission(
    MonotonicTime now, const ProxyLoad& load, const IpAddress& source,
    const std::optional<FlowId>& renewed_flow_id) {
  if (load.is_draining) return Refusal{RefusalReason::kDraining, kMinRetryDelay};
  if (!load.has_store_quorum) return make_refusal(now, load, RefusalReason::kStore);

  // A renewal is exempt from the source limit, which a flood from behind its NAT could exhaust.
  if (renewed_flow_id && load.renewal_queue_delay <= kMaxRenewalQueueDelay &&
      renewed_flow_limiter_.try_acquire(now, renewed_flow_id->bytes) &&
      renewal_limiter_.try_acquire(now, hash_source(source))) {
    return HandshakePriority::kRenewal;
  }

  if ((load.is_worker_overloaded || load.is_link_full) && !options_.ignores_worker_overload) {
    return make_refusal(now, load, RefusalReason::kDataPathLoad);
  }
  if (load.new_flow_queue_delay > options_.max_queue_delay) {
    return make_refusal(now, load, RefusalReason::kQueueDelay);
  }
  if (!source_limiter_.try_acquire(now, get_source_key(source))) {
    return make_refusal(now, load, RefusalReason::kSourceLimit);
  }
  return HandshakePriority::kNewFlow;
}

// The hint grows by kMinRetryDelay for each multiple of the handshake capacity that is being
// refused. Retries therefore slow down as more phones wait, but always keep the threads busy.
Refusal AdmissionController::make_refusal(MonotonicTime now, const ProxyLoad& load,
                                          RefusalReason reason) {
  using Seconds = std::chrono::duration<double>;
  refusals_per_s_ = refusals_per_s_ * std::exp(-Seconds(now - last_refused_at_).count()) + 1;
  last_refused_at_ = now;
  const bool is_data_path = reason == RefusalReason::kDataPathLoad;
  const auto share_interval = [&](Duration interval) {
    return std::chrono::ceil<Duration>(interval * load.saturated_fraction);
  };
  const Duration handshake_interval = is_data_path && load.is_worker_overloaded
                                          ? share_interval(kOverloadedHandshakeInterval)
                                          : load.handshake_interval;
  const double excess_ratio = refusals_per_s_ * Seconds(handshake_interval).count();
  if (excess_ratio <= 1) excess_started_at_ = now;
  const auto delay = std::chrono::duration_cast<Duration>(kMinRetryDelay * (1 + excess_ratio));
  const Duration max_delay =
      2 * kMinRetryDelay + kRetryDelayGrowthRate * (now - excess_started_at_);
  // A refusal takes a third of the packets of a new flow, so on a full link each phone is given a
  // time of its own, and they return no faster than the link can admit them.
  latest_retry_at_ = std::min(std::max(latest_retry_at_, now) + share_interval(load.link_interval),
                              now + kMaxLinkRetryDelay);
  return {reason, std::max(std::min({delay, max_delay, kMaxRetryDelay}), latest_retry_at_ - now)};
}

}  // namespace sigedge::proxy
