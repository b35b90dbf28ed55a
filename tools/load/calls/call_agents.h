#pragma once

#include <deque>
#include <set>

#include "load/phones/phone_fleet.h"
#include "sip/message/request_priority.h"
#include "sip/phone/agent_transactions.h"
#include "sip/phone/request_filter.h"
#include "sip/phone/ringing_monitor.h"

namespace sigedge::load {

// The agent's production request filter and transaction layer for each phone of a lane, between its
// flow and a user agent on TCP. Not thread-safe.
class CallAgents {
 public:
  struct Delivery {
    std::uint32_t phone_index = 0;
    Bytes message;
    bool is_absorbed = false;  // The agent did not pass it to the user agent.
  };

  // `fleet` must outlive the agents.
  CallAgents(PhoneFleet& fleet, std::size_t phone_count);
  CallAgents(const CallAgents&) = delete;
  CallAgents& operator=(const CallAgents&) = delete;

  void send_message(MonotonicTime now, std::uint32_t phone_index, Bytes message);
  // Handles what the flows have reported and the timers that are due. Returns the messages for the
  // user agents, and those that the agents have absorbed.
  std::vector<Delivery> run_due_work(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const;

 private:
  struct Agent final : sip::AgentTransactionOutput {
    Agent(CallAgents& agents, std::uint32_t index) : owner(agents), phone_index(index) {}

    std::optional<std::uint64_t> send_on_flow(Bytes message) override;
    void send_to_phone(ByteView message) override;

    CallAgents& owner;
    const std::uint32_t phone_index;
    sip::RequestFilter filter;
    sip::RingingMonitor ringing_monitor;
    sip::RefusableRequests refusable_requests;
    sip::AgentTransactions layer{*this};
    MonotonicTime deadline = kNoDeadline;
  };

  struct Completion {
    std::uint32_t phone_index = 0;
    std::uint64_t message_number = 0;
    SendOutcome outcome{};
  };

  void update_deadline(Agent& agent);

  PhoneFleet& fleet_;
  std::deque<Agent> agents_;
  std::set<std::pair<MonotonicTime, std::uint32_t>> deadlines_;
  MonotonicTime now_;
  // The fleet reports these while a client runs, when no client may be called.
  std::vector<Delivery> flow_deliveries_;
  std::vector<Completion> completions_;
  std::vector<Delivery> peer_deliveries_;
};

}  // namespace sigedge::load
