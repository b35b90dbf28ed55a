#include "proxy/worker/worker_runtime.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "net/clock.h"
#include "service/log.h"

namespace sigedge::proxy {
namespace {

Duration read_cpu_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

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
      worker_index_(worker_index),
      metrics_(context.node.get_metrics()),
      store_(loop, context.store_hub),
      lifecycle_(make_worker_options(context.config.worker, worker_index), store_.get_clock(),
                 get_system_random(), *this),
      socket_(loop, std::move(sockets), make_socket_callbacks()),
      streams_(loop, compute_max_stream_count(context.config), context.config.worker.idle_timeout,
               make_datagram_handler()),
      trunks_(loop, context.trunk_hubs, worker_index, make_trunk_callbacks()),
      loop_(loop),
      batch_task_(loop, [this] { finish_batch(); }),
      queue_timer_(loop, [this] { batch_task_.schedule(); }),
      tick_timer_(loop, [this] { handle_tick(); }),
      load_timer_(loop, [this] { finish_deferred_loads(); }),
      sample_timer_(loop, [this] { sample_load(); }) {
  if (const std::string& directory = context.config.node.state_directory; !directory.empty()) {
    hint_file_.emplace(get_hint_file_path(directory, worker_index), context.hint_writer_loop,
                       socket_.get_local_addresses());
  }
  SIGEDGE_CHECK(pthread_getcpuclockid(pthread_self(), &cpu_clock_) == 0);
  loop.set_batch_interval(context.config.batch_interval);
  tick_timer_.start_periodic(Worker::kTickInterval, context.trunk_hubs.get_tick_origin());
  sample_timer_.start_periodic(CapacityController::kSampleInterval);
}

void WorkerRuntime::set_view(const ClusterView& view) {
  lifecycle_.set_view(view.worker);
  trunk_addresses_ = view.trunk_addresses;
  if (lifecycle_.get_worker() == nullptr) return;
  context_.trunk_connector.set_gateways(worker_index_, trunk_addresses_);
  publish_route_planner();
}

void WorkerRuntime::adopt_stream(AcceptedStream stream) {
  // A phone repeats a connection that is closed, but not a datagram that TCP has delivered.
  if (lifecycle_.get_worker() != nullptr) streams_.adopt_stream(std::move(stream));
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
    if (result) {
      get_worker().handle_record(now, *result);
      return schedule_deferred_loads();
    }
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

TrunkLoad WorkerRuntime::get_trunk_load(TrunkId trunk_id) const {
  return trunks_.get_load(trunk_id);
}

HintSlots WorkerRuntime::read_hints() {
  if (!hint_file_) return {};
  return hint_file_->read_hints(store_.get_clock().get_time(net::read_monotonic_time()),
                                context_.config.worker.max_flow_count);
}

void WorkerRuntime::write_hint(HintIndex index, const std::optional<AddressHint>& hint) {
  if (hint_file_) hint_file_->queue_hint(index, hint);
}

PhoneSocketCallbacks WorkerRuntime::make_socket_callbacks() {
  PhoneSocketCallbacks callbacks{.on_datagram = make_datagram_handler()};
  callbacks.on_batch = [this](std::span<const ByteView> datagrams) {
    if (Worker* worker = lifecycle_.get_worker()) worker->prefetch_for_datagrams(datagrams);
  };
  callbacks.on_read = [this](MonotonicTime now, TrafficClass queue, bool has_backlog) {
    if (Worker* worker = lifecycle_.get_worker()) worker->set_backlog(now, queue, has_backlog);
  };
  callbacks.admits_new_routes = [this] {
    return lifecycle_.get_worker() == nullptr || get_worker().admits_new_routes();
  };
  return callbacks;
}

DatagramHandler WorkerRuntime::make_datagram_handler() {
  return [this](MonotonicTime now, const PhonePath& source, ByteView datagram) {
    if (Worker* worker = lifecycle_.get_worker()) worker->handle_datagram(now, source, datagram);
    batch_task_.schedule();
  };
}

trunk::TrunkCallbacks WorkerRuntime::make_trunk_callbacks() {
  trunk::TrunkCallbacks callbacks;
  callbacks.on_open = [this](TrunkId trunk_id, const net::CertificateInfo& /*peer*/) {
    get_worker().handle_trunk_open(net::read_monotonic_time(), trunk_id);
  };
  callbacks.on_batch = [this](std::span<const ByteView> messages) {
    get_worker().prefetch_for_trunk_messages(messages);
  };
  callbacks.on_message = [this](TrunkId trunk_id, ByteView message) {
    get_worker().handle_trunk_message(net::read_monotonic_time(), trunk_id, message);
    batch_task_.schedule();
  };
  callbacks.on_close = [this](TrunkId trunk_id) {
    get_worker().handle_trunk_close(net::read_monotonic_time(), trunk_id);
  };
  return callbacks;
}

void WorkerRuntime::handle_tick() {
  const bool was_started = lifecycle_.get_worker() != nullptr;
  if (was_started) read_drop_counts();
  lifecycle_.handle_tick(net::read_monotonic_time(), context_.epoch.get_epoch());
  if (lifecycle_.get_worker() != nullptr) {
    if (!was_started) context_.trunk_connector.set_gateways(worker_index_, trunk_addresses_);
    socket_.set_request_filter(get_worker().get_request_filter());
    finish_deferred_loads();
    get_worker().set_capacity(context_.capacity.get_capacity());
    if (hint_file_) hint_file_->flush_hints();
    publish_route_planner();
    publish_statistics();
  }
  state_ = lifecycle_.get_state();
}

void WorkerRuntime::finish_batch() {
  // Enough to amortize the system calls of an iteration.
  constexpr std::size_t kMaxServedPerBatch = 64;
  if (lifecycle_.get_worker() == nullptr) return;
  get_worker().finish_batch(net::read_monotonic_time(), kMaxServedPerBatch,
                            {socket_.read_message_delay(), trunks_.get_unread_byte_count()});
  if (!get_worker().has_queued_requests()) return;
  loop_.report_backlog();
  queue_timer_.start_after(0s);
}

void WorkerRuntime::read_drop_counts() {
  for (std::size_t index = 0; index < kTrafficClassCount; ++index) {
    const auto queue = static_cast<TrafficClass>(index);
    const std::uint64_t count = socket_.read_drop_count(queue);
    if (std::exchange(drop_counts_[index], count) != count) get_worker().record_drop(queue);
  }
}

void WorkerRuntime::finish_deferred_loads() {
  get_worker().finish_deferred_loads(net::read_monotonic_time());
  schedule_deferred_loads();
}

// The timer expires in the loop's next iteration, after the sockets have been read.
void WorkerRuntime::schedule_deferred_loads() {
  batch_task_.schedule();
  if (get_worker().has_deferred_loads() && !load_timer_.is_armed()) load_timer_.start_after(0s);
}

void WorkerRuntime::sample_load() {
  if (lifecycle_.get_worker() == nullptr) return;
  LoadSample sample = context_.trunk_connector.sample_segments();
  const WorkerStatistics statistics = get_worker().get_statistics();
  const WorkerStatistics previous = std::exchange(sampled_statistics_, statistics);
  const std::uint64_t route_count =
      statistics.path_validation_count - previous.path_validation_count;
  // A store's segments carry several reads, so one is counted for each route that opens.
  sample.packet_count += statistics.received_datagram_count - previous.received_datagram_count +
                         statistics.sent_datagram_count - previous.sent_datagram_count +
                         route_count;
  sample.opening_packet_count = CapacityController::kPacketsPerRoute * route_count;
  sample.keepalive_delay = get_worker().take_keepalive_delay();
  sample.is_worker_overloaded = shed_level_ >= ShedLevel::kHandshakes;
  context_.capacity.add_worker_sample(net::read_monotonic_time(), sample);
}

void WorkerRuntime::publish_route_planner() {
  const std::shared_ptr<const RoutePlanner>& planner = get_worker().get_route_planner();
  if (!context_.on_route_planner || planner == published_route_planner_) return;
  published_route_planner_ = planner;
  context_.on_route_planner(planner);
}

void WorkerRuntime::publish_statistics() {
  const WorkerStatistics statistics = get_worker().get_statistics();
  shed_level_ = statistics.shed_level;
  metrics_.publish_statistics(
      statistics,
      {.drop_counts = drop_counts_,
       .malformed_count = socket_.read_malformed_count(),
       .send_drop_count = socket_.get_send_drop_count() + streams_.get_send_drop_count(),
       .stream_count = streams_.get_stream_count(),
       .cpu_time = read_cpu_time(cpu_clock_),
       .is_hint_write_failing = hint_file_ && hint_file_->is_failing()});
}

}  // namespace sigedge::proxy
