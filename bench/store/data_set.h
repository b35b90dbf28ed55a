#pragma once

#include <filesystem>

#include "protocol/records/flow_record.h"
#include "protocol/routing/cell_map.h"

namespace sigedge::bench {

// Returns a 190-byte record that `number` and `created_at` determine.
SealedRecord generate_record(std::uint64_t number, ClusterTime created_at, CellId home = {});

// A store's data directory with the records of 4,000 new flows a second, up to `end_time`.
struct DataSet {
  std::filesystem::path directory;
  std::uint64_t record_count = 0;
  ClusterTime end_time;

  // Reuses the data set in `directory` if it has `record_count` records and is recent.
  static Result<DataSet> prepare(const std::filesystem::path& directory,
                                 std::uint64_t record_count);

  [[nodiscard]] SealedRecord get_record(std::uint64_t number) const;
  // Table files are hard links, so the copies share disk space and page cache.
  void copy_to(const std::filesystem::path& data_directory) const;
  void set_page_cache_state(bool is_cached) const;
};

}  // namespace sigedge::bench
