#include "sip_transport/message_metrics.h"

namespace sigedge::sip_transport {

MessageMetrics::MessageMetrics(service::MetricsRegistry& metrics) {
  for (std::size_t index = 0; index < sip::kOutcomeNames.size(); ++index) {
    const auto add_counter = [&](const char* direction) {
      return &metrics.add_counter(
          "sigedge_sip_messages_total", "Received SIP messages, by how they were handled.",
          {{"direction", direction}, {"outcome", std::string(sip::kOutcomeNames[index])}});
    };
    uplink_counts_[index] = add_counter("uplink");
    downlink_counts_[index] = add_counter("downlink");
  }
  constexpr std::array kSendResults = {"acknowledged", "timed_out", "unreachable", "no_trunk",
                                       "refused"};
  for (std::size_t index = 0; index < kSendResults.size(); ++index) {
    send_counts_[index] =
        &metrics.add_counter("sigedge_flow_sends_total", "Messages sent over flows, by result.",
                             {{"result", kSendResults[index]}});
  }
}

}  // namespace sigedge::sip_transport
