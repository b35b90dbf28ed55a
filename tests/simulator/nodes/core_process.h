#pragma once

#include "simulator/nodes/sip_messages.h"
#include "simulator/world.h"

namespace sigedge::simulator {

enum class CoreCondition : std::uint8_t {
  kHealthy,
  kRefusing,  // It answers probes with 503.
  kHung,      // Its kernel acknowledges data, which it does not answer.
};

// A node of the SIP core. It fails over between gateways as deploy/kamailio/gateways.cfg does: it
// probes them, and sends each retransmission of a request to the next one.
class CoreProcess final : public Process {
 public:
  CoreProcess(World& world, Host& host);

  // Returns the request's index in the MessageChecker.
  std::size_t send_message(const Host& phone, std::size_t size);
  void accept_stream(Stream& stream) override;
  // Does nothing unless it is healthy.
  void set_condition(CoreCondition condition, Duration duration);
  [[nodiscard]] bool is_healthy() const { return condition_ == CoreCondition::kHealthy; }
  [[nodiscard]] bool is_ready() const { return !list_gateways(/*needs_probe=*/true).empty(); }

 private:
  struct Gateway {
    std::vector<Stream*> streams;
    std::size_t unanswered_probe_count = 0;
    bool is_available = false;  // According to its latest response to a probe.
  };

  struct Transaction {
    RequestFields request;
    MonotonicTime deadline;
    bool was_refused = false;  // With 503.
    std::size_t refusal_count = 0;
  };

  void handle_request(Stream& stream, const sip::Message& request);
  void handle_response(const Host& gateway, const sip::Message& response);
  void retransmit_request(std::size_t index, Duration timeout);
  void send_copy(Transaction& transaction);
  void send_probes();
  [[nodiscard]] std::vector<const Gateway*> list_gateways(bool needs_probe) const;

  World& world_;
  Host& host_;
  CoreCondition condition_ = CoreCondition::kHealthy;
  std::map<std::size_t, Gateway> gateways_;          // By host index.
  std::map<std::size_t, Transaction> transactions_;  // By request index.
};

}  // namespace sigedge::simulator
