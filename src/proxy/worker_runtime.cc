#include "proxy/worker_runtime.h"

#include <unistd.h>

#include <algorithm>

#include "net/clock.h"

namespace sigedge::proxy {
namespace {

WorkerOptions make_worker_options(WorkerOptions options, std::size_t worker_index) {
  options.worker_index = worker_index;
  return options;
}

// The streams of all workers leave half of the descriptors to handshakes, trunks and stores.
std::size_t compute_max_stream_count(const ProxyConfig& config) {
  return std::min(config.max_stream_count, sysconf(_SC_OPEN_MAX) / 2 / config.worker.worker_count);
}

}  // namespace

WorkerRuntime::WorkerRuntime(net::EventLoop& loop, const ProxyConfig& config,
                             std::size_t worker_index, net::UdpSocket socket, service::Node& node,
                             ProcessEpoch& epoch)
    : epoch_(epoch),
      metrics_(node.get_metrics()),
      store_(loop, node.get_tls_context()),
      lifecycle_(make_worker_options(config.worker, worker_index), store_.get_clock(),
                 get_system_random(), *this),
      socket_(loop, std::move(socket), make_batch_observer(), make_datagram_handler()),
      streams_(loop, compute_max_stream_count(config), config.worker.idle_timeout,
               make_datagram_handler()),
      trunks_(loop, node.get_tls_context(), make_trunk_callbacks()),
      tick_timer_(loop, [this] { handle_tick(); }) {
  loop.set_batch_interval(config.batch_interval);
  tick_timer_.start_periodic(Worker::kTickInterval);
}

void WorkerRuntime::set_view(const ClusterView& view) {
  store_.set_map(view.partition_map);
  lifecycle_.set_view(view.worker);
  trunk_addresses_ = view.trunk_addresses;
  if (lifecycle_.get_worker() != nullptr) trunks_.set_addresses(trunk_addresses_);
}

void WorkerRuntime::adopt_stream(net::FileDescriptor socket, const SocketAddress& peer) {
  streams_.adopt_stream(std::move(socket), peer);
}

void WorkerRuntime::start_drain() { lifecycle_.start_drain(net::read_monotonic_time()); }

void WorkerRuntime::send_datagram(const PhonePath& path, ByteView datagram) {
  if (path.transport == Transport::kUdp) {
    socket_.send_datagram(path, datagram);
  } else {
    streams_.send_datagram(path.address, datagram);
  }
}

void WorkerRuntime::confirm_stream(const SocketAddress& peer, std::string_view identity) {
  streams_.confirm_stream(peer, hash_identity(identity));
}

void WorkerRuntime::read_record(const FlowId& flow_id) {
  store_.read_record(flow_id, [this, flow_id](const store::ReadResult& result) {
    const MonotonicTime now = net::read_monotonic_time();
    if (result) return get_worker().handle_record(now, *result);
    const bool is_absent = result.error() == store::ReadError::kAbsent;
    get_worker().handle_read_failure(now, flow_id,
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
    if (lifecycle_.get_worker() == nullptr) return;
    get_worker().set_datagram_backlog(is_full);
    get_worker().prefetch_for_datagrams(datagrams);
  };
}

DatagramHandler WorkerRuntime::make_datagram_handler() {
  return [this](MonotonicTime now, const PhonePath& source, ByteView datagram) {
    if (Worker* worker = lifecycle_.get_worker()) worker->handle_datagram(now, source, datagram);
  };
}

TrunkCallbacks WorkerRuntime::make_trunk_callbacks() {
  TrunkCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id) {
    get_worker().handle_trunk_open(net::read_monotonic_time(), trunk_id);
  };
  callbacks.on_batch = [this](std::span<const ByteView> messages) {
    get_worker().prefetch_for_trunk_messages(messages);
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    get_worker().handle_trunk_message(net::read_monotonic_time(), trunk_id, message);
  };
  callbacks.on_close = [this](TrunkId trunk_id) {
    get_worker().handle_trunk_close(net::read_monotonic_time(), trunk_id);
  };
  return callbacks;
}

void WorkerRuntime::handle_tick() {
  const bool was_started = lifecycle_.get_worker() != nullptr;
  lifecycle_.handle_tick(net::read_monotonic_time(), epoch_.get_epoch());
  if (lifecycle_.get_worker() != nullptr) {
    if (!was_started) trunks_.set_addresses(trunk_addresses_);
    trunks_.remove_unlisted_connections();
    publish_statistics();
  }
  state_ = lifecycle_.get_state();
}

void WorkerRuntime::publish_statistics() {
  utilization_ = load_meter_.sample_load(net::read_monotonic_time());
  metrics_.publish_statistics(
      get_worker().get_statistics(),
      {.receive_drop_count = socket_.read_receive_drop_count(),
       .send_drop_count = socket_.get_send_drop_count() + streams_.get_send_drop_count(),
       .stream_count = streams_.get_stream_count(),
       .cpu_time = load_meter_.get_cpu_time()});
}

}  // namespace sigedge::proxy
