// The part of Worker that manages the lifetime of flows and epochs.

#include "proxy/worker/worker.h"

#include "base/overloaded.h"

namespace sigedge::proxy {
namespace {

constexpr int kWorkerIndexShift = 56;
constexpr int kSweepsPerIdleTimeout = 4;
// Of flows without priority. This many cover a round trip to the store.
constexpr std::size_t kMaxRoutineReads = 512;
// Messages have to wait for a batch of loads. A new route costs as much as four keepalives, so it
// gets only the capacity that working routes leave.
constexpr std::size_t kLoadBatchSize = 32;
constexpr std::size_t kLoadBatchSizeDuringBacklog = 2;
// Multiplies the idle timeout while keepalives may be getting lost.
constexpr int kIdleTimeoutFactorDuringLoss = 10;
// In a full table, the idle timeout of a flow that does not receive its endpoint's messages, such
// as the previous flow of a restarted phone. Its next datagram, if any, loads it again.
constexpr Duration kSupersededIdleTimeout = 5s;
// How long a drained worker keeps relaying while the last notified phones validate their new
// routes.
constexpr Duration kDrainGracePeriod = 2s;

}  // namespace

Worker::Worker(MonotonicTime now, WorkerOptions options, const Epoch& epoch, WorkerView view,
               const ClusterClock& clock, RandomSource& random, WorkerOutput& output)
    : options_(std::move(options)),
      proxy_id_(make_proxy_id(options_.proxy_name)),
      clock_(clock),
      output_(output),
      now_(now),
      cluster_time_(clock.get_time(now)),
      epoch_(epoch),
      sealer_(Direction::kDownlink, std::uint64_t{options_.worker_index} << kWorkerIndexShift | 1),
      flows_(options_.max_flow_count),
      identity_limits_(options_),
      load_queue_(options_.max_pending_datagram_bytes),
      path_validator_(random),
      trunks_(output, std::bind_front(&Worker::complete_fragment, this)),
      peers_(proxy_id_),
      notices_(flows_),
      hints_(output),
      load_allowance_(kLoadBatchSize),
      latest_datagram_at_(now) {
  set_view(std::move(view));
}

void Worker::handle_record(MonotonicTime now, const SealedRecord& sealed) {
  advance_time(now);
  if (load_allowance_ == 0 && load_queue_.try_defer_record(sealed)) return start_reads();
  finish_load(sealed);
}

void Worker::finish_deferred_loads(MonotonicTime now) {
  advance_time(now);
  load_allowance_ = overload_.has_backlog() ? kLoadBatchSizeDuringBacklog : kLoadBatchSize;
  while (load_allowance_ != 0) {
    const std::optional<SealedRecord> sealed = load_queue_.take_deferred_record();
    if (!sealed) return start_reads();
    finish_load(*sealed);
  }
}

void Worker::finish_load(const SealedRecord& sealed) {
  if (load_allowance_ != 0) --load_allowance_;
  const auto [datagrams, frames] = load_queue_.finish_load(sealed.flow_id);
  start_reads();
  if (const std::optional<DropReason> reason = insert_record(sealed)) {
    if (reason != DropReason::kOverload) load_queue_.mark_unusable(sealed.flow_id);
    return count_drop(*reason, datagrams.size());
  }
  for (const HeldFrame& frame : frames) use_restored_hint(frame.endpoint, frame.bytes);
  // The epoch and the window are checked only now, because either may have changed during the read.
  for (const HeldDatagram& datagram : datagrams) {
    if (Flow* flow = flows_.find_flow(sealed.flow_id)) {
      receive_datagram(*flow, *decode_datagram_header(datagram.bytes), datagram.source,
                       datagram.bytes, now_ - datagram.received_at);
    } else {
      load_flow(sealed.flow_id, datagram.source, datagram.bytes);  // An earlier one was a close.
    }
  }
}

void Worker::handle_read_failure(MonotonicTime now, const FlowId& flow_id, ReadFailure failure) {
  advance_time(now);
  const bool is_absent = failure == ReadFailure::kAbsent;
  const std::vector<HeldDatagram> datagrams = load_queue_.finish_load(flow_id).datagrams;
  count_drop(is_absent ? DropReason::kUnknownFlow : DropReason::kStoreTimeout, datagrams.size());
  if (is_absent) load_queue_.mark_unusable(flow_id);
  if (is_absent && !datagrams.empty()) report_missing_copy(datagrams.back());
  start_reads();
}

void Worker::handle_trunk_open(MonotonicTime now, TrunkId trunk_id) {
  advance_time(now);
  trunks_.add_trunk(now, trunk_id, make_status());
}

void Worker::handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message) {
  advance_time(now);
  const std::optional<TrunkMessage> decoded = trunks_.receive_message(now, trunk_id, message);
  if (!decoded) return;
  std::visit(
      Overloaded{
          [&](const RelayedFrame& relayed) { submit_downlink_frame(trunk_id, relayed, message); },
          [&](const GatewayStatus& status) {
            if (status.time_since_step_back &&
                *status.time_since_step_back < now - epoch_adopted_at_) {
              adopt_epoch(output_.acquire_epoch());
            }
            peers_.handle_heartbeat(now, trunk_id);
          },
          [&](const PresenceQuery& query) { answer_query(trunk_id, query); },
          [&](const PathWatch& watch) { add_path_watch(trunk_id, watch); },
          [&](const ProxyReport& report) { peers_.handle_report(now, trunk_id, report); },
          [&](const CapacityReport& report) {
            for (const auto& [proxy_id, capacity] : report.capacities) {
              if (proxy_id != proxy_id_) peers_.set_capacity(proxy_id, capacity);
            }
          },
          [&](const auto& /*unexpected*/) { trunks_.close_trunk(trunk_id); }},
      *decoded);
}

