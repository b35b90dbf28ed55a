// The part of GatewayWorker that queues and refuses the core's new requests. Its other messages
// pass them, so that probes are answered and admitted calls proceed in an overload.
#include <absl/hash/hash.h>

#include <utility>

#include "gateway/gateway_worker.h"
#include "sip/request_priority.h"

namespace sigedge::gateway {
namespace {

// Verifying the token to find the identity would double the cost of a refusal.
IdentityHash hash_recipient(const sip::Message& request) {
  return IdentityHash{
      absl::HashOf(request.request_uri, request.get_value(sip::HeaderType::kRoute))};
}

// Equal for the copies of a request, and for its CANCEL.
std::uint64_t hash_transaction(IdentityHash recipient, const sip::Message& request) {
  return absl::HashOf(recipient, request.top_via.branch,
                      request.get_value(sip::HeaderType::kCallId), request.cseq_number);
}

}  // namespace

void GatewayWorker::admit_core_request(const sip::Peer& source, const sip::Frame& frame) {
  if (is_overload_ack(frame.text)) return;
  if (frame.type != sip::FrameType::kMessage ||
      (!has_queued_requests() && overload_.try_admit_core_request())) {
    return route_core_frame(source, frame);
  }

  const sip::Message request = sip::parse_message(frame.text);
  const IdentityHash recipient = hash_recipient(request);
  const std::uint64_t key = hash_transaction(recipient, request);
  QueuedRequest* original = core_requests_.find_value(key);
  const MessagePriority priority = sip::get_message_priority(request);
  // A refused probe would move this gateway's whole load to the others.
  if (priority == MessagePriority::kNormal || request.method == "OPTIONS") {
    if (original != nullptr) forward_queued_request(*original);  // An INVITE precedes its CANCEL.
    route_core_frame(source, frame);
  } else if (original != nullptr) {
    ++original->copy_count;
  } else if (!core_requests_.try_push(now_, {key, recipient, priority, frame.text.size()},
                                      {source, std::string(frame.text)})) {
    refuse_core_request(source, request);
  }
}

void GatewayWorker::serve_queued_requests() {
  while (auto expired = core_requests_.pop_expired(now_, overload_.get_refusal_timeout())) {
    overload_.count_refusal();
    // A core knows that its request was not sent only when every copy has been refused (P5).
    for (; expired->copy_count > 0; --expired->copy_count) {
      refuse_core_request(expired->source, sip::parse_message(expired->text));
    }
  }
  while (has_queued_requests() && overload_.try_admit_core_request()) {
    QueuedRequest request = *core_requests_.pop_next();
    forward_queued_request(request);
  }
  overload_.record_queue_delay(core_requests_.get_delay(now_));
}

void GatewayWorker::forward_queued_request(QueuedRequest& request) {
  for (; request.copy_count > 0; --request.copy_count) {
    route_core_frame(request.source, {sip::FrameType::kMessage, request.text});
  }
}

void GatewayWorker::refuse_core_request(const sip::Peer& source, const sip::Message& request) {
  metrics_.refused_request_count.increment();
  output_.send_to_core(sip::get_response_destination(source, request.top_via), 0,
                       {.content = make_overload_response(request)});
}

}  // namespace sigedge::gateway
