#include "load/calls/call_agents.h"

namespace sigedge::load {

CallAgents::CallAgents(PhoneFleet& fleet, std::size_t phone_count) : fleet_(fleet) {
  for (std::uint32_t index = 0; index < phone_count; ++index) agents_.emplace_back(*this, index);
  fleet.on_other_message = [this](std::uint32_t phone_index, ByteView message) {
    flow_deliveries_.push_back({phone_index, copy_bytes(message)});
  };
  fleet.on_untracked_send_complete = [this](std::uint32_t phone_index, std::uint64_t message_number,
                                            SendOutcome outcome) {
    completions_.push_back({phone_index, message_number, outcome});
  };
}

void CallAgents::send_message(MonotonicTime now, std::uint32_t phone_index, Bytes message) {
  Agent& agent = agents_[phone_index];
  now_ = now;
  agent.layer.send_message(now, Transport::kTcp, std::move(message));
  update_deadline(agent);
}

std::vector<CallAgents::Delivery> CallAgents::run_due_work(MonotonicTime now) {
  now_ = now;
  for (const Completion& completion : std::exchange(completions_, {})) {
    Agent& agent = agents_[completion.phone_index];
    agent.layer.complete_send(now, completion.message_number, completion.outcome);
    Bytes refusal = agent.refusable_requests.complete_send(
        completion.message_number, completion.outcome == SendOutcome::kRefused);
    if (!refusal.empty()) flow_deliveries_.push_back({agent.phone_index, std::move(refusal)});
    update_deadline(agent);
  }
  for (Delivery& delivery : std::exchange(flow_deliveries_, {})) {
    Agent& agent = agents_[delivery.phone_index];
    const sip::Message message = sip::parse_message(to_string_view(delivery.message));
    auto [is_delivered, response] = agent.filter.receive_message(now, message);
    if (!response.empty()) fleet_.send_untracked_message(agent.phone_index, std::move(response));
    if (is_delivered && !agent.ringing_monitor.receive_message(now, message)) {
      update_deadline(agent);
      continue;
    }
    delivery.is_absorbed =
        message.is_valid() &&
        !(is_delivered && agent.layer.receive_message(now, message, Transport::kTcp));
    peer_deliveries_.push_back(std::move(delivery));
    update_deadline(agent);
  }
  while (!deadlines_.empty() && deadlines_.begin()->first <= now) {
    Agent& agent = agents_[deadlines_.begin()->second];
    agent.layer.handle_timeout(now);
    while (auto request = agent.ringing_monitor.take_due_request(now)) {
      if (request->destination == sip::Side::kFlow) {
        fleet_.send_untracked_message(agent.phone_index, std::move(request->content));
      } else {
        flow_deliveries_.push_back({agent.phone_index, std::move(request->content)});
      }
    }
    update_deadline(agent);
  }
  return std::exchange(peer_deliveries_, {});
}

MonotonicTime CallAgents::get_next_deadline() const {
  if (!completions_.empty() || !flow_deliveries_.empty() || !peer_deliveries_.empty()) return now_;
  return deadlines_.empty() ? kNoDeadline : deadlines_.begin()->first;
}

void CallAgents::update_deadline(Agent& agent) {
  deadlines_.erase({agent.deadline, agent.phone_index});
  agent.deadline =
      std::min(agent.layer.get_next_deadline(), agent.ringing_monitor.get_next_deadline());
  if (agent.deadline != kNoDeadline) deadlines_.emplace(agent.deadline, agent.phone_index);
}

std::optional<std::uint64_t> CallAgents::Agent::send_on_flow(Bytes message) {
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  const auto priority = refusable_requests.select_priority(owner.now_, parsed);
  if (!priority) return std::nullopt;
  ringing_monitor.record_sent_message(parsed);
  for (Bytes& response : filter.record_sent_message(owner.now_, parsed)) {
    owner.fleet_.send_untracked_message(phone_index, std::move(response));
  }
  const auto number = owner.fleet_.send_untracked_message(phone_index, Bytes(message), *priority);
  if (number && priority != MessagePriority::kNormal) {
    refusable_requests.record_sent_request(owner.now_, *number, parsed);
  }
  return number;
}

void CallAgents::Agent::send_to_phone(ByteView message) {
  owner.peer_deliveries_.push_back({phone_index, copy_bytes(message)});
}

}  // namespace sigedge::load
