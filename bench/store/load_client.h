#pragma once

#include <map>
#include <random>

#include "checker/record/histogram.h"
#include "data_set.h"
#include "net/loop_thread.h"
#include "store/client/store_client.h"

namespace sigedge::bench {

struct LoadRates {
  double writes_per_s = 0;
  double reads_per_s = 0;
  std::size_t reads_per_write = 0;  // Of the new record, as a phone's routes cause them.
};

// Latencies count from the time at which an operation was due, and cover successful ones.
struct LoadResults {
  checker::Histogram write_latency;
  checker::Histogram read_latency;
  std::uint64_t failed_count = 0;
  std::uint64_t wrong_count = 0;  // Reads that returned another record, or "absent".

  void merge_from(const LoadResults& other);
};

// A thread that offers one proxy's open-loop load, with Poisson arrivals. Reads are uniform over
// the data set, because a takeover reads each record once.
class LoadClient {
 public:
  LoadClient(std::uint64_t client_index, CellId home, const DataSet& data_set,
             const std::shared_ptr<const PartitionMap>& map,
             const std::shared_ptr<const net::TlsContext>& tls_context);
  ~LoadClient() { thread_.stop(); }

  [[nodiscard]] bool is_connected();
  void set_rates(LoadRates rates);
  // Returns the results since the previous call.
  LoadResults take_results();

 private:
  void start_due_operations();
  void start_write(MonotonicTime due_at);
  void start_read(MonotonicTime due_at, SealedRecord record);
  MonotonicTime generate_arrival(MonotonicTime previous, double rate_per_s);

  CellId home_;
  const DataSet& data_set_;
  std::mt19937_64 random_;
  std::uint64_t next_record_number_;
  LoadRates rates_;
  MonotonicTime next_write_at_ = kNoDeadline;
  MonotonicTime next_read_at_ = kNoDeadline;
  std::multimap<MonotonicTime, SealedRecord> new_records_;  // By the time of their read.
  LoadResults results_;
  net::LoopThread thread_{"load"};
  std::optional<store::StoreClient> client_;
  std::optional<net::Timer> timer_;
};

}  // namespace sigedge::bench
