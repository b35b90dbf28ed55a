#include "simulator/nodes/proxy_process.h"

#include "protocol/flow_id.h"

namespace sigedge::simulator {
namespace {

proxy::IssuerOptions make_issuer_options(const World& world, const Host& host) {
  proxy::IssuerOptions options = world.parameters.issuer;
  options.proxy_id = make_proxy_id(host.name);
  return options;
}

}  // namespace

ProxyProcess::ProxyProcess(World& world, Host& host)
    : world_(world),
      host_(host),
      generation_(world.parameters.repeated_epoch_part == RepeatedEpochPart::kGeneration
                      ? 1
                      : world.control_plane.allocate_generation()),
      epoch_random_(world.parameters.repeated_epoch_part == RepeatedEpochPart::kRandomBits
                        ? 1
                        : world.random.generate_u64()),
      granter_({}, make_issuer_options(world, host), make_store_callbacks(), world.random),
      lifecycle_({host.name, host.zone, {host.address}}, *this) {
  proxy::WorkerOptions options = world.parameters.worker;
  options.proxy_name = host.name;
  options.zone = host.zone;
  options.keepalive = world.parameters.issuer.keepalive;
  options.worker_count = std::min(world.random.choose_value<std::size_t>({1, 1, 2, 2, 3}),
                                  world.parameters.max_proxy_worker_count);
  // Hints are of use only with the same number of workers.
  if (!host.hint_files.empty() &&
      (world.parameters.has_delivery_bound() || world.random.generate_bool(70))) {
    options.worker_count = host.hint_files.rbegin()->first + 1;
  }
  for (; options.worker_index < options.worker_count; ++options.worker_index) {
    workers_.emplace_back(world, host, options, [this] {
      world_.count_event("epoch change");
      return replace_epoch();
    });
  }
  forget_capacity();
  update_view();
  host.post_periodic_task(proxy::Worker::kTickInterval, [this] { handle_tick(); });
  if (world.parameters.profile == Profile::kCongestion) {
    host.post_periodic_task(proxy::CapacityController::kSampleInterval, [this] { sample_load(); });
  }
}

void ProxyProcess::receive_packet(const Packet& packet) {
  world_.trace_packet("received", packet);
  const bool is_copy = packet.datagram->has_reached_proxy;
  ByteReader reader(packet.datagram->bytes);
  reader.read_bytes(kDatagramFlowIdOffset + kFlowIdShardOffset);
  // I5 must not depend on the kernel's steering, so some copies go to a random worker.
  WorkerThread& worker = is_copy && world_.random.generate_bool(30)
                             ? world_.random.choose_element(workers_)
                             : workers_[select_worker(reader.read_u8(), workers_.size())];
  world_.datagram_checker.record_proxy_input(packet, worker.read_cluster_time());
  worker.receive_packet(packet);
}

void ProxyProcess::handle_handshake(const Host& phone, const HandshakeCallback& send_result) {
  establish_flow({.identity = phone.name, .ip = phone.address.ip, .home = HomeRequest{}},
                 [this, &phone, ip = phone.address.ip, send_result](const HandshakeResult& result) {
                   if (result.grant) {
                     world_.datagram_checker.record_flow(*result.grant, result.secret, phone, ip);
                   }
                   send_result(result);
                 });
}

void ProxyProcess::start_store_operation() {
  const std::optional<FlowId> flow_id = world_.store_checker.choose_granted_flow();
  if (flow_id && world_.random.generate_bool(75)) {
    workers_.front().read_checked_record(*flow_id, [](const store::ReadResult& /*result*/) {});
  } else {
    establish_flow({.identity = std::to_string(world_.random.generate_u64())},
                   [](const HandshakeResult& /*result*/) {});
  }
}

void ProxyProcess::update_view() {
  const auto proxies =
      std::make_shared<std::vector<ProxyMember>>(world_.control_plane.list_proxies(host_.cell_id));
  const auto gateways = std::make_shared<std::vector<GatewayMember>>(
      world_.control_plane.list_gateways(host_.cell_id));
  lifecycle_.set_inputs(host_.read_clock(),
                        {.key_ring = world_.get_cell(host_).proxy_key_ring,
                         .proxies = proxies,
                         .gateways = gateways,
                         .revocations = world_.revocation_plane.get_view(host_),
                         .partition_map = world_.control_plane.get_partition_map(host_.cell_id),
                         .generation = generation_,
                         .cell_map = world_.get_cell(host_).map});
}

std::optional<proxy::PhonePath> ProxyProcess::find_validated_path(const Host& phone) {
  const EndpointId endpoint = get_endpoint_id(phone);
  for (WorkerThread& worker : workers_) {
    const proxy::Flow* flow = worker.find_endpoint_flow(endpoint);
    if (flow != nullptr && flow->has_path) return flow->path;
  }
  return std::nullopt;
}

Epoch ProxyProcess::create_epoch(std::uint32_t generation) {
  generation_ = generation;
  return replace_epoch();
}

void ProxyProcess::publish_view(const proxy::ClusterView& view) {
  view_ = view.worker;
  for (WorkerThread& worker : workers_) worker.set_view(view);
}

void ProxyProcess::drain_threads() {
  granter_.start_drain();
  for (WorkerThread& worker : workers_) worker.start_drain();
}

void ProxyProcess::register_member(const ProxyMember& self) {
  has_registered_ = true;
  host_.record_change();
  world_.control_plane.register_proxy(host_, self);
}

void ProxyProcess::finish_drain() {
  world_.control_plane.remove_registration(host_);
  is_drained_ = true;
}

proxy::ThreadStatus ProxyProcess::get_thread_status() const {
  const WorkerThread& least_advanced =
      *std::ranges::min_element(workers_, {}, &WorkerThread::get_state);
  return {least_advanced.get_state(), epoch_, workers_.front().has_write_quorum()};
}

proxy::ControlStatus ProxyProcess::get_control_status() const {
  return {.is_connected = true, .has_registered = has_registered_};
}

proxy::StoreCallbacks ProxyProcess::make_store_callbacks() {
  return {.get_cluster_time = [this] { return workers_.front().read_cluster_time(); },
          .has_store_quorum = [this] { return workers_.front().has_write_quorum(); },
          .write_record =
              [this](const SealedRecord& record, const std::function<void(bool)>& on_complete) {
                world_.store_checker.record_issue(record, host_.cell_id);
                workers_.front().write_record(record, [on_complete](const Result<>& result) {
                  on_complete(static_cast<bool>(result));
                });
              }};
}

// As in proxy::ProxyThreads.
std::optional<Duration> ProxyProcess::check_admission(const IpAddress& source) {
  granter_.set_view({view_.key_ring, view_.route_planner, view_.revocations, epoch_});
  const proxy::ProxyLoad load{.is_worker_overloaded =
                                  !world_.random.generate_bool(static_cast<std::size_t>(
                                      100 * capacity_controller_->get_handshake_probability())) ||
                                  std::ranges::any_of(workers_, [](WorkerThread& worker) {
                                    return worker.get_shed_level() >= proxy::ShedLevel::kHandshakes;
                                  })};
  const proxy::AdmissionDecision decision =
      granter_.decide_admission(host_.read_clock(), load, source, {});
  const auto* refusal = std::get_if<proxy::Refusal>(&decision);
  return refusal != nullptr ? std::optional(refusal->retry_after) : std::nullopt;
}

void ProxyProcess::establish_flow(const proxy::AuthenticatedPhone& phone,
                                  const HandshakeCallback& send_result) {
  if (const auto retry_after = check_admission(phone.ip)) {
    return send_result({.retry_after = retry_after});
  }

  const SecretKey secret(world_.random.generate_array<sizeof(SecretKey)>());
  const auto handle_result = [this, secret, send_result](const proxy::GrantResult& result) {
    if (const auto* refusal = std::get_if<proxy::Refusal>(&result)) {
      return send_result({.retry_after = refusal->retry_after});
    }
    if (std::holds_alternative<FlowDenial>(result)) return send_result({});
    const auto& grant = std::get<FlowGrant>(result);
    world_.store_checker.check_grant(grant.flow_id);
    send_result({grant, secret});
  };
  granter_.establish_flow(
      host_.read_clock(), phone, [&](const FlowId&) { return secret; }, handle_result);
}

Epoch ProxyProcess::replace_epoch() {
  epoch_ = generate_epoch(generation_, epoch_random_);
  world_.scheduler.write_trace("{} has epoch {}", host_.name, to_string(epoch_));
  host_.record_change();
  return epoch_;
}

// Real trunks lose segments on a link that drops phones' packets. The counts of a few hundred
// phones vary too much to derive a share from them.
void ProxyProcess::sample_load() {
  proxy::LoadSample sample{.trunk_delay = 0s};
  for (WorkerThread& worker : workers_) worker.add_load(sample);
  for (Capacity& link : host_.link_capacities) sample.lost_segment_count += link.take_drop_count();
  capacity_controller_->add_sample(proxy::CapacityController::kSampleInterval, sample);
  const RouteCapacity capacity{.admission = capacity_controller_->get_capacity().admission};
  for (WorkerThread& worker : workers_) worker.set_route_capacity(capacity);
}

void ProxyProcess::handle_tick() {
  for (WorkerThread& worker : workers_) worker.handle_tick(epoch_);
  lifecycle_.handle_tick(host_.read_clock());
  if (is_drained_) host_.kill_process();
}

}  // namespace sigedge::simulator
