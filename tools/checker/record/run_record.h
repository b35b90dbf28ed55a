// What a thread or a machine observed during a run. Records merge in any order, and the result
// and the report are functions of the merged record.
#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "checker/record/call_statistics.h"
#include "checker/record/exemption.h"
#include "checker/record/fingerprints.h"
#include "checker/record/histogram.h"
#include "checker/record/incident_sample.h"
#include "checker/record/listener_statistics.h"
#include "checker/record/machine_record.h"
#include "checker/record/packet_rate.h"
#include "checker/record/route_census.h"
#include "checker/run_time.h"
#include "protocol/wire/datagram.h"

namespace sigedge::checker {

inline constexpr std::array kDirections = {Direction::kUplink, Direction::kDownlink};

inline std::string_view get_direction_name(Direction direction) {
  return direction == Direction::kUplink ? "uplink" : "downlink";
}

// An array that is indexed by the consecutive enumerators from `First` to `Last`.
template <typename T, auto Last, decltype(Last) First = decltype(Last){}>
struct EnumArray {
  static constexpr std::size_t get_index(decltype(Last) key) {
    return static_cast<std::size_t>(key) - static_cast<std::size_t>(First);
  }
  T& operator[](decltype(Last) key) { return values[get_index(key)]; }
  const T& operator[](decltype(Last) key) const { return values[get_index(key)]; }

  std::array<T, get_index(Last) + 1> values{};
};

template <typename T>
using PerDirection = EnumArray<T, Direction::kDownlink, Direction::kUplink>;

enum class Counter : std::uint8_t {
  kInitialFlows,
  kDisconnectedPhones,  // At the end of the run.
  kMessagesSent,
  kMessagesDelivered,
  kMessagesDuplicated,
  kMessagesExcluded,    // The access network lost one of their datagrams.
  kMessagesExempt,      // Late or undelivered while the conditions of P2 did not hold.
  kMessagesUnassigned,  // Not sent, because hardly any phone had a flow.
  kRedundantCopies,
  kSpuriousRetransmissions,
  kUndeliveredTakeoverSamples,
  kHandshakesEstablished,
  kHandshakesRefused,
  kHandshakesFailed,
  kHandshakesInconclusive,  // Not established, although the proxy may have written a record.
  kRehandshakes,
  kResumptions,
  kDatagramsReceived,
  kDatagramsOverflowed,  // Dropped by the generator's own sockets.
  kReplaysSent,
  kForgeriesSent,
  kFloodFragmentsSent,
  kFloodMessagesSent,  // From or to misbehaving and unreachable phones. No promise covers them.
  kConnectionsStalled,
};
using Counters = EnumArray<std::uint64_t, Counter::kConnectionsStalled>;

void add_counters(Counters& total, const Counters& addend);

struct Violation {
  std::uint64_t count = 0;
  std::string example;
};

// The late or lost messages that one exemption covered.
struct ExemptMessages {
  std::uint64_t message_count = 0;
  std::uint64_t phone_count = 0;
  RunTime first_scheduled_at = kNever;
  RunTime last_scheduled_at{};

  // The phones of `other` must be distinct from these.
  void merge_from(const ExemptMessages& other);
};

// What happened to one message. A time is kNever if the step did not happen.
struct MessageRecord {
  std::uint32_t phone_index = 0;
  std::uint32_t size = 0;
  Direction direction = Direction::kUplink;
  Duration network_delay{};
  RunTime scheduled_at{};
  RunTime transmitted_at = kNever;  // When it first entered the access network.
  RunTime delivered_at = kNever;
  RunTime acknowledged_at = kNever;  // Uplink only.
  std::uint16_t first_proxy_index = 0;
  std::uint16_t transmission_count = 0;
  bool is_rejected = false;
  bool is_excluded = false;
  std::string exemption;
};

// The time series is coarse, to keep the record of a shard small.
inline constexpr int kTimeSeriesPrecisionBits = 4;

// One point of the time series. Messages are binned by their scheduled time.
struct TimeBin {
  std::uint64_t sent_count = 0;
  std::uint64_t undelivered_count = 0;
  std::uint64_t uplink_sent_count = 0;  // These two are parts of the first two.
  std::uint64_t uplink_undelivered_count = 0;
  std::uint64_t established_count = 0;
  std::uint64_t refused_count = 0;
  std::uint64_t fallback_stream_count = 0;   // TCP connections that phones opened for datagrams.
  std::uint64_t abandoned_stream_count = 0;  // Unanswered ones that the generator closed early.
  std::uint64_t overflow_count = 0;          // Datagrams that the generator's own sockets dropped.
  std::uint64_t move_count = 0;  // Phones that left a cell in which they had a working route.
  PerDirection<std::uint64_t> datagram_counts;  // Sent by phones, and received by their NATs.
  Histogram added_delay;
  // Until the sender of an undelivered message was told that it had failed; 12 s if it was not.
  Histogram refusal_delay;
  Histogram generator_lag;
  RouteCensus routes;  // Each phone is sampled once in the bin.

