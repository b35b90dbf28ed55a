#include "gateway/worker/gateway_worker.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace sigedge::gateway {
namespace {

// `handle_entry` may append to `queue` if it takes its entry by value.
template <typename Entry>
void drain_queue(std::vector<Entry>& queue, auto prefetch_entry, auto handle_entry) {
  constexpr std::size_t kPrefetchDistance = 16;
  std::size_t prefetched_count = 0;
  for (std::size_t index = 0; index < queue.size(); ++index) {
    while (prefetched_count < std::min(index + kPrefetchDistance, queue.size())) {
      prefetch_entry(queue[prefetched_count++]);
    }
    handle_entry(std::move(queue[index]));
  }
  queue.clear();
}

}  // namespace

GatewayWorker::GatewayWorker(MonotonicTime now, GatewayWorkerOptions options,
                             std::shared_ptr<const KeyRing> key_ring, RandomSource& random,
                             service::MetricsRegistry& metrics, GatewayWorkerOutput& output)
    : options_(std::move(options)),
      random_(random),
      output_(output),
      metrics_(metrics),
      relay_(random, *this, options_.id, options_.zone, options_.retransmission_limit),
      cells_(static_cast<std::uint64_t>(make_gateway_id(options_.id.process_id)) +
                 options_.id.worker_index,
             random, relay_, metrics, output.get_cell_links(), *this),
      rules_(options_.sip, std::move(key_ring), options_.id.worker_index),
      pool_(options_.sip.core_transport, *this),
      probes_(options_.sip, options_.probe_secret, options_.sip_port, options_.id),
      connection_selector_(options_.core_connection_count),
      now_(now),
      last_tick_at_(now),
      next_tick_at_(now),
      trunks_expected_at_(now + timing::kJoinPropagationTime) {
  update_probe_status();
}

void GatewayWorker::set_core_members(MonotonicTime now, std::span<const CoreMember> members) {
  pool_.set_members(now, members);
}

void GatewayWorker::set_key_ring(std::shared_ptr<const KeyRing> key_ring) {
  rules_.set_key_ring(std::move(key_ring));
}

void GatewayWorker::set_revocations(std::shared_ptr<const Revocations> revocations) {
  revocations_ = std::move(revocations);
  rules_.set_revocations(revocations_);
  relay_.set_revocations(revocations_);
}

void GatewayWorker::set_gateways(std::span<const GatewayMember> gateways) {
  has_other_gateway_ = std::ranges::any_of(gateways, [&](const GatewayMember& gateway) {
    return gateway.name != options_.gateway_name;
  });
}

void GatewayWorker::start_drain(MonotonicTime now) {
  is_draining_ = true;
  update_probe_status();
  relay_.start_drain(now);
}

void GatewayWorker::handle_trunk_open(MonotonicTime now, TrunkId trunk_id,
                                      std::optional<ProxyId> certified_id, PeerRole role) {
  relay_.handle_trunk_open(now, trunk_id, certified_id, role);
}

void GatewayWorker::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  now_ = now;
  relay_.handle_trunk_message(now, trunk_id, message);
}

void GatewayWorker::handle_trunk_close(MonotonicTime now, TrunkId trunk_id) {
  relay_.handle_trunk_close(now, trunk_id);
}

void GatewayWorker::prefetch_for_trunk_message(ByteView message) const {
  relay_.prefetch_for_trunk_message(message);
}

// The source port of a TCP connection is arbitrary, so only a datagram's port is checked.
bool GatewayWorker::is_core(const sip::Peer& source) const {
  return (source.transport == Transport::kTcp ? pool_.has_node_ip(source.address.ip)
                                              : pool_.has_node(source.address)) ||
         std::ranges::count(options_.additional_core_ips, source.address.ip) > 0;
}

void GatewayWorker::handle_probe_response(MonotonicTime now, const ProbeResponse& response) {
  if (response.sent_at) pool_.record_response_time(response.node, now - *response.sent_at);
  if (response.supports_owner_updates) rules_.enable_owner_updates();
  pool_.record_probe_response(response.node, response.status_code, response.is_stopping);
}

