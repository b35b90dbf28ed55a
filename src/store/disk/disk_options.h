#pragma once

#include <cstdint>
#include <string>

namespace sigedge::store {

struct DiskOptions {
  std::string data_directory;
  // New records are refused below this much free space, or below 5% of a smaller file system. The
  // reserve lets the store flush, restart and delete expired records.
  std::uint64_t min_free_bytes = std::uint64_t{512} << 20;
};

}  // namespace sigedge::store
