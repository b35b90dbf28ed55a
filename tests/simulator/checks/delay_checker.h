#pragma once

#include "checker/promise_bounds.h"
#include "protocol/wire/datagram.h"
#include "simulator/nodes/host.h"

namespace sigedge::simulator {

struct World;

using checker::kDeliveryBound;

// Checks how long messages take (P2, P8), in the profiles that have a delivery bound. Each method
// may throw a Violation, and so may a task at a message's deadline.
class DelayChecker {
 public:
  explicit DelayChecker(World& world) : world_(world) {}

  // The message gets the next index. `core_node` is its other end, or null if any node may be.
  void record_send(const Host& phone, Direction direction, const Host* core_node, std::size_t size);
  // A gateway has written a request to its connection with `core_node`.
  void record_core_node(std::size_t index, const Host& core_node);
  // That connection has ended before the acknowledgement. `gateway` must not send the request again
  // (I8), so the bound covers it only if the gateway stays cut off, and another one takes over.
  void record_reset(std::size_t index, const Host& gateway) {
    messages_[index].reset_gateway = &gateway;
  }
  // The message has reached the application or the core.
  void check_delivery(std::size_t index);

  // While `is_hitless`, every message must arrive without waiting for a timeout.
  void set_hitless(bool is_hitless) { is_hitless_ = is_hitless; }
  // The bound covers no message that is undelivered now, or sent within `duration`. If `core_node`
  // is set, that applies only to the messages from and to it.
  void suspend_bound(Duration duration, const Host* core_node = nullptr);
  // The cell is lost for `duration`, unless it `reaches_phones`. The bound then omits its core's
  // messages, and those for its phones until a keepalive interval has passed.
  void record_cell_fault(CellId cell_id, Duration duration, bool reaches_phones,
                         bool reaches_other_cell);
  // Call when phones may have lost their last route.
  void update_exemptions();
  // `phone` has moved its messages to TCP, which the failure of one of its two proxies must not
  // cause.
  void check_tcp_fallback(const Host& phone) const;
  // Of the messages sent since the bound resumed, 99% must have taken under 500 ms.
  void check_tail_delay() const;
  // Returns whether a message that the bound covers is undelivered.
  [[nodiscard]] bool has_pending_deadline() const;

 private:
  struct Message {
    const Host* phone = nullptr;
    Direction direction{};
    const Host* core_node = nullptr;
    std::size_t size = 0;
    Duration sent_at{};
    bool has_bound = false;
    std::optional<Duration> delivered_at;
    const Host* reset_gateway = nullptr;

    [[nodiscard]] bool is_pending() const { return has_bound && !delivered_at; }
  };

  struct CellFault {
    CellId cell_id{};
    Duration start{};
    Duration end{};
    bool reaches_phones = false;
    bool reaches_other_cell = false;
  };

  [[nodiscard]] bool is_exempt_by_cell_fault(const Message& message) const;
  void update_exemption(Message& message) const;
  // Returns the time until the delivery, less the one-way delay.
  [[nodiscard]] Duration compute_added_delay(const Message& message) const;
  void check_hitless_delivery(std::size_t index) const;
  void check_deadline(std::size_t index);

  World& world_;
  bool is_hitless_ = false;
  std::optional<CellFault> cell_fault_;
  std::vector<Message> messages_;
  std::map<const Host*, Duration> bound_resumes_at_;  // By core node; null for all messages.
};

}  // namespace sigedge::simulator
