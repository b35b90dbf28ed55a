// The part of Relay that decides which gateway delivers a phone's message, and reassembles it.
#include "gateway/relay/relay.h"
#include "protocol/limits.h"

namespace sigedge::gateway {

void Relay::confirm_delivery(MonotonicTime /*now*/, const MessageKey& key, CoreNodeId core_node) {
  for (const ProxyId proxy_id : receiver_.confirm_delivery(key, core_node)) {
    send_frame(key.peer, proxy_id, AckFrame{.message_id = key.id, .core_node = core_node});
  }
}

std::optional<GatewayId> Relay::find_detour(ProxyId proxy_id, const EndpointId& endpoint,
                                            CoreNodeId node) const {
  const std::optional<GatewayId> gateway_id =
      locator_.get_trunks(endpoint).find_detour(proxy_id, endpoint, node);
  return gateway_id == get_gateway_id() ? std::nullopt : gateway_id;
}

void Relay::send_on_detour(const UplinkMessage& message, const Detour& detour) {
  ++statistics_.detoured_message_count;
  const auto count = static_cast<std::uint8_t>((message.content.size() - 1) / kFragmentSize + 1);
  for (std::uint8_t index = 0; index < count; ++index) {
    const ByteView remainder = message.content.subspan(index * kFragmentSize);
    ByteArray<kMaxDownlinkFramesSize> buffer;
    ByteWriter encoded(buffer);
    write_frame(encoded, FragmentFrame{message.key.id, message.key.deadline, index, count,
                                       remainder.first(std::min(remainder.size(), kFragmentSize))});
    RelayedFrame relayed{message.key.peer,        message.identity,      encoded.get_written(),
                         message.flow_created_at, message.phone_address, message.certificate_tag};
    relayed.guest_home = message.guest_home;
    locator_.get_trunks(message.key.peer)
        .send_message(message.proxy_id, message.key.peer, DetouredFrame{detour, relayed},
                      hash_identity(message.identity));
  }
}

void Relay::watch_path(const UplinkMessage& message) {
  trunks_.send_message(message.proxy_id, message.key.peer,
                       PathWatch{message.key.peer, *message.flow_created_at},
                       hash_identity(message.identity));
}

void Relay::watch_paths(const EndpointId& endpoint) {
  if (is_listener_endpoint(endpoint)) return;
  const EndpointState& state = locator_.get_state(now_, endpoint);
  for (const ProxyId proxy_id : locator_.list_candidates(endpoint, state)) {
    trunks_.send_message(proxy_id, endpoint, PathWatch{endpoint}, state.identity);
  }
}

// Returns whether the fragment must not count here. A copy of a complete message is only
// acknowledged, however late it is.
bool Relay::try_return_fragment(TrunkId trunk_id, const TrunkMessage& message,
                                const FragmentFrame& fragment) {
  const RelayedFrame& relayed = *find_relayed_frame(message);
  const PeerMessageId id{relayed.endpoint, fragment.message_id};
  const bool is_given_up = given_up_messages_.find_value(id) != nullptr;
  const auto is_incomplete = [&] {
    return !receiver_.is_complete({relayed.endpoint, fragment.message_id, fragment.deadline});
  };
  // A retransmission without a request has no other gateway left.
  if (!relayed.return_request)
    return is_given_up && relayed.is_first_transmission && is_incomplete();

  const ReturnRequest& request = *relayed.return_request;
  ProxyTrunks& trunks = find_trunks(trunk_id);
  const bool is_diverted = std::holds_alternative<DivertedFrame>(message);
  const bool is_late = trunks.is_late(now_, trunk_id, request, get_gateway_id());
  bool needs_named_gateway = false;
  if (!relayed.is_first_transmission) {
    // While this gateway was avoided, another may have delivered the first copies.
    const bool was_avoided =
        is_diverted || is_avoided() || now_ < avoided_at_ + timing::kSendTimeout;
    if (!(is_given_up || was_avoided || is_late) || !is_incomplete()) return false;
    if (request.diversion_quorum == 0) return true;
    given_up_messages_.set_value(id, true);
  } else if (is_given_up) {
    return is_incomplete();
  } else {
    // The other copy cannot come, and a slow gateway is faster than the phone's timeout.
    needs_named_gateway =
        is_diverted && request.succession.is_set() && trunks.is_slow(request.named_gateway) &&
        trunks.has_lost_epoch(request.succession.get_other_epoch(get_gateway_id()),
                              relayed.endpoint) &&
        !is_successor(relayed, fragment);
    if (!(needs_named_gateway || is_late) || !is_incomplete()) return false;
  }
  RelayedFrame returned = relayed;
  if (needs_named_gateway) returned.return_request->diversion_quorum = 0;
  trunks.return_frame(trunk_id, returned);
  ++statistics_.returned_fragment_count;
  return true;
}

bool Relay::is_successor(const RelayedFrame& relayed, const FragmentFrame& fragment) const {
  return relayed.return_request &&
         diversions_.is_successor(get_gateway_id(), relayed.endpoint, fragment.deadline,
                                  *relayed.return_request);
}

bool Relay::admit_diverted_fragment(ProxyId proxy_id, const RelayedFrame& relayed,
                                    const FragmentFrame& fragment) {
  ++statistics_.diverted_fragment_count;
  return fragment.index + 1 != fragment.count || is_successor(relayed, fragment) ||
         receiver_.is_complete({relayed.endpoint, fragment.message_id, fragment.deadline}) ||
         diversions_.record_last_fragment(relayed.endpoint, fragment.message_id, proxy_id);
}

void Relay::handle_fragment(ProxyId proxy_id, const TrunkMessage& message,
                            const FragmentFrame& fragment) {
  const RelayedFrame& relayed = *find_relayed_frame(message);
  const bool is_diverted = std::holds_alternative<DivertedFrame>(message);
  if (is_diverted && !admit_diverted_fragment(proxy_id, relayed, fragment)) return;
  const ClusterTime cluster_time = clock_.get_time(now_);
  const FragmentResult result = receiver_.receive_fragment(cluster_time, relayed.endpoint, proxy_id,
                                                           fragment, relayed.identity);
  // The phone would send the missing fragments without the other copy that a diversion needs.
  if (result.ack && (result.ack->missing_fragments == 0 || !is_diverted)) {
    send_frame(relayed.endpoint, proxy_id, *result.ack);
  }
  // A message for an unreachable core node times out on every route. Acknowledging number 0, which
  // no message has, keeps the phone from abandoning routes that work.
  if (has_unreachable_node_ && is_core_reachable_ && !result.ack &&
      fragment.index + 1 == fragment.count &&
      fragment.deadline - cluster_time < timing::kSendTimeout - timing::kMaxRetransmissionTimeout) {
    send_frame(relayed.endpoint, proxy_id, AckFrame{{fragment.message_id.sender_instance, 0}});
  }
  const auto* detoured = std::get_if<DetouredFrame>(&message);
  switch (result.status) {
    case FragmentResult::Status::kComplete:
      output_.deliver_message({{relayed.endpoint, fragment.message_id, fragment.deadline},
                               relayed.identity,
                               result.get_message(),
                               fragment.deadline - cluster_time,
                               relayed.flow_created_at,
                               relayed.phone_address,
                               relayed.certificate_tag,
                               proxy_id,
                               detoured != nullptr ? std::optional(detoured->detour) : std::nullopt,
                               relayed.is_first_transmission,
                               relayed.guest_home});
      break;
    case FragmentResult::Status::kDuplicate:
      ++statistics_.duplicate_fragment_count;
      if (relayed.phone_address) {
        output_.report_path({relayed.endpoint, relayed.flow_created_at, *relayed.phone_address,
                             fragment.message_id});
      }
      break;
    case FragmentResult::Status::kRejected:
      ++statistics_.rejected_fragment_count;
      break;
    case FragmentResult::Status::kIncomplete:
      break;
  }
}

}  // namespace sigedge::gateway
