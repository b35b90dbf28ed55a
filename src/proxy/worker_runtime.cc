#include "proxy/worker_runtime.h"

#include "net/clock.h"

namespace sigedge::proxy {

WorkerRuntime::WorkerRuntime(net::EventLoop& loop, const ProxyConfig& config,
                             std::size_t worker_index, net::UdpSocket socket, service::Node& node,
                             ProcessEpoch& epoch)
    : options_(config.worker),
      epoch_(epoch),
      metrics_(node.get_metrics()),
      store_(loop, node.get_tls_context()),
      socket_(loop, std::move(socket), make_batch_observer(), make_datagram_handler()),
      streams_(loop, config.max_stream_count, options_.idle_timeout, make_datagram_handler()),
      trunks_(loop, node.get_tls_context(), make_trunk_callbacks()),
      tick_timer_(loop, [this] { handle_tick(); }) {
  options_.worker_index = worker_index;
  loop.set_batch_interval(config.batch_interval);
  tick_timer_.start_periodic(Worker::kTickInterval);
}

void WorkerRuntime::set_view(const ClusterView& view) {
  view_ = view;
  store_.set_map(view.partition_map);
  if (!worker_) return;
  worker_->set_view(view.worker);
  trunks_.set_addresses(view.trunk_addresses);
}

void WorkerRuntime::adopt_stream(net::FileDescriptor socket, const SocketAddress& peer) {
  streams_.adopt_stream(std::move(socket), peer);
}

void WorkerRuntime::start_drain() {
  if (worker_) return worker_->start_drain(net::read_monotonic_time());
  tick_timer_.cancel();
  state_ = State::kDrained;
}

void WorkerRuntime::send_datagram(const PhonePath& path, ByteView datagram) {
  if (path.transport == Transport::kUdp) {
    socket_.send_datagram(path, datagram);
  } else {
    streams_.send_datagram(path.address, datagram);
  }
}

void WorkerRuntime::read_record(const FlowId& flow_id) {
  store_.read_record(flow_id, [this, flow_id](const store::ReadResult& result) {
    const MonotonicTime now = net::read_monotonic_time();
    if (result) return worker_->handle_record(now, *result);
    const bool is_absent = result.error() == store::ReadError::kAbsent;
    worker_->handle_read_failure(now, flow_id,
                                 is_absent ? ReadFailure::kAbsent : ReadFailure::kUnavailable);
  });
}

Epoch WorkerRuntime::acquire_epoch() { return epoch_.replace_epoch(); }

bool WorkerRuntime::send_trunk_message(TrunkId trunk_id, ByteView message) {
  return trunks_.send_message(trunk_id, message);
}

void WorkerRuntime::close_trunk(TrunkId trunk_id) { trunks_.close_trunk(trunk_id); }

BatchObserver WorkerRuntime::make_batch_observer() {
  return [this](std::span<const ByteView> datagrams, bool is_full) {
    if (!worker_) return;
    worker_->set_datagram_backlog(is_full);
    worker_->prefetch_for_datagrams(datagrams);
  };
}

DatagramHandler WorkerRuntime::make_datagram_handler() {
  return [this](MonotonicTime now, const PhonePath& source, ByteView datagram) {
    if (worker_) worker_->handle_datagram(now, source, datagram);
  };
}

TrunkCallbacks WorkerRuntime::make_trunk_callbacks() {
  TrunkCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id) {
    worker_->handle_trunk_open(net::read_monotonic_time(), trunk_id);
  };
  callbacks.on_batch = [this](std::span<const ByteView> messages) {
    worker_->prefetch_for_trunk_messages(messages);
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    worker_->handle_trunk_message(net::read_monotonic_time(), trunk_id, message);
  };
  callbacks.on_close = [this](TrunkId trunk_id) {
    worker_->handle_trunk_close(net::read_monotonic_time(), trunk_id);
  };
  return callbacks;
}

void WorkerRuntime::handle_tick() {
  if (!store_.get_clock().is_set()) return;
  const MonotonicTime now = net::read_monotonic_time();
  const Epoch process_epoch = epoch_.get_epoch();
  if (!worker_) {
    worker_.emplace(now, options_, process_epoch, view_.worker, store_.get_clock(),
                    get_system_random(), static_cast<WorkerOutput&>(*this));
    trunks_.set_addresses(view_.trunk_addresses);
  }
  if (process_epoch != worker_->get_epoch()) worker_->adopt_epoch(process_epoch);
  worker_->handle_tick(now);
  trunks_.remove_unlisted_connections();
  publish_state();
}

void WorkerRuntime::publish_state() {
  utilization_ = load_meter_.sample_load(net::read_monotonic_time());

  const WorkerStatistics statistics = worker_->get_statistics();
  if (worker_->is_drained()) {
    state_ = State::kDrained;
  } else {
    state_ = statistics.is_serving ? State::kServing : State::kWaitingForGateway;
  }
  metrics_.publish_statistics(statistics, {.receive_drop_count = socket_.read_receive_drop_count(),
                                           .send_drop_count = socket_.get_send_drop_count() +
                                                              streams_.get_send_drop_count(),
                                           .stream_count = streams_.get_stream_count(),
                                           .cpu_time = load_meter_.get_cpu_time()});
}

}  // namespace sigedge::proxy
