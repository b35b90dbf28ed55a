#pragma once

#include <array>

#include "messaging/message_types.h"
#include "service/metrics.h"
#include "sip/transaction/proxied_message.h"

namespace sigedge::sip_transport {

// The message counters that agent and gateway share. Each thread has its own instance.
class MessageMetrics {
 public:
  explicit MessageMetrics(service::MetricsRegistry& metrics);

  void count_uplink(sip::Outcome outcome) { increment_counter(uplink_counts_, outcome); }
  void count_downlink(sip::Outcome outcome) { increment_counter(downlink_counts_, outcome); }
  // Counts a message submitted to a flow. `outcome` is empty if the message was refused.
  void count_send(std::optional<SendOutcome> outcome) {
    increment_counter(send_counts_,
                      outcome ? static_cast<std::size_t>(*outcome) : send_counts_.size() - 1);
  }

 private:
  static void increment_counter(const auto& counters, auto index) {
    counters[static_cast<std::size_t>(index)]->increment();
  }

  std::array<service::Counter*, sip::kOutcomeNames.size()> uplink_counts_{};
  std::array<service::Counter*, sip::kOutcomeNames.size()> downlink_counts_{};
  std::array<service::Counter*, 5> send_counts_{};  // Indexed by SendOutcome, then refusals.
};

}  // namespace sigedge::sip_transport
