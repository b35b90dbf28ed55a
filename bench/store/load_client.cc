#include "load_client.h"

namespace sigedge::bench {

void LoadResults::merge_from(const LoadResults& other) {
  write_latency.merge_from(other.write_latency);
  read_latency.merge_from(other.read_latency);
  failed_count += other.failed_count;
  wrong_count += other.wrong_count;
}

LoadClient::LoadClient(std::uint64_t client_index, CellId home, const DataSet& data_set,
                       const std::shared_ptr<const PartitionMap>& map,
                       const std::shared_ptr<const net::TlsContext>& tls_context)
    : home_(home),
      data_set_(data_set),
      random_(client_index),
      next_record_number_((client_index + 1) << 40) {
  thread_.run_and_wait([&] {
    client_.emplace(thread_.get_loop(), tls_context).set_map(map);
    timer_.emplace(thread_.get_loop(), [this] { start_due_operations(); }).start_periodic(1ms);
  });
}

bool LoadClient::is_connected() {
  bool has_quorum = false;
  thread_.run_and_wait([&] { has_quorum = client_->has_write_quorum(); });
  return has_quorum;
}

void LoadClient::set_rates(LoadRates rates) {
  thread_.run_and_wait([&] {
    rates_ = rates;
    next_write_at_ = generate_arrival(net::read_monotonic_time(), rates.writes_per_s);
    next_read_at_ = generate_arrival(net::read_monotonic_time(), rates.reads_per_s);
  });
}

LoadResults LoadClient::take_results() {
  LoadResults results;
  thread_.run_and_wait([&] { std::swap(results, results_); });
  return results;
}

MonotonicTime LoadClient::generate_arrival(MonotonicTime previous, double rate_per_s) {
  if (rate_per_s == 0) return kNoDeadline;
  return previous +
         std::chrono::round<Duration>(1s * std::exponential_distribution(rate_per_s)(random_));
}

void LoadClient::start_due_operations() {
  const MonotonicTime now = net::read_monotonic_time();
  for (; next_write_at_ <= now;
       next_write_at_ = generate_arrival(next_write_at_, rates_.writes_per_s))
    start_write(next_write_at_);
  for (; next_read_at_ <= now; next_read_at_ = generate_arrival(next_read_at_, rates_.reads_per_s))
    start_read(next_read_at_, data_set_.get_record(random_() % data_set_.record_count));
  while (!new_records_.empty() && new_records_.begin()->first <= now) {
    const auto entry = new_records_.extract(new_records_.begin());
    start_read(entry.key(), std::move(entry.mapped()));
  }
}

void LoadClient::start_write(MonotonicTime due_at) {
  const ClusterTime created_at = client_->get_clock().get_time(net::read_monotonic_time());
  const SealedRecord record = generate_record(next_record_number_++, created_at, home_);
  client_->write_record(record, [this, due_at, record](const Result<>& result) {
    constexpr Duration kPhoneRoundTripTime = 100ms;
    if (!result) {
      ++results_.failed_count;
      return;
    }
    results_.write_latency.add_value(net::read_monotonic_time() - due_at);
    // It counts from the arrival, so that a group commit does not align the reads of its flows.
    for (std::size_t count = 0; count < rates_.reads_per_write; ++count)
      new_records_.emplace(due_at + kPhoneRoundTripTime, record);
  });
}

void LoadClient::start_read(MonotonicTime due_at, SealedRecord record) {
  const FlowId flow_id = record.flow_id;
  client_->read_record(
      flow_id, [this, due_at, expected = std::move(record)](const store::ReadResult& result) {
        if (result && *result == expected) {
          results_.read_latency.add_value(net::read_monotonic_time() - due_at);
        } else if (!result && result.error() == store::ReadError::kUnavailable) {
          ++results_.failed_count;
        } else {
          ++results_.wrong_count;
        }
      });
}

}  // namespace sigedge::bench
