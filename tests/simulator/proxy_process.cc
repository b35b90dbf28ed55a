#include "simulator/proxy_process.h"

#include "protocol/flow_id.h"

namespace sigedge::simulator {
namespace {

constexpr Duration kRetryHint = 1s;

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
      self_{host.name, host.zone, {host.address}, replace_epoch()},
      issuer_(make_issuer_options(world, host), world.random) {
  proxy::WorkerOptions options = world.parameters.worker;
  options.proxy_name = host.name;
  options.zone = host.zone;
  options.worker_count = world.random.choose_value({1, 1, 2, 2, 3});
  for (; options.worker_index < options.worker_count; ++options.worker_index) {
    workers_.emplace_back(world, host, options, [this] {
      world_.count_event("epoch change");
      return replace_epoch();
    });
  }
  view_.worker.key_ring = world.key_ring;
  view_.worker.revocations = std::make_shared<Revocations>();
  update_view();
  host.post_periodic_task(proxy::Worker::kTickInterval, [this] { handle_tick(); });
}

void ProxyProcess::receive_packet(const Packet& packet) {
  world_.trace_packet("received", packet);
  const bool is_copy = packet.datagram->has_reached_proxy;
  world_.datagram_checker.record_proxy_input(packet);

  ByteReader reader(packet.datagram->bytes);
  reader.read_bytes(kDatagramFlowIdOffset + kFlowIdShardOffset);
  // I5 must not depend on the kernel's steering, so some copies go to a random worker.
  WorkerThread& worker = is_copy && world_.random.generate_bool(30)
                             ? world_.random.choose_element(workers_)
                             : workers_[select_worker(reader.read_u8(), workers_.size())];
  worker.receive_packet(packet);
}

void ProxyProcess::handle_handshake(const Host& phone, const HandshakeCallback& send_result) {
  establish_flow({.identity = phone.name, .ip = phone.address.ip},
                 [this, &phone, send_result](const HandshakeResult& result) {
                   if (result.grant) {
                     world_.datagram_checker.record_flow(result.grant->flow_id, result.secret,
                                                         phone);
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
  proxies_ = world_.control_plane.get_proxies();
  view_.gateway_indexes = world_.control_plane.get_gateways();
  view_.worker.expected_trunk_count = view_.gateway_indexes.size();
  view_.partition_map = world_.control_plane.get_partition_map();
  publish_view();
}

void ProxyProcess::start_drain() {
  self_.is_draining = true;
  publish_view();
  for (WorkerThread& worker : workers_) worker.start_drain();
}

bool ProxyProcess::is_ready() const {
  return registered_self_ && std::ranges::all_of(workers_, &WorkerThread::is_serving);
}

void ProxyProcess::establish_flow(const proxy::AuthenticatedPhone& phone,
                                  const HandshakeCallback& send_result) {
  WorkerThread& thread = workers_.front();
  if (self_.is_draining || !thread.has_write_quorum())
    return send_result({.retry_after = kRetryHint});

  const SecretKey secret(world_.random.generate_array<sizeof(SecretKey)>());
  const proxy::WorkerView& view = view_.worker;
  const auto issued = std::get<proxy::IssuedFlow>(issuer_.issue_flow(
      thread.read_cluster_time(), {view.key_ring, view.route_planner, view.revocations, epoch_},
      phone, [&](const FlowId&) { return secret; }));
  world_.store_checker.record_issue(issued.record);
  thread.write_record(issued.record,
                      [=, this, &thread, grant = issued.grant](const Result<>& result) mutable {
                        if (!result) return send_result({.retry_after = kRetryHint});
                        world_.store_checker.check_grant(grant.flow_id);
                        grant.issued_at = thread.read_cluster_time();
                        send_result({grant, secret});
                      });
}

Epoch ProxyProcess::replace_epoch() {
  epoch_ = generate_epoch(generation_, epoch_random_);
  world_.scheduler.write_trace("{} has epoch {}", host_.name, to_string(epoch_));
  return epoch_;
}

void ProxyProcess::publish_view() {
  proxies_[host_.index] = self_;
  std::vector<ProxyMember> members;
  members.reserve(proxies_.size());
  for (const auto& [index, member] : proxies_) members.push_back(member);
  view_.worker.route_planner = std::make_shared<RoutePlanner>(members);
  for (WorkerThread& worker : workers_) worker.set_view(view_);
}

void ProxyProcess::handle_tick() {
  if (self_.is_draining && std::ranges::all_of(workers_, &WorkerThread::is_drained)) {
    world_.control_plane.remove_registration(host_);
    return host_.kill_process();
  }
  for (WorkerThread& worker : workers_) worker.handle_tick(epoch_);
  if (std::exchange(self_.epoch, epoch_) != epoch_) publish_view();
  if (registered_self_ != self_ && std::ranges::all_of(workers_, &WorkerThread::has_started)) {
    registered_self_ = self_;
    world_.control_plane.register_proxy(host_, self_);
  }
}

}  // namespace sigedge::simulator
