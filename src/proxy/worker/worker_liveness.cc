// The part of Worker that checks which of an endpoint's clients still runs. A flow can be resumed
// by several processes, and a proxy whose clock is behind dates a restarted phone's flow before its
// previous one.

#include "proxy/worker/worker.h"

namespace sigedge::proxy {
namespace {

// Leaves time for a retransmission within the bound of P2.
constexpr Duration kLivenessTimeout = 4s;
constexpr Duration kChallengeInterval = 1s;

}  // namespace

// Until it has answered, a candidate can only send messages (I14).
bool Worker::handle_candidate_frames(Flow& flow, const DatagramHeader& header,
                                     const PhonePath& source, const FrameList& frames) {
  const auto* response = find_frame<PathResponseFrame>(frames);
  if (response != nullptr &&
      path_validator_.is_client_response(flow, source, header.client_epoch, response->token)) {
    client_epochs_.promote_candidate(flow);
    return true;
  }
  FrameList reply;
  if (const auto* fragment = find_frame<FragmentFrame>(frames)) {
    reply = submit_uplink_fragment(flow, source, *fragment, find_frame<GatewayNameFrame>(frames));
  }
  if (find_frame<CloseFrame>(frames) != nullptr) return false;
  if (header.sequence_number == client_epochs_.get_candidate_highest(flow)) {
    reply.emplace_back(path_validator_.challenge_client(now_, flow, source, header.client_epoch));
  }
  if (find_frame<KeepaliveFrame>(frames) != nullptr) {
    // No path is validated for the candidate, even if it has its predecessor's address.
    answer_keepalive(flow, PhonePath{}, frames, /*is_new_path=*/true, reply);
  }
  if (!reply.empty()) send_reply(flow.secret, source, header, reply);
  return false;
}

void Worker::send_liveness_challenge(const Flow& flow) {
  send_frames(flow, flow.path, flow.window.get_highest(), {PathChallengeFrame{}});
}

void Worker::start_liveness_check(const Flow& candidate) {
  const Flow* const endpoint_flow = find_valid_flow(candidate.endpoint);
  // A client that ended before `candidate` began can neither have displaced it nor share its
  // socket.
  if (endpoint_flow == nullptr || candidate.was_displaced ||
      endpoint_flow->is_validated_path(candidate.path)) {
    return;
  }
  send_liveness_challenge(*endpoint_flow);
  liveness_checks_.push_back({now_, now_ + kChallengeInterval, candidate.id});
}

// The silent flow stays resident, so its next datagram, if any, returns the endpoint to it.
void Worker::finish_liveness_checks() {
  for (; !liveness_checks_.empty(); liveness_checks_.pop_front()) {
    const LivenessCheck& check = liveness_checks_.front();
    if (now_ < check.deadline) return;
    Flow* const candidate = flows_.find_flow(check.candidate_id);
    // Only an endpoint's latest candidate counts, so that many flows do not multiply the
    // challenges.
    if (candidate == nullptr || flows_.find_superseded_flow(candidate->endpoint) != candidate ||
        check_validity(*candidate)) {
      continue;
    }
    Flow* const endpoint_flow = flows_.find_endpoint_flow(candidate->endpoint);
    if (endpoint_flow == nullptr ||
        endpoint_flow->datagram_limiter.get_refill_time() > check.started_at) {
      continue;
    }
    if (now_ < check.started_at + kLivenessTimeout && !check_validity(*endpoint_flow)) {
      send_liveness_challenge(*endpoint_flow);
      liveness_checks_.push_back({check.started_at, now_ + kChallengeInterval, check.candidate_id});
      continue;
    }
    flows_.withdraw_endpoint_flow(*endpoint_flow);
    hints_.update_hint(*endpoint_flow);
    offer_endpoint_flow(*candidate);
  }
}

}  // namespace sigedge::proxy
