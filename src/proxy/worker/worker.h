#pragma once

#include <deque>
#include <map>

#include "protocol/cluster_clock.h"
#include "protocol/records/flow_record.h"
#include "protocol/wire/datagram.h"
#include "protocol/wire/traffic_key_deriver.h"
#include "proxy/flows/client_epoch_table.h"
#include "proxy/flows/flow_table.h"
#include "proxy/flows/hint_table.h"
#include "proxy/flows/identity_limits.h"
#include "proxy/flows/load_queue.h"
#include "proxy/flows/notice_scan.h"
#include "proxy/flows/path_validator.h"
#include "proxy/flows/path_watches.h"
#include "proxy/flows/replay_floor_table.h"
#include "proxy/gateways/gateway_trunks.h"
#include "proxy/gateways/peer_monitor.h"
#include "proxy/overload/arrival_ramp.h"
#include "proxy/overload/fragment_queue.h"
#include "proxy/overload/keepalive_delay_meter.h"
#include "proxy/overload/sender_admission.h"
#include "proxy/worker_types.h"

namespace sigedge::proxy {

// The data path for the flows of one shard set: it authenticates datagrams, answers keepalives,
// and relays message frames between phones and gateways. It performs no I/O and reads no clock.
// `now` must not decrease between calls. Not thread-safe.
class Worker {
 public:
  static constexpr Duration kTickInterval = 50ms;
  // Between two datagrams to the address of one hint.
  static constexpr Duration kMinPromptInterval = 500ms;

  // `clock` must be set. `clock`, `random` and `output` must outlive the Worker.
  Worker(MonotonicTime now, WorkerOptions options, const Epoch& epoch, WorkerView view,
         const ClusterClock& clock, RandomSource& random, WorkerOutput& output);

  void handle_datagram(MonotonicTime now, const PhonePath& source, ByteView datagram);

  void handle_record(MonotonicTime now, const SealedRecord& sealed);
  void handle_read_failure(MonotonicTime now, const FlowId& flow_id, ReadFailure failure);

  // The caller connects to every gateway worker, and reconnects with a new `trunk_id`.
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(MonotonicTime now, TrunkId trunk_id);

  // Optional. Calling these before a batch of inputs is handled overlaps its cache misses.
  void prefetch_for_datagrams(std::span<const ByteView> datagrams) const;
  void prefetch_for_trunk_messages(std::span<const ByteView> messages) const;

  // Optional. Report after each read of `queue` whether it still has datagrams, and before each
  // tick that it has dropped some.
  void set_backlog(MonotonicTime now, TrafficClass queue, bool has_backlog);
  void record_drop(TrafficClass queue) { overload_.record_drop(queue); }
  // Returns whether TrafficClass::kNewRoute should be read as often as the others.
  [[nodiscard]] bool admits_new_routes() const { return overload_.admits_new_routes(); }
  // Optional. Call it after each batch of inputs and each tick, and again while
  // has_queued_requests(). Until the next call, at most `max_served_count` fragments of new
  // requests are relayed, and the others wait.
  void finish_batch(MonotonicTime now, std::size_t max_served_count, UnreadInput input = {});
  [[nodiscard]] bool has_queued_requests() const { return !requests_.is_empty(); }
  // What the socket for messages should pass. It changes only in a tick.
  [[nodiscard]] const RequestFilter& get_request_filter() const {
    return sender_admission_.get_filter();
  }

  // Call every kTickInterval.
  void handle_tick(MonotonicTime now);
  // Lets a few more flows without priority become resident. Call it after each tick, and between
  // reads of the sockets while has_deferred_loads().
  void finish_deferred_loads(MonotonicTime now);
  [[nodiscard]] bool has_deferred_loads() const { return load_queue_.has_deferred_records(); }

  void set_view(WorkerView view);
  void set_capacity(const RouteCapacity& capacity);
  // Switches to an epoch that another worker acquired. This worker must never have used it.
  void adopt_epoch(const Epoch& epoch);
  // Directs every phone to other proxies, and keeps relaying meanwhile.
  void start_drain(MonotonicTime now);
  [[nodiscard]] bool is_drained() const { return now_ >= drained_at_; }

