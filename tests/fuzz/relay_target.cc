#include <set>

#include "fuzz/fuzz_target.h"
#include "fuzz/hostile_trunks.h"
#include "gateway/relay/relay.h"

namespace sigedge::fuzz {
namespace {

// A gateway::Relay whose proxies and phones are authenticated but hostile.
class RelayHarness final : gateway::RelayOutput {
 public:
  explicit RelayHarness(ByteView input) : generator_(input) {}

  void run_operations() {
    while (generator_.has_input()) run_operation(generator_.get_time());
    relay_.handle_timeout(generator_.get_time() + kSendTimeout);
    SIGEDGE_CHECK(pending_message_numbers_.empty());
  }

 private:
  void run_operation(MonotonicTime now) {
    switch (generator_.generate_index(8)) {
      case 0:
        generator_.advance_time();
        relay_.handle_timeout(generator_.get_time());
        return SIGEDGE_CHECK(relay_.get_next_deadline() > generator_.get_time());
      case 1:
        return send_message(now, generator_.generate_endpoint());
      case 2:
        return relay_.confirm_delivery(now, last_delivered_key_);
      default:
        return trunks_.run_operation(generator_, relay_);
    }
  }

  void send_message(MonotonicTime now, const EndpointId& endpoint) {
    const auto number = relay_.send_message(now, endpoint, generator_.generate_message());
    if (number) pending_message_numbers_.insert(*number);
  }

  bool send_trunk_message(TrunkId trunk_id, ByteView message) override {
    SIGEDGE_CHECK(trunks_.is_open(trunk_id));
    const TrunkMessage decoded = decode_trunk_message(message).value_or(TrunkMessage{});
    if (const auto* status = std::get_if<GatewayStatus>(&decoded)) {
      generator_.learn_number(status->sender_instance);
    }
    return true;
  }
  void close_trunk(TrunkId trunk_id) override { trunks_.close_trunk(trunk_id); }
  void deliver_message(const gateway::UplinkMessage& message) override {
    last_delivered_key_ = message.key;
    const auto& [peer, id, deadline] = message.key;
    const bool is_first_delivery = delivered_keys_.emplace(peer, id, deadline).second;
    SIGEDGE_CHECK(is_first_delivery && !message.content.empty());
  }
  void complete_send(std::uint64_t message_number, SendOutcome /*outcome*/,
                     Bytes /*message*/) override {
    const bool was_pending = pending_message_numbers_.erase(message_number) == 1;
    SIGEDGE_CHECK(was_pending);
  }

  ValueGenerator generator_;
  HostileTrunks trunks_;
  SeededRandom random_{1};
  std::set<std::uint64_t> pending_message_numbers_;
  std::set<std::tuple<EndpointId, MessageId, ClusterTime>> delivered_keys_;
  MessageKey last_delivered_key_;
  gateway::Relay relay_{random_, *this};
};

}  // namespace

FuzzTarget make_relay_target() {
  return {"relay", [](ByteView input) { RelayHarness(input).run_operations(); },
          make_random_inputs()};
}

}  // namespace sigedge::fuzz
