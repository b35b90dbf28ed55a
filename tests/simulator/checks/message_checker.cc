#include "simulator/checks/message_checker.h"

#include "simulator/world.h"
#include "sip/gateway/gateway_rules.h"

namespace sigedge::simulator {

std::size_t MessageChecker::record_request(const Host& sender, const Host& phone,
                                           std::size_t size) {
  const std::size_t index = messages_.size();
  world_.scheduler.write_trace("{} sends message {} of {}: size={}", sender.name, index, phone.name,
                               size);
  world_.count_event("request sent");
  messages_.push_back({.sender = &sender,
                       .phone = &phone,
                       .size = size,
                       .overlaps_gateway_fault = world_.scheduler.get_time() < gateway_fault_end_});
  const bool is_uplink = &sender == &phone;
  world_.delay_checker.record_send(phone, is_uplink ? Direction::kUplink : Direction::kDownlink,
                                   is_uplink ? nullptr : &sender, size);
  return index;
}

std::size_t MessageChecker::record_response(std::size_t request_index) {
  const std::size_t index = messages_.size();
  Message& request = messages_[request_index];
  const Host& phone = *request.phone;
  world_.scheduler.write_trace("{} sends message {}, its response to message {}", phone.name, index,
                               request_index);
  world_.delay_checker.record_send(phone, Direction::kUplink, request.sender, 0);
  request.response_indexes.push_back(index);
  messages_.push_back({.sender = &phone, .phone = &phone});
  return index;
}

void MessageChecker::record_timeout(std::size_t index) { messages_[index].has_timed_out = true; }

void MessageChecker::check_completion(std::size_t index, SendOutcome outcome) {
  Message& message = messages_[index];
  const bool is_acknowledged = outcome == SendOutcome::kAcknowledged;
  world_.count_event(is_acknowledged ? "message acknowledged" : "message not acknowledged");
  world_.scheduler.write_trace("{} completes message {}: is_acknowledged={}", message.sender->name,
                               index, is_acknowledged);
  if (std::exchange(message.outcome, outcome)) {
    throw Violation("P5", "message {} was completed twice", index);
  }
  if (outcome == SendOutcome::kRefused) {
    world_.count_event("request refused for a gateway's overload");
    message.refused_copies.insert(0);
    check_refusal(index, 0);
  }
  if (is_acknowledged && message.delivered_copies.empty()) {
    throw Violation("P5", "message {} was acknowledged, but not delivered", index);
  }
}

void MessageChecker::check_request_at_core(const Host& node, ProcessId gateway,
                                           const sip::Message& request) {
  const std::size_t index = find_request(request);
  Message& message = messages_[index];
  const std::string identity = sip::make_identity_uri(message.sender->name, kGatewayDomain);
  check_content(node, request,
                request.get_value(sip::HeaderType::kAssertedIdentity) == '<' + identity + '>');
  world_.scheduler.write_trace("{} has sent message {}", gateway.first->name, index);
  record_delivery(node, index, 0);
  if (!message.delivering_processes.insert(gateway).second) {
    throw Violation("I8", "{} delivered message {} twice", gateway.first->name, index);
  }
  if (message.delivering_processes.size() == 1) return;
  if (!message.has_timed_out) {
    throw Violation("P5", "message {} reached the core twice without a timeout", index);
  }
  if (world_.parameters.has_delivery_bound() && !message.overlaps_gateway_fault) {
    throw Violation("I8", "two gateways delivered message {}, and neither has failed", index);
  }
  world_.count_event("request delivered again after a timeout");
}

void MessageChecker::check_response_at_core(const Host& node, const sip::Message& response) {
  if (!get_local_reason(response).empty()) return check_local_response(node, response);
  const std::size_t request_index = find_request(response);
  Message& request = messages_[request_index];
  // A gateway that cannot reach the sender's cell gives the response to its own core.
  const bool is_redirected =
      request.sender->cell_id != node.cell_id &&
      (request.overlaps_gateway_fault || !world_.parameters.has_delivery_bound());
  if ((request.sender != &node && !is_redirected) || request.response_indexes.empty()) {
    throw Violation("P4", "{} received a response {} to message {} that was not sent to it",
                    node.name, response.status_code, request_index);
  }
  request.is_answered |= !is_redirected;
  for (const std::size_t index : request.response_indexes) record_delivery(node, index, 0);
}

void MessageChecker::check_final_refusal(std::size_t index, std::size_t copy_count) {
  world_.scheduler.write_trace("the core concludes that message {} was not sent", index);
  world_.count_event("request that the core reports as not sent");
  for (std::size_t copy_index = 0; copy_index < copy_count; ++copy_index) {
    messages_[index].refused_copies.insert(copy_index);
    check_refusal(index, copy_index);
  }
}

void MessageChecker::check_message_at_phone(const Host& phone, const sip::Message& message) {
  const std::size_t index = find_request(message);
  Message& request = messages_[index];
  if (message.is_request()) {
    check_content(phone, message, request.phone == &phone && request.sender != &phone);
    record_delivery(phone, index, get_copy_index(message));
  } else if (request.sender != &phone) {
    throw Violation("P4", "{} received a response to message {} of another", phone.name, index);
  } else if (!get_local_reason(message).empty()) {
    check_local_response(phone, message);
  } else {
    request.is_answered = true;
  }
}

void MessageChecker::check_request_at_application(const Host& phone, const sip::Message& request) {
  const std::size_t index = find_request(request);
  if (!messages_[index].delivering_processes.insert(phone.get_process_id()).second) {
    throw Violation("P5", "the application of {} received message {} twice", phone.name, index);
  }
  world_.delay_checker.check_delivery(index);
}

void MessageChecker::record_gateway_fault(Duration duration) {
  gateway_fault_end_ =
      std::max(gateway_fault_end_, world_.scheduler.get_time() + duration + 2 * kMaxTcpBackoff);
  for (Message& message : messages_) message.overlaps_gateway_fault |= !message.outcome;
}

std::size_t MessageChecker::find_request(const sip::Message& message) const {
  const std::size_t index = get_request_index(message);
  if (index >= messages_.size()) throw Violation("P4", "message {} was never sent", index);
  return index;
}

void MessageChecker::check_content(const Host& receiver, const sip::Message& request,
                                   bool has_right_phone) const {
  const std::size_t index = find_request(request);
  if (has_right_phone && request.body == make_body(index, messages_[index].size)) return;
  throw Violation("P4", "{} received message {} with another content or phone", receiver.name,
                  index);
}

void MessageChecker::record_delivery(const Host& receiver, std::size_t index,
                                     std::size_t copy_index) {
  world_.scheduler.write_trace("{} receives copy {} of message {}", receiver.name, copy_index,
                               index);
  const bool is_new = messages_[index].delivered_copies.insert(copy_index).second;
  check_refusal(index, copy_index);
  if (receiver.role == Role::kCore) return world_.delay_checker.check_delivery(index);
  if (is_new && copy_index > 0) world_.count_event("retransmission of the core at a phone");
  if (!messages_[index].phone_receptions.emplace(receiver.get_process_id(), copy_index).second) {
    throw Violation("I8", "{} delivered copy {} of message {} twice", receiver.name, copy_index,
                    index);
  }
}

void MessageChecker::check_local_response(const Host& receiver, const sip::Message& response) {
  const std::size_t index = find_request(response);
  const std::size_t copy_index = get_copy_index(response);
  world_.scheduler.write_trace("{} receives {} {} for copy {} of message {}", receiver.name,
                               response.status_code, get_local_reason(response), copy_index, index);
  if (!reports_not_sent(response)) return;
  world_.count_event(receiver.role == Role::kCore ? "request reported to the core as not sent"
                                                  : "request reported to a phone as not sent");
  messages_[index].refused_copies.insert(copy_index);
  check_refusal(index, copy_index);
}

void MessageChecker::check_refusal(std::size_t index, std::size_t copy_index) const {
  const Message& message = messages_[index];
  if (message.refused_copies.contains(copy_index) &&
      message.delivered_copies.contains(copy_index)) {
    throw Violation("P5", "message {} of {} was reported as not sent, but was delivered", index,
                    message.sender->name);
  }
}

}  // namespace sigedge::simulator
