#pragma once

#include <mutex>

#include "crypto/system_random.h"
#include "protocol/identifiers.h"

namespace sigedge::proxy {

// The epoch of this process (I1). It is only ever replaced by a new one, so a worker that follows
// it never returns to an epoch that it has left. Thread-safe.
class ProcessEpoch {
 public:
  explicit ProcessEpoch(std::uint32_t generation) : generation_(generation) { replace_epoch(); }

  // Needs no etcd: only the random part changes.
  Epoch replace_epoch() {
    const std::lock_guard lock(mutex_);
    return epoch_ = generate_epoch(generation_, get_system_random());
  }

  [[nodiscard]] Epoch get_epoch() const {
    const std::lock_guard lock(mutex_);
    return epoch_;
  }

 private:
  const std::uint32_t generation_;
  mutable std::mutex mutex_;
  Epoch epoch_;
};

}  // namespace sigedge::proxy