  [[nodiscard]] const Epoch& get_epoch() const { return epoch_; }
  [[nodiscard]] const FlowTable& get_flow_table() const { return flows_; }
  // That of the view, with what the gateways have reported.
  [[nodiscard]] const std::shared_ptr<const RoutePlanner>& get_route_planner() const {
    return peers_.get_route_planner();
  }
  [[nodiscard]] WorkerStatistics get_statistics() const;
  std::optional<Duration> take_keepalive_delay() { return keepalive_delays_.take_delay(); }

 private:
  struct LivenessCheck {
    MonotonicTime started_at;
    MonotonicTime deadline;  // Of the latest challenge.
    FlowId candidate_id;     // Gets its endpoint unless the endpoint's flow answers.
  };

  // worker_data_path.cc: what happens to one datagram or frame.
  void load_flow(const FlowId& flow_id, const PhonePath& source, ByteView datagram);
  [[nodiscard]] std::optional<DropReason> check_loadability(const FlowId& flow_id) const;
  void receive_datagram(Flow& flow, const DatagramHeader& header, const PhonePath& source,
                        ByteView datagram, Duration load_time = {});
  void handle_frames(Flow& flow, const PhonePath& source, const FrameList& frames,
                     std::uint32_t sequence_number);
  void handle_path_response(Flow& flow, const PhonePath& source, std::uint64_t token);
  void answer_keepalive(const Flow& flow, const PhonePath& source, const FrameList& frames,
                        bool is_new_path, FrameList& reply);
  FrameList relay_fragment(const Flow& flow, const PhonePath& source, const FragmentFrame& fragment,
                           const GatewayNameFrame* name);
  // Returns whether this cell lacks a core, and `flow` has another cell.
  [[nodiscard]] bool should_change_cell(const Flow& flow) const;
  // Applies the rate limits to a datagram, and refuses a new request that exceeds them.
  bool admit_frames(Flow& flow, const FrameList& frames);
  void complete_fragment(const FragmentOutcome& outcome);
  void relay_ack(const Flow& flow, const AckFrame& ack);
  [[nodiscard]] bool is_checked_path(const Flow& flow, const PhonePath& path) const;
  void relay_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed);
  void answer_query(TrunkId trunk_id, const PresenceQuery& query);
  void add_path_watch(TrunkId trunk_id, const PathWatch& watch);
  void send_path_notices(const Flow& flow);
  void send_frames(const Flow& flow, const PhonePath& path, std::uint64_t echo,
                   const FrameList& frames);
  // Seals for the process that sent `trigger`, which need not be the flow's current one.
  void send_reply(const SecretKey& secret, const PhonePath& path, const DatagramHeader& trigger,
                  const FrameList& frames);
  void send_encoded_frame(const Flow& flow, ByteView frame);
  void send_plaintext(const Flow& flow, const PhonePath& path, ByteView plaintext);
  const TrafficKeys& get_traffic_keys(const Flow& flow);
  void count_drop(DropReason reason, std::size_t datagram_count = 1);

  // worker.cc: the lifetime of flows and epochs.
  void advance_time(MonotonicTime now);
  void finish_load(const SealedRecord& sealed);
  std::optional<DropReason> insert_record(const SealedRecord& sealed);
  void start_reads();
  std::optional<DropReason> check_validity(Flow& flow) const;
  bool can_contact_phone(Flow& flow) const;
  Flow* find_valid_flow(const EndpointId& endpoint);
  void offer_endpoint_flow(Flow& flow);
  void close_flow(Flow& flow);
  void forget_path(Flow& flow, std::string_view cause);
  void evict_flow(Flow& flow, std::string_view cause);
  [[nodiscard]] bool is_link_congested() const;
  [[nodiscard]] bool may_lose_keepalives() const;
  void evict_idle_flows();
  void update_peers();
  [[nodiscard]] ProxyStatus make_status() const;

