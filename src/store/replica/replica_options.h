#pragma once

#include <cstdint>
#include <string>

#include "protocol/routing/cell_map.h"

namespace sigedge::store {

struct ReplicaOptions {
  std::string name;  // As in the partition map.
  CellId cell{};
  // Between two anti-entropy syncs with one peer.
  Duration repair_interval = 5s;
  // Records are kept and repaired for this long after their expiry, which covers clock error.
  Duration expiry_margin = 60s;
  // Limits the copying of partitions that move here. Catch-up and repair have no limit.
  std::int64_t move_records_per_s = 100'000;
};

}  // namespace sigedge::store
