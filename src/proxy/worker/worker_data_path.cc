// The part of Worker that handles one datagram or one relayed frame.

#include "protocol/routing/cell_map.h"
#include "protocol/wire/address_token.h"
#include "proxy/worker/worker.h"

namespace sigedge::proxy {
namespace {

constexpr std::size_t kTypicalBatchSize = 64;
constexpr int kKeepalivesPerIdleTimeout = 3;
constexpr Duration kKeepaliveTolerance = 3s;
// A phone repeats a keepalive after 750 ms, which includes its round trip.
constexpr Duration kMaxKeepaliveLoadTime = 400ms;

RelayedFrame make_relayed_frame(const Flow& flow, ByteView encoded_frame) {
  return {.endpoint = flow.endpoint,
          .identity = flow.get_identity(),
          .frame = encoded_frame,
          .flow_created_at = flow.get_creation_time(),
          .certificate_tag = flow.certificate_tag};
}

RelayedFrame make_relayed_frame(const Flow& flow, const Frame& frame, PlaintextBuffer& buffer) {
  ByteWriter encoded(buffer);
  write_frame(encoded, frame);
  return make_relayed_frame(flow, encoded.get_written());
}

ByteView encode_plaintext(std::uint64_t echo, const FrameList& frames, PlaintextBuffer& buffer) {
  ByteWriter plaintext(buffer);
  plaintext.write_u64(echo);
  for (const Frame& frame : frames) write_frame(plaintext, frame);
  return plaintext.get_written();
}

PresenceReport make_presence_report(const Flow& flow) {
  return {.endpoint = flow.endpoint,
          .is_present = true,
          .identity = flow.get_identity(),
          .flow_created_at = flow.get_creation_time(),
          .certificate_tag = flow.certificate_tag};
}

}  // namespace

void Worker::prefetch_for_datagrams(std::span<const ByteView> datagrams) const {
  absl::InlinedVector<FlowId, kTypicalBatchSize> flow_ids;
  for (const ByteView datagram : datagrams) {
    if (const auto header = decode_datagram_header(datagram)) flow_ids.push_back(header->flow_id);
  }
  for (const FlowId& flow_id : flow_ids) keepalive_delays_.prefetch_entries(flow_id);
  flows_.prefetch_flows(flow_ids);
}

void Worker::prefetch_for_trunk_messages(std::span<const ByteView> messages) const {
  absl::InlinedVector<EndpointId, kTypicalBatchSize> endpoints;
  for (const ByteView message : messages) {
    const std::optional<TrunkMessage> decoded = decode_trunk_message(message);
    const auto* relayed = decoded ? std::get_if<RelayedFrame>(&*decoded) : nullptr;
    if (relayed != nullptr) endpoints.push_back(relayed->endpoint);
  }
  flows_.prefetch_endpoint_flows(endpoints);
}

void Worker::handle_datagram(MonotonicTime now, const PhonePath& source, ByteView datagram) {
  advance_time(now);
  ++statistics_.received_datagram_count;
  if (get_traffic_class(datagram) == TrafficClass::kOrdinary)
    ++sender_admission_.get_counts().received;
  const std::optional<DatagramHeader> header = decode_datagram_header(datagram);
  if (!header || header->direction != Direction::kUplink) return count_drop(DropReason::kMalformed);

  if (Flow* flow = flows_.find_flow(header->flow_id)) {
    receive_datagram(*flow, *header, source, datagram);
  } else if (header->epoch == Epoch{} && source.transport == Transport::kUdp &&
             !admit_discovery(header->traffic_class)) {
    count_drop(DropReason::kOverload);
  } else {
    load_flow(header->flow_id, source, datagram);
  }
}

// Returns why the record of `flow_id` is not worth a read, or nothing.
std::optional<DropReason> Worker::check_loadability(const FlowId& flow_id) const {
  if (select_worker(get_shard(flow_id), options_.worker_count) != options_.worker_index) {
    return DropReason::kWrongWorker;
  }
  if (!verify_flow_id(*view_.key_ring, flow_id, cluster_time_)) return DropReason::kInvalidFlowId;
  if (load_queue_.is_unusable(flow_id)) return DropReason::kUnknownFlow;
  return std::nullopt;
}

void Worker::load_flow(const FlowId& flow_id, const PhonePath& source, ByteView datagram) {
  if (const auto reason = check_loadability(flow_id)) return count_drop(*reason);
  if (flows_.is_full()) return count_drop(DropReason::kOverload);
  const IdentityTag identity_tag = *decode_identity_tag(*view_.key_ring, flow_id, cluster_time_);
  if (const auto reason =
          load_queue_.hold_datagram(flow_id, identity_tag, {now_, source, copy_bytes(datagram)})) {
    return count_drop(*reason);
  }
  start_reads();
}

void Worker::receive_datagram(Flow& flow, const DatagramHeader& header, const PhonePath& source,
                              ByteView datagram, Duration load_time) {
  if (!can_contact_phone(flow)) return count_drop(*check_validity(flow));

  PlaintextBuffer buffer;
  std::optional<ByteView> plaintext;
  if (header.epoch == epoch_ && (flow.is_resumed || header.client_epoch == ClientEpoch{}))
    plaintext = open_datagram(get_traffic_keys(flow).uplink, datagram, buffer);
  // The cached key proves the current client epoch, which saves looking it up.
  const bool is_current_client = plaintext.has_value();
  if (!plaintext &&
      (header.epoch != epoch_ || flow.is_resumed || header.client_epoch != ClientEpoch{})) {
    plaintext = open_datagram(key_deriver_.derive_key(flow.secret, Direction::kUplink, flow.id,
                                                      header.epoch, header.client_epoch),
                              datagram, buffer);
  }
  if (!plaintext) return count_drop(DropReason::kAuthentication);

  // Only under its own epoch does a worker know which datagrams were already accepted (I3).
  if (header.epoch != epoch_) {
    send_resync(flow, source, header);
    return count_drop(DropReason::kStaleEpoch);
  }

  ByteReader reader(*plaintext);
  FrameList frames = read_frames(reader);
  if (!reader.is_valid() || header.sequence_number >= kUplinkSequenceLimit) {
    return count_drop(DropReason::kMalformed);
  }
  const Acceptance acceptance =
      is_current_client
          ? ClientEpochTable::try_accept_current(flow, header.sequence_number)
          : client_epochs_.try_accept_other(flow, header.client_epoch, header.sequence_number);
  if (acceptance == Acceptance::kBelowFloor) {
    send_reply(flow.secret, source, header, {SequenceFloorFrame{client_epochs_.get_highest(flow)}});
  }
  if (acceptance < Acceptance::kCandidate) return count_drop(DropReason::kReplay);
  flow.epoch_number = epoch_number_;
  if (flow.key_state == KeyState::kRemoved) {
    if (find_frame<CloseFrame>(frames) != nullptr) return evict_flow(flow, "key removed");
    send_reply(flow.secret, source, header, {RenewFrame{}});
    return count_drop(DropReason::kRevoked);
  }
  // Only fresh, authentic datagrams count, so that nobody else can use up a phone's limit.
  if (!admit_frames(flow, frames)) return;
  if (header.traffic_class == TrafficClass::kOrdinary) ++sender_admission_.get_counts().authentic;
  if (source.transport == Transport::kUdp) {
    latest_datagram_at_ = now_;
  } else if (is_link_congested() && flow.has_path && flow.path.transport == Transport::kUdp) {
    // The phone takes congestion for blocked UDP, and on TCP it would send twice the packets.
    if (acceptance == Acceptance::kCurrent) {
      send_frames(flow, source, flow.window.get_highest(),
                  {overload_frame_.value_or(OverloadFrame{})});
    }
    output_.reject_stream(source.address);
    return count_drop(DropReason::kOverload);
  } else {
    output_.confirm_stream(source.address, flow.get_identity());
  }

  // A keepalive that has timed out gets only the challenge. A reply would be a round-trip sample.
  if (load_time > kMaxKeepaliveLoadTime) {
    frames.erase(std::remove_if(frames.begin(), frames.end(),
                                [](const Frame& frame) {
                                  return std::holds_alternative<KeepaliveFrame>(frame);
                                }),
                 frames.end());
  }
  if (acceptance == Acceptance::kCandidate &&
      !handle_candidate_frames(flow, header, source, frames))
    return;
  handle_frames(flow, source, frames, header.sequence_number);
}

// Unless `source` is validated, the replies to it total less than twice
// the size of the datagram, and nothing else is sent there (I7).
void Worker::handle_frames(Flow& flow, const PhonePath& source, const FrameList& frames,
                           std::uint32_t sequence_number) {
  const bool is_newest = sequence_number == flow.window.get_highest();
  FrameList reply;
  for (const Frame& frame : frames) {
    if (const auto* ack = std::get_if<AckFrame>(&frame)) relay_ack(flow, *ack);
    if (const auto* fragment = std::get_if<FragmentFrame>(&frame)) {
      reply = submit_uplink_fragment(flow, source, *fragment, find_frame<GatewayNameFrame>(frames));
    }
  }
  const auto* keepalive = find_frame<KeepaliveFrame>(frames);
  if (keepalive != nullptr) reply.clear();  // Its own reply says the same.
  if (find_frame<CloseFrame>(frames) != nullptr) {
    if (is_newest) close_flow(flow);
    return;
  }
  if (const auto* probe = find_frame<MtuProbeFrame>(frames)) {
    if (is_full_size(*probe)) {
      send_frames(flow, source, flow.window.get_highest(), {make_mtu_probe(Direction::kDownlink)});
    }
    // A phone on TCP tests UDP with this, so it must not move the flow.
    if (!flow.has_path || flow.path.transport != source.transport) return;
  }

  const bool had_path = flow.has_path;
  const bool was_validated = flow.is_validated_path(source);
  const auto* response = find_frame<PathResponseFrame>(frames);
  PathValidator::Challenges challenges;
  if (is_newest && !flow.is_validated_path(source) &&
      (response == nullptr || !path_validator_.expects_response(flow, source, response->token))) {
    challenges = path_validator_.challenge_path(now_, flow, source);
  }
  if (challenges.for_current_path) {
    send_frames(flow, flow.path, flow.window.get_highest(), {*challenges.for_current_path});
  }
  if (response != nullptr) handle_path_response(flow, source, response->token);
  // The grant's token answers the challenge of a first path. It never moves a flow.
  if (const auto* proof = find_frame<AddressTokenFrame>(frames);
      proof != nullptr && challenges.for_candidate && !flow.has_path &&
      cluster_time_ - flow.get_creation_time() <= kPathTokenLifetime &&
      verify_address_token(*view_.key_ring, flow.id, source.address.ip, proof->token)) {
    handle_path_response(flow, source, challenges.for_candidate->token);
  }
  if (challenges.for_candidate && !flow.is_validated_path(source)) {
    reply.emplace_back(*challenges.for_candidate);
  }
  if (!flow.is_endpoint_flow) offer_endpoint_flow(flow);
  if (!flow.is_endpoint_flow && flow.has_path && !had_path) start_liveness_check(flow);
  if ((keepalive != nullptr || !was_validated) && flow.is_endpoint_flow &&
      flow.is_validated_path(source)) {
    send_path_notices(flow);
  }

  if (keepalive != nullptr) answer_keepalive(flow, source, frames, !was_validated, reply);
  if (!reply.empty()) send_frames(flow, source, flow.window.get_highest(), reply);

  // A flow that has missed a keepalive loses the endpoint to any flow that still sends them.
  if (flow.is_endpoint_flow || keepalive == nullptr || !flow.is_validated_path(source)) return;
  Flow& endpoint_flow = *flows_.find_endpoint_flow(flow.endpoint);
  const Duration max_keepalive_gap =
      std::max(options_.idle_timeout, timing::compute_idle_timeout(options_.keepalive.interval)) /
      kKeepalivesPerIdleTimeout;
  if (now_ - endpoint_flow.datagram_limiter.get_refill_time() > max_keepalive_gap) {
    evict_flow(endpoint_flow, "replaced by an older flow");
    offer_endpoint_flow(flow);
  }
}

void Worker::handle_path_response(Flow& flow, const PhonePath& source, std::uint64_t token) {
  const bool was_validated = flow.is_validated_path(source);
  for (const Bytes& frame : path_validator_.handle_response(flow, source, token)) {
    send_encoded_frame(flow, frame);
  }
  if (was_validated || !flow.is_validated_path(source)) return;
  ++statistics_.path_validation_count;
  hints_.update_hint(flow);
}

void Worker::answer_keepalive(const Flow& flow, const PhonePath& source, const FrameList& frames,
                              bool is_new_path, FrameList& reply) {
  ++statistics_.keepalive_count;
  sender_admission_.get_link().count_keepalive();
  if (is_draining_ || !trunks_.is_serving_endpoint(flow.endpoint)) {
    reply.emplace_back(UnavailableFrame{});
  }
  const auto* status = find_frame<PhoneStatusFrame>(frames);
  const bool is_quiet = status != nullptr && status->is_quiet;
  const GatewayOfferFrame offer =
      is_quiet ? GatewayOfferFrame{} : trunks_.make_offer(flow.endpoint);
  const std::uint32_t timestamp = find_frame<KeepaliveFrame>(frames)->timestamp;
  keepalive_delays_.add_keepalive(now_, flow.id, timestamp, is_quiet);
  if (flow.is_validated_path(source) &&
      !add_route_updates(flow, frames, is_new_path, offer.gateway_ids.front(), reply)) {
    return;
  }
  const auto worker_count = static_cast<std::int64_t>(options_.worker_count);
  const bool is_leaving_cell =
      view_.is_cell_draining && get_key_cell(flow.key_id) == view_.other_cells->get_local_id();
  if ((flow.key_state == KeyState::kSuperseded || is_leaving_cell) &&
      overload_.get_level() == ShedLevel::kNothing &&
      renewal_limiter_.try_acquire(
          now_, {options_.renewals_per_s, std::max(options_.renewals_per_s, worker_count)},
          worker_count)) {
    reply.emplace_back(RenewFrame{});
  }
  if (is_quiet && reply.empty() && !trunks_.is_minority(flow.endpoint) && !should_change_cell(flow))
    return;

  reply.emplace_back(KeepaliveReplyFrame{timestamp, cluster_time_, is_checked_path(flow, source)});
  reply.emplace_back(is_quiet ? trunks_.make_offer(flow.endpoint) : offer);
}

// Returns the reply. A draining worker still relays, so it need not make the phone resend.
FrameList Worker::relay_fragment(const Flow& flow, const PhonePath& source,
                                 const FragmentFrame& fragment, const GatewayNameFrame* name) {
  PlaintextBuffer buffer;
  RelayedFrame relayed = make_relayed_frame(flow, fragment, buffer);
  if (is_checked_path(flow, source)) relayed.phone_address = flow.path.address;
  if (const CellId home = get_key_cell(flow.key_id);
      home != get_key_cell(view_.key_ring->get_active_key_id())) {
    relayed.guest_home = home;
  }
  const bool needs_offer = trunks_.relay_fragment(now_, flow.id, relayed, fragment, name);

  FrameList reply;
  if (!trunks_.is_serving_endpoint(flow.endpoint)) reply.emplace_back(UnavailableFrame{});
  if (needs_offer || should_change_cell(flow))
    reply.emplace_back(trunks_.make_offer(flow.endpoint));
  return reply;
}

bool Worker::should_change_cell(const Flow& flow) const {
  return !trunks_.reaches_core() && view_.other_cells->get_digest(get_key_cell(flow.key_id)) != 0;
}

bool Worker::admit_frames(Flow& flow, const FrameList& frames) {
  const auto* fragment = find_frame<FragmentFrame>(frames);
  const auto* name = find_frame<GatewayNameFrame>(frames);
  const bool is_new_request =
      fragment != nullptr && name != nullptr && name->priority > MessagePriority::kNormal;
  if (is_new_request ? identity_limits_.admit_new_request(now_, flow, fragment->message_id)
                     : identity_limits_.admit_datagram(now_, flow)) {
    return true;
  }
  FragmentOutcome outcome{flow.id, DropReason::kRateLimit};
  if (is_new_request && fragment->index + 1 == fragment->count &&
      identity_limits_.admit_refusal(now_)) {
    outcome.refusal = {fragment->message_id.number};
  }
  complete_fragment(outcome);
  return false;
}

void Worker::complete_fragment(const FragmentOutcome& outcome) {
  if (outcome.drop_reason) {
    count_drop(*outcome.drop_reason);
  } else {
    ++statistics_.uplink_fragment_count;
    ++sender_admission_.get_counts().served;
  }
  const Flow* flow = outcome.refusal ? flows_.find_flow(outcome.flow_id) : nullptr;
  if (flow != nullptr && flow->has_path && flow->epoch_number == epoch_number_) {
    send_frames(*flow, flow->path, flow->window.get_highest(), {*outcome.refusal});
  }
}

void Worker::relay_ack(const Flow& flow, const AckFrame& ack) {
  const std::optional<TrunkId> trunk_id = trunks_.find_sender_trunk(ack.message_id.sender_instance);
  if (!trunk_id) return count_drop(DropReason::kNoGateway);
  PlaintextBuffer buffer;
  if (!trunks_.send_message(*trunk_id, make_relayed_frame(flow, ack, buffer))) {
    count_drop(DropReason::kOverload);
  }
}

// Returns whether flow.path is known to reach the phone that sends from `path`.
bool Worker::is_checked_path(const Flow& flow, const PhonePath& path) const {
  return flow.is_validated_path(path) || path_validator_.has_rejected(flow, path);
}

void Worker::relay_downlink_frame(TrunkId trunk_id, const RelayedFrame& relayed) {
  Flow* flow = find_valid_flow(relayed.endpoint);
  // A prompt costs the phone three datagrams, so it waits for a query. Until then, the phone's
  // other routes serve it.
  if (flow == nullptr || flow->epoch_number != epoch_number_) {
    const RestoredHint* hint = flow == nullptr ? find_usable_hint(relayed.endpoint) : nullptr;
    const bool has_hint = hint != nullptr && now_ < hint->awaited_until;
    const bool holds_frame = has_hint && !relayed.needs_live_path;
    if (has_hint) use_restored_hint(relayed.endpoint, holds_frame ? relayed.frame : ByteView());
    PresenceReport report =
        holds_frame ? PresenceReport{.endpoint = relayed.endpoint} : make_absence_report(relayed);
    report.is_present = has_hint;
    trunks_.send_message(trunk_id, report);
    return;
  }
  const std::uint8_t frame_type = ByteReader(relayed.frame).read_u8();
  // Without acknowledgements, an older client of the endpoint would move to a proxy that lacks the
  // newer flow, and receive the endpoint's requests there.
  Flow* superseded =
      frame_type == AckFrame::kType ? flows_.find_superseded_flow(relayed.endpoint) : nullptr;
  if (superseded != nullptr && superseded->has_path &&
      superseded->path.address != flow->path.address &&
      now_ - superseded->datagram_limiter.get_refill_time() < timing::kSendTimeout &&
      !check_validity(*superseded)) {
    send_encoded_frame(*superseded, relayed.frame);
  }
  const bool is_held = path_validator_.hold_frame(*flow, relayed.frame);
  if (flow->has_path) {
    send_encoded_frame(*flow, relayed.frame);
  } else if (!is_held) {
    return count_drop(DropReason::kUnvalidatedPath);
  }
  if (frame_type != FragmentFrame::kType) return;
  ++statistics_.downlink_fragment_count;
  sender_admission_.get_link().count_fragment();
  // A phone leaves an evicted route without a CLOSE, so the gateway should add another copy.
  if (now_ - flow->datagram_limiter.get_refill_time() >
      options_.keepalive.interval + kKeepaliveTolerance) {
    trunks_.send_message(trunk_id,
                         PresenceReport{.endpoint = relayed.endpoint, .is_present = true});
  }
  ++sender_admission_.get_counts().served;
}

void Worker::answer_query(TrunkId trunk_id, const PresenceQuery& query) {
  const Flow* flow = find_valid_flow(query.endpoint);
  RestoredHint* hint = flow == nullptr ? find_usable_hint(query.endpoint) : nullptr;
  PresenceReport report =
      flow != nullptr ? make_presence_report(*flow)
                      : PresenceReport{.endpoint = query.endpoint, .is_present = hint != nullptr};
  if (hint != nullptr) {
    hint->awaited_until = now_ + timing::kSendTimeout;
    use_restored_hint(query.endpoint, {});
  } else if (flow != nullptr && flow->has_path && flow->epoch_number != epoch_number_) {
    send_prompt(*flow, flow->path);
  }
  report.query_number = query.query_number;
  trunks_.send_message(trunk_id, report);
}

void Worker::add_path_watch(TrunkId trunk_id, const PathWatch& watch) {
  path_watches_.add_watch(watch.endpoint, trunk_id);
  const Flow* flow = find_valid_flow(watch.endpoint);
  if (flow != nullptr && flow->get_creation_time() == watch.flow_created_at && flow->has_path &&
      !flow->is_validating) {
    send_path_notices(*flow);
  }
}

void Worker::send_path_notices(const Flow& flow) {
  for (const TrunkId trunk_id : path_watches_.take_watches(flow.endpoint)) {
    RelayedFrame notice = make_relayed_frame(flow, {});
    notice.phone_address = flow.path.address;
    if (trunks_.has_trunk(trunk_id)) trunks_.send_message(trunk_id, notice);
  }
}

void Worker::send_frames(const Flow& flow, const PhonePath& path, std::uint64_t echo,
                         const FrameList& frames) {
  PlaintextBuffer buffer;
  ByteView plaintext = encode_plaintext(echo, frames, buffer);
  if (frames.size() < kMaxFrameCount)
    plaintext = append_overload_frame(flow, path, buffer, plaintext.size());
  send_plaintext(flow, path, plaintext);
}

void Worker::send_reply(const SecretKey& secret, const PhonePath& path,
                        const DatagramHeader& trigger, const FrameList& frames) {
  PlaintextBuffer plaintext_buffer;
  const ByteView plaintext = encode_plaintext(trigger.sequence_number, frames, plaintext_buffer);
  const AeadKey key = key_deriver_.derive_key(secret, Direction::kDownlink, trigger.flow_id, epoch_,
                                              trigger.client_epoch);
  DatagramBuffer buffer;
  output_.send_datagram(path,
                        sealer_.seal_datagram(key, trigger.flow_id, epoch_, plaintext, buffer));
}

void Worker::send_encoded_frame(const Flow& flow, ByteView frame) {
  PlaintextBuffer buffer;
  ByteWriter plaintext(buffer);
  plaintext.write_u64(flow.window.get_highest());
  plaintext.write_bytes(frame);
  send_plaintext(flow, flow.path,
                 append_overload_frame(flow, flow.path, buffer, plaintext.get_written().size()));
}

void Worker::send_plaintext(const Flow& flow, const PhonePath& path, ByteView plaintext) {
  DatagramBuffer buffer;
  const AeadKey& key = get_traffic_keys(flow).downlink;
  ++statistics_.sent_datagram_count;
  output_.send_datagram(path, sealer_.seal_datagram(key, flow.id, epoch_, plaintext, buffer));
}

const TrafficKeys& Worker::get_traffic_keys(const Flow& flow) {
  if (flow.keys.epoch_number != epoch_number_) {
    const auto derive_key = [&,
                             client_epoch = client_epochs_.get_current(flow)](Direction direction) {
      return key_deriver_.derive_key(flow.secret, direction, flow.id, epoch_, client_epoch);
    };
    flow.keys = {derive_key(Direction::kUplink), derive_key(Direction::kDownlink), epoch_number_};
  }
  return flow.keys;
}

void Worker::count_drop(DropReason reason, std::size_t datagram_count) {
  statistics_.drop_counts[static_cast<std::size_t>(reason)] += datagram_count;
}

}  // namespace sigedge::proxy