void Worker::handle_trunk_close(MonotonicTime /*now*/, TrunkId trunk_id) {
  trunks_.remove_trunk(trunk_id);
}

void Worker::set_backlog(MonotonicTime now, TrafficClass queue, bool has_backlog) {
  overload_.set_backlog(now, queue, has_backlog);
}

void Worker::handle_tick(MonotonicTime now) {
  advance_time(now);
  overload_.update_level(now, load_queue_.get_load_count(), requests_.is_overloaded());
  // A worker's own backlog delays both pings and keepalives too.
  sender_admission_.get_link().update_fraction(
      now, trunks_.get_min_round_trip(),
      overload_.get_level() == ShedLevel::kNothing ? keepalive_delays_.get_recent_delay() : 0s);
  sender_admission_.update_filter(socket_delay_);
  trunks_.handle_tick(now, make_status());
  load_queue_.handle_tick(now);
  path_validator_.remove_expired(now);
  path_watches_.remove_expired(now);
  replay_floors_.remove_expired(cluster_time_);
  identity_limits_.remove_full_limiters(now);
  identity_limits_.release_expired_floors(cluster_time_);
  evict_idle_flows();
  finish_liveness_checks();
  hints_.expire_restored_hints(cluster_time_, options_.idle_timeout);
  update_peers();
  update_overload_frame();
  send_notices();
  if (is_draining_ && notices_.is_first_pass_complete()) {
    drained_at_ =
        std::min(drained_at_, flows_.get_flow_count() == 0 ? now : now + kDrainGracePeriod);
  }
}

void Worker::set_view(WorkerView view) {
  if (view.revocations != view_.revocations || view.key_ring != view_.key_ring)
    ++revocation_number_;
  // Among few proxies, all that a drain notice has listed may be draining too.
  const bool has_lost_alternative =
      is_draining_ && view.route_planner->get_proxy_count() < kRouteCount &&
      view_.route_planner->get_members() != view.route_planner->get_members();
  if (has_lost_alternative || (view_.key_ring && view.key_ring != view_.key_ring)) {
    notices_.start_scan();
  }
  trunks_.set_expected_count(view.expected_trunk_count);
  peers_.set_membership(view.route_planner);
  view_ = std::move(view);
  update_peers();
}

void Worker::set_capacity(const RouteCapacity& capacity) {
  if (!is_draining_) capacity_ = capacity;
}

// Epoch and floors change in this one step (I4). Resident flows keep their windows, because a phone
// has one counter for all epochs.
void Worker::adopt_epoch(const Epoch& epoch) {
  epoch_ = epoch;
  epoch_adopted_at_ = now_;
  ++epoch_number_;
  replay_floors_ = {};
  identity_limits_.release_all_floors();
}

void Worker::start_drain(MonotonicTime now) {
  if (std::exchange(is_draining_, true)) return;
  capacity_.share = capacity_.admission = 0;
  notices_.start_scan();
  // By then, each phone has had a round, in which its plan has dropped this proxy.
  drained_at_ = now + options_.keepalive.interval + timing::kMaxTakeoverDelay;
}

WorkerStatistics Worker::get_statistics() const {
  WorkerStatistics statistics = statistics_;
  statistics.flow_count = flows_.get_flow_count();
  statistics.replay_floor_count = replay_floors_.get_floor_count();
  statistics.resumption_count = client_epochs_.get_promotion_count();
  statistics.trunk_count = trunks_.count_live_trunks();
  statistics.lost_proxy_count = peers_.count_lost_members();
  statistics.restored_hint_count = hints_.get_restored_count();
  for (const auto& [key_id, flow_count] : flow_counts_by_key_) {
    if (get_key_cell(key_id) != view_.other_cells->get_local_id())
      statistics.guest_flow_count += flow_count;
    if (view_.key_ring->get_key_state(key_id) == KeyState::kSuperseded) {
      statistics.old_key_flow_count += flow_count;
    }
  }
  statistics.shed_level = overload_.get_level();
  statistics.is_serving = trunks_.is_serving();
  return statistics;
}