  void merge_from(const TimeBin& other);
};

// The takeover samples of one event.
struct TakeoverSamples {
  PerDirection<Histogram> delays;
  // Not delivered within 12 s, or before the run was abandoned.
  PerDirection<std::uint64_t> undelivered_counts;
  Histogram repair_times;       // Until a phone that was left with fewer had two routes again.
  Histogram third_route_times;  // Until a phone that lost a route had three again.
  std::uint64_t unrepaired_count = 0;  // Phones without two routes at the end of the run.
};

// The sum over the processes of one role, for one time bin.
struct ResourceBin {
  double cpu_s = 0;
  std::uint64_t datagrams_received = 0;
  std::uint64_t rss_bytes = 0;  // This and `resident_flows` are read at the end of the bin.
  std::uint64_t resident_flows = 0;
  double copy_lag_s = 0;                          // The highest that a store reports.
  std::map<std::string, std::uint64_t> counters;  // The increase of each that has changed.

  void merge_from(const ResourceBin& other);
};

// The contents of one store's disk after the run.
struct StoreListing {
  std::string name;
  Fingerprints records;  // Of its own cell.
  std::size_t max_record_size = 0;
  std::uint64_t write_count = 0;           // Write requests received, across restarts.
  Fingerprints copied_records;             // Of the cell whose partner its own is.
  std::uint64_t foreign_record_count = 0;  // Of any other cell.
};

// Returns the whole number of seconds that divides `duration` into few enough bins.
Duration get_bin_width(Duration duration);

struct RunRecord {
  RunRecord() = default;
  // Divides `duration` into bins of whole seconds.
  explicit RunRecord(Duration duration);

  // `rule` starts with the promise or invariant. Only its first `example` is kept.
  void add_violation(const std::string& rule, std::string example, std::uint64_t count = 1);
  // The description of `incident` is the example.
  void add_phone_violation(const std::string& rule, const Incident& incident);
  // Ignores a reason that the record already has.
  void add_invalid_reason(std::string reason);
  // Returns nullptr outside the timed part of the run.
  TimeBin* find_bin(RunTime time);
  TimeBin& get_nearest_bin(RunTime time);
  void add_lag_sample(RunTime time, Duration lag);
  // `is_covered` says whether P8's bound on the fleet's rate applies to these packets.
  void add_packet_counts(RunTime time, const PacketCounts& counts, bool is_covered);
  // Requires that both records have the same duration.
  void merge_from(RunRecord other);

  Duration duration{};
  Duration bin_width = 1s;
  std::size_t shard_count = 0;  // 0 in a record that covers no phones.
  std::vector<std::size_t> shard_indexes;
  std::vector<std::string> invalid_reasons;
  std::map<std::string, Violation> violations;
  std::map<std::string, ExemptMessages> exemptions;  // By describe_exemption().
  std::vector<MessageRecord> messages;
  IncidentSample incidents;  // Of one thread, so it is neither merged nor encoded.
  std::string histories;     // Of the incidents' phones. Not encoded.

  Counters counters;
  Duration connect_duration{};
  Histogram connect_times;           // Of each initial flow, since its shard began to connect.
  Histogram latency;                 // From the scheduled send to delivery.
  Histogram added_delay;             // The latency minus the one-way delay of the access network.
  Histogram unfiltered_added_delay;  // The same, with no message excluded.
  Histogram fault_free_added_delay;  // Of the messages that no fault or recovery overlapped.
  Histogram resumption_delay;        // Until the first route is open, minus two round trips.
  Histogram generator_lag;
  std::map<std::size_t, TakeoverSamples> takeover_by_event;
  // Only a local run has these two, so they are not encoded.
  std::map<std::string, CallStatistics> calls_by_group;
  std::optional<ListenerStatistics> listener_phones;  // Of one thread.
  std::vector<TimeBin> bins;
  RouteCensus final_routes;
  CellStatistics cells;
  std::vector<PacketCounts> packets_by_second;
  std::vector<PacketCounts> covered_packets_by_second;
  std::map<std::string, std::vector<ResourceBin>> resources_by_role;
  std::vector<MachineRecord> machines;
  std::uint64_t forwarding_failure_count = 0;  // Requests that a link between shards lost.

  // Established flows, indexed by the number of replicas that must still hold their record.
  std::array<Fingerprints, 3> flows_by_required_copies;
  Fingerprints copied_flows;  // Those that must be in their home's partner.
  std::vector<StoreListing> stores;
};

Bytes encode_run_record(const RunRecord& record);
Result<RunRecord> decode_run_record(ByteView encoding);

}  // namespace sigedge::checker
