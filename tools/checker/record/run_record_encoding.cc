// A run record's file format is CBOR.
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "checker/record/run_record.h"

namespace sigedge::checker {

// A plan file encodes a Duration differently, so a specialization of adl_serializer would violate
// the one-definition rule.
template <typename T, typename = void>
struct RecordSerializer : nlohmann::adl_serializer<T> {};

using RecordJson = nlohmann::basic_json<std::map, std::vector, std::string, bool, std::int64_t,
                                        std::uint64_t, double, std::allocator, RecordSerializer>;

template <>
struct RecordSerializer<Duration> {
  static void to_json(RecordJson& output, Duration duration) { output = duration.count(); }
  static void from_json(const RecordJson& input, Duration& duration) {
    duration = Duration(input.get<std::int64_t>());
  }
};

template <typename T>
struct RecordSerializer<std::optional<T>> {
  static void to_json(RecordJson& output, const std::optional<T>& value) {
    if (value) output = *value;
  }
  static void from_json(const RecordJson& input, std::optional<T>& value) {
    value = input.is_null() ? std::nullopt : std::optional(input.get<T>());
  }
};

// The library's own macros support only nlohmann::json.
#define SIGEDGE_DEFINE_RECORD_TYPE(Type, ...)                                                      \
  void to_json(RecordJson& nlohmann_json_j, const Type& nlohmann_json_t) {                         \
    NLOHMANN_JSON_PASTE(NLOHMANN_JSON_TO, __VA_ARGS__)                                             \
  }                                                                                                \
  void from_json(const RecordJson& nlohmann_json_j, std::type_identity_t<Type>& nlohmann_json_t) { \
    NLOHMANN_JSON_PASTE(NLOHMANN_JSON_FROM, __VA_ARGS__)                                           \
  }

template <typename T, auto Last, auto First>
void to_json(RecordJson& output, const EnumArray<T, Last, First>& array) {
  output = array.values;
}

template <typename T, auto Last, auto First>
void from_json(const RecordJson& input, EnumArray<T, Last, First>& array) {
  input.get_to(array.values);
}

void to_json(RecordJson& output, const Fingerprints& fingerprints) {
  output = RecordJson::binary(encode_fingerprints(fingerprints));
}

void from_json(const RecordJson& input, Fingerprints& fingerprints) {
  std::optional<Fingerprints> decoded = decode_fingerprints(input.get_binary());
  if (!decoded) throw std::invalid_argument("a fingerprint set is malformed");
  fingerprints = *std::move(decoded);
}

void to_json(RecordJson& output, const Histogram& histogram) {
  output = {{"counts", histogram.get_sorted_counts()}, {"maximum", histogram.maximum}};
}

void from_json(const RecordJson& input, Histogram& histogram) {
  const auto counts = input.at("counts").get<Histogram::SortedCounts>();
  histogram = {{counts.begin(), counts.end()}, input.at("maximum").get<Duration>()};
}

SIGEDGE_DEFINE_RECORD_TYPE(Violation, count, example)
SIGEDGE_DEFINE_RECORD_TYPE(CellCensus, resident_counts, guest_counts)
SIGEDGE_DEFINE_RECORD_TYPE(CellStatistics, unaffected_added_delay, unaffected_undelivered_count,
                           unaffected_route_loss_count, guest_added_delay, admission_times,
                           abandoned_flow_ages)
SIGEDGE_DEFINE_RECORD_TYPE(RouteCensus, phones_by_route_count, phones_by_cause, cells)
SIGEDGE_DEFINE_RECORD_TYPE(PacketCounts, control_count, message_packet_count, demand_count)
SIGEDGE_DEFINE_RECORD_TYPE(TimeBin, sent_count, undelivered_count, uplink_sent_count,
                           uplink_undelivered_count, established_count, refused_count,
                           fallback_stream_count, abandoned_stream_count, overflow_count,
                           datagram_counts, added_delay, refusal_delay, generator_lag, routes,
                           move_count)
SIGEDGE_DEFINE_RECORD_TYPE(TakeoverSamples, delays, undelivered_counts, repair_times,
                           third_route_times, unrepaired_count)
SIGEDGE_DEFINE_RECORD_TYPE(ExemptMessages, message_count, phone_count, first_scheduled_at,
                           last_scheduled_at)
SIGEDGE_DEFINE_RECORD_TYPE(MessageRecord, phone_index, size, direction, network_delay, scheduled_at,
                           transmitted_at, delivered_at, acknowledged_at, first_proxy_index,
                           transmission_count, is_rejected, is_excluded, exemption)
SIGEDGE_DEFINE_RECORD_TYPE(ResourceBin, cpu_s, datagrams_received, rss_bytes, resident_flows,
                           copy_lag_s, counters)
SIGEDGE_DEFINE_RECORD_TYPE(Interval, start, end)
SIGEDGE_DEFINE_RECORD_TYPE(MachineSample, interval, cpu_s, thread_cpu_s, received_packet_count,
                           sent_packet_count, link_drop_count, socket_drop_count)
SIGEDGE_DEFINE_RECORD_TYPE(MachineRecord, name, role, connect_interval, samples)
SIGEDGE_DEFINE_RECORD_TYPE(StoreListing, name, records, max_record_size, write_count,
                           copied_records, foreign_record_count)
SIGEDGE_DEFINE_RECORD_TYPE(RunRecord, duration, bin_width, shard_count, shard_indexes,
                           invalid_reasons, violations, exemptions, messages, counters,
                           connect_duration, latency, added_delay, unfiltered_added_delay,
                           fault_free_added_delay, generator_lag, takeover_by_event, bins,
                           final_routes, packets_by_second, covered_packets_by_second,
                           resources_by_role, flows_by_required_copies, stores, connect_times,
                           resumption_delay, machines, forwarding_failure_count, cells,
                           copied_flows)

Bytes encode_run_record(const RunRecord& record) { return RecordJson::to_cbor(record); }

Result<RunRecord> decode_run_record(ByteView encoding) {
  try {
    return RecordJson::from_cbor(encoding.begin(), encoding.end()).get<RunRecord>();
  } catch (const std::exception& error) {
    return make_error("not a run record: {}", error.what());
  }
}

}  // namespace sigedge::checker
