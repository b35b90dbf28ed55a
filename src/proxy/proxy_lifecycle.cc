#include "proxy/proxy_lifecycle.h"

#include <algorithm>
#include <utility>
#include "proxy/handshake/home_policy.h"

namespace sigedge::proxy {
namespace {

// How long a proxy that has all other inputs waits for a generation from a reachable etcd. Without
// one, the epoch is unique by its random bits alone (I1).
constexpr Duration kGenerationTimeout = 2s;
// How long after its first store reply a proxy without a registration or a write quorum stays
// unready. It can serve established flows without either (journal/0025-proxy-readiness.md).
constexpr Duration kStartupTimeout = 10s;

}  // namespace

void ProxyLifecycle::set_inputs(MonotonicTime now, ControlInputs inputs) {
  inputs_ = std::move(inputs);
  has_started_ ? publish_view() : try_start(now);
}

void ProxyLifecycle::handle_tick(MonotonicTime now) {
  if (!has_started_) return self_.is_draining ? environment_.finish_drain() : try_start(now);

  const ThreadStatus status = environment_.get_thread_status();
  if (status.worker_state == WorkerState::kDrained) return environment_.finish_drain();
  if (std::exchange(self_.epoch, status.epoch) != status.epoch) publish_view();
  // A proxy enters phones' routes only once it can load their flows.
  if (status.worker_state == WorkerState::kWaitingForStore) return;
  if (registered_self_ != self_) {
    registered_self_ = self_;
    environment_.register_member(self_);
  }
  update_startup_waits(now, status.has_write_quorum);
}

void ProxyLifecycle::start_drain() {
  self_.is_draining = true;
  if (!has_started_) return;
  publish_view();
  environment_.drain_threads();
}

Result<> ProxyLifecycle::check_readiness() const {
  if (inputs_.partition_map && !inputs_.revocations)
    return Error{"waiting for revocations from an up-to-date store"};
  if (!has_started_) return Error{"waiting for a generation and the partition map from etcd"};
  const WorkerState state = environment_.get_thread_status().worker_state;
  if (state == WorkerState::kWaitingForStore) return Error{"no store has answered"};
  if (state == WorkerState::kWaitingForGateway) return Error{"no trunk is live"};
  if (is_waiting_for_registration_) return Error{"not yet registered in etcd"};
  if (is_waiting_for_write_quorum_) return Error{"waiting for a write quorum of stores"};
  return {};
}

void ProxyLifecycle::try_start(MonotonicTime now) {
  if (self_.is_draining || !inputs_.key_ring || !inputs_.proxies || !inputs_.gateways ||
      !inputs_.revocations || !inputs_.partition_map) {
    return;
  }
  generation_deadline_ = std::min(generation_deadline_, now + kGenerationTimeout);
  if (!inputs_.generation && environment_.get_control_status().is_connected &&
      now < generation_deadline_) {
    return;
  }
  has_started_ = true;
  self_.epoch = environment_.create_epoch(inputs_.generation.value_or(0));
  publish_view();
}

void ProxyLifecycle::publish_view() {
  // This proxy knows its own state better than etcd does, and also while etcd is down.
  std::vector<ProxyMember> proxies = *inputs_.proxies;
  std::erase_if(proxies, [&](const ProxyMember& proxy) { return proxy.name == self_.name; });
  proxies.push_back(self_);

  ClusterView view{.partition_map = inputs_.partition_map, .store_list = inputs_.store_list};
  view.trunk_addresses = list_trunk_addresses(*inputs_.gateways);
  view.worker = {.key_ring = inputs_.key_ring,
                 .route_planner = std::make_shared<RoutePlanner>(proxies),
                 .revocations = inputs_.revocations,
                 .expected_trunk_count = count_gateway_workers(view.trunk_addresses),
                 .other_cells = std::make_shared<OtherCells>(*inputs_.cell_map),
                 .is_cell_draining = is_cell_draining(*inputs_.cell_map)};
  view.cell_map = inputs_.cell_map;
  environment_.publish_view(view);
}

void ProxyLifecycle::update_startup_waits(MonotonicTime now, bool has_write_quorum) {
  startup_deadline_ = std::min(startup_deadline_, now + kStartupTimeout);
  const bool can_wait = now < startup_deadline_;
  const ControlStatus control = environment_.get_control_status();
  is_waiting_for_registration_ &= can_wait && control.is_connected && !control.has_registered;
  is_waiting_for_write_quorum_ &= can_wait && !has_write_quorum;
}

}  // namespace sigedge::proxy