void GatewayWorker::handle_connect_failure(const SocketAddress& node) {
  pool_.record_connect_failure(node);
}

void GatewayWorker::complete_delivery(MonotonicTime now, DeliveryId id, DeliveryOutcome outcome) {
  now_ = now;
  const auto entry = deliveries_.extract(id);
  SIGEDGE_CHECK(!entry.empty());
  const Delivery& delivery = entry.mapped();
  // A response uses the node's own connection, which says nothing about the pool's connections.
  if (outcome == DeliveryOutcome::kDelivered && (delivery.transaction || !delivery.key)) {
    pool_.record_tcp_acknowledgement(delivery.node);
  }
  if (!delivery.key) return;
  activity_.finish_uplink_message();
  uplink_bytes_.release(delivery.identity, delivery.size);
  complete_uplink(delivery, outcome);
}

void GatewayWorker::handle_timeout(MonotonicTime now) {
  now_ = now;
  relay_.handle_timeout(now);
  if (next_tick_at_ <= now) handle_tick();
}

void GatewayWorker::finish_batch(MonotonicTime now, bool has_unread_input) {
  now_ = now;
  requests_.set_link_delay(std::max(relay_.get_link_delay(), core_send_delay_));
  requests_.finish_batch(now, has_unread_input);
  relay_.publish_overload(now, requests_.get_controller());
  cells_.finish_batch(now);
  release_registrations();
  send_ready_requests();
  for (const Confirmation& entry : std::exchange(queued_confirmations_, {})) {
    relay_.confirm_delivery(now, entry.key, entry.core_node);
    cells_.get_server().complete_uplink(entry.key, CellOutcome::kSuccess, entry.core_node);
  }
  for (const MessageKey& key : std::exchange(queued_cancellations_, {})) {
    relay_.cancel_delivery(key);
    cells_.get_server().complete_uplink(key, CellOutcome::kRefused, {});
  }
  drain_queue(
      queued_messages_,
      [&](const QueuedMessage& message) { relay_.prefetch_endpoint(message.key.endpoint); },
      std::bind_front(&GatewayWorker::submit_downlink, this));
}

MonotonicTime GatewayWorker::get_next_deadline() const {
  if (has_queued_requests() || cells_.needs_batch()) return now_;
  return std::min(next_tick_at_, relay_.get_next_deadline());
}

bool GatewayWorker::send_trunk_message(TrunkId trunk_id, ByteView message) {
  return output_.send_trunk_message(trunk_id, message);
}

void GatewayWorker::close_trunk(TrunkId trunk_id) { output_.close_trunk(trunk_id); }

TrunkLoad GatewayWorker::get_trunk_load(TrunkId trunk_id) const {
  return output_.get_trunk_load(trunk_id);
}

void GatewayWorker::open_connections(const SocketAddress& node) {
  if (options_.sip.core_transport != Transport::kTcp) return;
  output_.maintain_connections(node, connection_selector_.get_connection_count());
}

void GatewayWorker::close_connections(const SocketAddress& node) {
  if (options_.sip.core_transport == Transport::kTcp) output_.release_connections(node);
}

// Probes take random connections, which keeps the core from closing any as idle. The backlog of an
// overflow connection says nothing about the node, so its probes are additional, and are not timed.
void GatewayWorker::send_probe(const SocketAddress& node) {
  constexpr std::uint64_t kProbesPerOverflowProbe = 7;
  const auto send_on_connection = [&](std::size_t index, std::optional<MonotonicTime> sent_at) {
    std::optional<bool> is_preferred;
    if (has_other_gateway_) is_preferred = !relay_.is_avoided();
    output_.send_to_core(
        {node, options_.sip.core_transport}, index,
        {.id = add_delivery({.node = node}),
         .content = probes_.make_probe(node, random_.generate_u64(), sent_at, is_preferred),
         .deadline = now_ + 2 * kCoreProbeInterval,
         .is_probe = true});
  };
  send_on_connection(random_.generate_u64() % options_.core_connection_count, now_);
  if (options_.sip.core_transport == Transport::kTcp &&
      random_.generate_u64() % kProbesPerOverflowProbe == 0) {
    send_on_connection(
        connection_selector_.select_overflow_connection(IdentityHash{random_.generate_u64()}), {});
  }
}

