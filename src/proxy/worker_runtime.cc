#include "proxy/worker_runtime.h"

#include <unistd.h>

#include <algorithm>

#include "net/clock.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

// Notices that are due within this time share a wake-up and a system call.
constexpr Duration kNoticeBatchInterval = 2ms;

WorkerOptions make_worker_options(WorkerOptions options, std::size_t worker_index) {
  options.worker_index = worker_index;
  return options;
}

// The streams of all workers leave half of the descriptors to handshakes, trunks and stores.
std::size_t compute_max_stream_count(const ProxyConfig& config) {
  return std::min(config.max_stream_count, sysconf(_SC_OPEN_MAX) / 2 / config.worker.worker_count);
}

}  // namespace

WorkerRuntime::WorkerRuntime(net::EventLoop& loop, std::size_t worker_index, WorkerSockets sockets,
                             const WorkerContext& context)
    : context_(context),
      metrics_(context.node.get_metrics()),
      store_(loop, context.node.get_tls_context()),
      lifecycle_(make_worker_options(context.config.worker, worker_index), store_.get_clock(),
                 get_system_random(), *this),
      socket_(loop, std::move(sockets), make_batch_observer(), make_datagram_handler()),
      streams_(loop, compute_max_stream_count(context.config), context.config.worker.idle_timeout,
               make_datagram_handler()),
      trunks_(loop, context.node.get_tls_context(), make_trunk_callbacks()),
      tick_timer_(loop, [this] { handle_tick(); }),
      notice_timer_(loop, [this] { send_notices(); }) {
  open_hint_file(worker_index);
  loop.set_batch_interval(context.config.batch_interval);
  tick_timer_.start_periodic(Worker::kTickInterval);
}

void WorkerRuntime::set_view(const ClusterView& view) {
  store_.set_map(view.partition_map);
  lifecycle_.set_view(view.worker);
  trunk_addresses_ = view.trunk_addresses;
  if (lifecycle_.get_worker() == nullptr) return;
  trunks_.set_gateways(trunk_addresses_);
  publish_route_planner();
}

void WorkerRuntime::adopt_stream(net::FileDescriptor socket, const SocketAddress& peer) {
  streams_.adopt_stream(std::move(socket), peer);
}

void WorkerRuntime::start_drain() { lifecycle_.start_drain(net::read_monotonic_time()); }

const FlowTable* WorkerRuntime::find_flow_table() {
  return lifecycle_.get_worker() != nullptr ? &get_worker().get_flow_table() : nullptr;
}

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

void WorkerRuntime::report_flow_end(const Flow& flow, std::string_view cause) {
  std::string text = fmt::format("flow ended: {}", cause);
  if (flow.has_path) text += ", last address " + to_string(flow.path.address);
  context_.diagnostics.record_event(flow.get_identity(), flow.endpoint, text);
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

Epoch WorkerRuntime::acquire_epoch() { return context_.epoch.replace_epoch(); }

bool WorkerRuntime::send_trunk_message(TrunkId trunk_id, ByteView message) {
  return trunks_.send_message(trunk_id, message);
}

void WorkerRuntime::close_trunk(TrunkId trunk_id) { trunks_.close_trunk(trunk_id); }

TrunkVersion WorkerRuntime::get_trunk_version(TrunkId trunk_id) const {
  return trunks_.get_version(trunk_id);
}

std::size_t WorkerRuntime::get_queued_byte_count(TrunkId trunk_id) const {
  return trunks_.get_queued_byte_count(trunk_id);
}

HintSlots WorkerRuntime::read_hints() {
  return hint_file_ ? hint_file_->read_hints(context_.config.worker.max_flow_count) : HintSlots();
}

void WorkerRuntime::write_hint(HintIndex index, const std::optional<AddressHint>& hint) {
  if (hint_file_) hint_file_->queue_hint(index, hint);
}

void WorkerRuntime::open_hint_file(std::size_t worker_index) {
  const std::string& directory = context_.config.node.state_directory;
  if (directory.empty()) return;
  Result<HintFile> file =
      HintFile::open(fmt::format("{}/address-hints-{}", directory, worker_index),
                     context_.hint_writer_loop, socket_.get_local_addresses());
  if (!file) return service::log_warning("keeping no address hints", {{"error", file.error()}});
  hint_file_.emplace(*std::move(file));
}

BatchObserver WorkerRuntime::make_batch_observer() {
  return [this](std::span<const ByteView> datagrams, bool has_backlog) {
    if (lifecycle_.get_worker() == nullptr) return;
    get_worker().set_datagram_backlog(has_backlog);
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
  lifecycle_.handle_tick(net::read_monotonic_time(), context_.epoch.get_epoch());
  if (lifecycle_.get_worker() != nullptr) {
    if (!was_started) trunks_.set_gateways(trunk_addresses_);
    trunks_.remove_unlisted_connections();
    send_notices();
    if (hint_file_) hint_file_->flush_hints();
    publish_route_planner();
    publish_statistics();
  }
  state_ = lifecycle_.get_state();
}

void WorkerRuntime::send_notices() {
  const MonotonicTime now = net::read_monotonic_time();
  get_worker().send_notices(now);
  notice_timer_.start_at(std::max(get_worker().get_notice_deadline(), now + kNoticeBatchInterval));
}

void WorkerRuntime::publish_route_planner() {
  const std::shared_ptr<const RoutePlanner>& planner = get_worker().get_route_planner();
  if (!context_.on_route_planner || planner == published_route_planner_) return;
  published_route_planner_ = planner;
  context_.on_route_planner(planner);
}

void WorkerRuntime::publish_statistics() {
  const WorkerStatistics statistics = get_worker().get_statistics();
  const double thread_load = load_meter_.sample_load(net::read_monotonic_time());
  utilization_ = statistics.shed_level >= ShedLevel::kHandshakes ? 1 : thread_load;
  metrics_.publish_statistics(
      statistics,
      {.receive_drop_count = socket_.read_receive_drop_count(),
       .keepalive_drop_count = socket_.read_keepalive_drop_count(),
       .send_drop_count = socket_.get_send_drop_count() + streams_.get_send_drop_count(),
       .stream_count = streams_.get_stream_count(),
       .cpu_time = load_meter_.get_cpu_time()});
}

}  // namespace sigedge::proxy
