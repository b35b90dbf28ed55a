#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <deque>
#include <span>

#include "checker/checks/route_ledger.h"
#include "protocol/limits.h"

namespace sigedge::checker {

// Counts from 0 within one ledger.
using MessageIndex = std::uint64_t;

struct SentMessage {
  RunTime scheduled_at{};
  Duration
      network_delay{};  // One way, in the phone's access network and from another region's core.
  std::uint32_t phone_index = 0;
  std::uint32_t size = 0;
  Direction direction = Direction::kUplink;
  std::uint8_t phone_region = 0;
  std::uint8_t core_region = 0;  // Whose core sends a downlink message, unless that has failed.
};

// Checks P2, P4, P5 and I8 for the messages of one thread's phones, and measures their delay. It
// judges a message kRetention after it was sent and then forgets it, so its memory follows the
// message rate and not the length of the run. Not thread-safe.
class MessageLedger {
 public:
  static constexpr Duration kRetention = kSendTimeout + 2s;

  // The references must outlive the ledger. Without `records_all_messages`, `record` gets only the
  // first late or lost messages.
  MessageLedger(std::size_t phone_count, RunRecord& record, RouteLedger& routes,
                bool records_all_messages = false);

  MessageIndex record_send(const SentMessage& message);
  // `receiver_id` distinguishes the successive clients of one phone, because I8 is per process.
  void record_delivery(MessageIndex index, RunTime now, std::uint8_t receiver_id = 0);
  // The sending phone was told that the message had been delivered.
  void record_acknowledgement(MessageIndex index, RunTime now);
  // The sender was told that the message had failed, and with `is_not_sent`, that no copy of it can
  // have arrived.
  void record_rejection(MessageIndex index, RunTime now, bool is_not_sent);
  // A gateway said that it had not sent the message. Returns whether the core tries another, which
  // it does once.
  bool record_failover(MessageIndex index);
  // The core sends a SIP retransmission, which is a new message on the flow. An agent would absorb
  // one further delivery.
  void record_core_retransmission(MessageIndex index);
  // A connection of the core failed, so no response to the retired messages on it can arrive.
  void record_connection_loss(std::size_t connection_index);
  // The core wrote the message to a connection.
  void record_gateway(MessageIndex index, std::size_t gateway_index,
                      std::size_t connection_index = 0);
  // The message's first fragment entered the access network.
  void record_transmission(MessageIndex index, RunTime now, std::size_t proxy_index);
  // Transmissions up to `now` may not have been recorded.
  void record_tracing_gap(RunTime now) { untraced_until_ = now; }
  // The access network lost a datagram of the message.
  void record_exclusion(MessageIndex index);
  // The access network lost a datagram of the phone, so a retransmission may be necessary.
  void record_datagram_loss(std::uint32_t phone_index, RunTime now);

  // The serving proxy of `phone_indexes` failed at `time`, which may be slightly in the past. Their
  // messages then in flight, and their first in each direction within 5 s, are takeover samples.
  void record_proxy_failure(std::size_t event_index, RunTime time,
                            std::span<const std::uint32_t> phone_indexes);

  // Judges and forgets the messages that were scheduled before `time`.
  void retire_messages(RunTime time, const FaultTimeline& timeline);
  // Ends a run early. The messages in flight count as undelivered, but violate no promise.
  void abandon_messages(const FaultTimeline& timeline);

  void prefetch_phone(std::uint32_t phone_index) const {
    __builtin_prefetch(&phones_[phone_index]);
  }

  // Returns nullptr if the message is retired or was never sent.
  [[nodiscard]] const SentMessage* find_message(MessageIndex index);
  [[nodiscard]] bool is_in_flight(MessageIndex index);
  [[nodiscard]] bool has_message_in_flight(std::uint32_t phone_index) const {
    return phones_[phone_index].in_flight_count > 0;
  }
  [[nodiscard]] std::size_t get_in_flight_count() const { return in_flight_count_; }

 private:
  static constexpr std::uint16_t kNoEvent = 0xffff;

