// The part of GatewayWorker that carries messages from the core to phones.
#include <utility>

#include "gateway/worker/gateway_worker.h"
#include "protocol/routing/placement.h"
#include "sip/message/request_priority.h"

namespace sigedge::gateway {
namespace {

bool is_response(const sip::Frame& frame) { return frame.text.starts_with("SIP/"); }

}  // namespace

void GatewayWorker::handle_core_frame(MonotonicTime now, const sip::Peer& source,
                                      const sip::Frame& frame) {
  now_ = now;
  if (is_response(frame)) return route_core_frame(source, frame);
  // The core has given up a request that waited for a longer pause.
  if (now - last_tick_at_ <= timing::kSendTimeout)
    requests_.submit_core_request(now, source, frame);
}

void GatewayWorker::send_refusal(const sip::Peer& source, const sip::Message& request,
                                 int admitted_percent) {
  metrics_.refused_request_count.increment();
  output_.send_to_core(
      sip::get_response_destination(source, request.top_via), 0,
      {.content = relay_.is_avoided() ? make_avoided_response(request)
                                      : make_overload_response(request, admitted_percent)});
}

void GatewayWorker::route_core_frame(const sip::Peer& source, const sip::Frame& frame) {
  sip::ProxiedMessage proxied(frame);
  sip::DownlinkDecision decision = rules_.route_downlink(source, proxied);
  if (!decision.is_forwarded() && is_response(frame)) {
    if (const auto response = probes_.parse_response(frame.text)) {
      // The kernel gives all of a node's datagrams to one worker, whichever sent the probe.
      if (source.transport == Transport::kUdp) output_.share_probe_response(*response);
      return handle_probe_response(now_, *response);
    }
  }
  metrics_.messages.count_downlink(decision.outcome);
  const EndpointId& endpoint = decision.endpoint;
  output_.trace_downlink(endpoint, source, frame.text);
  if (decision.is_forwarded()) {
    activity_.record_downlink_message();
    if (source.transport == Transport::kUdp && is_response(frame)) {
      share_response(endpoint, decision.message);
    }
    if (decision.status_code != 0) {
      activity_.record_invite_response(decision.invite_branch, decision.status_code);
    }
    // A carrier refuses the second node's copy of an INVITE with 482, which would end the call.
    if (decision.status_code == 482 && may_have_moved_emergency_call(endpoint, decision.message)) {
      return;
    }
    // The next two steps may replace an ACK.
    const sip::Message* parsed =
        proxied.get_message().method == "ACK" ? nullptr : proxied.find_forwarded_message();
    if (auto cancel = convert_tagged_ack(decision.message, kTimeoutTag))
      decision.message = *std::move(cancel);
    auto [message, awaits_path] =
        pushed_calls_.record_message(now_, endpoint, std::move(decision.message));
    if (awaits_path) {
      relay_.watch_paths(endpoint);
      cells_.get_sender().watch_paths(now_, endpoint, decision.cells);
    }
    if (parsed != nullptr) {
      transactions_.send_message(now_, endpoint, *parsed, std::move(message), decision.cells);
    } else {
      transactions_.send_message(now_, endpoint, std::move(message), decision.cells);
    }
  } else if (!decision.message.empty()) {
    output_.send_to_core(decision.return_path.source, 0,
                         {.endpoint = endpoint, .content = std::move(decision.message)});
  }
}

bool GatewayWorker::may_have_moved_emergency_call(const EndpointId& endpoint,
                                                  ByteView response_content) {
  const sip::Message response = sip::parse_message(to_string_view(response_content));
  if (!sip::has_emergency_recipient(response) || pool_.get_node_count() == 1) return false;
  // The INVITE's gateway may be the only one that has seen the failure.
  return pool_.has_recent_failure(now_) || !transactions_.has_invite(endpoint, response);
}

// The kernel gives all of a node's datagrams to one worker, but the proxies select the worker for a
// request by this hash.
void GatewayWorker::share_response(const EndpointId& endpoint, ByteView content) {
  const GatewayWorkerId& id = options_.id;
  const std::size_t worker_index =
      compute_rendezvous_weight(endpoint, id.process_id) % id.worker_count;
  if (worker_index == id.worker_index) return;
  const sip::Message response = sip::parse_message(to_string_view(content));
  output_.share_response(
      worker_index,
      sip::make_transaction_key(endpoint, response, sip::Side::kFlow, response.cseq_method),
      static_cast<std::uint16_t>(response.status_code));
}

void GatewayWorker::send_to_phone(const EndpointId& endpoint, Bytes message) {
  if (message.empty()) return;
  transactions_.send_message(now_, endpoint, std::move(message));
}

bool GatewayWorker::send_on_flow(sip::FlowMessage message) {
  // While proxies are connecting, a missing trunk is about to open. After a pause, a 503 could also
  // end a transaction that the core has meanwhile continued through another gateway.
  message.fails_fast &=
      now_ >= trunks_expected_at_ && now_ - last_tick_at_ <= timing::kPauseThreshold;
  queued_messages_.push_back({std::move(message), now_});
  return true;
}

void GatewayWorker::submit_downlink(QueuedMessage message) {
  // A pause can begin in the middle of a batch.
  if (now_ - message.queued_at > timing::kSendTimeout) {
    return complete_downlink(message.key, SendOutcome::kTimedOut, std::move(message.content));
  }
  if (cells_.has_other_cells()) return cells_.get_sender().send_message(now_, std::move(message));
  if (const auto number =
          relay_.send_message(now_, message.key.endpoint, std::move(message.content),
                              {.timeout = message.timeout,
                               .fails_fast = message.fails_fast,
                               .priority = message.priority,
                               .awaits_flow = message.awaits_flow})) {
    keys_by_message_number_.emplace(*number, message.key);
  } else {
    // NOLINTNEXTLINE(bugprone-use-after-move): send_message() moves only on success.
    complete_downlink(message.key, std::nullopt, std::move(message.content));
  }
}

void GatewayWorker::report_transmission(std::uint64_t /*message_number*/, ByteView message) {
  if (to_string_view(message).starts_with("INVITE ")) answer_core_request(message, kTryingResponse);
}

void GatewayWorker::report_path(const PathReport& path) {
  unaddressed_requests_.release_requests(now_, path,
                                         std::bind_front(&GatewayWorker::deliver_message, this));
  if (path.message_id) return;
  cells_.report_path(path.endpoint);
  resume_pushed_calls(path.endpoint);
}

void GatewayWorker::resume_pushed_calls(const EndpointId& endpoint) {
  auto [invites, cancels] = pushed_calls_.take_requests(now_, endpoint);
  for (const Bytes& invite : invites) answer_core_request(invite, kFlowReturnedResponse);
  // No transaction has this key, so the outcome reaches nobody.
  for (Bytes& cancel : cancels) send_on_flow({{endpoint}, std::move(cancel)});
}

void GatewayWorker::complete_send(std::uint64_t message_number, SendOutcome outcome,
                                  Bytes message) {
  const auto key = keys_by_message_number_.extract(message_number);
  if (key.empty()) return cells_.complete_send(message_number, outcome, std::move(message));
  complete_downlink(key.mapped(), outcome, std::move(message));
}

void GatewayWorker::complete_downlink(const sip::TransactionKey& key,
                                      std::optional<SendOutcome> outcome, Bytes content) {
  metrics_.messages.count_send(outcome);
  if (outcome == SendOutcome::kAcknowledged) pushed_calls_.record_outcome(key, outcome);
  const auto message = transactions_.complete_send(now_, key, outcome, std::move(content));
  if (!message) return;
  pushed_calls_.record_outcome(key, message->outcome);
  const sip::Message parsed = sip::parse_message(to_string_view(message->content));
  const LocalResponse response = select_failure_response(parsed, message->outcome);
  output_.report_phone_event(
      {}, key.endpoint,
      fmt::format("{} not delivered: {}", parsed.is_request() ? parsed.method : "response",
                  response.reason));
  const bool has_timed_out = message->outcome == SendOutcome::kTimedOut;
  std::optional<Bytes> tagged_invite;
  if (is_pushed_invite(parsed.text)) {
    tagged_invite = add_failure_tag(parsed, kPushedTag);
  } else if (has_timed_out && sip::is_initial_invite(parsed)) {
    tagged_invite = add_failure_tag(parsed, kTimeoutTag);
  }
  // A core knows that its request was not sent only when every copy has been refused (P5).
  for (std::uint32_t count = has_timed_out ? 1 : message->copy_count; count != 0; --count) {
    answer_core_request(tagged_invite ? *tagged_invite : message->content, response);
  }
}

void GatewayWorker::answer_core_request(ByteView forwarded_message, const LocalResponse& response) {
  auto decision = sip::GatewayRules::answer_undelivered_downlink(
      forwarded_message, response.status, sip::make_reason_header(response.reason));
  // The gateway that got a request from the core answers it, whichever cell sends it on.
  if (decision && decision->return_path && decision->return_path->cell == cells_.get_local_cell()) {
    output_.send_response(*decision->return_path, {.content = std::move(decision->message)});
  }
}

}  // namespace sigedge::gateway
