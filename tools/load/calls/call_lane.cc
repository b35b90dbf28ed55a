#include "load/calls/call_lane.h"

#include <algorithm>
#include <cmath>

#include "base/quote.h"
#include "load/calls/kamailio_pool.h"
#include "load/traffic/zipf_sampler.h"
#include "protocol/timing.h"

namespace sigedge::load {
namespace {

using checker::CalleeState;

constexpr std::size_t kMaxPendingRegistrationCount = 64;
constexpr Duration kRegistrationRetryDelay = 500ms;
// Callees follow a Zipf distribution, whose busiest phones are like a call centre's PBX.
constexpr double kCalleeZipfExponent = 0.99;
constexpr double kMaxCallsPerPhonePerS = 20;
// The time that the CLOSE frames of time 0 have to reach the proxies.
constexpr Duration kFlowCloseTime = 500ms;

std::uint32_t count_phones(const LaneState& state, double share) {
  return static_cast<std::uint32_t>(std::floor(state.phone_count * share));
}

// A core node's transactions fail with it, or when it is cut off from gateways together with other
// nodes. One cut link is no failure.
checker::CoreNodeSet list_failed_core_nodes(const Event& event) {
  const bool is_partition =
      event.action == Action::kIsolate &&
      (event.peers == checker::kAllPeers ||
       (!event.nodes.empty() && !event.core_indexes.empty() && !event.peer_nodes.empty()));
  checker::CoreNodeSet core_nodes;
  if (is_partition || event.action == Action::kKill || event.is_restart() ||
      event.action == Action::kPause) {
    for (const std::size_t index : event.core_indexes) core_nodes.set(index);
  }
  return core_nodes;
}

bool may_change_core_nodes(const Event& event) {
  const bool has_gateway = std::ranges::count(event.nodes, Role::kGateway, &NodeId::role) > 0;
  return !event.core_indexes.empty() ||
         (event.action == Action::kIsolate && has_gateway &&
          (!event.peer_core_indexes.empty() || (event.peers & checker::kCorePeers) != 0));
}

// Returns whether a gateway, or both proxies of one party, were overloaded during the call's set-up
// or in the recovery time before.
bool is_placed_in_overload(const checker::CallHistory& call, const LaneState& state) {
  const checker::Interval set_up{
      call.placed_at - state.scenario.calls->expectations.recovery_time,
      std::min({call.rang_at, call.final_response_at, call.placed_at + timing::kMaxTakeoverDelay})};
  return std::ranges::any_of(call.phone_indexes, [&](std::uint32_t phone_index) {
    const checker::CellTimeline& cell =
        state.routes.get_timeline().get_cell(state.routes.get_cells(phone_index).serving);
    return cell.has_overload(Role::kGateway, set_up) ||
           state.routes.are_routes_overloaded(phone_index, set_up);
  });
}

// No node notices a shorter pause or isolation, so it only delays messages.
bool is_brief(const Event& event) {
  return event.duration > 0s && event.duration < timing::kCoreStallTimeout / 2;
}

Duration compute_stalled_time(const checker::CallHistory& call, const Scenario& scenario) {
  Duration stalled_time{};
  for (const Event& event : scenario.events) {
    if (!event.is_node_action() || !is_brief(event)) continue;
    const Duration overlap =
        std::min(call.rang_at, event.time + event.duration) - std::max(call.placed_at, event.time);
    if (overlap > 0s) stalled_time += overlap;
  }
  return stalled_time;
}

// A core node's fault concerns every cell, unless it is part of its region's.
checker::CellSet list_cells(const Event& event, const checker::Topology& topology) {
  checker::CellSet cells;
  for (const auto* nodes : {&event.nodes, &event.peer_nodes}) {
    for (const NodeId& node : *nodes) cells.set(topology.get_cell_index(node));
  }
  return cells.none() ? ~cells : cells;
}

std::vector<checker::CallFault> list_call_faults(const Scenario& scenario) {
  std::vector<checker::CallFault> faults;
  std::set<std::string> killed_regions;
  for (const Event& event : scenario.events) {
    if (event.action == Action::kKill && event.target.starts_with("region:"))
      killed_regions.insert(event.target);
    if (event.is_restart() && killed_regions.erase(event.target) > 0) continue;  // It only returns.
    const bool is_limit =
        event.action == Action::kLimitCpu || event.action == Action::kLimitPacketRate;
    if (event.is_node_action() && event.action != Action::kAdd &&
        event.action != Action::kSetWeight && !is_brief(event) && !is_limit && !event.is_overload) {
      faults.push_back({event.time, list_failed_core_nodes(event), may_change_core_nodes(event),
                        list_cells(event, scenario.topology)});
    }
  }
  return faults;
}

// Returns kNever if the node is not killed at or after `earliest_time`.
RunTime find_core_kill_time(const Scenario& scenario, std::size_t core_index,
                            RunTime earliest_time) {
  const auto event = std::ranges::find_if(scenario.events, [&](const Event& candidate) {
    return candidate.action == Action::kKill && candidate.time >= earliest_time &&
           std::ranges::count(candidate.core_indexes, core_index) > 0;
  });
  return event == scenario.events.end() ? checker::kNever : event->time;
}

// Returns the node that got `request` from the caller's gateway.
checker::CoreNodeSet find_first_core_node(const sip::Message& request,
                                          const std::vector<std::string>& core_addresses) {
  checker::CoreNodeSet core_node;
  for (const std::string_view via : request.get_elements(sip::HeaderType::kVia)) {
    for (std::size_t index = 0; index < core_addresses.size(); ++index) {
      const std::string& address = core_addresses[index];
      if (const auto parsed = sip::parse_via(via);
          parsed && parsed->sent_by.host == address.substr(0, address.rfind(':'))) {
        core_node.reset().set(index);
      }
    }
  }
  return core_node;
}

}  // namespace

CallLane::CallLane(LaneState& state, PhoneFleet& fleet)
    : state_(state),
      settings_(*state.scenario.calls),
      fleet_(fleet),
      agents_(fleet, state.phone_count),
      core_addresses_(KamailioPool::list_addresses(settings_)),
      first_powered_off_index_(state.phone_count -
                               count_phones(state, settings_.powered_off_callee_probability)),
      first_closed_index_(first_powered_off_index_ -
                          count_phones(state, settings_.closed_callee_probability)) {}

void CallLane::schedule_calls(ArrivalSchedule& schedule) {
  if (first_closed_index_ < 2) {
    state_.record.invalid_reasons.push_back(fmt::format(
        "a phone thread has {} phones for calls, expected at least 2", first_closed_index_));
    return;
  }
  for (std::uint32_t index = first_closed_index_; index < state_.phone_count; ++index) {
    if (index < first_powered_off_index_) {
      fleet_.close_phone(index);
    } else {
      fleet_.withdraw_phone(index);
      fleet_.start_link_outage(index, checker::kNever);
    }
  }
  const double rate = settings_.rate_per_s / state_.lane.count;
  const ZipfSampler sampler({first_closed_index_, kCalleeZipfExponent, rate,
                             std::max(kMaxCallsPerPhonePerS, 2 * rate / first_closed_index_)},
                            Lane{});
  schedule.add_poisson_arrivals({0s, state_.scenario.duration}, rate,
                                [this, sampler](RunTime time) {
                                  place_call(time, sampler.sample_phone_index(state_.random));
                                });
}

void CallLane::run_due_work(MonotonicTime now) {
  for (const CallAgents::Delivery& delivery : agents_.run_due_work(now)) {
    handle_delivery(now, delivery);
  }
  while (!deadlines_.empty() && deadlines_.begin()->first <= now - state_.origin) {
    const std::size_t call_index = deadlines_.begin()->second;
    calls_[call_index].call.handle_timeout(now - state_.origin);
    flush_call(now, call_index);
  }

  while (next_registration_index_ < state_.phone_count &&
         next_registration_index_ < registered_count_ + kMaxPendingRegistrationCount &&
         fleet_.is_ready(next_registration_index_)) {
    send_registration(now, next_registration_index_++);
  }
  for (; !registration_retries_.empty() && registration_retries_.begin()->first <= now;
       registration_retries_.erase(registration_retries_.begin())) {
    send_registration(now, registration_retries_.begin()->second);
  }
}

MonotonicTime CallLane::get_next_deadline() const {
  MonotonicTime deadline = agents_.get_next_deadline();
  if (!deadlines_.empty()) deadline = std::min(deadline, state_.origin + deadlines_.begin()->first);
  if (registration_retries_.empty()) return deadline;
  return std::min(deadline, registration_retries_.begin()->first);
}

std::size_t CallLane::get_open_call_count() const {
  if (net::read_monotonic_time() - state_.origin < state_.scenario.duration) {
    return deadlines_.size();
  }
  return std::ranges::count_if(deadlines_, [this](const auto& deadline) {
    return !calls_[deadline.second].can_only_time_out();
  });
}

void CallLane::finish_run() {
  const std::vector<checker::CallFault> faults = list_call_faults(state_.scenario);
  for (const CallEntry& entry : calls_) {
    checker::CallHistory history = entry.call.get_history();
    if (entry.deadline != checker::kNever) {
      if (!entry.can_only_time_out()) continue;
      history.ended_at = checker::kNever;
      if (history.failure.empty()) history.failure = "it outlasted the run";
    }
    for (const std::uint32_t phone_index : entry.phone_indexes.values) {
      if (phone_index >= first_closed_index_) continue;
      std::ranges::copy(state_.routes.get_link_outages(phone_index),
                        std::back_inserter(history.link_outages));
    }
    for (const std::size_t index : {0, 1})
      history.cell_outages[index] = state_.routes.list_cell_outages(history.phone_indexes[index]);
    history.is_placed_in_overload = is_placed_in_overload(history, state_);
    history.stalled_time = compute_stalled_time(history, state_.scenario);
    judge_call(history, faults, settings_.expectations, state_.record);
  }
  if (!reregistering_phones_.empty()) {
    state_.record.add_violation(
        "a phone had not registered again by the end of the run",
        fmt::format("{} phones of one thread", reregistering_phones_.size()));
  }
  if (const std::size_t open_count = get_open_call_count(); calls_.empty() || open_count > 0) {
    state_.record.invalid_reasons.push_back(fmt::format("a phone thread finished {} of {} calls",
                                                        calls_.size() - open_count, calls_.size()));
  }
}

void CallLane::reregister_phone(std::uint32_t phone_index) {
  if (phone_index >= first_closed_index_) return;
  reregistering_phones_.insert(phone_index);
  send_registration(net::read_monotonic_time(), phone_index);
}

void CallLane::send_registration(MonotonicTime now, std::uint32_t phone_index) {
  const std::string identity = fleet_.get_identity(phone_index);
  const Dialog dialog{.call_id = "registration@" + get_device_host(phone_index),
                      .local_party = fmt::format("<{}>;tag=phone", identity),
                      .remote_party = fmt::format("<{}>", identity),
                      .remote_target = "sip:" + identity.substr(identity.find('@') + 1),
                      .device_host = get_device_host(phone_index)};
  agents_.send_message(now, phone_index,
                       dialog.make_request("REGISTER", ++registration_cseq_number_));
}

void CallLane::place_call(RunTime scheduled_at, std::uint32_t callee_index) {
  SeededRandom& random = state_.random;
  const std::uint32_t caller_index =
      (callee_index + 1 + random.generate_index(first_closed_index_ - 1)) % first_closed_index_;
  CalleeState callee_state = CalleeState::kOnline;
  const std::uint32_t any_index = random.generate_index(state_.phone_count);
  if (any_index >= first_closed_index_ && scheduled_at > kFlowCloseTime) {
    callee_index = any_index;
    callee_state =
        any_index < first_powered_off_index_ ? CalleeState::kClosed : CalleeState::kPoweredOff;
  }

  const auto select_party = [&] {
    return random.generate_bernoulli(0.5) ? Party::kCaller : Party::kCallee;
  };
  CallPlan plan{
      .identities = {{fleet_.get_identity(caller_index), fleet_.get_identity(callee_index)}},
      .device_hosts = {{get_device_host(caller_index), get_device_host(callee_index)}},
      .ring_time = random.generate_duration(settings_.min_ring_time, settings_.max_ring_time),
      .talk_time = settings_.talk_time,
      .is_cancelled = callee_state == CalleeState::kOnline &&
                      random.generate_bernoulli(settings_.cancel_probability),
      .reinvite_sender = select_party(),
      .bye_sender = select_party()};
  checker::CallHistory history{
      .call_id = fmt::format("{}@{}", calls_.size(), get_device_host(caller_index)),
      .phone_indexes = {caller_index, callee_index},
      .callee_state = callee_state,
      .caller_delay = fleet_.get_one_way_delay(caller_index),
      .callee_delay = fleet_.get_one_way_delay(callee_index),
      .placed_at = scheduled_at};
  for (const std::uint32_t phone_index : history.phone_indexes) {
    const checker::PhoneCells cells = state_.routes.get_cells(phone_index);
    history.cells.set(cells.home).set(cells.serving);
  }
  calls_.push_back(
      {{{caller_index, callee_index}}, Call(std::move(plan), std::move(history), call_output_)});
  flush_call(net::read_monotonic_time(), calls_.size() - 1);
}

void CallLane::handle_delivery(MonotonicTime now, const CallAgents::Delivery& delivery) {
  const sip::Message message = sip::parse_message(to_string_view(delivery.message));
  const bool is_initial_invite = message.method == "INVITE" && sip::get_to_tag(message).empty();
  if (delivery.is_absorbed && !is_initial_invite) return;
  if (message.cseq_method == "REGISTER") {
    if (message.status_code == 200 && reregistering_phones_.erase(delivery.phone_index) == 0) {
      ++registered_count_;
    }
    if (message.status_code > 200) {
      const sip::Header* const header = message.find_header("Retry-After");
      const auto delay_s = header != nullptr ? sip::parse_decimal(header->value) : std::nullopt;
      registration_retries_.emplace(now + (delay_s ? *delay_s * 1s : kRegistrationRetryDelay),
                                    delivery.phone_index);
    }
    return;
  }

  const std::string_view call_id = message.get_value(sip::HeaderType::kCallId);
  const std::size_t call_index =
      sip::parse_decimal(call_id.substr(0, call_id.find('@'))).value_or(UINT32_MAX);
  if (!message.is_valid() || call_index >= calls_.size() ||
      std::ranges::count(calls_[call_index].phone_indexes.values, delivery.phone_index) == 0) {
    state_.record.add_violation("P4: a phone received a malformed message, or another call's",
                                "Call-ID " + quote_text(call_id));
    return;
  }
  CallEntry& entry = calls_[call_index];
  if (is_initial_invite) {
    entry.call.record_first_core_node(find_first_core_node(message, core_addresses_));
    if (delivery.is_absorbed) return;
    for (std::size_t index = 0; index < core_addresses_.size(); ++index) {
      if (message.text.find(core_addresses_[index]) != std::string_view::npos) {
        entry.call.record_core_node(index);
        entry.core_kill_time = std::min(
            entry.core_kill_time, find_core_kill_time(state_.scenario, index, now - state_.origin));
      }
    }
  }
  const bool is_caller = entry.phone_indexes[Party::kCaller] == delivery.phone_index;
  entry.call.handle_message(now - state_.origin, is_caller ? Party::kCaller : Party::kCallee,
                            message);
  flush_call(now, call_index);
}

void CallLane::flush_call(MonotonicTime now, std::size_t call_index) {
  CallEntry& entry = calls_[call_index];
  for (CallMessage& message : call_output_) {
    agents_.send_message(now, entry.phone_indexes[message.sender], std::move(message.content));
  }
  call_output_.clear();
  deadlines_.erase({entry.deadline, call_index});
  entry.deadline = entry.call.get_next_deadline();
  if (entry.deadline != checker::kNever) deadlines_.emplace(entry.deadline, call_index);
}

std::string CallLane::get_device_host(std::uint32_t phone_index) const {
  return fmt::format("device-{}.invalid", state_.lane.get_phone_number(phone_index));
}

}  // namespace sigedge::load
