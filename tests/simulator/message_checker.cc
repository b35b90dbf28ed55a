#include "simulator/message_checker.h"

#include "protocol/limits.h"
#include "simulator/world.h"

namespace sigedge::simulator {

Bytes make_message_content(std::size_t index, std::size_t size) {
  Bytes content(size);
  // The period is a prime, so that no two fragments of a message are equal.
  for (std::size_t offset = 0; offset < size; ++offset) content[offset] = (index + offset) % 251;
  ByteWriter(MutableByteView(content)).write_u64(index);
  return content;
}

std::size_t MessageChecker::record_send(const Host& sender, const Host& phone, std::size_t size) {
  const std::size_t index = messages_.size();
  world_.scheduler.write_trace("{} sends message {} of {}: size={}", sender.name, index, phone.name,
                               size);
  world_.count_event("message sent");
  messages_.push_back({&sender, &phone, size, world_.scheduler.get_time()});
  Message& message = messages_.back();
  message.has_bound =
      world_.parameters.has_delivery_bound() && message.sent_at >= bound_resumes_at_;
  update_exemption(message);
  world_.scheduler.schedule_task(
      kMaxTakeoverDelay + world_.access_network.get_link(phone).one_way_delay,
      [this, index] { check_delivery_deadline(index); });
  return index;
}

std::size_t MessageChecker::check_reception(const Host& receiver, std::string_view identity,
                                            ByteView content) {
  const std::size_t index = ByteReader(content).read_u64();
  world_.scheduler.write_trace("{} receives message {} of {}", receiver.name, index, identity);
  if (index >= messages_.size() || identity != messages_[index].phone->name ||
      messages_[index].is_uplink() != (receiver.role == Role::kGateway) ||
      !std::ranges::equal(content, make_message_content(index, messages_[index].size))) {
    throw Violation("P4", "{} output {} bytes of {} that were not sent to it", receiver.name,
                    content.size(), identity);
  }
  Message& message = messages_[index];
  if (!message.receivers.insert(receiver.get_process_id()).second) {
    throw Violation("I8", "{} output message {} twice", receiver.name, index);
  }
  check_unsent_outcome(index);
  if (is_hitless_) check_hitless_delivery(index);
  if (message.receivers.size() > 1 && !message.may_be_repeated &&
      world_.parameters.has_delivery_bound()) {
    throw Violation("I8", "two gateways output message {}, and neither has failed", index);
  }
  return index;
}

void MessageChecker::record_delivery(std::size_t index) {
  Message& message = messages_[index];
  if (message.delivered_at) return;
  const Duration now = world_.scheduler.get_time();
  message.delivered_at = now;
  world_.count_event("message delivered");
  if (!message.has_bound ||
      world_.access_network.get_link(*message.phone).has_outage(message.sent_at, now))
    return;
  world_.statistics.max_takeover_delay =
      std::max(world_.statistics.max_takeover_delay, compute_added_delay(message, now));
}

void MessageChecker::check_completion(std::size_t index, SendOutcome outcome) {
  constexpr std::array kOutcomeNames = {"message acknowledged", "message timed out",
                                        "message unreachable", "message without trunk"};
  const std::string_view outcome_name = kOutcomeNames[static_cast<std::size_t>(outcome)];
  Message& message = messages_[index];
  world_.count_event(outcome_name);
  world_.scheduler.write_trace("{} completes message {} of {}: {}", message.sender->name, index,
                               message.phone->name, outcome_name);
  if (std::exchange(message.outcome, outcome)) {
    throw Violation("P5", "message {} was completed twice", index);
  }
  if (outcome == SendOutcome::kAcknowledged && !message.delivered_at) {
    throw Violation("P5", "message {} was acknowledged, but not delivered", index);
  }
  check_unsent_outcome(index);
}

void MessageChecker::record_core_loss(const Host& gateway) {
  for (Message& message : messages_) {
    if (!message.outcome && message.receivers.contains(gateway.get_process_id()))
      message.may_be_repeated = true;
  }
}

void MessageChecker::suspend_bound(Duration duration) {
  bound_resumes_at_ = world_.scheduler.get_time() + duration;
  for (Message& message : messages_) message.has_bound = false;
}

void MessageChecker::update_exemptions() {
  for (Message& message : messages_) update_exemption(message);
}

void MessageChecker::check_tcp_fallback(const Host& phone) const {
  const AccessLink& link = world_.access_network.get_link(phone);
  if (is_hitless_ && link.impairments.empty() && link.outages.empty() &&
      world_.parameters.profile >= Profile::kAccess) {
    throw Violation("hitless takeover", "{} uses TCP, although UDP works", phone.name);
  }
}

void MessageChecker::check_tail_delay() const {
  constexpr Duration kMaxTailDelay = 500ms;
  std::size_t message_count = 0;
  std::size_t late_count = 0;
  for (const Message& message : messages_) {
    if (!message.has_bound || !message.delivered_at) continue;
    ++message_count;
    if (compute_added_delay(message, *message.delivered_at) >= kMaxTailDelay) ++late_count;
  }
  if (late_count > (message_count + 99) / 100) {
    throw Violation("P8", "after the congestion, {} of {} messages took over {} ms", late_count,
                    message_count, kMaxTailDelay / 1ms);
  }
}

bool MessageChecker::has_pending_deadline() const {
  return std::ranges::any_of(
      messages_, [](const Message& message) { return message.has_bound && !message.delivered_at; });
}

void MessageChecker::update_exemption(Message& message) const {
  if (message.has_bound && !message.delivered_at && !message.is_uplink() &&
      world_.route_checker.is_exempt_from_downlink(*message.phone)) {
    message.has_bound = false;
    world_.count_event("message exempt, because its phone has no route");
  }
}

Duration MessageChecker::compute_added_delay(const Message& message, Duration time) const {
  return time - message.sent_at - world_.access_network.get_link(*message.phone).one_way_delay;
}

void MessageChecker::check_hitless_delivery(std::size_t index) const {
  // Up to two proxies may report the phone absent, or a copy may be redirected.
  constexpr int kMaxTrunkCrossingCount = 5;
  constexpr Duration kMaxAccessJitter = 3ms;
  const Message& message = messages_[index];
  // In a longer burst, jitter can move a datagram out of the replay window, which loses it.
  constexpr std::size_t kMaxBurstSize = 4 * kFragmentSize;
  std::size_t burst_size = 0;
  for (const Message& other : messages_) {
    if (other.phone == message.phone && std::chrono::abs(other.sent_at - message.sent_at) < 50ms)
      burst_size += other.size;
  }
  const Duration now = world_.scheduler.get_time();
  if (burst_size > kMaxBurstSize || !world_.access_network.get_link(*message.phone).outages.empty())
    return;

  const Duration delay = compute_added_delay(message, now);
  world_.count_event("message checked for hitless delivery");
  if (delay > kMaxTrunkCrossingCount * world_.parameters.max_stream_delay + kMaxAccessJitter) {
    throw Violation("hitless takeover", "message {} of {} was delayed by {} ms", index,
                    message.phone->name, delay / 1ms);
  }
}

// The core sends such a request again through another gateway, so it would execute twice.
void MessageChecker::check_unsent_outcome(std::size_t index) const {
  const Message& message = messages_[index];
  if (message.outcome == SendOutcome::kNoTrunk && !message.receivers.empty()) {
    throw Violation("I8", "message {} was reported as not sent, but was delivered", index);
  }
}

void MessageChecker::check_delivery_deadline(std::size_t index) {
  Message& message = messages_[index];
  update_exemption(message);
  if (message.delivered_at || !message.has_bound) return;
  const AccessLink& link = world_.access_network.get_link(*message.phone);
  const Duration deadline = link.extend_deadline(
      message.sent_at, message.sent_at + kMaxTakeoverDelay + link.one_way_delay);
  if (const Duration now = world_.scheduler.get_time(); now < deadline) {
    return world_.scheduler.schedule_task(deadline - now,
                                          [this, index] { check_delivery_deadline(index); });
  }
  throw Violation("P2", "{} message {} of {} was not delivered within {} s",
                  message.is_uplink() ? "uplink" : "downlink", index, message.phone->name,
                  kMaxTakeoverDelay / 1s);
}

}  // namespace sigedge::simulator