void Worker::advance_time(MonotonicTime now) {
  if (now == now_) return;
  const ClusterTime cluster_time = clock_.get_time(now);
  // Fencing: whatever queued up in the sockets during a pause is never forwarded. After a step
  // back, flows whose replay floors have expired are valid again (I4).
  if (now - now_ > options_.pause_threshold || cluster_time < cluster_time_) {
    adopt_epoch(output_.acquire_epoch());
    trunks_.close_all_trunks();
    requests_.discard_entries();
  }
  now_ = now;
  cluster_time_ = cluster_time;
}

// Returns why the record is unusable, or nothing if its flow is now resident.
std::optional<DropReason> Worker::insert_record(const SealedRecord& sealed) {
  const std::optional<FlowRecord> record = open_record(*view_.key_ring, sealed);
  if (!record || record->service != options_.service) return DropReason::kUnknownFlow;
  if (flows_.is_full()) return DropReason::kOverload;

  Flow& flow = flows_.insert_flow(*record);
  flow.revocation_number = revocation_number_ - 1;
  flow.window = DenseReplayWindow(replay_floors_.get_floor(flow.id, flow.expires_at));
  flow.datagram_limiter = RateLimiter(now_);
  std::optional<DropReason> reason = check_validity(flow);
  if (!reason && !identity_limits_.try_add_flow(flow, replay_floors_.get_floor_count())) {
    reason = DropReason::kIdentityShare;
  }
  if (reason) {
    flows_.erase_flow(flow);
  } else {
    ++flow_counts_by_key_[flow.key_id];
  }
  return reason;
}

void Worker::start_reads() {
  while (const std::optional<FlowId> flow_id =
             load_queue_.start_read(options_.max_concurrent_reads, kMaxRoutineReads)) {
    ++statistics_.record_read_count;
    output_.read_record(*flow_id);
  }
}

// Returns why `flow` may no longer be used, or nothing. Checking on use makes a revocation take
// effect at once, with no scan of the table.
std::optional<DropReason> Worker::check_validity(Flow& flow) const {
  if (flow.expires_at <= cluster_time_) return DropReason::kExpired;
  if (flow.revocation_number != revocation_number_) {
    flow.revocation_number = revocation_number_;
    flow.is_revoked = view_.revocations->is_revoked(flow.get_identity(), flow.get_creation_time(),
                                                    flow.certificate_tag) ||
                      view_.revocations->is_in_crl(flow.certificate_tag, flow.issuer_tag);
    flow.key_state = view_.key_ring->get_key_state(flow.key_id);
  }
  if (flow.is_revoked || flow.key_state == KeyState::kRemoved) return DropReason::kRevoked;
  return std::nullopt;
}

// A flow under a removed key stays resident, only so that its phone can be told to replace it.
bool Worker::can_contact_phone(Flow& flow) const {
  const std::optional<DropReason> reason = check_validity(flow);
  return !reason || (reason == DropReason::kRevoked && !flow.is_revoked);
}

Flow* Worker::find_valid_flow(const EndpointId& endpoint) {
  Flow* flow = flows_.find_endpoint_flow(endpoint);
  return flow == nullptr || check_validity(*flow) ? nullptr : flow;
}

void Worker::offer_endpoint_flow(Flow& flow) {
  if (flows_.offer_endpoint_flow(flow)) hints_.update_hint(flow);
}

// A flow that has returned from an eviction waits for its idle timeout. Otherwise a phone could
// reset its rate limit, and cause a store read, with every close.
void Worker::close_flow(Flow& flow) {
  constexpr std::string_view kCause = "closed by the phone";
  const RestoredHint* hint = hints_.find_restored_hint(flow.endpoint);
  if (hint != nullptr && hint->flow_id == flow.id) hints_.discard_restored_hint(flow.endpoint);
  // The superseded flow's client has usually ended. If not, its answer makes it the endpoint's
  // flow.
  Flow* superseded = flows_.find_superseded_flow(flow.endpoint);
  if (flow.is_endpoint_flow && superseded != nullptr && can_contact_phone(*superseded)) {
    send_liveness_challenge(*superseded);
  }
  if (replay_floors_.get_floor(flow.id, flow.expires_at) == 0 &&
      identity_limits_.admit_early_eviction(now_, flow)) {
    evict_flow(flow, kCause);
  } else {
    forget_path(flow, kCause);
  }
}

