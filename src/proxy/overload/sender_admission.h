#pragma once

#include "protocol/wire/request_label.h"
#include "proxy/overload/link_admission.h"

namespace sigedge::proxy {

// Turns a worker's AdmissionLevel into one that gateways and phones apply, because a refusal of its
// own costs most of what serving does. Phones hear that level late, so it changes slowly. The
// worker refuses what they still send while that takes a small part of its time, and the kernel
// drops the rest (journal/1220-overload-of-a-proxy.md). It performs no I/O and reads no clock.
class SenderAdmission {
 public:
  // Since the previous update_filter().
  struct Counts {
    std::size_t received = 0;   // Datagrams in the socket for messages, forged ones included.
    std::size_t authentic = 0;  // Of those.
    std::size_t served = 0;     // Fragments of either direction.
  };

  [[nodiscard]] Counts& get_counts() { return counts_; }
  [[nodiscard]] LinkAdmission& get_link() { return link_; }
  [[nodiscard]] bool is_limited_by_link() const { return link_.get_fraction() < base_fraction_; }
  // Returns whether the worker has the time to tell a phone that its request is refused. On a
  // link, that takes fewer packets than the retransmissions that it prevents.
  [[nodiscard]] bool try_send_refusal() {
    return is_limited_by_link() || ++refusal_count_ <= max_refusal_count_;
  }
  // Returns the part of the socket's delay that refusing phones' requests can remove.
  [[nodiscard]] Duration get_input_delay(Duration socket_delay) const {
    return is_flooded_ ? 0s : socket_delay;
  }

  // Call it after each update of `level`.
  void update_levels(MonotonicTime now, const AdmissionLevel& level);
  // Call it every Worker::kTickInterval.
  void update_filter(Duration socket_delay);

  [[nodiscard]] const AdmissionLevel& get_sender_level() const { return sender_level_; }
  // What the worker admits from phones. It changes only with the filter, so that a message's
  // fragments get one result.
  [[nodiscard]] const AdmissionLevel& get_worker_level() const { return worker_level_; }
  [[nodiscard]] const RequestFilter& get_filter() const { return filter_; }

 private:
  static constexpr std::size_t kMinRefusalCount = 8;

  void follow_queue(Duration elapsed, const AdmissionLevel& level);

  LinkAdmission link_;
  double base_fraction_ = 1;  // Of the offered requests, what the worker can serve.
  MonotonicTime updated_at_;
  Duration idle_time_{};  // Since the latest queue delay.
  AdmissionLevel sender_level_;
  AdmissionLevel worker_level_;

  Counts counts_;
  std::size_t refusal_count_ = 0;
  std::size_t max_refusal_count_ = kMinRefusalCount;
  bool is_flooded_ = false;  // Most datagrams are forged or replayed.
  // The worker reads the last fragments of this fraction, beyond the one that it admits.
  double refusable_fraction_ = 1;
  double readable_fraction_ = 1;  // Falls while the socket has a backlog.
  RequestFilter filter_;
};

}  // namespace sigedge::proxy
