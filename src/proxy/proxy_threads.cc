#include "proxy/proxy_threads.h"

#include "net/clock.h"
#include "proxy/worker/flow_search.h"

namespace sigedge::proxy {

ProxyThreads::ProxyThreads(const ProxyConfig& config, service::Node& node, ProcessEpoch& epoch,
                           ProxySockets sockets,
                           const std::shared_ptr<const net::TlsContext>& phone_tls_context,
                           const ClusterView& view)
    : epoch_(epoch), capacity_(config.worker, node.get_metrics()), diagnostics_(node) {
  // Creating a thread can throw, which must not destroy the runtime of a running one.
  for (std::size_t index = 0; index < config.worker.worker_count; ++index) {
    workers_.emplace_back(fmt::format("worker-{}", index));
  }
  trunk_hubs_.emplace(1, workers_.size(), workers_.front().thread.get_loop(), node.get_metrics());
  start_store_hub(node);
  trunk_connector_.emplace(trunk_hubs_->get_hub(0), node.get_tls_context());
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    WorkerThread& worker = workers_[index];
    WorkerContext context{config,      node,         epoch,
                          capacity_,   *trunk_hubs_, *trunk_connector_,
                          *store_hub_, diagnostics_, hint_thread_.get_loop()};
    if (index == 0) {
      context.on_route_planner = std::bind_front(&ProxyThreads::set_route_planner, this);
    }
    worker.thread.enable_monitoring();
    worker.thread.run_and_wait([&] {
      node.add_worker_thread();
      worker.runtime.emplace(worker.thread.get_loop(), index,
                             std::move(sockets.worker_sockets[index]), context);
    });
    diagnostics_.add_flow_source(make_flow_source(
        worker.thread.get_loop(), [&worker] { return worker.runtime->find_flow_table(); }));
  }
  handshake_thread_.enable_monitoring();
  handshake_thread_.run_and_wait([&] {
    net::EventLoop& loop = handshake_thread_.get_loop();
    handshake_store_.emplace(loop, *store_hub_);
    handshake_service_.emplace(loop, std::move(sockets.listener), config.handshake,
                               phone_tls_context, make_issuer_view(view),
                               make_handshake_callbacks(), node.get_metrics());
    if (sockets.tls_listener) handshake_service_->add_listener(std::move(sockets.tls_listener));
  });
  std::vector<net::LoopThread*> threads;
  for (WorkerThread& worker : workers_) threads.push_back(&worker.thread);
  threads.push_back(&store_thread_);
  trunk_hubs_->share_threads(std::move(threads));
  set_view(view);
}

ProxyThreads::~ProxyThreads() {
  handshake_thread_.stop();
  trunk_hubs_->stop_threads();
  for (WorkerThread& worker : workers_) worker.thread.stop();
  store_thread_.stop();
}

void ProxyThreads::start_store_hub(service::Node& node) {
  service::Gauge& unreachable_stores = node.get_metrics().add_gauge(
      "sigedge_unreachable_stores", "Stores of the partition map that do not answer this proxy.");
  service::Gauge& unwritable_partitions = node.get_metrics().add_gauge(
      "sigedge_unwritable_partitions", "Partitions for which this proxy has no write quorum.");
  store_thread_.enable_monitoring();
  store_thread_.run_and_wait([&] {
    store_hub_.emplace(store_thread_.get_loop(), node.get_tls_context());
    store_metrics_timer_.emplace(store_thread_.get_loop(), [&] {
      const store::StoreAccess access = store_hub_->get_store_access();
      unreachable_stores.set_value(access.unreachable_store_count);
      unwritable_partitions.set_value(access.unwritable_partition_count);
    });
    store_metrics_timer_->start_periodic(Worker::kTickInterval);
  });
}

void ProxyThreads::set_view(const ClusterView& view) {
  store_hub_->set_map(view.partition_map, view.store_list);
  for (WorkerThread& worker : workers_) {
    worker.thread.get_loop().post([&worker, view] { worker.runtime->set_view(view); });
  }
  handshake_thread_.get_loop().post([this, issuer_view = make_issuer_view(view)] {
    issuer_view_ = issuer_view;
    apply_issuer_view();
  });
}

void ProxyThreads::start_drain() {
  handshake_thread_.get_loop().post([this] { handshake_service_->start_drain(); });
  for (WorkerThread& worker : workers_) {
    worker.thread.get_loop().post([&worker] { worker.runtime->start_drain(); });
  }
}

ThreadStatus ProxyThreads::get_status() const {
  auto state = WorkerState::kDrained;
  for (const WorkerThread& worker : workers_) state = std::min(state, worker.runtime->get_state());
  return {state, epoch_.get_epoch(), store_hub_->has_write_quorum()};
}

// Runs on the first worker, whose trunks tell it which proxies a grant should omit.
void ProxyThreads::set_route_planner(std::shared_ptr<const RoutePlanner> planner) {
  handshake_thread_.get_loop().post([this, planner = std::move(planner)] {
    worker_route_planner_ = planner;
    if (issuer_view_.key_ring) apply_issuer_view();
  });
}

// Runs on the handshake thread.
void ProxyThreads::apply_issuer_view() {
  if (worker_route_planner_) issuer_view_.route_planner = worker_route_planner_;
  handshake_service_->set_view(issuer_view_);
}

HandshakeCallbacks ProxyThreads::make_handshake_callbacks() {
  HandshakeCallbacks callbacks;
  callbacks.get_cluster_time = [this]() -> std::optional<ClusterTime> {
    const ClusterClock& clock = handshake_store_->get_clock();
    if (!clock.is_set()) return std::nullopt;
    return clock.get_time(net::read_monotonic_time());
  };
  callbacks.has_store_quorum = [this] { return store_hub_->has_write_quorum(); };
  callbacks.write_record = [this](SealedRecord record, std::function<void(bool)> on_complete) {
    handshake_store_->write_record(std::move(record),
                                   [on_complete = std::move(on_complete)](const Result<>& result) {
                                     on_complete(static_cast<bool>(result));
                                   });
  };
  callbacks.is_worker_overloaded = [this] {
    return std::ranges::any_of(workers_, [](const WorkerThread& worker) {
      return worker.runtime->get_shed_level() >= ShedLevel::kHandshakes;
    });
  };
  callbacks.is_link_full = [this] { return !capacity_.admit_handshake(); };
  callbacks.get_link_interval = [this] { return capacity_.get_handshake_interval(); };
  callbacks.adopt_datagram_stream = [this](AcceptedStream stream, const FlowId& flow_id) {
    WorkerThread& worker = workers_[select_worker(get_shard(flow_id), workers_.size())];
    // Phones take dropped keepalives for blocked UDP, and a stream costs more than datagrams.
    if (worker.runtime->get_shed_level() >= ShedLevel::kKeepalives) return;
    // A task must be copyable.
    worker.thread.get_loop().post(
        [&worker, stream = std::make_shared<AcceptedStream>(std::move(stream))] {
          worker.runtime->adopt_stream(std::move(*stream));
        });
  };
  callbacks.record_rejection =
      std::bind_front(&control::PhoneDiagnostics::record_event, &diagnostics_);
  return callbacks;
}

IssuerView ProxyThreads::make_issuer_view(const ClusterView& view) const {
  return {view.worker.key_ring, view.worker.route_planner, view.worker.revocations,
          epoch_.get_epoch(), view.cell_map};
}

}  // namespace sigedge::proxy