void Worker::forget_path(Flow& flow, std::string_view cause) {
  if (flow.is_endpoint_flow) output_.report_flow_end(flow, cause);
  path_validator_.cancel_validation(flow);
  flows_.withdraw_endpoint_flow(flow);
  flow.has_path = flow.was_displaced = false;
  hints_.update_hint(flow);
}

void Worker::evict_flow(Flow& flow, std::string_view cause) {
  if (flow.epoch_number == epoch_number_ && flow.expires_at > cluster_time_) {
    const std::size_t floor_count = replay_floors_.get_floor_count();
    replay_floors_.raise_floor(flow.id, flow.expires_at, client_epochs_.get_highest(flow));
    if (replay_floors_.get_floor_count() > floor_count) identity_limits_.count_replay_floor(flow);
  }
  forget_path(flow, cause);
  identity_limits_.remove_flow(flow);
  client_epochs_.remove_flow(flow);
  --flow_counts_by_key_[flow.key_id];
  flows_.erase_flow(flow);
  if (replay_floors_.get_floor_count() > options_.max_replay_floor_count) {
    adopt_epoch(output_.acquire_epoch());
  }
}

bool Worker::is_link_congested() const {
  return peers_.is_link_unreliable() || sender_admission_.is_limited_by_link() ||
         (capacity_.admission < RouteCapacity::kAllSecondRoutes && !is_draining_);
}

// Returns whether a flow that seems idle may be one whose keepalives do not arrive.
bool Worker::may_lose_keepalives() const {
  constexpr int kMaxMissingKeepaliveCount = 1000;
  const double missing_count = (now_ - latest_datagram_at_) / (1.0 * options_.keepalive.interval) *
                               static_cast<double>(flows_.get_flow_count());
  return overload_.get_level() >= ShedLevel::kKeepalives || is_link_congested() ||
         missing_count > kMaxMissingKeepaliveCount;
}

void Worker::evict_idle_flows() {
  if (may_lose_keepalives()) {
    idle_eviction_resumes_at_ = now_ + options_.keepalive.interval + timing::kSendTimeout;
  }
  const int timeout_factor =
      now_ >= idle_eviction_resumes_at_ || flows_.is_full() ? 1 : kIdleTimeoutFactorDuringLoss;
  const std::size_t segment_count = flows_.get_segment_count();
  const std::size_t ticks_per_sweep =
      std::max<std::size_t>(options_.idle_timeout / kSweepsPerIdleTimeout / kTickInterval, 1);
  const Duration superseded_timeout = flows_.is_full()
                                          ? std::min(kSupersededIdleTimeout, options_.idle_timeout)
                                          : options_.idle_timeout;
  for (std::size_t count = 0; count * ticks_per_sweep < segment_count; ++count) {
    eviction_segment_index_ = (eviction_segment_index_ + 1) % segment_count;
    std::vector<std::pair<Flow*, std::string_view>> evictions;
    for (Flow* flow : flows_.list_segment(eviction_segment_index_)) {
      const Duration timeout = flow->is_endpoint_flow ? options_.idle_timeout : superseded_timeout;
      const bool is_idle =
          now_ - flow->datagram_limiter.get_refill_time() >= timeout * timeout_factor;
      if (!can_contact_phone(*flow)) {
        evictions.emplace_back(flow,
                               kDropReasonNames[static_cast<std::size_t>(*check_validity(*flow))]);
      } else if (is_idle) {
        evictions.emplace_back(flow, "idle");
      }
    }
    // Hint slots are reused in this order, which must not depend on the hash seed.
    std::ranges::sort(evictions, {}, [](const auto& eviction) { return eviction.first->id; });
    for (const auto& [flow, cause] : evictions) evict_flow(*flow, cause);
  }
}

void Worker::update_peers() {
  trunks_.set_link_unreliable(peers_.is_link_unreliable());
  peers_.remove_trunks_if([&](TrunkId trunk_id) { return !trunks_.has_trunk(trunk_id); });
  peers_.set_capacity(proxy_id_, capacity_);
  peers_.update_peers(now_);
  trunks_.set_route_planner(peers_.get_route_planner());
}

ProxyStatus Worker::make_status() const {
  return {.proxy_id = proxy_id_,
          .worker_index = static_cast<std::uint16_t>(options_.worker_index),
          .worker_count = static_cast<std::uint16_t>(options_.worker_count),
          .cluster_time = cluster_time_,
          .zone = options_.zone,
          .cluster =
              ClusterSummary{.proxy_count = static_cast<std::uint32_t>(
                                 view_.route_planner->get_registered_count(proxy_id_)),
                             .active_route_count = static_cast<std::uint8_t>(options_.route_count),
                             .keepalive_interval = options_.keepalive.interval},
          .is_busy = is_busy(),
          .revocation_digest = view_.revocations->digest,
          .capacity = capacity_,
          .epoch = shorten_epoch(epoch_)};
}

}  // namespace sigedge::proxy
