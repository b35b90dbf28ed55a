#include "checker/checks/message_ledger.h"

namespace sigedge::checker {
namespace {

// Per ledger, for violations and for other late or lost messages each.
constexpr std::size_t kMaxMessageRecordCount = 200;
// A retransmission timeout exceeds the round-trip time by more than this.
constexpr Duration kMaxRedundantCopyDelay = 50ms;
// A message that is later has waited for a timeout, or as long in a queue.
constexpr Duration kMinTimeout = 500ms;
// No fault excuses a duplicate after this time.
constexpr Duration kSummaryRetention = 3 * MessageLedger::kRetention;

constexpr const char* kUnreportedLossRule =
    "P5: a message was neither delivered nor reported as failed";

Incident make_incident(const SentMessage& message, RunTime delivered_at = kNever,
                       std::string_view suffix = "") {
  return {message.phone_index,
          {message.scheduled_at,
           std::min(delivered_at, message.scheduled_at + MessageLedger::kRetention)},
          fmt::format("{} message of phone {} at {:.3f} s{}", get_direction_name(message.direction),
                      message.phone_index, to_seconds(message.scheduled_at), suffix)};
}

}  // namespace

MessageLedger::MessageLedger(std::size_t phone_count, RunRecord& record, RouteLedger& routes,
                             bool records_all_messages)
    : record_(record),
      routes_(routes),
      records_all_messages_(records_all_messages),
      phones_(phone_count) {}

MessageIndex MessageLedger::record_send(const SentMessage& message) {
  ++record_.counters[Counter::kMessagesSent];
  ++phones_[message.phone_index].in_flight_count;
  ++in_flight_count_;
  entries_.push_back({.message = message, .cells = routes_.get_cells(message.phone_index)});
  sample_first_message(entries_.back());
  return first_index_ + entries_.size() - 1;
}

void MessageLedger::record_delivery(MessageIndex index, RunTime now, std::uint8_t receiver_id) {
  Entry* const entry = find_entry(index);
  if (entry != nullptr) {
    const bool is_same_receiver = std::exchange(entry->receiver_id, receiver_id) == receiver_id;
    if (entry->delivered_at == kNever) {
      entry->delivered_at = now;
      const SentMessage& message = entry->message;
      if (!entry->is_excluded && now - message.scheduled_at - message.network_delay > kMinTimeout)
        routes_.record_late_delivery(message.phone_index, now);
      end_flight(*entry);
      check_rejection(*entry);
      ++record_.counters[Counter::kMessagesDelivered];
    } else if (entry->absorbable_copy_count > 0) {
      --entry->absorbable_copy_count;
    } else if (is_same_receiver) {
      duplicates_.push_back({summarize_copies(*entry), now});
    }
  } else if (index >= first_index_) {
    record_.add_violation("P4: a message that nobody sent was delivered",
                          fmt::format("message {} at {:.3f} s", index, to_seconds(now)));
  } else if (auto late = retired_undelivered_.extract(index)) {
    unreported_.erase(index);
    late.mapped().delivered_at = now;
    check_rejection(late.mapped());
    measure_delay(late.mapped());
    --get_bin(late.mapped()).undelivered_count;
    if (late.mapped().message.direction == Direction::kUplink) {
      --get_bin(late.mapped()).uplink_undelivered_count;
    }
    ++record_.counters[Counter::kMessagesDelivered];
  } else if (const std::size_t age = first_index_ - index; age <= retired_summaries_.size()) {
    CopySummary& summary = retired_summaries_[retired_summaries_.size() - age];
    if (summary.absorbable_copy_count > 0) {
      --summary.absorbable_copy_count;
    } else {
      duplicates_.push_back({summary, now});
    }
  } else {
    ++record_.counters[Counter::kMessagesDuplicated];
    record_.add_violation("I8: a message was delivered again long after its deadline",
                          fmt::format("at {:.3f} s", to_seconds(now)));
  }
}

void MessageLedger::record_acknowledgement(MessageIndex index, RunTime now) {
  if (Entry* const entry = find_entry(index)) entry->acknowledged_at = now;
}

void MessageLedger::record_rejection(MessageIndex index, RunTime now, bool is_not_sent) {
  unreported_.erase(index);
  Entry* const entry = find_entry(index);
  if (entry == nullptr || entry->is_not_sent) return;
  entry->rejected_at = std::min(entry->rejected_at, now);
  // The response says nothing about a copy that the core wrote to a connection that then closed.
  entry->is_not_sent = is_not_sent && entry->open_copy_count <= 1;
  check_rejection(*entry);
}

bool MessageLedger::record_failover(MessageIndex index) {
  if (!is_in_flight(index) || find_entry(index)->has_failed_over) return false;
  Entry& entry = *find_entry(index);
  entry.has_failed_over = true;
  --entry.open_copy_count;
  return true;
}

void MessageLedger::record_core_retransmission(MessageIndex index) {
  if (Entry* const entry = find_entry(index)) ++entry->absorbable_copy_count;
}

void MessageLedger::record_connection_loss(std::size_t connection_index) {
  absl::erase_if(unreported_, [&](const auto& entry) {
    return entry.second.latest_connection_index == connection_index;
  });
}

void MessageLedger::record_gateway(MessageIndex index, std::size_t gateway_index,
                                   std::size_t connection_index) {
  Entry* const entry = find_entry(index);
  if (entry == nullptr) return;
  if (!entry->first_gateway_index) entry->first_gateway_index = gateway_index;
  entry->latest_gateway_index = gateway_index;
  entry->latest_connection_index = connection_index;
  ++entry->open_copy_count;
}

void MessageLedger::record_transmission(MessageIndex index, RunTime now, std::size_t proxy_index) {
  Entry* const entry = find_entry(index);
  if (entry == nullptr) return;
  if (entry->transmission_count++ == 0) {
    entry->transmitted_at = now;
    entry->first_proxy_index = proxy_index;
  } else if (proxy_index != entry->first_proxy_index &&
             now - entry->transmitted_at <=
                 2 * entry->message.network_delay + kMaxRedundantCopyDelay) {
    entry->has_redundant_copy = true;
  }
}

void MessageLedger::record_exclusion(MessageIndex index) {
  Entry* const entry = find_entry(index);
  if (entry != nullptr && entry->delivered_at == kNever) entry->is_excluded = true;
}

void MessageLedger::record_datagram_loss(std::uint32_t phone_index, RunTime now) {
  if (now < 0s) return;
  phones_[phone_index].last_loss_at = std::chrono::ceil<std::chrono::milliseconds>(now);
}

void MessageLedger::record_proxy_failure(std::size_t event_index, RunTime time,
                                         std::span<const std::uint32_t> phone_indexes) {
  failure_times_by_event_[event_index] = time;
  for (const std::uint32_t phone_index : phone_indexes) {
    phones_[phone_index].failure_event = event_index;
    phones_[phone_index].awaits_first_message.values.fill(true);
  }
  for (Entry& entry : entries_) {
    if (entry.delivered_at <= time) continue;
    if (phones_[entry.message.phone_index].failure_event != event_index) continue;
    if (entry.message.scheduled_at >= time) {
      sample_first_message(entry);
    } else if (entry.takeover_event == kNoEvent) {
      entry.takeover_event = event_index;
    }
  }
}

void MessageLedger::retire_messages(RunTime time, const FaultTimeline& timeline) {
  while (!entries_.empty() && entries_.front().message.scheduled_at < time) {
    judge_message(entries_.front(), timeline);
    retire_first_message(timeline);
  }
  for (; !duplicates_.empty() && duplicates_.front().delivered_at < time; duplicates_.pop_front()) {
    judge_duplicate(duplicates_.front(), timeline);
  }
  if (time != kNever) return;
  for (const auto& [index, entry] : std::exchange(unreported_, {})) {
    record_.add_phone_violation(kUnreportedLossRule, make_incident(entry.message));
  }
}

void MessageLedger::abandon_messages(const FaultTimeline& timeline) {
  while (!entries_.empty()) {
    if (entries_.front().delivered_at != kNever) judge_message(entries_.front(), timeline);
    retire_first_message(timeline);
  }
  unreported_.clear();
  retire_messages(kNever, timeline);
}

const SentMessage* MessageLedger::find_message(MessageIndex index) {
  const Entry* const entry = find_entry(index);
  return entry == nullptr ? nullptr : &entry->message;
}

bool MessageLedger::is_in_flight(MessageIndex index) {
  const Entry* const entry = find_entry(index);
  return entry != nullptr && entry->delivered_at == kNever && entry->rejected_at == kNever;
}

MessageLedger::Entry* MessageLedger::find_entry(MessageIndex index) {
  return index - first_index_ < entries_.size() ? &entries_[index - first_index_] : nullptr;
}

MessageLedger::CopySummary MessageLedger::summarize_copies(const Entry& entry) const {
  const SentMessage& message = entry.message;
  const bool may_be_retransmitted = untraced_until_ >= message.scheduled_at ||
                                    entry.transmission_count != (entry.has_redundant_copy ? 2 : 1);
  return {
      std::chrono::floor<std::chrono::milliseconds>(message.scheduled_at), message.phone_index,
      message.direction,
      message.direction == Direction::kUplink ? may_be_retransmitted : entry.open_copy_count > 1,
      entry.absorbable_copy_count};
}

void MessageLedger::judge_duplicate(const Duplicate& duplicate, const FaultTimeline& timeline) {
  ++record_.counters[Counter::kMessagesDuplicated];
  const auto& [scheduled_at, phone_index, direction, may_be_resent, absorbable_count] =
      duplicate.message;
  const Incident incident = make_incident(
      {.scheduled_at = scheduled_at, .phone_index = phone_index, .direction = direction},
      duplicate.delivered_at,
      fmt::format(", again at {:.3f} s", to_seconds(duplicate.delivered_at)));
  const bool is_downlink = direction == Direction::kDownlink;
  if (duplicate.delivered_at > scheduled_at + kSummaryRetention ||
      !timeline.can_duplicate_messages({scheduled_at, duplicate.delivered_at}, is_downlink)) {
    record_.add_phone_violation(
        fmt::format("I8: a message was delivered twice although no gateway failed ({})",
                    get_direction_name(direction)),
        incident);
  } else if (!may_be_resent) {
    record_.add_phone_violation(
        fmt::format("P5: a message reached {} twice without a retransmission",
                    is_downlink ? "a phone" : "the core"),
        incident);
  }
}

void MessageLedger::check_rejection(const Entry& entry) {
  if (!entry.is_not_sent || entry.delivered_at == kNever) return;
  record_.add_phone_violation("P5: a message that was reported as not sent was delivered",
                              make_incident(entry.message));
}

void MessageLedger::sample_first_message(Entry& entry) {
  const SentMessage& message = entry.message;
  PhoneState& phone = phones_[message.phone_index];
  if (!phone.awaits_first_message[message.direction]) return;
  const RunTime failed_at = failure_times_by_event_.at(phone.failure_event);
  if (message.scheduled_at >= failed_at) phone.awaits_first_message[message.direction] = false;
  if (message.scheduled_at <= failed_at + kDeliveryBound) {
    entry.takeover_event = phone.failure_event;
  }
}

void MessageLedger::retire_first_message(const FaultTimeline& timeline) {
  const Entry& entry = entries_.front();
  if (entry.delivered_at == kNever) {
    end_flight(entry);
    retired_undelivered_.emplace(first_index_, entry);
  } else {
    measure_delay(entry);
  }
  count_message(entry, timeline);
  retired_summaries_.push_back(summarize_copies(entry));
  while (retired_summaries_.front().scheduled_at <
         entry.message.scheduled_at + kRetention - kSummaryRetention) {
    retired_summaries_.pop_front();
  }
  entries_.pop_front();
  ++first_index_;
}

void MessageLedger::end_flight(const Entry& entry) {
  --phones_[entry.message.phone_index].in_flight_count;
  --in_flight_count_;
}

TimeBin& MessageLedger::get_bin(const Entry& entry) {
  return record_.get_nearest_bin(entry.message.scheduled_at);
}

void MessageLedger::count_message(const Entry& entry, const FaultTimeline& timeline) {
  const SentMessage& message = entry.message;
  const int uplink_count = message.direction == Direction::kUplink ? 1 : 0;
  ++get_bin(entry).sent_count;
  get_bin(entry).uplink_sent_count += uplink_count;
  if (entry.delivered_at == kNever) {
    ++get_bin(entry).undelivered_count;
    get_bin(entry).uplink_undelivered_count += uplink_count;
    get_bin(entry).refusal_delay.add_value(
        std::min(entry.rejected_at - message.scheduled_at, kRetention), kTimeSeriesPrecisionBits);
  }
  if (entry.delivered_at == kNever && is_unaffected(entry, timeline))
    ++record_.cells.unaffected_undelivered_count;
  const int copy_count = entry.has_redundant_copy ? 2 : 1;
  record_.counters[Counter::kRedundantCopies] += copy_count - 1;
  if (entry.is_excluded) {
    ++record_.counters[Counter::kMessagesExcluded];
  } else if (entry.delivered_at == kNever) {
    if (entry.takeover_event == kNoEvent) return;
    ++record_.counters[Counter::kUndeliveredTakeoverSamples];
    ++record_.takeover_by_event[entry.takeover_event].undelivered_counts[message.direction];
  } else if (entry.transmission_count > copy_count &&
             phones_[message.phone_index].last_loss_at < message.scheduled_at &&
             !timeline.has_any_fault(
                 {message.scheduled_at, entry.delivered_at + 2 * message.network_delay})) {
    record_.counters[Counter::kSpuriousRetransmissions] += entry.transmission_count - copy_count;
  }
}

void MessageLedger::measure_delay(const Entry& entry) {
  const SentMessage& message = entry.message;
  const Duration latency = entry.delivered_at - message.scheduled_at;
  const Duration added_delay = latency - message.network_delay;
  record_.unfiltered_added_delay.add_value(added_delay);
  if (entry.is_excluded) return;
  if (added_delay > record_.added_delay.maximum) {
    record_.incidents.add_incident(
        "the slowest message so far",
        make_incident(message, entry.delivered_at,
                      fmt::format(", by {:.0f} ms", to_milliseconds(added_delay))));
  }
  record_.latency.add_value(latency);
  record_.added_delay.add_value(added_delay);
  if (!routes_.get_timeline().has_any_fault({message.scheduled_at, entry.delivered_at}))
    record_.fault_free_added_delay.add_value(added_delay);
  if (is_unaffected(entry, routes_.get_timeline())) {
    record_.cells.unaffected_added_delay.add_value(added_delay);
  } else if (entry.cells.is_guest()) {
    record_.cells.guest_added_delay.add_value(added_delay);
  }
  get_bin(entry).added_delay.add_value(added_delay, kTimeSeriesPrecisionBits);
  if (entry.takeover_event != kNoEvent) {
    record_.takeover_by_event[entry.takeover_event].delays[message.direction].add_value(
        added_delay);
  }
}

void MessageLedger::judge_message(const Entry& entry, const FaultTimeline& timeline) {
  const SentMessage& message = entry.message;
  const Duration delay = entry.delivered_at - message.scheduled_at - message.network_delay;
  if (delay <= kDeliveryBound) {
    if (records_all_messages_) add_message_record(entry, std::nullopt);
    return;
  }

  const bool is_lost = entry.delivered_at == kNever;
  if (is_lost && entry.acknowledged_at != kNever) {
    record_.add_phone_violation("P5: an acknowledged message was not delivered",
                                make_incident(message));
  }
  const auto cluster_exemption = find_cluster_exemption(entry, timeline);
  const bool is_in_outage = cluster_exemption && cluster_exemption != Exemption::kOverload;
  // A gateway that got no acknowledgement answers the core, unless it failed itself.
  if (is_lost && message.direction == Direction::kDownlink && entry.rejected_at == kNever &&
      !has_stalled_gateway(entry, timeline) &&
      !timeline.has_failure({Role::kGateway, entry.latest_gateway_index},
                            {message.scheduled_at, message.scheduled_at + kRetention}) &&
      !is_in_outage) {
    // On a gateway's congested link, the request and its response can take any time. After a
    // 503, the second gateway has its own send timeout.
    if (cluster_exemption == Exemption::kOverload || entry.has_failed_over) {
      unreported_.emplace(first_index_, entry);
    } else {
      record_.add_phone_violation(kUnreportedLossRule, make_incident(message));
    }
  }

  const auto exemption = entry.is_excluded ? std::nullopt : find_exemption(entry, timeline);
  const bool is_violation = !entry.is_excluded && !exemption;
  const std::size_t recorded_count =
      is_violation ? recorded_violation_count_++ : record_.messages.size();
  if (records_all_messages_ || recorded_count < kMaxMessageRecordCount)
    add_message_record(entry, exemption);

  if (entry.is_excluded) return;
  const char* const loss_suffix = entry.rejected_at != kNever ? ", rejected" : "";
  const Incident incident =
      make_incident(message, entry.delivered_at,
                    is_lost ? loss_suffix : fmt::format(", by {:.0f} ms", to_milliseconds(delay)));
  if (exemption) {
    count_exemption(message, *exemption);
    record_.incidents.add_incident(describe_exemption(*exemption), incident);
  } else {
    record_.add_phone_violation(is_lost ? "P2: a message was not delivered within 12 s"
                                        : "P2: a message was delayed by more than 5 s",
                                incident);
  }
}

std::optional<Exemption> MessageLedger::find_exemption(const Entry& entry,
                                                       const FaultTimeline& timeline) {
  const SentMessage& message = entry.message;
  if (const auto exemption = find_cluster_exemption(entry, timeline)) return exemption;
  if (crosses_region_cut(entry, timeline)) return Exemption::kRegionCut;
  if (message.direction == Direction::kDownlink && has_stalled_gateway(entry, timeline)) {
    return Exemption::kStalledGateway;
  }
  return routes_.find_exemption(message.phone_index, message.direction, message.scheduled_at);
}

// A gateway that resumes closes the core's connection, and only then does the core try another.
bool MessageLedger::has_stalled_gateway(const Entry& entry, const FaultTimeline& timeline) {
  const RunTime time = entry.message.scheduled_at;
  return entry.first_gateway_index &&
         (timeline.is_gateway_stalled(*entry.first_gateway_index, time) ||
          timeline.is_gateway_stalled(entry.latest_gateway_index, time));
}

std::optional<Exemption> MessageLedger::find_cluster_exemption(const Entry& entry,
                                                               const FaultTimeline& timeline) {
  const RunTime time = entry.message.scheduled_at;
  return timeline.select_cell(entry.cells, {time - kRecoveryTime, time + kDeliveryBound})
      .find_cluster_exemption(time);
}

bool MessageLedger::crosses_region_cut(const Entry& entry, const FaultTimeline& timeline) const {
  if (!entry.first_gateway_index) return false;
  const Topology& topology = timeline.get_topology();
  const std::size_t core_region =
      topology.get_region_index({Role::kGateway, entry.latest_gateway_index});
  const RunTime time = entry.message.scheduled_at;
  // The phone may have moved while the message was in flight.
  return std::ranges::any_of(
      std::array{entry.cells, routes_.get_cells(entry.message.phone_index)}, [&](PhoneCells cells) {
        return timeline.are_regions_cut(core_region, topology.get_cell_region(cells.serving),
                                        {time - kRecoveryTime, time + kDeliveryBound});
      });
}

bool MessageLedger::is_unaffected(const Entry& entry, const FaultTimeline& timeline) const {
  return timeline.get_topology().get_cell_count() > 1 && !entry.is_excluded &&
         timeline.get_topology().get_cell_region(entry.cells.home) == entry.message.phone_region &&
         !timeline.get_cell(entry.cells.home)
              .has_had_fault(entry.message.scheduled_at + kDeliveryBound) &&
         !crosses_region_cut(entry, timeline);
}

void MessageLedger::count_exemption(const SentMessage& message, Exemption exemption) {
  ++record_.counters[Counter::kMessagesExempt];
  const bool is_new_phone = exempt_phones_.emplace(exemption, message.phone_index).second;
  record_.exemptions[std::string(describe_exemption(exemption))].merge_from(
      {1, is_new_phone ? 1U : 0U, message.scheduled_at, message.scheduled_at});
}

void MessageLedger::add_message_record(const Entry& entry, std::optional<Exemption> exemption) {
  const SentMessage& message = entry.message;
  record_.messages.push_back(
      {.phone_index = message.phone_index,
       .size = message.size,
       .direction = message.direction,
       .network_delay = message.network_delay,
       .scheduled_at = message.scheduled_at,
       .transmitted_at = entry.transmitted_at,
       .delivered_at = entry.delivered_at,
       .acknowledged_at = entry.acknowledged_at,
       .first_proxy_index = entry.first_proxy_index,
       .transmission_count = entry.transmission_count,
       .is_rejected = entry.rejected_at != kNever,
       .is_excluded = entry.is_excluded,
       .exemption = std::string(exemption ? describe_exemption(*exemption) : "")});
}

}  // namespace sigedge::checker
