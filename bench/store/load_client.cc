#include "load_client.h"

namespace sigedge::bench {

void LoadResults::merge_from(const LoadResults& other) {
  write_latency.merge_from(other.write_latency);
  read_latency.merge_from(other.read_latency);
  failed_count += other.failed_count;
  wrong_count += other.wrong_count;
}

LoadClient::LoadClient(std::uint64_t client_index, const DataSet& data_set,
                       const std::shared_ptr<const PartitionMap>& map,
                       const std::shared_ptr<const net::TlsContext>& tls_context,
                       std::size_t idle_client_count)
    : data_set_(data_set), random_(client_index), next_record_number_((client_index + 1) << 40) {
  thread_.run_and_wait([&] {
    while (clients_.size() <= idle_client_count) {
      clients_.emplace_back(thread_.get_loop(), tls_context).set_map(map);
    }
    timer_.emplace(thread_.get_loop(), [this] { start_due_operations(); }).start_periodic(1ms);
  });
}

bool LoadClient::is_connected() {
  bool has_quorum = false;
  thread_.run_and_wait(
      [&] { has_quorum = std::ranges::all_of(clients_, &store::StoreClient::has_write_quorum); });
  return has_quorum;
}

void LoadClient::set_rates(LoadRates rates) {
  thread_.run_and_wait([&] {
    rates_ = rates;
    started_at_ = net::read_monotonic_time();
    write_count_ = read_count_ = 0;
  });
}

LoadResults LoadClient::take_results() {
  LoadResults results;
  thread_.run_and_wait([&] { std::swap(results, results_); });
  return results;
}

void LoadClient::start_due_operations() {
  const double elapsed_s = (net::read_monotonic_time() - started_at_) / 1.0s;
  const auto start_due = [&](std::uint64_t& count, double rate_per_s, auto start_operation) {
    for (; static_cast<double>(count) < elapsed_s * rate_per_s; ++count) {
      const auto offset = std::chrono::floor<Duration>(1.0s * count / rate_per_s);
      (this->*start_operation)(started_at_ + offset);
    }
  };
  start_due(write_count_, rates_.writes_per_s, &LoadClient::start_write);
  start_due(read_count_, rates_.reads_per_s, &LoadClient::start_read);
}

void LoadClient::start_write(MonotonicTime due_at) {
  store::StoreClient& client = clients_.front();
  const ClusterTime created_at = client.get_clock().get_time(net::read_monotonic_time());
  client.write_record(generate_record(next_record_number_++, created_at),
                      [this, due_at](const Result<>& result) {
                        if (result) {
                          results_.write_latency.add_value(net::read_monotonic_time() - due_at);
                        } else {
                          ++results_.failed_count;
                        }
                      });
}

void LoadClient::start_read(MonotonicTime due_at) {
  SealedRecord record = data_set_.get_record(random_() % data_set_.record_count);
  const FlowId flow_id = record.flow_id;
  clients_.front().read_record(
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