  struct Entry {
    SentMessage message;
    RunTime transmitted_at = kNever;
    RunTime delivered_at = kNever;
    RunTime acknowledged_at = kNever;
    RunTime rejected_at = kNever;
    std::uint16_t first_proxy_index = 0;
    std::uint16_t takeover_event = kNoEvent;
    std::optional<std::uint16_t> first_gateway_index;
    std::uint16_t latest_gateway_index = 0;
    std::uint16_t latest_connection_index = 0;
    std::uint16_t transmission_count = 0;
    PhoneCells cells;  // When it was sent.
    std::uint8_t receiver_id = 0;
    std::uint8_t open_copy_count = 0;  // Written by the core, and not reported as "not sent".
    std::uint8_t absorbable_copy_count = 0;
    bool has_redundant_copy : 1 = false;
    bool has_failed_over : 1 = false;
    bool is_not_sent : 1 = false;
    bool is_excluded : 1 = false;
  };

  // What is needed to judge a duplicate.
  struct CopySummary {
    std::chrono::duration<std::int32_t, std::milli> scheduled_at;
    std::uint32_t phone_index = 0;
    Direction direction = Direction::kUplink;
    bool may_be_resent = false;  // By a phone after a timeout, or by the core.
    std::uint8_t absorbable_copy_count = 0;
  };

  struct Duplicate {
    CopySummary message;
    RunTime delivered_at;
  };

  struct PhoneState {
    std::uint32_t in_flight_count = 0;
    std::chrono::duration<std::int32_t, std::milli> last_loss_at{-1};
    std::uint16_t failure_event = kNoEvent;  // The latest failure of its serving proxy.
    PerDirection<bool> awaits_first_message;
  };

  Entry* find_entry(MessageIndex index);
  [[nodiscard]] CopySummary summarize_copies(const Entry& entry) const;
  void judge_duplicate(const Duplicate& duplicate, const FaultTimeline& timeline);
  void sample_first_message(Entry& entry);
  void retire_first_message(const FaultTimeline& timeline);
  void check_rejection(const Entry& entry);
  void end_flight(const Entry& entry);
  TimeBin& get_bin(const Entry& entry);
  void count_message(const Entry& entry, const FaultTimeline& timeline);
  void measure_delay(const Entry& entry);
  void judge_message(const Entry& entry, const FaultTimeline& timeline);
  [[nodiscard]] std::optional<Exemption> find_exemption(const Entry& entry,
                                                        const FaultTimeline& timeline);
  [[nodiscard]] static bool has_stalled_gateway(const Entry& entry, const FaultTimeline& timeline);
  [[nodiscard]] static std::optional<Exemption> find_cluster_exemption(
      const Entry& entry, const FaultTimeline& timeline);
  [[nodiscard]] bool crosses_region_cut(const Entry& entry, const FaultTimeline& timeline) const;
  [[nodiscard]] bool is_unaffected(const Entry& entry, const FaultTimeline& timeline) const;
  void count_exemption(const SentMessage& message, Exemption exemption);
  void add_message_record(const Entry& entry, std::optional<Exemption> exemption);

  RunRecord& record_;
  RouteLedger& routes_;
  bool records_all_messages_;
  std::size_t recorded_violation_count_ = 0;
  absl::flat_hash_set<std::pair<Exemption, std::uint32_t>> exempt_phones_;
  std::vector<PhoneState> phones_;
  std::map<std::size_t, RunTime> failure_times_by_event_;
  std::deque<Entry> entries_;
  MessageIndex first_index_ = 0;
  std::deque<CopySummary> retired_summaries_;  // Of the messages just before `first_index_`.
  std::size_t in_flight_count_ = 0;
  RunTime untraced_until_ = -kNever;
  absl::flat_hash_map<MessageIndex, Entry> retired_undelivered_;
  absl::flat_hash_map<MessageIndex, Entry> unreported_;  // Those whose response may still arrive.
  std::deque<Duplicate> duplicates_;                     // Judged once the faults are known.
};

}  // namespace sigedge::checker