  // worker_overload.cc: new requests for which the worker has no time.
  FrameList submit_uplink_fragment(const Flow& flow, const PhonePath& source,
                                   const FragmentFrame& fragment, const GatewayNameFrame* name);
  // `message` is the encoding of `relayed`.
  void submit_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed, ByteView message);
  void serve_request(const FragmentQueue::Entry& entry);
  [[nodiscard]] bool is_busy() const;
  void update_overload_frame();
  // Returns the plaintext, whose first `size` bytes `buffer` has already.
  ByteView append_overload_frame(const Flow& flow, const PhonePath& path, PlaintextBuffer& buffer,
                                 std::size_t size) const;

  // worker_liveness.cc: which of an endpoint's clients still runs.
  // Returns whether the datagram has made its client epoch the current one. If not, it is handled.
  bool handle_candidate_frames(Flow& flow, const DatagramHeader& header, const PhonePath& source,
                               const FrameList& frames);
  void send_liveness_challenge(const Flow& flow);
  void start_liveness_check(const Flow& candidate);
  void finish_liveness_checks();

  // worker_routes.cc: plans, and unprompted datagrams.
  // Returns false if the keepalive should get no reply.
  bool add_route_updates(const Flow& flow, const FrameList& frames, bool is_new_path,
                         GatewayId offered_id, FrameList& reply);
  bool admit_discovery(TrafficClass traffic_class);
  void send_notices();
  RestoredHint* find_usable_hint(const EndpointId& endpoint);
  void use_restored_hint(const EndpointId& endpoint, ByteView frame);
  void send_resync(const Flow& flow, const PhonePath& path, const DatagramHeader& trigger);
  // Tells a guest that this cell lacks its record.
  void report_missing_copy(const HeldDatagram& probe);
  void send_prompt(const Flow& flow, const PhonePath& path);

  const WorkerOptions options_;
  const ProxyId proxy_id_;
  const ClusterClock& clock_;
  WorkerOutput& output_;

  MonotonicTime now_;
  ClusterTime cluster_time_;
  WorkerView view_;
  std::uint16_t revocation_number_ = 0;
  Epoch epoch_;
  MonotonicTime epoch_adopted_at_ = now_;
  std::uint32_t epoch_number_ = 1;
  DatagramSealer sealer_;
  TrafficKeyDeriver key_deriver_;

  FlowTable flows_;
  std::map<KeyId, std::size_t> flow_counts_by_key_;
  RateLimiter renewal_limiter_;
  IdentityLimits identity_limits_;
  ReplayFloorTable replay_floors_;
  ClientEpochTable client_epochs_;
  LoadQueue load_queue_;
  PathValidator path_validator_;
  PathWatches path_watches_;
  std::deque<LivenessCheck> liveness_checks_;  // By deadline.
  GatewayTrunks trunks_;
  OverloadMonitor overload_;
  FragmentQueue requests_;
  SenderAdmission sender_admission_;
  Duration socket_delay_{};
  AdmissionPublisher level_publisher_;
  std::optional<OverloadFrame> overload_frame_;
  PeerMonitor peers_;
  RouteCapacity capacity_{.weight = options_.weight};
  ArrivalRamp arrival_ramp_;
  RouteAllowance arrival_allowance_;  // Of idle phones from another cell.
  KeepaliveDelayMeter keepalive_delays_{options_.keepalive.interval};
  NoticeScan notices_;
  HintTable hints_;
  WorkerStatistics statistics_;

  std::size_t load_allowance_;  // Further records are deferred.
  std::size_t eviction_segment_index_ = 0;
  MonotonicTime latest_datagram_at_;  // Of those accepted on UDP.
  MonotonicTime idle_eviction_resumes_at_;
  bool is_draining_ = false;
  MonotonicTime drained_at_ = kNoDeadline;
};

}  // namespace sigedge::proxy
