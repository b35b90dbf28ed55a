#pragma once

#include "load/phones/phone_fleet.h"
#include "load/traffic/arrival_schedule.h"
#include "load/traffic/core_receiver.h"
#include "load/traffic/core_sender.h"

namespace sigedge::load {

// Creates one lane's SIP messages in both directions, and enters them in its ledger. Not
// thread-safe.
class TrafficSource {
 public:
  // The arguments must outlive the source.
  TrafficSource(LaneState& state, PhoneFleet& fleet);

  // Adds the scenario's Zipf-distributed traffic, with its surges.
  void schedule_traffic(ArrivalSchedule& schedule);
  // The message is sent by send_queued_messages(). If the phone is not ready then, the message goes
  // to a random one that is.
  void queue_message(RunTime scheduled_at, Direction direction, std::uint32_t phone_index);
  void send_queued_messages();
  // Sends at once, even if the phone is not ready.
  void send_checked_message(RunTime scheduled_at, Direction direction, std::uint32_t phone_index);
  // These messages are in no ledger.
  void send_flood_uplink(std::uint32_t phone_index);
  void send_flood_downlink(const EndpointId& endpoint);
  void handle_receipt(const Receipt& receipt);

 private:
  struct QueuedMessage {
    RunTime scheduled_at;
    Direction direction;
    std::uint32_t phone_index;
  };

  void send_message(RunTime scheduled_at, Direction direction, std::uint32_t phone_index);
  Bytes make_message(checker::MessageIndex index, std::size_t gateway_index);
  [[nodiscard]] Bytes make_uplink_message(const MessageTag& tag, std::uint32_t phone_index,
                                          std::size_t size) const;
  [[nodiscard]] Bytes make_downlink_message(const MessageTag& tag, const EndpointId& endpoint,
                                            CellId home, std::size_t gateway_index,
                                            std::size_t size) const;
  std::uint8_t select_core_region(std::size_t phone_region);
  MessageTag allocate_flood_tag();
  std::uint32_t generate_size();

  LaneState& state_;
  PhoneFleet& fleet_;
  CoreSender core_;
  std::string core_address_;
  std::vector<std::string> gateway_addresses_;
  std::discrete_distribution<std::size_t> size_distribution_;
  std::vector<QueuedMessage> queued_messages_;
};

}  // namespace sigedge::load
