// A run record's file format is CBOR.
#include <nlohmann/json.hpp>
#include <stdexcept>

#include "checker/run_record.h"

template <>
struct nlohmann::adl_serializer<sigedge::Duration> {
  static void to_json(json& output, sigedge::Duration duration) { output = duration.count(); }
  static void from_json(const json& input, sigedge::Duration& duration) {
    duration = sigedge::Duration(input.get<std::int64_t>());
  }
};

namespace sigedge::checker {

template <typename T, auto Last, auto First>
void to_json(nlohmann::json& output, const EnumArray<T, Last, First>& array) {
  output = array.values;
}

template <typename T, auto Last, auto First>
void from_json(const nlohmann::json& input, EnumArray<T, Last, First>& array) {
  input.get_to(array.values);
}

void to_json(nlohmann::json& output, const Fingerprints& fingerprints) {
  output = nlohmann::json::binary(encode_fingerprints(fingerprints));
}

void from_json(const nlohmann::json& input, Fingerprints& fingerprints) {
  std::optional<Fingerprints> decoded = decode_fingerprints(input.get_binary());
  if (!decoded) throw std::invalid_argument("a fingerprint set is malformed");
  fingerprints = *std::move(decoded);
}

void to_json(nlohmann::json& output, const Histogram& histogram) {
  output = {{"counts", histogram.get_sorted_counts()}, {"maximum", histogram.maximum}};
}

void from_json(const nlohmann::json& input, Histogram& histogram) {
  const auto counts = input.at("counts").get<Histogram::SortedCounts>();
  histogram = {{counts.begin(), counts.end()}, input.at("maximum").get<Duration>()};
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Violation, count, example)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TimeBin, sent_count, undelivered_count, established_count,
                                   refused_count, overflow_count, added_delay, generator_lag)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TakeoverSamples, delays, undelivered_counts, repair_times,
                                   unrepaired_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExemptMessages, message_count, phone_count, first_scheduled_at,
                                   last_scheduled_at)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MessageRecord, phone_index, size, direction, network_delay,
                                   scheduled_at, transmitted_at, delivered_at, acknowledged_at,
                                   first_proxy_index, transmission_count, is_rejected, is_excluded,
                                   exemption)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ResourceBin, cpu_s, datagrams_received, rss_bytes,
                                   resident_flows)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StoreListing, name, records, max_record_size, write_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunRecord, duration, bin_width, shard_count, shard_indexes,
                                   invalid_reasons, violations, exemptions, messages, counters,
                                   connect_duration, latency, added_delay, unfiltered_added_delay,
                                   generator_lag, takeover_by_event, bins, resources_by_role,
                                   flows_by_required_copies, stores)

Bytes encode_run_record(const RunRecord& record) { return nlohmann::json::to_cbor(record); }

Result<RunRecord> decode_run_record(ByteView encoding) {
  try {
    return nlohmann::json::from_cbor(encoding.begin(), encoding.end()).get<RunRecord>();
  } catch (const std::exception& error) {
    return make_error("not a run record: {}", error.what());
  }
}

}  // namespace sigedge::checker
