#pragma once

#include <deque>
#include <random>

#include "checker/histogram.h"
#include "data_set.h"
#include "net/loop_thread.h"
#include "store/store_client.h"

namespace sigedge::bench {

struct LoadRates {
  double writes_per_s = 0;
  double reads_per_s = 0;
};

// Latencies count from the time at which an operation was due, and cover successful ones.
struct LoadResults {
  checker::Histogram write_latency;
  checker::Histogram read_latency;
  std::uint64_t failed_count = 0;
  std::uint64_t wrong_count = 0;  // Reads that returned another record, or "absent".

  void merge_from(const LoadResults& other);
};

// A thread that offers open-loop load through a StoreClient. Reads are uniform over the data set,
// because a takeover reads each record once.
class LoadClient {
 public:
  // `idle_client_count` further StoreClients only keep their connections open.
  LoadClient(std::uint64_t client_index, const DataSet& data_set,
             const std::shared_ptr<const PartitionMap>& map,
             const std::shared_ptr<const net::TlsContext>& tls_context,
             std::size_t idle_client_count);
  ~LoadClient() { thread_.stop(); }

  [[nodiscard]] bool is_connected();
  void set_rates(LoadRates rates);
  // Returns the results since the previous call.
  LoadResults take_results();

 private:
  void start_due_operations();
  void start_write(MonotonicTime due_at);
  void start_read(MonotonicTime due_at);

  const DataSet& data_set_;
  std::mt19937_64 random_;
  std::uint64_t next_record_number_;
  LoadRates rates_;
  MonotonicTime started_at_;
  std::uint64_t write_count_ = 0;  // Since `started_at_`, as is `read_count_`.
  std::uint64_t read_count_ = 0;
  LoadResults results_;
  net::LoopThread thread_{"load"};
  std::deque<store::StoreClient> clients_;  // The first carries the load.
  std::optional<net::Timer> timer_;
};

}  // namespace sigedge::bench
