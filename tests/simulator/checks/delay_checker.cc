#include "simulator/checks/delay_checker.h"

#include "protocol/limits.h"
#include "simulator/world.h"

namespace sigedge::simulator {

void DelayChecker::record_send(const Host& phone, Direction direction, const Host* core_node,
                               std::size_t size) {
  const Duration now = world_.scheduler.get_time();
  const bool has_bound = world_.parameters.has_delivery_bound() &&
                         now >= std::max(bound_resumes_at_[nullptr], bound_resumes_at_[core_node]);
  messages_.push_back({&phone, direction, core_node, size, now, has_bound});
  check_deadline(messages_.size() - 1);
}

void DelayChecker::record_core_node(std::size_t index, const Host& core_node) {
  Message& message = messages_[index];
  message.core_node = &core_node;
  if (world_.scheduler.get_time() < bound_resumes_at_[&core_node]) message.has_bound = false;
}

void DelayChecker::check_delivery(std::size_t index) {
  Message& message = messages_[index];
  if (message.delivered_at) return;
  message.delivered_at = world_.scheduler.get_time();
  world_.count_event("message delivered");
  if (!message.has_bound || !world_.access_network.get_link(*message.phone).outages.empty()) return;
  world_.statistics.max_takeover_delay =
      std::max(world_.statistics.max_takeover_delay, compute_added_delay(message));
  if (is_hitless_) check_hitless_delivery(index);
}

void DelayChecker::suspend_bound(Duration duration, const Host* core_node) {
  Duration& resumes_at = bound_resumes_at_[core_node];
  resumes_at = std::max(resumes_at, world_.scheduler.get_time() + duration);
  for (Message& message : messages_) {
    if (core_node == nullptr || message.core_node == core_node) message.has_bound = false;
  }
}

void DelayChecker::record_cell_fault(CellId cell_id, Duration duration, bool reaches_phones,
                                     bool reaches_other_cell) {
  const Duration now = world_.scheduler.get_time();
  cell_fault_ = {cell_id, now, now + duration, reaches_phones, reaches_other_cell};
}

bool DelayChecker::is_exempt_by_cell_fault(const Message& message) const {
  constexpr Duration kMaxReconnectTime = 3s;
  if (!cell_fault_) return false;
  const CellFault& fault = *cell_fault_;
  const bool is_phone_affected = message.phone->cell_id == fault.cell_id;
  // An idle phone finds the partner at its next keepalive.
  if (is_phone_affected && !fault.reaches_phones && message.direction == Direction::kDownlink &&
      message.sent_at < fault.start + world_.parameters.issuer.keepalive.interval) {
    return true;
  }
  if (message.core_node == nullptr || fault.reaches_other_cell ||
      message.sent_at >= fault.end + kMaxReconnectTime) {
    return false;
  }
  const bool is_core_affected = message.core_node->cell_id == fault.cell_id;
  return fault.reaches_phones ? is_core_affected != is_phone_affected : is_core_affected;
}

void DelayChecker::update_exemptions() {
  for (Message& message : messages_) update_exemption(message);
}

void DelayChecker::check_tcp_fallback(const Host& phone) const {
  const AccessLink& link = world_.access_network.get_link(phone);
  if (is_hitless_ && link.impairments.empty() && link.outages.empty()) {
    throw Violation("hitless takeover", "{} uses TCP, although UDP works", phone.name);
  }
}

void DelayChecker::check_tail_delay() const {
  constexpr Duration kMaxTailDelay = 500ms;
  std::size_t message_count = 0;
  std::size_t late_count = 0;
  for (const Message& message : messages_) {
    if (!message.has_bound || !message.delivered_at) continue;
    ++message_count;
    if (compute_added_delay(message) >= kMaxTailDelay) ++late_count;
  }
  if (late_count > (message_count + 99) / 100) {
    throw Violation("P8", "after the congestion, {} of {} messages took over {} ms", late_count,
                    message_count, kMaxTailDelay / 1ms);
  }
}

bool DelayChecker::has_pending_deadline() const {
  return std::ranges::any_of(messages_, &Message::is_pending);
}

void DelayChecker::update_exemption(Message& message) const {
  if (message.is_pending() && is_exempt_by_cell_fault(message)) message.has_bound = false;
  if (message.is_pending() && message.direction == Direction::kDownlink &&
      world_.route_checker.is_exempt_from_downlink(*message.phone)) {
    message.has_bound = false;
    world_.count_event("message exempt, because its phone has no route");
  }
}

Duration DelayChecker::compute_added_delay(const Message& message) const {
  return *message.delivered_at - message.sent_at -
         world_.access_network.get_link(*message.phone).one_way_delay;
}

void DelayChecker::check_hitless_delivery(std::size_t index) const {
  // One is the core's. Up to two proxies may report the phone absent, or a copy may be redirected.
  constexpr int kMaxStreamCrossingCount = 6;
  constexpr Duration kMaxAccessJitter = 3ms;
  const Message& message = messages_[index];
  // In a longer burst, jitter can move a datagram out of the replay window, which loses it.
  constexpr std::size_t kMaxBurstSize = 4 * kFragmentSize;
  constexpr Duration kGatewayFirstTimeout = 500ms;
  const Duration round_trip_time = 2 * world_.access_network.get_link(*message.phone).one_way_delay;
  // SIP repeats a request whose response takes longer than T1.
  const Duration repetition_age =
      round_trip_time > 500ms && world_.strict_check != StrictCheck::kSipBurst ? 500ms : 0ms;
  std::size_t burst_size = 0;
  bool follows_timeout = false;
  for (const Message& other : messages_) {
    if (other.phone != message.phone) continue;
    const Duration age = message.sent_at - other.sent_at;
    follows_timeout |= other.direction == Direction::kDownlink && age > kGatewayFirstTimeout &&
                       age < round_trip_time;
    if (std::chrono::abs(age) < 50ms || std::chrono::abs(age - repetition_age) < 50ms)
      burst_size += other.size;
  }
  if (burst_size > kMaxBurstSize) return;

  const Duration delay = compute_added_delay(message);
  world_.count_event("message checked for hitless delivery");
  if (follows_timeout && message.direction == Direction::kDownlink) {
    world_.count_event("message checked for hitless delivery after a spurious timeout");
  }
  if (delay > kMaxStreamCrossingCount * world_.parameters.max_stream_delay + kMaxAccessJitter) {
    throw Violation("hitless takeover", "message {} of {} was delayed by {} ms", index,
                    message.phone->name, delay / 1ms);
  }
}

void DelayChecker::check_deadline(std::size_t index) {
  Message& message = messages_[index];
  update_exemption(message);
  if (!message.is_pending()) return;
  const AccessLink& link = world_.access_network.get_link(*message.phone);
  const Duration deadline =
      link.extend_deadline(message.sent_at, message.sent_at + kDeliveryBound + link.one_way_delay);
  if (const Duration now = world_.scheduler.get_time(); now < deadline) {
    return world_.scheduler.schedule_task(deadline - now, [this, index] { check_deadline(index); });
  }
  if (const Host* gateway = message.reset_gateway;
      gateway != nullptr && world_.strict_check != StrictCheck::kCoreReset &&
      gateway->has_reconnected_since(*message.core_node, message.sent_at - kMaxTcpBackoff)) {
    message.has_bound = false;
    return world_.count_event("message exempt, because its connection to the core was reset");
  }
  throw Violation("P2", "{} message {} of {} was not delivered within {} s",
                  message.direction == Direction::kUplink ? "uplink" : "downlink", index,
                  message.phone->name, kDeliveryBound / 1s);
}

}  // namespace sigedge::simulator
