#include "load/calls/call.h"

#include <fmt/format.h>

#include "load/traffic/test_message.h"

namespace sigedge::load {
namespace {

using checker::kNever;
using checker::RunTime;

constexpr std::uint32_t kInitialCseqNumber = 1;
// Above the numbers of the dialog with the callee, so that the two dialogs share no branch.
constexpr std::uint32_t kVoicemailCseqNumber = 100;
// The caller cancels a call that is this much later than planned.
constexpr Duration kAnswerTimeout = 32s;
// Longer than timers B and F, so that a proxy's own timeout response still arrives.
constexpr Duration kCallIdleTimeout = 36s;

constexpr sip::Status kCallOk = {200, "OK"};
constexpr sip::Status kRequestTerminated = {487, "Request Terminated"};

std::string_view get_party_name(Party party) {
  return party == Party::kCaller ? "caller" : "callee";
}

Party get_other_party(Party party) {
  return party == Party::kCaller ? Party::kCallee : Party::kCaller;
}

}  // namespace

bool Call::Request::is_initial() const {
  return sender == Party::kCaller && cseq_number == kInitialCseqNumber;
}

std::string Call::Request::format_description() const {
  return fmt::format("the {}'s {} {}", get_party_name(sender), method, cseq_number);
}

Call::Call(CallPlan plan, checker::CallHistory history, std::vector<CallMessage>& output)
    : plan_(std::move(plan)),
      history_(std::move(history)),
      output_(output),
      now_(history_.placed_at),
      cancel_time_(now_ + plan_.ring_time + (plan_.is_cancelled ? 0s : kAnswerTimeout)) {
  for (const Party party : {Party::kCaller, Party::kCallee}) {
    const std::string& remote_identity = plan_.identities[get_other_party(party)];
    agents_[party].dialog = {
        .call_id = history_.call_id,
        .local_party = fmt::format("<{}>;tag={}", plan_.identities[party], get_party_name(party)),
        .remote_party = fmt::format("<{}>", remote_identity),
        .remote_target = remote_identity,
        .device_host = plan_.device_hosts[party]};
  }
  initial_dialog_ = agents_[Party::kCaller].dialog;
  agents_[Party::kCaller].last_cseq_number = kInitialCseqNumber;
  send_request(initial_dialog_, {Party::kCaller, "INVITE", kInitialCseqNumber});
}

void Call::handle_message(RunTime now, Party receiver, const sip::Message& message) {
  now_ = last_message_time_ = now;
  if (message.method == "ACK") return handle_ack(receiver, message);
  if (message.is_request()) return handle_request(receiver, message);
  handle_response(receiver, message);
}

void Call::handle_timeout(RunTime now) {
  now_ = now;
  if (answer_time_ <= now) {
    answer_time_ = kNever;
    // An answer after the caller has left would hide a missing CANCEL.
    if (!has_cancelled_ && history_.final_response_at == kNever) stop_ringing(kCallOk);
  }
  if (cancel_time_ <= now && has_provisional_response_) {
    cancel_time_ = kNever;
    has_cancelled_ = true;
    if (!plan_.is_cancelled)
      record_failure({Party::kCaller, "INVITE", kInitialCseqNumber}, "the caller got no answer");
    send_request(initial_dialog_, {Party::kCaller, "CANCEL", kInitialCseqNumber});
  }
  if (next_request_time_ <= now) {
    next_request_time_ = kNever;
    send_request(agents_[next_request_.sender].dialog, next_request_);
  }
  for (const Party party : {Party::kCaller, Party::kCallee}) retransmit_answer(party);
}

RunTime Call::get_next_deadline() const {
  RunTime deadline = std::min(answer_time_, next_request_time_);
  if (has_provisional_response_) deadline = std::min(deadline, cancel_time_);
  for (const UserAgent& agent : agents_.values) {
    if (agent.answer) deadline = std::min(deadline, agent.answer->get_deadline());
  }
  const RunTime idle_deadline = last_message_time_ + kCallIdleTimeout;
  const bool is_waiting = !pending_requests_.empty() || history_.is_callee_ringing;
  return is_waiting && now_ < idle_deadline ? std::min(deadline, idle_deadline) : deadline;
}

RunTime Call::get_oldest_transaction_start() const {
  if (history_.is_callee_ringing) return kNever;
  const Request* const request = find_oldest_pending_request();
  return request == nullptr ? kNever : send_times_.at(*request);
}

checker::CallHistory Call::get_history() const {
  checker::CallHistory history = history_;
  history.ended_at = now_;
  if (const Request* const request = find_oldest_pending_request()) {
    history.unanswered_request = request->format_description() + " got no final response";
    if (history.failure.empty() && !request->is_initial()) {
      history.failed_later_transaction = {send_times_.at(*request), now_};
      history.failed_receiver_index = request->sender == Party::kCaller ? 1 : 0;
    }
  }
  for (const Request& request : refused_requests_) {
    if (executed_requests_.contains(request))
      history.falsely_refused_request = request.format_description();
  }
  return history;
}

void Call::handle_request(Party receiver, const sip::Message& request) {
  if (request.method == "CANCEL" && history_.rang_at == kNever) {
    return send_response(receiver, request, {481, "Call/Transaction Does Not Exist"});
  }
  const Request key{get_other_party(receiver), std::string(request.method), request.cseq_number};
  if (!executed_requests_.insert(key).second) {
    if (history_.repeated_request.empty()) {
      history_.repeated_request =
          fmt::format("{} again at {:.3f} s", key.format_description(), checker::to_seconds(now_));
    }
    return;
  }

  if (request.method == "INVITE" && sip::get_to_tag(request).empty()) {
    history_.rang_at = now_;
    history_.is_callee_ringing = true;
    received_invite_ = request.text;
    agents_[receiver].dialog.update_from(request);
    if (!plan_.is_cancelled) answer_time_ = now_ + plan_.ring_time;
    return send_response(receiver, request, {180, "Ringing"});
  }
  send_response(receiver, request, kCallOk);
  if (request.method == "BYE") agents_[receiver].answer.reset();
  if (request.method == "CANCEL" && history_.is_callee_ringing) stop_ringing(kRequestTerminated);
}

void Call::handle_ack(Party receiver, const sip::Message& ack) {
  UserAgent& agent = agents_[receiver];
  if (!agent.answer || agent.answer_cseq_number != ack.cseq_number) return;
  agent.answer.reset();
  const bool is_initial = receiver == Party::kCallee && ack.cseq_number == kInitialCseqNumber;
  if (is_initial && history_.failure.empty() && !history_.has_reached_voicemail) {
    schedule_request(plan_.reinvite_sender, "INVITE", plan_.talk_time);
  } else {
    schedule_request(plan_.bye_sender, "BYE", 0s);
  }
}

void Call::handle_response(Party receiver, const sip::Message& response) {
  const Request key{receiver, std::string(response.cseq_method), response.cseq_number};
  const bool is_initial = key == Request{Party::kCaller, "INVITE", kInitialCseqNumber};
  if (response.status_code < 200) {
    has_provisional_response_ |= is_initial;
    return;
  }

  const bool is_first = pending_requests_.erase(key) > 0;
  const sip::Status expected = is_initial && has_cancelled_ ? kRequestTerminated : kCallOk;
  // The core has not seen the CANCEL yet, so the call is judged like any that voicemail answers.
  const bool crosses_cancel = is_initial && response.status_code == kCallOk.code &&
                              sip::get_to_tag(response) == kVoicemailTag &&
                              pending_requests_.contains({receiver, "CANCEL", kInitialCseqNumber});
  if (is_first && response.status_code != expected.code && !crosses_cancel) {
    const sip::Header* const reason = response.find_header("Sigedge-Reason");
    if (is_not_sent_response(response)) refused_requests_.insert(key);
    record_failure(key, fmt::format("{} got {} {}", key.format_description(), response.status_code,
                                    reason != nullptr ? reason->value : "from the core"));
  }
  if (is_initial) return handle_initial_response(response);
  if (key.method != "INVITE") return;

  const bool is_success = response.status_code < 300;
  output_.push_back(
      {receiver, agents_[receiver].dialog.make_request("ACK", key.cseq_number, is_success)});
  if (is_first && !is_success) schedule_request(receiver, "BYE", 0s);
}

// Both the callee and voicemail can answer.
void Call::handle_initial_response(const sip::Message& response) {
  const bool is_success = response.status_code < 300;
  const std::string tag(sip::get_to_tag(response));
  if (history_.final_response_at == kNever) {
    history_.final_response_at = now_;
    history_.has_reached_voicemail = is_success && tag == kVoicemailTag;
    cancel_time_ = kNever;
  }

  Dialog dialog = initial_dialog_;
  dialog.remote_party = response.get_value(sip::HeaderType::kTo);
  if (is_success) dialog.update_from(response);
  output_.push_back({Party::kCaller, dialog.make_request("ACK", kInitialCseqNumber, is_success)});
  if (!is_success || !answered_tags_.insert(tag).second) return;
  if (tag == kVoicemailTag) {
    send_request(dialog, {Party::kCaller, "BYE", kVoicemailCseqNumber});
  } else {
    agents_[Party::kCaller].dialog = std::move(dialog);
  }
}

const Call::Request* Call::find_oldest_pending_request() const {
  const auto oldest = std::ranges::min_element(
      pending_requests_, {}, [this](const Request& request) { return send_times_.at(request); });
  return oldest == pending_requests_.end() ? nullptr : &*oldest;
}

void Call::stop_ringing(sip::Status status) {
  history_.is_callee_ringing = false;
  answer_time_ = kNever;
  const std::string invite = std::exchange(received_invite_, {});
  send_response(Party::kCallee, sip::parse_message(invite), status);
}

void Call::retransmit_answer(Party party) {
  std::optional<UnconfirmedAnswer>& answer = agents_[party].answer;
  if (!answer || answer->get_deadline() > now_) return;
  if (answer->schedule_retransmission(now_)) {
    output_.push_back({party, answer->get_response()});
    return;
  }
  answer.reset();
  record_failure({get_other_party(party), "INVITE", agents_[party].answer_cseq_number},
                 fmt::format("the {} got no ACK", get_party_name(party)));
}

void Call::schedule_request(Party sender, std::string_view method, Duration delay) {
  if (next_request_.method == "BYE") return;
  next_request_ = {sender, std::string(method), ++agents_[sender].last_cseq_number};
  next_request_time_ = now_ + delay;
}

void Call::send_request(const Dialog& dialog, Request request) {
  last_message_time_ = now_;
  output_.push_back({request.sender, dialog.make_request(request.method, request.cseq_number)});
  send_times_[request] = now_;
  pending_requests_.insert(std::move(request));
}

void Call::send_response(Party sender, const sip::Message& request, sip::Status status) {
  UserAgent& agent = agents_[sender];
  Bytes response =
      make_call_response(request, status, get_party_name(sender), agent.dialog.device_host);
  if (request.method == "INVITE" && status.code == kCallOk.code) {
    agent.answer.emplace(now_, response);
    agent.answer_cseq_number = request.cseq_number;
  }
  output_.push_back({sender, std::move(response)});
}

void Call::record_failure(const Request& request, std::string_view description) {
  if (!history_.failure.empty()) return;
  history_.failure = description;
  if (request.is_initial()) return;
  history_.failed_later_transaction = {send_times_[request], now_};
  history_.failed_receiver_index = request.sender == Party::kCaller ? 1 : 0;
}

}  // namespace sigedge::load
