#pragma once

#include "protocol/request_label.h"

namespace sigedge::proxy {

// Passes a worker's AdmissionLevel to those who send it requests, because a refusal of its own
// costs two thirds of serving one. Gateways follow the level closely. Phones are told its mean. The
// worker refuses what they still send while that takes a small part of its time, and the kernel
// drops the rest (journal/1220-overload-of-a-proxy.md). It performs no I/O and reads no clock.
class SenderAdmission {
 public:
  // Since the previous update_filter().
  struct Counts {
    std::size_t received = 0;   // Datagrams in the socket for messages, forged ones included.
    std::size_t authentic = 0;  // Of those.
    std::size_t served = 0;     // Fragments of either direction.
    std::size_t refused = 0;    // Last fragments.
  };

  [[nodiscard]] Counts& get_counts() { return counts_; }
  // Returns the part of the socket's delay that refusing phones' requests can remove.
  [[nodiscard]] Duration get_input_delay(Duration socket_delay) const {
    return is_flooded_ ? 0s : socket_delay;
  }
  // Call it after each update of `level`.
  void update_levels(MonotonicTime now, const AdmissionLevel& level);
  // Call it every Worker::kTickInterval.
  void update_filter(Duration socket_delay);

  // What the worker admits. It changes only with the filter, so a message's fragments share a fate.
  [[nodiscard]] const AdmissionLevel& get_worker_level() const { return worker_level_; }
  [[nodiscard]] const AdmissionLevel& get_phone_level() const { return phone_level_; }
  [[nodiscard]] const AdmissionLevel& get_gateway_level() const { return gateway_level_; }
  [[nodiscard]] const RequestFilter& get_filter() const { return filter_; }

 private:
  struct MeanFractions {
    double recent = 1;
    double lasting = 1;
  };

  AdmissionLevel worker_level_;
  AdmissionLevel phone_level_;
  AdmissionLevel gateway_level_;
  RequestFilter filter_;
  std::array<MeanFractions, 4> means_;  // By WorkClass.
  MonotonicTime updated_at_;
  Counts counts_;
  bool is_flooded_ = false;  // Most datagrams are forged or replayed.
  double refusal_credit_ = 0;
  // The worker reads the last fragments of this fraction, beyond the one that it admits.
  double refusable_fraction_ = 1;
  double readable_fraction_ = 1;  // Falls while the socket has a backlog.
};

}  // namespace sigedge::proxy
