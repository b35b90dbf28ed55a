#include "load/handshakes/handshake_queue.h"

#include <unistd.h>

#include "load/phones/route_frames.h"

namespace sigedge::load {
namespace {

constexpr std::size_t kMaxRunningHandshakeCount = 32'768;

}  // namespace

HandshakeQueue::HandshakeQueue(LaneState& state, HandshakePool& pool)
    : state_(state),
      pool_(pool),
      max_running_count_(
          std::min<std::size_t>(sysconf(_SC_OPEN_MAX) / 2, kMaxRunningHandshakeCount) /
          state.scenario.generator.phone_thread_count) {}

void HandshakeQueue::submit_job(HandshakeJob job) {
  waiting_jobs_.push_back(std::move(job));
  start_waiting_jobs();
}

void HandshakeQueue::start_waiting_jobs() {
  while (!waiting_jobs_.empty() && running_count_ < max_running_count_ &&
         try_start_job(waiting_jobs_.front())) {
    waiting_jobs_.pop_front();
  }
}

bool HandshakeQueue::try_start_job(HandshakeJob& job) {
  if (!state_.context.descriptors->try_acquire()) return false;
  if (!job.access.source_ip) {
    job.access.source_ip =
        state_.context.shard.phone_addresses.get_address(state_.random.generate_u64());
  }
  job.access.on_wait_change = [this](bool is_waiting) { active_count_ += is_waiting ? 1 : -1; };
  job.options.tls_context = state_.context.phone_credentials.tls_context;
  job.options.service_name = state_.context.service_name;
  ++running_count_;
  job.on_result = [this, started_at = net::read_monotonic_time(),
                   stops_at_verdict = job.options.stops_at_verdict,
                   on_result = std::move(job.on_result)](const client::HandshakeResult& result) {
    state_.loop.post([=, this] {
      if (result ||
          (result.error().homes.empty() && !(stops_at_verdict && result.error().was_admitted)))
        record_result(started_at, result);
      --running_count_;
      state_.context.descriptors->release();
      start_waiting_jobs();
      if (on_result) on_result(result);
    });
  };
  pool_.start_handshake(std::move(job));
  return true;
}

void HandshakeQueue::record_result(MonotonicTime started_at,
                                   const client::HandshakeResult& result) {
  const MonotonicTime now = net::read_monotonic_time();
  if (result) {
    const FlowGrant& grant = result->grant;
    const NodeId proxy{Role::kProxy, list_proxies(state_.context, grant.routes).indexes.front()};
    state_.flows.record_grant(grant.flow_id, started_at, now, grant.expires_at - grant.issued_at,
                              state_.scenario.topology.get_cell_index(proxy));
  } else if (result.error().retry_after) {
    state_.flows.record_refusal(now, *result.error().retry_after, result.error().was_admitted);
  } else {
    state_.flows.record_failure(started_at, now, result.error().message);
  }
}

}  // namespace sigedge::load