void GatewayWorker::report_node_state(const SocketAddress& node, CoreNodeState state) {
  output_.report_node_state(node, state);
}

void GatewayWorker::withdraw_unsent_messages(const SocketAddress& node) {
  if (options_.sip.core_transport == Transport::kTcp) output_.fail_unsent_messages(node);
}

void GatewayWorker::set_core_reachable(bool is_reachable) {
  relay_.set_core_reachable(now_, is_reachable);
  // Another gateway now delivers the phones' retransmissions, so the kernel must not deliver the
  // first copies when the network heals.
  if (!is_reachable && has_other_gateway_) {
    output_.reset_connections(1us, {"the core is unreachable"});
  }
}

DeliveryId GatewayWorker::add_delivery(const Delivery& delivery) {
  deliveries_.emplace(++last_delivery_id_, delivery);
  return last_delivery_id_;
}

void GatewayWorker::handle_tick() {
  next_tick_at_ = now_ + kGatewayTickInterval;
  const Duration gap = now_ - std::exchange(last_tick_at_, now_);
  if (gap > timing::kPauseThreshold) trunks_expected_at_ = now_ + timing::kJoinPropagationTime;
  if (gap > timing::kSendTimeout) {
    output_.reset_connections(0us, {"its input is too old after a pause"});
    output_.discard_datagrams();
  }
  rules_.advance_time(now_);
  const bool has_choice = has_other_gateway_ || pool_.get_node_count() > 1;
  pool_.set_fast_probing(has_choice ? std::optional(options_.id) : std::nullopt);
  pool_.handle_tick(now_);
  relay_.set_core_nodes(is_draining_ ? std::vector<CoreNodeId>() : pool_.list_answering_nodes(),
                        pool_.has_unreachable_node() || cells_.has_failed_link());
  cells_.handle_tick(make_link_status());
  release_stalled_deliveries();
  resend_unanswered_byes();
  send_deferred_cancels();
  detours_.remove_expired(now_);
  pushed_calls_.remove_expired(now_);
  unaddressed_requests_.remove_expired(now_, queued_cancellations_);
  unconfirmed_messages_.remove_expired(now_);
  minority_since_ = relay_.is_minority() ? std::min(minority_since_, now_) : kNoDeadline;
  transactions_.handle_timeout(now_);
  connection_selector_.handle_tick(now_);
  registrations_.handle_tick(now_);
  update_probe_status();

  // Until the phone has an acknowledgement, only this worker knows which node has its request.
  if (is_draining_ && now_ - last_busy_time_ >= timing::kDrainIdleTime / 4 &&
      transactions_.has_unanswered_request(now_)) {
    activity_.record_unanswered_request();
  }
  if (cells_.is_busy()) activity_.record_downlink_message();
  const RelayStatistics statistics = relay_.get_statistics();
  last_busy_time_ = activity_.update_last_busy_time(now_, statistics);
  metrics_.publish_statistics(statistics);
  metrics_.overloaded_worker_count.set_value(requests_.get_controller().is_overloaded());
  metrics_.demoted_node_count.set_value(options_.id.worker_index == 0 ? pool_.count_demoted_nodes()
                                                                      : 0);
  metrics_.waiting_registration_count.set_value(registrations_.count_waiting_requests());
  metrics_.absorbed_request_count.set_total(transactions_.get_statistics().absorbed_count);
  metrics_.untracked_request_count.set_total(transactions_.get_statistics().overflow_count);
}

void GatewayWorker::update_probe_status() {
  if (is_draining_) return rules_.set_probe_status({503, "Draining"});
  if (!has_trunk()) return rules_.set_probe_status({503, "No Trunk"});
  rules_.set_probe_status(relay_.is_avoided() ? kAvoidedResponse.status : sip::Status{200, "OK"});
}

}  // namespace sigedge::gateway
